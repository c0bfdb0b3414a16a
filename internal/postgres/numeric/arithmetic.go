package numeric

import (
	"cmp"
	"math/big"

	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// Rounding is a direction of rounding.
type Rounding uint8

// The directions.
const (
	// RoundNearest rounds a half away from zero.
	RoundNearest Rounding = iota
	RoundTowardZero
	RoundCeiling
	RoundFloor
)

// increasesMagnitude tells whether an inexact result moves away from zero. halfOrder compares the remainder with a half.
func (r Rounding) increasesMagnitude(sign, halfOrder int) bool {
	return r == RoundNearest && halfOrder >= 0 || r == RoundCeiling && sign > 0 || r == RoundFloor && sign < 0
}

// NewDivisionByZeroError returns the error of that name for any type.
func NewDivisionByZeroError() error {
	return query.NewSQLError(sqlstate.DivisionByZero, "division by zero")
}

// raiseScale appends zeros to the fraction.
func (n Number) raiseScale(scale int) Number {
	shift := scale - n.Scale()
	if shift == 0 {
		return n
	}
	if n.large == nil && shift <= maxWideDigitCount {
		if product, hasOverflowed := n.magnitude.multiply(powersOfTen[shift]); !hasOverflowed {
			return newWide(product, n.isNegative, scale)
		}
	}
	power := computePowerOfTen(shift)
	return NewLarge(power.Mul(power, n.getCoefficient()), scale)
}

// Round returns n with the given scale. A negative one rounds to tens, hundreds and so on.
func (n Number) Round(scale int, rounding Rounding) Number {
	scale = min(max(scale, -maxWholeDigitCount-1), MaxScale)
	shift := n.Scale() - scale
	switch {
	case !n.IsFinite():
		return n
	case shift <= 0:
		return n.raiseScale(scale)
	case n.large != nil || shift > maxNarrowDigitCount || scale < 0:
		return NewLarge(divideLarge(n.getCoefficient(), computePowerOfTen(shift), rounding), scale)
	}
	return newWide(divideWide(n.magnitude, powersOfTen[shift].low, n.Sign(), rounding), n.isNegative, scale)
}

func divideWide(dividend wide, divisor uint64, sign int, rounding Rounding) wide {
	quotient, remainder := dividend.divide(divisor)
	if remainder != 0 && rounding.increasesMagnitude(sign, cmp.Compare(remainder, divisor-remainder)) {
		quotient, _ = quotient.add(wide{low: 1}) // The divisor exceeds 1, so there is room.
	}
	return quotient
}

func divideLarge(dividend, divisor *big.Int, rounding Rounding) *big.Int {
	sign := dividend.Sign() * divisor.Sign()
	quotient, remainder := new(big.Int).QuoRem(dividend, divisor, new(big.Int))
	if remainder.Sign() != 0 && rounding.increasesMagnitude(sign, remainder.Lsh(remainder, 1).CmpAbs(divisor)) {
		quotient.Add(quotient, big.NewInt(int64(sign)))
	}
	return quotient
}

// Add returns n + other, with the greater scale.
func (n Number) Add(other Number) Number {
	if n.class != classFinite || other.class != classFinite {
		if n.IsNaN() || other.IsNaN() || n.class == -other.class {
			return NaN
		}
		return newInfinity(cmp.Compare(n.class+other.class, classFinite))
	}
	if n.scale < other.scale {
		n = n.raiseScale(other.Scale())
	} else if n.scale > other.scale {
		other = other.raiseScale(n.Scale())
	}
	switch {
	case n.large != nil || other.large != nil:
	case n.isNegative != other.isNegative:
		if n.magnitude.compare(other.magnitude) < 0 {
			n, other = other, n
		}
		n.magnitude = n.magnitude.subtract(other.magnitude)
		return n
	default:
		if sum, hasOverflowed := n.magnitude.add(other.magnitude); !hasOverflowed {
			n.magnitude = sum
			return n
		}
	}
	return NewLarge(new(big.Int).Add(n.getCoefficient(), other.getCoefficient()), n.Scale())
}

// Subtract returns n - other, with the greater scale.
func (n Number) Subtract(other Number) Number { return n.Add(other.Negate()) }

// Multiply returns n * other, with the sum of the scales, up to MaxScale.
func (n Number) Multiply(other Number) Number {
	product := n.MultiplyExactly(other)
	if product.Scale() > MaxScale {
		return product.Round(MaxScale, RoundNearest)
	}
	return product
}

// MultiplyExactly is Multiply for an intermediate result, whose scale has no limit.
func (n Number) MultiplyExactly(other Number) Number {
	if n.class != classFinite || other.class != classFinite {
		if n.IsNaN() || other.IsNaN() || n.Sign() == 0 || other.Sign() == 0 {
			return NaN
		}
		return newInfinity(n.Sign() * other.Sign())
	}
	scale := n.Scale() + other.Scale()
	if n.large == nil && other.large == nil && scale <= MaxScale {
		if product, hasOverflowed := n.magnitude.multiply(other.magnitude); !hasOverflowed {
			return newWide(product, n.isNegative != other.isNegative, scale)
		}
	}
	return NewLarge(new(big.Int).Mul(n.getCoefficient(), other.getCoefficient()), scale)
}

// getLeadingGroups describes n in PostgreSQL's base 10,000, on which its choices of a scale depend: weight is the power
// of the first group of four digits, and leading the value of the first groupCount groups.
func (n Number) getLeadingGroups(groupCount int) (weight int, leading int64) {
	if n.Sign() == 0 {
		return 0, 0
	}
	weight = (n.GetExponent() - 1) >> 2
	n.scale += 4 * int32(weight+1-groupCount)
	return weight, int64(n.Round(0, RoundTowardZero).magnitude.low)
}

// chooseScale returns the scale that gives enough significant digits to a result near 10^exponent.
func chooseScale(exponent int, operands ...Number) int {
	scale := max(minSignificantDigitCount-exponent, 0)
	for _, operand := range operands {
		scale = max(scale, operand.Scale())
	}
	return min(scale, maxComputedScale)
}

// Divide implements the operator /.
func (n Number) Divide(divisor Number) (Number, error) {
	if !n.IsFinite() || !divisor.IsFinite() {
		return n.DivideWithScale(divisor, 0, RoundNearest)
	}
	weight, leading := n.getLeadingGroups(1)
	divisorWeight, divisorLeading := divisor.getLeadingGroups(1)
	if weight -= divisorWeight; leading <= divisorLeading {
		weight--
	}
	return n.DivideWithScale(divisor, chooseScale(4*weight, n, divisor), RoundNearest)
}

// DivideWithScale returns the quotient with the given scale.
func (n Number) DivideWithScale(divisor Number, scale int, rounding Rounding) (Number, error) {
	switch {
	case n.IsNaN() || divisor.IsNaN() || !n.IsFinite() && !divisor.IsFinite():
		return NaN, nil
	case divisor.Sign() == 0:
		return Number{}, NewDivisionByZeroError()
	case !n.IsFinite():
		return newInfinity(n.Sign() * divisor.Sign()), nil
	case !divisor.IsFinite():
		return Number{}, nil
	}
	shift := scale + divisor.Scale() - n.Scale()
	n, divisor = n.raiseScale(n.Scale()+max(shift, 0)), divisor.raiseScale(divisor.Scale()+max(-shift, 0))
	if n.large == nil && divisor.large == nil && divisor.magnitude.high == 0 {
		sign := n.Sign() * divisor.Sign()
		return newWide(divideWide(n.magnitude, divisor.magnitude.low, sign, rounding), sign < 0, scale), nil
	}
	return NewLarge(divideLarge(n.getCoefficient(), divisor.getCoefficient(), rounding), scale), nil
}

// Modulo implements the operator %, whose result has the sign of n.
func (n Number) Modulo(divisor Number) (Number, error) {
	quotient, err := n.DivideWithScale(divisor, 0, RoundTowardZero)
	switch {
	case err != nil:
		return Number{}, err
	case !quotient.IsFinite():
		return NaN, nil
	case !divisor.IsFinite():
		return n, nil
	}
	return n.Subtract(quotient.Multiply(divisor)), nil
}

// ComputeGCD returns the greatest common divisor, with the greater scale.
func (n Number) ComputeGCD(other Number) Number {
	if !n.IsFinite() || !other.IsFinite() {
		return NaN
	}
	scale := max(n.Scale(), other.Scale())
	return NewLarge(new(big.Int).GCD(nil, nil, n.raiseScale(scale).getCoefficient(), other.raiseScale(scale).getCoefficient()), scale)
}

// Constrain rounds n for the type numeric(precision, scale), and checks that it fits.
func (n Number) Constrain(precision, scale int) (Number, error) {
	n = n.Round(scale, RoundNearest)
	if n.IsNaN() || n.IsFinite() && (n.Sign() == 0 || n.GetExponent() <= precision-scale) {
		return n, nil
	}
	err := query.NewSQLError(sqlstate.NumericValueOutOfRange, "numeric field overflow")
	switch {
	case !n.IsFinite():
		return n, err.WithDetail("A field with precision %d, scale %d cannot hold an infinite value.", precision, scale)
	case precision == scale:
		return n, err.WithDetail("A field with precision %d, scale %d must round to an absolute value less than 1.", precision, scale)
	}
	return n, err.WithDetail("A field with precision %d, scale %d must round to an absolute value less than 10^%d.", precision, scale, precision-scale)
}
