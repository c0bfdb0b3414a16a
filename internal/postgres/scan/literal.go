package scan

import "strings"

// LiteralClass is the type that PostgreSQL's parser gives to a constant.
type LiteralClass uint8

// The classes. A number has no sign, and has the same class with one.
const (
	LiteralInt4 LiteralClass = iota + 1
	LiteralInt8
	LiteralNumeric
	LiteralString
)

// Literal is a constant that ExtractLiterals removed from a statement.
type Literal struct {
	// Offset is that of the token in the statement.
	Offset int
	Class  LiteralClass
	// Text is the number as written, or the content of the string. It may alias the statement.
	Text string
}

// ExtractLiterals appends the shape of statement to key, and its constants to literals. Statements with equal keys have
// the same tokens except for the values of their literals. The key has no comments. Constants of rare forms stay in it.
//
// The grammar consumes some literals without leaving a constant in the tree, as in float(24). A plan can be reused only
// if every literal that it did not turn into a parameter is equal.
func ExtractLiterals(key []byte, literals []Literal, statement string) ([]byte, []Literal, error) {
	if err := checkEncoding(statement); err != nil { // It also keeps the marker out of the text.
		return key, literals, err
	}
	const literalMarker = 0
	scanner, end := NewScanner(statement), 0
	for token := scanner.Next(); token.Kind != End; token = scanner.Next() {
		if token.Offset > end && end > 0 {
			key = append(key, ' ')
		}
		end = token.Offset + len(token.Text)
		literal := Literal{Offset: token.Offset}
		switch token.Kind {
		case Number:
			literal.Class, literal.Text = classifyNumber(token.Text), token.Text
		case String:
			if text, isDecoded := DecodeString(token.Text); isDecoded {
				literal.Class, literal.Text = LiteralString, text
			}
		}
		if literal.Class == 0 {
			key = append(key, token.Text...)
		} else {
			key, literals = append(key, literalMarker, byte(literal.Class)), append(literals, literal)
		}
	}
	return key, literals, nil
}

// classifyNumber returns 0 for a number with a radix, an underscore or a syntax error, and for the two whose class
// depends on a sign.
func classifyNumber(text string) LiteralClass {
	const int4Limit, int8Limit = "2147483648", "9223372036854775808"
	rest := skipDigits(text)
	if rest == "" {
		digits := strings.TrimLeft(text, "0")
		switch isBelow := func(limit string) bool {
			return len(digits) < len(limit) || len(digits) == len(limit) && digits < limit
		}; {
		case isBelow(int4Limit):
			return LiteralInt4
		case digits == int4Limit || digits == int8Limit:
			return 0
		case isBelow(int8Limit):
			return LiteralInt8
		}
		return LiteralNumeric
	}
	if rest[0] == '.' {
		rest = skipDigits(rest[1:])
	}
	if len(rest) > 1 && toLower(rest[0]) == 'e' {
		rest = skipDigits(strings.TrimLeft(rest[1:], "+-"))
	}
	if rest != "" {
		return 0
	}
	return LiteralNumeric
}

func skipDigits(text string) string {
	for text != "" && isDigit(text[0]) {
		text = text[1:]
	}
	return text
}

// DecodeString returns the content of a String token. It does not decode continuations, numeric escapes, or prefixes
// other than E.
func DecodeString(token string) (content string, isDecoded bool) {
	if token[0] == '$' {
		delimiterLength := strings.IndexByte(token[1:], '$') + 2
		return token[delimiterLength : len(token)-delimiterLength], true
	}
	hasEscapes := toLower(token[0]) == 'e'
	if hasEscapes {
		token = token[1:]
	}
	if token[0] != '\'' {
		return "", false
	}
	content = token[1 : len(token)-1]
	if strings.IndexByte(content, '\'') < 0 && (!hasEscapes || strings.IndexByte(content, '\\') < 0) {
		return content, true
	}
	var decoded strings.Builder
	decoded.Grow(len(content))
	for index := 0; index < len(content); index++ {
		character := content[index]
		if character == '\'' {
			if index++; index == len(content) || content[index] != '\'' {
				return "", false
			}
		} else if character == '\\' && hasEscapes {
			index++
			escapeIndex := strings.IndexByte(`\'"nrtbf`, content[index])
			if escapeIndex < 0 {
				return "", false
			}
			character = "\\'\"\n\r\t\b\f"[escapeIndex]
		}
		decoded.WriteByte(character)
	}
	return decoded.String(), true
}
