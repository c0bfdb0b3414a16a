package scan

import "bytes"

// AppendNormalized reads at most maxNormalizedInputBytes and appends about maxNormalizedBytes at most.
const maxNormalizedInputBytes, maxNormalizedBytes = 8 << 10, 1 << 10

const ellipsis = "..."

// collapsedSuffixes make lists of values and of rows equal whatever their length.
var collapsedSuffixes = [...]struct{ suffix, replacement string }{
	{"(?, ?", "(?, ..."}, {"(?, ..., ?", "(?, ..."}, {"(?, ...), (?, ...)", "(?, ...)"}, {"(?), (?)", "(?)"},
}

// AppendNormalized appends sql without comments, with uniform spacing, and with "?" in place of each constant and
// parameter. The result holds no data, so it is safe to log.
func AppendNormalized(buffer []byte, sql string) []byte {
	start, scanner := len(buffer), NewScanner(sql[:min(len(sql), maxNormalizedInputBytes)])
	for previous, token := (Token{}), scanner.Next(); token.Kind != End; previous, token = token, scanner.Next() {
		if len(buffer) > start && needsSpace(previous, token) {
			buffer = append(buffer, ' ')
		}
		text := token.Text
		if token.Kind == String || token.Kind == Number || token.Kind == Parameter || token.Kind == Unterminated {
			text = "?"
		}
		if len(buffer)-start+len(text) > maxNormalizedBytes {
			return append(buffer, ellipsis...)
		}
		if buffer = append(buffer, text...); text != "?" && text != ")" {
			continue
		}
		for _, rule := range collapsedSuffixes {
			if prefix, found := bytes.CutSuffix(buffer, []byte(rule.suffix)); found {
				buffer = append(prefix, rule.replacement...)
				break
			}
		}
	}
	if len(sql) > maxNormalizedInputBytes {
		buffer = append(buffer, ellipsis...)
	}
	return buffer
}

func needsSpace(previous, token Token) bool {
	switch token.Text {
	case "(", "[":
		if previous.Kind == Word || previous.Kind == QuotedName {
			return previous.Offset+len(previous.Text) < token.Offset
		}
	case ")", "]", ",", ".", ";", "::":
		return false
	}
	return previous.Text != "(" && previous.Text != "[" && previous.Text != "." && previous.Text != "::"
}
