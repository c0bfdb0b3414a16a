package portablemath

import (
	"math"
	"math/big"
)

// reductionBits leaves over 200 bits of the remainder of the greatest float64 by π/2.
const reductionBits = 1280

var (
	// These series give sin(x)/x and cos(x) at -x², for |x| <= π/4.
	sineSeries   = buildSeries(14, func(n int) doubleDouble { return computeFactorial(2*n + 1) })
	cosineSeries = buildSeries(14, func(n int) doubleDouble { return computeFactorial(2 * n) })

	preciseHalfPi = computeHalfPi()
	halfPiParts   = splitFloat(preciseHalfPi)
	halfPi        = doubleDouble{halfPiParts[0], halfPiParts[1]}
)

func newPreciseFloat(x float64) *big.Float { return big.NewFloat(x).SetPrec(reductionBits) }

// computeHalfPi sums n! / (2n+1)!!, each term of which adds at least one bit.
func computeHalfPi() *big.Float {
	sum, term := newPreciseFloat(1), newPreciseFloat(1)
	for n := 1; n < reductionBits; n++ {
		term.Mul(term, big.NewFloat(float64(n))).Quo(term, big.NewFloat(float64(2*n+1)))
		sum.Add(sum, term)
	}
	return sum
}

// splitFloat returns numbers of decreasing magnitude whose sum approximates x.
func splitFloat(x *big.Float) (parts [3]float64) {
	remainder := new(big.Float).Copy(x)
	for index := range parts {
		parts[index], _ = remainder.Float64()
		remainder.Sub(remainder, big.NewFloat(parts[index]))
	}
	return parts
}

// reduceAngle subtracts the nearest multiple of π/2 from a positive x. The lowest two bits of quadrant
// are those of the multiplier.
func reduceAngle(x float64) (remainder doubleDouble, quadrant uint) {
	if x < 1<<30 {
		multiple := math.Round(x / (math.Pi / 2))
		remainder = widenFloat(x)
		for _, part := range halfPiParts {
			remainder = remainder.subtract(multiplyExactly(multiple, part))
		}
		return remainder, uint(multiple)
	}
	angle, quotient := newPreciseFloat(x), newPreciseFloat(0)
	multiple, _ := quotient.Quo(angle, preciseHalfPi).Add(quotient, big.NewFloat(0.5)).Int(nil)
	parts := splitFloat(angle.Sub(angle, quotient.SetInt(multiple).Mul(quotient, preciseHalfPi)))
	return doubleDouble{parts[0], parts[1]}, multiple.Bit(0) + 2*multiple.Bit(1)
}

// computeSine returns the sine of remainder + quadrant × π/2.
func computeSine(remainder doubleDouble, quadrant uint) doubleDouble {
	series, factor := sineSeries, remainder
	if quadrant&1 != 0 {
		series, factor = cosineSeries, one
	}
	if quadrant&2 != 0 {
		factor = factor.negate()
	}
	return series.evaluateAt(remainder.multiply(remainder).negate()).multiply(factor)
}

// Sin is like math.Sin.
func Sin(x float64) float64 {
	if isSpecial(x) {
		return math.Sin(x)
	}
	return math.Copysign(1, x) * computeSine(reduceAngle(math.Abs(x))).high
}

// Cos is like math.Cos.
func Cos(x float64) float64 {
	if isSpecial(x) {
		return math.Cos(x)
	}
	remainder, quadrant := reduceAngle(math.Abs(x))
	return computeSine(remainder, quadrant+1).high
}

// Tan is like math.Tan.
func Tan(x float64) float64 {
	if isSpecial(x) {
		return math.Tan(x)
	}
	remainder, quadrant := reduceAngle(math.Abs(x))
	return math.Copysign(1, x) * computeSine(remainder, quadrant).divide(computeSine(remainder, quadrant+1)).high
}

// computeAngle returns the angle of the point (x, y), which is not the origin, for y >= 0.
func computeAngle(y, x doubleDouble) doubleDouble {
	switch {
	case x.high < 0:
		return halfPi.scale(1).subtract(computeAngle(y, x.negate()))
	case y.high > x.high:
		return halfPi.subtract(computeAngle(x, y))
	case y.high/x.high < linearLimit*linearLimit:
		return widenFloat(y.high / x.high)
	}
	const halvingCount = 2
	_, exponent := math.Frexp(x.high)
	tangent := y.scale(-exponent).divide(x.scale(-exponent))
	for range halvingCount {
		tangent = tangent.divide(one.add(computeSquareRoot(one.add(tangent.multiply(tangent)))))
	}
	return inverseTangentSeries.evaluateAt(tangent.multiply(tangent).negate()).multiply(tangent).scale(halvingCount)
}

// Atan2 is like math.Atan2.
func Atan2(y, x float64) float64 {
	if isSpecial(y) || isSpecial(x) {
		return math.Atan2(y, x)
	}
	return math.Copysign(computeAngle(widenFloat(math.Abs(y)), widenFloat(x)).high, y)
}

// Atan is like math.Atan.
func Atan(x float64) float64 { return Atan2(x, 1) }

// computeComplement returns sqrt(1 - x²).
func computeComplement(x float64) doubleDouble {
	return computeSquareRoot(one.subtract(multiplyExactly(x, x)))
}

// Asin is like math.Asin.
func Asin(x float64) float64 {
	return math.Copysign(computeAngle(widenFloat(math.Abs(x)), computeComplement(x)).high, x)
}

// Acos is like math.Acos.
func Acos(x float64) float64 { return computeAngle(computeComplement(x), widenFloat(x)).high }
