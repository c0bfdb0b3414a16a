package template

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"quorate/internal/postgres/datetime"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// ParsedTime is the result of ParseTime.
type ParsedTime struct {
	LocalTime
	HasOffset bool
	// Precision is the number of digits to which FF1 to FF6 round the seconds, or else 6.
	Precision int
}

// timeParser follows the lenient rules of to_timestamp without FX.
type timeParser struct {
	input string
	// skippedCount counts the spaces that were skipped beyond those of the template.
	skippedCount int
	// A field that the input does not give is 0.
	year, month, day, dayOfYear, hour, minute, second, millisecond, microsecond, secondOfDay int
	isPM, isBC, offsetHour, offsetMinute, offsetSign, precision                              int
	// These count from the start of the year. isoWeek, isoWeekday and isoDay belong to the ISO year, which year then holds.
	week, isoWeek, isoWeekday, isoDay, julianDay int
	usesISO, usesGregorian, hasWeekdayName       bool
	uses12Hours                                  bool
}

// numberWidths has the numeric keywords, with their lengths in the input where no separator ends them.
var numberWidths = map[string]int{"YYYY": 4, "YYY": 3, "YY": 2, "Y": 1, "MM": 2, "DD": 2, "DDD": 3, "HH": 2, "HH12": 2, "HH24": 2, "MI": 2, "SS": 2, "MS": 3, "US": 6,
	"SSSS": 4, "SSSSS": 5, "FF1": 1, "FF2": 2, "FF3": 3, "FF4": 4, "FF5": 5, "FF6": 6, "TZH": 2, "TZM": 2, "OF": 2, "Q": 1,
	"IYYY": 4, "IW": 2, "ID": 1, "IDDD": 3, "WW": 2, "J": 1}

var gregorianKeywords = strings.Fields("YYYY YYY YY Y MM MON MONTH DD DDD WW")

const spaces = " \t\n\r\v\f"

func isSeparator(character byte) bool {
	return character > ' ' && character < 0x7f && character-'0' > 9 && (character|0x20)-'a' >= 26
}

func newFormatError(format string, arguments ...any) error {
	return query.NewSQLError(sqlstate.InvalidDatetimeFormat, format, arguments...)
}

// ParseTime implements to_timestamp and to_date.
func (t TimeTemplate) ParseTime(input string) (ParsedTime, error) {
	p := timeParser{input: input}
	for index, current := range t {
		var next item
		if index+1 < len(t) {
			next = t[index+1]
		}
		if current.keyword != "" && numberWidths[current.keyword] == 0 && getNames(current.keyword) == nil {
			return ParsedTime{}, newRefusal(current.text, "for input")
		}
		if p.input == "" {
			continue
		}
		p.usesISO = p.usesISO || strings.HasPrefix(current.keyword, "I")
		if p.usesGregorian = p.usesGregorian || slices.Contains(gregorianKeywords, current.keyword); p.usesISO && p.usesGregorian {
			return ParsedTime{}, newFormatError("invalid combination of date conventions")
		}
		if current.keyword != "" || index == 0 {
			p.skipSpaces()
		}
		if current.keyword == "" {
			p.skipLiteral(current)
			continue
		}
		isDelimited := current.isTrimmed || current.ordinalSuffix != "" || next.text == "" ||
			next.keyword == "" && next.text[0]-'0' > 9 || next.keyword != "" && (numberWidths[next.keyword] == 0 || next.keyword == "TZH" || next.keyword == "OF")
		if err := p.readField(current, isDelimited, input); err != nil {
			return ParsedTime{}, err
		}
		p.skippedCount = 0
		p.skipSpaces()
	}
	return p.finish(input)
}

func (p *timeParser) skipSpaces() {
	rest := strings.TrimLeft(p.input, spaces)
	p.input, p.skippedCount = rest, p.skippedCount+len(p.input)-len(rest)
}

func (p *timeParser) skipCharacter() {
	_, size := utf8.DecodeRuneInString(p.input)
	p.input = p.input[size:]
}

func (p *timeParser) skipLiteral(literal item) {
	isGap := func(character byte) bool { return isSeparator(character) || strings.IndexByte(spaces, character) >= 0 }
	switch {
	case !literal.isQuoted && isGap(literal.text[0]):
		if p.input != "" && isGap(p.input[0]) {
			p.skipCharacter()
		} else {
			p.skippedCount--
		}
	case p.skippedCount > 0:
		p.skippedCount--
	default:
		p.skipCharacter()
	}
}

// getNames returns the words that a keyword accepts.
func getNames(keyword string) []string {
	abbreviate := func(names []string) (short []string) {
		for _, name := range names {
			short = append(short, name[:3])
		}
		return short
	}
	switch keyword {
	case "MONTH":
		return datetime.MonthNames[:]
	case "MON":
		return abbreviate(datetime.MonthNames[:])
	case "DAY":
		return datetime.WeekdayNames[:]
	case "DY":
		return abbreviate(datetime.WeekdayNames[:])
	case "AM", "PM":
		return []string{"AM", "PM"}
	case "A.M.", "P.M.":
		return []string{"A.M.", "P.M."}
	case "AD", "BC":
		return []string{"AD", "BC"}
	case "A.D.", "B.C.":
		return []string{"A.D.", "B.C."}
	}
	return nil
}

func setField(field *int, number int, keyword string) error {
	if *field != 0 && *field != number {
		return newFormatError(`conflicting values for "%s" field in formatting string`, keyword)
	}
	*field = number
	return nil
}

func (p *timeParser) readName(current item) error {
	for index, name := range getNames(current.keyword) {
		if len(p.input) < len(name) || !strings.EqualFold(p.input[:len(name)], name) {
			continue
		}
		switch p.input = p.input[len(name):]; strings.ReplaceAll(current.keyword, ".", "") {
		case "MONTH", "MON":
			return setField(&p.month, index+1, current.text)
		case "AM", "PM":
			p.uses12Hours = true
			return setField(&p.isPM, index, current.text)
		case "AD", "BC":
			return setField(&p.isBC, index, current.text)
		}
		p.hasWeekdayName = true
		return nil
	}
	return newFormatError(`invalid value "%.20s" for "%s"`, p.input, current.text)
}

// readNumber returns the count of bytes that it consumed.
func (p *timeParser) readNumber(current item, isDelimited bool) (number, length int, _ error) {
	text := p.input
	if !isDelimited {
		text = text[:min(len(text), numberWidths[current.keyword])]
	}
	unsigned := text
	if text != "" && (text[0] == '-' || text[0] == '+') {
		unsigned = text[1:]
	}
	rest := strings.TrimLeft(unsigned, "0123456789")
	if length = len(text) - len(rest); len(rest) == len(unsigned) || !isDelimited && length < numberWidths[current.keyword] {
		return 0, 0, newFormatError(`invalid value "%.20s" for "%s"`, text, current.text)
	}
	parsed, err := strconv.ParseInt(text[:length], 10, 32)
	if p.input = p.input[length:]; err != nil {
		return 0, 0, query.NewSQLError(sqlstate.DatetimeFieldOverflow, `value for "%s" in source string is out of range`, current.text)
	}
	return int(parsed), length, nil
}

func (p *timeParser) readField(current item, isDelimited bool, wholeInput string) error {
	if numberWidths[current.keyword] == 0 {
		return p.readName(current)
	}
	if current.keyword == "TZH" || current.keyword == "OF" { // A separator of the template may have consumed the minus sign.
		consumed := wholeInput[:len(wholeInput)-len(p.input)]
		if p.offsetSign = 1; strings.HasPrefix(p.input, "-") || !strings.HasPrefix(p.input, "+") && p.skippedCount > 0 && strings.HasSuffix(consumed, "-") {
			p.offsetSign = -1
		}
		p.input = strings.TrimPrefix(p.input, map[int]string{1: "+", -1: "-"}[p.offsetSign])
	}
	number, length, err := p.readNumber(current, isDelimited)
	if current.ordinalSuffix != "" {
		p.skipCharacter()
		p.skipCharacter()
	}
	field := new(int)
	switch current.keyword {
	case "IW":
		field = &p.isoWeek
	case "ID":
		field = &p.isoWeekday
	case "IDDD":
		field = &p.isoDay
	case "WW":
		field = &p.week
	case "J":
		field = &p.julianDay
	case "YYYY", "IYYY":
		field = &p.year
	case "YYY", "YY", "Y": // The year is the one nearest to 2020.
		if field = &p.year; length < 4 && (number < 70 || number >= 100 && number < 520) {
			number += 2000
		} else if length < 4 {
			number += map[bool]int{true: 1900, false: 1000}[number < 100]
		}
	case "MM":
		field = &p.month
	case "DD":
		field = &p.day
	case "DDD":
		field = &p.dayOfYear
	case "HH", "HH12", "HH24":
		field, p.uses12Hours = &p.hour, p.uses12Hours || current.keyword != "HH24"
	case "MI":
		field = &p.minute
	case "SS":
		field = &p.second
	case "SSSS", "SSSSS":
		field = &p.secondOfDay
	case "MS":
		field, number = &p.millisecond, number*int(powersOfTen[max(3-length, 0)])
	case "US", "FF1", "FF2", "FF3", "FF4", "FF5", "FF6":
		field, number, p.precision = &p.microsecond, number*int(powersOfTen[max(6-length, 0)]), numberWidths[current.keyword]
	case "TZH":
		field = &p.offsetHour
	case "OF":
		var hasMinutes bool
		if p.input, hasMinutes = strings.CutPrefix(p.input, ":"); hasMinutes && err == nil {
			p.offsetMinute, _, err = p.readNumber(current, isDelimited)
		}
		field = &p.offsetHour
	case "TZM":
		field, p.offsetSign = &p.offsetMinute, cmp.Or(p.offsetSign, 1)
	}
	return cmp.Or(err, setField(field, number, current.text))
}

func (p *timeParser) finish(input string) (result ParsedTime, _ error) {
	overflow := query.NewSQLError(sqlstate.DatetimeFieldOverflow, `date/time field value out of range: "%.100s"`, input)
	hour, minute, second := cmp.Or(p.hour, p.secondOfDay/3600), cmp.Or(p.minute, p.secondOfDay/60%60), cmp.Or(p.second, p.secondOfDay%60)
	if p.uses12Hours {
		if hour < 1 || hour > 12 {
			return result, newFormatError(`hour "%d" is invalid for the 12-hour clock`, hour)
		}
		hour = hour%12 + 12*p.isPM
	}
	year, month, day := p.year*(1-2*p.isBC), cmp.Or(p.month, 1), cmp.Or(p.day, 1)
	if year < 0 {
		year++
	}
	if p.isoWeek != 0 || p.isoWeekday != 0 || p.isoDay != 0 || p.julianDay != 0 || p.week != 0 {
		date, err := p.computeCountedDate(year)
		if err != nil {
			return result, err
		}
		year, month, day = datetime.SplitDate(date)
	}
	if p.dayOfYear != 0 && (month <= 1 || day <= 1) {
		if p.year == 0 {
			return result, newFormatError("cannot calculate day of year without year information")
		}
		derivedYear, derivedMonth, derivedDay := datetime.SplitDate(datetime.MakeDate(year, 1, p.dayOfYear))
		if derivedYear != year {
			return result, overflow
		}
		month, day = map[bool]int{true: derivedMonth, false: month}[month <= 1], map[bool]int{true: derivedDay, false: day}[day <= 1]
	}
	microsecond := 1000*p.millisecond + p.microsecond
	switch {
	case month < 1 || month > 12 || day < 1 || day > datetime.CountDays(year, month),
		min(hour, minute, second, microsecond) < 0 || hour > 23 || minute > 59 || second > 59 || microsecond >= datetime.Second:
		return result, overflow
	case min(p.offsetHour, p.offsetMinute) < 0 || p.offsetHour > 15 || p.offsetMinute > 59:
		return result, query.NewSQLError(sqlstate.InvalidTimeZoneDisplacement, `time zone displacement out of range: "%.100s"`, input)
	}
	result.Date, result.Time = datetime.MakeDate(year, month, day), int64((hour*60+minute)*60+second)*datetime.Second+int64(microsecond)
	result.Offset, result.HasOffset, result.Precision = p.offsetSign*60*(60*p.offsetHour+p.offsetMinute), p.offsetSign != 0, cmp.Or(p.precision, 6)
	return result, nil
}

// computeCountedDate refuses the combinations of fields of which PostgreSQL ignores some, and counts beyond their ranges.
func (p *timeParser) computeCountedDate(year int) (int64, error) {
	firstMonday := datetime.FindMonday(datetime.MakeDate(year, 1, 4))
	switch counts := [...]int{p.isoWeek, p.isoWeekday, p.isoDay, p.week, p.julianDay}; {
	case p.month != 0 || p.day != 0 || p.dayOfYear != 0 || p.hasWeekdayName || slices.Min(counts[:]) < 0 || year < 0 || year > 9999:
	case counts == [...]int{4: p.julianDay} && p.year == 0:
		return int64(p.julianDay - datetime.JulianEpoch), nil
	case p.year == 0:
	case counts == [5]int{p.isoWeek, p.isoWeekday} && p.isoWeek >= 1 && p.isoWeek <= 53 && p.isoWeekday <= 7:
		return firstMonday + int64(7*(p.isoWeek-1)+max(p.isoWeekday-1, 0)), nil
	case counts == [5]int{2: p.isoDay} && p.isoDay <= 371:
		return firstMonday + int64(p.isoDay-1), nil
	case counts == [5]int{3: p.week} && p.week <= 53:
		return datetime.MakeDate(year, 1, 1) + int64(7*(p.week-1)), nil
	}
	return 0, query.NewSQLError(sqlstate.FeatureNotSupported, "this combination or range of weeks and days in the input of a template is not supported")
}
