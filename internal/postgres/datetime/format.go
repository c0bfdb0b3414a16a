package datetime

import "strconv"

// AppendPadded appends a number that is not negative, with at least width digits.
func AppendPadded(output []byte, number int64, width int) []byte {
	for limit := int64(10); width > 1; limit, width = 10*limit, width-1 {
		if number < limit {
			output = append(output, '0')
		}
	}
	return strconv.AppendInt(output, number, 10)
}

func appendTwoDigits(output []byte, number int64) []byte {
	return append(output, byte('0'+number/10), byte('0'+number%10))
}

// appendFraction appends the microseconds of a second without trailing zeros.
func appendFraction(output []byte, microseconds int64) []byte {
	if microseconds == 0 {
		return output
	}
	output = append(output, '.')
	output = appendTwoDigits(appendTwoDigits(appendTwoDigits(output, microseconds/10000), microseconds/100%100), microseconds%100)
	for output[len(output)-1] == '0' {
		output = output[:len(output)-1]
	}
	return output
}

// AppendTime appends HH:MM:SS and any fraction. time may exceed a day.
func AppendTime(output []byte, time uint64) []byte {
	if time < 100*Hour {
		output = appendTwoDigits(output, int64(time/Hour))
	} else {
		output = strconv.AppendUint(output, time/Hour, 10)
	}
	output = appendTwoDigits(append(output, ':'), int64(time/Minute%60))
	return appendFraction(appendTwoDigits(append(output, ':'), int64(time/Second%60)), int64(time%Second))
}

// AppendOffset appends a sign and hours, and minutes and seconds as needed.
func AppendOffset(output []byte, offset int) []byte { return appendOffset(output, offset, false) }

func appendOffset(output []byte, offset int, needsMinutes bool) []byte {
	sign, seconds := byte('+'), int64(offset)
	if offset < 0 {
		sign, seconds = '-', -seconds
	}
	output = AppendPadded(append(output, sign), seconds/3600, 2)
	if needsMinutes || seconds%3600 != 0 {
		output = appendTwoDigits(append(output, ':'), seconds/60%60)
	}
	if seconds%60 != 0 {
		output = appendTwoDigits(append(output, ':'), seconds%60)
	}
	return output
}

// appendCalendarDate returns the era as a suffix for the whole value.
func appendCalendarDate(output []byte, date int64) (_ []byte, era string) {
	year, month, day := SplitDate(date)
	if year <= 0 {
		year, era = 1-year, " BC"
	}
	if year < 10000 {
		output = appendTwoDigits(appendTwoDigits(output, int64(year/100)), int64(year%100))
	} else {
		output = strconv.AppendInt(output, int64(year), 10)
	}
	return appendTwoDigits(append(appendTwoDigits(append(output, '-'), int64(month)), '-'), int64(day)), era
}

func appendInfinity(output []byte, isNegative bool) []byte {
	if isNegative {
		output = append(output, '-')
	}
	return append(output, "infinity"...)
}

// AppendDate appends the ISO format.
func AppendDate(output []byte, date int64) []byte {
	if !IsFiniteDate(date) {
		return appendInfinity(output, date < 0)
	}
	output, era := appendCalendarDate(output, date)
	return append(output, era...)
}

// TimestampFormat selects the variant of the ISO format of a timestamp.
type TimestampFormat struct {
	// HasZone means that the timestamp is shown in Zone, with its offset.
	HasZone bool
	Zone    *Zone
	// IsJSON selects the separator "T" and an offset with minutes.
	IsJSON bool
}

// AppendTimestamp appends timestamp in format f.
func (f TimestampFormat) AppendTimestamp(output []byte, timestamp int64) []byte {
	if !IsFiniteTimestamp(timestamp) {
		return appendInfinity(output, timestamp < 0)
	}
	offset, separator := f.Zone.GetOffset(timestamp), byte(' ')
	if f.IsJSON {
		separator = 'T'
	}
	date, time := SplitTimestamp(timestamp + int64(offset)*Second)
	output, era := appendCalendarDate(output, date)
	if output = AppendTime(append(output, separator), uint64(time)); f.HasZone {
		output = appendOffset(output, offset, f.IsJSON)
	}
	return append(output, era...)
}
