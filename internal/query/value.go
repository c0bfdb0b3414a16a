// Package query defines SQL requests, results and errors, and their binary encodings. Every
// interface, the log and the engine exchange these types.
package query

import (
	"math"
	"unsafe"

	"quorate/internal/platform/codec"
)

// Kind is a SQLite storage class. The constants are persisted and cannot change.
type Kind uint8

// The storage classes.
const (
	KindNull Kind = iota
	KindInteger
	KindReal
	KindText
	KindBlob
)

// String returns the name that SQLite's typeof function uses.
func (k Kind) String() string {
	return [...]string{"null", "integer", "real", "text", "blob"}[k]
}

// Value is one SQL value. The zero value is NULL. It has four words, which is the most that the compiler keeps in registers.
type Value struct {
	kind    Kind
	number  uint64 // The integer, or the IEEE 754 bits of the real.
	content string // The text or blob. It aliases the slice that it was made from.
}

// NewInteger returns an INTEGER value.
func NewInteger(integer int64) Value { return Value{kind: KindInteger, number: uint64(integer)} }

// NewReal returns a REAL value.
func NewReal(number float64) Value { return Value{kind: KindReal, number: math.Float64bits(number)} }

// NewText returns a TEXT value that holds a copy of text.
func NewText(text string) Value { return NewTextBytes([]byte(text)) }

// NewTextBytes returns a TEXT value that aliases text.
func NewTextBytes(text []byte) Value { return Value{kind: KindText, content: codec.AliasString(text)} }

// NewBlob returns a BLOB value that aliases blob.
func NewBlob(blob []byte) Value { return Value{kind: KindBlob, content: codec.AliasString(blob)} }

// Kind returns the storage class.
func (v Value) Kind() Kind { return v.kind }

// Integer returns the content of a KindInteger value.
func (v Value) Integer() int64 { return int64(v.number) }

// Real returns the content of a KindReal value.
func (v Value) Real() float64 { return math.Float64frombits(v.number) }

// Bytes returns the content of a KindText or KindBlob value without copying it.
func (v Value) Bytes() []byte { return unsafe.Slice(unsafe.StringData(v.content), len(v.content)) }
