package types

import (
	"cmp"
	"encoding/binary"
	"math"

	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// binaryReader reads the fields of a binary array or record. isMalformed is set once the input is exhausted.
type binaryReader struct {
	rest        []byte
	isMalformed bool
}

func (r *binaryReader) readInt32() int32 {
	if len(r.rest) < 4 {
		r.isMalformed = true
		return 0
	}
	number := binary.BigEndian.Uint32(r.rest)
	r.rest = r.rest[4:]
	return int32(number)
}

// readValue reads a length, which is -1 for NULL, and the binary format.
func (r *binaryReader) readValue(c *Context, t *Type) (Value, error) {
	length := int(r.readInt32())
	switch {
	case r.isMalformed || length < -1 || length > len(r.rest):
		return Value{}, newBinaryError(t)
	case length == -1:
		return c.ConvertToDomain(t, Value{})
	}
	content := r.rest[:length]
	r.rest = r.rest[length:]
	value, err := t.ParseBinary(c, content)
	if err != nil {
		return Value{}, err
	}
	return c.ConvertToDomain(t, value)
}

// appendBinaryValue is the inverse of readValue.
func appendBinaryValue(c *Context, t *Type, output []byte, value Value) (_ []byte, err error) {
	output = binary.BigEndian.AppendUint32(output, math.MaxUint32)
	if start := len(output); value.Kind() != query.KindNull {
		output, err = t.AppendBinary(c, output, value)
		binary.BigEndian.PutUint32(output[start-4:], uint32(len(output)-start))
	}
	return output, cmp.Or(err, c.CheckOutput(output))
}

// checkBinaryOID compares only the OIDs of built-in types, because the others differ between databases.
func checkBinaryOID(actual OID, expected *Type) error {
	if actualType := FindByOID(actual); actualType != nil && actualType != expected && expected.OID < FirstUserOID {
		return query.NewSQLError(sqlstate.DatatypeMismatch, "binary data has type %d (%s) instead of expected %d (%s)", actual, actualType, expected.OID, expected)
	}
	return nil
}

func parseArrayBinary(c *Context, t *Type, input []byte) (Value, error) {
	reader := binaryReader{rest: input}
	dimensionCount, flags, elementOID := reader.readInt32(), reader.readInt32(), OID(reader.readInt32())
	dimensions := make([]Dimension, min(max(dimensionCount, 0), MaxDimensionCount+1))
	for index := range dimensions {
		dimensions[index] = Dimension{Length: reader.readInt32(), Lower: reader.readInt32()}
	}
	array := Array{Collation: t.Element.Collation, Elements: make([]byte, 0, len(reader.rest))}
	if err := cmp.Or(array.SetDimensions(dimensions...), checkBinaryOID(elementOID, t.Element)); err != nil {
		return Value{}, err
	}
	for range array.CountElements() {
		element, err := reader.readValue(c, t.Element)
		if array.Elements = AppendPacked(array.Elements, element); err != nil || len(array.Elements) > query.MaxValueBytes {
			return Value{}, cmp.Or(err, CheckSize(len(array.Elements)))
		}
	}
	if reader.isMalformed || len(reader.rest) > 0 || dimensionCount < 0 || flags&^1 != 0 {
		return Value{}, newBinaryError(t)
	}
	return array.Encode()
}

func appendArrayBinary(c *Context, t *Type, output []byte, value Value) (_ []byte, err error) {
	array := DecodeArray(value)
	output = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(output, uint32(array.dimensionCount)), 0)
	nullFlagIndex := len(output) - 1
	output = binary.BigEndian.AppendUint32(output, t.Element.OID)
	for _, dimension := range array.Dimensions() {
		output = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(output, uint32(dimension.Length)), uint32(dimension.Lower))
	}
	for _, element := range array.IterateElements() {
		if element.Kind() == query.KindNull {
			output[nullFlagIndex] = 1
		}
		if output, err = appendBinaryValue(c, t.Element, output, element); err != nil {
			return output, err
		}
	}
	return output, nil
}
