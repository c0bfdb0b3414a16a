package query

// A Value is too large for the compiler to keep in registers, so an assignment builds it on the stack and then copies it,
// which stalls the processor. These methods write in place.

// SetInteger makes v an INTEGER value.
func (v *Value) SetInteger(integer int64) {
	v.kind, v.number, v.bytes = KindInteger, uint64(integer), nil
}

// SetTextBytes makes v a TEXT value that aliases text.
func (v *Value) SetTextBytes(text []byte) { v.kind, v.number, v.bytes = KindText, 0, text }
