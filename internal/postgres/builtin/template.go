package builtin

import (
	"fmt"
	"math"
	"math/big"
	"strconv"

	"quorate/internal/postgres/datetime"
	"quorate/internal/postgres/numeric"
	"quorate/internal/postgres/template"
	"quorate/internal/postgres/types"
)

func (t *table) addTemplates() {
	for _, f := range t.matchFunctions("to_char") {
		valueType, format := f.ArgumentTypes[0], formatTime
		if valueType.Category == types.CategoryNumeric {
			format = formatNumber
		}
		f.Scalar = func(c *Call, a []Value) (Value, error) {
			return format(c, a[0], valueType, aliasText(a[1]))
		}
	}
	t.addScalar("to_number", func(c *Call, a []Value) (Value, error) {
		format, err := c.lastNumberTemplate.load(aliasText(a[1]), template.ParseNumberTemplate)
		if err != nil || len(a[1].Bytes()) == 0 {
			return Value{}, err
		}
		if format.IsRoman() || format.IsScientific() {
			return Value{}, newRefusal("RN and EEEE are not supported for input")
		}
		text, precision, scale := format.ReadNumber(aliasText(a[0]))
		number, err := types.Numeric.ParseText(&c.Context, text)
		if err != nil {
			return Value{}, err
		}
		return c.returnNumeric(types.GetNumeric(number).Constrain(precision, scale))
	})
	for _, f := range t.matchFunctions("to_date to_timestamp(text,text)") {
		f.Scalar = func(c *Call, a []Value) (Value, error) {
			format, err := c.lastTimeTemplate.load(aliasText(a[1]), template.ParseTimeTemplate)
			if err != nil {
				return Value{}, err
			}
			parsed, err := format.ParseTime(aliasText(a[0]))
			switch {
			case err != nil:
				return Value{}, err
			case f.Result == types.Date:
				return newIntegerResult(datetime.CheckDate(parsed.Date))
			case !parsed.HasOffset:
				parsed.Offset = c.TimeZone.FindLocalOffset(parsed.Date, parsed.Time)
			}
			timestamp, err := datetime.JoinTimestamp(parsed.Date, parsed.Time-int64(parsed.Offset)*datetime.Second)
			return newIntegerResult(datetime.RoundMicroseconds(timestamp, parsed.Precision), err)
		}
	}
}

func (c *Call) returnFormatted(text []byte, err error) (Value, error) {
	if err != nil {
		return Value{}, err
	}
	return c.returnText(text)
}

func formatTime(c *Call, value Value, valueType *types.Type, pattern string) (Value, error) {
	format, err := c.lastTimeTemplate.load(pattern, template.ParseTimeTemplate)
	switch {
	case err != nil || pattern == "":
	case valueType == types.Interval && types.GetInterval(value).IsFinite():
		return c.returnFormatted(format.AppendInterval(c.getBuffer(), types.GetInterval(value)))
	case valueType != types.Interval && datetime.IsFiniteTimestamp(value.Integer()):
		var local template.LocalTime
		if valueType == types.Timestamptz {
			local.Abbreviation, local.Offset = c.TimeZone.Describe(value.Integer())
		}
		local.Date, local.Time = datetime.SplitTimestamp(value.Integer() + int64(local.Offset)*datetime.Second)
		return c.returnFormatted(format.AppendTime(c.getBuffer(), local))
	}
	return Value{}, err
}

func formatNumber(c *Call, value Value, valueType *types.Type, pattern string) (Value, error) {
	parsed, err := c.lastNumberTemplate.load(pattern, template.ParseNumberTemplate)
	if err != nil || pattern == "" {
		return c.returnFormatted(nil, err)
	}
	if parsed.IsRoman() {
		number := math.RoundToEven(types.GetFloat(value))
		if !isFloatType(valueType) {
			number = readNumber(value).Round(0, numeric.RoundNearest).ConvertToFloat(64)
		}
		if !(math.Abs(number) < math.MaxInt32) {
			number = 0
		}
		return c.returnText(parsed.AppendRoman(c.getBuffer(), int(number)))
	} else if parsed.IsScientific() {
		return formatScientific(c, value, valueType, parsed.FractionCount())
	}
	scale, text := parsed.FractionCount(), ""
	if number := types.GetFloat(value); !isFloatType(valueType) {
		text = readNumber(value).Round(scale, numeric.RoundNearest).String()
	} else if isInfinite(number) || math.IsNaN(number) {
		text = numeric.ConvertFloat(number, 1).String()
	} else { // A float shows no more digits than it has.
		precision := map[*types.Type]int{types.Float4: 6, types.Float8: 15}[valueType]
		text = strconv.FormatFloat(number, 'f', min(scale, max(precision-len(strconv.FormatFloat(math.Abs(number), 'f', 0, 64)), 0)), 64)
	}
	return c.returnFormatted(parsed.AppendNumber(c.getBuffer(), text))
}

func formatScientific(c *Call, value Value, valueType *types.Type, scale int) (Value, error) {
	if isFloatType(valueType) || valueType == types.Int4 {
		if number := types.GetFloat(value); !isInfinite(number) && !math.IsNaN(number) {
			return c.returnText(fmt.Appendf(c.getBuffer(), "% .*e", scale, number))
		}
	} else if number, exponent := readNumber(value), 0; number.IsFinite() {
		if number.Sign() != 0 {
			exponent = number.GetExponent() - 1
		}
		significand, err := number.DivideWithScale(numeric.NewLarge(big.NewInt(1), -exponent), scale, numeric.RoundNearest)
		return c.returnFormatted(fmt.Appendf(c.getBuffer(), "%s%se%+03d", map[bool]string{true: " "}[number.Sign() >= 0], significand, exponent), err)
	}
	return Value{}, newRefusal("to_char is not supported for NaN or an infinity")
}
