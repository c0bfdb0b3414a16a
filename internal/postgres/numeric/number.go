// Package numeric implements PostgreSQL's exact decimal type: its arithmetic, with PostgreSQL's choice of the scale of
// each result, and its stored encoding. It also has the checked integer operations on which that builds.
package numeric

import (
	"cmp"
	"math"
	"math/big"
	"strconv"

	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// The limits of PostgreSQL's type.
const (
	maxWholeDigitCount = 131072
	maxScale           = 16383
	// maxComputedScale bounds the scale that a division or a transcendental function chooses.
	maxComputedScale = 1000
	// minSignificantDigitCount is the precision that such a result has at least.
	minSignificantDigitCount = 16
	maxSmallDigitCount       = 18
)

// class orders the special values around the finite ones.
type class int8

const (
	classNegativeInfinity class = iota - 1
	classFinite
	classInfinity
	classNaN
)

// Number is an immutable decimal: a coefficient divided by 10 to the power of its scale. The zero value is 0.
type Number struct {
	// The coefficient is large, or else small. Invariant: large is nil if an int64 other than math.MinInt64 can hold it.
	small int64
	large *big.Int
	scale int32 // It is not negative.
	class class
}

// The special values. NaN equals itself and follows every other value.
var (
	NaN              = Number{class: classNaN}
	Infinity         = Number{class: classInfinity}
	NegativeInfinity = Number{class: classNegativeInfinity}
)

var powersOfTen = func() (powers [maxSmallDigitCount + 1]int64) {
	powers[0] = 1
	for index := 1; index < len(powers); index++ {
		powers[index] = 10 * powers[index-1]
	}
	return powers
}()

// computePowerOfTen returns a new integer.
func computePowerOfTen(exponent int) *big.Int {
	if exponent <= maxSmallDigitCount {
		return big.NewInt(powersOfTen[exponent])
	}
	return new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(exponent)), nil)
}

// New returns coefficient / 10^scale.
func New(coefficient int64, scale int) Number {
	if coefficient == math.MinInt64 {
		return Number{large: big.NewInt(coefficient), scale: int32(scale)}
	}
	return Number{small: coefficient, scale: int32(scale)}
}

// NewLarge is New for any coefficient, which it takes over, and any scale.
func NewLarge(coefficient *big.Int, scale int) Number {
	if scale < 0 {
		coefficient, scale = coefficient.Mul(coefficient, computePowerOfTen(-scale)), 0
	}
	if coefficient.IsInt64() {
		return New(coefficient.Int64(), scale)
	}
	return Number{large: coefficient, scale: int32(scale)}
}

func newInfinity(sign int) Number { return Number{class: class(sign)} }

// NewOverflowError returns the error of a result beyond the limits of the type.
func NewOverflowError() error {
	return query.NewSQLError(sqlstate.NumericValueOutOfRange, "value overflows numeric format")
}

// CheckRange refuses a number that cannot be stored.
func (n Number) CheckRange() error {
	// A coefficient has fewer digits than a third of its bits, which avoids counting them.
	if n.scale > maxScale || n.large != nil && n.large.BitLen() > 3*maxWholeDigitCount && n.GetExponent() > maxWholeDigitCount {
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
	}
	return cmp.Compare(n.small, 0)
}

// getCoefficient returns an integer that the caller must not change.
func (n Number) getCoefficient() *big.Int {
	if n.large != nil {
		return n.large
	}
	return big.NewInt(n.small)
}

// appendDigits appends the magnitude of the coefficient.
func (n Number) appendDigits(output []byte) []byte {
	if n.large != nil {
		return append(output, new(big.Int).Abs(n.large).Text(10)...)
	}
	return strconv.AppendInt(output, max(n.small, -n.small), 10)
}

// GetExponent returns the least e for which the magnitude of n, which must be finite and not 0, is below 10^e.
func (n Number) GetExponent() int {
	if n.large != nil {
		return len(n.appendDigits(nil)) - n.Scale()
	}
	digitCount := 1
	for magnitude := max(n.small, -n.small); digitCount <= maxSmallDigitCount && magnitude >= powersOfTen[digitCount]; {
		digitCount++
	}
	return digitCount - n.Scale()
}

// Negate returns -n.
func (n Number) Negate() Number {
	switch {
	case n.large != nil:
		n.large = new(big.Int).Neg(n.large)
	case n.class != classNaN:
		n.small, n.class = -n.small, -n.class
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
	if n = n.Round(0, RoundNearest); n.large != nil {
		return n.large.Int64(), n.large.IsInt64()
	}
	return n.small, true
}

// IsInteger reports whether a finite number has no fraction.
func (n Number) IsInteger() bool { return n.Round(0, RoundTowardZero).Compare(n) == 0 }

// ConvertToFloat returns the nearest float of bitSize bits, which is infinite or 0 if n is out of its range.
func (n Number) ConvertToFloat(bitSize int) float64 {
	if bitSize == 64 && n.IsFinite() && n.large == nil && max(n.small, -n.small) < 1<<53 && n.scale <= maxSmallDigitCount {
		return float64(n.small) / float64(powersOfTen[n.scale]) // Both are exact, so the quotient is rounded once.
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
	var buffer [24]byte
	digits, scale := n.appendDigits(buffer[:0]), n.Scale()
	for end := len(digits) - 1; scale > 0 && digits[end] == '0'; end-- {
		scale--
	}
	return n.Round(scale, RoundTowardZero)
}
