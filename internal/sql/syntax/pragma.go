package syntax

import (
	"strconv"
	"strings"
)

// ParsePragmaSetting returns the lowercase name and the argument of a PRAGMA statement. Both are
// empty if statement is of another kind or has no argument.
func ParsePragmaSetting(statement string) (name, value string) {
	scanner := NewScanner(statement)
	if !scanner.Next().Is("PRAGMA") {
		return "", ""
	}
	nameToken, operator := scanner.Next(), scanner.Next()
	if nameToken.Is("main") && operator.Is(".") {
		nameToken, operator = scanner.Next(), scanner.Next()
	}
	argument := scanner.Next()
	isWellFormed := operator.Is("=") || operator.Is("(") && scanner.Next().Is(")")
	if !isWellFormed || argument.Kind == KindEnd || scanner.Next().Kind != KindEnd {
		return "", ""
	}
	return strings.ToLower(nameToken.Unquote()), argument.Unquote()
}

// IsPragmaEnabled reports whether SQLite reads the argument of a Boolean PRAGMA as true. Of a value that
// starts with a digit, it takes the low byte of the leading integer, if that fits 31 bits.
func IsPragmaEnabled(value string) bool {
	digits, base := "0123456789", 10
	if len(value) > 2 && strings.EqualFold(value[:2], "0x") {
		value, digits, base = value[2:], digits+"abcdefABCDEF", 16
	} else if (Token{Text: value}).IsAny("on", "true", "yes") {
		return true
	}
	number, err := strconv.ParseUint(value[:len(value)-len(strings.TrimLeft(value, digits))], base, 31)
	return err == nil && uint8(number) != 0
}
