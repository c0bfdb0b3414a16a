package builtin

import (
	"bytes"
	"unicode/utf8"

	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

func (t *table) addPatternMatching() {
	for name, options := range map[string]struct{ ignoresCase, isNegated bool }{"~~": {}, "!~~": {false, true}, "~~*": {true, false}, "!~~*": {true, true}} {
		patterns := name
		if !options.ignoresCase {
			patterns += map[bool]string{false: " like", true: " notlike"}[options.isNegated]
		}
		t.addScalar(patterns, func(_ *Call, a []Value) (Value, error) {
			isMatch, err := matchLike(a[0].Bytes(), a[1].Bytes(), a[0].Kind() == query.KindText, options.ignoresCase)
			if err != nil {
				return Value{}, err
			}
			return newBool(isMatch != options.isNegated)
		})
	}
	t.addScalar("like_escape", convertLikeEscape)
	t.addScalar("similar_to_escape", func(c *Call, a []Value) (Value, error) {
		pattern, err := convertSimilarPattern(a[0], getOptional(a, 1, query.NewText(`\`)))
		if err != nil {
			return Value{}, err
		}
		return c.returnText(pattern)
	})
}

// matchLike only ever returns to the latest %, because that can absorb whatever an earlier one could.
func matchLike(text, pattern []byte, isUTF8, ignoresCase bool) (bool, error) {
	skipCharacter := func(index int) int {
		for index++; isUTF8 && index < len(text) && !utf8.RuneStart(text[index]); {
			index++
		}
		return index
	}
	textIndex, patternIndex, retryTextIndex, retryPatternIndex := 0, 0, 0, -1
	for textIndex < len(text) {
		isMatch := false
		if patternIndex < len(pattern) {
			expected := pattern[patternIndex]
			switch patternIndex++; {
			case expected == '%' && patternIndex == len(pattern):
				return true, nil
			case expected == '%':
				retryTextIndex, retryPatternIndex = textIndex, patternIndex
				continue
			case expected == '_':
				textIndex = skipCharacter(textIndex)
				continue
			case expected == '\\' && patternIndex == len(pattern):
				return false, query.NewSQLError(sqlstate.InvalidEscapeSequence, "LIKE pattern must not end with escape character")
			case expected == '\\':
				expected, patternIndex = pattern[patternIndex], patternIndex+1
			}
			isMatch, textIndex = text[textIndex] == expected || ignoresCase && toLower(text[textIndex]) == toLower(expected), textIndex+1
		}
		if isMatch {
			continue
		}
		if retryPatternIndex < 0 {
			return false, nil
		}
		retryTextIndex = skipCharacter(retryTextIndex)
		if first := pattern[retryPatternIndex]; first != '_' && first != '\\' && first != '%' && (!ignoresCase || !isLetter(first)) {
			distance := bytes.IndexByte(text[retryTextIndex:], first)
			if distance < 0 {
				return false, nil
			}
			retryTextIndex += distance
		}
		textIndex, patternIndex = retryTextIndex, retryPatternIndex
	}
	return len(bytes.TrimLeft(pattern[patternIndex:], "%")) == 0, nil
}

func checkEscape(escape Value) error {
	if countCharacters(escape) > 1 {
		return query.NewSQLError(sqlstate.InvalidEscapeSequence, "invalid escape string").WithHint("Escape string must be empty or one character.")
	}
	return nil
}

// convertLikeEscape returns the pattern with the backslash as its escape character.
func convertLikeEscape(c *Call, a []Value) (Value, error) {
	escape := a[1].Bytes()
	if err := checkEscape(a[1]); err != nil || string(escape) == `\` {
		return a[0], err
	}
	output, isEscaped := c.getBuffer(), false
	for rest := a[0].Bytes(); len(rest) > 0; {
		if !isEscaped && len(escape) > 0 && bytes.HasPrefix(rest, escape) {
			output, rest, isEscaped = append(output, '\\'), rest[len(escape):], true
			continue
		}
		if rest[0] == '\\' && !isEscaped {
			output = append(output, '\\')
		}
		output, rest, isEscaped = append(output, rest[0]), rest[1:], false
	}
	return c.returnBytes(a[0].Kind(), output)
}

// similarSeparators replace the two quotes that mark the result of substring.
var similarSeparators = [...]string{"){1,1}?(", "){1,1}(?:"}

// convertSimilarPattern returns the regular expression for a pattern of SIMILAR TO.
func convertSimilarPattern(pattern, escapeText Value) ([]byte, error) {
	if err := checkEscape(escapeText); err != nil {
		return nil, err
	}
	escape, escapeSize := utf8.DecodeRune(escapeText.Bytes())
	output, isEscaped, quoteCount := []byte("^(?:"), false, 0
	// classPosition is 1 at the start of a bracket expression, 2 after its caret, and 3 where a bracket can close it.
	bracketDepth, classPosition := 0, 0
	for _, character := range aliasText(pattern) {
		text := string(character)
		switch {
		case isEscaped && character == '"' && bracketDepth == 0:
			if quoteCount++; quoteCount > 2 {
				return nil, query.NewSQLError("2200C", "SQL regular expression may not contain more than two escape-double-quote separators")
			}
			text, isEscaped = similarSeparators[quoteCount-1], false
		case isEscaped:
			text, isEscaped, classPosition = `\`+text, false, 3
		case character == escape && escapeSize > 0:
			text, isEscaped = "", true
		case character == '\\':
			text, classPosition = `\\`, 3
		case bracketDepth > 0 && character == '^':
			classPosition++
		case bracketDepth > 0:
			if character == '[' {
				bracketDepth++
			} else if character == ']' && classPosition > 2 {
				bracketDepth--
			}
			classPosition = 3
		case character == '[':
			bracketDepth, classPosition = 1, 1
		case character == '%':
			text = ".*"
		case character == '_':
			text = "."
		case character == '(':
			text = "(?:"
		case character == '.' || character == '^' || character == '$':
			text = `\` + text
		}
		output = append(output, text...)
	}
	return append(output, ")$"...), nil
}
