package jsontext

import (
	"bytes"
	"cmp"
	"strconv"
	"unicode/utf16"
	"unicode/utf8"

	"quorate/internal/platform/codec"
)

const unicodeEscapeBytes = len(`\u0000`)

// ReplaceUnpairedSurrogates overwrites the escape of each unpaired surrogate in body with that of U+FFFD, and returns
// the first of them, or 0. The JSON decoder would also replace a valid pair that follows one.
func ReplaceUnpairedSurrogates(body []byte) (firstUnit rune) {
	for index := bytes.IndexByte(body, '\\'); index >= 0; index = bytes.IndexByte(body, '\\') {
		body = body[index:]
		length := len(`\n`)
		switch unit := parseUnicodeEscape(body); {
		case !utf16.IsSurrogate(unit):
		case utf16.DecodeRune(unit, parseUnicodeEscape(body[unicodeEscapeBytes:])) != utf8.RuneError:
			length = 2 * unicodeEscapeBytes
		default:
			firstUnit, length = cmp.Or(firstUnit, unit), copy(body, `\ufffd`)
		}
		body = body[min(length, len(body)):]
	}
	return firstUnit
}

// parseUnicodeEscape returns the code unit of the escape at the start of text, or 0 if there is none.
func parseUnicodeEscape(text []byte) rune {
	if len(text) < unicodeEscapeBytes || !bytes.HasPrefix(text, []byte(`\u`)) {
		return 0
	}
	unit, _ := strconv.ParseUint(codec.AliasString(text[len(`\u`):unicodeEscapeBytes]), 16, 16) // It is 0 after a syntax error.
	return rune(unit)
}
