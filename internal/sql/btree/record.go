package btree

import (
	"encoding/binary"
	"math"
	"math/bits"

	"quorate/internal/query"
)

// The serial types of a record's fields. Those from 1 to 6 are integers.
const (
	serialNull = 0
	serialReal = 7
	serialZero = 8
	serialOne  = 9
	serialBlob = 12
	serialText = 13
)

var fixedBytes = [serialBlob]uint8{0, 1, 2, 3, 4, 6, 8, 8}

func appendVarint(buffer []byte, value uint64) []byte {
	if value < 0x80 {
		return append(buffer, byte(value))
	}
	if value>>56 != 0 { // The ninth byte has eight bits.
		for shift := 57; shift >= 8; shift -= 7 {
			buffer = append(buffer, byte(value>>shift)|0x80)
		}
		return append(buffer, byte(value))
	}
	for shift := (bits.Len64(value) - 1) / 7 * 7; shift > 0; shift -= 7 {
		buffer = append(buffer, byte(value>>shift)|0x80)
	}
	return append(buffer, byte(value)&0x7f)
}

func measureVarint(value uint64) int { return min((bits.Len64(value|1)+6)/7, 9) }

// readVarint returns the integer at offset and the offset after it, which exceeds len(data) if it is truncated.
func readVarint(data []byte, offset int) (value uint64, endOffset int) {
	for length := 1; offset < len(data); length, offset = length+1, offset+1 {
		if length == 9 {
			return value<<8 | uint64(data[offset]), offset + 1
		}
		value = value<<7 | uint64(data[offset]&0x7f)
		if data[offset] < 0x80 {
			break
		}
	}
	return value, offset + 1
}

func getSerialType(value query.Value) uint64 {
	switch value.Kind() {
	case query.KindInteger:
		integer := value.Integer()
		if uint64(integer) <= 1 {
			return serialZero + uint64(integer)
		}
		return uint64([...]uint8{1, 2, 3, 4, 5, 5, 6, 6}[bits.Len64(uint64(integer^integer>>63))/8])
	case query.KindReal:
		if math.IsNaN(value.Real()) { // SQLite has no such value.
			return serialNull
		}
		return serialReal
	case query.KindText:
		return serialText + 2*uint64(len(value.Bytes()))
	case query.KindBlob:
		return serialBlob + 2*uint64(len(value.Bytes()))
	}
	return serialNull
}

// AppendRecord appends the record that holds values.
func AppendRecord(buffer []byte, values []query.Value) []byte {
	start := len(buffer)
	buffer = append(buffer, 0)
	for _, value := range values {
		buffer = appendVarint(buffer, getSerialType(value))
	}
	if typeBytes := len(buffer) - start - 1; typeBytes < 0x7f {
		buffer[start] = byte(typeBytes + 1)
	} else { // The size of the header counts its own bytes.
		sizeBytes := measureVarint(uint64(typeBytes + measureVarint(uint64(typeBytes+2))))
		buffer = append(buffer, make([]byte, sizeBytes-1)...)
		copy(buffer[start+sizeBytes:], buffer[start+1:])
		appendVarint(buffer[:start], uint64(typeBytes+sizeBytes))
	}
	for _, value := range values {
		switch serialType := getSerialType(value); {
		case serialType >= serialBlob:
			buffer = append(buffer, value.Bytes()...)
		case serialType == serialReal:
			buffer = binary.BigEndian.AppendUint64(buffer, math.Float64bits(value.Real()))
		case serialType != serialNull && serialType < serialReal:
			length := int(fixedBytes[serialType])
			buffer = binary.BigEndian.AppendUint64(buffer, uint64(value.Integer())<<(64-8*length))[:len(buffer)+length]
		}
	}
	return buffer
}

// RecordReader iterates over the fields of a record.
type RecordReader struct {
	record                             []byte
	typeOffset, headerEnd, valueOffset int
}

// NewRecordReader returns a reader of record.
func NewRecordReader(record []byte) RecordReader {
	headerBytes, offset := readVarint(record, 0)
	headerEnd := int(min(headerBytes, uint64(len(record))))
	return RecordReader{record: record, typeOffset: offset, headerEnd: headerEnd, valueOffset: headerEnd}
}

// HasField reports whether a field remains.
func (r *RecordReader) HasField() bool { return r.typeOffset < r.headerEnd }

// ReadValue returns the next field, which aliases the record. It returns NULL if the record ends before the field does.
func (r *RecordReader) ReadValue() query.Value {
	if !r.HasField() {
		return query.Value{}
	}
	serialType := uint64(r.record[r.typeOffset])
	if serialType < 0x80 {
		r.typeOffset++
	} else {
		serialType, r.typeOffset = readVarint(r.record, r.typeOffset)
	}
	length := (serialType - serialBlob) / 2
	if serialType < serialBlob {
		length = uint64(fixedBytes[serialType])
	}
	if length > uint64(len(r.record)-r.valueOffset) {
		r.typeOffset = r.headerEnd
		return query.Value{}
	}
	content := r.record[r.valueOffset:][:length]
	r.valueOffset += len(content)
	switch {
	case serialType >= serialBlob && serialType&1 == 0:
		return query.NewBlob(content)
	case serialType >= serialBlob:
		return query.NewTextBytes(content)
	case serialType == serialZero || serialType == serialOne:
		return query.NewInteger(int64(serialType - serialZero))
	case serialType == serialReal:
		return query.NewReal(math.Float64frombits(binary.BigEndian.Uint64(content)))
	case length == 0:
		return query.Value{}
	}
	integer := int64(int8(content[0]))
	for _, next := range content[1:] {
		integer = integer<<8 | int64(next)
	}
	return query.NewInteger(integer)
}

// AppendValues appends the fields of record, which they alias.
func AppendValues(values []query.Value, record []byte) []query.Value {
	for reader := NewRecordReader(record); reader.HasField(); {
		values = append(values, reader.ReadValue())
	}
	return values
}
