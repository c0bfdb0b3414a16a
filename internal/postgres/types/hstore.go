package types

import (
	"bytes"
	"cmp"
	"encoding/binary"

	"quorate/internal/postgres/jsonb"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// An hstore is stored as a jsonb object of strings and nulls, whose keys have the same order.
var hstoreCodec = &codec{parseText: parseHstoreText, parseBinary: parseHstoreBinary, appendText: appendHstoreText, appendBinary: appendHstoreBinary}

// NewHstore returns the hstore of pairs, which holds each key and then its value. The first value of a key counts.
func NewHstore(pairs []Value) (Value, error) {
	encoded := jsonb.Begin(nil, jsonb.KindObject)
	for index := len(pairs) - 2; index >= 0; index -= 2 {
		key, value := pairs[index], pairs[index+1]
		if key.Kind() == query.KindNull {
			return Value{}, query.NewSQLError(sqlstate.NullValueNotAllowed, "null value not allowed for hstore key")
		}
		if encoded = jsonb.AppendScalar(encoded, jsonb.KindString, key.Bytes()); value.Kind() == query.KindNull {
			encoded = append(encoded, jsonb.Null...)
		} else {
			encoded = jsonb.AppendScalar(encoded, jsonb.KindString, value.Bytes())
		}
	}
	return query.NewTextBytes(jsonb.Finish(encoded, 0)), CheckSize(len(encoded))
}

// GetHstoreValue converts a member of an hstore, which is nil if it is absent.
func GetHstoreValue(member jsonb.Document) Value {
	if member.Kind() == jsonb.KindNull {
		return Value{}
	}
	return query.NewTextBytes(member.GetContent())
}

// ListHstorePairs is the inverse of NewHstore.
func ListHstorePairs(hstore Value) (pairs []Value) {
	for child := range jsonb.Document(hstore.Bytes()).IterateElements() {
		pairs = append(pairs, GetHstoreValue(child))
	}
	return pairs
}

// cutHstoreWord reads a word in quotes, or up to white space or terminator.
func cutHstoreWord(input []byte, terminator byte) (word, rest []byte, isValid bool) {
	if len(input) == 0 || input[0] == '=' && terminator == '=' {
		return nil, nil, false
	}
	isQuoted, start := input[0] == '"', 0
	if isQuoted {
		start = 1
	}
	for index := start; index < len(input); index++ {
		switch character := input[index]; {
		case character == '\\':
			if index++; index == len(input) {
				return nil, nil, false
			}
		case isQuoted && character == '"':
			return word, trimLeadingSpace(input[index+1:]), true
		case !isQuoted && index > 0 && (character == terminator || isSpace(character)):
			return word, trimLeadingSpace(input[index:]), true
		}
		word = append(word, input[index])
	}
	return word, nil, !isQuoted
}

func parseHstoreText(_ *Context, t *Type, input []byte) (Value, error) {
	var pairs []Value
	for rest := trimLeadingSpace(input); len(rest) > 0; {
		key, afterKey, isKeyValid := cutHstoreWord(rest, '=')
		afterArrow, hasArrow := bytes.CutPrefix(afterKey, []byte("=>"))
		afterArrow = trimLeadingSpace(afterArrow)
		word, afterValue, isValueValid := cutHstoreWord(afterArrow, ',')
		if !isKeyValid || !hasArrow || !isValueValid || len(afterValue) > 0 && afterValue[0] != ',' {
			return Value{}, query.NewSQLError(sqlstate.SyntaxError, `syntax error in hstore, near "%s"`, abbreviateInput(rest))
		}
		if err := checkItemCount(t, len(pairs)/2+1); err != nil {
			return Value{}, err
		}
		value := query.NewTextBytes(word)
		if afterArrow[0] != '"' && bytes.EqualFold(word, []byte("null")) {
			value = Value{}
		}
		pairs, rest = append(pairs, query.NewTextBytes(key), value), trimLeadingSpace(afterValue[min(len(afterValue), 1):])
	}
	return NewHstore(pairs)
}

func appendHstoreText(_ *Context, _ *Type, output []byte, hstore Value) ([]byte, error) {
	for index, value := range ListHstorePairs(hstore) {
		if index > 0 {
			output = append(output, [...]string{", ", "=>"}[index%2]...)
		}
		if value.Kind() == query.KindNull {
			output = append(output, "NULL"...)
		} else {
			output = quoteTail(append(output, value.Bytes()...), len(output), false)
		}
	}
	return output, nil
}

func parseHstoreBinary(c *Context, t *Type, input []byte) (Value, error) {
	reader := binaryReader{rest: input}
	var pairs []Value
	for range 2 * int(uint32(reader.readInt32())) {
		value, err := reader.readValue(c, Text)
		if err = cmp.Or(err, checkItemCount(t, len(pairs)/2+1)); err != nil {
			return Value{}, err
		}
		pairs = append(pairs, value)
	}
	if reader.isMalformed || len(reader.rest) > 0 {
		return Value{}, newBinaryError(t)
	}
	return NewHstore(pairs)
}

func appendHstoreBinary(c *Context, _ *Type, output []byte, hstore Value) (_ []byte, err error) {
	pairs := ListHstorePairs(hstore)
	output = binary.BigEndian.AppendUint32(output, uint32(len(pairs)/2))
	for _, value := range pairs {
		if output, err = appendBinaryValue(c, Text, output, value); err != nil {
			return output, err
		}
	}
	return output, nil
}
