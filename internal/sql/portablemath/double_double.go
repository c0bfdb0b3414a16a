// Package portablemath computes transcendental functions with the same result on every CPU.
//
// Package math does not: it has assembly for some architectures, selects some of it by CPU feature,
// and lets the compiler fuse multiplications with additions. This package uses only operations that
// IEEE 754 defines exactly, and converts each product to float64, which forbids fusion. It computes
// with about 100 bits, so nearly every result is correctly rounded. Special arguments go to package
// math, whose results for them are specified.
package portablemath

import "math"

// doubleDouble is the number high + low. Invariant: high is that sum rounded to a float64.
type doubleDouble struct{ high, low float64 }

var one = widenFloat(1)

func widenFloat(x float64) doubleDouble { return doubleDouble{high: x} }

func addExactly(a, b float64) doubleDouble {
	sum := a + b
	roundedB := sum - a
	return doubleDouble{sum, (a - (sum - roundedB)) + (b - roundedB)}
}

func multiplyExactly(a, b float64) doubleDouble {
	product := float64(a * b)
	return doubleDouble{product, math.FMA(a, b, -product)}
}

func (a doubleDouble) negate() doubleDouble { return doubleDouble{-a.high, -a.low} }

func (a doubleDouble) add(b doubleDouble) doubleDouble {
	highs, lows := addExactly(a.high, b.high), addExactly(a.low, b.low)
	sum := addExactly(highs.high, highs.low+lows.high)
	return addExactly(sum.high, sum.low+lows.low)
}

func (a doubleDouble) subtract(b doubleDouble) doubleDouble { return a.add(b.negate()) }

func (a doubleDouble) multiply(b doubleDouble) doubleDouble {
	product := multiplyExactly(a.high, b.high)
	return addExactly(product.high, math.FMA(a.high, b.low, math.FMA(a.low, b.high, product.low)))
}

func (a doubleDouble) divide(b doubleDouble) doubleDouble {
	quotient := float64(a.high / b.high)
	return addExactly(quotient, float64(a.subtract(b.multiply(widenFloat(quotient))).high/b.high))
}

// scale multiplies by 2 to the power of exponent.
func (a doubleDouble) scale(exponent int) doubleDouble {
	return doubleDouble{math.Ldexp(a.high, exponent), math.Ldexp(a.low, exponent)}
}

func computeSquareRoot(x doubleDouble) doubleDouble {
	if x.high == 0 {
		return x
	}
	root := math.Sqrt(x.high)
	return addExactly(root, x.subtract(multiplyExactly(root, root)).high/(root+root))
}

// polynomial holds coefficients from the constant term on.
type polynomial []doubleDouble

func (p polynomial) evaluateAt(x doubleDouble) (sum doubleDouble) {
	for index := len(p) - 1; index >= 0; index-- {
		sum = sum.multiply(x).add(p[index])
	}
	return sum
}

// buildSeries returns the polynomial whose coefficient n is 1 / getDivisor(n).
func buildSeries(termCount int, getDivisor func(n int) doubleDouble) (series polynomial) {
	for n := range termCount {
		series = append(series, one.divide(getDivisor(n)))
	}
	return series
}

func computeFactorial(n int) doubleDouble {
	product := one
	for factor := 2; factor <= n; factor++ {
		product = product.multiply(widenFloat(float64(factor)))
	}
	return product
}

// isSpecial reports whether x is zero, infinite or NaN.
func isSpecial(x float64) bool { return x == 0 || math.IsInf(x, 0) || math.IsNaN(x) }
