package jsonb

import (
	"bytes"
	"iter"
)

// Text is a value of type json that passed Validate, without leading white space.
type Text []byte

// NewText trims a valid text.
func NewText(text []byte) Text { return bytes.Trim(text, " \t\r\n") }

// Kind examines the first byte.
func (t Text) Kind() Kind {
	if len(t) == 0 {
		return KindNull
	}
	switch t[0] {
	case 'n':
		return KindNull
	case '"':
		return KindString
	case 'f':
		return KindFalse
	case 't':
		return KindTrue
	case '[':
		return KindArray
	case '{':
		return KindObject
	}
	return KindNumber
}

// IterateChildren yields the elements of an array, or the keys and values of an object in turn, as they were written.
func (t Text) IterateChildren() iter.Seq[Text] {
	return func(yield func(Text) bool) {
		p := parser{text: t, offset: 1}
		for next := p.peek(); next != ']' && next != '}'; next = p.peek() {
			start := p.offset
			if p.parseValue(0) != nil || !yield(t[start:p.offset:p.offset]) {
				return
			}
			p.peek()
			p.accept(',', ':')
		}
	}
}

// DecodeString returns the content of a string. The result may alias t.
func (t Text) DecodeString() ([]byte, error) {
	if bytes.IndexByte(t, '\\') < 0 {
		return t[1 : len(t)-1], nil
	}
	p := parser{text: t, output: make([]byte, 0, len(t))}
	err := p.parseString()
	return p.output, err
}

// CheckEscapes refuses the escapes that only the type json permits. PostgreSQL does so wherever it reads inside a value.
func (t Text) CheckEscapes() error {
	if !bytes.Contains(t, []byte(`\u`)) {
		return nil
	}
	for p := (parser{text: t, output: []byte{}}); ; p.output = p.output[:0] {
		distance := bytes.IndexByte(t[p.offset:], '"')
		if distance < 0 {
			return nil
		}
		p.offset += distance
		if err := p.parseString(); err != nil {
			return err
		}
	}
}
