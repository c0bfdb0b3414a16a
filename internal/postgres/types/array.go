package types

import (
	"cmp"
	"encoding/binary"
	"iter"
	"math"
	"slices"

	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// MaxDimensionCount is PostgreSQL's limit.
const MaxDimensionCount = 6

// Dimension is the extent of an array along one subscript.
type Dimension struct{ Length, Lower int32 }

// Array is a decoded array. Its stored encoding has the Collation and the count of dimensions in one byte each, then the
// length and lower bound of each dimension as zigzag varints, the index, and the elements.
type Array struct {
	// Collation is that of the elements.
	Collation      Collation
	dimensionCount int
	dimensions     [MaxDimensionCount]Dimension
	// Elements holds the results of AppendPacked, with the last subscript varying fastest.
	Elements []byte
	// index has the offset in Elements of every indexStride-th one after the first, in 4 little-endian bytes. It belongs to
	// the decoded value, so only FindElement uses it.
	index []byte
}

const indexStride = 32

func (a *Array) measureIndex() int { return 4 * max((a.CountElements()-1)/indexStride, 0) }

// FindElement takes a zero-based index in the array as it was decoded.
func (a *Array) FindElement(index int) (element Value) {
	rest := a.Elements
	if entry := index / indexStride; entry > 0 {
		rest = rest[binary.LittleEndian.Uint32(a.index[4*entry-4:]):]
	}
	for range index%indexStride + 1 {
		element, rest = CutPacked(rest)
	}
	return element
}

// NewArray returns an array of one dimension that starts at 1.
func NewArray(elementType *Type, elements []Value) Value {
	array := Array{Collation: elementType.Collation}
	for _, element := range elements {
		array.Elements = AppendPacked(array.Elements, element)
	}
	array.SetLength(len(elements))
	return query.NewTextBytes(array.AppendEncoded(nil))
}

// DecodeArray aliases value. Malformed input gives an arbitrary array.
func DecodeArray(value Value) Array { return decodeArray(value.Bytes()) }

func decodeArray(encoded []byte) (a Array) {
	if len(encoded) < 2 {
		return a
	}
	a.Collation, a.dimensionCount, a.Elements = Collation(encoded[0]), min(int(encoded[1]), MaxDimensionCount), encoded[2:]
	cutNumber := func() int32 {
		number, size := binary.Varint(a.Elements)
		a.Elements = a.Elements[max(size, 0):]
		return int32(number)
	}
	for index := range a.dimensionCount {
		a.dimensions[index] = Dimension{Length: cutNumber(), Lower: cutNumber()}
	}
	indexBytes := min(max(a.measureIndex(), 0), len(a.Elements))
	a.index, a.Elements = a.Elements[:indexBytes], a.Elements[indexBytes:]
	return a
}

// AppendEncoded appends the stored encoding.
func (a *Array) AppendEncoded(output []byte) []byte {
	output = append(slices.Grow(output, 8+a.measureIndex()+len(a.Elements)), byte(a.Collation), byte(a.dimensionCount))
	for _, dimension := range a.Dimensions() {
		output = binary.AppendVarint(binary.AppendVarint(output, int64(dimension.Length)), int64(dimension.Lower))
	}
	rest := a.Elements
	for range a.measureIndex() / 4 {
		for range indexStride {
			_, rest = CutPacked(rest)
		}
		output = binary.LittleEndian.AppendUint32(output, uint32(len(a.Elements)-len(rest)))
	}
	return append(output, a.Elements...)
}

// Encode returns a as a value.
func (a *Array) Encode() (Value, error) {
	encoded := a.AppendEncoded(nil)
	return query.NewTextBytes(encoded), CheckSize(len(encoded))
}

// Dimensions is empty for an array without elements.
func (a *Array) Dimensions() []Dimension { return a.dimensions[:a.dimensionCount] }

// SetLength gives a one dimension that starts at 1.
func (a *Array) SetLength(length int) {
	a.dimensionCount, a.dimensions[0] = min(length, 1), Dimension{Length: int32(length), Lower: 1}
}

// SetDimensions checks the limits of an array, and stores no dimensions if it has no elements.
func (a *Array) SetDimensions(dimensions ...Dimension) error {
	if len(dimensions) > MaxDimensionCount {
		return newDimensionCountError()
	}
	count := 1
	for _, dimension := range dimensions {
		if count *= int(dimension.Length); dimension.Length < 0 || count > query.MaxValueBytes {
			return query.NewSQLError(sqlstate.ProgramLimitExceeded, "array size exceeds the maximum allowed (%d)", query.MaxValueBytes)
		}
		if int(dimension.Lower)+int(dimension.Length) > math.MaxInt32 {
			return query.NewSQLError(sqlstate.ProgramLimitExceeded, "array lower bound is too large: %d", dimension.Lower)
		}
	}
	if a.dimensionCount = copy(a.dimensions[:], dimensions); count == 0 {
		a.dimensionCount = 0
	}
	return nil
}

func newDimensionCountError() error {
	return query.NewSQLError(sqlstate.ProgramLimitExceeded, "number of array dimensions exceeds the maximum allowed (%d)", MaxDimensionCount)
}

// CountElements returns the product of the lengths.
func (a *Array) CountElements() int {
	count := min(a.dimensionCount, 1)
	for _, dimension := range a.Dimensions() {
		count *= int(dimension.Length)
	}
	return count
}

// IterateElements yields each element with its zero-based index.
func (a *Array) IterateElements() iter.Seq2[int, Value] {
	return func(yield func(int, Value) bool) {
		var element Value
		for index, rest := 0, a.Elements; len(rest) > 0; index++ {
			if element, rest = CutPacked(rest); !yield(index, element) {
				return
			}
		}
	}
}

// MapElements returns an array of the same shape, in which convert has replaced each element that is not NULL.
func (a Array) MapElements(resultElement *Type, convert func(Value) (Value, error)) (Value, error) {
	elements := make([]byte, 0, len(a.Elements))
	for _, element := range a.IterateElements() {
		var err error
		if element.Kind() != query.KindNull {
			element, err = convert(element)
		}
		if elements = AppendPacked(elements, element); err != nil || len(elements) > query.MaxValueBytes {
			return Value{}, cmp.Or(err, CheckSize(len(elements)))
		}
	}
	a.Collation, a.Elements = resultElement.Collation, elements
	return a.Encode()
}

// compareArrays orders by the elements, then by their count, and then by the shape.
func compareArrays(leftEncoded, rightEncoded []byte) int {
	left, right := decodeArray(leftEncoded), decodeArray(rightEncoded)
	for len(left.Elements) > 0 && len(right.Elements) > 0 {
		var leftElement, rightElement Value
		leftElement, left.Elements = CutPacked(left.Elements)
		rightElement, right.Elements = CutPacked(right.Elements)
		if order := left.Collation.CompareValues(leftElement, rightElement); order != 0 {
			return order
		}
	}
	return cmp.Or(cmp.Compare(len(left.Elements), len(right.Elements)), cmp.Compare(left.dimensionCount, right.dimensionCount),
		slices.CompareFunc(left.Dimensions(), right.Dimensions(), func(left, right Dimension) int { return cmp.Compare(left.Length, right.Length) }),
		slices.CompareFunc(left.Dimensions(), right.Dimensions(), func(left, right Dimension) int { return cmp.Compare(left.Lower, right.Lower) }))
}
