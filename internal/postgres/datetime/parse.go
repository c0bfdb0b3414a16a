package datetime

import (
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// DateOrder is the part of the setting DateStyle that orders the fields of an ambiguous date.
type DateOrder uint8

// The orders of month, day and year.
const (
	OrderMDY DateOrder = iota
	OrderDMY
	OrderYMD
)

// Parser converts the text formats of dates and times. It does not retain its input.
type Parser struct {
	Zone  *Zone
	Order DateOrder
	// Now is the timestamp with time zone that "now" and "today" refer to.
	Now int64
}

// moment is a parsed text.
type moment struct {
	date, time int64
	offset     int
	// hasOffset is false if the zone of the session applies.
	hasOffset bool
	// infinity is -1, 0 or 1.
	infinity int
}

func (p Parser) parseMoment(input, typeName string, isTimeOnly bool) (moment, error) {
	if m, isISO := parseISO(input); isISO && !isTimeOnly {
		return m, nil
	}
	var buffer [maxFieldCount]field
	fields, err := splitFields(buffer[:0], input)
	if err != nil {
		return moment{}, describeFailure(err, typeName, input)
	}
	d := decoder{Parser: p, isTimeOnly: isTimeOnly}
	m, err := d.decode(fields)
	if err != nil {
		return m, describeFailure(err, typeName, input)
	}
	return m, nil
}

// parseISO is the fast path for a valid YYYY-MM-DD[ HH:MM:SS[.FFFFFF][Z|+HH|+HH:MM]].
func parseISO(text string) (m moment, isValid bool) {
	isValid = true
	readPair := func(index int, separator byte, limit int) int {
		if index+1 >= len(text) || !isDigit(text[index]) || !isDigit(text[index+1]) || separator != 0 && text[index-1] != separator {
			isValid = false
			return 1
		}
		number := int(text[index]-'0')*10 + int(text[index+1]-'0')
		isValid = isValid && number <= limit
		return number
	}
	year, month, day := 100*readPair(0, 0, 99)+readPair(2, 0, 99), readPair(5, '-', 12), readPair(8, '-', 31)
	if !isValid || year == 0 || month == 0 || day == 0 || day > CountDays(year, month) {
		return m, false
	}
	if m.date = MakeDate(year, month, day); len(text) == len("YYYY-MM-DD") {
		return m, true
	}
	m.time = int64(readPair(11, 0, 23))*Hour + int64(readPair(14, ':', 59))*Minute + int64(readPair(17, ':', 59))*Second
	end := len("YYYY-MM-DD HH:MM:SS")
	if getByte(text, end) == '.' {
		for unit := int64(Second / 10); unit > 0 && isDigit(getByte(text, end+1)); unit /= 10 {
			end++
			m.time += unit * int64(text[end]-'0')
		}
		end++
	}
	switch sign := getByte(text, end); sign {
	case 'Z':
		m.hasOffset, end = true, end+1
	case '+', '-':
		m.offset, m.hasOffset, end = 3600*readPair(end+1, 0, 15), true, end+3
		if end < len(text) {
			m.offset, end = m.offset+60*readPair(end+1, ':', 59), end+3
		}
		if sign == '-' {
			m.offset = -m.offset
		}
	}
	return m, isValid && end == len(text) && (text[10] == ' ' || text[10] == 'T')
}

func newInputRangeError(typeName, input string) error {
	return query.NewSQLError(sqlstate.DatetimeFieldOverflow, `%s out of range: "%s"`, typeName, input)
}

// ParseDate ignores a time and a zone.
func (p Parser) ParseDate(input string) (int64, error) {
	m, err := p.parseMoment(input, "date", false)
	if err != nil || m.infinity != 0 {
		return [...]int64{MinDate, 0, MaxDate}[m.infinity+1], err
	}
	if _, err := CheckDate(m.date); err != nil {
		return 0, newInputRangeError("date", input)
	}
	return m.date, nil
}

// ParseTimestamp returns a timestamp with time zone if hasZone is set. Otherwise it ignores a zone in the input.
func (p Parser) ParseTimestamp(input string, hasZone bool) (int64, error) {
	typeName := "timestamp"
	if hasZone {
		typeName = "timestamp with time zone"
	}
	m, err := p.parseMoment(input, typeName, false)
	switch {
	case err != nil || m.infinity != 0:
		return [...]int64{MinTimestamp, 0, MaxTimestamp}[m.infinity+1], err
	case !hasZone:
		m.offset = 0
	case !m.hasOffset:
		m.offset = p.Zone.FindLocalOffset(m.date, m.time)
	}
	timestamp, err := JoinTimestamp(m.date, m.time-int64(m.offset)*Second)
	if err != nil {
		return 0, newInputRangeError("timestamp", input)
	}
	return timestamp, nil
}

// ParseTime returns a time of day with its offset. typeName is for an error.
func (p Parser) ParseTime(input, typeName string) (time int64, offset int, _ error) {
	m, err := p.parseMoment(input, typeName, true)
	if err == nil && !m.hasOffset {
		m.offset = p.Zone.FindLocalOffset(m.date, m.time)
	}
	return m.time, m.offset, err
}
