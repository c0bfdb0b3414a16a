package portablemath

import "math"

const (
	// maxExponent is beyond the arguments for which e to the power of x is finite and not zero.
	maxExponent = 800
	// linearLimit is the magnitude below which an odd function of slope 1 rounds to its argument.
	linearLimit = 0x1p-28
)

var (
	exponentialSeries = buildSeries(23, computeFactorial)
	// inverseTangentSeries gives atanh(x)/x at x² and atan(x)/x at -x², for |x| < 0.2.
	inverseTangentSeries = buildSeries(22, func(n int) doubleDouble { return widenFloat(float64(2*n + 1)) })

	logOfTwo = doubleDouble{math.Ln2, math.Ln2 - 0x1.62e42fefa39efp-1}
	logOfTen = computeLogarithm(widenFloat(10))
)

// computeExponential returns e to the power of x as a fraction near 1 and a binary exponent.
func computeExponential(x doubleDouble) (fraction doubleDouble, exponent int) {
	multiple := math.Round(x.high / math.Ln2)
	return exponentialSeries.evaluateAt(x.subtract(logOfTwo.multiply(widenFloat(multiple)))), int(multiple)
}

// computeLogarithm requires a positive, finite x.
func computeLogarithm(x doubleDouble) doubleDouble {
	leading, exponent := math.Frexp(x.high)
	if leading < math.Sqrt2/2 {
		exponent--
	}
	fraction := x.scale(-exponent)
	ratio := fraction.subtract(one).divide(fraction.add(one))
	logarithm := inverseTangentSeries.evaluateAt(ratio.multiply(ratio)).multiply(ratio).scale(1)
	return logarithm.add(logOfTwo.multiply(widenFloat(float64(exponent))))
}

// Exp is like math.Exp.
func Exp(x float64) float64 {
	if math.IsNaN(x) {
		return x
	}
	fraction, exponent := computeExponential(widenFloat(max(-maxExponent, min(x, maxExponent))))
	return fraction.scale(exponent).high
}

// Pow is like math.Pow.
func Pow(x, y float64) float64 {
	switch {
	case isSpecial(x) || isSpecial(y):
		return math.Pow(x, y)
	case x < 0 && y != math.Trunc(y):
		return math.NaN()
	case x < 0 && math.Mod(y, 2) != 0:
		return -Pow(-x, y)
	}
	logarithm := computeLogarithm(widenFloat(math.Abs(x)))
	if estimate := float64(logarithm.high * y); math.Abs(estimate) > maxExponent {
		return Exp(estimate)
	}
	fraction, exponent := computeExponential(logarithm.multiply(widenFloat(y)))
	return fraction.scale(exponent).high
}

func divideLogarithm(x float64, divisor doubleDouble) float64 {
	if isSpecial(x) || x < 0 {
		return math.Log(x)
	}
	return computeLogarithm(widenFloat(x)).divide(divisor).high
}

// Log is like math.Log.
func Log(x float64) float64 { return divideLogarithm(x, one) }

// Log2 is like math.Log2.
func Log2(x float64) float64 { return divideLogarithm(x, logOfTwo) }

// Log10 is like math.Log10.
func Log10(x float64) float64 { return divideLogarithm(x, logOfTen) }

// LogBase returns the logarithm of x to base, which must exceed 1.
func LogBase(base, x float64) float64 {
	if isSpecial(base) {
		return Log(x) / base
	}
	return divideLogarithm(x, computeLogarithm(widenFloat(base)))
}

// computeHyperbolic returns sinh |x| and cosh x as fractions with one binary exponent.
func computeHyperbolic(x float64) (sine, cosine doubleDouble, exponent int) {
	if math.IsNaN(x) {
		return widenFloat(x), widenFloat(x), 0
	}
	if x = math.Abs(x); x < linearLimit {
		return widenFloat(x), one, 0
	}
	fraction, exponent := computeExponential(widenFloat(min(x, maxExponent)))
	reciprocal := one.divide(fraction).scale(-2 * exponent)
	return fraction.subtract(reciprocal), fraction.add(reciprocal), exponent - 1
}

// Sinh is like math.Sinh.
func Sinh(x float64) float64 {
	sine, _, exponent := computeHyperbolic(x)
	return math.Copysign(sine.scale(exponent).high, x)
}

// Cosh is like math.Cosh.
func Cosh(x float64) float64 {
	_, cosine, exponent := computeHyperbolic(x)
	return cosine.scale(exponent).high
}

// Tanh is like math.Tanh.
func Tanh(x float64) float64 {
	sine, cosine, _ := computeHyperbolic(x)
	return math.Copysign(sine.divide(cosine).high, x)
}

// invertHyperbolic returns the logarithm of x + sqrt(x² + offset).
func invertHyperbolic(x, offset float64) float64 {
	if x > 0x1p60 { // The square could overflow, and offset is negligible.
		return computeLogarithm(widenFloat(x)).add(logOfTwo).high
	}
	return computeLogarithm(computeSquareRoot(multiplyExactly(x, x).add(widenFloat(offset))).add(widenFloat(x))).high
}

// Asinh is like math.Asinh.
func Asinh(x float64) float64 {
	if isSpecial(x) || math.Abs(x) < linearLimit {
		return x
	}
	return math.Copysign(invertHyperbolic(math.Abs(x), 1), x)
}

// Acosh is like math.Acosh.
func Acosh(x float64) float64 {
	if isSpecial(x) || x < 1 {
		return math.Acosh(x)
	}
	return invertHyperbolic(x, -1)
}

// Atanh is like math.Atanh.
func Atanh(x float64) float64 {
	if math.Abs(x) < linearLimit {
		return x
	}
	if math.IsNaN(x) || math.Abs(x) >= 1 {
		return math.Atanh(x)
	}
	return computeLogarithm(addExactly(1, x).divide(addExactly(1, -x))).scale(-1).high
}
