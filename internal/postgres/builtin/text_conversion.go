package builtin

import (
	"cmp"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"

	"quorate/internal/postgres/numeric"
	"quorate/internal/postgres/regex"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

func (t *table) addTextConversions() {
	t.addScalar("unistr", decodeUnicodeEscapes)
	t.addScalar("pg_size_bytes", parseSize)
	t.addScalar("substring(text,text,text)", findSimilarSubstring)
}

var unicodeEscapePattern = regexp.MustCompile(`^(?:u?([[:xdigit:]]{4})|\+([[:xdigit:]]{6})|U([[:xdigit:]]{8}))`)

func decodeUnicodeEscapes(c *Call, a []Value) (Value, error) {
	output, rest, highSurrogate := c.getBuffer(), aliasText(a[0]), rune(0)
	pairError := query.NewSQLError(sqlstate.SyntaxError, "invalid Unicode surrogate pair")
	for rest != "" {
		if rest[0] != '\\' || strings.HasPrefix(rest, `\\`) {
			if output, rest = append(output, rest[0]), strings.TrimPrefix(rest[1:], map[bool]string{true: `\`}[rest[0] == '\\']); highSurrogate != 0 {
				return Value{}, pairError
			}
			continue
		}
		groups := unicodeEscapePattern.FindStringSubmatch(rest[1:])
		if groups == nil {
			return Value{}, query.NewSQLError(sqlstate.SyntaxError, "invalid Unicode escape").WithHint(`Unicode escapes must be \XXXX, \+XXXXXX, \uXXXX, or \UXXXXXXXX.`)
		}
		number, _ := strconv.ParseUint(groups[1]+groups[2]+groups[3], 16, 32)
		character := rune(number)
		switch rest = rest[1+len(groups[0]):]; {
		case number == 0 || number > utf8.MaxRune:
			return Value{}, newParameterError("invalid Unicode code point: %04X", number)
		case highSurrogate == 0 && character>>10 == 0xd800>>10:
			highSurrogate = character
			continue
		case highSurrogate != 0 || utf16.IsSurrogate(character):
			if character, highSurrogate = utf16.DecodeRune(highSurrogate, character), 0; character == utf8.RuneError {
				return Value{}, pairError
			}
		}
		output = utf8.AppendRune(output, character)
	}
	if highSurrogate != 0 {
		return Value{}, pairError
	}
	return c.returnText(output)
}

var sizePattern = regexp.MustCompile(`(?s)^[\s\v]*([-+]?(?:\d+\.?\d*|\.\d+)(?:[eE][-+]?\d+)?)[\s\v]*(.*?)[\s\v]*$`)

func parseSize(c *Call, a []Value) (Value, error) {
	groups, unitIndex := sizePattern.FindStringSubmatch(aliasText(a[0])), -1
	if groups != nil {
		unitIndex = slices.Index([]string{"bytes", "b", "", "kb", "mb", "gb", "tb", "pb"}, strings.ToLower(groups[2]))
	}
	if unitIndex < 0 {
		return Value{}, newParameterError(`invalid size: "%.100s"`, a[0].Bytes())
	}
	number, err := types.Numeric.ParseText(&c.Context, []byte(groups[1]))
	if err != nil {
		return Value{}, err
	}
	return convertNumber(c, types.GetNumeric(number).Multiply(numeric.New(1<<(10*max(unitIndex-2, 0)), 0)), types.Int8)
}

// findSimilarSubstring implements substring(text SIMILAR pattern ESCAPE escape). The part of the pattern before the
// first separator matches as little as possible, and the one between the separators as much as possible.
func findSimilarSubstring(c *Call, a []Value) (Value, error) {
	pattern, err := convertSimilarPattern(a[1], a[2])
	if err != nil {
		return Value{}, err
	}
	prefix, middle, hasSeparator := strings.Cut(string(pattern[len("^(?:"):len(pattern)-len(")$")]), similarSeparators[0])
	if !hasSeparator {
		prefix, middle = "", prefix
	}
	middle, suffix, _ := strings.Cut(middle, similarSeparators[1])
	text := a[0].Bytes()
	// matchesParts sets err instead of returning it.
	matchesParts := func(start, end int, parts ...string) bool {
		var expression *regex.Expression
		isMatch := false
		if err = cmp.Or(err, c.checkProgress(0)); err == nil && (end == len(text) || utf8.RuneStart(text[end])) {
			if expression, err = regex.Compile("^(?:"+strings.Join(parts, ")(?:")+")$", regex.Options{}); err == nil {
				isMatch, err = expression.Match(text[start:end])
			}
		}
		return isMatch
	}
	if !matchesParts(0, len(text), prefix, middle, suffix) {
		return Value{}, err
	}
	start, end := 0, len(text)
	for err == nil && start < end && (!matchesParts(0, start, prefix) || !matchesParts(start, end, middle, suffix)) {
		start++
	}
	for err == nil && start < end && (!matchesParts(start, end, middle) || !matchesParts(end, len(text), suffix)) {
		end--
	}
	return query.NewTextBytes(text[start:end]), err
}
