package builtin

import (
	"slices"

	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// readList returns the elements of an array of at most one dimension.
func readList(value Value) (elements []Value, _ error) {
	array := types.DecodeArray(value)
	if len(array.Dimensions()) > 1 {
		return nil, newSubscriptError("wrong number of array subscripts")
	}
	for _, element := range array.IterateElements() {
		elements = append(elements, element)
	}
	return elements, nil
}

// replaceElements takes (array, element[, replacement]), and removes the element without a replacement.
func replaceElements(c *Call, a []Value) (Value, error) {
	array := types.DecodeArray(a[0])
	if len(array.Elements) == 0 {
		return a[0], nil
	}
	if len(a) == 2 && len(array.Dimensions()) > 1 {
		return Value{}, newRefusal("removing elements from multidimensional arrays is not supported")
	}
	var elements []byte
	dimensions := slices.Clone(array.Dimensions())
	for _, element := range array.IterateElements() {
		switch {
		case c.reserveValue(len(elements)) != nil:
		case array.Collation.CompareValues(element, a[1]) != 0:
			elements = types.AppendPacked(elements, element)
		case len(a) == 3:
			elements = types.AppendPacked(elements, a[2])
		default:
			dimensions[0].Length--
		}
	}
	array.Elements = elements
	_ = array.SetDimensions(dimensions...) // They have not grown.
	return c.returnArray(&array)
}

// findPositions takes (array, element[, first subscript]).
func findPositions(_ *Call, a []Value, findsAll bool) (Value, error) {
	array := types.DecodeArray(a[0])
	switch {
	case isNull(a[0]):
		return Value{}, nil
	case len(array.Dimensions()) > 1:
		return Value{}, newRefusal("searching for elements in multidimensional arrays is not supported")
	case len(a) == 3 && isNull(a[2]) && len(array.Elements) > 0 && (!isNull(a[1]) || hasNullElement(a[0])):
		return Value{}, query.NewSQLError(sqlstate.NullValueNotAllowed, "initial position must not be null")
	}
	var positions []Value
	for index, element := range array.IterateElements() {
		position := query.NewInteger(int64(array.Dimensions()[0].Lower) + int64(index))
		if array.Collation.CompareValues(element, a[1]) == 0 && position.Integer() >= getOptional(a, 2, position).Integer() {
			if positions = append(positions, position); !findsAll {
				return position, nil
			}
		}
	}
	if !findsAll {
		return Value{}, nil
	}
	return types.NewArray(types.Int4, positions), nil
}

// containsElements reports whether container has all, or else any, of the elements of other. NULL equals nothing.
func containsElements(container, other Value, needsAll bool) bool {
	array, expected := types.DecodeArray(container), types.DecodeArray(other)
	contains := func(element Value) bool {
		for _, candidate := range array.IterateElements() {
			if array.Collation.CompareValues(candidate, element) == 0 {
				return true
			}
		}
		return false
	}
	const minSortedCount = 16 // A function cannot be canceled, so it must not be quadratic.
	if array.CountElements() >= minSortedCount && expected.CountElements() >= minSortedCount {
		sorted := make([]Value, 0, array.CountElements())
		for _, candidate := range array.IterateElements() {
			sorted = append(sorted, candidate)
		}
		slices.SortFunc(sorted, array.Collation.CompareValues)
		contains = func(element Value) bool {
			_, found := slices.BinarySearchFunc(sorted, element, array.Collation.CompareValues)
			return found
		}
	}
	for _, element := range expected.IterateElements() {
		if isFound := !isNull(element) && contains(element); isFound != needsAll {
			return isFound
		}
	}
	return needsAll
}

// reorderItems lets reorder permute the packed items of the first dimension.
func reorderItems(c *Call, value Value, reorder func(types.Collation, [][]byte)) (Value, error) {
	array := types.DecodeArray(value)
	if len(array.Elements) == 0 {
		return value, nil
	}
	items, rest := make([][]byte, array.Dimensions()[0].Length), array.Elements
	for index := range items {
		items[index], rest = cutElements(rest, array.CountElements()/len(items))
	}
	reorder(array.Collation, items)
	array.Elements = slices.Concat(items...)
	return c.returnArray(&array)
}

// sortArray takes (array[, isDescending[, nullsFirst]]).
func sortArray(c *Call, a []Value) (Value, error) {
	isDescending := getOptional(a, 1, Value{}).Integer() != 0
	nullsFirst := getOptional(a, 2, types.NewBool(isDescending)).Integer() != 0
	array := types.DecodeArray(a[0])
	isFlat := len(array.Dimensions()) == 1
	return reorderItems(c, a[0], func(collation types.Collation, items [][]byte) {
		slices.SortStableFunc(items, func(left, right []byte) (order int) {
			var leftElement, rightElement Value
			for order == 0 && len(left) > 0 {
				leftElement, left = types.CutPacked(left)
				rightElement, right = types.CutPacked(right)
				order = collation.CompareValues(leftElement, rightElement)
			}
			if hasNull := isFlat && (isNull(leftElement) || isNull(rightElement)); hasNull && nullsFirst || !hasNull && isDescending {
				return -order
			}
			return order
		})
	})
}

func hasNullElement(value Value) bool {
	array := types.DecodeArray(value)
	for _, element := range array.IterateElements() {
		if isNull(element) {
			return true
		}
	}
	return false
}

func sampleArray(c *Call, a []Value) (Value, error) {
	dimension, _ := findDimension(a[0], query.NewInteger(1))
	if count := a[1].Integer(); count < 0 || count > int64(dimension.Length) {
		return Value{}, newParameterError("sample size must be between 0 and %d", dimension.Length)
	}
	shuffled, err := shuffleArray(c, a)
	if err != nil {
		return Value{}, err
	}
	array, lower := types.DecodeArray(query.NewTextBytes(slices.Clone(shuffled.Bytes()))), int64(dimension.Lower)
	sample, err := sliceArray(c, []Value{query.NewTextBytes(array.AppendEncoded(nil)), query.NewInteger(lower), query.NewInteger(lower + a[1].Integer() - 1)})
	result := types.DecodeArray(sample)
	if len(result.Dimensions()) < 2 || err != nil {
		return sample, err
	}
	copy(result.Dimensions()[1:], array.Dimensions()[1:]) // Unlike a slice, it keeps these lower bounds.
	return result.Encode()
}

func shuffleArray(c *Call, a []Value) (Value, error) {
	return reorderItems(c, a[0], func(_ types.Collation, items [][]byte) {
		for index := range items {
			other := c.drawUint64() % uint64(index+1)
			items[index], items[other] = items[other], items[index]
		}
	})
}
