// Package jsontext has the JSON routines that the HTTP protocols share.
package jsontext

import (
	"math"
	"strconv"
	"strings"
)

// JSON's two-character escapes: escapeLetters[i] stands for escapedBytes[i].
const (
	escapeLetters = `"\/bfnrt`
	escapedBytes  = "\"\\/\b\f\n\r\t"
)

// countLiteralBytes returns the length of the longest prefix of text that a JSON string holds
// without escapes. It tests eight bytes at a time: subtracting n from each byte of a word borrows
// only if some byte is below n.
func countLiteralBytes(text string) int {
	const lowBits, highBits = 0x0101010101010101, 0x8080808080808080
	count := 0
	for ; count+8 <= len(text); count += 8 {
		part := text[count : count+8]
		word := uint64(part[0]) | uint64(part[1])<<8 | uint64(part[2])<<16 | uint64(part[3])<<24 |
			uint64(part[4])<<32 | uint64(part[5])<<40 | uint64(part[6])<<48 | uint64(part[7])<<56
		borrows := (word - ' '*lowBits) | ((word ^ '"'*lowBits) - lowBits) | ((word ^ '\\'*lowBits) - lowBits)
		if borrows&^word&highBits != 0 {
			break
		}
	}
	for count < len(text) && text[count] >= ' ' && text[count] != '"' && text[count] != '\\' {
		count++
	}
	return count
}

// AppendString appends a name or a message. It replaces invalid UTF-8, so it is not for values.
func AppendString(buffer []byte, text string) []byte {
	return AppendValidString(buffer, strings.ToValidUTF8(text, "\uFFFD"))
}

// AppendValidString appends text, which is valid UTF-8, as a JSON string.
func AppendValidString(buffer []byte, text string) []byte {
	const hexDigits = "0123456789abcdef"
	buffer = append(buffer, '"')
	for {
		count := countLiteralBytes(text)
		buffer = append(buffer, text[:count]...)
		if count == len(text) {
			return append(buffer, '"')
		}
		if index := strings.IndexByte(escapedBytes, text[count]); index >= 0 {
			buffer = append(buffer, '\\', escapeLetters[index])
		} else {
			buffer = append(buffer, '\\', 'u', '0', '0', hexDigits[text[count]>>4], hexDigits[text[count]&15])
		}
		text = text[count+1:]
	}
}

// AppendReal appends the shortest text that reads back as number and cannot be taken for an
// integer. An infinity is written as in SQLite's JSON functions.
func AppendReal(buffer []byte, number float64) []byte {
	switch magnitude := math.Abs(number); {
	case math.IsNaN(number): // SQLite stores NaN as NULL.
		return append(buffer, "null"...)
	case math.IsInf(number, 1):
		return append(buffer, "9e999"...)
	case math.IsInf(number, -1):
		return append(buffer, "-9e999"...)
	case magnitude >= 1e21 || (magnitude < 1e-6 && magnitude != 0):
		return strconv.AppendFloat(buffer, number, 'e', -1, 64)
	}
	buffer = strconv.AppendFloat(buffer, number, 'f', -1, 64)
	if number == math.Trunc(number) {
		buffer = append(buffer, ".0"...)
	}
	return buffer
}

// AppendSeparator appends the comma that precedes the element at index.
func AppendSeparator(buffer []byte, index int) []byte {
	if index > 0 {
		return append(buffer, ',')
	}
	return buffer
}
