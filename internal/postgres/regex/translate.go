package regex

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"
)

// maxPatternBytes bounds the time and memory of a compilation.
const maxPatternBytes = 1 << 20

// translator rewrites an advanced regular expression of PostgreSQL in the syntax of package regexp. Classes and cases are
// those of the collation C, and so cover only ASCII.
type translator struct {
	Options
	rest   string
	output strings.Builder

	// openGroups has the number of each open group, or else plainGroup or lookaroundGroup.
	openGroups []int
	groupCount int
	// canRepeat is set after an atom, and followsGroup after one in parentheses.
	canRepeat, followsGroup bool

	hasPreference, startsReluctant, hasGreedyPart, hasReluctantPart, hasRepeatedGroup   bool
	hasAlternation, hasTopAlternation, isAnchoredAtEnd, needsBacktracking, hasReference bool
}

const plainGroup, lookaroundGroup = 0, -1

func (t *translator) isInLookaround() bool { return slices.Contains(t.openGroups, lookaroundGroup) }

func (t *translator) accept(prefix string) (isAccepted bool) {
	t.rest, isAccepted = strings.CutPrefix(t.rest, prefix)
	return isAccepted
}

func (t *translator) cutCharacter() rune {
	character, size := utf8.DecodeRuneInString(t.rest)
	t.rest = t.rest[size:]
	return character
}

func isLetter(character rune) bool { return character < utf8.RuneSelf && unicode.IsLetter(character) }
func isDigit(character rune) bool  { return character >= '0' && character <= '9' }

func (t *translator) translate() error {
	if len(t.rest) > maxPatternBytes {
		return newSyntaxError("regular expression is too complex")
	}
	if err := t.readPrefixes(); err != nil {
		return err
	}
	for t.rest != "" {
		if t.isLiteral {
			t.writeLiteral(t.cutCharacter())
		} else if err := t.translateItem(t.cutCharacter()); err != nil {
			return err
		}
	}
	if len(t.openGroups) > 0 {
		return newSyntaxError("parentheses () not balanced")
	}
	return nil
}

func (t *translator) readPrefixes() error {
	if t.isLiteral = t.isLiteral || t.accept("***="); t.isLiteral {
		return nil
	}
	t.accept("***:")
	if len(t.rest) < 3 || !strings.HasPrefix(t.rest, "(?") || !isLetter(rune(t.rest[2])) {
		return nil
	}
	flags, rest, isClosed := strings.Cut(t.rest[2:], ")")
	unknown, err := t.addFlags(flags)
	if t.rest = rest; unknown != "" || !isClosed || t.IsGlobal {
		return newSyntaxError("invalid embedded option")
	}
	return err
}

func (t *translator) write(text string, isAtom bool) {
	t.output.WriteString(text)
	t.canRepeat, t.followsGroup, t.isAnchoredAtEnd = isAtom, false, false
}

func (t *translator) writeLiteral(character rune) {
	t.write("["+t.formatRange(character, character)+"]", true)
}

// formatRange returns a part of a bracket expression.
func (t *translator) formatRange(low, high rune) string {
	text := fmt.Sprintf(`\x{%x}-\x{%x}`, low, high)
	for _, first := range [...]rune{'a', 'A'} {
		if start, end := max(low, first), min(high, first+25); t.IgnoresCase && start <= end {
			text += fmt.Sprintf(`%c-%c`, start^0x20, end^0x20)
		}
	}
	return text
}

func (t *translator) translateItem(character rune) error {
	switch {
	case t.isExpanded && character < utf8.RuneSelf && unicode.IsSpace(character):
	case t.isExpanded && character == '#':
		_, t.rest, _ = strings.Cut(t.rest, "\n")
	case character == '(':
		return t.openGroup()
	case character == ')':
		last := len(t.openGroups) - 1
		if last < 0 {
			return newSyntaxError("parentheses () not balanced")
		}
		t.write(")", t.openGroups[last] != lookaroundGroup)
		t.openGroups, t.followsGroup = t.openGroups[:last], true
	case character == '|':
		t.hasAlternation, t.hasTopAlternation = true, t.hasTopAlternation || len(t.openGroups) == 0
		t.notePreference(false)
		t.write("|", false)
	case character == '^' || character == '$':
		if t.anchorsAtLines {
			t.write("(?m:"+string(character)+")", false)
		} else {
			t.write(string(character), false)
			t.isAnchoredAtEnd = character == '$'
		}
	case character == '.' && t.excludesNewline:
		t.write(".", true)
	case character == '.':
		t.write("(?s:.)", true)
	case character == '*' || character == '+' || character == '?' || character == '{' && t.rest != "" && isDigit(rune(t.rest[0])):
		return t.translateQuantifier(character)
	case character == '[':
		return t.translateBrackets()
	case character == '\\':
		return t.translateEscape()
	default:
		t.writeLiteral(character)
	}
	return nil
}

func (t *translator) openGroup() error {
	const maxGroupDepth = 500
	if t.accept("?#") {
		_, t.rest, _ = strings.Cut(t.rest, ")")
		return nil
	}
	if len(t.openGroups) == maxGroupDepth {
		return newSyntaxError("regular expression is too complex")
	}
	for prefix, name := range map[string]string{"?=": groupAhead, "?!": groupNotAhead, "?<=": groupBehind, "?<!": groupNotBehind} {
		if t.accept(prefix) {
			t.write("(?P<"+name+">", false)
			t.openGroups, t.needsBacktracking = append(t.openGroups, lookaroundGroup), true
			return nil
		}
	}
	if t.accept("?:") || t.isInLookaround() {
		t.write("(?:", false)
		t.openGroups = append(t.openGroups, plainGroup)
		return nil
	}
	t.write("(", false)
	t.groupCount++
	t.openGroups = append(t.openGroups, t.groupCount)
	return nil
}

// writeWordAnchor matches at the start or the end of a word.
func (t *translator) writeWordAnchor(isStart bool) {
	t.write(`\b(?P<`+map[bool]string{true: groupAhead, false: groupNotAhead}[isStart]+`>\w)`, false)
	t.needsBacktracking = true
}

func (t *translator) notePreference(isReluctant bool) {
	if t.isInLookaround() {
		return
	}
	if !t.hasPreference {
		t.hasPreference, t.startsReluctant = true, isReluctant
	}
	t.hasGreedyPart, t.hasReluctantPart = t.hasGreedyPart || !isReluctant, t.hasReluctantPart || isReluctant
}

func (t *translator) translateQuantifier(character rune) error {
	const maxRepetitionCount = 255
	if !t.canRepeat {
		return newSyntaxError("quantifier operand invalid")
	}
	text, hasPreference := string(character), true
	if character == '{' {
		bounds, rest, isClosed := strings.Cut(t.rest, "}")
		lowText, highText, hasComma := strings.Cut(bounds, ",")
		low, err := strconv.ParseUint(lowText, 10, 16)
		high := low
		if highText != "" && err == nil {
			high, err = strconv.ParseUint(highText, 10, 16)
		}
		if !isClosed || err != nil || high < low || high > maxRepetitionCount {
			return newSyntaxError("invalid repetition count(s)")
		}
		if text = fmt.Sprintf("{%d,%d}", low, high); hasComma && highText == "" {
			text = fmt.Sprintf("{%d,}", low)
		}
		t.rest, hasPreference = rest, hasComma
	}
	isReluctant := t.accept("?")
	t.hasRepeatedGroup = t.hasRepeatedGroup || t.followsGroup
	if hasPreference {
		t.notePreference(isReluctant)
	}
	if isReluctant {
		text += "?"
	}
	t.write(text, false)
	return nil
}

// classEscapes holds parts of bracket expressions.
var classEscapes = map[rune]string{'d': `\d`, 'D': `\D`, 'w': `\w`, 'W': `\W`, 's': "[:space:]", 'S': "[:^space:]"}

func (t *translator) translateEscape() error {
	if t.rest == "" {
		return newSyntaxError(`invalid escape \ sequence`)
	}
	letter := t.cutCharacter()
	switch anchor := map[rune]string{'A': `\A`, 'Z': `\z`, 'y': `\b`, 'Y': `\B`}[letter]; {
	case anchor != "":
		t.write(anchor, false)
	case letter == 'm' || letter == 'M':
		t.writeWordAnchor(letter == 'm')
	case letter >= '1' && letter <= '9' && (t.rest == "" || !isDigit(rune(t.rest[0]))):
		if number := int(letter - '0'); number > t.groupCount || slices.Contains(t.openGroups, number) || t.isInLookaround() {
			return newSyntaxError("invalid backreference number")
		}
		t.write("(?P<"+groupReference+string(letter)+">)", true)
		t.needsBacktracking, t.hasReference = true, true
	case classEscapes[letter] != "":
		t.write("["+classEscapes[letter]+"]", true)
	default:
		character, err := t.decodeEscape(letter)
		t.writeLiteral(character)
		return err
	}
	return nil
}

// decodeEscape returns the character of an escape that starts with letter.
func (t *translator) decodeEscape(letter rune) (rune, error) {
	if index := strings.IndexRune("abBefnrtv", letter); index >= 0 {
		return rune("\a\b\\\x1b\f\n\r\t\v"[index]), nil
	}
	switch digitCount := len(t.rest) - len(strings.TrimLeft(t.rest, "0123456789abcdefABCDEF")); {
	case letter == 'x' && digitCount > 0, letter == 'u' && digitCount >= 4, letter == 'U' && digitCount >= 8:
		digitCount = map[rune]int{'x': digitCount, 'u': 4, 'U': 8}[letter]
		number, err := strconv.ParseUint(t.rest[:digitCount], 16, 31)
		if t.rest = t.rest[digitCount:]; err != nil || number > unicode.MaxRune {
			return 0, newRefusal("a code point beyond Unicode")
		}
		return rune(number), nil
	case isDigit(letter):
		return 0, newRefusal("an octal escape, or a back reference above 9")
	case letter == 'c' && t.rest != "":
		return t.cutCharacter() & 0x1f, nil
	case isLetter(letter):
		return 0, newSyntaxError(`invalid escape \ sequence`)
	}
	return letter, nil
}

var classNames = strings.Fields("alnum alpha ascii blank cntrl digit graph lower print punct space upper word xdigit")

func (t *translator) translateBrackets() error {
	if isStart := t.accept("[:<:]]"); isStart || t.accept("[:>:]]") {
		t.writeWordAnchor(isStart)
		return nil
	}
	var text strings.Builder
	if text.WriteString("["); t.accept("^") {
		if text.WriteString("^"); t.excludesNewline {
			text.WriteString(`\n`)
		}
	}
	for isFirst := true; isFirst || !t.accept("]"); isFirst = false {
		low, class, err := t.cutBracketItem()
		high := low
		if err == nil && t.startsRange() {
			var highClass string
			t.accept("-")
			if high, highClass, err = t.cutBracketItem(); err == nil && (class != "" || highClass != "" || high < low || t.startsRange()) {
				err = newSyntaxError("invalid character range")
			}
		}
		if err != nil {
			return err
		}
		if text.WriteString(class); class == "" {
			text.WriteString(t.formatRange(low, high))
		}
	}
	t.write(text.String()+"]", true)
	return nil
}

func (t *translator) startsRange() bool {
	return strings.HasPrefix(t.rest, "-") && !strings.HasPrefix(t.rest, "-]")
}

// cutBracketItem returns a character or a class.
func (t *translator) cutBracketItem() (character rune, class string, err error) {
	switch {
	case t.rest == "" || t.rest == `\`:
		return 0, "", newSyntaxError("brackets [] not balanced")
	case t.accept("[.") || t.accept("[="):
		return 0, "", newRefusal("a collating element")
	case t.accept("[:"):
		name, rest, _ := strings.Cut(t.rest, ":]")
		if t.rest = rest; !slices.Contains(classNames, name) {
			return 0, "", newSyntaxError("invalid character class")
		}
		if t.IgnoresCase && (name == "lower" || name == "upper") {
			name = "alpha"
		}
		return 0, "[:" + name + ":]", nil
	case t.accept(`\`):
		letter := t.cutCharacter()
		if class = classEscapes[letter]; class == "" {
			character, err = t.decodeEscape(letter)
		}
		return character, class, err
	}
	return t.cutCharacter(), "", nil
}
