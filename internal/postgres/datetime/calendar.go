// Package datetime implements PostgreSQL's dates, times, timestamps, intervals and time zones.
//
// A date counts days from 2000-01-01 in the proleptic Gregorian calendar. A timestamp counts microseconds from that
// midnight, in UTC if it has a time zone. A time counts microseconds from midnight. Year 0 is 1 BC, and an offset is in
// seconds east of UTC.
package datetime

import (
	"math"

	"quorate/internal/postgres/numeric"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// Durations in microseconds.
const (
	Second = 1_000_000
	Minute = 60 * Second
	Hour   = 60 * Minute
	Day    = 24 * Hour
)

// The infinities.
const (
	MinTimestamp, MaxTimestamp = math.MinInt64, math.MaxInt64
	MinDate, MaxDate           = math.MinInt32, math.MaxInt32
)

const (
	// JulianEpoch is the Julian day of 2000-01-01. Finite values start at Julian day 0.
	JulianEpoch = 2451545
	// UnixEpoch is the timestamp of 1970-01-01.
	UnixEpoch = -10957 * Day

	firstDate, endDate           = -JulianEpoch, 2147483494 - JulianEpoch
	firstTimestamp, endTimestamp = firstDate * Day, 106751983 * Day
	daysPer400Years              = 146097
	// marchOffset is the count of days from 0000-03-01 to 2000-01-01.
	marchOffset = 730425
)

// MonthNames starts with January, and WeekdayNames with Sunday.
var (
	MonthNames   = [...]string{"January", "February", "March", "April", "May", "June", "July", "August", "September", "October", "November", "December"}
	WeekdayNames = [...]string{"Sunday", "Monday", "Tuesday", "Wednesday", "Thursday", "Friday", "Saturday"}
)

// IsFiniteTimestamp reports whether timestamp is not an infinity.
func IsFiniteTimestamp(timestamp int64) bool {
	return timestamp != MinTimestamp && timestamp != MaxTimestamp
}

// IsFiniteDate reports whether date is not an infinity.
func IsFiniteDate(date int64) bool { return date != MinDate && date != MaxDate }

// NewRangeError returns the error of a result that the named type cannot hold.
func NewRangeError(typeName string) error {
	return query.NewSQLError(sqlstate.DatetimeFieldOverflow, "%s out of range", typeName)
}

// CheckDate refuses a date outside the finite range.
func CheckDate(date int64) (int64, error) {
	if date < firstDate || date >= endDate {
		return 0, NewRangeError("date")
	}
	return date, nil
}

// CheckTimestamp refuses a timestamp outside the finite range.
func CheckTimestamp(timestamp int64) (int64, error) {
	if timestamp < firstTimestamp || timestamp >= endTimestamp {
		return 0, NewRangeError("timestamp")
	}
	return timestamp, nil
}

// MakeDate returns the date of a day of a month from 1 to 12.
func MakeDate(year, month, day int) int64 {
	if month <= 2 { // Years start in March, so that the leap day is last.
		year, month = year-1, month+12
	}
	era, yearOfEra := numeric.DivideFloor(int64(year), 400)
	return era*daysPer400Years + 365*yearOfEra + yearOfEra/4 - yearOfEra/100 + int64((153*(month-3)+2)/5+day-1) - marchOffset
}

// SplitDate is the inverse of MakeDate.
func SplitDate(date int64) (year, month, day int) {
	era, dayOfEra := numeric.DivideFloor(date+marchOffset, daysPer400Years)
	yearOfEra := (dayOfEra - dayOfEra/1460 + dayOfEra/36524 - dayOfEra/(daysPer400Years-1)) / 365
	dayOfYear := int(dayOfEra - 365*yearOfEra - yearOfEra/4 + yearOfEra/100)
	monthIndex := (5*dayOfYear + 2) / 153
	year, month, day = int(400*era+yearOfEra), monthIndex+3, dayOfYear-(153*monthIndex+2)/5+1
	if month > 12 {
		return year + 1, month - 12, day
	}
	return year, month, day
}

// CountDays returns the length of a month from 1 to 12.
func CountDays(year, month int) int {
	if month == 2 && year%4 == 0 && (year%100 != 0 || year%400 == 0) {
		return 29
	}
	return [...]int{31, 28, 31, 30, 31, 30, 31, 31, 30, 31, 30, 31}[month-1]
}

// SplitTimestamp returns the date and time of a finite timestamp.
func SplitTimestamp(timestamp int64) (date, time int64) { return numeric.DivideFloor(timestamp, Day) }

// JoinTimestamp returns the timestamp of a date and a time. The time may exceed a day in either direction.
func JoinTimestamp(date, time int64) (int64, error) {
	midnight, hasOverflowed := numeric.MultiplyChecked(date, Day)
	timestamp, hasSumOverflowed := numeric.AddChecked(midnight, time)
	if hasOverflowed || hasSumOverflowed {
		return 0, NewRangeError("timestamp")
	}
	return CheckTimestamp(timestamp)
}

// GetWeekday returns 0 for a Sunday, up to 6 for a Saturday.
func GetWeekday(date int64) int {
	_, weekday := numeric.DivideFloor(date+6, 7)
	return int(weekday)
}

// FindMonday returns the start of the ISO week of date.
func FindMonday(date int64) int64 { return date - int64(GetWeekday(date-1)) }

// GetISOWeek returns the year and week of ISO 8601, in which a week belongs to the year of its Thursday.
func GetISOWeek(date int64) (year, week int) {
	thursday := FindMonday(date) + 3
	year, _, _ = SplitDate(thursday)
	return year, int(thursday-MakeDate(year, 1, 1))/7 + 1
}

// RoundMicroseconds rounds half away from zero, to digitCount digits of a second.
func RoundMicroseconds(microseconds int64, digitCount int) int64 {
	unit := [...]int64{Second, 100_000, 10_000, 1000, 100, 10, 1}[min(digitCount, 6)]
	if microseconds < 0 {
		return (microseconds - unit/2) / unit * unit
	}
	return (microseconds + unit/2) / unit * unit
}

// offsetRadix exceeds twice the greatest offset.
const offsetRadix = 1 << 17

// EncodeZonedTime returns the stored form of a time with time zone, which sorts by UTC and then by descending offset.
func EncodeZonedTime(time int64, offset int) int64 {
	return (time-int64(offset)*Second)*offsetRadix + offsetRadix/2 - int64(offset)
}

// DecodeZonedTime is the inverse of EncodeZonedTime.
func DecodeZonedTime(encoded int64) (time int64, offset int) {
	universal, remainder := numeric.DivideFloor(encoded, offsetRadix)
	return universal + (offsetRadix/2-remainder)*Second, int(offsetRadix/2 - remainder)
}
