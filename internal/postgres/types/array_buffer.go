package types

import (
	"encoding/binary"
	"maps"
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
	// pending holds the packed replacements of another size by their positions. GetValue applies them.
	pending      map[int][]byte
	pendingBytes int
}

// maxArrayHeaderBytes is the size of the collation, the count of dimensions, and one dimension.
const maxArrayHeaderBytes = 2 + 2*binary.MaxVarintLen32

// NewArrayBuffer copies value, which may be NULL for an empty array. It returns nil for an array of several dimensions.
func NewArrayBuffer(elementType *Type, value Value) *ArrayBuffer {
	array := DecodeArray(value)
	if array.dimensionCount > 1 {
		return nil
	}
	b := &ArrayBuffer{collation: elementType.Collation, dimension: array.dimensions[0], pending: map[int][]byte{}}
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
	packed := AppendPacked(nil, element)
	if start, end := b.locateElement(position); len(packed) == end-start {
		copy(b.content[start:], packed)
		delete(b.pending, position)
	} else {
		b.pending[position], b.pendingBytes = packed, b.pendingBytes+len(packed)
	}
	return true
}

func (b *ArrayBuffer) locateElement(position int) (start, end int) {
	rest := b.content[b.elementsStart:]
	if entry := position / indexStride; entry > 0 {
		rest = rest[binary.LittleEndian.Uint32(b.getIndex()[4*entry-4:]):]
	}
	for range position%indexStride + 1 {
		start = len(b.content) - len(rest)
		_, rest = CutPacked(rest)
	}
	return start, len(b.content) - len(rest)
}

// applyPending moves the later elements for each of a few replacements, and otherwise encodes the array again.
func (b *ArrayBuffer) applyPending() {
	const maxMovedCount = 16
	if len(b.pending) > maxMovedCount {
		array := Array{dimensionCount: 1, dimensions: [MaxDimensionCount]Dimension{b.dimension}}
		copiedEnd := b.elementsStart
		for _, position := range slices.Sorted(maps.Keys(b.pending)) {
			start, end := b.locateElement(position)
			array.Elements, copiedEnd = append(append(array.Elements, b.content[copiedEnd:start]...), b.pending[position]...), end
		}
		array.Elements = append(array.Elements, b.content[copiedEnd:]...)
		array = decodeArray(array.AppendEncoded(nil))
		b.allocate(array.index, array.Elements)
	} else {
		for position, packed := range b.pending {
			start, end := b.locateElement(position)
			for offset := range slices.Chunk(b.getIndex()[4*(position/indexStride):], 4) {
				binary.LittleEndian.PutUint32(offset, binary.LittleEndian.Uint32(offset)+uint32(len(packed)-(end-start)))
			}
			b.content = slices.Replace(b.content, start, end, packed...)
		}
	}
	b.pending, b.pendingBytes = map[int][]byte{}, 0
}

// CountBytes returns at least the size of the array.
func (b *ArrayBuffer) CountBytes() int {
	if b.pendingBytes > len(b.content) {
		b.applyPending()
	}
	return len(b.content) - b.elementsStart + len(b.getIndex()) + maxArrayHeaderBytes + b.pendingBytes
}

// GetValue must follow a successful change. The result aliases b.
func (b *ArrayBuffer) GetValue() Value {
	if len(b.pending) > 0 {
		b.applyPending()
	}
	header := append(make([]byte, 0, maxArrayHeaderBytes), byte(b.collation), 1)
	header = binary.AppendVarint(binary.AppendVarint(header, int64(b.dimension.Length)), int64(b.dimension.Lower))
	encoded := b.content[b.elementsStart-len(b.getIndex())-len(header):]
	copy(encoded, header)
	return query.NewTextBytes(slices.Clip(encoded))
}
