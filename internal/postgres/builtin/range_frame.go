package builtin

import (
	"cmp"
	"math"
	"slices"

	"quorate/internal/postgres/datetime"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// RangeFrame computes an aggregate, first_value, last_value or nth_value over a RANGE frame whose offsets SQLite cannot
// apply. It runs in MovingDispatcher over ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING, so it first receives the
// whole partition, and then removes the current row. It takes the arguments with the indexes frameFunction and so on.
var RangeFrame = newHelper(15805, "range_frame", Function{Kind: KindAggregate, NeedsTypes: true})

const (
	frameFunction = iota
	// A kind and the exclusion are the keywords of ir.FrameBound and ir.Frame.
	frameStartKind
	frameStartOffset
	frameEndKind
	frameEndOffset
	frameExclusion
	frameIsDescending
	frameHasNullsFirst
	// The remaining arguments differ between rows. Those of the function follow the result of its FILTER.
	frameKey
	frameFilter
	frameArguments
)

func init() { RangeFrame.NewAccumulator = func() Accumulator { return &rangeFrame{} } }

type rangeFrame struct {
	function      *Function
	settings      []Value
	argumentTypes []*types.Type
	// rows holds the arguments from frameKey on, and byteCount estimates their size.
	rows      [][]Value
	byteCount int
	// current is an index into rows. bounds holds that of the first row of its frame, and that after the last.
	current int
	bounds  [2]int
	// accumulator has accumulatedCount of the rows in the range accumulated.
	accumulator      Accumulator
	accumulated      [2]int
	accumulatedCount int
}

func copyValues(values []Value) []Value {
	copied, _ := types.CutRow(make([]Value, 0, len(values)), types.AppendRow(nil, values))
	return copied
}

func (f *rangeFrame) AddRow(c *Call, a []Value) (err error) {
	if f.function == nil {
		f.settings, f.argumentTypes = copyValues(a[:frameKey]), slices.Clone(c.Types)
		if f.function, err = findCallee(a[frameFunction].Integer()); err != nil {
			return err
		}
		for _, kind := range [...]int{frameStartKind, frameEndKind} {
			if err := checkFrameOffset(c, aliasText(a[kind]), a[kind+1], c.Types[kind+1]); err != nil {
				return err
			}
		}
	}
	const bytesPerValue = 48
	for _, value := range a[frameKey:] {
		f.byteCount += bytesPerValue + len(value.Bytes())
	}
	f.rows = append(f.rows, copyValues(a[frameKey:]))
	return c.reserveValue(f.byteCount)
}

func (f *rangeFrame) RemoveRow(*Call, []Value) error {
	f.current++
	return nil
}

func hasFrameOffset(kind string) bool { return kind == "PRECEDING" || kind == "FOLLOWING" }

func isNaN(c *Call, value Value, valueType *types.Type) bool {
	nan, err := valueType.ParseText(&c.Context, []byte("NaN"))
	return err == nil && valueType.Collation.CompareValues(value, nan) == 0
}

func checkFrameOffset(c *Call, kind string, offset Value, offsetType *types.Type) error {
	if !hasFrameOffset(kind) {
		return nil
	}
	if isNull(offset) {
		return query.NewSQLError(sqlstate.NullValueNotAllowed, "frame offset must not be null")
	}
	zero, err := offsetType.ParseText(&c.Context, []byte("0"))
	if err == nil && (offsetType.Collation.CompareValues(offset, zero) < 0 || isNaN(c, offset, offsetType)) {
		err = query.NewSQLError(sqlstate.InvalidPrecedingOrFollowing, "invalid preceding or following size in window function")
	}
	return err
}

// applyOffset returns key plus or minus offset, or NULL if two infinities cancel, in which case every row is in range.
func applyOffset(c *Call, key, offset Value, keyType, offsetType *types.Type, operatorName string) (Value, error) {
	if offsetType == types.Float8 {
		base, distance := types.GetFloat(key), types.GetFloat(offset)
		if operatorName == "-" {
			distance = -distance
		}
		if math.IsInf(base, 0) && base == -distance {
			return Value{}, nil
		}
		return types.NewFloat(base + distance), nil
	}
	operators := FindOperators(operatorName)
	operator := operators[slices.IndexFunc(operators, func(o *Operator) bool { return o.Left == keyType && o.Right == offsetType })]
	limit, err := operator.Function.Evaluate(c, []Value{key, offset})
	if offsetType == types.Numeric && err == nil && types.GetNumeric(limit).IsNaN() && !types.GetNumeric(key).IsNaN() ||
		offsetType == types.Interval && err != nil && types.GetInterval(offset) == datetime.NewInfiniteInterval(1) {
		return Value{}, nil
	}
	return limit, err
}

// advanceBound moves the start of the frame if side is 0, and else its end. As in PostgreSQL, neither moves back.
func (f *rangeFrame) advanceBound(c *Call, side int) (err error) {
	kindIndex := frameStartKind + 2*side
	kind, keyType, isDescending := aliasText(f.settings[kindIndex]), f.argumentTypes[frameKey], f.settings[frameIsDescending].Integer() != 0
	limit := f.rows[f.current][0]
	isCurrentNull := isNull(limit)
	switch {
	case kind == "UNBOUNDED PRECEDING":
		return nil
	case kind == "UNBOUNDED FOLLOWING":
		f.bounds[side] = len(f.rows)
	case hasFrameOffset(kind) && !isCurrentNull:
		operatorName := "+"
		if (kind == "PRECEDING") != isDescending {
			operatorName = "-"
		}
		limit, err = applyOffset(c, limit, f.settings[kindIndex+1], keyType, f.argumentTypes[kindIndex+1], operatorName)
	}
	for position := &f.bounds[side]; *position < len(f.rows) && err == nil; *position++ {
		key, order := f.rows[*position][0], 0
		switch {
		case isNull(key) != isCurrentNull:
			if order = 1; isNull(key) == (f.settings[frameHasNullsFirst].Integer() != 0) {
				order = -1
			}
		case isNull(limit):
			if !isCurrentNull && isNaN(c, key, keyType) { // NaN is beyond infinity.
				order = map[bool]int{false: 1, true: -1}[isDescending]
			}
		case isDescending:
			order = keyType.Collation.CompareValues(limit, key)
		default:
			order = keyType.Collation.CompareValues(key, limit)
		}
		if order > 0 || order == 0 && side == 0 {
			break
		}
	}
	return err
}

func (f *rangeFrame) isExcluded(index int) bool {
	exclusion := aliasText(f.settings[frameExclusion])
	if exclusion == "" || index == f.current {
		return exclusion == "CURRENT ROW" || exclusion == "GROUP"
	}
	return exclusion != "CURRENT ROW" && f.argumentTypes[frameKey].Collation.CompareValues(f.rows[index][0], f.rows[f.current][0]) == 0
}

func (f *rangeFrame) getArguments(index int) []Value { return f.rows[index][frameArguments-frameKey:] }

func (f *rangeFrame) GetResult(c *Call) (Value, error) {
	if f.current == len(f.rows) { // SQLite also asks after the first row has failed.
		return Value{}, nil
	}
	if err := cmp.Or(f.advanceBound(c, 0), f.advanceBound(c, 1)); err != nil {
		return Value{}, err
	}
	if f.function.Kind == KindWindow {
		return f.findValue()
	}
	c.Types = append(c.Types[:0], f.argumentTypes[frameArguments:]...)
	if err := f.accumulateFrame(c); err != nil || f.accumulatedCount == 0 && f.function.Native != "count" {
		return Value{}, err
	}
	return f.accumulator.GetResult(c)
}

// findValue implements first_value, last_value and nth_value.
func (f *rangeFrame) findValue() (Value, error) {
	index, step, number := f.bounds[0], 1, getOptional(f.getArguments(f.current), 1, query.NewInteger(1))
	if f.function.Name == "last_value" {
		index, step = f.bounds[1]-1, -1
	}
	if !isNull(number) && number.Integer() <= 0 {
		return Value{}, query.NewSQLError("22016", "argument of nth_value must be greater than zero")
	}
	for remaining := number.Integer(); remaining > 0 && index >= f.bounds[0] && index < f.bounds[1]; index += step {
		if !f.isExcluded(index) {
			if remaining--; remaining == 0 {
				return f.getArguments(index)[0], nil
			}
		}
	}
	return Value{}, nil
}

func (f *rangeFrame) accumulateFrame(c *Call) (err error) {
	remover, canRemove := f.accumulator.(rowRemover)
	start, end := &f.accumulated[0], &f.accumulated[1]
	if f.accumulator == nil || aliasText(f.settings[frameExclusion]) != "" || *start < f.bounds[0] && (!canRemove || *end <= f.bounds[0]) {
		f.accumulator, f.accumulatedCount, *start, *end = newFrameAccumulator(f.function), 0, f.bounds[0], f.bounds[0]
	}
	isAggregated := func(index int) bool {
		arguments := f.getArguments(index)
		return f.rows[index][frameFilter-frameKey].Integer() != 0 && !f.isExcluded(index) &&
			(len(arguments) == 0 || !isNull(arguments[0]) || !f.function.IsStrict && f.function.Native == "")
	}
	for ; *start < f.bounds[0] && err == nil; *start++ {
		if isAggregated(*start) {
			f.accumulatedCount--
			err = remover.RemoveRow(c, f.getArguments(*start))
		}
	}
	for ; *end < f.bounds[1] && err == nil; *end++ {
		if isAggregated(*end) {
			f.accumulatedCount++
			err = f.accumulator.AddRow(c, f.getArguments(*end))
		}
	}
	return err
}

// newFrameAccumulator also implements the aggregates that SQLite otherwise computes.
func newFrameAccumulator(function *Function) Accumulator {
	switch function.Native {
	case "count", "sum":
		return &integerTotal{isCount: function.Native == "count"}
	case "min":
		return &extremum{order: -1}
	case "max":
		return &extremum{order: 1}
	}
	return function.NewAccumulator()
}

type integerTotal struct {
	isCount bool
	total   int64
}

func (t *integerTotal) getTerm(a []Value) int64 {
	if t.isCount {
		return 1
	}
	return a[0].Integer()
}

func (t *integerTotal) AddRow(_ *Call, a []Value) error {
	t.total += t.getTerm(a)
	return nil
}

func (t *integerTotal) RemoveRow(_ *Call, a []Value) error {
	t.total -= t.getTerm(a)
	return nil
}

func (t *integerTotal) GetResult(*Call) (Value, error) { return query.NewInteger(t.total), nil }

// extremum retains its argument, which rangeFrame keeps valid.
type extremum struct {
	order int
	value Value
}

func (e *extremum) AddRow(c *Call, a []Value) error {
	if isNull(e.value) || c.Types[0].Collation.CompareValues(a[0], e.value)*e.order >= 0 {
		e.value = a[0]
	}
	return nil
}

func (e *extremum) GetResult(*Call) (Value, error) { return e.value, nil }
