package template

import (
	"bytes"
	"strings"

	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

var numberKeywords = indexKeywords(", . 0 9 B C D EEEE FM G L MI PL PR RN SG SP S TH V")

// NumberTemplate is a template of to_char for numbers.
type NumberTemplate struct {
	items []item
	// wholeCount and fractionCount count the digits before and after the point.
	wholeCount, fractionCount int
	// Leading zeros appear from the digit with index firstZero on, and trailing ones up to the count lastZeroCount.
	firstZero, lastZeroCount int
	// sign is "S", "PR", "MI" (also for SG), or "" for the default. signPosition counts the digits before an S.
	sign                string
	signPosition        int
	hasPoint, isTrimmed bool
	// notation is "RN", "EEEE" or "".
	notation string
}

// ParseNumberTemplate returns a result that aliases template.
func ParseNumberTemplate(template string) (*NumberTemplate, error) {
	items, err := readItems(itemReader{rest: template, keywords: &numberKeywords})
	t := &NumberTemplate{items: items, firstZero: -1}
	for index, next := range items {
		switch next.keyword {
		case "0", "9":
			if t.sign == "PR" {
				return nil, query.NewSQLError(sqlstate.SyntaxError, `"%s" must be ahead of "PR"`, next.keyword)
			}
			t.addDigit(next.keyword == "0")
		case ".", "D":
			if t.hasPoint {
				return nil, query.NewSQLError(sqlstate.SyntaxError, "multiple decimal points")
			}
			t.hasPoint = true
		case "FM":
			t.isTrimmed = true
		case "S", "PR", "MI", "SG":
			if t.sign != "" {
				return nil, newRefusal(next.text, "after another sign")
			}
			if t.sign, t.signPosition = strings.Replace(next.keyword, "SG", "MI", 1), t.wholeCount; t.hasPoint {
				t.signPosition = -1
			}
		case "EEEE", "RN":
			if err := t.setNotation(index); err != nil {
				return nil, err
			}
		case "V", "PL":
			return nil, newRefusal(next.text, "for a number")
		}
	}
	return t, err
}

func (t *NumberTemplate) addDigit(isZero bool) {
	if isZero && t.firstZero < 0 && !t.hasPoint {
		t.firstZero = t.wholeCount
	}
	if t.hasPoint {
		t.fractionCount++
	} else {
		t.wholeCount++
	}
	if isZero {
		t.lastZeroCount = t.wholeCount + t.fractionCount
	}
}

// FractionCount returns the scale to which the caller must round.
func (t *NumberTemplate) FractionCount() int { return t.fractionCount }

// numberWriter places the characters of a number at the digits and the point of a template.
type numberWriter struct {
	*NumberTemplate
	output     []byte
	digits     string
	isNegative bool
	// blankCount is how many leading digits of the template the number does not fill.
	blankCount int
	// position counts the digits and points of the template so far, and index the characters of digits.
	position, index int
	// lastIndex is that of the last character that FM keeps in the fraction, or -1.
	lastIndex int
	// A sign after the number follows the position before endPosition.
	endPosition                int
	hasWrittenSign, isInNumber bool
}

// AppendNumber takes the text format of a number with at most FractionCount digits after the point.
func (t *NumberTemplate) AppendNumber(output []byte, number string) ([]byte, error) {
	w := numberWriter{NumberTemplate: t, output: output, lastIndex: -1}
	w.digits, w.isNegative = strings.CutPrefix(number, "-")
	whole, fraction, hasFraction := strings.Cut(w.digits, ".")
	if whole == "NaN" || whole == "Infinity" {
		return nil, query.NewSQLError(sqlstate.FeatureNotSupported, "to_char is not supported for %s", number)
	}
	if w.blankCount = t.wholeCount - len(whole); w.blankCount < 0 {
		w.blankCount, w.digits, hasFraction = 0, strings.Repeat("#", t.wholeCount)+"."+strings.Repeat("#", len(fraction)), true
	}
	if t.isTrimmed && t.hasPoint && hasFraction {
		w.lastIndex = max(len(strings.TrimRight(w.digits, "0"))-1, min(len(w.digits)-1, t.lastZeroCount-w.blankCount))
	}
	w.hasWrittenSign = t.sign == "MI" || !w.isNegative && t.isTrimmed && t.sign != "S"
	if w.endPosition = t.wholeCount + len(fraction); t.hasPoint {
		w.endPosition++
	}
	for index := range t.items {
		w.writeItem(&t.items[index])
	}
	if end := bytes.IndexByte(w.output[len(output):], 0); end >= 0 { // PostgreSQL stops where the digits end.
		return w.output[:len(output)+end], nil
	}
	return w.output, nil
}

func (w *numberWriter) getSign() byte {
	if w.isNegative {
		return '-'
	}
	return '+'
}

func (w *numberWriter) writeBlank() {
	if !w.isTrimmed {
		w.output = append(w.output, ' ')
	}
}

func (w *numberWriter) writeItem(next *item) {
	switch keyword := next.keyword; {
	case keyword == "":
		w.output = append(w.output, next.text...)
	case keyword == "0" || keyword == "9" || keyword == "." || keyword == "D":
		w.writeDigit(keyword == "0")
	case (keyword == "," || keyword == "G") && w.isInNumber:
		w.output = append(w.output, ',')
	case keyword == "SG" || keyword == "MI" && w.isNegative:
		w.output = append(w.output, w.getSign())
	case keyword == "," || keyword == "G" || keyword == "MI":
		w.writeBlank()
	case keyword == "L":
		w.output = append(w.output, ' ')
	case keyword == "TH" && !w.isNegative && !w.hasPoint && w.digits[0] != '#' && w.wholeCount > 0:
		w.output = appendOrdinalSuffix(w.output, []byte(w.digits), next.text)
	}
}

func (w *numberWriter) writeDigit(isZero bool) {
	isLeadingZero := w.firstZero >= 0 && w.firstZero <= w.position
	hidesZero := w.firstZero < 0 && w.index == 0 && strings.HasPrefix(w.digits, "0.") // That before the point.
	endsAtPoint := w.lastIndex >= 0 && w.digits[w.lastIndex] == '.'
	hasTrailingSign := w.sign == "S" && (w.signPosition < 0 || w.signPosition == w.wholeCount)
	if !w.hasWrittenSign && !hasTrailingSign && (w.position >= w.blankCount || isLeadingZero) && (!hidesZero || endsAtPoint) {
		switch w.hasWrittenSign = true; {
		case w.sign == "PR" && w.isNegative:
			w.output = append(w.output, '<')
		case w.sign == "S" || w.isNegative:
			w.output = append(w.output, w.getSign())
		default:
			w.writeBlank()
		}
	}
	var character byte
	if w.index < len(w.digits) {
		character = w.digits[w.index]
	}
	switch w.isInNumber = false; {
	case w.position < w.blankCount && isLeadingZero, w.position >= w.blankCount && hidesZero && endsAtPoint:
		w.output, w.isInNumber = append(w.output, '0'), !hidesZero
	case w.position < w.blankCount || hidesZero:
		w.writeBlank()
	case character == '.' || isZero || w.lastIndex < 0 || w.index <= w.lastIndex:
		w.output, w.isInNumber = append(w.output, character), character != '.'
	}
	if w.position >= w.blankCount && character != 0 {
		w.index++
	}
	if w.position++; w.position != w.endPosition || w.lastIndex == w.index {
		return
	}
	switch {
	case hasTrailingSign:
		w.output = append(w.output, w.getSign())
	case w.sign == "PR" && w.isNegative:
		w.output = append(w.output, '>')
	case w.sign == "PR":
		w.writeBlank()
	}
}
