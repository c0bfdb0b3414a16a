package builtin

import (
	"math"

	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// The rows of these aggregates arrive sorted by their last argument.
func (t *table) addOrderedSets() {
	for _, f := range t.matchFunctions("percentile_cont percentile_disc") {
		f.NeedsTypes, f.NewAccumulator = true, func() Accumulator { return &percentile{isContinuous: f.Name == "percentile_cont"} }
	}
	t.addAggregate("mode", func(*Function) Accumulator { return &mostFrequent{} })
}

type percentile struct {
	isContinuous bool
	// packed holds the fraction or the array of fractions, and then the rows, which start at offsets.
	packed  []byte
	offsets []int32
}

// maxPercentileBytes bounds the rows of one group.
const maxPercentileBytes = 1 << 30

func (p *percentile) AddRow(c *Call, a []Value) error {
	if p.packed == nil {
		p.packed = types.AppendPacked(nil, a[0])
	}
	if !isNull(a[1]) {
		p.offsets, p.packed = append(p.offsets, int32(len(p.packed))), types.AppendPacked(p.packed, a[1])
	}
	if len(p.packed) > maxPercentileBytes {
		return query.NewSQLError(sqlstate.ProgramLimitExceeded, "the rows of a percentile exceed the limit of %d MiB", maxPercentileBytes>>20)
	}
	return c.reserve((len(p.packed) + 4*len(p.offsets)) / 2) // They are copied only as they grow.
}

func (p *percentile) getRow(index float64) Value {
	row, _ := types.CutPacked(p.packed[p.offsets[int(index)]:])
	return row
}

func (p *percentile) GetResult(c *Call) (Value, error) {
	find := func(argument Value) (Value, error) {
		fraction, count := types.GetFloat(argument), float64(len(p.offsets))
		switch {
		case !(fraction >= 0 && fraction <= 1):
			return Value{}, query.NewSQLError(sqlstate.NumericValueOutOfRange, "percentile value %g is not between 0 and 1", fraction)
		case count == 0:
			return Value{}, nil
		case !p.isContinuous:
			return p.getRow(max(math.Ceil(fraction*count), 1) - 1), nil
		}
		index, weight := math.Modf(fraction * (count - 1))
		if weight == 0 {
			return p.getRow(index), nil
		}
		return interpolate(c, p.getRow(index), p.getRow(index+1), weight)
	}
	switch fractions, _ := types.CutPacked(p.packed); {
	case isNull(fractions), c.Types[0].Element != nil && len(p.offsets) == 0:
		return Value{}, nil
	case c.Types[0].Element != nil:
		return types.DecodeArray(fractions).MapElements(c.Types[1], find)
	default:
		return find(fractions)
	}
}

func interpolate(c *Call, low, high Value, weight float64) (Value, error) {
	if c.Types[1] != types.Interval {
		return types.NewFloat(types.GetFloat(low) + float64(weight*(types.GetFloat(high)-types.GetFloat(low)))), nil
	}
	distance, err := types.GetInterval(high).Subtract(types.GetInterval(low))
	if err == nil {
		distance, err = distance.Multiply(weight)
	}
	if err != nil {
		return Value{}, err
	}
	return c.returnInterval(distance.Add(types.GetInterval(low)))
}

// mostFrequent holds packed values.
type mostFrequent struct {
	best, current           []byte
	bestCount, currentCount int64
}

func (m *mostFrequent) AddRow(c *Call, a []Value) error {
	if current, _ := types.CutPacked(m.current); c.Types[0].Collation.CompareValues(current, a[0]) != 0 {
		m.current, m.currentCount = types.AppendPacked(m.current[:0], a[0]), 0
	}
	if m.currentCount++; m.currentCount > m.bestCount {
		m.best, m.bestCount = append(m.best[:0], m.current...), m.currentCount
	}
	return nil
}

func (m *mostFrequent) GetResult(*Call) (Value, error) {
	best, _ := types.CutPacked(m.best)
	return best, nil
}
