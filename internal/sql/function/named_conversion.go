package function

import (
	"strconv"

	"github.com/shopspring/decimal"

	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
	"quorate/internal/sql/types"
)

// Conversion is an operation that "fit" accepts in place of a type name. During a rolling upgrade, release
// 0.3.0 takes each for the name of its result type, and gives its former result. Schemas contain these names.
type Conversion string

// The conversions.
const (
	CheckedFloat4   Conversion = "float4 checked"
	Float4Key       Conversion = "float4 key"
	Float4ToFloat8  Conversion = "float8 from single"
	Float4ToNumeric Conversion = "numeric from single"
	Float4ToText    Conversion = "text from single"
	TrimmedNumeric  Conversion = "numeric trimmed"
	// UniqueJSONB refuses a document that equals one with another text.
	UniqueJSONB Conversion = "jsonb unique"
	// RefusedShift always fails.
	RefusedShift Conversion = "bigint shifted"

	// These make "numeric_sum" and "numeric_avg" add in floating point.
	Float4Addend       Conversion = "float4 addend"
	Float8Addend       Conversion = "float8 addend"
	Float4WindowAddend Conversion = "float4 window addend"
	Float8WindowAddend Conversion = "float8 window addend"
)

var conversions = map[Conversion]func(query.Value) (query.Value, error){
	CheckedFloat4:   newConversion(readFloat, roundCheckedFloat4),
	Float4Key:       newConversion(readFloat, computeFloat4Key),
	Float4ToFloat8:  newConversion(readFloat4, types.NewFloat),
	Float4ToNumeric: newConversion(readFloat4, newDecimalRounding(6)),
	Float4ToText:    func(value query.Value) (query.Value, error) { return formatValue(value, types.Float4) },
	TrimmedNumeric: newConversion(types.ReadDecimal, func(number decimal.Decimal) (query.Value, error) {
		return query.NewText(number.String()), nil
	}),
	UniqueJSONB: newConversion(readCanonicalDocument, requireNormalizedNumbers),
	RefusedShift: func(result query.Value) (query.Value, error) {
		return query.Value{}, sqlstate.NewError(sqlstate.NumericValueOutOfRange, "a shift with the result %d exceeds the width of its left operand", result.Integer()).
			WithHint("Shift CAST(value AS BIGINT).")
	},
	Float4Addend:       newAddendConversion(addendIsFloat4),
	Float8Addend:       newAddendConversion(0),
	Float4WindowAddend: newAddendConversion(addendIsFloat4 | addendIsInWindow),
	Float8WindowAddend: newAddendConversion(addendIsInWindow),
}

func newConversion[T any](read reader[T], compute func(T) (query.Value, error)) func(query.Value) (query.Value, error) {
	return func(value query.Value) (query.Value, error) {
		operand, err := read(value)
		if err != nil {
			return query.Value{}, err
		}
		return compute(operand)
	}
}

// newDecimalRounding returns the conversion to a numeric with at most digitCount significant digits.
func newDecimalRounding(digitCount int) func(float64) (query.Value, error) {
	return func(number float64) (query.Value, error) {
		return types.Numeric.ParseText(strconv.AppendFloat(nil, number, 'g', digitCount, 64))
	}
}
