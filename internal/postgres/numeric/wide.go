package numeric

import (
	"cmp"
	"encoding/binary"
	"math/big"
	"math/bits"
	"strconv"
)

// wide is an unsigned integer of 128 bits. A quotient has 16 to 20 decimal places, so it often exceeds 64 bits.
type wide struct{ high, low uint64 }

// The counts of digits that always fit in 64 and in 128 bits.
const maxNarrowDigitCount, maxWideDigitCount = 19, 38

var powersOfTen = func() (powers [maxWideDigitCount + 1]wide) {
	powers[0].low = 1
	for index := 1; index < len(powers); index++ {
		powers[index], _ = powers[index-1].multiply(wide{low: 10})
	}
	return powers
}()

func (w wide) isZero() bool { return w.high|w.low == 0 }

func (w wide) compare(other wide) int {
	if w.high != other.high {
		return cmp.Compare(w.high, other.high)
	}
	return cmp.Compare(w.low, other.low)
}

func (w wide) add(other wide) (sum wide, hasOverflowed bool) {
	low, carry := bits.Add64(w.low, other.low, 0)
	high, carry := bits.Add64(w.high, other.high, carry)
	return wide{high, low}, carry != 0
}

// subtract requires that other does not exceed w.
func (w wide) subtract(other wide) wide {
	low, borrow := bits.Sub64(w.low, other.low, 0)
	return wide{w.high - other.high - borrow, low}
}

func (w wide) multiply(other wide) (product wide, hasOverflowed bool) {
	high, low := bits.Mul64(w.low, other.low)
	if w.high|other.high == 0 {
		return wide{high, low}, false
	}
	if w.high == 0 {
		w, other = other, w
	}
	excess, middle := bits.Mul64(w.high, other.low)
	high, carry := bits.Add64(high, middle, 0)
	return wide{high, low}, other.high|excess|carry != 0
}

func (w wide) divide(divisor uint64) (quotient wide, remainder uint64) {
	if w.high >= divisor {
		quotient.high, w.high = w.high/divisor, w.high%divisor
	}
	quotient.low, remainder = bits.Div64(w.high, w.low, divisor)
	return quotient, remainder
}

// countDigits returns 0 for 0.
func (w wide) countDigits() int {
	bitCount := bits.Len64(w.low)
	if w.high != 0 {
		bitCount = 64 + bits.Len64(w.high)
	}
	count := bitCount * 1233 >> 12 // The factor is just below log10(2).
	if w.compare(powersOfTen[count]) >= 0 {
		return count + 1
	}
	return count
}

func (w wide) appendDigits(output []byte) []byte {
	if w.high == 0 {
		return strconv.AppendUint(output, w.low, 10)
	}
	quotient, remainder := w.divide(powersOfTen[maxNarrowDigitCount].low)
	output = appendRepeated(quotient.appendDigits(output), '0', maxNarrowDigitCount-max(wide{low: remainder}.countDigits(), 1))
	return strconv.AppendUint(output, remainder, 10)
}

// parseWide takes at most maxWideDigitCount digits.
func parseWide(digits []byte) wide {
	var leading, trailing uint64
	split := max(len(digits)-maxNarrowDigitCount, 0)
	for _, digit := range digits[split:] {
		trailing = 10*trailing + uint64(digit-'0')
	}
	if split == 0 {
		return wide{low: trailing}
	}
	for _, digit := range digits[:split] {
		leading = 10*leading + uint64(digit-'0')
	}
	high, low := bits.Mul64(leading, powersOfTen[maxNarrowDigitCount].low)
	sum, _ := wide{high, low}.add(wide{low: trailing})
	return sum
}

func (w wide) convertToLarge() *big.Int {
	var octets [16]byte
	binary.BigEndian.PutUint64(octets[:], w.high)
	binary.BigEndian.PutUint64(octets[8:], w.low)
	return new(big.Int).SetBytes(octets[:])
}

// convertToWide takes the magnitude of an integer of at most 128 bits.
func convertToWide(large *big.Int) wide {
	var octets [16]byte
	large.FillBytes(octets[:])
	return wide{binary.BigEndian.Uint64(octets[:]), binary.BigEndian.Uint64(octets[8:])}
}
