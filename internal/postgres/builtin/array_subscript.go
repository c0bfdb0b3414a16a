package builtin

import (
	"slices"

	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// cutElements splits packed values after the first count.
func cutElements(packed []byte, count int) (first, rest []byte) {
	rest = packed
	for range count {
		_, rest = types.CutPacked(rest)
	}
	return packed[:len(packed)-len(rest)], rest
}

// locateElement returns the zero-based index of the element with the given subscripts, or -1.
func locateElement(array *types.Array, subscripts []Value) (index int) {
	if len(subscripts) != len(array.Dimensions()) {
		return -1
	}
	for position, dimension := range array.Dimensions() {
		offset := subscripts[position].Integer() - int64(dimension.Lower)
		if offset < 0 || offset >= int64(dimension.Length) {
			return -1
		}
		index = index*int(dimension.Length) + int(offset)
	}
	return index
}

func (t *table) addArraySubscripts() {
	GetElement.Scalar = func(_ *Call, a []Value) (element Value, _ error) {
		array := types.DecodeArray(a[0])
		if index := locateElement(&array, a[1:]); index >= 0 {
			element = array.FindElement(index)
		}
		return element, nil
	}
	GetSlice.Scalar, SetElement.Scalar = sliceArray, setElement
	t.addScalar("trim_array", func(c *Call, a []Value) (Value, error) {
		dimension, _ := findDimension(a[0], query.NewInteger(1))
		if count := a[1].Integer(); count < 0 || count > int64(dimension.Length) {
			return Value{}, newSubscriptError("number of elements to trim must be between 0 and %d", dimension.Length)
		}
		lower := int64(dimension.Lower)
		return sliceArray(c, []Value{a[0], query.NewInteger(lower), query.NewInteger(lower + int64(dimension.Length) - 1 - a[1].Integer())})
	})
}

func sliceArray(c *Call, a []Value) (Value, error) {
	array, bounds := types.DecodeArray(a[0]), a[1:]
	result := types.Array{Collation: array.Collation}
	if len(bounds) > 2*len(array.Dimensions()) {
		return c.returnArray(&result)
	}
	// starts holds zero-based offsets.
	starts, dimensions := make([]int, len(array.Dimensions())), make([]types.Dimension, len(array.Dimensions()))
	for position, dimension := range array.Dimensions() {
		start, end := int64(0), int64(dimension.Length)
		if 2*position < len(bounds) {
			start, end = max(start, bounds[2*position].Integer()-int64(dimension.Lower)), min(end, bounds[2*position+1].Integer()-int64(dimension.Lower)+1)
		}
		starts[position], dimensions[position] = int(start), types.Dimension{Length: int32(max(end-start, 0)), Lower: 1}
	}
	for index, element := range array.IterateElements() {
		isInside := true
		for position, dimension := range slices.Backward(array.Dimensions()) {
			offset := index%int(dimension.Length) - starts[position]
			isInside, index = isInside && offset >= 0 && offset < int(dimensions[position].Length), index/int(dimension.Length)
		}
		if isInside {
			result.Elements = types.AppendPacked(result.Elements, element)
		}
	}
	_ = result.SetDimensions(dimensions...) // They have not grown.
	return c.returnArray(&result)
}

// setElement extends an array of one dimension with NULL as needed.
func setElement(c *Call, a []Value) (Value, error) {
	array, subscripts, null := types.DecodeArray(a[0]), a[2:], types.AppendPacked(nil, Value{})
	if slices.ContainsFunc(subscripts, isNull) {
		return Value{}, query.NewSQLError(sqlstate.NullValueNotAllowed, "array subscript in assignment must not be null")
	}
	var err error
	switch array.Collation = c.Types[0].Element.Collation; {
	case len(array.Elements) == 0:
		var dimensions []types.Dimension
		for _, subscript := range subscripts {
			dimensions = append(dimensions, types.Dimension{Length: 1, Lower: int32(subscript.Integer())})
		}
		array.Elements, err = null, array.SetDimensions(dimensions...)
	case len(array.Dimensions()) == 1 && len(subscripts) == 1:
		dimension, subscript := array.Dimensions()[0], subscripts[0].Integer()
		beforeCount, afterCount := max(int64(dimension.Lower)-subscript, 0), max(subscript+1-int64(dimension.Lower+dimension.Length), 0)
		if err = c.reserveValue(int(beforeCount + afterCount)); err == nil {
			array.Elements = slices.Concat(slices.Repeat(null, int(beforeCount)), array.Elements, slices.Repeat(null, int(afterCount)))
			err = array.SetDimensions(types.Dimension{Length: dimension.Length + int32(beforeCount+afterCount), Lower: dimension.Lower - int32(beforeCount)})
		}
	}
	index := locateElement(&array, subscripts)
	switch {
	case err != nil:
		return Value{}, err
	case index < 0:
		return Value{}, newSubscriptError("array subscript out of range")
	}
	before, rest := cutElements(array.Elements, index)
	_, after := types.CutPacked(rest)
	array.Elements = append(types.AppendPacked(slices.Clone(before), a[1]), after...)
	return c.returnArray(&array)
}
