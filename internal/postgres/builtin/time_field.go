package builtin

import (
	"cmp"
	"math"
	"strings"

	"quorate/internal/postgres/datetime"
	"quorate/internal/postgres/numeric"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
)

func (t *table) addTimeFields() {
	for _, f := range t.matchFunctions("extract date_part") {
		valueType, isExact := f.ArgumentTypes[1], f.Result == types.Numeric
		f.Scalar = func(c *Call, a []Value) (Value, error) {
			e := extraction{name: a[0], unit: datetime.FindUnit(aliasText(a[0])), valueType: valueType, isExact: isExact}
			return e.extractField(c, a[1])
		}
	}
	for _, f := range t.matchFunctions("date_trunc") {
		f.Scalar = func(c *Call, a []Value) (Value, error) { return truncateTime(c, a, f.Result) }
	}
}

// newUnitError refuses a unit for valueType.
func newUnitError(name Value, valueType *types.Type, isRecognized bool) error {
	if isRecognized {
		return newRefusal(`unit "%s" not supported for type %s`, strings.ToLower(aliasText(name)), valueType)
	}
	return newParameterError(`unit "%.100s" not recognized for type %s`, strings.ToLower(aliasText(name)), valueType)
}

// extraction is a call of extract, which is exact, or of date_part, which returns a float.
type extraction struct {
	name      Value
	unit      datetime.Unit
	valueType *types.Type
	isExact   bool
}

func (e *extraction) newError() (Value, error) {
	return Value{}, newUnitError(e.name, e.valueType, e.unit != datetime.UnitNone)
}

func (e *extraction) newResult(c *Call, coefficient int64, scale int) (Value, error) {
	if e.isExact {
		return c.returnNumeric(numeric.New(coefficient, scale), nil)
	}
	return query.NewReal(float64(coefficient) / math.Pow10(scale)), nil
}

// newInfinity returns an infinity for a field that grows without bound, and NULL for any other.
func (e *extraction) newInfinity(c *Call, sign int, isUnbounded bool) (Value, error) {
	switch {
	case !isUnbounded:
		return Value{}, nil
	case e.isExact:
		return c.returnNumeric(numeric.Infinity.Multiply(numeric.New(int64(sign), 0)), nil)
	}
	return query.NewReal(math.Inf(sign)), nil
}

func isZoneUnit(unit datetime.Unit) bool {
	return unit >= datetime.UnitTimezone && unit <= datetime.UnitTimezoneMinute
}

func (e *extraction) extractField(c *Call, value Value) (Value, error) {
	if e.valueType == types.Date && !e.isExact {
		timestamp, err := convertDate(value.Integer(), 0, nil)
		if value, e.valueType = query.NewInteger(timestamp), types.Timestamp; err != nil {
			return Value{}, err
		}
	}
	switch {
	case e.unit == datetime.UnitNone:
		return e.newError()
	case e.valueType == types.Interval:
		return e.extractFromInterval(c, types.GetInterval(value))
	case e.valueType == types.Time || e.valueType == types.Timetz:
		time, offset := e.valueType.GetTime(value)
		if e.unit == datetime.UnitEpoch && !e.isExact {
			return query.NewReal(float64(time)/datetime.Second - float64(offset)), nil
		} else if e.unit == datetime.UnitEpoch {
			return e.newResult(c, time-int64(offset)*datetime.Second, 6)
		}
		return e.extractFromClock(c, time, offset)
	case e.valueType == types.Date:
		return e.extractFromDate(c, value.Integer())
	}
	return e.extractFromTimestamp(c, value.Integer())
}

// extractFromClock also serves the microseconds of an interval, which can be negative or exceed a day.
func (e *extraction) extractFromClock(c *Call, time int64, offset int) (Value, error) {
	second, microsecond := float64(time%datetime.Minute/datetime.Second), float64(time%datetime.Second)
	switch {
	case e.unit == datetime.UnitSecond && !e.isExact:
		return query.NewReal(second + microsecond/1e6), nil
	case e.unit == datetime.UnitMillisecond && !e.isExact:
		return query.NewReal(float64(second*1e3) + microsecond/1e3), nil
	case e.unit <= datetime.UnitSecond:
		return e.newResult(c, time%datetime.Minute, 3*int(e.unit-datetime.UnitMicrosecond))
	case e.unit == datetime.UnitMinute:
		return e.newResult(c, time/datetime.Minute%60, 0)
	case e.unit == datetime.UnitHour:
		return e.newResult(c, time/datetime.Hour, 0)
	case isZoneUnit(e.unit) && (e.valueType == types.Timetz || e.valueType == types.Timestamptz):
		return e.newResult(c, int64([...]int{offset, offset / 3600, offset / 60 % 60}[e.unit-datetime.UnitTimezone]), 0)
	}
	return e.newError()
}

func isUnboundedInCalendar(unit datetime.Unit) bool {
	return unit >= datetime.UnitYear && unit <= datetime.UnitMillennium || unit == datetime.UnitEpoch || unit >= datetime.UnitISOYear
}

func (e *extraction) extractFromDate(c *Call, date int64) (Value, error) {
	switch {
	case e.unit < datetime.UnitDay || isZoneUnit(e.unit):
		return e.newError()
	case !datetime.IsFiniteDate(date):
		return e.newInfinity(c, cmp.Compare(date, 0), isUnboundedInCalendar(e.unit))
	case e.unit == datetime.UnitEpoch:
		return e.newResult(c, (date-datetime.UnixEpoch/datetime.Day)*(datetime.Day/datetime.Second), 0)
	}
	return e.newResult(c, getCalendarField(date, e.unit), 0)
}

// getCalendarField numbers years and centuries without a 0.
func getCalendarField(date int64, unit datetime.Unit) int64 {
	skipZero := func(number int64) int64 {
		if number <= 0 {
			return number - 1
		}
		return number
	}
	year, month, day := datetime.SplitDate(date)
	switch unit {
	case datetime.UnitDay:
		return int64(day)
	case datetime.UnitMonth:
		return int64(month)
	case datetime.UnitQuarter:
		return int64(month+2) / 3
	case datetime.UnitDecade:
		decade, _ := numeric.DivideFloor(int64(year), 10)
		return decade
	case datetime.UnitYear, datetime.UnitCentury, datetime.UnitMillennium:
		index, _ := numeric.DivideFloor(int64(year-1), unit.GetLength().Months/12)
		return skipZero(index + 1)
	case datetime.UnitDayOfWeek:
		return int64(datetime.GetWeekday(date))
	case datetime.UnitISODayOfWeek:
		return date - datetime.FindMonday(date) + 1
	case datetime.UnitDayOfYear:
		return date - datetime.MakeDate(year, 1, 0)
	case datetime.UnitJulian:
		return date + datetime.JulianEpoch
	}
	isoYear, week := datetime.GetISOWeek(date)
	if unit == datetime.UnitWeek {
		return int64(week)
	}
	return skipZero(int64(isoYear))
}

func (e *extraction) extractFromTimestamp(c *Call, timestamp int64) (Value, error) {
	if !datetime.IsFiniteTimestamp(timestamp) {
		return e.newInfinity(c, cmp.Compare(timestamp, 0), isUnboundedInCalendar(e.unit))
	}
	if e.unit == datetime.UnitEpoch {
		microseconds, hasOverflowed := numeric.SubtractChecked(timestamp, datetime.UnixEpoch)
		switch {
		case !hasOverflowed:
			return e.newResult(c, microseconds, 6)
		case e.isExact:
			return c.returnNumeric(numeric.New(timestamp, 6).Subtract(numeric.New(datetime.UnixEpoch, 6)), nil)
		}
		return query.NewReal((float64(timestamp) - datetime.UnixEpoch) / 1e6), nil
	}
	offset := c.getZone(e.valueType).GetOffset(timestamp)
	date, time := datetime.SplitTimestamp(timestamp + int64(offset)*datetime.Second)
	switch {
	case e.unit < datetime.UnitDay || isZoneUnit(e.unit):
		return e.extractFromClock(c, time, offset)
	case e.unit != datetime.UnitJulian:
		return e.newResult(c, getCalendarField(date, e.unit), 0)
	case e.isExact:
		fraction, err := numeric.New(time, 0).Divide(numeric.New(datetime.Day, 0))
		return c.returnNumeric(fraction.Add(numeric.New(date+datetime.JulianEpoch, 0)), err)
	}
	return query.NewReal(float64(date+datetime.JulianEpoch) + (float64(time/datetime.Second)+float64(time%datetime.Second)/1e6)/86400), nil
}

func (e *extraction) extractFromInterval(c *Call, interval datetime.Interval) (Value, error) {
	const secondsPerDay, secondsPerYear = 86400, 365.25 * 86400
	years, months := interval.Months/12, interval.Months%12
	switch unit := e.unit; {
	case unit > datetime.UnitMillennium && unit != datetime.UnitEpoch:
		return e.newError()
	case !interval.IsFinite():
		return e.newInfinity(c, interval.Sign(), unit == datetime.UnitHour || unit == datetime.UnitDay || unit >= datetime.UnitYear)
	case unit < datetime.UnitDay:
		return e.extractFromClock(c, interval.Microseconds, 0)
	case unit <= datetime.UnitWeek:
		return e.newResult(c, interval.Days/unit.GetLength().Days, 0)
	case unit == datetime.UnitMonth:
		return e.newResult(c, months, 0)
	case unit == datetime.UnitQuarter:
		return e.newResult(c, months/3+(interval.Months>>63|1), 0)
	case unit <= datetime.UnitMillennium:
		return e.newResult(c, interval.Months/unit.GetLength().Months, 0)
	case e.isExact:
		seconds := years*secondsPerYear + (months*datetime.DaysPerMonth+interval.Days)*secondsPerDay
		return c.returnNumeric(numeric.New(seconds, 0).Add(numeric.New(interval.Microseconds, 6)), nil)
	}
	return query.NewReal(float64(interval.Microseconds)/1e6 + float64(years*secondsPerYear) + float64(months*datetime.DaysPerMonth*secondsPerDay) +
		float64(interval.Days*secondsPerDay)), nil
}

// truncateTime takes (unit, value[, zone]).
func truncateTime(c *Call, a []Value, valueType *types.Type) (_ Value, err error) {
	unit, zone, timestamp := datetime.FindUnit(aliasText(a[0])), c.getZone(valueType), a[1].Integer()
	if len(a) == 3 {
		if zone, err = c.loadRulesZone(a[2]); err != nil {
			return Value{}, err
		}
	}
	switch {
	case unit == datetime.UnitNone || unit > datetime.UnitMillennium || unit == datetime.UnitWeek && valueType == types.Interval:
		return Value{}, newUnitError(a[0], valueType, unit != datetime.UnitNone && unit < datetime.UnitEpoch)
	case valueType == types.Interval && types.GetInterval(a[1]).IsFinite():
		return c.returnInterval(types.GetInterval(a[1]).Truncate(unit), nil)
	case valueType == types.Interval || !datetime.IsFiniteTimestamp(timestamp):
		return a[1], nil
	}
	date, time := zone.SplitLocal(timestamp)
	switch length := unit.GetLength(); {
	case unit < datetime.UnitDay: // The offset stays, so that a repeated hour has two results.
		return newIntegerResult(datetime.CheckTimestamp(timestamp - time%length.Microseconds))
	case unit == datetime.UnitWeek:
		date = datetime.FindMonday(date)
	case unit > datetime.UnitWeek:
		year, month, _ := datetime.SplitDate(date)
		months, origin := int64(12*year+month-1), int64(0)
		if unit >= datetime.UnitCentury { // These start in year 1.
			origin = 12
		}
		_, excess := numeric.DivideFloor(months-origin, length.Months)
		startYear, monthIndex := numeric.DivideFloor(months-excess, 12)
		date = datetime.MakeDate(int(startYear), int(monthIndex)+1, 1)
	}
	return newIntegerResult(zone.JoinLocal(date, 0))
}
