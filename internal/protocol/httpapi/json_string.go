package httpapi

import "strings"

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

// appendString appends a name or a message. It replaces invalid UTF-8, so it is not for values.
func appendString(buffer []byte, text string) []byte {
	return appendValidString(buffer, strings.ToValidUTF8(text, "\uFFFD"))
}

// appendValidString appends text, which is valid UTF-8, as a JSON string.
func appendValidString(buffer []byte, text string) []byte {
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
