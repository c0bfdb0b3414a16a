package builtin

import (
	"cmp"
	"math"
	"strings"
	"time"

	"quorate/internal/postgres/datetime"
	"quorate/internal/postgres/numeric"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
)

// offsetRule is a zone or an abbreviation.
type offsetRule interface {
	GetOffset(timestamp int64) int
	FindLocalOffset(date, time int64) int
}

// loadZone accepts the name of a zone, or an abbreviation, whose meaning depends on the zone of the session.
func (c *Call) loadZone(name Value) (offsetRule, error) {
	return c.lastZone.load(aliasText(name), func(name string) (offsetRule, error) {
		if abbreviation, found := c.TimeZone.FindAbbreviation(strings.ToLower(name)); found {
			return abbreviation, nil
		}
		return datetime.LoadZone(name)
	})
}

// loadRulesZone is loadZone for calendar arithmetic, where an abbreviation with several meanings stands for its zone.
func (c *Call) loadRulesZone(name Value) (*datetime.Zone, error) {
	rule, err := c.loadZone(name)
	if abbreviation, isAbbreviation := rule.(datetime.Abbreviation); isAbbreviation {
		return abbreviation.GetZone(), nil
	}
	zone, _ := rule.(*datetime.Zone)
	return zone, err
}

// convertDate returns the timestamp of a date and a time in zone.
func convertDate(date, time int64, zone *datetime.Zone) (int64, error) {
	switch date {
	case datetime.MinDate:
		return datetime.MinTimestamp, nil
	case datetime.MaxDate:
		return datetime.MaxTimestamp, nil
	}
	if _, err := datetime.JoinTimestamp(max(date, 0), 0); err != nil {
		return 0, err
	}
	return zone.JoinLocal(date, time)
}

func convertToLocal(timestamp int64, rule offsetRule) (int64, error) {
	if !datetime.IsFiniteTimestamp(timestamp) {
		return timestamp, nil
	}
	return datetime.CheckTimestamp(timestamp + int64(rule.GetOffset(timestamp))*datetime.Second)
}

func convertFromLocal(timestamp int64, rule offsetRule) (int64, error) {
	if !datetime.IsFiniteTimestamp(timestamp) {
		return timestamp, nil
	}
	return datetime.CheckTimestamp(timestamp - int64(rule.FindLocalOffset(datetime.SplitTimestamp(timestamp)))*datetime.Second)
}

// convertPointInTime casts among date, timestamp and timestamptz.
func convertPointInTime(c *Call, value int64, source, target *types.Type) (int64, error) {
	switch {
	case source == target:
		return value, nil
	case source == types.Date:
		return convertDate(value, 0, c.getZone(target))
	case target == types.Timestamp:
		return convertToLocal(value, c.TimeZone)
	case target == types.Timestamptz:
		return convertFromLocal(value, c.TimeZone)
	case !datetime.IsFiniteTimestamp(value):
		return value >> 32, nil // The infinities of both types are the extremes of their integers.
	}
	date, _ := c.getZone(source).SplitLocal(value)
	return date, nil
}

// The helpers that convert an operand of a comparison with a time of another type. Unlike the casts, they do not fail.
var (
	WidenDateToTimestamp        = newHelper(15810, "widen_date_to_timestamp", Function{IsStrict: true})
	WidenDateToTimestamptz      = newHelper(15811, "widen_date_to_timestamptz", Function{IsStrict: true, Volatility: Stable})
	WidenTimestampToTimestamptz = newHelper(15812, "widen_timestamp_to_timestamptz", Function{IsStrict: true, Volatility: Stable})
)

// defineWidening makes f convert a value beyond the range of target to one between that range and infinity.
func defineWidening(f *Function, source, target *types.Type) {
	f.ArgumentTypes = []*types.Type{source}
	f.Scalar = func(c *Call, a []Value) (Value, error) {
		switch converted, err := convertPointInTime(c, a[0].Integer(), source, target); {
		case err == nil:
			return query.NewInteger(converted), nil
		case a[0].Integer() < 0:
			return query.NewInteger(datetime.MinTimestamp + 1), nil
		}
		return query.NewInteger(datetime.MaxTimestamp - 1), nil
	}
}

func (t *table) addTimeConversions() {
	defineWidening(WidenDateToTimestamp, types.Date, types.Timestamp)
	defineWidening(WidenDateToTimestamptz, types.Date, types.Timestamptz)
	defineWidening(WidenTimestampToTimestamptz, types.Timestamp, types.Timestamptz)
	for _, cast := range t.casts {
		switch source, target := cast.Source, cast.Target; {
		case isPointInTime(source) && isPointInTime(target):
			cast.Function.Scalar = func(c *Call, a []Value) (Value, error) {
				return newIntegerResult(convertPointInTime(c, a[0].Integer(), source, target))
			}
		case target == types.Time || target == types.Timetz:
			cast.Function.Scalar = func(c *Call, a []Value) (Value, error) { return convertToTime(c, a[0], source, target) }
		}
	}
	t.addScalar("timestamptz(date,time)", func(c *Call, a []Value) (Value, error) {
		return newIntegerResult(convertDate(a[0].Integer(), a[1].Integer(), c.TimeZone))
	})
	t.addScalar("pg_sleep", func(c *Call, a []Value) (Value, error) {
		const maxSeconds = 1e9
		return query.NewText(""), c.Sleep(time.Duration(min(max(types.GetFloat(a[0]), 0), maxSeconds) * float64(time.Second)))
	})
	sleep := t.matchFunctions("pg_sleep")[0].Scalar
	for _, f := range t.matchFunctions("pg_sleep_for pg_sleep_until") {
		f.Scalar = func(c *Call, a []Value) (_ Value, err error) {
			end := a[0].Integer()
			if f.ArgumentTypes[0] == types.Interval {
				if end, err = types.GetInterval(a[0]).AddToTimestamp(c.StatementTime, c.TimeZone); err != nil {
					return Value{}, err
				}
			}
			return sleep(c, []Value{query.NewReal((float64(end) - float64(c.StatementTime)) / datetime.Second)})
		}
	}
	t.addScalar("interval(time)", func(c *Call, a []Value) (Value, error) {
		return c.returnInterval(datetime.Interval{Microseconds: a[0].Integer()}, nil)
	})
	for _, f := range t.matchFunctions("timezone") {
		f.Scalar = func(c *Call, a []Value) (Value, error) { return changeZone(c, a, f.ArgumentTypes) }
	}
	t.addScalar("now transaction_timestamp", func(c *Call, _ []Value) (Value, error) { return query.NewInteger(c.TransactionTime), nil })
	// A statement that runs again, as at a commit, must see the same time, so the clock stands still during one.
	t.addScalar("statement_timestamp clock_timestamp", func(c *Call, _ []Value) (Value, error) { return query.NewInteger(c.StatementTime), nil })
	t.addScalar("to_timestamp(float8)", func(_ *Call, a []Value) (Value, error) {
		seconds := types.GetFloat(a[0])
		microseconds := math.RoundToEven((seconds + datetime.UnixEpoch/datetime.Second) * datetime.Second)
		switch {
		case isInfinite(seconds):
			return query.NewInteger(map[bool]int64{false: datetime.MinTimestamp, true: datetime.MaxTimestamp}[seconds > 0]), nil
		case !(math.Abs(microseconds) < 1<<63):
			return Value{}, datetime.NewRangeError("timestamp")
		}
		return newIntegerResult(datetime.CheckTimestamp(int64(microseconds)))
	})
	t.addScalar("make_date", func(_ *Call, a []Value) (Value, error) { return newIntegerResult(makeDate(a)) })
	t.addScalar("make_time", func(_ *Call, a []Value) (Value, error) { return newIntegerResult(makeTime(a)) })
	for _, f := range t.matchFunctions("make_timestamp make_timestamptz") {
		f.Scalar = func(c *Call, a []Value) (Value, error) { return makeTimestamp(c, a, c.getZone(f.Result)) }
	}
	t.addScalar("make_interval", func(c *Call, a []Value) (Value, error) {
		seconds, err := newFloat(types.Float8, math.RoundToEven(types.GetFloat(a[6])*datetime.Second), isInfinite(types.GetFloat(a[6])), true)
		if err != nil {
			return Value{}, err
		}
		microseconds, hasOverflowed := numeric.AddChecked(a[4].Integer()*datetime.Hour+a[5].Integer()*datetime.Minute, int64(types.GetFloat(seconds)))
		yearMonths, weekDays := 12*a[0].Integer(), 7*a[2].Integer()
		return c.returnInterval(datetime.Interval{Months: yearMonths + a[1].Integer(), Days: weekDays + a[3].Integer(), Microseconds: microseconds}.
			Check(hasOverflowed || !(math.Abs(types.GetFloat(seconds)) < 1<<63) || !types.Int4.FitsInteger(yearMonths) || !types.Int4.FitsInteger(weekDays)))
	})
	t.addRows("pg_timezone_names", func(c *Call, _ []Value) (RowSource, error) {
		var values []Value
		for _, zone := range datetime.ListZones() {
			abbreviation, offset := zone.Describe(c.TransactionTime)
			values = append(values, query.NewText(zone.Name()), query.NewText(abbreviation),
				types.NewInterval(datetime.Interval{Microseconds: int64(offset) * datetime.Second}), types.NewBool(zone.IsDaylightTime(c.TransactionTime)))
		}
		return newTableSource(values, 4), nil
	})
}

// convertToTime casts to time or timetz.
func convertToTime(c *Call, value Value, source, target *types.Type) (Value, error) {
	time, offset := source.GetTime(value)
	switch source {
	case types.Time:
		today, _ := c.TimeZone.SplitLocal(c.TransactionTime)
		offset = c.TimeZone.FindLocalOffset(today, time)
	case types.Interval:
		interval := types.GetInterval(value)
		if _, time = numeric.DivideFloor(interval.Microseconds, datetime.Day); !interval.IsFinite() {
			return Value{}, newTimeOverflowError("cannot convert infinite interval to time")
		}
	case types.Timestamp, types.Timestamptz:
		if !datetime.IsFiniteTimestamp(value.Integer()) {
			return Value{}, nil
		}
		_, time = c.getZone(source).SplitLocal(value.Integer())
		offset = c.getZone(source).GetOffset(value.Integer())
	}
	return target.NewCheckedTime(time, offset)
}

// changeZone implements AT TIME ZONE, whose arguments are a name or an interval and a value, and AT LOCAL.
func changeZone(c *Call, a []Value, argumentTypes []*types.Type) (_ Value, err error) {
	value, valueType, rule := a[len(a)-1], argumentTypes[len(a)-1], offsetRule(c.TimeZone)
	switch {
	case valueType != types.Timetz && !datetime.IsFiniteTimestamp(value.Integer()):
		return value, nil
	case argumentTypes[0] == types.Text:
		rule, err = c.loadZone(a[0])
	case argumentTypes[0] == types.Interval:
		interval := types.GetInterval(a[0])
		if interval.Months != 0 || interval.Days != 0 {
			return Value{}, newParameterError(`interval time zone "%s" must be finite and must not include months or days`, interval.AppendText(nil, c.IntervalStyle))
		}
		rule = datetime.NewFixedZone(int(int32(interval.Microseconds / datetime.Second)))
	}
	switch {
	case err != nil:
		return Value{}, err
	case valueType == types.Timestamp:
		return newIntegerResult(convertFromLocal(value.Integer(), rule))
	case valueType == types.Timestamptz:
		return newIntegerResult(convertToLocal(value.Integer(), rule))
	}
	time, offset := valueType.GetTime(value)
	newOffset := rule.GetOffset(c.TransactionTime)
	if _, time = numeric.DivideFloor(time+int64(newOffset-offset)*datetime.Second, datetime.Day); max(newOffset, -newOffset) > types.MaxTimeOffset {
		return Value{}, newRefusal("a time with an offset of 16 hours or more is not supported")
	}
	return valueType.NewTime(time, newOffset), nil
}

// makeDate takes a year, which is negative before Christ, a month and a day.
func makeDate(a []Value) (int64, error) {
	year, month, day := int(a[0].Integer()), int(a[1].Integer()), int(a[2].Integer())
	astronomicalYear := year - min(cmp.Compare(year, 0), 0)
	if year == 0 || month < 1 || month > 12 || day < 1 || day > datetime.CountDays(astronomicalYear, month) {
		return 0, newTimeOverflowError("date field value out of range: %d-%02d-%02d", year, month, day)
	}
	return datetime.CheckDate(datetime.MakeDate(astronomicalYear, month, day))
}

func makeTime(a []Value) (int64, error) {
	hour, minute, microseconds := a[0].Integer(), a[1].Integer(), math.RoundToEven(types.GetFloat(a[2])*datetime.Second)
	time := hour*datetime.Hour + minute*datetime.Minute + int64(microseconds)
	if hour < 0 || minute < 0 || minute > 59 || !(microseconds >= 0 && microseconds <= datetime.Minute) || time > datetime.Day {
		return 0, newTimeOverflowError("time field value out of range: %d:%02d:%02g", hour, minute, types.GetFloat(a[2]))
	}
	return time, nil
}

func makeTimestamp(c *Call, a []Value, rule offsetRule) (Value, error) {
	date, dateError := makeDate(a)
	time, timeError := makeTime(a[3:])
	timestamp, err := datetime.JoinTimestamp(date, time)
	if err = cmp.Or(dateError, timeError, err); err == nil && len(a) == 7 {
		rule, err = c.loadZoneOrOffset(a[6])
	}
	if err != nil {
		return Value{}, err
	}
	return newIntegerResult(convertFromLocal(timestamp, rule))
}

// loadZoneOrOffset is loadZone, except that a signed number counts east of UTC.
func (c *Call) loadZoneOrOffset(name Value) (offsetRule, error) {
	text := aliasText(name)
	if text == "" || !strings.Contains("+-0123456789", text[:1]) {
		return c.loadZone(name)
	}
	offset, err := datetime.ParseOffset(text)
	if err != nil {
		return nil, newParameterError(`invalid numeric time zone "%.100s"`, text)
	}
	return datetime.NewFixedZone(offset), nil
}
