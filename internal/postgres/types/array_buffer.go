package types

import (
	"encoding/binary"
	"math"
	"slices"

	"quorate/internal/query"
)

// ArrayBuffer is an array of one dimension that changes in place, so that a loop can build one in linear time. Each change
// invalidates the earlier results of GetValue.
type ArrayBuffer struct {
	// content holds unused space, the header, the index up to elementsStart, and the elements.
	content       []byte
	elementsStart int
	collation     Collation
	dimension     Dimension
}

// maxArrayHeaderBytes is the size of the collation, the count of dimensions, and one dimension.
const maxArrayHeaderBytes = 2 + 2*binary.MaxVarintLen32

// NewArrayBuffer copies value, which may be NULL for an empty array. It returns nil for an array of several dimensions.
func NewArrayBuffer(elementType *Type, value Value) *ArrayBuffer {
	array := DecodeArray(value)
	if array.dimensionCount > 1 {
		return nil
	}
	b := &ArrayBuffer{collation: elementType.Collation, dimension: array.dimensions[0]}
	b.allocate(array.index, array.Elements)
	return b
}

func (b *ArrayBuffer) allocate(index, elements []byte) {
	b.elementsStart = maxArrayHeaderBytes + 2*len(index) + 4
	b.content = append(make([]byte, b.elementsStart, b.elementsStart+len(elements)), elements...)
	copy(b.content[b.elementsStart-len(index):], index)
}

func (b *ArrayBuffer) getIndex() []byte {
	return b.content[b.elementsStart-4*max((int(b.dimension.Length)-1)/indexStride, 0) : b.elementsStart]
}

// Append adds an element, or returns false if the upper bound would overflow.
func (b *ArrayBuffer) Append(element Value) bool {
	if b.dimension.Length == 0 {
		b.dimension.Lower = 1
	}
	return b.SetElement(int64(b.dimension.Lower)+int64(b.dimension.Length), element)
}

// SetElement replaces or appends an element. It returns false for any other subscript.
func (b *ArrayBuffer) SetElement(subscript int64, element Value) bool {
	length := int(b.dimension.Length)
	if length == 0 {
		b.dimension.Lower = int32(subscript)
	}
	position, index := int(subscript-int64(b.dimension.Lower)), b.getIndex()
	if position < 0 || position > length || subscript >= math.MaxInt32 {
		return false
	}
	if position == length {
		if length > 0 && length%indexStride == 0 {
			if b.elementsStart < maxArrayHeaderBytes+len(index)+4 {
				b.allocate(index, b.content[b.elementsStart:])
			}
			copy(b.content[b.elementsStart-len(index)-4:], b.getIndex())
			binary.LittleEndian.PutUint32(b.content[b.elementsStart-4:], uint32(len(b.content)-b.elementsStart))
		}
		b.content, b.dimension.Length = AppendPacked(b.content, element), b.dimension.Length+1
		return true
	}
	rest, start := b.content[b.elementsStart:], 0
	if entry := position / indexStride; entry > 0 {
		rest = rest[binary.LittleEndian.Uint32(index[4*entry-4:]):]
	}
	for range position%indexStride + 1 {
		start = len(b.content) - len(rest)
		_, rest = CutPacked(rest)
	}
	packed, end := AppendPacked(nil, element), len(b.content)-len(rest)
	if growth := len(packed) - (end - start); growth != 0 {
		for offset := range slices.Chunk(index[4*(position/indexStride):], 4) {
			binary.LittleEndian.PutUint32(offset, binary.LittleEndian.Uint32(offset)+uint32(growth))
		}
		b.content = slices.Replace(b.content, start, end, packed...)
	} else {
		copy(b.content[start:], packed)
	}
	return true
}

// GetValue must follow a successful change. The result aliases b.
func (b *ArrayBuffer) GetValue() (Value, error) {
	header := append(make([]byte, 0, maxArrayHeaderBytes), byte(b.collation), 1)
	header = binary.AppendVarint(binary.AppendVarint(header, int64(b.dimension.Length)), int64(b.dimension.Lower))
	encoded := b.content[b.elementsStart-len(b.getIndex())-len(header):]
	copy(encoded, header)
	return query.NewTextBytes(slices.Clip(encoded)), CheckSize(len(encoded))
}
