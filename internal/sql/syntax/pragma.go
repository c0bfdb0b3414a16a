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

// IsPragmaEnabled reports whether SQLite reads the argument of a Boolean PRAGMA as true.
func IsPragmaEnabled(value string) bool {
	number, err := strconv.ParseUint(value, 10, 8)
	return err == nil && number > 0 || Token{Text: value}.IsAny("on", "true", "yes")
}
