package syntax

import "bytes"

// AppendNormalized reads at most MaxNormalizedInputBytes and appends about MaxNormalizedBytes at most.
const (
	MaxNormalizedInputBytes = 8 << 10
	MaxNormalizedBytes      = 1 << 10
)

const ellipsis = "..."

// collapsedSuffixes make lists of values and of rows equal whatever their length.
var collapsedSuffixes = [...]struct{ suffix, replacement string }{
	{"(?, ?", "(?, ..."},
	{"(?, ..., ?", "(?, ..."},
	{"(?, ...), (?, ...)", "(?, ...)"},
	{"(?), (?)", "(?)"},
}

// AppendNormalized appends sql without comments, with uniform spacing, and with "?" in place of each
// literal and parameter. The result holds no data, so it is safe to log.
func AppendNormalized(buffer []byte, sql string) []byte {
	start, scanner := len(buffer), NewScanner(RequoteNames(sql[:min(len(sql), MaxNormalizedInputBytes)]))
	var secondPrevious, previous, next Token
	for token := scanner.Next(); token.Kind != KindEnd; secondPrevious, previous, token = previous, token, next {
		next = scanner.Next()
		if token.Is(";") && next.Kind == KindEnd {
			break
		}
		if len(buffer) > start && needsSpace(previous, token) {
			buffer = append(buffer, ' ')
		}
		text := token.Text
		if isValue(secondPrevious, previous, token, next) {
			text = "?"
		}
		if len(buffer)-start+len(text) > MaxNormalizedBytes {
			return append(buffer, ellipsis...)
		}
		buffer = append(buffer, text...)
		if text == "?" || text == ")" {
			buffer = collapseList(buffer)
		}
	}
	if len(sql) > MaxNormalizedInputBytes {
		buffer = append(buffer, ellipsis...)
	}
	return buffer
}

// AppendTruncated appends the first MaxNormalizedInputBytes of sql unchanged.
func AppendTruncated(buffer []byte, sql string) []byte {
	if len(sql) > MaxNormalizedInputBytes {
		return append(append(buffer, sql[:MaxNormalizedInputBytes]...), ellipsis...)
	}
	return append(buffer, sql...)
}

func needsSpace(previous, token Token) bool {
	if token.Is("(") && previous.IsName() {
		return previous.EndOffset() < token.Offset
	}
	return !previous.IsAny("(", ".") && !token.IsAny(")", ",", ".", ";")
}

// isValue also holds for a double-quoted token that RequoteNames has left where SQLite may read a string.
func isValue(secondPrevious, previous, token, next Token) bool {
	if token.Kind == KindQuotedIdentifier {
		return token.Text[0] == '"' && !next.Is(".") && (previous.Is("FROM") && secondPrevious.Is("DISTINCT") ||
			!previous.IsAny(".", "FROM", "JOIN", "INTO", "UPDATE", "TABLE", "INDEX", "VIEW", "TRIGGER", "EXISTS", "ON", "AS", "COLUMN", "TO"))
	}
	return token.Kind != KindWord && token.Kind != KindSymbol
}

func collapseList(buffer []byte) []byte {
	for _, rule := range collapsedSuffixes {
		if prefix, found := bytes.CutSuffix(buffer, []byte(rule.suffix)); found {
			return append(prefix, rule.replacement...)
		}
	}
	return buffer
}
