package plan

import (
	"encoding/binary"
	"strconv"
	"strings"

	"quorate/internal/sql/syntax"
)

// The shape of a simple query is its text with parameters in place of integers. Queries of one shape
// share a plan here and a compiled statement in SQLite.
const (
	maxShapeBytes = 1024
	// maxShapeDigits keeps an integer within 32 bits, so that it has the type of a parameter.
	maxShapeDigits = 9
)

// appendShape appends the shape of statement to shape, and its integers to values as in a Bind message.
// It takes only integers whose meaning cannot depend on their being literals. count is 0 if there are none.
func appendShape(shape, values []byte, statement string) (_, _ []byte, count int) {
	scanner, copiedEnd, isInValues, isInOrderBy := syntax.PostgreSQL.NewScanner(statement), 0, false, false
	previous := scanner.Next()
	if len(statement) > maxShapeBytes || !previous.IsAny("SELECT", "INSERT", "UPDATE", "DELETE") {
		return shape, values, 0
	}
	for token := scanner.Next(); token.Kind != syntax.KindEnd; previous, token = token, scanner.Next() {
		switch {
		case token.Kind == syntax.KindParameter, token.Text == "::":
			return shape, values, 0
		case token.Kind == syntax.KindWord:
			isInValues, isInOrderBy = isInValues || token.Is("VALUES"), isInOrderBy || token.Is("BY")
			continue
		case isInOrderBy || !precedesValue(previous.Text, isInValues):
			continue
		}
		start := token.Offset
		if lookahead := scanner; token.Text == "-" {
			if next := lookahead.Next(); next.Kind == syntax.KindNumber && next.Offset == token.EndOffset() {
				token = scanner.Next()
			}
		}
		if len(token.Text) <= maxShapeDigits && strings.Trim(token.Text, "0123456789") == "" {
			count++
			shape = strconv.AppendInt(append(append(shape, statement[copiedEnd:start]...), '$'), int64(count), 10)
			copiedEnd = token.EndOffset()
			values = append(binary.BigEndian.AppendUint32(values, uint32(copiedEnd-start)), statement[start:copiedEnd]...)
		}
	}
	return append(shape, statement[copiedEnd:]...), values, count
}

func precedesValue(symbol string, isInValues bool) bool {
	switch symbol {
	case "=", "<>", "<", "<=", ">", ">=", "+":
		return true
	default:
		return isInValues && (symbol == "(" || symbol == ",")
	}
}
