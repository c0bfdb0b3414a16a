package builtin

import (
	"cmp"
	"math"

	"quorate/internal/postgres/datetime"
	"quorate/internal/postgres/numeric"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

func (c *Call) returnInterval(interval datetime.Interval, err error) (Value, error) {
	if err != nil {
		return Value{}, err
	}
	return c.returnText(interval.AppendEncoded(c.getBuffer()))
}

// getZone returns the zone in which a value of type t has its calendar fields.
func (c *Call) getZone(t *types.Type) *datetime.Zone {
	if t == types.Timestamptz {
		return c.TimeZone
	}
	return nil
}

func newTimeOverflowError(format string, arguments ...any) error {
	return query.NewSQLError(sqlstate.DatetimeFieldOverflow, format, arguments...)
}

// addCommutative implements an operator for both orders of two types. scalar receives them in the given one.
func (t *table) addCommutative(name string, left, right *types.Type, scalar Scalar) {
	t.addScalar(name+"("+left.Name+","+right.Name+")", scalar)
	t.addScalar(name+"("+right.Name+","+left.Name+")", func(c *Call, a []Value) (Value, error) { return scalar(c, []Value{a[1], a[0]}) })
}

func (t *table) addTimeArithmetic() {
	for _, sourceType := range []*types.Type{types.Date, types.Timestamp, types.Timestamptz, types.Time, types.Timetz} {
		t.addCommutative("+", sourceType, types.Interval, newIntervalShift(sourceType, false))
		t.addScalar("-("+sourceType.Name+",interval)", newIntervalShift(sourceType, true))
	}
	t.addScalar("date_add", newIntervalShift(types.Timestamptz, false))
	t.addScalar("date_subtract", newIntervalShift(types.Timestamptz, true))
	t.addCommutative("+", types.Date, types.Int4, func(_ *Call, a []Value) (Value, error) { return addDays(a[0], a[1].Integer()) })
	t.addScalar("-(date,int4)", func(_ *Call, a []Value) (Value, error) { return addDays(a[0], -a[1].Integer()) })
	t.addScalar("-(date,date)", func(_ *Call, a []Value) (Value, error) {
		if !datetime.IsFiniteDate(a[0].Integer()) || !datetime.IsFiniteDate(a[1].Integer()) {
			return Value{}, newTimeOverflowError("cannot subtract infinite dates")
		}
		return query.NewInteger(a[0].Integer() - a[1].Integer()), nil
	})
	for _, timeType := range []*types.Type{types.Time, types.Timetz} {
		join := func(_ *Call, a []Value) (Value, error) {
			time, offset := timeType.GetTime(a[1])
			return newIntegerResult(convertDate(a[0].Integer(), time-int64(offset)*datetime.Second, nil))
		}
		t.addCommutative("+", types.Date, timeType, join)
		t.addScalar(map[*types.Type]string{types.Time: "timestamp(date,time)", types.Timetz: "timestamptz(date,timetz)"}[timeType], join)
	}
	t.addScalar("-(timestamp,timestamp) -(timestamptz,timestamptz)", func(c *Call, a []Value) (Value, error) {
		return c.returnInterval(datetime.SubtractTimestamps(a[0].Integer(), a[1].Integer()))
	})
	t.addScalar("-(time,time)", func(c *Call, a []Value) (Value, error) {
		return c.returnInterval(datetime.Interval{Microseconds: a[0].Integer() - a[1].Integer()}, nil)
	})
	for _, f := range t.matchFunctions("age(timestamp) age(timestamptz) age(timestamp,timestamp) age(timestamptz,timestamptz)") {
		f.Scalar = func(c *Call, a []Value) (Value, error) {
			zone, later := c.getZone(f.ArgumentTypes[0]), a[0].Integer()
			if len(a) == 1 {
				today, _ := c.TimeZone.SplitLocal(c.TransactionTime)
				later, _ = zone.JoinLocal(today, 0)
			}
			return c.returnInterval(datetime.ComputeAge(later, a[len(a)-1].Integer(), zone))
		}
	}
	t.addScalar("date_bin", findTimeBin)
	t.addIntervalArithmetic()
	t.addTimeComparisons()
}

func addDays(date Value, days int64) (Value, error) {
	if !datetime.IsFiniteDate(date.Integer()) {
		return date, nil
	}
	return newIntegerResult(datetime.CheckDate(date.Integer() + days))
}

// newIntervalShift returns the function of (value, interval[, zone]) that adds or subtracts the interval.
func newIntervalShift(sourceType *types.Type, isSubtraction bool) Scalar {
	return func(c *Call, a []Value) (_ Value, err error) {
		timestamp, interval, zone := a[0].Integer(), types.GetInterval(a[1]), c.getZone(sourceType)
		if sourceType == types.Time || sourceType == types.Timetz {
			if !interval.IsFinite() {
				return Value{}, newTimeOverflowError("cannot add or subtract an infinite interval and a time")
			}
			time, offset := sourceType.GetTime(a[0])
			if isSubtraction {
				interval.Microseconds = -interval.Microseconds
			}
			_, time = numeric.DivideFloor(time+interval.Microseconds, datetime.Day)
			return sourceType.NewTime(time, offset), nil
		}
		if len(a) == 3 {
			zone, err = c.loadRulesZone(a[2])
		} else if sourceType == types.Date {
			timestamp, err = convertDate(timestamp, 0, nil)
		}
		if err == nil && isSubtraction {
			interval, err = interval.Negate()
		}
		if err != nil {
			return Value{}, err
		}
		return newIntegerResult(interval.AddToTimestamp(timestamp, zone))
	}
}

func (t *table) addIntervalArithmetic() {
	type interval = datetime.Interval
	for pattern, combine := range map[string]func(left, right interval) (interval, error){"+(interval,interval)": interval.Add, "-(interval,interval)": interval.Subtract} {
		t.addScalar(pattern, func(c *Call, a []Value) (Value, error) {
			return c.returnInterval(combine(types.GetInterval(a[0]), types.GetInterval(a[1])))
		})
	}
	t.addScalar("-(interval)", func(c *Call, a []Value) (Value, error) { return c.returnInterval(types.GetInterval(a[0]).Negate()) })
	t.addCommutative("*", types.Interval, types.Float8, func(c *Call, a []Value) (Value, error) {
		return c.returnInterval(types.GetInterval(a[0]).Multiply(types.GetFloat(a[1])))
	})
	t.addScalar("/(interval,float8)", func(c *Call, a []Value) (Value, error) {
		return c.returnInterval(types.GetInterval(a[0]).Divide(types.GetFloat(a[1])))
	})
	for name, justify := range map[string]func(interval) (interval, error){
		"justify_hours": interval.JustifyHours, "justify_days": interval.JustifyDays, "justify_interval": interval.Justify,
	} {
		t.addScalar(name, func(c *Call, a []Value) (Value, error) {
			if !types.GetInterval(a[0]).IsFinite() {
				return a[0], nil
			}
			return c.returnInterval(justify(types.GetInterval(a[0])))
		})
	}
	t.addScalar("isfinite(interval)", func(_ *Call, a []Value) (Value, error) { return newBool(types.GetInterval(a[0]).IsFinite()) })
	t.addScalar("isfinite(date)", func(_ *Call, a []Value) (Value, error) { return newBool(datetime.IsFiniteDate(a[0].Integer())) })
	t.addScalar("isfinite(timestamp) isfinite(timestamptz)", func(_ *Call, a []Value) (Value, error) {
		return newBool(datetime.IsFiniteTimestamp(a[0].Integer()))
	})
}

func findTimeBin(_ *Call, a []Value) (Value, error) {
	stride, timestamp, origin := types.GetInterval(a[0]), a[1].Integer(), a[2].Integer()
	dayLength, hasDayOverflowed := numeric.MultiplyChecked(stride.Days, datetime.Day)
	length, hasLengthOverflowed := numeric.AddChecked(dayLength, stride.Microseconds)
	distance, hasDistanceOverflowed := numeric.SubtractChecked(timestamp, origin)
	switch {
	case !datetime.IsFiniteTimestamp(timestamp):
		return a[1], nil
	case !datetime.IsFiniteTimestamp(origin) || !stride.IsFinite():
		return Value{}, newTimeOverflowError("the origin and the stride of date_bin must be finite")
	case stride.Months != 0:
		return Value{}, newRefusal("timestamps cannot be binned into intervals containing months or years")
	case hasDayOverflowed || hasLengthOverflowed || hasDistanceOverflowed:
		return Value{}, datetime.NewRangeError("interval")
	case length <= 0:
		return Value{}, newTimeOverflowError("stride must be greater than zero")
	}
	_, remainder := numeric.DivideFloor(distance, length)
	start, hasOverflowed := numeric.SubtractChecked(timestamp, remainder)
	if hasOverflowed {
		return Value{}, datetime.NewRangeError("timestamp")
	}
	return newIntegerResult(datetime.CheckTimestamp(start))
}

func isPointInTime(t *types.Type) bool {
	return t == types.Date || t == types.Timestamp || t == types.Timestamptz
}

func (t *table) addTimeComparisons() {
	for _, operator := range t.operators {
		holds, isComparison := orderTests[operator.Name]
		if !isComparison || operator.Left == operator.Right || !isPointInTime(operator.Left) || !isPointInTime(operator.Right) {
			continue
		}
		common := types.Timestamp
		if operator.Left == types.Timestamptz || operator.Right == types.Timestamptz {
			common = types.Timestamptz
		}
		convert := func(c *Call, value Value, sourceType *types.Type) int64 {
			converted, err := convertPointInTime(c, value.Integer(), sourceType, common)
			if err != nil { // It lies between the finite timestamps and an infinity.
				return int64(cmp.Compare(value.Integer(), 0)) * (math.MaxInt64 - 1)
			}
			return converted
		}
		operator.Function.Scalar = func(c *Call, a []Value) (Value, error) {
			return newBool(holds[cmp.Compare(convert(c, a[0], operator.Left), convert(c, a[1], operator.Right))+1])
		}
	}
	for _, f := range t.matchFunctions("overlaps") {
		shift := newIntervalShift(f.ArgumentTypes[0], false)
		f.Scalar = func(c *Call, a []Value) (_ Value, err error) {
			bounds := [4]Value(a)
			for index := 1; index < len(bounds); index += 2 {
				if f.ArgumentTypes[index] != types.Interval {
					continue
				}
				if bounds[index] = (Value{}); !isNull(a[index-1]) && !isNull(a[index]) {
					if bounds[index], err = shift(c, a[index-1:index+1]); err != nil {
						return Value{}, err
					}
				}
			}
			return testOverlap([2]Value(bounds[:]), [2]Value(bounds[2:])), nil
		}
	}
}

// testOverlap implements OVERLAPS for two periods, either bound of which may be NULL.
func testOverlap(first, second [2]Value) Value {
	compare := types.CollationBinary.CompareValues
	for _, period := range [...]*[2]Value{&first, &second} {
		if compare(period[0], period[1]) > 0 {
			period[0], period[1] = period[1], period[0]
		}
	}
	if compare(first[0], second[0]) > 0 {
		first, second = second, first
	}
	switch {
	case isNull(second[0]) || isNull(first[1]):
		return Value{}
	case compare(first[0], second[0]) < 0 && compare(second[0], first[1]) < 0:
		return types.NewBool(true)
	case isNull(second[1]):
		return Value{}
	}
	return types.NewBool(compare(first[0], second[0]) == 0)
}
