package types

import (
	"bytes"
	"encoding/json"
	"iter"
	"unicode/utf8"
)

// jsonScanner splits valid JSON without copying it.
type jsonScanner struct{ rest []byte }

func (s *jsonScanner) skipSeparators() { s.rest = bytes.TrimLeft(s.rest, ",: \t\r\n") }

// readToken returns the next bracket or scalar, or nil at the end.
func (s *jsonScanner) readToken() (token []byte) {
	if s.skipSeparators(); len(s.rest) == 0 {
		return nil
	}
	length := 1
	switch s.rest[0] {
	case '[', ']', '{', '}':
	case '"':
		for ; s.rest[length] != '"'; length++ {
			if s.rest[length] == '\\' {
				length++
			}
		}
		length++
	default:
		if length = bytes.IndexAny(s.rest, ",]} \t\r\n"); length < 0 {
			length = len(s.rest)
		}
	}
	token, s.rest = s.rest[:length:length], s.rest[length:]
	return token
}

// readValue returns the text of the next value, or nil at a closing bracket.
func (s *jsonScanner) readValue() []byte {
	s.skipSeparators()
	for text, depth := s.rest, 0; depth >= 0; {
		switch s.readToken()[0] {
		case '[', '{':
			depth++
		case ']', '}':
			depth--
		}
		if length := len(text) - len(s.rest); depth == 0 {
			return text[:length:length]
		}
	}
	return nil
}

// decodeJSONString returns the content of token, a valid JSON string. The result may alias token.
func decodeJSONString(token []byte) []byte {
	if bytes.IndexByte(token, '\\') < 0 && utf8.Valid(token) {
		return token[1 : len(token)-1]
	}
	var content string
	_ = json.Unmarshal(token, &content) // It accepts every valid string.
	return []byte(content)
}

// JSONMember is the text of a member of an object, or without Key of an element of an array.
type JSONMember struct{ Key, Value []byte }

// HasName reports whether name is the key of a member, or the string that an element is.
func (m JSONMember) HasName(name []byte) bool {
	token := m.Key
	if token == nil {
		token = m.Value
	}
	return token[0] == '"' && bytes.Equal(decodeJSONString(token), name)
}

// ListJSONMembers returns the indexes and members of document, which is a valid array or object.
func ListJSONMembers(document []byte) iter.Seq2[int, JSONMember] {
	return func(yield func(int, JSONMember) bool) {
		scanner := jsonScanner{document}
		isObject := scanner.readToken()[0] == '{'
		for index := 0; ; index++ {
			member := JSONMember{Value: scanner.readValue()}
			if isObject && member.Value != nil {
				member = JSONMember{Key: member.Value, Value: scanner.readValue()}
			}
			if member.Value == nil || !yield(index, member) {
				return
			}
		}
	}
}
