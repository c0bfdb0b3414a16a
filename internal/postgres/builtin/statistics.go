package builtin

import (
	"math"
	"strings"

	"quorate/internal/postgres/datetime"
	"quorate/internal/postgres/numeric"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
)

func (t *table) addStatistics() {
	for _, f := range t.matchFunctions("sum avg variance var_samp var_pop stddev stddev_samp stddev_pop") {
		switch argumentType := f.ArgumentTypes[0]; {
		case f.Native != "":
		case argumentType == types.Numeric || isIntegerType(argumentType):
			needsSquares := f.Name != "sum" && f.Name != "avg"
			f.NewAccumulator = func() Accumulator { return &exactMoments{name: f.Name, needsSquares: needsSquares} }
		case argumentType == types.Interval:
			f.NewAccumulator = func() Accumulator { return &intervalSum{isAverage: f.Name == "avg"} }
		case isFloatType(argumentType) && f.Name == "sum":
			add := newFloatOperator("+", f.Result)
			f.NewAccumulator = func() Accumulator { return &reduction{combine: add} }
		case isFloatType(argumentType):
			f.NewAccumulator = func() Accumulator { return &floatMoments{name: f.Name} }
		}
		f.IsStrict = true
	}
	t.addAggregate("corr covar_pop covar_samp regr_avgx regr_avgy regr_intercept regr_r2 regr_slope regr_sxx regr_sxy regr_syy",
		func(f *Function) Accumulator { return &regression{name: f.Name} })
	t.matchFunctions("regr_count")[0].NewAccumulator = func() Accumulator { return new(pairCount) }
}

// pairCount counts the rows without a null. The lowering supplies the result for no rows.
type pairCount int64

func (p *pairCount) AddRow(_ *Call, a []Value) error {
	if !isNull(a[0]) && !isNull(a[1]) {
		*p++
	}
	return nil
}

func (p *pairCount) GetResult(*Call) (Value, error) { return query.NewInteger(int64(*p)), nil }

// exactMoments sums integers or numerics.
type exactMoments struct {
	name         string
	needsSquares bool
	count        int64
	sum, squares numeric.Number
	// specialCounts counts the rows with -Infinity, NaN and Infinity, which the sums leave out.
	specialCounts [3]int64
	// The result has the greatest scale among the rows. scaleCounts counts them by their scale.
	scaleCounts []int64
}

func (m *exactMoments) update(value Value, weight int64) {
	number := readNumber(value)
	if m.count += weight; !number.IsFinite() {
		index := 1
		if !number.IsNaN() {
			index += number.Sign()
		}
		m.specialCounts[index] += weight
		return
	}
	for len(m.scaleCounts) <= number.Scale() {
		m.scaleCounts = append(m.scaleCounts, 0)
	}
	m.scaleCounts[number.Scale()] += weight
	signed := number
	if weight < 0 {
		signed = number.Negate()
	}
	if m.sum = m.sum.Add(signed); m.needsSquares {
		m.squares = m.squares.Add(signed.MultiplyExactly(number))
	}
}

func (m *exactMoments) AddRow(_ *Call, a []Value) error {
	m.update(a[0], 1)
	return nil
}

func (m *exactMoments) RemoveRow(_ *Call, a []Value) error {
	m.update(a[0], -1)
	scale := len(m.scaleCounts) - 1
	for scale > 0 && m.scaleCounts[scale] == 0 {
		scale--
	}
	if m.sum = m.sum.Round(max(scale, 0), numeric.RoundNearest); 2*scale <= numeric.MaxScale {
		m.squares = m.squares.Round(2*max(scale, 0), numeric.RoundNearest)
	}
	return nil
}

// getDegreesOfFreedom returns the divisor of a variance.
func getDegreesOfFreedom(name string, count int64) int64 {
	if strings.HasSuffix(name, "_pop") {
		return count
	}
	return count - 1
}

func (m *exactMoments) GetResult(c *Call) (Value, error) {
	sum, count := m.sum, numeric.New(m.count, 0)
	for index, special := range [...]numeric.Number{numeric.NegativeInfinity, numeric.NaN, numeric.Infinity} {
		if m.specialCounts[index] > 0 {
			sum = sum.Add(special)
		}
	}
	switch degrees := getDegreesOfFreedom(m.name, m.count); {
	case m.name == "sum":
		return c.returnNumeric(sum, nil)
	case m.name == "avg":
		return c.returnNumeric(sum.Divide(count))
	case degrees == 0:
		return Value{}, nil
	case !sum.IsFinite():
		return c.returnNumeric(numeric.NaN, nil)
	default:
		spread := count.MultiplyExactly(m.squares).Subtract(sum.MultiplyExactly(sum))
		if spread.Sign() <= 0 {
			return c.returnNumeric(numeric.Number{}, nil)
		}
		variance, err := spread.Divide(count.Multiply(numeric.New(degrees, 0)))
		if strings.HasPrefix(m.name, "stddev") {
			variance = variance.ComputeSquareRootWithScale(variance.Scale())
		}
		return c.returnNumeric(variance, err)
	}
}

type intervalSum struct {
	isAverage bool
	count     int64
	// sum leaves out the infinite rows, which infinityCounts counts: the negative ones first.
	sum            datetime.Interval
	infinityCounts [2]int64
}

func (s *intervalSum) AddRow(_ *Call, a []Value) (err error) {
	s.count++
	if interval := types.GetInterval(a[0]); interval.IsFinite() {
		s.sum, err = s.sum.Add(interval)
	} else {
		s.infinityCounts[max(interval.Sign(), 0)]++
	}
	return err
}

func (s *intervalSum) RemoveRow(_ *Call, a []Value) (err error) {
	s.count--
	if interval := types.GetInterval(a[0]); interval.IsFinite() {
		s.sum, err = s.sum.Subtract(interval)
	} else {
		s.infinityCounts[max(interval.Sign(), 0)]--
	}
	return err
}

func (s *intervalSum) GetResult(c *Call) (_ Value, err error) {
	sum := s.sum
	for index, infinity := range [...]datetime.Interval{datetime.MinInterval, datetime.MaxInterval} {
		if s.infinityCounts[index] > 0 {
			sum, err = sum.Add(infinity)
		}
	}
	if s.isAverage && err == nil {
		sum, err = sum.Divide(float64(s.count))
	}
	return c.returnInterval(sum, err)
}

// floatMoments follows the algorithm of Youngs and Cramer, as PostgreSQL does. spread is the sum of the squared
// differences from the mean. The conversions to float64 keep the compiler from fusing operations.
type floatMoments struct {
	name               string
	count, sum, spread float64
}

// add returns the term whose square, divided by count * (count - 1), the spread grows by.
func (m *floatMoments) add(x float64) (term float64, hadInfinity bool) {
	hadInfinity = isInfinite(m.sum) || isInfinite(x)
	m.count, m.sum = m.count+1, m.sum+x
	return float64(x*m.count) - m.sum, hadInfinity
}

func (m *floatMoments) addSpread(x, growth float64, hadInfinity bool) error {
	if m.count > 1 {
		m.spread += growth
	}
	if isInfinite(m.sum) || isInfinite(m.spread) || math.IsNaN(x) {
		if m.spread = math.NaN(); !hadInfinity && !math.IsNaN(x) {
			return newFloatRangeError("overflow")
		}
	}
	return nil
}

func (m *floatMoments) AddRow(_ *Call, a []Value) error {
	x := types.GetFloat(a[0])
	term, hadInfinity := m.add(x)
	return m.addSpread(x, term*term/(m.count*(m.count-1)), hadInfinity)
}

func (m *floatMoments) GetResult(*Call) (Value, error) {
	switch degrees := float64(getDegreesOfFreedom(m.name, int64(m.count))); {
	case m.name == "avg":
		return types.NewFloat(m.sum / m.count), nil
	case degrees == 0:
		return Value{}, nil
	case strings.HasPrefix(m.name, "stddev"):
		return types.NewFloat(math.Sqrt(m.spread / degrees)), nil
	default:
		return types.NewFloat(m.spread / degrees), nil
	}
}

// regression takes pairs (y, x).
type regression struct {
	name     string
	x, y     floatMoments
	products float64
}

func (r *regression) AddRow(_ *Call, a []Value) error {
	if isNull(a[1]) {
		return nil
	}
	y, x := types.GetFloat(a[0]), types.GetFloat(a[1])
	xTerm, xHadInfinity := r.x.add(x)
	yTerm, yHadInfinity := r.y.add(y)
	scale := 1 / (r.x.count * (r.x.count - 1))
	if r.x.count > 1 {
		r.products += float64(xTerm * yTerm * scale)
	}
	if err := r.x.addSpread(x, float64(xTerm*xTerm*scale), xHadInfinity); err != nil {
		return err
	}
	err := r.y.addSpread(y, float64(yTerm*yTerm*scale), yHadInfinity)
	if math.IsNaN(r.x.spread + r.y.spread) {
		r.products = math.NaN()
	}
	return err
}

func (r *regression) GetResult(*Call) (Value, error) {
	x, y, result, isDefined := r.x, r.y, 0.0, r.x.count > 0
	switch r.name {
	case "regr_avgx":
		result = x.sum / x.count
	case "regr_avgy":
		result = y.sum / x.count
	case "regr_sxx":
		result = x.spread
	case "regr_syy":
		result = y.spread
	case "regr_sxy":
		result = r.products
	case "covar_pop":
		result = r.products / x.count
	case "covar_samp":
		result, isDefined = r.products/(x.count-1), x.count > 1
	case "corr":
		result, isDefined = r.products/math.Sqrt(x.spread*y.spread), x.spread != 0 && y.spread != 0
	case "regr_slope":
		result, isDefined = r.products/x.spread, x.spread != 0
	case "regr_intercept":
		result, isDefined = (y.sum-x.sum*r.products/x.spread)/x.count, x.spread != 0
	default:
		if result, isDefined = r.products*r.products/(x.spread*y.spread), x.spread != 0; y.spread == 0 {
			result = 1
		}
	}
	if !isDefined {
		return Value{}, nil
	}
	return types.NewFloat(result), nil
}
