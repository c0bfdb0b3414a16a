package template

import (
	"fmt"
	"strings"
)

// formatRoman returns 15 number signs for a number outside 1 to 3999.
func formatRoman(number int) (text string) {
	if number < 1 || number > 3999 {
		return strings.Repeat("#", maxRomanLength)
	}
	for _, letters := range [...]string{"IVX", "XLC", "CDM", "M"} {
		pattern := [...]string{"", "0", "00", "000", "01", "1", "10", "100", "1000", "02"}[number%10]
		text, number = strings.Map(func(index rune) rune { return rune(letters[index-'0']) }, pattern)+text, number/10
	}
	return text
}

const maxRomanLength = len("MMMDCCCLXXXVIII")

// IsRoman reports whether the template is RN, possibly with FM.
func (t *NumberTemplate) IsRoman() bool { return t.notation == "RN" }

// IsScientific reports whether the template ends with EEEE.
func (t *NumberTemplate) IsScientific() bool { return t.notation == "EEEE" }

// AppendRoman implements a template that IsRoman.
func (t *NumberTemplate) AppendRoman(output []byte, number int) []byte {
	text := applyCase(formatRoman(number), t.items[len(t.items)-1].text)
	if t.isTrimmed {
		return append(output, text...)
	}
	return fmt.Appendf(output, "%*s", maxRomanLength, text)
}

// setNotation accepts RN and EEEE only in their plain forms.
func (t *NumberTemplate) setNotation(index int) error {
	t.notation = t.items[index].keyword
	permitted := map[string]string{"RN": " FM ", "EEEE": " 9 0 . D "}[t.notation]
	for position, other := range t.items {
		if position > index || position < index && !strings.Contains(permitted, " "+other.keyword+" ") {
			return newRefusal(t.items[index].text, "together with other patterns")
		}
	}
	return nil
}
