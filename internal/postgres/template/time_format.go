package template

import (
	"fmt"
	"strings"

	"quorate/internal/postgres/datetime"
)

var timeKeywords = indexKeywords("A.D. A.M. AD AM B.C. BC CC DAY Day DDD DD DY Dy D FF1 FF2 FF3 FF4 FF5 FF6 FX HH24 HH12 HH IDDD ID IW IYYY IYY IY I J " +
	"MI MM MONTH Month MON Mon MS OF P.M. PM Q RM SSSSS SSSS SS TZH TZM TZ US WW W Y,YYY YYYY YYY YY Y")

// TimeTemplate is a template for dates, times and intervals.
type TimeTemplate []item

// ParseTimeTemplate returns a result that aliases template.
func ParseTimeTemplate(template string) (TimeTemplate, error) {
	return readItems(itemReader{rest: template, keywords: &timeKeywords, hasAffixes: true})
}

// LocalTime is a date and time with its zone, whose abbreviation is empty for a timestamp without time zone.
type LocalTime struct {
	Date, Time   int64
	Offset       int
	Abbreviation string
}

// timeFields holds what a template shows of a local time or an interval.
type timeFields struct {
	LocalTime
	year, month, day int64
	isInterval       bool
}

// AppendTime implements to_char for a timestamp.
func (t TimeTemplate) AppendTime(output []byte, local LocalTime) ([]byte, error) {
	year, month, day := datetime.SplitDate(local.Date)
	f := timeFields{LocalTime: local, year: int64(year), month: int64(month), day: int64(day)}
	return f.appendAll(output, t)
}

// AppendInterval implements to_char for a finite interval.
func (t TimeTemplate) AppendInterval(output []byte, interval datetime.Interval) ([]byte, error) {
	f := timeFields{LocalTime: LocalTime{Time: interval.Microseconds}, year: interval.Months / 12, month: interval.Months % 12, day: interval.Days, isInterval: true}
	return f.appendAll(output, t)
}

func (f *timeFields) appendAll(output []byte, items []item) ([]byte, error) {
	for index := range items {
		next := &items[index]
		if next.keyword == "" {
			output = append(output, next.text...)
			continue
		}
		number, width := f.getClockNumber(next.keyword)
		if width < 0 && f.isInterval {
			return nil, newRefusal(next.text, "for an interval")
		}
		if width < 0 {
			number, width = f.getCalendarNumber(next.keyword)
		}
		if width < 0 {
			output = f.appendName(output, next)
			continue
		}
		start := len(output)
		if isFraction := next.keyword == "MS" || next.keyword == "US" || next.keyword[0] == 'F'; next.isTrimmed && !isFraction {
			width = 0
		} else if number < 0 && (isFraction || next.keyword == "DD") { // The sign counts toward the width of these.
			width--
		}
		if number < 0 {
			output, number = append(output, '-'), -number
		}
		if output = datetime.AppendPadded(output, number, width); next.ordinalSuffix != "" {
			output = appendOrdinalSuffix(output, output[start:], next.ordinalSuffix)
		}
	}
	return output, nil
}

// getDisplayedYear counts from 1 in both eras.
func (f *timeFields) getDisplayedYear(year int64) int64 {
	if year <= 0 && !f.isInterval {
		return 1 - year
	}
	return year
}

var powersOfTen = [...]int64{1, 10, 100, 1000, 10_000, 100_000, 1_000_000}

// getClockNumber covers the keywords that also apply to intervals. It returns a negative width for the others.
func (f *timeFields) getClockNumber(keyword string) (number int64, width int) {
	switch keyword {
	case "HH24":
		return f.Time / datetime.Hour, 2
	case "HH", "HH12":
		if hour := f.Time / datetime.Hour % 12; hour != 0 {
			return hour, 2
		}
		if f.Time <= -datetime.Hour {
			return 12, 3
		}
		return 12, 2
	case "MI":
		return f.Time / datetime.Minute % 60, 2
	case "SS":
		return f.Time / datetime.Second % 60, 2
	case "SSSS", "SSSSS":
		return f.Time / datetime.Second, 0
	case "MS":
		return f.Time % datetime.Second / 1000, 3
	case "US":
		return f.Time % datetime.Second, 6
	case "FF1", "FF2", "FF3", "FF4", "FF5", "FF6":
		width = int(keyword[2] - '0')
		return f.Time % datetime.Second / powersOfTen[6-width], width
	case "DD":
		return f.day, 2
	case "MM":
		return f.month, 2
	case "YYYY":
		return f.getDisplayedYear(f.year), 4
	}
	return 0, -1
}

func (f *timeFields) getCalendarNumber(keyword string) (number int64, width int) {
	dayOfYear := f.Date - datetime.MakeDate(int(f.year), 1, 0)
	isoYear, isoWeek := datetime.GetISOWeek(f.Date)
	isoWeekday := f.Date - datetime.FindMonday(f.Date) + 1
	switch keyword {
	case "YYY", "YY", "Y":
		return f.getDisplayedYear(f.year) % powersOfTen[len(keyword)], len(keyword)
	case "IYYY":
		return f.getDisplayedYear(int64(isoYear)), 4
	case "IYY", "IY", "I":
		return f.getDisplayedYear(int64(isoYear)) % powersOfTen[len(keyword)], len(keyword)
	case "DDD":
		return dayOfYear, 3
	case "IDDD":
		return 7*int64(isoWeek-1) + isoWeekday, 3
	case "D":
		return isoWeekday%7 + 1, 1
	case "ID":
		return isoWeekday, 1
	case "W":
		return (f.day + 6) / 7, 1
	case "WW":
		return (dayOfYear + 6) / 7, 2
	case "IW":
		return int64(isoWeek), 2
	case "Q":
		return (f.month + 2) / 3, 1
	case "J":
		return f.Date + datetime.JulianEpoch, 1
	case "CC":
		if f.year <= 0 {
			return f.year/100 - 1, 2
		}
		return (f.year + 99) / 100, 2
	}
	return 0, -1
}

func (f *timeFields) appendName(output []byte, next *item) []byte {
	name, width, magnitude := "", 0, max(f.Offset, -f.Offset)
	switch next.keyword {
	case "AM", "PM", "A.M.", "P.M.":
		name = "AP"[f.Time/(12*datetime.Hour):][:1] + next.keyword[1:]
	case "AD", "BC", "A.D.", "B.C.":
		if name = "A.D."; f.year <= 0 {
			name = "B.C."
		}
		if len(next.keyword) == 2 {
			name = strings.ReplaceAll(name, ".", "")
		}
	case "MONTH":
		name, width = datetime.MonthNames[f.month-1], 9
	case "MON":
		name = datetime.MonthNames[f.month-1][:3]
	case "DAY":
		name, width = datetime.WeekdayNames[datetime.GetWeekday(f.Date)], 9
	case "DY":
		name = datetime.WeekdayNames[datetime.GetWeekday(f.Date)][:3]
	case "RM":
		name, width = [...]string{"I", "II", "III", "IV", "V", "VI", "VII", "VIII", "IX", "X", "XI", "XII"}[f.month-1], 4
	case "TZ":
		name = f.Abbreviation
	case "TZM":
		name = fmt.Sprintf("%02d", magnitude/60%60)
	case "TZH", "OF":
		if name = string(datetime.AppendOffset(nil, f.Offset)); next.keyword == "TZH" || magnitude%3600 == 0 {
			name = name[:len("+HH")]
		}
		if name = name[:min(len(name), len("+HH:MM"))]; next.isTrimmed && next.keyword == "OF" && name[1] == '0' {
			name = name[:1] + name[2:]
		}
	case "Y,YYY":
		output = fmt.Appendf(output, "%d,%03d", f.getDisplayedYear(f.year)/1000, f.getDisplayedYear(f.year)%1000)
		if next.ordinalSuffix != "" {
			output = appendOrdinalSuffix(output, output, next.ordinalSuffix)
		}
	}
	if output = append(output, applyCase(name, next.text)...); !next.isTrimmed {
		output = append(output, "         "[:max(width-len(name), 0)]...)
	}
	return output
}
