package builtin

import (
	"math"
	"slices"

	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// The helpers that assign a part of a value, and that pass an array as variadic arguments.
var (
	// SetSlice takes (array, source array, lower, upper, ...). An omitted bound is a text.
	SetSlice = newHelper(15800, "set_slice", Function{})
	// SetField takes (record, zero-based index, value).
	SetField = newHelper(15801, "set_field", Function{})
	// GetJSONItem takes (jsonb, subscript, ...), and SetJSONItem (jsonb, new item, subscript, ...). A subscript is an
	// integer or a text.
	GetJSONItem = newHelper(15802, "get_json_item", Function{IsStrict: true})
	SetJSONItem = newHelper(15803, "set_json_item", Function{})
	// TrackRow takes (number of an execution, rowid, whether the execution has now written the row). It returns the rowid,
	// or fails with SQLSTATE 21000 if the execution has written the row before. Package engine implements it.
	TrackRow = newHelper(15809, "track_row", Function{Volatility: Volatile})
	// CallVariadic takes (argument, ..., array, OID of a scalar function), and passes the elements as further arguments.
	CallVariadic = newHelper(15804, "call_variadic", Function{Volatility: Stable, NeedsTypes: true})
)

func init() {
	SetSlice.Scalar, SetField.Scalar, GetJSONItem.Scalar, SetJSONItem.Scalar, CallVariadic.Scalar = setSlice, setField, getJSONItem, setJSONItem, callVariadic
}

func callVariadic(c *Call, a []Value) (Value, error) {
	arrayIndex := len(a) - 2
	f, err := findCallee(a[arrayIndex+1].Integer())
	if err != nil || isNull(a[arrayIndex]) && f.Name != "format" {
		return Value{}, err
	}
	elements := listElements(a[arrayIndex])
	own := Call{Environment: c.Environment, Types: slices.Concat(c.Types[:arrayIndex], slices.Repeat([]*types.Type{c.Types[arrayIndex].Element}, len(elements)))}
	return f.Evaluate(&own, slices.Concat(a[:arrayIndex], elements))
}

func setField(c *Call, a []Value) (Value, error) {
	const valuesPerField = 3
	before, rest := cutElements(a[0].Bytes(), valuesPerField*int(a[1].Integer()+1)-1)
	_, after := types.CutPacked(rest)
	return c.returnBytes(a[0].Kind(), append(types.AppendPacked(append(c.getBuffer(), before...), a[2]), after...))
}

// resolveSlice returns the inclusive bounds of a slice of an array with the given dimensions, which may be empty.
func resolveSlice(dimensions []types.Dimension, bounds []Value) (slice [][2]int64, err error) {
	if len(dimensions) > 0 && len(bounds) > 2*len(dimensions) {
		return nil, newSubscriptError("wrong number of array subscripts")
	}
	slice = make([][2]int64, max(len(dimensions), len(bounds)/2))
	for position := range slice {
		if position < len(dimensions) {
			lower := int64(dimensions[position].Lower)
			slice[position] = [2]int64{lower, lower + int64(dimensions[position].Length) - 1}
		}
		for side := 0; side < 2 && 2*position < len(bounds); side++ {
			if bound := bounds[2*position+side]; bound.Kind() == query.KindInteger {
				slice[position][side] = bound.Integer()
			} else if len(dimensions) == 0 {
				return nil, newSubscriptError("array slice subscript must provide both boundaries")
			}
		}
		if slice[position][0] > slice[position][1] && len(dimensions) > 0 {
			return nil, newSubscriptError("upper bound cannot be less than lower bound")
		}
	}
	return slice, nil
}

// setSlice extends an array of one dimension with NULL as needed.
func setSlice(c *Call, a []Value) (Value, error) {
	if slices.ContainsFunc(a[2:], isNull) {
		return Value{}, query.NewSQLError(sqlstate.NullValueNotAllowed, "array subscript in assignment must not be null")
	}
	if isNull(a[1]) {
		return a[0], nil
	}
	array, elements, source := types.DecodeArray(a[0]), listElements(a[0]), listElements(a[1])
	slice, err := resolveSlice(array.Dimensions(), a[2:])
	if err != nil {
		return Value{}, err
	}
	dimensions, paddingCount := slices.Clone(array.Dimensions()), 0
	for position, bounds := range slice {
		if len(elements) > 0 {
			lower := int64(dimensions[position].Lower)
			extent := [2]int64{lower, lower + int64(dimensions[position].Length) - 1}
			if bounds = [2]int64{min(bounds[0], extent[0]), max(bounds[1], extent[1])}; bounds != extent && len(slice) > 1 {
				return Value{}, newSubscriptError("array subscript out of range")
			}
			paddingCount = int(lower - bounds[0])
		} else {
			dimensions = append(dimensions, types.Dimension{})
		}
		length := bounds[1] - bounds[0] + 1
		if length < 0 || length > math.MaxInt32 {
			return Value{}, query.NewSQLError(sqlstate.ProgramLimitExceeded, "array size exceeds the maximum allowed")
		}
		dimensions[position] = types.Dimension{Lower: int32(bounds[0]), Length: int32(length)}
	}
	if err = array.SetDimensions(dimensions...); err == nil {
		err = types.CheckSize(array.CountElements())
	}
	if err != nil {
		return Value{}, err
	}
	array.Collation, array.Elements = types.DecodeArray(a[1]).Collation, nil
	for index := range array.CountElements() {
		var element Value
		switch former := index - paddingCount; {
		case !isInSlice(dimensions, slice, index):
			if former >= 0 && former < len(elements) {
				element = elements[former]
			}
		case len(source) == 0:
			return Value{}, newSubscriptError("source array too small")
		default:
			element, source = source[0], source[1:]
		}
		array.Elements = types.AppendPacked(array.Elements, element)
	}
	return c.returnArray(&array)
}

// isInSlice takes the zero-based index of an element.
func isInSlice(dimensions []types.Dimension, slice [][2]int64, index int) bool {
	for position, dimension := range slices.Backward(dimensions) {
		if subscript := int64(index%int(dimension.Length)) + int64(dimension.Lower); subscript < slice[position][0] || subscript > slice[position][1] {
			return false
		}
		index /= int(dimension.Length)
	}
	return true
}
