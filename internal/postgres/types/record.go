package types

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"iter"
	"strings"

	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// RecordField is one field of a value of a composite type or of type record.
type RecordField struct {
	TypeOID   OID
	Collation Collation
	// Name is empty in an anonymous row.
	Name  []byte
	Value Value
}

// AppendRecordField appends a field to the stored encoding of a record: three packed values, which are the OID of the
// type times 256 plus its collation, the name and the value.
func AppendRecordField(output []byte, fieldType *Type, name []byte, value Value) []byte {
	output = AppendPacked(output, query.NewInteger(int64(fieldType.OID)<<8|int64(fieldType.Collation)))
	return AppendPacked(AppendPacked(output, query.NewTextBytes(name)), value)
}

func cutRecordField(encoded []byte) (field RecordField, rest []byte) {
	header, rest := CutPacked(encoded)
	name, rest := CutPacked(rest)
	value, rest := CutPacked(rest)
	return RecordField{TypeOID: OID(header.Integer() >> 8), Collation: Collation(header.Integer()), Name: name.Bytes(), Value: value}, rest
}

// IterateRecord yields the fields of record with their zero-based indexes.
func IterateRecord(record Value) iter.Seq2[int, RecordField] {
	return func(yield func(int, RecordField) bool) {
		var field RecordField
		for index, rest := 0, record.Bytes(); len(rest) > 0; index++ {
			if field, rest = cutRecordField(rest); !yield(index, field) {
				return
			}
		}
	}
}

func compareRecords(left, right []byte) int {
	for len(left) > 0 && len(right) > 0 {
		var leftField, rightField RecordField
		leftField, left = cutRecordField(left)
		rightField, right = cutRecordField(right)
		if order := leftField.Collation.CompareValues(leftField.Value, rightField.Value); order != 0 {
			return order
		}
	}
	return cmp.Compare(len(left), len(right))
}

var recordCodec = &codec{parseText: parseRecordText, parseBinary: parseRecordBinary, appendText: appendRecordText, appendBinary: appendRecordBinary}

func newAnonymousInputError() error {
	return query.NewSQLError(sqlstate.FeatureNotSupported, "input of anonymous composite types is not implemented")
}

func parseRecordText(c *Context, t *Type, input []byte) (Value, error) {
	if t == Record {
		return Value{}, newAnonymousInputError()
	}
	malformed := query.NewSQLError(sqlstate.InvalidTextRepresentation, `malformed record literal: "%s"`, abbreviateInput(input))
	encoded, rest, separator := []byte{}, trimSpace(input), byte('(')
	for _, field := range t.Fields {
		if len(rest) < 2 || rest[0] != separator {
			return Value{}, malformed
		}
		var value Value
		var err error
		if rest, separator = rest[1:], ','; rest[0] != ',' && rest[0] != ')' {
			var text []byte
			if text, rest = cutQuotedField(rest, ",)"); len(rest) == 0 {
				return Value{}, malformed
			}
			if value, err = field.Type.ParseTextWithModifier(c, text, field.Modifier); err != nil {
				return Value{}, err
			}
		}
		if value, err = c.ConvertToDomain(field.Type, value); err != nil {
			return Value{}, err
		}
		encoded = AppendRecordField(encoded, field.Type, []byte(field.Name), value)
	}
	if string(rest) != ")" && (len(t.Fields) > 0 || string(rest) != "()") {
		return Value{}, malformed
	}
	return query.NewTextBytes(encoded), CheckSize(len(encoded))
}

// cutQuotedField reads one field of a record or range, up to one of terminators outside quotes.
func cutQuotedField(input []byte, terminators string) (text, rest []byte) {
	isQuoted := false
	for index := 0; index < len(input); index++ {
		switch character := input[index]; {
		case !isQuoted && strings.IndexByte(terminators, character) >= 0:
			return text, input[index:]
		case index+1 < len(input) && (character == '\\' || isQuoted && character == '"' && input[index+1] == '"'):
			index++
			text = append(text, input[index])
		case character == '"':
			isQuoted = !isQuoted
		default:
			text = append(text, character)
		}
	}
	return nil, nil
}

func parseRecordBinary(c *Context, t *Type, input []byte) (Value, error) {
	if t == Record {
		return Value{}, newAnonymousInputError()
	}
	reader, encoded := binaryReader{rest: input}, []byte{}
	if count := reader.readInt32(); int(count) != len(t.Fields) {
		return Value{}, query.NewSQLError(sqlstate.DatatypeMismatch, "wrong number of columns: %d, expected %d", count, len(t.Fields))
	}
	for _, field := range t.Fields {
		if err := checkBinaryOID(OID(reader.readInt32()), field.Type); err != nil {
			return Value{}, err
		}
		value, err := reader.readValue(c, field.Type)
		if err == nil && value.Kind() != query.KindNull {
			value, err = field.Type.ApplyModifier(value, field.Modifier, false)
		}
		if err != nil {
			return Value{}, err
		}
		encoded = AppendRecordField(encoded, field.Type, []byte(field.Name), value)
	}
	if len(reader.rest) > 0 {
		return Value{}, newBinaryError(t)
	}
	return query.NewTextBytes(encoded), CheckSize(len(encoded))
}

func appendRecordText(c *Context, _ *Type, output []byte, value Value) ([]byte, error) {
	output = append(output, '(')
	for index, field := range IterateRecord(value) {
		if index > 0 {
			output = append(output, ',')
		}
		if field.Value.Kind() == query.KindNull {
			continue
		}
		fieldType, err := c.FindType(field.TypeOID)
		if err != nil {
			return output, err
		}
		start := len(output)
		if output, err = fieldType.AppendText(c, output, field.Value); err != nil {
			return output, err
		}
		if text := output[start:]; len(text) == 0 || bytes.ContainsAny(text, "\"\\(), \t\n\r\v\f") {
			output = quoteTail(output, start, true)
		}
		if err := c.CheckOutput(output); err != nil {
			return output, err
		}
	}
	return append(output, ')'), nil
}

func appendRecordBinary(c *Context, _ *Type, output []byte, value Value) ([]byte, error) {
	countOffset := len(output)
	output = binary.BigEndian.AppendUint32(output, 0)
	for index, field := range IterateRecord(value) {
		fieldType, err := c.FindType(field.TypeOID)
		if err == nil {
			output, err = appendBinaryValue(c, fieldType, binary.BigEndian.AppendUint32(output, field.TypeOID), field.Value)
		}
		if err != nil {
			return output, err
		}
		binary.BigEndian.PutUint32(output[countOffset:], uint32(index+1))
	}
	return output, nil
}

// GetName returns the name of the field with the given index, which in an anonymous row is f1, f2 and so on.
func (f RecordField) GetName(index int) []byte {
	if len(f.Name) == 0 {
		return fmt.Appendf(nil, "f%d", index+1)
	}
	return f.Name
}
