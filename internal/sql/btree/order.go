package btree

import (
	"encoding/binary"
	"math"
	"math/bits"

	"quorate/internal/query"
	"quorate/internal/sql/sqlite"
)

// Field is the order of one field of an index entry.
type Field struct {
	collation    sqlite.Collation
	textForm     textForm
	isDescending bool
}

// textForm says how a Prefix encodes the texts of a collation.
type textForm uint8

const (
	textOmitted textForm = iota
	textUnchanged
	textFolded
	textTrimmed
)

// NewField takes the name of a collation that every connection has.
func NewField(collation string, isDescending bool) Field {
	field := Field{collation: sqlite.FindCollation(collation), isDescending: isDescending}
	for name, form := range map[string]textForm{"BINARY": textUnchanged, "NOCASE": textFolded, "RTRIM": textTrimmed} {
		if sqlite.IsSameName(collation, name) {
			field.textForm = form
		}
	}
	return field
}

// Order is the order of an index by its first len(Order) fields.
type Order []Field

// Compare orders two records.
func (o Order) Compare(left, right []byte) int {
	leftReader, rightReader := NewRecordReader(left), NewRecordReader(right)
	for index := range o {
		if order := sqlite.CompareValues(leftReader.ReadValue(), rightReader.ReadValue(), o[index].collation); order != 0 {
			if o[index].isDescending {
				return -order
			}
			return order
		}
	}
	return 0
}

// HasNull reports whether one of the ordered fields of record is NULL.
func (o Order) HasNull(record []byte) bool {
	reader := NewRecordReader(record)
	for range o {
		if reader.ReadValue().Kind() == query.KindNull {
			return true
		}
	}
	return false
}

// Prefix is the start of a key whose bytes sort as its record does. Records with equal prefixes can have any order.
type Prefix struct{ High, Low uint64 }

// The first byte of each field of a key. None is 0 or 0xff, so the fraction marker of a real sorts beyond any
// following field in either direction.
const (
	tagNull       = 0x10
	tagLowReal    = 0x20
	tagZero       = 0x40 // An integer adds its byte count, and a negative one subtracts that and 1.
	tagHighReal   = 0x60
	tagText       = 0x70
	tagBlob       = 0x71
	fractionMark  = 0xff
	prefixPadding = 0x80
	prefixBytes   = 16
)

// ComputePrefix returns the Prefix of record.
func (o Order) ComputePrefix(record []byte) Prefix {
	var buffer [4 * prefixBytes]byte
	key, reader, isExact := buffer[:0], NewRecordReader(record), true
	for index := 0; index < len(o) && len(key) < prefixBytes && isExact; index++ {
		start := len(key)
		key, isExact = appendKeyField(key, reader.ReadValue(), o[index].textForm)
		for offset := start; o[index].isDescending && offset < len(key); offset++ {
			key[offset] = ^key[offset]
		}
	}
	const padding = prefixPadding * 0x0101010101010101
	key = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(key, padding), padding)
	return Prefix{binary.BigEndian.Uint64(key), binary.BigEndian.Uint64(key[8:])}
}

// appendKeyField returns false if no further field may follow, because unequal values can have the same bytes.
func appendKeyField(key []byte, value query.Value, form textForm) (_ []byte, isExact bool) {
	switch value.Kind() {
	case query.KindInteger:
		return appendKeyInteger(key, value.Integer()), true
	case query.KindReal:
		return appendKeyReal(key, value.Real()), true
	case query.KindText:
		return appendKeyBytes(append(key, tagText), value.Bytes(), form)
	case query.KindBlob:
		return appendKeyBytes(append(key, tagBlob), value.Bytes(), textUnchanged)
	}
	return append(key, tagNull), true
}

func appendKeyInteger(key []byte, integer int64) []byte {
	length := (bits.Len64(uint64(integer^integer>>63)) + 7) / 8
	tag := tagZero + length
	if integer < 0 {
		tag = tagZero - 1 - length
	}
	return binary.BigEndian.AppendUint64(append(key, byte(tag)), uint64(integer)<<(64-8*length))[:len(key)+1+length]
}

func appendKeyReal(key []byte, number float64) []byte {
	switch whole := math.Floor(number); {
	case whole < math.MinInt64:
		key = append(key, tagLowReal)
	case whole >= 1<<63:
		key = append(key, tagHighReal)
	case whole == number:
		return appendKeyInteger(key, int64(whole))
	default:
		key = append(appendKeyInteger(key, int64(whole)), fractionMark)
	}
	ordered := math.Float64bits(number)
	return binary.BigEndian.AppendUint64(key, ordered^(uint64(int64(ordered)>>63)|1<<63))
}

// appendKeyBytes ends content with 0, and writes the bytes 0 and 1 as pairs that start with 1.
func appendKeyBytes(key, content []byte, form textForm) (_ []byte, isExact bool) {
	if form == textOmitted {
		return key, false
	}
	for form == textTrimmed && len(content) > 0 && content[len(content)-1] == ' ' {
		content = content[:len(content)-1]
	}
	for _, character := range content {
		switch {
		case len(key) >= prefixBytes:
			return key, false
		case character == 0 && form == textFolded: // NOCASE compares only the lengths after it.
			return append(key, 1, 1), false
		case character <= 1:
			key = append(key, 1, character+1)
		case form == textFolded && 'A' <= character && character <= 'Z':
			key = append(key, character+'a'-'A')
		default:
			key = append(key, character)
		}
	}
	return append(key, 0), true
}
