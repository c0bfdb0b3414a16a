package function

import (
	"bytes"
	"cmp"

	"github.com/shopspring/decimal"

	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
	"quorate/internal/sql/types"
)

// Accumulator is the state of an aggregate or window function of one argument.
type Accumulator interface {
	// AddValue adds a row if direction is 1, and removes one if it is -1. It must not retain value.
	AddValue(value query.Value, direction int64) error
	GetResult() (query.Value, error)
}

// Aggregates holds the constructors of the aggregate functions by their names without Prefix.
var Aggregates = map[string]func() Accumulator{
	"numeric_sum":  func() Accumulator { return &decimalSum{} },
	"numeric_avg":  func() Accumulator { return &decimalSum{isAverage: true} },
	"interval_sum": func() Accumulator { return &durationSum{} },
	"only_row":     func() Accumulator { return &onlyRow{} },
}

type decimalSum struct {
	isAverage bool
	rowCount  int64
	// The sum is total plus integerTotal, which spares most integers the decimal arithmetic.
	total        decimal.Decimal
	integerTotal int64
	// rowCountByScale gives the scale of the result, which can shrink when a row leaves a window.
	rowCountByScale []int64
	// floatTotal replaces the totals above if the values are addends.
	floatTotal *floatSum
}

func (s *decimalSum) AddValue(value query.Value, direction int64) error {
	if value.Kind() == query.KindNull {
		return nil
	}
	s.rowCount += direction
	if isAddend(value) {
		if s.floatTotal == nil {
			s.floatTotal = &floatSum{}
		}
		s.floatTotal.updateFrame(value.Bytes(), direction)
		return nil
	}
	isSmall := func(integer int64) bool { return -1<<62 < integer && integer < 1<<62 }
	if value.Kind() == query.KindInteger && isSmall(value.Integer()) && isSmall(s.integerTotal) {
		s.integerTotal += direction * value.Integer()
		return nil
	}
	number, err := types.ReadDecimal(value)
	if err != nil {
		return err
	}
	if direction < 0 {
		number = number.Neg()
	}
	scale := int(types.GetScale(number))
	s.rowCountByScale = append(s.rowCountByScale, make([]int64, max(0, scale+1-len(s.rowCountByScale)))...)
	s.rowCountByScale[scale] += direction
	s.total = s.total.Add(number)
	return nil
}

func (s *decimalSum) GetResult() (query.Value, error) {
	switch {
	case s.rowCount == 0:
		return query.Value{}, nil
	case s.floatTotal != nil:
		return s.floatTotal.getTotal(s.isAverage, s.rowCount)
	}
	scale := max(0, len(s.rowCountByScale)-1)
	for scale > 0 && s.rowCountByScale[scale] == 0 {
		scale--
	}
	result := s.total.Add(decimal.NewFromInt(s.integerTotal)).Round(int32(scale))
	if s.isAverage {
		result = divideDecimals(result, decimal.NewFromInt(s.rowCount))
	}
	return types.NewNumeric(result)
}

type durationSum struct {
	rowCount int64
	total    types.Duration
}

func (s *durationSum) AddValue(value query.Value, direction int64) error {
	if value.Kind() == query.KindNull {
		return nil
	}
	duration, err := types.ReadDuration(value)
	if err != nil {
		return err
	}
	s.rowCount += direction
	s.total, err = s.total.AddMultiple(duration, direction)
	return err
}

func (s *durationSum) GetResult() (query.Value, error) {
	if s.rowCount == 0 {
		return query.Value{}, nil
	}
	return s.total.ToValue(), nil
}

// onlyRow yields the value of a scalar subquery, where SQLite would ignore all rows but the first.
type onlyRow struct {
	hasRow bool
	value  query.Value
}

func (r *onlyRow) AddValue(value query.Value, _ int64) error {
	if r.hasRow {
		return sqlstate.NewError(sqlstate.CardinalityViolation, "more than one row returned by a subquery used as an expression").
			WithHint("Add ORDER BY ... LIMIT 1 to the subquery, or use IN.")
	}
	r.hasRow, r.value = true, value
	switch value.Kind() {
	case query.KindText:
		r.value = query.NewTextBytes(bytes.Clone(value.Bytes()))
	case query.KindBlob:
		r.value = query.NewBlob(bytes.Clone(value.Bytes()))
	}
	return nil
}

func (r *onlyRow) GetResult() (query.Value, error) { return r.value, nil }

// Collations holds, by the name of each kind whose canonical text does not sort, its order.
var Collations = map[string]func(left, right []byte) int{
	types.Numeric.String():  compareDecimalText,
	types.Interval.String(): compareDurationText,
}

// compareDecimalText orders the exact forms of two numerics without parsing them.
func compareDecimalText(left, right []byte) int {
	left, isLeftNegative := bytes.CutPrefix(left, []byte("-"))
	right, isRightNegative := bytes.CutPrefix(right, []byte("-"))
	switch {
	case isLeftNegative && isRightNegative:
		left, right = right, left
	case isLeftNegative:
		return -1
	case isRightNegative:
		return 1
	}
	leftWhole, leftFraction, _ := bytes.Cut(left, []byte("."))
	rightWhole, rightFraction, _ := bytes.Cut(right, []byte("."))
	return cmp.Or(cmp.Compare(len(leftWhole), len(rightWhole)), bytes.Compare(leftWhole, rightWhole),
		bytes.Compare(bytes.TrimRight(leftFraction, "0"), bytes.TrimRight(rightFraction, "0")))
}

func compareDurationText(left, right []byte) int {
	leftDuration, _ := types.ReadDuration(query.NewTextBytes(left))
	rightDuration, _ := types.ReadDuration(query.NewTextBytes(right))
	return cmp.Compare(leftDuration.GetTotalMicroseconds(), rightDuration.GetTotalMicroseconds())
}
