package translate

import (
	"bytes"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
	"quorate/internal/sql/syntax"
	"quorate/internal/sql/types"
)

// prefixPatternEnd matches a pattern of LIKE whose result no trailing space can change.
var prefixPatternEnd = regexp.MustCompile(`[^ %_\\]%$`)

// lowerLike uses GLOB, which respects case and can search an index. values are the operands of e as text.
func lowerLike(e *syntax.Expression, values []operand) operand {
	escape := newTextConstant(`\`)
	if len(values) > 2 {
		escape = values[2]
	}
	if e.Name == "LIKE" && (values[0].ignoresCase || values[1].ignoresCase) { // SQLite's operator follows that collation and its indexes.
		return newOperation(types.Boolean, values[0].enclose()+getNegation(e)+" LIKE "+values[1].enclose()+" ESCAPE "+escape.enclose())
	}
	if hasUnknownPadding(values[0]) && len(values) == 2 && values[1].constant != nil && prefixPatternEnd.Match(values[1].constant.Bytes()) {
		values[0] = removePaddedCollation(values[0])
	}
	text, pattern := restorePadding(values[0]), convertPattern(values[1], escape)
	if e.Name == "ILIKE" {
		text, pattern = callScalar("lower", types.Text, text), callScalar("lower", types.Text, pattern)
	}
	return newOperation(types.Boolean, text.enclose()+getNegation(e)+" GLOB "+pattern.enclose())
}

func isNocaseCollation(name syntax.Token) bool { return strings.EqualFold(name.Unquote(), "NOCASE") }

// newPlaceholder returns a constant that no valid UTF-8 contains. number is at most 7.
func newPlaceholder(number byte) operand {
	return newConstant(newType(types.Text), query.NewBlob([]byte{0xf8 + number}))
}

// replaceText is SQLite's replace(), which it evaluates at once if the arguments are constants.
func replaceText(text, old, replacement operand) operand {
	if slices.ContainsFunc([]operand{text, old, replacement}, func(value operand) bool { return value.constant == nil || value.isNull() }) {
		return callBuiltin("replace", newType(types.Text), text, old, replacement)
	}
	return newPatternConstant(strings.ReplaceAll(getPatternText(text), getPatternText(old), getPatternText(replacement)))
}

func getPatternText(value operand) string {
	if value.constant.Kind() == query.KindBlob {
		return string(value.constant.Bytes())
	}
	return string(types.FormatValue(*value.constant))
}

func newPatternConstant(text string) operand {
	if utf8.ValidString(text) {
		return newTextConstant(text)
	}
	return newConstant(newType(types.Text), query.NewBlob([]byte(text)))
}

func prependEscape(escape, character operand) operand {
	if escape.constant == nil {
		return formatInfix(types.Text, escape, "||", character)
	}
	return newPatternConstant(getPatternText(escape) + getPatternText(character))
}

// checkEscape returns one character, which no pattern contains if escape is empty.
func checkEscape(escape operand) operand {
	unused, failure := newPlaceholder(5), newFailure(sqlstate.InvalidEscapeSequence, "the ESCAPE of LIKE must be empty or one character")
	switch {
	case escape.constant != nil && getPatternText(escape) == "":
		return unused
	case escape.constant != nil && utf8.RuneCountInString(getPatternText(escape)) == 1:
		return escape
	default:
		return failWhen("length("+escape.sql+") > 1", failure, operand{sql: "iif(" + escape.enclose() + " = '', " + unused.sql + ", " + escape.sql + ")"})
	}
}

// convertPattern turns a pattern of LIKE into one of GLOB. It needs only SQLite's replace(), which
// runs once for each statement if the pattern is a parameter, and which every release has.
func convertPattern(pattern, escape operand) operand {
	if pattern.isNull() || escape.isNull() {
		return newConstant(untypedType, query.Value{})
	}
	escape = checkEscape(escape)
	percent, underscore := newTextConstant("%"), newTextConstant("_")
	literalEscape, literalPercent, literalUnderscore := newPlaceholder(0), newPlaceholder(1), newPlaceholder(2)
	anyText, anyCharacter := newPlaceholder(3), newPlaceholder(4)

	pattern = replaceText(pattern, prependEscape(escape, escape), literalEscape)
	if pattern.constant == nil || strings.HasSuffix(getPatternText(pattern), getPatternText(escape)) {
		failure := newFailure(sqlstate.InvalidEscapeSequence, "LIKE pattern must not end with escape character"+sqlstate.HintSeparator+"Write it twice to match it.")
		pattern = failWhen("substr(CAST("+pattern.sql+" AS TEXT), -1) = "+escape.enclose(), failure, pattern)
	}
	for _, step := range [][2]operand{
		{prependEscape(escape, percent), literalPercent}, {prependEscape(escape, underscore), literalUnderscore}, {escape, newTextConstant("")},
		{percent, anyText}, {underscore, anyCharacter}, {literalEscape, escape}, {literalPercent, percent}, {literalUnderscore, underscore},
		{newTextConstant("["), newTextConstant("[[]")}, {newTextConstant("*"), newTextConstant("[*]")}, {newTextConstant("?"), newTextConstant("[?]")},
		{anyText, newTextConstant("*")}, {anyCharacter, newTextConstant("?")},
	} {
		pattern = replaceText(pattern, step[0], step[1])
	}
	return pattern
}

// lowerLikeFunction is SQLite's like() if only the first argument is evidently a pattern.
func lowerLikeFunction(t *translator, c *call) operand {
	hasWildcard := func(value operand) bool {
		return value.constant != nil && bytes.ContainsAny(value.constant.Bytes(), "%_")
	}
	if len(c.arguments) == 2 && (!hasWildcard(c.arguments[0]) || hasWildcard(c.arguments[1])) {
		panic(c.newError("Its arguments have opposite orders in SQLite and PostgreSQL. Use the operator LIKE or ILIKE."))
	}
	return signatures[c.name](t, c)
}
