package jsonb

import (
	"strings"

	"quorate/internal/postgres/numeric"
	"quorate/internal/query"
)

// AppendQuoted appends text as a JSON string.
func AppendQuoted(output, text []byte) []byte {
	const hexadecimal = "0123456789abcdef"
	output = append(output, '"')
	start := 0
	for index, character := range text {
		if character >= ' ' && character != '"' && character != '\\' {
			continue
		}
		output, start = append(append(output, text[start:index]...), '\\'), index+1
		if escapeIndex := strings.IndexByte(escapedCharacters, character); escapeIndex >= 0 {
			output = append(output, escapeLetters[escapeIndex])
		} else {
			output = append(output, 'u', '0', '0', hexadecimal[character>>4], hexadecimal[character&15])
		}
	}
	return append(append(output, text[start:]...), '"')
}

// AppendText appends the text format of d. It serves a scalar or a document without numbers, because a short array of
// numbers such as 1e100000 has a very long text.
func (d Document) AppendText(output []byte) []byte {
	return d.appendIndented(output, -1, func(output []byte) bool { return len(output) <= 2*query.MaxValueBytes })
}

// AppendCheckedText appends the text format of d, or with isPretty that of jsonb_pretty, until check fails.
func (d Document) AppendCheckedText(output []byte, isPretty bool, check func(output []byte) error) (_ []byte, err error) {
	level := -1
	if isPretty {
		level = 0
	}
	continues := func(output []byte) bool {
		if err == nil {
			err = check(output)
		}
		return err == nil
	}
	output = d.appendIndented(output, level, continues)
	continues(output)
	return output, err
}

// appendIndented writes one line if level is negative. It calls continues before each element.
func (d Document) appendIndented(output []byte, level int, continues func(output []byte) bool) []byte {
	kind := d.Kind()
	switch kind {
	case KindString:
		return AppendQuoted(output, d.GetContent())
	case KindNumber:
		return numeric.FormatText(output, d.GetContent())
	case KindNull, KindFalse, KindTrue:
		return append(output, [...]string{KindNull: "null", KindFalse: "false", KindTrue: "true"}[kind]...)
	}
	brackets, childLevel, index := [...]string{KindArray: "[]", KindObject: "{}"}[kind], level, 0
	if level >= 0 {
		childLevel++
	}
	output = append(output, brackets[0])
	for child := range d.IterateElements() {
		switch {
		case !continues(output):
			return output
		case kind == KindObject && index%2 == 1:
			output = append(output, ": "...)
		case index == 0:
			output = appendLineBreak(output, childLevel)
		case level < 0:
			output = append(output, ", "...)
		default:
			output = appendLineBreak(append(output, ','), childLevel)
		}
		output, index = child.appendIndented(output, childLevel, continues), index+1
	}
	return append(appendLineBreak(output, level), brackets[1])
}

func appendLineBreak(output []byte, level int) []byte {
	if level < 0 {
		return output
	}
	return append(append(output, '\n'), strings.Repeat("    ", level)...)
}
