package builtin

import (
	"cmp"
	"slices"

	"quorate/internal/postgres/numeric"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
)

func newStepError() error { return newParameterError("step size cannot equal zero") }

func (t *table) addSeries() {
	for _, f := range t.matchFunctions("generate_series") {
		f.OpenRows = func(c *Call, a []Value) (RowSource, error) {
			step := getOptional(a, 2, query.NewInteger(1))
			switch {
			case f.Result == types.Numeric:
				return openNumericSeries(c, types.GetNumeric(a[0]), types.GetNumeric(a[1]), readNumber(step))
			case !isIntegerType(f.Result):
				return openTimeSeries(c, a, f.Result)
			case step.Integer() == 0:
				return nil, newStepError()
			}
			return openIntegerSeries(a[0].Integer(), a[1].Integer(), step.Integer()), nil
		}
	}
}

func openIntegerSeries(next, last, step int64) RowSource {
	row, hasOverflowed := make([]Value, 1), false
	return func() ([]Value, error) {
		if hasOverflowed || step > 0 && next > last || step < 0 && next < last {
			return nil, nil
		}
		row[0] = query.NewInteger(next)
		next, hasOverflowed = numeric.AddChecked(next, step)
		return row, nil
	}
}

func openNumericSeries(c *Call, next, last, step numeric.Number) (RowSource, error) {
	if slices.ContainsFunc([]numeric.Number{next, last, step}, func(n numeric.Number) bool { return !n.IsFinite() }) {
		return nil, newParameterError("the start, stop and step of a series must be finite")
	}
	if step.Sign() == 0 {
		return nil, newStepError()
	}
	row := make([]Value, 1)
	return func() (_ []Value, err error) {
		if next.Compare(last) == step.Sign() {
			return nil, nil
		}
		row[0], err = c.returnNumeric(next, nil)
		next = next.Add(step)
		return row, err
	}, nil
}

func openTimeSeries(c *Call, a []Value, resultType *types.Type) (_ RowSource, err error) {
	next, last, step, zone, row := a[0].Integer(), a[1].Integer(), types.GetInterval(a[2]), c.getZone(resultType), make([]Value, 1)
	if len(a) == 4 {
		zone, err = c.loadRulesZone(a[3])
	}
	switch {
	case err != nil:
		return nil, err
	case step.Sign() == 0:
		return nil, newStepError()
	case !step.IsFinite():
		return nil, newParameterError("step size cannot be infinite")
	}
	return func() (_ []Value, err error) {
		if cmp.Compare(next, last) == step.Sign() {
			return nil, nil
		}
		row[0] = query.NewInteger(next)
		next, err = step.AddToTimestamp(next, zone)
		return row, err
	}, nil
}
