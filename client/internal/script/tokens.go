package script

import "strings"

// tokenizer returns the tokens of SQLite's dialect that delimit and classify statements. It returns any other
// token in parts.
type tokenizer struct {
	text   string
	offset int
}

// readToken skips white space and comments. It returns "" at the end of the text.
func (t *tokenizer) readToken() string {
	for t.offset < len(t.text) {
		rest := t.text[t.offset:]
		length, isToken := measureToken(rest)
		if t.offset += length; isToken {
			return rest[:length]
		}
	}
	return ""
}

func measureToken(text string) (length int, isToken bool) {
	const byteOrderMark = "\uFEFF"
	switch first := text[0]; {
	case isSpace(first):
		return 1, false
	case strings.HasPrefix(text, byteOrderMark):
		return len(byteOrderMark), false
	case strings.HasPrefix(text, "--"):
		return findEnd(text, 2, "\n"), false
	case strings.HasPrefix(text, "/*"):
		return findEnd(text, 2, "*/"), false
	case first == '[':
		return findEnd(text, 1, "]"), true
	case first == '\'' || first == '"' || first == '`':
		for length = findEnd(text, 1, text[:1]); length < len(text) && text[length] == first; {
			length = findEnd(text, length+1, text[:1])
		}
		return length, true
	case isWordByte(first):
		for length < len(text) && isWordByte(text[length]) {
			length++
		}
		return length, true
	}
	return 1, true
}

// findEnd returns the offset after the first terminator from start on, or the length of text.
func findEnd(text string, start int, terminator string) int {
	_, after, _ := strings.Cut(text[start:], terminator)
	return len(text) - len(after)
}

func isSpace(character byte) bool { return character == ' ' || '\t' <= character && character <= '\r' }

func isWordByte(character byte) bool {
	lower := character | 0x20
	return 'a' <= lower && lower <= 'z' || '0' <= character && character <= '9' || character == '_' || character == '$' || character >= 0x80
}

// isKeyword compares lengths too, because strings.EqualFold also folds letters outside ASCII.
func isKeyword(token string, keywords ...string) bool {
	for _, keyword := range keywords {
		if len(token) == len(keyword) && strings.EqualFold(token, keyword) {
			return true
		}
	}
	return false
}

func removeQuotes(name string) string {
	if len(name) < 2 || isWordByte(name[0]) {
		return name
	}
	return strings.ReplaceAll(name[1:len(name)-1], name[:1]+name[:1], name[:1])
}
