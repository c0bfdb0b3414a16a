package types

import (
	"encoding/binary"
	"math"

	"quorate/internal/query"
)

// AppendPacked appends value, which may be NULL, as an element of an array, a record or a packed row: the storage
// class in one byte, then a zigzag varint, 8 little-endian bytes of a real, or a varint length and as many bytes.
func AppendPacked(output []byte, value Value) []byte {
	output = append(output, byte(value.Kind()))
	switch value.Kind() {
	case query.KindInteger:
		return binary.AppendVarint(output, value.Integer())
	case query.KindReal:
		return binary.LittleEndian.AppendUint64(output, math.Float64bits(value.Real()))
	case query.KindText, query.KindBlob:
		return append(binary.AppendUvarint(output, uint64(len(value.Bytes()))), value.Bytes()...)
	}
	return output
}

// CutPacked returns the first value of packed, which it aliases. Malformed input yields NULL and no rest.
func CutPacked(packed []byte) (value Value, rest []byte) {
	if len(packed) == 0 {
		return Value{}, nil
	}
	switch kind, content := query.Kind(packed[0]), packed[1:]; kind {
	case query.KindNull:
		return Value{}, content
	case query.KindInteger:
		if number, size := binary.Varint(content); size > 0 {
			return query.NewInteger(number), content[size:]
		}
	case query.KindReal:
		if len(content) >= 8 {
			return query.NewReal(math.Float64frombits(binary.LittleEndian.Uint64(content))), content[8:]
		}
	case query.KindText, query.KindBlob:
		if length, size := binary.Uvarint(content); size > 0 && length <= uint64(len(content)-size) {
			end := size + int(length)
			if kind == query.KindText {
				return query.NewTextBytes(content[size:end:end]), content[end:]
			}
			return query.NewBlob(content[size:end:end]), content[end:]
		}
	}
	return Value{}, nil
}

// AppendRow appends row in the format of packed rows, which a table-valued function reads. Rows can be concatenated.
func AppendRow(output []byte, row []Value) []byte {
	output = binary.AppendUvarint(output, uint64(len(row)))
	for _, value := range row {
		output = AppendPacked(output, value)
	}
	return output
}

// CutRow appends the values of the first row of packed to row.
func CutRow(row []Value, packed []byte) (_ []Value, rest []byte) {
	count, size := binary.Uvarint(packed)
	if size <= 0 {
		return row, nil
	}
	rest = packed[size:]
	for range min(count, uint64(len(rest))) {
		var value Value
		value, rest = CutPacked(rest)
		row = append(row, value)
	}
	return row, rest
}
