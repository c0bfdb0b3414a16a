package datetime

import (
	"errors"
	"math"
	"strconv"
	"strings"

	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// The failures of a parser. describeFailure adds the type and the input.
var (
	errSyntax         = errors.New("invalid syntax")
	errFieldOverflow  = errors.New("field out of range")
	errOffsetOverflow = errors.New("offset out of range")
)

func describeFailure(err error, typeName, input string) error {
	switch {
	case errors.Is(err, errSyntax):
		return query.NewSQLError(sqlstate.InvalidDatetimeFormat, `invalid input syntax for type %s: "%.1000s"`, typeName, input)
	case errors.Is(err, errOffsetOverflow):
		return query.NewSQLError(sqlstate.InvalidTimeZoneDisplacement, `time zone displacement out of range: "%.1000s"`, input)
	case !errors.Is(err, errFieldOverflow):
		return err
	case typeName == "interval":
		return query.NewSQLError(sqlstate.IntervalFieldOverflow, `interval field value out of range: "%.1000s"`, input)
	}
	return query.NewSQLError(sqlstate.DatetimeFieldOverflow, `date/time field value out of range: "%.1000s"`, input)
}

// fieldKind is the shape of one part of a free-form date, time or interval.
type fieldKind uint8

const (
	fieldNumber fieldKind = iota // Digits with at most one point.
	fieldClock                   // Digits with colons.
	fieldSigned                  // A sign and digits: an offset, or a part of an interval.
	fieldWord
	fieldCompound // Parts joined by punctuation: a date or the name of a zone.
)

type field struct {
	kind fieldKind
	text string // It is in lower case.
}

const maxFieldCount = 25

func isDigit(character byte) bool  { return character-'0' <= 9 }
func isLetter(character byte) bool { return character-'a' < 26 }
func isSpace(character byte) bool  { return character == ' ' || character-'\t' <= '\r'-'\t' }

// skipClass returns the end of the run of digits, and of the characters of others, that starts at index. An 'a' in others
// stands for all letters.
func skipClass(text string, index int, others string) int {
	for ; index < len(text); index++ {
		character := text[index]
		if isLetter(character) {
			character = 'a'
		}
		if !isDigit(character) && strings.IndexByte(others, character) < 0 {
			break
		}
	}
	return index
}

func skipLetters(text string, index int) int {
	for index < len(text) && isLetter(text[index]) {
		index++
	}
	return index
}

func getByte(text string, index int) byte {
	if index < len(text) {
		return text[index]
	}
	return 0
}

// splitFields divides input as PostgreSQL does, and drops the punctuation between the fields.
func splitFields(fields []field, input string) ([]field, error) {
	const maxInputBytes = 1024
	if input = strings.TrimSpace(input); len(input) > maxInputBytes {
		return nil, errSyntax
	}
	for text := strings.ToLower(input); text != ""; {
		kind, end, sign := fieldNumber, 0, ""
		switch first := text[0]; {
		case isDigit(first):
			kind, end = measureDigitField(text)
		case first == '.':
			end = skipClass(text, 1, "")
		case isLetter(first):
			kind, end = fieldWord, skipLetters(text, 0)
			if next := getByte(text, end); next == '-' || next == '/' || next == '.' || (next == '+' || isDigit(next)) && !isKeyword(text[:end]) {
				kind, end = fieldCompound, skipClass(text, end, "a+-/_.:")
			}
		case first == '+' || first == '-':
			sign, text = text[:1], strings.TrimLeft(text[1:], " \t\n\r\v\f")
			if kind, end = fieldWord, skipLetters(text, 0); isDigit(getByte(text, 0)) {
				kind, end = fieldSigned, skipClass(text, 0, ":.-")
			}
			if end == 0 {
				return nil, errSyntax
			}
		case isSpace(first) || first > ' ' && first <= '~':
			text = text[1:]
			continue
		default:
			return nil, errSyntax
		}
		if len(fields) == maxFieldCount {
			return nil, errSyntax
		}
		fields, text = append(fields, field{kind, sign + text[:end]}), text[end:]
	}
	return fields, nil
}

func measureDigitField(text string) (kind fieldKind, end int) {
	end = skipClass(text, 0, "")
	switch delimiter := getByte(text, end); {
	case delimiter == ':':
		return fieldClock, skipClass(text, end, ":.")
	case delimiter != '-' && delimiter != '/' && delimiter != '.':
		return fieldNumber, end
	case !isDigit(getByte(text, end+1)):
		return fieldCompound, skipClass(text, end, "a"+string(delimiter))
	default:
		if end = skipClass(text, end+1, ""); getByte(text, end) == delimiter {
			return fieldCompound, skipClass(text, end, string(delimiter))
		}
		if delimiter == '.' {
			return fieldNumber, end
		}
		return fieldCompound, end
	}
}

// cutInteger reads an optional sign and digits. Without digits it returns 0 and all of text.
func cutInteger(text string, bitSize int) (number int64, rest string, err error) {
	start := 0
	if first := getByte(text, 0); first == '+' || first == '-' {
		start = 1
	}
	end := skipClass(text, start, "")
	if end == start {
		return 0, text, nil
	}
	if number, err = strconv.ParseInt(text[:end], 10, bitSize); err != nil {
		return 0, "", errFieldOverflow
	}
	return number, text[end:], nil
}

// parseFraction converts "", or a point and any number of digits.
func parseFraction(text string) (float64, error) {
	if text == "" || text == "." {
		return 0, nil
	}
	if text[0] != '.' || skipClass(text, 1, "") != len(text) {
		return 0, errSyntax
	}
	fraction, _ := strconv.ParseFloat(text, 64)
	return fraction, nil
}

func parseMicroseconds(text string) (int64, error) {
	fraction, err := parseFraction(text)
	return int64(math.RoundToEven(fraction * Second)), err
}

// clock is a time of day or a duration as it was written.
type clock struct{ hour, minute, second, microsecond int64 }

func (c clock) getMicroseconds() int64 {
	return c.hour*Hour + c.minute*Minute + c.second*Second + c.microsecond
}

// parseClock converts H:M, H:M:S[.F] or M:S.F. If lacksHours is set, two numbers are minutes and seconds.
func parseClock(text string, lacksHours bool) (c clock, err error) {
	if c.hour, text, err = cutInteger(text, 64); err != nil {
		return c, err
	}
	if getByte(text, 0) != ':' {
		return c, errSyntax
	}
	if c.minute, text, err = cutInteger(text[1:], 32); err != nil {
		return c, err
	}
	if getByte(text, 0) == ':' {
		if c.second, text, err = cutInteger(text[1:], 32); err != nil {
			return c, err
		}
	} else if text != "" || lacksHours {
		c = clock{minute: c.hour, second: c.minute}
	}
	if c.microsecond, err = parseMicroseconds(text); err != nil {
		return c, err
	}
	if c.hour < 0 || c.minute < 0 || c.minute > 59 || c.second < 0 || c.second > 60 {
		return c, errFieldOverflow
	}
	return c, nil
}

// ParseOffset converts a sign followed by H, HMM, H:M or H:M:S.
func ParseOffset(text string) (int, error) {
	offset, err := parseOffset(text)
	return offset, describeFailure(err, "time zone", text)
}

func parseOffset(text string) (int, error) {
	if first := getByte(text, 0); first != '+' && first != '-' {
		return 0, errSyntax
	}
	var parts [3]int64
	rest, count := text, 0
	for ; count == 0 || count < len(parts) && getByte(rest, 0) == ':'; count++ {
		var err error
		if parts[count], rest, err = cutInteger(rest[1:], 32); err != nil {
			return 0, errOffsetOverflow
		}
	}
	if count == 1 && rest == "" && len(text) > 3 {
		parts[0], parts[1] = parts[0]/100, parts[0]%100
	}
	switch offset := int(parts[0]*3600 + parts[1]*60 + parts[2]); {
	case min(parts[0], parts[1], parts[2]) < 0 || parts[0] > 15 || parts[1] > 59 || parts[2] > 59:
		return 0, errOffsetOverflow
	case rest != "":
		return 0, errSyntax
	case text[0] == '-':
		return -offset, nil
	default:
		return offset, nil
	}
}

// findName returns the 1-based index of the name that word spells out or abbreviates, or 0.
func findName(names []string, word string, abbreviations string) int {
	for index, name := range names {
		if len(word) >= 3 && len(word) <= len(name) && strings.EqualFold(word, name[:len(word)]) &&
			(len(word) == 3 || len(word) == len(name) || strings.Contains(abbreviations, " "+word+" ")) {
			return index + 1
		}
	}
	return 0
}

func findMonth(word string) int { return findName(MonthNames[:], word, " sept ") }
func isWeekday(word string) bool {
	return word == "weds" || findName(WeekdayNames[:], word, " tues thur thurs ") > 0
}

// isKeyword reports whether a digit or a plus sign can follow word without making it the name of a zone.
func isKeyword(word string) bool {
	switch word {
	case "t", "d", "h", "m", "s", "y", "j", "jd", "julian", "mm", "am", "pm", "ad", "bc", "at", "on", "dow", "doy", "dst", "isodow", "isoyear",
		"now", "today", "tomorrow", "yesterday", "epoch", "infinity", "allballs":
		return true
	}
	return findMonth(word) > 0 || isWeekday(word)
}
