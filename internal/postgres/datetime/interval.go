package datetime

import (
	"cmp"
	"encoding/binary"
	"math"
	"math/bits"

	"quorate/internal/postgres/numeric"
)

// DaysPerMonth is the length of a month wherever an interval needs one.
const DaysPerMonth = 30

// Interval is a duration in three independent units. Months and Days of a valid one fit in 32 bits.
type Interval struct {
	Months, Days, Microseconds int64
}

// The infinities.
var (
	MinInterval = Interval{math.MinInt32, math.MinInt32, math.MinInt64}
	MaxInterval = Interval{math.MaxInt32, math.MaxInt32, math.MaxInt64}
)

// NewInfiniteInterval returns the infinity with the given sign.
func NewInfiniteInterval(sign int) Interval {
	if sign < 0 {
		return MinInterval
	}
	return MaxInterval
}

// IsFinite reports whether i is not an infinity.
func (i Interval) IsFinite() bool { return i != MinInterval && i != MaxInterval }

func fitsInt32(number int64) bool { return number == int64(int32(number)) }

// Check refuses a computed interval that is out of range.
func (i Interval) Check(hasOverflowed bool) (Interval, error) {
	if hasOverflowed || !fitsInt32(i.Months) || !fitsInt32(i.Days) || !i.IsFinite() {
		return Interval{}, NewRangeError("interval")
	}
	return i, nil
}

// AppendEncoded appends the stored encoding: months, days and microseconds as zigzag varints.
func (i Interval) AppendEncoded(output []byte) []byte {
	return binary.AppendVarint(binary.AppendVarint(binary.AppendVarint(output, i.Months), i.Days), i.Microseconds)
}

// DecodeInterval is the inverse of AppendEncoded. Malformed input gives an arbitrary interval.
func DecodeInterval(encoded []byte) Interval {
	var fields [3]int64
	for index := range fields {
		var size int
		fields[index], size = binary.Varint(encoded)
		encoded = encoded[max(size, 0):]
	}
	return Interval{int64(int32(fields[0])), int64(int32(fields[1])), fields[2]}
}

// getSpan returns the microseconds of i in 128 bits.
func (i Interval) getSpan() (high int64, low uint64) {
	high, low = numeric.MultiplyWide(i.Months*DaysPerMonth+i.Days, Day)
	low, carry := bits.Add64(low, uint64(i.Microseconds), 0)
	return high + i.Microseconds>>63 + int64(carry), low
}

// Compare orders intervals by their length, with months of 30 days and days of 24 hours.
func (i Interval) Compare(other Interval) int {
	high, low := i.getSpan()
	otherHigh, otherLow := other.getSpan()
	return cmp.Or(cmp.Compare(high, otherHigh), cmp.Compare(low, otherLow))
}

// Sign returns -1, 0 or 1.
func (i Interval) Sign() int { return i.Compare(Interval{}) }

// Negate returns -i.
func (i Interval) Negate() (Interval, error) { return Interval{}.Subtract(i) }

// Add returns i + other.
func (i Interval) Add(other Interval) (Interval, error) {
	return i.combine(other, 1, numeric.AddChecked)
}

// Subtract returns i - other.
func (i Interval) Subtract(other Interval) (Interval, error) {
	return i.combine(other, -1, numeric.SubtractChecked)
}

func (i Interval) combine(other Interval, sign int, combine func(left, right int64) (int64, bool)) (Interval, error) {
	switch {
	case other.IsFinite() && !i.IsFinite():
		return i, nil
	case !other.IsFinite() && (i.IsFinite() || i.Sign() == sign*other.Sign()):
		return NewInfiniteInterval(sign * other.Sign()), nil
	}
	microseconds, hasOverflowed := combine(i.Microseconds, other.Microseconds)
	return Interval{i.Months + int64(sign)*other.Months, i.Days + int64(sign)*other.Days, microseconds}.Check(hasOverflowed || !i.IsFinite())
}

// Multiply returns i * factor. Fractions of months and days move to the smaller units.
func (i Interval) Multiply(factor float64) (Interval, error) {
	sign := i.Sign() * cmp.Compare(factor, 0)
	if math.IsNaN(factor) || !i.IsFinite() || math.IsInf(factor, 0) {
		return NewInfiniteInterval(sign).checkInfinite(sign == 0 || math.IsNaN(factor))
	}
	return cascade(float64(i.Months)*factor, float64(i.Days)*factor, float64(i.Microseconds)*factor)
}

// Divide returns i / divisor.
func (i Interval) Divide(divisor float64) (Interval, error) {
	switch {
	case divisor == 0:
		return i, numeric.NewDivisionByZeroError()
	case math.IsNaN(divisor) || !i.IsFinite():
		return NewInfiniteInterval(i.Sign() * cmp.Compare(divisor, 0)).checkInfinite(math.IsNaN(divisor) || math.IsInf(divisor, 0))
	}
	return cascade(float64(i.Months)/divisor, float64(i.Days)/divisor, float64(i.Microseconds)/divisor)
}

func (i Interval) checkInfinite(isUndefined bool) (Interval, error) {
	if isUndefined {
		return i, NewRangeError("interval")
	}
	return i, nil
}

// cascade moves the fractions of months and days down. The conversions to float64 keep the compiler from fusing
// operations, which would give other results on other processors.
func cascade(months, days, microseconds float64) (Interval, error) {
	const secondsPerDay = Day / Second
	if !(math.Abs(months) <= 1<<31 && math.Abs(days) <= 1<<31) {
		return Interval{}, NewRangeError("interval")
	}
	round := func(number float64) float64 { return math.RoundToEven(number*Second) / Second }
	months, days, microseconds = float64(months), float64(days), float64(microseconds)
	extraDays := round((months - math.Trunc(months)) * DaysPerMonth)
	seconds := round((days - math.Trunc(days) + extraDays - math.Trunc(extraDays)) * secondsPerDay)
	carriedDays := math.Trunc(seconds / secondsPerDay)
	microseconds = math.RoundToEven(microseconds + float64((seconds-float64(carriedDays*secondsPerDay))*Second))
	return Interval{int64(months), int64(days) + int64(carriedDays) + int64(extraDays), int64(microseconds)}.Check(!(microseconds >= -(1<<63) && microseconds < 1<<63))
}

// balance makes the signs of two units equal, where major is worth radix of minor.
func balance(major, minor, radix int64) (int64, int64) {
	switch {
	case major > 0 && minor < 0:
		return major - 1, minor + radix
	case major < 0 && minor > 0:
		return major + 1, minor - radix
	}
	return major, minor
}

// JustifyHours implements justify_hours for a finite interval.
func (i Interval) JustifyHours() (Interval, error) {
	days := i.Days + i.Microseconds/Day
	i.Days, i.Microseconds = balance(days, i.Microseconds%Day, Day)
	return i.Check(!fitsInt32(days))
}

// JustifyDays implements justify_days for a finite interval.
func (i Interval) JustifyDays() (Interval, error) {
	months := i.Months + i.Days/DaysPerMonth
	i.Months, i.Days = balance(months, i.Days%DaysPerMonth, DaysPerMonth)
	return i.Check(!fitsInt32(months))
}

// Justify implements justify_interval for a finite interval.
func (i Interval) Justify() (Interval, error) {
	days, microseconds := balance(i.Months*DaysPerMonth+i.Days+i.Microseconds/Day, i.Microseconds%Day, Day)
	return Interval{days / DaysPerMonth, days % DaysPerMonth, microseconds}.Check(false)
}

// AddToTimestamp adds months, then days, in the local time of zone, and then microseconds. A timestamp without time
// zone takes a nil zone.
func (i Interval) AddToTimestamp(timestamp int64, zone *Zone) (_ int64, err error) {
	if !i.IsFinite() {
		if timestamp == ^i.Microseconds { // They are opposite infinities.
			return 0, NewRangeError("timestamp")
		}
		return i.Microseconds, nil
	}
	if !IsFiniteTimestamp(timestamp) {
		return timestamp, nil
	}
	if i.Months != 0 {
		date, time := zone.SplitLocal(timestamp)
		year, month, day := SplitDate(date)
		years, monthIndex := numeric.DivideFloor(int64(month-1)+i.Months, 12)
		year, month = year+int(years), int(monthIndex)+1
		if timestamp, err = zone.JoinLocal(MakeDate(year, month, min(day, CountDays(year, month))), time); err != nil {
			return 0, err
		}
	}
	if i.Days != 0 {
		date, time := zone.SplitLocal(timestamp)
		if timestamp, err = zone.JoinLocal(date+i.Days, time); err != nil {
			return 0, err
		}
	}
	timestamp, hasOverflowed := numeric.AddChecked(timestamp, i.Microseconds)
	if hasOverflowed {
		return 0, NewRangeError("timestamp")
	}
	return CheckTimestamp(timestamp)
}

// SubtractTimestamps returns left - right in days and microseconds.
func SubtractTimestamps(left, right int64) (Interval, error) {
	if !IsFiniteTimestamp(left) || !IsFiniteTimestamp(right) {
		return NewInfiniteInterval(cmp.Compare(left, right)).checkInfinite(left == right)
	}
	difference, hasOverflowed := numeric.SubtractChecked(left, right)
	return Interval{Days: difference / Day, Microseconds: difference % Day}.Check(hasOverflowed)
}

// ComputeAge implements age, which subtracts the fields of two local times.
func ComputeAge(left, right int64, zone *Zone) (Interval, error) {
	if !IsFiniteTimestamp(left) || !IsFiniteTimestamp(right) {
		return SubtractTimestamps(left, right)
	}
	laterDate, laterTime := zone.SplitLocal(max(left, right))
	earlierDate, earlierTime := zone.SplitLocal(min(left, right))
	laterYear, laterMonth, laterDay := SplitDate(laterDate)
	year, month, day := SplitDate(earlierDate)
	age := Interval{int64(12*(laterYear-year) + laterMonth - month), int64(laterDay - day), laterTime - earlierTime}
	if age.Microseconds < 0 {
		age.Days, age.Microseconds = age.Days-1, age.Microseconds+Day
	}
	for age.Days < 0 {
		age.Months, age.Days = age.Months-1, age.Days+int64(CountDays(year, month))
	}
	if left < right {
		return age.Negate()
	}
	return age, nil
}

// Truncate clears everything below unit, which is a duration other than a week, in a finite interval.
func (i Interval) Truncate(unit Unit) Interval {
	switch length := unit.GetLength(); {
	case length.Months != 0:
		return Interval{Months: i.Months - i.Months%length.Months}
	case length.Days != 0:
		i.Microseconds = 0
	default:
		i.Microseconds -= i.Microseconds % length.Microseconds
	}
	return i
}
