package jsonb

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sort"
)

// The content of an array or object with more than indexStride children, keys included, starts with a document of
// kindIndex. That has the count of the children, and then the offset of every indexStride-th one after the first, each in 4
// little-endian bytes. The stride is even, so the offsets in an object are those of keys.
const (
	kindIndex   = 8
	indexStride = 32
)

func (d Document) cutIndex() (index, content []byte) {
	start, end := locateContent(d)
	if content = d[start:end]; len(content) == 0 || content[0] != kindIndex || d.IsScalar() {
		return nil, content
	}
	start, end = locateContent(content)
	return content[start:end], content[end:]
}

// insertIndex indexes the children in output[contentStart:].
func insertIndex(output []byte, contentStart int) []byte {
	content, count := output[contentStart:], 0
	if len(content) <= 2*indexStride { // Each child takes two bytes.
		return output
	}
	index := make([]byte, 4, 64)
	for rest := content; len(rest) > 0; count++ {
		if count > 0 && count%indexStride == 0 {
			index = binary.LittleEndian.AppendUint32(index, uint32(len(content)-len(rest)))
		}
		_, rest = cutDocument(rest)
	}
	if count <= indexStride {
		return output
	}
	binary.LittleEndian.PutUint32(index, uint32(count))
	return slices.Insert(output, contentStart, AppendScalar(nil, kindIndex, index)...)
}

// seekEntry returns content from the child with the number entry * indexStride on.
func seekEntry(index, content []byte, entry int) []byte {
	if entry == 0 {
		return content
	}
	return content[binary.LittleEndian.Uint32(index[4*entry:]):]
}

// CountChildren returns the length of an array, or twice the number of an object's members.
func (d Document) CountChildren() (count int) {
	if index, _ := d.cutIndex(); len(index) >= 4 {
		return int(binary.LittleEndian.Uint32(index))
	}
	for range d.IterateElements() {
		count++
	}
	return count
}

// FindElement returns the element of an array with a zero-based position, or nil.
func (d Document) FindElement(position int) (element Document) {
	index, content := d.cutIndex()
	if position < 0 || position/indexStride >= max(len(index)/4, 1) {
		return nil
	}
	rest := seekEntry(index, content, position/indexStride)
	for range position%indexStride + 1 {
		if len(rest) == 0 {
			return nil
		}
		element, rest = cutDocument(rest)
	}
	return element
}

// FindMember returns nil if d is no object or lacks key.
func (d Document) FindMember(key []byte) Document {
	if d.Kind() != KindObject {
		return nil
	}
	index, rest := d.cutIndex()
	if index != nil {
		rest = seekEntry(index, rest, sort.Search(len(index)/4-1, func(entry int) bool {
			return CompareKeys(Document(seekEntry(index, rest, entry+1)).GetContent(), key) > 0
		}))
	}
	for count := 0; count < indexStride && len(rest) > 0; count += 2 {
		start, end := locateContent(rest)
		value, next := cutDocument(rest[end:])
		if bytes.Equal(rest[start:end], key) {
			return value
		}
		rest = next
	}
	return nil
}
