package vector

import (
	"slices"

	"quorate/internal/postgres/numeric"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
)

// class says which forms a vector of a type can have.
type class uint8

const (
	// classValue has only values, classInteger only words, and classDecimal either.
	classValue class = iota
	classInteger
	classDecimal
)

func classifyType(t *types.Type) class {
	switch t = t.GetBase(); {
	case t == types.Numeric:
		return classDecimal
	case t.Storage == query.KindInteger:
		return classInteger
	}
	return classValue
}

// vector has one value for each row of a batch, in either words or values. It is immutable once it is filled.
type vector struct {
	// words has 0 for NULL. nulls belongs to it, and may be nil if there is none.
	words     []int64
	nulls     []bool
	values    []query.Value
	isDecimal bool
}

func (v *vector) countRows() int { return len(v.words) + len(v.values) }

func (v *vector) isNull(row int) bool {
	if v.values != nil {
		return v.values[row].Kind() == query.KindNull
	}
	return v.nulls != nil && v.nulls[row]
}

// mayHaveNulls is false only if v has no NULL.
func (v *vector) mayHaveNulls() bool {
	return v.nulls != nil || slices.ContainsFunc(v.values, isNullValue)
}

func isNullValue(value query.Value) bool { return value.Kind() == query.KindNull }

// getValue returns the stored form of a row.
func (v *vector) getValue(a *arena, row int) query.Value {
	switch {
	case v.values != nil:
		return v.values[row]
	case v.nulls != nil && v.nulls[row]:
		return query.Value{}
	case v.isDecimal:
		return a.encodeCompact(numeric.Compact(v.words[row]))
	}
	return query.NewInteger(v.words[row])
}

func (a *arena) encodeNumber(number numeric.Number) query.Value {
	a.scratch = number.AppendEncoded(a.scratch[:0])
	return a.copyValue(query.NewTextBytes(a.scratch))
}

func (a *arena) encodeCompact(number numeric.Compact) query.Value {
	a.scratch = number.AppendEncoded(a.scratch[:0])
	return a.copyValue(query.NewTextBytes(a.scratch))
}

// setNull requires a vector of words.
func (v *vector) setNull(a *arena, row int) {
	if v.nulls == nil {
		v.nulls = a.flags.allocateZeros(len(v.words))
	}
	v.words[row], v.nulls[row] = 0, true
}

// addNulls makes a new vector of words NULL wherever operand, which has words too, is.
func (v *vector) addNulls(a *arena, operand *vector) {
	for row, isNull := range operand.nulls {
		if isNull {
			v.setNull(a, row)
		}
	}
}

func (a *arena) newVector(content vector) *vector {
	v := &a.vectors.allocate(1)[0]
	*v = content
	return v
}

// newWords returns a vector whose words the caller fills.
func (a *arena) newWords(rowCount int, c class) *vector {
	return a.newVector(vector{words: a.words.allocate(rowCount), isDecimal: c == classDecimal})
}

func (a *arena) newValues(rowCount int) *vector {
	return a.newVector(vector{values: a.values.allocate(rowCount)})
}

func (a *arena) newNulls(rowCount int, c class) *vector {
	if c == classValue {
		return a.newVector(vector{values: a.values.allocateZeros(rowCount)})
	}
	v := a.newWords(rowCount, c)
	for row := range rowCount {
		v.setNull(a, row)
	}
	return v
}

// convertToValues returns v, or an equal vector with values.
func (v *vector) convertToValues(a *arena) *vector {
	if v.values != nil {
		return v
	}
	converted := a.newValues(len(v.words))
	for row := range converted.values {
		converted.values[row] = v.getValue(a, row)
	}
	return converted
}

// convertToWords takes a vector with values, and returns an equal one in the best form of c.
func (v *vector) convertToWords(a *arena, c class) *vector {
	if c == classValue {
		return v
	}
	converted := a.newWords(len(v.values), c)
	for row, value := range v.values {
		switch {
		case isNullValue(value):
			converted.setNull(a, row)
		case c == classDecimal:
			a.scratch = append(slices.Grow(a.scratch[:0], 16), value.Bytes()...) // Spare capacity makes the decoding faster.
			word, fits := numeric.DecodeCompact(a.scratch)
			if converted.words[row] = int64(word); !fits {
				return v
			}
		case value.Kind() != query.KindInteger:
			failWith("a value of an integer type is stored as %s", value.Kind())
		default:
			converted.words[row] = value.Integer()
		}
	}
	return converted
}

// gather returns the given rows of v.
func (v *vector) gather(a *arena, rows []int32) *vector {
	if isIdentity(rows) && len(rows) == v.countRows() {
		return v
	}
	gathered := a.newVector(vector{isDecimal: v.isDecimal})
	if v.values != nil {
		gathered.values = gatherElements(&a.values, v.values, rows)
		return gathered
	}
	if gathered.words = gatherElements(&a.words, v.words, rows); v.nulls != nil {
		gathered.nulls = gatherElements(&a.flags, v.nulls, rows)
	}
	return gathered
}

func gatherElements[T any](destination *stack[T], source []T, rows []int32) []T {
	if isIdentity(rows) {
		return source[:len(rows)]
	}
	gathered := destination.allocate(len(rows))
	for index, row := range rows {
		gathered[index] = source[row]
	}
	return gathered
}

// scatter copies source to the given rows of v, which may change its form.
func (v *vector) scatter(a *arena, rows []int32, source *vector) {
	if v.values == nil && source.values != nil {
		*v = *v.convertToValues(a)
	}
	for index, row := range rows {
		switch {
		case v.values != nil:
			v.values[row] = source.getValue(a, index)
		case source.nulls != nil && source.nulls[index]:
			v.setNull(a, int(row))
		default:
			v.words[row] = source.words[index]
		}
	}
}

// newBlank returns a vector for scatter, which must then set every row.
func (a *arena) newBlank(rowCount int, c class) *vector {
	if c == classValue {
		return a.newValues(rowCount)
	}
	return a.newVector(vector{words: a.words.allocateZeros(rowCount), isDecimal: c == classDecimal})
}

func convertBool(isTrue bool) int64 {
	if isTrue {
		return 1
	}
	return 0
}

// growingVector holds copies of values beyond the end of their batch.
type growingVector struct {
	vector
	memory *account
	// slab is the free end of the last of slabs. contentBytes is the size of all.
	slabs        [][]byte
	slab         []byte
	contentBytes int
}

func newGrowingVector(m *account, c class) *growingVector {
	g := &growingVector{memory: m, vector: vector{isDecimal: c == classDecimal}}
	if c == classValue {
		g.values = []query.Value{}
	}
	return g
}

func (g *growingVector) measureBytes() int {
	return 8*cap(g.words) + cap(g.nulls) + valueBytes*cap(g.values) + g.contentBytes
}

func (g *growingVector) removeRows() {
	clear(g.values)
	for _, slab := range g.slabs {
		free(g.memory, slab)
	}
	free(g.memory, g.nulls)
	g.words, g.nulls, g.values, g.slabs, g.slab, g.contentBytes = g.words[:0], nil, g.values[:0], g.slabs[:0], nil, 0
}

// free follows the last use of g.
func (g *growingVector) free() {
	g.removeRows()
	free(g.memory, g.words)
}

// resize appends zeros, or NULL to values.
func (g *growingVector) resize(rowCount int) {
	if g.values != nil {
		g.values = extendOnHeap(g.values, rowCount)
	} else if g.words = extend(g.memory, g.words, rowCount); g.nulls != nil {
		g.nulls = extend(g.memory, g.nulls, rowCount)
	}
}

// adoptForm must precede setRow with source.
func (g *growingVector) adoptForm(a *arena, source *vector) {
	if g.values == nil && source.values != nil {
		values := make([]query.Value, len(g.words))
		for row := range values {
			start := a.getMark()
			values[row] = g.copyValue(g.getValue(a, row))
			a.release(start)
		}
		free(g.memory, g.words)
		free(g.memory, g.nulls)
		g.vector = vector{values: values}
	}
	if g.values == nil && g.nulls == nil && source.nulls != nil {
		g.nulls = allocateZeros[bool](g.memory, len(g.words))
	}
}

func (g *growingVector) setRow(a *arena, row int, source *vector, sourceRow int) {
	if g.values != nil {
		g.values[row] = g.copyValue(source.getValue(a, sourceRow))
	} else if g.words[row] = source.words[sourceRow]; g.nulls != nil {
		g.nulls[row] = source.isNull(sourceRow)
	}
}

func (g *growingVector) appendRows(a *arena, source *vector, rows []int32) {
	start := g.countRows()
	g.adoptForm(a, source)
	g.resize(start + len(rows))
	for index, row := range rows {
		g.setRow(a, start+index, source, int(row))
	}
}

func (g *growingVector) copyValue(value query.Value) query.Value {
	const minSlabBytes, maxSlabBytes = 256, 32 << 10
	content := value.Bytes()
	if len(content) > len(g.slab) {
		g.slab = allocate[byte](g.memory, max(len(content), min(max(g.contentBytes, minSlabBytes), maxSlabBytes)))
		g.slabs, g.contentBytes = append(g.slabs, g.slab), g.contentBytes+len(g.slab)
	}
	copied := g.slab[:copy(g.slab, content)]
	g.slab = g.slab[len(copied):]
	return replaceContent(value, copied)
}

// replaceContent returns a text or a blob with content instead of its own, and any other value as it is.
func replaceContent(value query.Value, content []byte) query.Value {
	switch value.Kind() {
	case query.KindText:
		return query.NewTextBytes(content)
	case query.KindBlob:
		return query.NewBlob(content)
	}
	return value
}
