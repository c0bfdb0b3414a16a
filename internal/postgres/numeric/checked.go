package numeric

import "math/bits"

// AddChecked returns left + right.
func AddChecked(left, right int64) (sum int64, hasOverflowed bool) {
	sum = left + right
	return sum, (left^sum)&(right^sum) < 0
}

// SubtractChecked returns left - right.
func SubtractChecked(left, right int64) (difference int64, hasOverflowed bool) {
	difference = left - right
	return difference, (left^right)&(left^difference) < 0
}

// MultiplyChecked returns left * right.
func MultiplyChecked(left, right int64) (product int64, hasOverflowed bool) {
	high, low := MultiplyWide(left, right)
	return int64(low), high != int64(low)>>63
}

// MultiplyWide returns the signed product in 128 bits.
func MultiplyWide(left, right int64) (high int64, low uint64) {
	unsignedHigh, low := bits.Mul64(uint64(left), uint64(right))
	return int64(unsignedHigh) - left>>63&right - right>>63&left, low
}

// DivideFloor returns the quotient rounded toward negative infinity, and the remainder. divisor must be positive.
func DivideFloor(dividend, divisor int64) (quotient, remainder int64) {
	quotient, remainder = dividend/divisor, dividend%divisor
	if remainder < 0 {
		return quotient - 1, remainder + divisor
	}
	return quotient, remainder
}
