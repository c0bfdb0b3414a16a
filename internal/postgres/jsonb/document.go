// Package jsonb implements the stored encoding of PostgreSQL's type jsonb, and reads the text of the type json.
package jsonb

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"iter"
	"slices"

	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// Kind is the first byte of a Document. The constants are stored and cannot change. They ascend in sort order.
type Kind byte

// The kinds of values.
const (
	KindNull Kind = iota + 1
	KindString
	KindNumber
	KindFalse
	KindTrue
	KindArray
	KindObject
)

// String returns the result of jsonb_typeof.
func (k Kind) String() string {
	return [...]string{"null", "null", "string", "number", "boolean", "boolean", "array", "object"}[k]
}

// MaxDepth bounds the nesting of arrays and objects, and so the recursion over them.
const MaxDepth = 1000

// NewDepthError returns the refusal of a value beyond MaxDepth.
func NewDepthError() error {
	return query.NewSQLError(sqlstate.StatementTooComplex, "the JSON value is nested more than %d levels deep", MaxDepth)
}

// Document is an encoded value: its Kind, the size of its content as a varint, and the content. That of a string is its
// UTF-8, and that of a number its encoding as a numeric. An array holds its elements. An object holds each key, as a
// string, and its value, in the order of CompareKeys and without duplicates. An index precedes these children if they are many.
type Document []byte

// The documents without content.
var (
	Null  = Document{byte(KindNull), 0}
	False = Document{byte(KindFalse), 0}
	True  = Document{byte(KindTrue), 0}
)

// Kind returns KindNull for malformed input.
func (d Document) Kind() Kind {
	if len(d) == 0 || d[0]-byte(KindNull) > byte(KindObject-KindNull) {
		return KindNull
	}
	return Kind(d[0])
}

// IsScalar reports whether d is neither an array nor an object.
func (d Document) IsScalar() bool { return d.Kind() < KindArray }

// locateContent treats malformed input as one value without content.
func locateContent(encoded []byte) (start, end int) {
	if len(encoded) >= 2 {
		length, size := uint64(encoded[1]), 1
		if length >= 0x80 {
			length, size = binary.Uvarint(encoded[1:])
		}
		if size > 0 && length <= uint64(len(encoded)-1-size) {
			return 1 + size, 1 + size + int(length)
		}
	}
	return len(encoded), len(encoded)
}

// GetContent returns the bytes after the size, without an index.
func (d Document) GetContent() []byte {
	_, content := d.cutIndex()
	return content
}

func cutDocument(encoded []byte) (first Document, rest []byte) {
	_, end := locateContent(encoded)
	return encoded[:end:end], encoded[end:]
}

// IterateElements yields the elements of an array.
func (d Document) IterateElements() iter.Seq[Document] {
	return func(yield func(Document) bool) {
		var element Document
		for rest := d.GetContent(); len(rest) > 0; {
			if element, rest = cutDocument(rest); !yield(element) {
				return
			}
		}
	}
}

// IterateMembers yields the keys and values of an object.
func (d Document) IterateMembers() iter.Seq2[[]byte, Document] {
	return func(yield func([]byte, Document) bool) {
		var value Document
		for rest := d.GetContent(); len(rest) > 0; {
			start, end := locateContent(rest)
			key := rest[start:end]
			if value, rest = cutDocument(rest[end:]); !yield(key, value) {
				return
			}
		}
	}
}

// CompareKeys orders the keys of an object: shorter ones first.
func CompareKeys(left, right []byte) int {
	if len(left) != len(right) {
		return cmp.Compare(len(left), len(right))
	}
	return bytes.Compare(left, right)
}

// AppendScalar appends a document with the given content.
func AppendScalar(output []byte, kind Kind, content []byte) []byte {
	return append(binary.AppendUvarint(append(output, byte(kind)), uint64(len(content))), content...)
}

// Begin starts a document whose content the caller appends. Finish must follow.
func Begin(output []byte, kind Kind) []byte { return append(output, byte(kind), 0) }

// Finish completes the document for which Begin was called when output had start bytes. It sorts the members of an
// object, and keeps the last value of each key.
func Finish(output []byte, start int) []byte {
	contentStart := start + 2
	if Kind(output[start]) == KindObject {
		output = sortMembers(output, contentStart)
	}
	if Kind(output[start]) >= KindArray {
		output = insertIndex(output, contentStart)
	}
	var buffer [binary.MaxVarintLen64]byte
	size := binary.AppendUvarint(buffer[:0], uint64(len(output)-contentStart))
	return slices.Replace(output, start+1, contentStart, size...)
}

func sortMembers(output []byte, contentStart int) []byte {
	type member struct{ keyStart, keyEnd, start, end int32 }
	members, isSorted := make([]member, 0, 16), true
	compare := func(left, right member) int {
		return CompareKeys(output[left.keyStart:left.keyEnd], output[right.keyStart:right.keyEnd])
	}
	for offset := contentStart; offset < len(output); {
		keyStart, keyEnd := locateContent(output[offset:])
		_, valueBytes := locateContent(output[offset+keyEnd:])
		next := member{int32(offset + keyStart), int32(offset + keyEnd), int32(offset), int32(offset + keyEnd + valueBytes)}
		isSorted = isSorted && (len(members) == 0 || compare(members[len(members)-1], next) < 0)
		members, offset = append(members, next), int(next.end)
	}
	if isSorted {
		return output
	}
	slices.SortStableFunc(members, compare)
	end := len(output)
	for index, m := range members {
		if index+1 == len(members) || compare(m, members[index+1]) != 0 {
			output = append(output, output[m.start:m.end]...)
		}
	}
	return append(output[:contentStart], output[end:]...)
}

// CheckDepth refuses a document that was built from others if it exceeds MaxDepth.
func (d Document) CheckDepth() error {
	if d.exceedsDepth(MaxDepth) {
		return NewDepthError()
	}
	return nil
}

func (d Document) exceedsDepth(limit int) bool {
	if len(d) <= 2*limit || d.IsScalar() { // Each level takes two bytes.
		return false
	}
	for child := range d.IterateElements() {
		if limit == 0 || child.exceedsDepth(limit-1) {
			return true
		}
	}
	return limit == 0
}

// Compare orders two documents as PostgreSQL does.
func Compare(left, right Document) int {
	// At the top level only, an empty array precedes every scalar.
	if isEmptyArray := func(d Document) bool { return d.Kind() == KindArray && len(d) == 2 }; isEmptyArray(left) && right.IsScalar() {
		return -1
	} else if isEmptyArray(right) && left.IsScalar() {
		return 1
	}
	return compareNested(left, right, MaxDepth)
}

func compareNested(left, right Document, depthLimit int) int {
	leftContent, rightContent := left.GetContent(), right.GetContent()
	switch {
	case left.Kind() != right.Kind():
		return cmp.Compare(left.Kind(), right.Kind())
	case left.Kind() == KindNumber:
		return bytes.Compare(bytes.TrimRight(leftContent, " "), bytes.TrimRight(rightContent, " "))
	case left.IsScalar() || depthLimit < 0:
		return bytes.Compare(leftContent, rightContent)
	}
	order := cmp.Compare(left.CountChildren(), right.CountChildren())
	for order == 0 && len(leftContent) > 0 {
		left, leftContent = cutDocument(leftContent)
		right, rightContent = cutDocument(rightContent)
		order = compareNested(left, right, depthLimit-1)
	}
	return order
}

// Contains implements the operator @>.
func (d Document) Contains(other Document) bool {
	if d.Kind() == KindArray && other.IsScalar() {
		return d.hasContainingElement(other)
	}
	return d.containsNested(other)
}

func (d Document) hasContainingElement(other Document) bool {
	for element := range d.IterateElements() {
		if element.containsNested(other) {
			return true
		}
	}
	return false
}

func (d Document) containsNested(other Document) bool {
	switch {
	case d.Kind() != other.Kind():
		return false
	case d.Kind() == KindArray:
		for element := range other.IterateElements() {
			if !d.hasContainingElement(element) {
				return false
			}
		}
		return true
	case d.Kind() == KindObject:
		for key, expected := range other.IterateMembers() {
			if value := d.FindMember(key); value == nil || !value.containsNested(expected) {
				return false
			}
		}
		return true
	}
	return compareNested(d, other, 0) == 0
}

// HasKey implements the operator ?, which also finds a string in an array, or the document itself.
func (d Document) HasKey(key []byte) bool {
	isKey := func(candidate Document) bool {
		return candidate.Kind() == KindString && bytes.Equal(candidate.GetContent(), key)
	}
	if d.Kind() == KindArray {
		for element := range d.IterateElements() {
			if isKey(element) {
				return true
			}
		}
	}
	return isKey(d) || d.FindMember(key) != nil
}
