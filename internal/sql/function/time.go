package function

import (
	"strings"
	"time"

	"github.com/shopspring/decimal"

	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
	"quorate/internal/sql/types"
)

// readInstant reads a date or either kind of timestamp.
var readInstant = types.Timestamp.ReadTime

var timeFunctions = map[string]Scalar{
	"date_add":           newBinary(types.Date.ReadTime, readInteger, addDays),
	"date_subtract":      newBinary(types.Date.ReadTime, readInteger, func(date time.Time, count int64) (query.Value, error) { return addDays(date, -count) }),
	"timestamp_add":      newTimestampShift(1),
	"timestamp_subtract": newTimestampShift(-1),
	"interval_add":       newDurationSum(1),
	"interval_subtract":  newDurationSum(-1),
	"interval_multiply": newBinary(types.ReadDuration, readInteger, func(duration types.Duration, factor int64) (query.Value, error) {
		product, err := types.Duration{}.AddMultiple(duration, factor)
		return product.ToValue(), err
	}),
	"date_difference": newBinary(types.Date.ReadTime, types.Date.ReadTime, func(left, right time.Time) (query.Value, error) {
		return query.NewInteger(subtractInstants(left, right).Days), nil
	}),
	"timestamp_difference": newDifference(readInstant),
	"time_difference":      newDifference(types.Time.ReadTime),
	"timestamp_trunc":      newBinary(readFieldName, readInstant, truncateInstant),
	"timestamp_extract":    newBinary(readFieldName, readInstant, extractFromInstant),
	"date_extract":         newBinary(readFieldName, types.Date.ReadTime, extractFromDate),
	"interval_extract":     newBinary(readFieldName, types.ReadDuration, extractFromDuration),
}

func addDays(date time.Time, dayCount int64) (query.Value, error) {
	if dayCount != int64(int32(dayCount)) {
		return query.Value{}, types.ErrYearOutOfRange
	}
	return types.Date.NewTime(date.AddDate(0, 0, int(dayCount)))
}

// newTimestampShift adds months first, and stays within the month that this reaches.
func newTimestampShift(sign int64) Scalar {
	return newBinary(readInstant, types.ReadDuration, func(instant time.Time, duration types.Duration) (query.Value, error) {
		shifted := instant.AddDate(0, int(sign*duration.Months), 0)
		if shifted.Day() != instant.Day() {
			shifted = shifted.AddDate(0, 0, -shifted.Day())
		}
		duration.Months = 0
		return types.Timestamp.NewTime(time.UnixMicro(shifted.UnixMicro() + sign*duration.GetTotalMicroseconds()).UTC())
	})
}

func newDurationSum(sign int64) Scalar {
	return newBinary(types.ReadDuration, types.ReadDuration, func(left, right types.Duration) (query.Value, error) {
		sum, err := left.AddMultiple(right, sign)
		return sum.ToValue(), err
	})
}

func subtractInstants(left, right time.Time) types.Duration {
	microseconds := left.UnixMicro() - right.UnixMicro()
	return types.Duration{Days: microseconds / types.MicrosecondsPerDay, Microseconds: microseconds % types.MicrosecondsPerDay}
}

func newDifference(read reader[time.Time]) Scalar {
	return newBinary(read, read, func(left, right time.Time) (query.Value, error) { return subtractInstants(left, right).ToValue(), nil })
}

// readFieldName returns the name in lower case and in the singular.
func readFieldName(value query.Value) (string, error) {
	return strings.TrimSuffix(strings.ToLower(string(value.Bytes())), "s"), nil
}

func newFieldError(field string, kind types.Kind) error {
	return sqlstate.NewError(sqlstate.FeatureNotSupported, "unit %.64q is not supported for type %s", field, kind)
}

var fixedUnits = map[string]time.Duration{
	"microsecond": time.Microsecond, "millisecond": time.Millisecond, "second": time.Second, "minute": time.Minute,
	"hour": time.Hour, "day": 24 * time.Hour, "week": 7 * 24 * time.Hour, // The zero time.Time is a Monday.
}

var monthsByUnit = map[string]time.Month{"month": 1, "quarter": 3, "year": 12}

func truncateInstant(field string, instant time.Time) (query.Value, error) {
	if unit, found := fixedUnits[field]; found {
		return types.Timestamp.NewTime(instant.Truncate(unit))
	}
	if monthCount, found := monthsByUnit[field]; found {
		return types.Timestamp.NewTime(time.Date(instant.Year(), instant.Month()-(instant.Month()-1)%monthCount, 1, 0, 0, 0, 0, time.UTC))
	}
	return query.Value{}, newFieldError(field, types.Timestamp)
}

func newScaledNumeric(coefficient int64, scale int32) (query.Value, error) {
	return types.NewNumeric(decimal.New(coefficient, -scale))
}

var dateFields = map[string]func(time.Time) int{
	"year": time.Time.Year, "day": time.Time.Day, "doy": time.Time.YearDay,
	"quarter": func(date time.Time) int { return int(date.Month()+2) / 3 },
	"month":   func(date time.Time) int { return int(date.Month()) },
	"dow":     func(date time.Time) int { return int(date.Weekday()) },
	"isodow":  func(date time.Time) int { return int(date.Weekday()+6)%7 + 1 },
	"epoch":   func(date time.Time) int { return int(date.Unix()) },
	"isoyear": func(date time.Time) int {
		year, _ := date.ISOWeek()
		return year
	},
	"week": func(date time.Time) int {
		_, week := date.ISOWeek()
		return week
	},
}

func extractFromDate(field string, date time.Time) (query.Value, error) {
	if getField, found := dateFields[field]; found {
		return newScaledNumeric(int64(getField(date)), 0)
	}
	return query.Value{}, newFieldError(field, types.Date)
}

func extractFromInstant(field string, instant time.Time) (query.Value, error) {
	switch {
	case field == "epoch":
		return newScaledNumeric(instant.UnixMicro(), 6)
	case dateFields[field] != nil:
		return extractFromDate(field, instant)
	default:
		return extractFromClock(field, instant.Sub(instant.Truncate(24*time.Hour)).Microseconds(), types.Timestamp)
	}
}

func extractFromDuration(field string, duration types.Duration) (query.Value, error) {
	switch field {
	case "epoch":
		const extraMicrosecondsPerYear = (365.25 - 12*types.DaysPerMonth) * types.MicrosecondsPerDay
		return newScaledNumeric(duration.GetTotalMicroseconds()+duration.Months/12*extraMicrosecondsPerYear, 6)
	case "year":
		return newScaledNumeric(duration.Months/12, 0)
	case "month":
		return newScaledNumeric(duration.Months%12, 0)
	case "day":
		return newScaledNumeric(duration.Days, 0)
	default:
		return extractFromClock(field, duration.Microseconds, types.Interval)
	}
}

func extractFromClock(field string, microseconds int64, kind types.Kind) (query.Value, error) {
	switch field {
	case "hour":
		return newScaledNumeric(microseconds/3600e6, 0)
	case "minute":
		return newScaledNumeric(microseconds/60e6%60, 0)
	case "second":
		return newScaledNumeric(microseconds%60e6, 6)
	case "millisecond":
		return newScaledNumeric(microseconds%60e6, 3)
	case "microsecond":
		return newScaledNumeric(microseconds%60e6, 0)
	default:
		return query.Value{}, newFieldError(field, kind)
	}
}
