package numeric

import (
	"math"
	"math/big"

	"quorate/internal/query"
	"quorate/internal/sql/portablemath"
	"quorate/internal/sql/sqlstate"
)

// These functions choose the scale of the result as PostgreSQL does, compute it in binary with guardBits to spare, and
// round it once.
const (
	guardBits = 128
	// maxExponentialArgument is the magnitude from which exp overflows or gives 0.
	maxExponentialArgument = 6000
)

var one = New(1, 0)

func computePrecision(digitCount int) uint { return uint(max(digitCount, 0))*10/3 + guardBits }

func (n Number) convertToBinary(precision uint) *big.Float {
	return new(big.Float).SetPrec(precision).Quo(new(big.Float).SetInt(n.getCoefficient()), new(big.Float).SetInt(computePowerOfTen(n.Scale())))
}

func roundBinary(number *big.Float, scale int) Number {
	const extraDigitCount = 20 // Rounding to these first makes an exact half one again.
	scaled := new(big.Float).SetPrec(number.Prec()).Mul(number, new(big.Float).SetInt(computePowerOfTen(scale+extraDigitCount+1)))
	coefficient, _ := scaled.Int(nil)
	return NewLarge(coefficient, scale+extraDigitCount+1).Round(scale+extraDigitCount, RoundNearest).Round(scale, RoundNearest)
}

// computeExponential sums the Taylor series of a fraction of number, and squares the sum.
func computeExponential(number *big.Float) *big.Float {
	halvingCount := max(number.MantExp(nil), 0) + 16
	precision := number.Prec() + uint(halvingCount)
	reduced := new(big.Float).SetMantExp(number, -halvingCount)
	sum, term := big.NewFloat(1).SetPrec(precision), big.NewFloat(1).SetPrec(precision)
	for index := 1.0; term.Sign() != 0 && term.MantExp(nil) > -int(precision); index++ {
		sum.Add(sum, term.Quo(term.Mul(term, reduced), big.NewFloat(index)))
	}
	for range halvingCount {
		sum.Mul(sum, sum)
	}
	return sum
}

// computeLogarithm takes square roots of a positive number until it is near 1, and then sums the series of 2 atanh.
// precision is that of the result, relative to its magnitude.
func (n Number) computeLogarithm(precision uint) *big.Float {
	const closeBits = 16
	precision += 4 * closeBits
	number, unit := n.convertToBinary(precision), big.NewFloat(1)
	difference, rootCount := n.Subtract(one).convertToBinary(precision), 0
	for ; difference.Sign() != 0 && difference.MantExp(nil) > -closeBits; rootCount++ {
		difference.Sub(number.Sqrt(number), unit)
	}
	power := difference.Quo(difference, number.Add(number, unit))
	sum, square, term := new(big.Float).Set(power), new(big.Float).Mul(power, power), new(big.Float).Set(power)
	for index := 3.0; term.Sign() != 0 && term.MantExp(nil) > sum.MantExp(nil)-int(precision); index += 2 {
		sum.Add(sum, term.Quo(power.Mul(power, square), big.NewFloat(index)))
	}
	return sum.SetMantExp(sum, rootCount+1)
}

// estimateLogarithmExponent returns about log10(|ln n|).
func (n Number) estimateLogarithmExponent() int {
	if n.Compare(New(9, 1)) >= 0 && n.Compare(New(11, 1)) <= 0 {
		if difference := n.Subtract(one); difference.Sign() != 0 {
			return difference.GetExponent() - 1
		}
		return 0
	}
	weight, leading := n.getLeadingGroups(2)
	return int(portablemath.Log10(math.Abs(portablemath.Log(float64(leading)) + float64(float64(4*weight-4)*math.Ln10))))
}

// ComputeSquareRoot implements sqrt.
func (n Number) ComputeSquareRoot() (Number, error) {
	if n.Sign() < 0 {
		return n, query.NewSQLError(sqlstate.InvalidArgumentForPower, "cannot take square root of a negative number")
	}
	if !n.IsFinite() {
		return n, nil
	}
	weight, _ := n.getLeadingGroups(1)
	return n.ComputeSquareRootWithScale(chooseScale(2*weight+1, n)), nil
}

// ComputeSquareRootWithScale takes a finite number that is not negative.
func (n Number) ComputeSquareRootWithScale(scale int) Number {
	return NewLarge(new(big.Int).Sqrt(n.Round(2*scale+2, RoundTowardZero).getCoefficient()), scale+1).Round(scale, RoundNearest)
}

// ComputeExponential implements exp.
func (n Number) ComputeExponential() (Number, error) {
	estimate := n.ConvertToFloat(64)
	switch {
	case n.class == classNegativeInfinity:
		return Number{}, nil
	case !n.IsFinite():
		return n, nil
	case estimate >= maxExponentialArgument:
		return n, NewOverflowError()
	case estimate <= -maxExponentialArgument:
		return New(0, maxComputedScale), nil
	}
	exponent := int(estimate * math.Log10E)
	scale := chooseScale(exponent, n)
	return roundBinary(computeExponential(n.convertToBinary(computePrecision(exponent+scale))), scale), nil
}

// CheckLogarithmArgument refuses the sign of an argument that has no logarithm.
func CheckLogarithmArgument(sign int) error {
	switch {
	case sign == 0:
		return query.NewSQLError(sqlstate.InvalidArgumentForLogarithm, "cannot take logarithm of zero")
	case sign < 0:
		return query.NewSQLError(sqlstate.InvalidArgumentForLogarithm, "cannot take logarithm of a negative number")
	}
	return nil
}

// ComputeNaturalLogarithm implements ln.
func (n Number) ComputeNaturalLogarithm() (Number, error) {
	if err := CheckLogarithmArgument(n.Sign()); err != nil || !n.IsFinite() {
		return n, err
	}
	scale := chooseScale(n.estimateLogarithmExponent(), n)
	return roundBinary(n.computeLogarithm(computePrecision(scale)), scale), nil
}

// ComputeLogarithm implements log(base, n).
func (n Number) ComputeLogarithm(base Number) (Number, error) {
	if n.IsNaN() || base.IsNaN() {
		return NaN, nil
	}
	switch err := CheckLogarithmArgument(min(n.Sign(), base.Sign())); {
	case err != nil:
		return n, err
	case !base.IsFinite() && !n.IsFinite():
		return NaN, nil
	case !base.IsFinite():
		return Number{}, nil
	case !n.IsFinite():
		return n, nil
	case base.Compare(one) == 0:
		return n, NewDivisionByZeroError()
	}
	exponent := n.estimateLogarithmExponent() - base.estimateLogarithmExponent()
	scale := chooseScale(exponent, n, base)
	precision := computePrecision(exponent + scale)
	result := n.computeLogarithm(precision)
	return roundBinary(result.Quo(result, base.computeLogarithm(precision)), scale), nil
}

// NewPowerError returns the error of a power that is undefined, either of 0 or of a negative number.
func NewPowerError(isBaseZero bool) error {
	if isBaseZero {
		return query.NewSQLError(sqlstate.InvalidArgumentForPower, "zero raised to a negative power is undefined")
	}
	return query.NewSQLError(sqlstate.InvalidArgumentForPower, "a negative number raised to a non-integer power yields a complex result")
}

// ComputePower implements power(n, exponent).
func (n Number) ComputePower(exponent Number) (Number, error) {
	switch {
	case n.IsNaN() && exponent.Sign() == 0, exponent.IsNaN() && n.Compare(one) == 0:
		return one, nil
	case n.IsNaN() || exponent.IsNaN():
		return NaN, nil
	case n.Sign() == 0 && exponent.Sign() < 0, n.Sign() < 0 && exponent.IsFinite() && !exponent.IsInteger():
		return n, NewPowerError(n.Sign() == 0)
	}
	result, err := n.Abs().raiseMagnitude(exponent)
	if remainder, _ := exponent.Modulo(New(2, 0)); n.Sign() < 0 && exponent.IsFinite() && remainder.Sign() != 0 {
		result = result.Negate()
	}
	return result, err
}

func (n Number) raiseMagnitude(exponent Number) (Number, error) {
	if !n.IsFinite() || !exponent.IsFinite() {
		return [...]Number{{}, one, Infinity}[n.Compare(one)*exponent.Sign()+1], nil
	}
	count, fits := exponent.ConvertToInt64()
	isSmallInteger := fits && count == int64(int32(count)) && exponent.IsInteger()
	switch {
	case n.Sign() == 0 && !isSmallInteger:
		return New(0, minSignificantDigitCount), nil
	case exponent.Sign() == 0:
		return one.raiseScale(chooseScale(0, n, exponent)), nil
	case n.Sign() == 0:
		return New(0, chooseScale(0, n, exponent)), nil
	}
	// The scale depends on an estimate with PostgreSQL's 8 digits.
	estimateScale := max(8-n.estimateLogarithmExponent(), 0)
	estimate := roundBinary(n.computeLogarithm(computePrecision(8)), estimateScale).Multiply(exponent).Round(estimateScale, RoundNearest).ConvertToFloat(64)
	digitCount := estimate * math.Log10E
	if isSmallInteger { // An exact power of ten must not fall short of its count of digits.
		weight, leading := n.getLeadingGroups(4)
		digitCount = float64(count) * (portablemath.Log10(float64(leading)) + float64(4*weight-12))
	}
	switch {
	case digitCount > maxWholeDigitCount, !isSmallInteger && estimate >= maxExponentialArgument:
		return n, NewOverflowError()
	case digitCount < -maxComputedScale-2:
		return New(0, maxComputedScale), nil
	}
	scale := chooseScale(int(digitCount), n, exponent)
	precision := computePrecision(int(digitCount) + scale)
	if isSmallInteger {
		result := roundBinary(raiseBinary(n.convertToBinary(precision+64), count), scale)
		return result, result.CheckRange()
	}
	logarithm := n.computeLogarithm(precision)
	return roundBinary(computeExponential(logarithm.Mul(logarithm, exponent.convertToBinary(precision))), scale), nil
}

// raiseBinary changes base.
func raiseBinary(base *big.Float, count int64) *big.Float {
	result := big.NewFloat(1).SetPrec(base.Prec())
	for remaining := max(count, -count); remaining > 0; remaining >>= 1 {
		if remaining&1 != 0 {
			result.Mul(result, base)
		}
		base.Mul(base, base)
	}
	if count < 0 {
		result.Quo(big.NewFloat(1), result)
	}
	return result
}
