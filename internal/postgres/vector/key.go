package vector

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/zeebo/xxh3"

	"quorate/internal/postgres/datetime"
	"quorate/internal/postgres/numeric"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
)

// IsKeyType reports whether rows can be joined, grouped and sorted by a column of type t.
func IsKeyType(t *types.Type) bool {
	switch t.GetBase().Collation {
	case types.CollationBinary, types.CollationTrimmed, types.CollationCaseless, types.CollationInterval:
		return true
	}
	return false
}

// nullWord is what NULL contributes to a hash.
const nullWord = 0x5bd1e9955bd1e995

// mixBits is a bijection, so the hashes of one integer key are equal only if the keys are.
func mixBits(word uint64) uint64 {
	word *= 0x9e3779b97f4a7c15
	word = (word ^ word>>32) * 0xd6e8feb86659fd93
	return word ^ word>>32
}

// hasExactHash reports whether rows without NULL have equal keys if they have equal hashes.
func hasExactHash(keys []*Column) bool {
	return len(keys) == 0 || len(keys) == 1 && keys[0].class == classInteger
}

func (b *batch) hashKeys(keys []*Column) []uint64 {
	hashes := b.hashes.allocateZeros(b.rowCount)
	for _, key := range keys {
		for row, word := range b.getColumn(key).reduceToWords(b.arena, key)[:len(hashes)] {
			hashes[row] = mixBits(bits.RotateLeft64(hashes[row], 23) ^ uint64(word))
		}
	}
	return hashes
}

// reduceToWords returns words that are equal for equal values of column, in either form.
func (v *vector) reduceToWords(a *arena, column *Column) []int64 {
	if column.class == classInteger && v.nulls == nil {
		return v.words
	}
	words := a.words.allocate(v.countRows())
	for row, word := range v.words {
		if v.isDecimal {
			word = int64(numeric.Compact(word).TrimScale())
		}
		if words[row] = word; v.nulls != nil && v.nulls[row] {
			words[row] = nullWord
		}
	}
	collation := column.Type.Collation
	for row, value := range v.values {
		switch content := value.Bytes(); {
		case value.Kind() == query.KindNull:
			words[row] = nullWord
		case value.Kind() >= query.KindText && collation == types.CollationBinary:
			words[row] = int64(xxh3.Hash(content))
		case collation == types.CollationTrimmed:
			content = trimPadding(content)
			if words[row] = int64(xxh3.Hash(content)); column.class == classDecimal {
				if compact, fits := numeric.DecodeCompact(content); fits {
					words[row] = int64(compact)
				}
			}
		default:
			a.scratch = appendValueKey(a.scratch[:0], value, collation)
			words[row] = int64(xxh3.Hash(a.scratch))
		}
	}
	return words
}

// trimPadding is types.TrimPadding for the long padding of character(n).
func trimPadding(text []byte) []byte {
	const spaces = 0x2020202020202020
	for ; len(text) >= 8; text = text[:len(text)-8] {
		if difference := binary.LittleEndian.Uint64(text[len(text)-8:]) ^ spaces; difference != 0 {
			return text[:len(text)-bits.LeadingZeros64(difference)/8]
		}
	}
	return types.TrimPadding(text)
}

// areValuesEqual treats two NULLs as equal.
func areValuesEqual(left, right *query.Value, collation types.Collation) bool {
	if left.Kind() == query.KindText && right.Kind() == query.KindText {
		if isSame := bytes.Equal(left.Bytes(), right.Bytes()); isSame || collation == types.CollationBinary {
			return isSame
		}
		if collation == types.CollationTrimmed {
			return len(left.Bytes()) != len(right.Bytes()) && bytes.Equal(trimPadding(left.Bytes()), trimPadding(right.Bytes()))
		}
	}
	return collation.CompareValues(*left, *right) == 0
}

// markDifferences sets differences[index] to 1 where left at index is distinct from right at rightRows[index].
func markDifferences(a *arena, differences []int64, left, right *vector, rightRows []int32, collation types.Collation) {
	switch {
	case left.values != nil && right.values != nil:
		for index, row := range rightRows {
			differences[index] |= convertBool(!areValuesEqual(&left.values[index], &right.values[row], collation))
		}
	case left.values != nil || right.values != nil:
		markDifferences(a, differences, left.convertToValues(a), right.gather(a, rightRows).convertToValues(a), identityRows[:len(rightRows)], collation)
	default:
		for index, row := range rightRows {
			if x, y := left.words[index], right.words[row]; x != y && (!left.isDecimal || numeric.Compact(x).Compare(numeric.Compact(y)) != 0) {
				differences[index] = 1
			}
		}
		for index := 0; index < len(rightRows) && (left.nulls != nil || right.nulls != nil); index++ {
			differences[index] |= convertBool(left.isNull(index) != right.isNull(int(rightRows[index])))
		}
	}
}

// SortKey is an element of an order.
type SortKey struct {
	Column                      *Column
	IsDescending, HasNullsFirst bool
}

// appendSortKey appends bytes that sort as the values of keys in row do. No result is a prefix of another.
func appendSortKey(output []byte, keys []SortKey, vectors []*vector, row int) []byte {
	const markerNullFirst, markerNullLast = 0, 0xff
	for index, key := range keys {
		v, start := vectors[index], len(output)
		switch {
		case v.isNull(row) && key.HasNullsFirst:
			output = append(output, markerNullFirst)
			continue
		case v.isNull(row):
			output = append(output, markerNullLast)
			continue
		case key.Column.class == classInteger:
			output = appendIntegerKey(output, v.words[row])
		case v.isDecimal:
			output = append(types.TrimPadding(numeric.Compact(v.words[row]).AppendEncoded(append(output, markerBytes))), 0)
		default:
			output = appendValueKey(output, v.values[row], key.Column.Type.Collation)
		}
		for offset := start; key.IsDescending && offset < len(output); offset++ {
			output[offset] = ^output[offset]
		}
	}
	return output
}

// The first byte of the key of a value is between those of NULL, also if it is complemented. The text NaN follows the reals.
const markerReal, markerBytes, markerZero = 0x10, 0x20, 0x80

// appendIntegerKey omits the leading bytes that only repeat the sign.
func appendIntegerKey(output []byte, integer int64) []byte {
	length := (bits.Len64(uint64(integer^integer>>63)) + 7) / 8
	marker := byte(markerZero + (length ^ int(integer>>63)))
	return binary.BigEndian.AppendUint64(append(output, marker), uint64(integer)<<(64-8*length))[:len(output)+1+length]
}

func appendValueKey(output []byte, value query.Value, collation types.Collation) []byte {
	content := value.Bytes()
	switch {
	case value.Kind() < query.KindText:
		ordered := math.Float64bits(types.GetFloat(value) + 0) // The sum turns -0 into 0.
		return binary.BigEndian.AppendUint64(append(output, markerReal), ordered^(uint64(int64(ordered)>>63)|1<<63))
	case collation == types.CollationInterval:
		interval := datetime.DecodeInterval(content)
		days, time := numeric.DivideFloor(interval.Microseconds, datetime.Day)
		return appendIntegerKey(appendIntegerKey(output, interval.Months*datetime.DaysPerMonth+interval.Days+days), time)
	case collation == types.CollationTrimmed:
		content = trimPadding(content)
	}
	output = append(output, markerBytes)
	for _, character := range content { // 0 ends the key, so 0 and 1 become pairs.
		if character <= 1 {
			output = append(output, 1)
			character++
		} else if collation == types.CollationCaseless {
			character = types.ToLower(character)
		}
		output = append(output, character)
	}
	return append(output, 0)
}
