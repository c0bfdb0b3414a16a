package builtin

import (
	"cmp"
	"slices"
	"sort"

	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

func (c *Call) returnArray(array *types.Array) (Value, error) {
	return c.returnText(array.AppendEncoded(c.getBuffer()))
}

func newSubscriptError(format string, arguments ...any) error {
	return query.NewSQLError(sqlstate.ArraySubscriptError, format, arguments...)
}

// collectArray returns the rows of source, which have one column, as an array.
func collectArray(c *Call, elementType *types.Type, source RowSource) (Value, error) {
	var builder arrayBuilder
	for {
		row, err := source()
		if row == nil {
			result, sizeError := builder.build(elementType)
			return result, cmp.Or(err, sizeError)
		}
		if err := builder.AddRow(c, row); err != nil {
			return Value{}, err
		}
	}
}

// arrayBuilder collects an array of one dimension. It is the state of array_agg.
type arrayBuilder struct {
	array types.Array
	count int
}

func (b *arrayBuilder) AddRow(c *Call, a []Value) error {
	b.array.Elements, b.count = types.AppendPacked(b.array.Elements, a[0]), b.count+1
	return c.reserveValue(len(b.array.Elements))
}

func (b *arrayBuilder) build(elementType *types.Type) (Value, error) {
	b.array.Collation = elementType.Collation
	b.array.SetLength(b.count)
	return b.array.Encode()
}

func (b *arrayBuilder) GetResult(c *Call) (Value, error) { return b.build(c.Types[0]) }

// arrayStack collects arrays of one shape in an array with one more dimension.
type arrayStack struct {
	array types.Array
	count int32
}

func (s *arrayStack) push(array types.Array) (hasSameShape bool) {
	if s.count++; s.count == 1 {
		s.array = array
		s.array.Elements = nil
	}
	s.array.Elements = append(s.array.Elements, array.Elements...)
	return slices.Equal(array.Dimensions(), s.array.Dimensions())
}

func (s *arrayStack) AddRow(c *Call, a []Value) error {
	array := types.DecodeArray(a[0])
	switch {
	case isNull(a[0]):
		return query.NewSQLError(sqlstate.NullValueNotAllowed, "cannot accumulate null arrays")
	case len(array.Elements) == 0 || !s.push(array):
		return newSubscriptError("cannot accumulate empty arrays, or arrays of different dimensionality")
	}
	return c.reserveValue(len(s.array.Elements))
}

func (s *arrayStack) GetResult(c *Call) (Value, error) {
	result := s.array
	if result.Collation = c.Types[0].Element.Collation; len(result.Elements) > 0 {
		if err := result.SetDimensions(append([]types.Dimension{{Length: s.count, Lower: 1}}, s.array.Dimensions()...)...); err != nil {
			return Value{}, err
		}
	}
	return c.returnArray(&result)
}

// expandArray is the function of information_schema that JDBC's driver calls.
var expandArray = newHelper(16033, "_pg_expandarray", Function{Kind: KindSetReturning, IsStrict: true, ArgumentTypes: []*types.Type{types.AnyArray}, Result: types.Record,
	Columns: []types.Field{{Name: "x", Type: types.AnyElement, Modifier: types.NoModifier}, {Name: "n", Type: types.Int4, Modifier: types.NoModifier}}})

func (t *table) addArrayFunctions() {
	MakeArray.Scalar = func(c *Call, a []Value) (Value, error) {
		array := types.NewArray(c.Types[0], a)
		return array, types.CheckSize(len(array.Bytes()))
	}
	StackArrays.Scalar = func(c *Call, a []Value) (Value, error) {
		var stack arrayStack
		for _, value := range a {
			if !stack.push(types.DecodeArray(value)) {
				return Value{}, newSubscriptError("multidimensional arrays must have array expressions with matching dimensions")
			}
		}
		return stack.GetResult(c)
	}
	t.matchFunctions("array_agg(anynonarray)")[0].NewAccumulator = func() Accumulator { return &arrayBuilder{} }
	t.matchFunctions("array_agg(anyarray)")[0].NewAccumulator = func() Accumulator { return &arrayStack{} }
	MatchAny.Scalar, MatchAll.Scalar = newQuantifier(true), newQuantifier(false)
	t.addScalar("array_append", func(c *Call, a []Value) (Value, error) { return insertElement(c, a[0], a[1], c.Types[0], true) })
	t.addScalar("array_prepend", func(c *Call, a []Value) (Value, error) { return insertElement(c, a[1], a[0], c.Types[1], false) })
	t.addScalar("array_cat", concatenateArrays)
	t.addScalar("array_to_string", joinElements)
	t.addScalar("array_fill", fillArray)
	t.addScalar("array_remove array_replace", replaceElements)
	t.addScalar("array_position", func(c *Call, a []Value) (Value, error) { return findPositions(c, a, false) })
	t.addScalar("array_positions", func(c *Call, a []Value) (Value, error) { return findPositions(c, a, true) })
	t.addScalar("arraycontains", func(_ *Call, a []Value) (Value, error) { return newBool(containsElements(a[0], a[1], true)) })
	t.addScalar("arraycontained", func(_ *Call, a []Value) (Value, error) { return newBool(containsElements(a[1], a[0], true)) })
	t.addScalar("arrayoverlap", func(_ *Call, a []Value) (Value, error) { return newBool(containsElements(a[0], a[1], false)) })
	t.addScalar("array_reverse", func(c *Call, a []Value) (Value, error) {
		return reorderItems(c, a[0], func(_ types.Collation, items [][]byte) { slices.Reverse(items) })
	})
	t.addScalar("array_sort", sortArray)
	t.addScalar("array_shuffle", shuffleArray)
	t.addScalar("array_sample", sampleArray)
	t.addScalar("width_bucket(anycompatible,anycompatiblearray)", func(_ *Call, a []Value) (Value, error) {
		thresholds, err := readList(a[1])
		if err == nil && slices.ContainsFunc(thresholds, isNull) {
			err = query.NewSQLError(sqlstate.NullValueNotAllowed, "thresholds array must not contain NULLs")
		}
		collation := types.DecodeArray(a[1]).Collation
		return newIntegerResult(int64(sort.Search(len(thresholds), func(index int) bool { return collation.CompareValues(a[0], thresholds[index]) < 0 })), err)
	})
	expandArray.OpenRows = func(_ *Call, a []Value) (RowSource, error) {
		var values []Value
		array := types.DecodeArray(a[0])
		for index, element := range array.IterateElements() {
			values = append(values, element, query.NewInteger(int64(index+1)))
		}
		return newTableSource(values, 2), nil
	}
	t.functionsByName["information_schema."+expandArray.Name] = []*Function{expandArray}
	t.addRows("unnest(anyarray)", func(_ *Call, a []Value) (RowSource, error) {
		rest, row := types.DecodeArray(a[0]).Elements, make([]Value, 1)
		return func() ([]Value, error) {
			if len(rest) == 0 {
				return nil, nil
			}
			row[0], rest = types.CutPacked(rest)
			return row, nil
		}, nil
	})
	t.addArrayBounds()
	for _, f := range t.matchFunctions("unnest(anyarray) arraycontains arraycontained arrayoverlap array_remove array_replace array_cat") {
		f.NeedsTypes = false
	}
}

func (t *table) addArrayBounds() {
	for name, measure := range map[string]func(types.Dimension) int32{
		"array_length": func(d types.Dimension) int32 { return d.Length }, "array_lower": func(d types.Dimension) int32 { return d.Lower },
		"array_upper": func(d types.Dimension) int32 { return d.Lower + d.Length - 1 },
	} {
		t.addScalar(name, func(_ *Call, a []Value) (Value, error) {
			if dimension, exists := findDimension(a[0], a[1]); exists {
				return newCount(int(measure(dimension)))
			}
			return Value{}, nil
		})
	}
	t.addScalar("cardinality", func(_ *Call, a []Value) (Value, error) {
		array := types.DecodeArray(a[0])
		return newCount(array.CountElements())
	})
	for _, f := range t.matchFunctions("array_ndims array_dims") {
		f.Scalar = func(c *Call, a []Value) (Value, error) {
			switch array := types.DecodeArray(a[0]); {
			case len(array.Elements) == 0:
				return Value{}, nil
			case f.Result == types.Text:
				return c.returnText(array.AppendBounds(c.getBuffer()))
			default:
				return newCount(len(array.Dimensions()))
			}
		}
	}
	t.addRows("generate_subscripts", func(_ *Call, a []Value) (RowSource, error) {
		dimension, _ := findDimension(a[0], a[1])
		first, last := int64(dimension.Lower), int64(dimension.Lower+dimension.Length-1)
		if getOptional(a, 2, Value{}).Integer() != 0 {
			return openIntegerSeries(last, first, -1), nil
		}
		return openIntegerSeries(first, last, 1), nil
	})
}

func findDimension(value, number Value) (_ types.Dimension, exists bool) {
	array := types.DecodeArray(value)
	if index := number.Integer() - 1; index >= 0 && index < int64(len(array.Dimensions())) {
		return array.Dimensions()[index], true
	}
	return types.Dimension{}, false
}

// newQuantifier returns ANY, which an element decides if the operator gives true, or ALL, where false decides.
func newQuantifier(decisiveResult bool) Scalar {
	return func(c *Call, a []Value) (Value, error) {
		operator, err := findCallee(a[2].Integer())
		if err != nil || isNull(a[1]) {
			return Value{}, err
		}
		if holds, isNative := orderTests[operator.Native]; isNative && !isNull(a[0]) {
			return compareElements(a[0], a[1], holds, decisiveResult), nil
		}
		c.Types = append(c.Types[:1], c.Types[1].Element.GetBase())
		array, operands, result := types.DecodeArray(a[1]), []Value{a[0], {}}, types.NewBool(!decisiveResult)
		for _, operands[1] = range array.IterateElements() {
			switch outcome, err := operator.Evaluate(c, operands); {
			case isNull(outcome) && err == nil:
				result = outcome
			case err != nil || outcome.Integer() != 0 == decisiveResult:
				return outcome, err
			}
		}
		return result, nil
	}
}

func compareElements(value, arrayValue Value, holds [3]bool, decisiveResult bool) Value {
	array, result := types.DecodeArray(arrayValue), types.NewBool(!decisiveResult)
	for _, element := range array.IterateElements() {
		if isNull(element) {
			result = element
		} else if holds[array.Collation.CompareValues(value, element)+1] == decisiveResult {
			return types.NewBool(decisiveResult)
		}
	}
	return result
}

func insertElement(c *Call, value, element Value, arrayType *types.Type, isAppended bool) (Value, error) {
	array, dimension := types.DecodeArray(value), types.Dimension{Lower: 1}
	if len(array.Dimensions()) > 1 {
		return Value{}, query.NewSQLError(sqlstate.DataException, "argument must be empty or one-dimensional array")
	}
	if len(array.Dimensions()) == 1 {
		dimension = array.Dimensions()[0]
	}
	if array.Collation = arrayType.Element.Collation; isAppended {
		array.Elements = types.AppendPacked(slices.Clip(array.Elements), element)
	} else {
		array.Elements = append(types.AppendPacked(nil, element), array.Elements...)
	}
	if err := array.SetDimensions(types.Dimension{Length: dimension.Length + 1, Lower: dimension.Lower}); err != nil {
		return Value{}, err
	}
	return c.returnArray(&array)
}

func concatenateArrays(c *Call, a []Value) (Value, error) {
	left, right := types.DecodeArray(a[0]), types.DecodeArray(a[1])
	switch {
	case isNull(a[0]) || len(left.Elements) == 0 && len(right.Elements) > 0:
		return a[1], nil
	case len(right.Elements) == 0:
		return a[0], nil
	}
	outer, inner := slices.Clone(left.Dimensions()), right.Dimensions()
	if len(outer) < len(inner) {
		outer, inner = slices.Clone(inner), outer
	}
	if len(outer) == len(inner) {
		outer[0].Length, inner = outer[0].Length+inner[0].Length, inner[1:]
	} else {
		outer[0].Length++
	}
	if !slices.Equal(outer[1:], inner) {
		return Value{}, newSubscriptError("cannot concatenate incompatible arrays")
	}
	left.Elements = slices.Concat(left.Elements, right.Elements)
	if err := left.SetDimensions(outer...); err != nil {
		return Value{}, err
	}
	return c.returnArray(&left)
}

func joinElements(c *Call, a []Value) (_ Value, err error) {
	if isNull(a[0]) || isNull(a[1]) {
		return Value{}, nil
	}
	array, nullText, output, isFirst := types.DecodeArray(a[0]), getOptional(a, 2, Value{}), c.getBuffer(), true
	for _, element := range array.IterateElements() {
		elementType := c.Types[0].Element
		if isNull(element) {
			if element, elementType = nullText, types.Text; isNull(element) {
				continue
			}
		}
		if !isFirst {
			output = append(output, a[1].Bytes()...)
		}
		if output, err = elementType.AppendText(&c.Context, output, element); err != nil {
			return Value{}, err
		}
		if isFirst = false; c.reserveValue(len(output)) != nil {
			break
		}
	}
	return c.returnText(output)
}

// fillArray takes (element, lengths[, lower bounds]).
func fillArray(c *Call, a []Value) (Value, error) {
	nullError := query.NewSQLError(sqlstate.NullValueNotAllowed, "dimensions and lower bounds cannot be null")
	if slices.ContainsFunc(a[1:], isNull) {
		return Value{}, nullError
	}
	var dimensions []types.Dimension
	for argumentIndex, argument := range a[1:] {
		bounds := types.DecodeArray(argument)
		for index, bound := range bounds.IterateElements() {
			switch {
			case len(bounds.Dimensions()) > 1:
			case isNull(bound):
				return Value{}, nullError
			case argumentIndex == 0:
				dimensions = append(dimensions, types.Dimension{Length: int32(bound.Integer()), Lower: 1})
			case index < len(dimensions):
				dimensions[index].Lower = int32(bound.Integer())
			}
		}
		if len(bounds.Dimensions()) > 1 || bounds.CountElements() != len(dimensions) {
			return Value{}, newSubscriptError("wrong number of array subscripts")
		}
	}
	array, element := types.Array{Collation: c.Types[0].Collation}, types.AppendPacked(nil, a[0])
	if err := array.SetDimensions(dimensions...); err != nil {
		return Value{}, err
	}
	if err := c.reserveValue(array.CountElements() * len(element)); err != nil {
		return Value{}, err
	}
	array.Elements = slices.Repeat(element, array.CountElements())
	return c.returnArray(&array)
}
