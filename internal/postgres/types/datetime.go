package types

import (
	"encoding/binary"
	"unsafe"

	"quorate/internal/postgres/datetime"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

func aliasString(text []byte) string { return unsafe.String(unsafe.SliceData(text), len(text)) }

func (c *Context) getParser() datetime.Parser {
	return datetime.Parser{Zone: c.TimeZone, Order: c.DateOrder, Now: c.TransactionTime}
}

func newIntegerResult(number int64, err error) (Value, error) { return query.NewInteger(number), err }

var dateCodec = &codec{
	parseText: func(c *Context, _ *Type, input []byte) (Value, error) {
		return newIntegerResult(c.getParser().ParseDate(aliasString(input)))
	},
	parseBinary: func(c *Context, t *Type, input []byte) (Value, error) {
		value, err := parseIntegerBinary(c, t, input)
		if err != nil || !datetime.IsFiniteDate(value.Integer()) {
			return value, err
		}
		return newIntegerResult(datetime.CheckDate(value.Integer()))
	},
	appendText: func(_ *Context, _ *Type, output []byte, value Value) ([]byte, error) {
		return datetime.AppendDate(output, value.Integer()), nil
	},
	appendBinary: appendIntegerBinary,
}

var timestampCodec = &codec{
	parseText: func(c *Context, t *Type, input []byte) (Value, error) {
		return newIntegerResult(c.getParser().ParseTimestamp(aliasString(input), t == Timestamptz))
	},
	parseBinary: func(c *Context, t *Type, input []byte) (Value, error) {
		value, err := parseIntegerBinary(c, t, input)
		if err != nil || !datetime.IsFiniteTimestamp(value.Integer()) {
			return value, err
		}
		return newIntegerResult(datetime.CheckTimestamp(value.Integer()))
	},
	appendText: func(c *Context, t *Type, output []byte, value Value) ([]byte, error) {
		return c.GetTimestampFormat(t).AppendTimestamp(output, value.Integer()), nil
	},
	appendBinary: appendIntegerBinary,
}

// GetTimestampFormat returns the text format of t, which is timestamp or timestamptz.
func (c *Context) GetTimestampFormat(t *Type) datetime.TimestampFormat {
	if t == Timestamptz {
		return datetime.TimestampFormat{HasZone: true, Zone: c.TimeZone}
	}
	return datetime.TimestampFormat{}
}

// NewTime returns a value of t, which is time or timetz.
func (t *Type) NewTime(time int64, offset int) Value {
	if t == Timetz {
		time = datetime.EncodeZonedTime(time, offset)
	}
	return query.NewInteger(time)
}

// GetTime is the inverse of NewTime.
func (t *Type) GetTime(value Value) (time int64, offset int) {
	if t == Timetz {
		return datetime.DecodeZonedTime(value.Integer())
	}
	return value.Integer(), 0
}

// MaxTimeOffset bounds the magnitude of the offset of a timetz.
const MaxTimeOffset = 16*3600 - 1

// NewCheckedTime is NewTime for an offset that may be out of range.
func (t *Type) NewCheckedTime(time int64, offset int) (Value, error) {
	if t == Timetz && max(offset, -offset) > MaxTimeOffset {
		return Value{}, query.NewSQLError(sqlstate.InvalidTimeZoneDisplacement, "time zone displacement out of range")
	}
	return t.NewTime(time, offset), nil
}

var timeCodec = &codec{
	parseText: func(c *Context, t *Type, input []byte) (Value, error) {
		time, offset, err := c.getParser().ParseTime(aliasString(input), t.SQLName)
		if err != nil {
			return Value{}, err
		}
		return t.NewCheckedTime(time, offset)
	},
	parseBinary: func(_ *Context, t *Type, input []byte) (Value, error) {
		if err := checkBinaryLength(t, input); err != nil {
			return Value{}, err
		}
		time, offset := binary.BigEndian.Uint64(input), 0
		if time > datetime.Day {
			return Value{}, datetime.NewRangeError("time")
		}
		if t == Timetz {
			offset = -int(int32(binary.BigEndian.Uint32(input[8:])))
		}
		return t.NewCheckedTime(int64(time), offset)
	},
	appendText: func(_ *Context, t *Type, output []byte, value Value) ([]byte, error) {
		time, offset := t.GetTime(value)
		if output = datetime.AppendTime(output, uint64(time)); t == Timetz {
			output = datetime.AppendOffset(output, offset)
		}
		return output, nil
	},
	appendBinary: func(_ *Context, t *Type, output []byte, value Value) ([]byte, error) {
		time, offset := t.GetTime(value)
		if output = binary.BigEndian.AppendUint64(output, uint64(time)); t == Timetz {
			output = binary.BigEndian.AppendUint32(output, uint32(-offset))
		}
		return output, nil
	},
}

func (t *Type) applyPrecision(value Value, digitCount int) (Value, error) {
	if t == Time || t == Timetz {
		time, offset := t.GetTime(value)
		return t.NewTime(datetime.RoundMicroseconds(time, digitCount), offset), nil
	}
	if !datetime.IsFiniteTimestamp(value.Integer()) {
		return value, nil
	}
	return newIntegerResult(datetime.CheckTimestamp(datetime.RoundMicroseconds(value.Integer(), digitCount)))
}

// NewInterval returns a value of type interval.
func NewInterval(interval datetime.Interval) Value {
	return query.NewTextBytes(interval.AppendEncoded(make([]byte, 0, 16)))
}

// GetInterval decodes a value of type interval.
func GetInterval(value Value) datetime.Interval { return datetime.DecodeInterval(value.Bytes()) }

var intervalCodec = &codec{
	parseText: func(c *Context, _ *Type, input []byte) (Value, error) { return parseInterval(c, input, NoModifier) },
	parseBinary: func(_ *Context, t *Type, input []byte) (Value, error) {
		if err := checkBinaryLength(t, input); err != nil {
			return Value{}, err
		}
		return NewInterval(datetime.Interval{Microseconds: int64(binary.BigEndian.Uint64(input)),
			Days: int64(int32(binary.BigEndian.Uint32(input[8:]))), Months: int64(int32(binary.BigEndian.Uint32(input[12:])))}), nil
	},
	appendText: func(c *Context, _ *Type, output []byte, value Value) ([]byte, error) {
		return GetInterval(value).AppendText(output, c.IntervalStyle), nil
	},
	appendBinary: func(_ *Context, _ *Type, output []byte, value Value) ([]byte, error) {
		interval := GetInterval(value)
		output = binary.BigEndian.AppendUint64(output, uint64(interval.Microseconds))
		return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(output, uint32(interval.Days)), uint32(interval.Months)), nil
	},
}

// getIntervalUnits returns the greatest and least unit of the qualifier in modifier.
func getIntervalUnits(modifier Modifier) (first, last datetime.Unit) {
	if modifier < 0 || modifier>>16 == fullIntervalRange {
		return datetime.UnitNone, datetime.UnitNone
	}
	units := [...]datetime.Unit{datetime.UnitYear, datetime.UnitMonth, datetime.UnitDay, datetime.UnitHour, datetime.UnitMinute, datetime.UnitSecond}
	for index, bit := range [...]int32{rangeYear, rangeMonth, rangeDay, rangeHour, rangeMinute, rangeSecond} {
		if modifier>>16&bit != 0 {
			first, last = max(first, units[index]), units[index]
		}
	}
	return first, last
}

func parseInterval(c *Context, input []byte, modifier Modifier) (Value, error) {
	syntax := datetime.IntervalSyntax{Style: c.IntervalStyle}
	syntax.FirstUnit, syntax.LastUnit = getIntervalUnits(modifier)
	interval, err := syntax.ParseInterval(aliasString(input))
	return NewInterval(interval), err
}

func applyIntervalModifier(value Value, modifier Modifier) (Value, error) {
	interval := GetInterval(value)
	if !interval.IsFinite() {
		return value, nil
	}
	if _, last := getIntervalUnits(modifier); last > datetime.UnitSecond {
		interval = interval.Truncate(last)
	}
	rounded := datetime.RoundMicroseconds(interval.Microseconds, int(modifier&fullPrecision))
	hasOverflowed := rounded != 0 && rounded^interval.Microseconds < 0
	interval.Microseconds = rounded
	interval, err := interval.Check(hasOverflowed)
	return NewInterval(interval), err
}
