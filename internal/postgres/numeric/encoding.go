package numeric

import (
	"math/big"
	"slices"
)

// The first byte of the stored encoding. A number is 0.DIGITS * 10^exponent, and the headers ascend with the value.
// None can start a number in SQLite's syntax, so no affinity converts the text.
const (
	headerNegativeInfinity = ':'
	headerZero             = '['
	// The header of a positive number is headerZero + 1 for an exponent below minShortExponent, then one for each exponent
	// up to maxShortExponent, then one for greater exponents. Those of negative numbers mirror them.
	minShortExponent, maxShortExponent = -7, 22
	maxHeaderDistance                  = maxShortExponent - minShortExponent + 3
	headerInfinity                     = headerZero + maxHeaderDistance + 1
	headerNaN                          = headerInfinity + 1

	// An exponent that the header cannot hold follows it, biased, in three digits of base 64 that start at '0'.
	exponentBias, exponentMask = 1 << 15, 1<<18 - 1
	// negativeTerminator follows every digit, so that -0.12 precedes -0.1.
	negativeTerminator = '~'
)

// AppendEncoded appends the stored encoding of n, which must pass CheckRange. It is ASCII text that sorts like the number
// if trailing spaces are ignored: the header, the significant digits, and a space for each trailing zero of the fraction.
func (n Number) AppendEncoded(output []byte) []byte {
	sign := n.Sign()
	if !n.IsFinite() {
		return append(output, [...]byte{headerNegativeInfinity, headerZero, headerInfinity, headerNaN}[n.class+1])
	}
	if sign == 0 {
		return appendRepeated(append(output, headerZero), ' ', n.Scale())
	}
	var buffer [40]byte
	digits := n.appendDigits(buffer[:0])
	exponent := len(digits) - n.Scale()
	for digits[len(digits)-1] == '0' {
		digits = digits[:len(digits)-1]
	}
	distance := min(max(exponent-minShortExponent+2, 1), maxHeaderDistance)
	output = append(output, byte(headerZero+sign*distance))
	if distance == 1 || distance == maxHeaderDistance {
		biased := exponent + exponentBias
		if sign < 0 {
			biased ^= exponentMask
		}
		output = append(output, byte('0'+biased>>12), byte('0'+biased>>6&63), byte('0'+biased&63))
	}
	if sign > 0 {
		output = append(output, digits...)
	} else {
		for _, digit := range digits {
			output = append(output, '0'+'9'-digit)
		}
		output = append(output, negativeTerminator)
	}
	return appendRepeated(output, ' ', n.Scale()-max(len(digits)-exponent, 0))
}

func appendRepeated(output []byte, character byte, count int) []byte {
	for range count {
		output = append(output, character)
	}
	return output
}

// Decode is the inverse of AppendEncoded. Malformed input gives an arbitrary number.
func Decode(encoded []byte) Number {
	if len(encoded) == 0 {
		return NaN
	}
	end := len(encoded)
	for end > 1 && encoded[end-1] == ' ' {
		end--
	}
	distance, digits, scale := int(encoded[0])-headerZero, encoded[1:end], len(encoded)-end
	isNegative := distance < 0
	switch {
	case distance == 0:
		return New(0, scale)
	case encoded[0] == headerNegativeInfinity:
		return NegativeInfinity
	case encoded[0] == headerInfinity:
		return Infinity
	case len(digits) == 0:
		return NaN
	case isNegative:
		distance, digits = -distance, digits[:len(digits)-1]
	}
	exponent := distance + minShortExponent - 2
	if (distance == 1 || distance == maxHeaderDistance) && len(digits) >= 3 {
		biased := (int(digits[0]-'0')<<12 | int(digits[1]-'0')<<6 | int(digits[2]-'0')) & exponentMask
		if isNegative {
			biased ^= exponentMask
		}
		exponent, digits = biased-exponentBias, digits[3:]
	}
	scale += max(len(digits)-exponent, 0)
	zeroCount := exponent + scale - len(digits)
	if exponent+scale > maxWideDigitCount {
		return decodeLarge(digits, isNegative, zeroCount, scale)
	}
	magnitude := parseWide(digits)
	if isNegative {
		magnitude = powersOfTen[len(digits)].subtract(magnitude).subtract(wide{low: 1})
	}
	if zeroCount > 0 {
		magnitude, _ = magnitude.multiply(powersOfTen[zeroCount])
	}
	return newWide(magnitude, isNegative, scale)
}

func decodeLarge(digits []byte, isNegative bool, zeroCount, scale int) Number {
	if isNegative {
		digits = slices.Clone(digits)
		for index, digit := range digits {
			digits[index] = '0' + '9' - digit
		}
	}
	coefficient := parseDigits(digits)
	if isNegative {
		coefficient.Neg(coefficient)
	}
	return NewLarge(coefficient.Mul(coefficient, computePowerOfTen(zeroCount)), scale)
}

// parseDigits splits long input, for which big.Int.SetString is quadratic.
func parseDigits(digits []byte) *big.Int {
	if len(digits) <= maxWideDigitCount {
		return parseWide(digits).convertToLarge()
	}
	lowCount := max(len(digits)/2, maxWideDigitCount)
	high := parseDigits(digits[:len(digits)-lowCount])
	return high.Add(high.Mul(high, computePowerOfTen(lowCount)), parseDigits(digits[len(digits)-lowCount:]))
}
