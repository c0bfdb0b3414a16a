package template

import (
	"strings"
	"unicode/utf8"
)

// numberParser follows the lenient rules of to_number: each item of the template reads or skips one character.
type numberParser struct {
	*NumberTemplate
	input string
	// text starts with the sign, or with a space until one is read.
	text                  []byte
	digitCount, readScale int
	hasReadPoint          bool
}

// ReadNumber implements to_number. It returns the text of a numeric, and the precision and scale that it must fit.
func (t *NumberTemplate) ReadNumber(input string) (text []byte, precision, scale int) {
	p := numberParser{NumberTemplate: t, input: input, text: []byte(" ")}
	for _, next := range t.items {
		switch keyword := next.keyword; {
		case p.input == "":
		case keyword == "":
			p.skipCharacter()
		case keyword == "0" || keyword == "9" || keyword == "." || keyword == "D":
			p.readDigit(keyword == "0" || keyword == "9")
			p.input = p.input[min(len(p.input), 1):]
		case (keyword == "," || keyword == "G") && !t.isTrimmed:
			p.input = strings.TrimPrefix(p.input, ",")
		case keyword == "MI" && p.acceptSign("-"), keyword == "SG" && p.acceptSign("+-"):
		case keyword == "MI" || keyword == "SG" || keyword == "L":
			p.skipDecoration()
		case keyword == "TH" && !t.hasPoint:
			p.skipDecoration()
			p.skipDecoration()
		}
	}
	return p.text, t.wholeCount + p.readScale, p.readScale
}

func (p *numberParser) skipCharacter() {
	_, size := utf8.DecodeRuneInString(p.input)
	p.input = p.input[size:]
}

// skipDecoration skips a character that cannot belong to a number.
func (p *numberParser) skipDecoration() {
	if p.input != "" && strings.IndexByte("0123456789.,+-", p.input[0]) < 0 {
		p.skipCharacter()
	}
}

func (p *numberParser) acceptSign(signs string) bool {
	isSign := p.input != "" && strings.IndexByte(signs, p.input[0]) >= 0
	if isSign {
		p.text[0], p.input = strings.Replace(p.input[:1], "<", "-", 1)[0], p.input[1:]
	}
	return isSign
}

// readDigit leaves the input at the last character that it has used.
func (p *numberParser) readDigit(mayHaveSign bool) {
	if p.input = strings.TrimPrefix(p.input, " "); mayHaveSign && p.text[0] == ' ' && p.digitCount == 0 {
		p.acceptSign(map[bool]string{false: "+-", true: "+-<"}[p.sign == "PR"])
	}
	isRead := true
	switch {
	case p.input == "", p.input[0]-'0' <= 9 && p.hasReadPoint && p.readScale == p.fractionCount:
		return
	case p.input[0]-'0' <= 9:
		if p.text, p.digitCount = append(p.text, p.input[0]), p.digitCount+1; p.hasReadPoint {
			p.readScale++
		}
	case p.input[0] == '.' && p.hasPoint && !p.hasReadPoint:
		p.text, p.hasReadPoint = append(p.text, '.'), true
	default:
		isRead = false
	}
	switch signs := "+-"; {
	case p.text[0] != ' ' || p.digitCount == 0:
	case p.sign == "S" && isRead && len(p.input) > 1 && strings.IndexByte(signs, p.input[1]) >= 0:
		p.text[0], p.input = p.input[1], p.input[1:]
	case p.sign == "MI" && !isRead && strings.IndexByte(signs, p.input[0]) >= 0:
		p.text[0] = p.input[0]
	}
}
