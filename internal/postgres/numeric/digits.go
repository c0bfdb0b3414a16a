package numeric

import "math/big"

// decimal is a number as its digits: 0.DIGITS * 10^exponent. The formats and the stored encoding convert through it, so
// their time does not depend on the exponent. As a Number, 1e100000 takes milliseconds.
type decimal struct {
	// digits has no leading or trailing zero, so it is empty for 0. The fraction has at most scale of them.
	digits   []byte
	exponent int
	attributes
}

// newDecimal returns the integer digits / 10^digitScale, with the given scale.
func newDecimal(digits []byte, digitScale, scale int, isNegative bool) decimal {
	for len(digits) > 0 && digits[0] == '0' {
		digits = digits[1:]
	}
	exponent := len(digits) - digitScale
	for len(digits) > 0 && digits[len(digits)-1] == '0' {
		digits = digits[:len(digits)-1]
	}
	if len(digits) == 0 {
		exponent, isNegative = 0, false
	}
	return decimal{digits, exponent, attributes{scale: int32(scale), isNegative: isNegative}}
}

// convertToDecimal appends the digits to buffer.
func (n Number) convertToDecimal(buffer []byte) decimal {
	d := newDecimal(n.appendDigits(buffer), n.Scale(), n.Scale(), n.Sign() < 0)
	d.class = n.class
	return d
}

func (d *decimal) convertToNumber() Number {
	zeroCount := d.exponent + int(d.scale) - len(d.digits)
	switch {
	case len(d.digits) == 0:
		return Number{attributes: d.attributes}
	case len(d.digits)+zeroCount <= maxWideDigitCount:
		magnitude, _ := parseWide(d.digits).multiply(powersOfTen[zeroCount])
		return Number{magnitude: magnitude, attributes: d.attributes}
	}
	coefficient := parseDigits(d.digits)
	if d.isNegative {
		coefficient.Neg(coefficient)
	}
	return NewLarge(coefficient.Mul(coefficient, computePowerOfTen(zeroCount)), int(d.scale))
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
