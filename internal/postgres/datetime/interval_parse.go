package datetime

import (
	"errors"
	"math"
	"slices"
	"strconv"
	"strings"

	"quorate/internal/postgres/numeric"
)

// IntervalSyntax holds what decides the meaning of an ambiguous interval.
type IntervalSyntax struct {
	// FirstUnit and LastUnit are those of a qualifier such as DAY TO HOUR, or UnitNone.
	FirstUnit, LastUnit Unit
	Style               IntervalStyle
}

// ParseInterval converts PostgreSQL's own format, that of the SQL standard, or that of ISO 8601.
func (s IntervalSyntax) ParseInterval(input string) (Interval, error) {
	var buffer [maxFieldCount]field
	var sum intervalSum
	fields, err := splitFields(buffer[:0], input)
	if err == nil && len(fields) == 1 && strings.TrimLeft(fields[0].text, "+-") == "infinity" {
		return NewInfiniteInterval(-strings.Count(fields[0].text, "-")), nil
	}
	if err == nil {
		err = sum.addFields(fields, s)
	}
	if errors.Is(err, errSyntax) {
		sum = intervalSum{}
		err = sum.addISO(input)
	}
	if err == nil && sum.hasOverflowed {
		err = errFieldOverflow
	}
	if err != nil {
		return Interval{}, describeFailure(err, "interval", input)
	}
	return Interval{12*sum.years + sum.months, sum.days, sum.microseconds}.Check(false)
}

type intervalSum struct {
	years, months, days, microseconds int64
	hasOverflowed                     bool
}

func (s *intervalSum) addProduct(total *int64, count, unit int64) {
	product, hasOverflowed := numeric.MultiplyChecked(count, unit)
	sum, hasSumOverflowed := numeric.AddChecked(*total, product)
	*total, s.hasOverflowed = sum, s.hasOverflowed || hasOverflowed || hasSumOverflowed || total != &s.microseconds && !fitsInt32(sum)
}

// add adds count + fraction of unit. A fraction of a year is rounded to months, and any other to microseconds.
func (s *intervalSum) add(unit Unit, count int64, fraction float64) {
	length := unit.GetLength()
	switch {
	case unit >= UnitYear:
		s.addProduct(&s.years, count, length.Months/12)
		s.addProduct(&s.months, int64(math.RoundToEven(fraction*float64(length.Months/12)*12)), 1)
		return
	case unit >= UnitDay:
		s.addProduct(&s.months, count, length.Months)
		s.addProduct(&s.days, count, length.Days)
		var days float64
		days, fraction = math.Modf(fraction * float64(length.Months*DaysPerMonth+length.Days))
		s.addProduct(&s.days, int64(days), 1)
		count, length.Microseconds = 0, Day
	}
	s.addProduct(&s.microseconds, count, length.Microseconds)
	whole, rest := math.Modf(fraction * float64(length.Microseconds))
	s.addProduct(&s.microseconds, int64(whole+math.RoundToEven(rest)), 1)
}

// addFields reads from right to left, because a unit follows its number.
func (s *intervalSum) addFields(fields []field, syntax IntervalSyntax) error {
	const clockUnits = 1<<UnitHour | 1<<UnitMinute | 1<<UnitSecond | 1<<UnitMillisecond | 1<<UnitMicrosecond
	isAgo := len(fields) > 0 && fields[len(fields)-1].text == "ago"
	if isAgo {
		fields = fields[:len(fields)-1]
	}
	if isAgo && len(fields) > 0 && fields[len(fields)-1].kind != fieldWord && !strings.Contains(fields[len(fields)-1].text, ":") ||
		slices.ContainsFunc(fields, func(f field) bool {
			return f.text == "on" || f.text == "at" || f.text == "quarter" && len(fields) > 1 && fields[0].kind == fieldClock
		}) {
		return newAmbiguityError()
	}
	// In the standard's style, a leading minus sign applies to all fields unless another has a sign.
	negatesAll := syntax.Style == IntervalSQLStandard && len(fields) > 0 && fields[0].text[0] == '-' &&
		!slices.ContainsFunc(fields[1:], func(f field) bool { return f.kind == fieldSigned })
	unit, needsNumber, seenUnits := max(syntax.LastUnit, UnitSecond), false, 0
	for _, f := range slices.Backward(fields) {
		text, units := f.text, 0
		if negatesAll && text[0] != '-' && f.kind != fieldWord {
			text = "-" + text
		}
		switch {
		case f.kind == fieldWord:
			if unit = FindUnit(text); needsNumber || unit == UnitNone || unit == UnitQuarter || unit > UnitMillennium {
				return errSyntax
			}
		case strings.Contains(text, ":") && f.kind != fieldCompound:
			if err := s.addClock(text, syntax.FirstUnit == UnitMinute && syntax.LastUnit == UnitSecond); err != nil {
				return err
			}
			unit, units = UnitDay, clockUnits
		default:
			count, fraction, isYearMonth, err := parseIntervalNumber(text)
			if err != nil {
				return err
			}
			if isYearMonth {
				unit = UnitMonth
			}
			s.add(unit, count, fraction)
			if units = 1 << unit; unit == UnitSecond && fraction != 0 {
				units |= 1<<UnitMillisecond | 1<<UnitMicrosecond
			} else if unit == UnitHour {
				unit = UnitDay
			}
		}
		if s.hasOverflowed {
			return errFieldOverflow
		}
		if seenUnits&units != 0 {
			return errSyntax
		}
		seenUnits, needsNumber = seenUnits|units, f.kind == fieldWord
	}
	if seenUnits == 0 || needsNumber {
		return errSyntax
	}
	if isAgo {
		for _, total := range [...]*int64{&s.years, &s.months, &s.days, &s.microseconds} {
			count := *total
			*total = 0
			s.addProduct(total, count, -1)
		}
	}
	return nil
}

func (s *intervalSum) addClock(text string, lacksHours bool) error {
	c, err := parseClock(strings.TrimLeft(text, "+-"), lacksHours)
	if err != nil && !isDigit(text[0]) {
		return errSyntax
	}
	sign := int64(1)
	if text[0] == '-' {
		sign = -1
	}
	s.microseconds = 0
	s.addProduct(&s.microseconds, sign*c.hour, Hour)
	s.addProduct(&s.microseconds, sign, clock{0, c.minute, c.second, c.microsecond}.getMicroseconds())
	s.hasOverflowed = s.hasOverflowed || s.microseconds == math.MinInt64
	return err
}

// parseIntervalNumber converts a decimal number, or YEARS-MONTHS to a count of months.
func parseIntervalNumber(text string) (count int64, fraction float64, isYearMonth bool, err error) {
	count, rest, err := cutInteger(text, 64)
	if err != nil {
		return 0, 0, false, err
	}
	sign := int64(1)
	if text[0] == '-' {
		sign = -1
	}
	if getByte(rest, 0) != '-' {
		fraction, err = parseFraction(rest)
		return count, float64(sign) * fraction, false, err
	}
	if rest == text { // The sign of the standard's style precedes a fraction.
		fraction, err = parseFraction(rest[1:])
		return 0, -fraction, false, err
	}
	months, rest, err := cutInteger(rest[1:], 32)
	switch {
	case err != nil || months < 0 || months > 11 || !fitsInt32(count):
		return 0, 0, false, errFieldOverflow
	case rest != "":
		return 0, 0, false, errSyntax
	}
	return 12*count + sign*months, 0, true, nil
}

// addISO reads the format with designators, such as P1Y2MT3H, or the alternative one, such as P0001-02-03T04:05:06.
func (s *intervalSum) addISO(text string) error {
	if len(text) < 2 || text[0] != 'P' {
		return errSyntax
	}
	date, time, _ := strings.Cut(text[1:], "T")
	if err := s.addISOPart(date, "YMDW", '-', 8, []Unit{UnitYear, UnitMonth, UnitDay, UnitWeek}); err != nil {
		return err
	}
	return s.addISOPart(time, "HMS", ':', 6, []Unit{UnitHour, UnitMinute, UnitSecond})
}

func (s *intervalSum) addISOPart(text, designators string, separator byte, basicWidth int, units []Unit) error {
	hasDesignators := strings.ContainsAny(text, designators)
	for index := 0; text != ""; index++ {
		end := skipClass(text, len(text)-len(strings.TrimPrefix(text, "-")), ".")
		if getByte(text, end)|0x20 == 'e' {
			end = skipClass(text, min(end+2, len(text)), "")
		}
		number, err := strconv.ParseFloat(text[:end], 64)
		if err != nil {
			return errSyntax
		}
		if math.Abs(number) > 1e15 {
			return errFieldOverflow
		}
		whole, fraction := math.Modf(number)
		count, next := int64(whole), getByte(text, end)
		switch designatorIndex := strings.IndexByte(designators, next); {
		case designatorIndex >= 0:
			s.add(units[designatorIndex], count, fraction)
		case hasDesignators || index > 2 || next != 0 && (next != separator || index == 2 || end+1 == len(text)):
			return errSyntax
		case index == 0 && next == 0 && skipClass(strings.TrimPrefix(text, "-"), 0, "") == basicWidth:
			s.add(units[0], count/10000, 0)
			s.add(units[1], count/100%100, 0)
			if s.add(units[2], count%100, 0); separator == '-' {
				s.add(UnitDay, 0, fraction)
			} else {
				s.add(UnitMicrosecond, 0, fraction)
			}
		default:
			s.add(units[index], count, fraction)
		}
		text = text[min(end+1, len(text)):]
	}
	return nil
}
