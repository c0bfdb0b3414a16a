// Package numeric implements PostgreSQL's exact decimal type: its arithmetic, with PostgreSQL's choice of the scale of
// each result, and its stored encoding. It also has the checked integer operations on which that builds.
package numeric

import (
	"cmp"
	"math/big"
	"strconv"

	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// The limits of PostgreSQL's type.
const (
	maxWholeDigitCount = 131072
	// MaxScale is the most digits after the point.
	MaxScale = 16383
	// maxComputedScale bounds the scale that a division or a transcendental function chooses.
	maxComputedScale = 1000
	// minSignificantDigitCount is the precision that such a result has at least.
	minSignificantDigitCount = 16
)

// class orders the special values around the finite ones.
type class int8

const (
	classNegativeInfinity class = iota - 1
	classFinite
	classInfinity
	classNaN
)

// Number is an immutable decimal: a coefficient divided by 10 to the power of its scale. The zero value is 0. It has four
// words, which is the most that the compiler keeps in registers.
type Number struct {
	// The coefficient is large, or else magnitude with a sign. Invariant: large is nil if magnitude can hold it.
	magnitude wide
	large     *big.Int
	attributes
}

type attributes struct {
	scale int32 // It is not negative.
	class class
	// isNegative belongs to magnitude, and is meaningless if that is 0.
	isNegative bool
}

// The special values. NaN equals itself and follows every other value.
var (
	NaN              = newSpecial(classNaN)
	Infinity         = newSpecial(classInfinity)
	NegativeInfinity = newSpecial(classNegativeInfinity)
)

func newSpecial(c class) Number { return Number{attributes: attributes{class: c}} }

func newInfinity(sign int) Number { return newSpecial(class(sign)) }

// computePowerOfTen returns a new integer.
func computePowerOfTen(exponent int) *big.Int {
	if exponent <= maxWideDigitCount {
		return powersOfTen[exponent].convertToLarge()
	}
	return new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(exponent)), nil)
}

func newWide(magnitude wide, isNegative bool, scale int) Number {
	return Number{magnitude: magnitude, attributes: attributes{scale: int32(scale), isNegative: isNegative}}
}

// New returns coefficient / 10^scale.
func New(coefficient int64, scale int) Number {
	return newWide(wide{low: uint64((coefficient ^ coefficient>>63) - coefficient>>63)}, coefficient < 0, scale)
}

// NewLarge is New for any coefficient, which it takes over, and any scale.
func NewLarge(coefficient *big.Int, scale int) Number {
	if scale < 0 {
		coefficient, scale = coefficient.Mul(coefficient, computePowerOfTen(-scale)), 0
	}
	if coefficient.BitLen() <= 128 {
		return newWide(convertToWide(coefficient), coefficient.Sign() < 0, scale)
	}
	return Number{large: coefficient, attributes: attributes{scale: int32(scale)}}
}

// NewOverflowError returns the error of a result beyond the limits of the type.
func NewOverflowError() error {
	return query.NewSQLError(sqlstate.NumericValueOutOfRange, "value overflows numeric format")
}

// CheckRange refuses a number that cannot be stored.
func (n Number) CheckRange() error {
	// A coefficient has fewer digits than a third of its bits, which avoids counting them.
	if n.scale > MaxScale || n.large != nil && n.large.BitLen() > 3*maxWholeDigitCount && n.GetExponent() > maxWholeDigitCount {
		return NewOverflowError()
	}
	return nil
}

// IsFinite reports whether n is neither NaN nor an infinity.
func (n Number) IsFinite() bool { return n.class == classFinite }

// IsNaN reports whether n is NaN.
func (n Number) IsNaN() bool { return n.class == classNaN }

// Scale returns the number of digits that n displays after the decimal point.
func (n Number) Scale() int { return int(n.scale) }

// Sign returns -1, 0 or 1. That of NaN is 1.
func (n Number) Sign() int {
	switch {
	case n.class != classFinite:
		return cmp.Compare(n.class, classFinite)
	case n.large != nil:
		return n.large.Sign()
	case n.magnitude.isZero():
		return 0
	case n.isNegative:
		return -1
	}
	return 1
}

// getCoefficient returns an integer that the caller must not change.
func (n Number) getCoefficient() *big.Int {
	if n.large != nil {
		return n.large
	}
	coefficient := n.magnitude.convertToLarge()
	if n.isNegative {
		coefficient.Neg(coefficient)
	}
	return coefficient
}

// appendDigits appends the magnitude of the coefficient.
func (n Number) appendDigits(output []byte) []byte {
	if n.large != nil {
		return append(output, new(big.Int).Abs(n.large).Text(10)...)
	}
	return n.magnitude.appendDigits(output)
}

// GetExponent returns the least e for which the magnitude of n, which must be finite and not 0, is below 10^e.
func (n Number) GetExponent() int {
	if n.large != nil {
		return len(n.appendDigits(nil)) - n.Scale()
	}
	return n.magnitude.countDigits() - n.Scale()
}

// Negate returns -n.
func (n Number) Negate() Number {
	switch {
	case n.large != nil:
		n.large = new(big.Int).Neg(n.large)
	case n.class != classNaN:
		n.isNegative, n.class = !n.isNegative, -n.class
	}
	return n
}

// Abs returns the magnitude of n.
func (n Number) Abs() Number {
	if n.Sign() < 0 {
		return n.Negate()
	}
	return n
}

// Compare returns -1, 0 or 1.
func (n Number) Compare(other Number) int {
	if n.class != classFinite || other.class != classFinite {
		return cmp.Compare(n.class, other.class)
	}
	return n.Subtract(other).Sign()
}

// ConvertToInt64 rounds a finite number half away from zero.
func (n Number) ConvertToInt64() (_ int64, fits bool) {
	n = n.Round(0, RoundNearest)
	integer := int64(n.magnitude.low)
	if n.isNegative {
		integer = -integer
	}
	return integer, n.large == nil && n.magnitude.high == 0 && cmp.Compare(integer, 0) == n.Sign()
}

// IsInteger reports whether a finite number has no fraction.
func (n Number) IsInteger() bool { return n.Round(0, RoundTowardZero).Compare(n) == 0 }

// ConvertToFloat returns the nearest float of bitSize bits, which is infinite or 0 if n is out of its range.
func (n Number) ConvertToFloat(bitSize int) float64 {
	if bitSize == 64 && n.IsFinite() && n.large == nil && n.magnitude.compare(wide{low: 1 << 53}) < 0 && n.scale <= maxNarrowDigitCount {
		return float64(int64(n.Sign())*int64(n.magnitude.low)) / float64(powersOfTen[n.scale].low) // Both are exact, so it is rounded once.
	}
	number, _ := strconv.ParseFloat(n.String(), bitSize)
	return number
}

// ConvertFloat rounds number to digitCount significant digits, and drops trailing zeros.
func ConvertFloat(number float64, digitCount int) Number {
	n, _ := Parse(strconv.AppendFloat(make([]byte, 0, 32), number, 'e', digitCount-1, 64))
	return n.TrimScale()
}

// TrimScale removes the trailing zeros of the fraction.
func (n Number) TrimScale() Number {
	if n.Sign() == 0 {
		return Number{}
	}
	var buffer [40]byte
	digits, scale := n.appendDigits(buffer[:0]), n.Scale()
	for end := len(digits) - 1; scale > 0 && digits[end] == '0'; end-- {
		scale--
	}
	return n.Round(scale, RoundTowardZero)
}
