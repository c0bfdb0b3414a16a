package datetime

import "strconv"

// IntervalStyle is the setting of that name.
type IntervalStyle uint8

// The output formats of an interval.
const (
	IntervalPostgres IntervalStyle = iota
	IntervalISO8601
	IntervalSQLStandard
	IntervalPostgresVerbose
)

func getMagnitude(number int64) uint64 {
	if number < 0 {
		return -uint64(number)
	}
	return uint64(number)
}

// getFields returns years, months, days, hours, minutes, and the microseconds of the last minute.
func (i Interval) getFields() [6]int64 {
	return [...]int64{i.Months / 12, i.Months % 12, i.Days, i.Microseconds / Hour, i.Microseconds / Minute % 60, i.Microseconds % Minute}
}

const secondsIndex = 5

// appendField appends the element of getFields with the given index.
func appendField(output []byte, index int, number int64) []byte {
	if index != secondsIndex {
		return strconv.AppendInt(output, number, 10)
	}
	if number < 0 {
		output, number = append(output, '-'), -number
	}
	return appendFraction(strconv.AppendInt(output, number/Second, 10), number%Second)
}

var unitLabels = [...]string{" year", " mon", " day", " hour", " min", " sec"}

// AppendText appends i in the given style.
func (i Interval) AppendText(output []byte, style IntervalStyle) []byte {
	switch {
	case !i.IsFinite():
		return appendInfinity(output, i == MinInterval)
	case i == Interval{}:
		return append(output, [...]string{"00:00:00", "PT0S", "0", "@ 0"}[style]...)
	case style == IntervalISO8601:
		return i.appendISO(output)
	case style == IntervalSQLStandard:
		return i.appendStandard(output)
	case style == IntervalPostgresVerbose:
		return i.appendVerbose(output)
	}
	start, followsNegative, fields := len(output), false, i.getFields()
	for index, number := range [...]int64{fields[0], fields[1], fields[2], i.Microseconds} {
		if number == 0 {
			continue
		}
		if len(output) > start {
			output = append(output, ' ')
		}
		if number < 0 {
			output = append(output, '-')
		} else if followsNegative {
			output = append(output, '+')
		}
		if followsNegative = number < 0; index == 3 {
			return AppendTime(output, getMagnitude(number))
		}
		if output = append(strconv.AppendUint(output, getMagnitude(number), 10), unitLabels[index]...); number != 1 {
			output = append(output, 's')
		}
	}
	return output
}

func (i Interval) appendISO(output []byte) []byte {
	output = append(output, 'P')
	for index, number := range i.getFields() {
		if index == 3 && i.Microseconds != 0 {
			output = append(output, 'T')
		}
		if number != 0 {
			output = append(appendField(output, index, number), "YMDHMS"[index])
		}
	}
	return output
}

func (i Interval) appendVerbose(output []byte) []byte {
	output = append(output, '@')
	var sign int64 // That of the first field, which "ago" expresses.
	for index, number := range i.getFields() {
		if number == 0 {
			continue
		}
		if sign == 0 {
			sign = number>>63 | 1
		}
		number *= sign
		output = append(appendField(append(output, ' '), index, number), unitLabels[index]...)
		if index == secondsIndex && getMagnitude(number) != Second || index != secondsIndex && number != 1 {
			output = append(output, 's')
		}
	}
	if sign < 0 {
		output = append(output, " ago"...)
	}
	return output
}

func (i Interval) appendStandard(output []byte) []byte {
	isNegative := min(i.Months, i.Days, i.Microseconds) < 0
	// A value that the standard cannot express has a sign on each of its three parts.
	isMixed := isNegative && max(i.Months, i.Days, i.Microseconds) > 0 || i.Months != 0 && (i.Days != 0 || i.Microseconds != 0)
	appendSign := func(number int64) {
		if isMixed {
			output = append(output, "+-"[-(number>>63)])
		}
	}
	if isNegative && !isMixed {
		output = append(output, '-')
	}
	if isMixed || i.Months != 0 {
		appendSign(i.Months)
		output = strconv.AppendUint(append(strconv.AppendUint(output, getMagnitude(i.Months)/12, 10), '-'), getMagnitude(i.Months)%12, 10)
		if !isMixed {
			return output
		}
		output = append(output, ' ')
	}
	if isMixed || i.Days != 0 {
		appendSign(i.Days)
		output = append(strconv.AppendUint(output, getMagnitude(i.Days), 10), ' ')
	}
	appendSign(i.Microseconds)
	clock := AppendTime(nil, getMagnitude(i.Microseconds))
	if clock[0] == '0' {
		clock = clock[1:]
	}
	return append(output, clock...)
}
