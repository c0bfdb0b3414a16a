package vector

import (
	"cmp"
	"slices"

	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/numeric"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
)

// sumOfCounts is Sum with 0 for no rows.
const sumOfCounts = General + 1

// accumulator is the state of one AggregateCall for all groups.
type accumulator interface {
	// resize adds empty groups up to groupCount, and returns the memory of all.
	resize(groupCount int) (byteCount int)
	removeGroups()
	// free follows the last use.
	free()
	// addRows takes the group of each row.
	addRows(w *worker, groups []int32, arguments []*vector)
	// getResults is called once for each group.
	getResults(w *worker, start, end int) *vector
}

func newAccumulator(m *account, c *AggregateCall) accumulator {
	switch c.Kind {
	case Count, sumOfCounts:
		return &counter{memory: m, addsCounts: c.Kind == sumOfCounts}
	case Sum:
		return &sum{memory: m, isDecimal: c.Result.class == classDecimal}
	case Minimum:
		return &extremum{order: -1, collation: c.Result.Type.Collation, best: newGrowingVector(m, c.Result.class)}
	case Maximum:
		return &extremum{order: 1, collation: c.Result.Type.Collation, best: newGrowingVector(m, c.Result.class)}
	}
	return newGeneralAccumulator(c)
}

type counter struct {
	memory     *account
	addsCounts bool
	counts     []int64
}

func (c *counter) resize(groupCount int) int {
	c.counts = extend(c.memory, c.counts, groupCount)
	return 8 * cap(c.counts)
}

func (c *counter) removeGroups() { c.counts = c.counts[:0] }

func (c *counter) free() { free(c.memory, c.counts) }

func (c *counter) addRows(_ *worker, groups []int32, arguments []*vector) {
	switch counts := c.counts; {
	case c.addsCounts:
		for row, group := range groups {
			counts[group] += arguments[0].words[row]
		}
	case len(arguments) == 0 || !arguments[0].mayHaveNulls():
		for _, group := range groups {
			counts[group]++
		}
	default:
		for row, group := range groups {
			counts[group] += convertBool(!arguments[0].isNull(row))
		}
	}
}

func (c *counter) getResults(w *worker, start, end int) *vector {
	return w.newVector(vector{words: c.counts[start:end]})
}

// sum keeps a word for each group. A sum of decimals also has a part in excess if that word is not enough.
type sum struct {
	memory    *account
	isDecimal bool
	words     []int64
	hasValue  []bool
	// excess is nil until a group needs it.
	excess []numeric.Number
}

func (s *sum) resize(groupCount int) int {
	const numberBytes = 32
	if s.words, s.hasValue = extend(s.memory, s.words, groupCount), extend(s.memory, s.hasValue, groupCount); s.excess != nil {
		s.excess = extendOnHeap(s.excess, groupCount)
	}
	return 9*cap(s.words) + numberBytes*cap(s.excess)
}

func (s *sum) removeGroups() { s.words, s.hasValue, s.excess = s.words[:0], s.hasValue[:0], nil }

func (s *sum) free() {
	free(s.memory, s.words)
	free(s.memory, s.hasValue)
}

func (s *sum) addRows(_ *worker, groups []int32, arguments []*vector) {
	v, words, hasValue := arguments[0], s.words, s.hasValue
	for row, group := range groups {
		switch {
		case v.values != nil:
			if !v.isNull(row) {
				s.addExcess(group, types.GetNumeric(v.values[row]))
				hasValue[group] = true
			}
		case v.nulls != nil && v.nulls[row]:
		case s.isDecimal:
			total, isDone := numeric.Compact(words[group]).AddAligned(numeric.Compact(v.words[row]))
			if !isDone {
				total = s.addUnaligned(group, numeric.Compact(v.words[row]))
			}
			words[group], hasValue[group] = int64(total), true
		default:
			total, hasOverflowed := numeric.AddChecked(words[group], v.words[row])
			if hasOverflowed {
				requireSuccess(types.Int8.NewRangeError())
			}
			words[group], hasValue[group] = total, true
		}
	}
}

// addUnaligned returns the next word of group.
func (s *sum) addUnaligned(group int32, term numeric.Compact) numeric.Compact {
	former := numeric.Compact(s.words[group])
	if total, fits := former.Add(term); fits {
		return total
	}
	s.addExcess(group, former.Expand())
	return term
}

func (s *sum) addExcess(group int32, term numeric.Number) {
	if s.excess == nil {
		s.excess = make([]numeric.Number, len(s.words))
	}
	s.excess[group] = s.excess[group].Add(term)
}

func (s *sum) getResults(w *worker, start, end int) *vector {
	result := w.newVector(vector{words: s.words[start:end], isDecimal: s.isDecimal})
	for row, hasValue := range s.hasValue[start:end] {
		if !hasValue {
			result.setNull(w.arena, row)
		}
	}
	if s.excess == nil {
		return result
	}
	totals := w.newNulls(end-start, classValue)
	for row, word := range result.words {
		if !result.isNull(row) {
			total := s.excess[start+row].Add(numeric.Compact(word).Expand())
			requireSuccess(total.CheckRange())
			totals.values[row] = w.encodeNumber(total)
		}
	}
	return totals.convertToWords(w.arena, classDecimal)
}

// extremum keeps the last of equal values, as PostgreSQL does.
type extremum struct {
	order     int
	collation types.Collation
	// best is NULL for a group without a value.
	best *growingVector
}

func (e *extremum) resize(groupCount int) int {
	formerCount := e.best.countRows()
	if e.best.values == nil && e.best.nulls == nil {
		e.best.nulls = []bool{}
	}
	e.best.resize(groupCount)
	for group := formerCount; group < len(e.best.nulls); group++ {
		e.best.nulls[group] = true
	}
	return e.best.measureBytes()
}

func (e *extremum) removeGroups() { e.best.removeRows() }

func (e *extremum) free() { e.best.free() }

func (e *extremum) addRows(w *worker, groups []int32, arguments []*vector) {
	v, best := arguments[0], e.best
	if best.adoptForm(w.arena, v); best.values != nil {
		e.addValues(groups, v.convertToValues(w.arena).values)
		return
	}
	for row, group := range groups {
		word := v.words[row]
		order := cmp.Compare(word, best.words[group])
		if v.isDecimal {
			order = numeric.Compact(word).Compare(numeric.Compact(best.words[group]))
		}
		if (order != -e.order || best.nulls[group]) && (v.nulls == nil || !v.nulls[row]) {
			best.words[group], best.nulls[group] = word, false
		}
	}
}

func (e *extremum) addValues(groups []int32, values []query.Value) {
	for row, group := range groups {
		value, best := values[row], &e.best.values[group]
		if isNullValue(value) || !isNullValue(*best) && e.collation.CompareValues(value, *best) == -e.order {
			continue
		}
		content := best.Bytes() // It belongs to this group alone.
		if len(content) == len(value.Bytes()) {
			copy(content, value.Bytes())
		} else {
			e.best.contentBytes += len(value.Bytes()) - len(content)
			content = slices.Clone(value.Bytes())
		}
		*best = replaceContent(value, content)
	}
}

func (e *extremum) getResults(w *worker, start, end int) *vector {
	return e.best.slice(w.arena, start, end)
}

// generalGroupBytes is about the memory of an Aggregation with an accumulator of fixed size.
const generalGroupBytes = 256

// generalAccumulator has the states that SQLite would have.
type generalAccumulator struct {
	states []builtin.Aggregation
	// arguments is the input of builtin.AggregateDispatcher.
	arguments   []query.Value
	resultClass class
	// If retainsRows, groupBytes is about the size of each group's arguments up to maxUnreservedBytes, and retainedBytes their sum.
	groupBytes    []int
	retainedBytes int
	retainsRows   bool
}

func newGeneralAccumulator(c *AggregateCall) *generalAccumulator {
	g := &generalAccumulator{arguments: make([]query.Value, 1+len(c.Arguments)), resultClass: c.Result.class}
	g.retainsRows = c.Function.Kind == builtin.KindOrderedSet || c.Result.Type.Length < 0 && c.Result.class != classDecimal
	if g.arguments[0] = query.NewInteger(int64(c.Function.OID)); c.Function.NeedsTypes {
		for _, argumentType := range c.ArgumentTypes {
			g.arguments = append(g.arguments, query.NewInteger(int64(argumentType.OID)))
		}
	}
	return g
}

func (g *generalAccumulator) resize(groupCount int) int {
	g.states, g.groupBytes = extendOnHeap(g.states, groupCount), extendOnHeap(g.groupBytes, groupCount)
	return generalGroupBytes*cap(g.states) + g.retainedBytes
}

func (g *generalAccumulator) removeGroups() { g.states, g.groupBytes, g.retainedBytes = nil, nil, 0 }

func (*generalAccumulator) free() {}

func (g *generalAccumulator) addRows(w *worker, groups []int32, arguments []*vector) {
	// An Aggregation reserves its own memory beyond about maxUnreservedBytes.
	const packedValueBytes, maxUnreservedBytes = 12, 128 << 10
	for row, group := range groups {
		for index, v := range arguments {
			if g.arguments[1+index] = v.getValue(w.arena, row); g.retainsRows && g.groupBytes[group] < maxUnreservedBytes {
				byteCount := packedValueBytes + len(g.arguments[1+index].Bytes())
				g.groupBytes[group], g.retainedBytes = g.groupBytes[group]+byteCount, g.retainedBytes+byteCount
			}
		}
		requireSuccess(g.states[group].AddRow(&w.call, g.arguments))
	}
}

func (g *generalAccumulator) getResults(w *worker, start, end int) *vector {
	results := w.newValues(end - start)
	for row := range results.values {
		state := &g.states[start+row]
		value, err := state.GetResult(&w.call)
		requireSuccess(err)
		results.values[row] = w.copyValue(value)
		state.Release()
		*state = builtin.Aggregation{}
	}
	return results.convertToWords(w.arena, g.resultClass)
}
