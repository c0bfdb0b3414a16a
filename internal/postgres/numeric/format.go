package numeric

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/big"
	"strings"
)

// ErrSyntax means that the input of Parse or ParseBinary is malformed.
var ErrSyntax = errors.New("invalid input syntax for type numeric")

// cutDigits appends the leading decimal digits of text to digits. An underscore may stand between two of them.
func cutDigits(digits, text []byte) (_, rest []byte) {
	for index, character := range text {
		if character-'0' <= 9 {
			digits = append(digits, character)
		} else if character != '_' || index == 0 || index+1 == len(text) || text[index+1]-'0' > 9 {
			return digits, text[index:]
		}
	}
	return digits, nil
}

func cutSign(text []byte) (rest []byte, sign int) {
	switch {
	case len(text) > 0 && text[0] == '-':
		return text[1:], -1
	case len(text) > 0 && text[0] == '+':
		return text[1:], 1
	}
	return text, 1
}

// Parse converts PostgreSQL's text format without surrounding white space.
func Parse(text []byte) (n Number, err error) {
	magnitude, sign := cutSign(text)
	switch {
	case len(magnitude) > 2 && magnitude[0] == '0' && strings.IndexByte("xob", magnitude[1]|0x20) >= 0:
		n, err = parseWithRadix(magnitude)
	case len(magnitude) > 0 && magnitude[0] <= '9':
		n, err = parseDecimal(magnitude)
	case bytes.EqualFold(text, []byte("nan")):
		n = NaN
	case bytes.EqualFold(magnitude, []byte("inf")) || bytes.EqualFold(magnitude, []byte("infinity")):
		n = Infinity
	default:
		err = ErrSyntax
	}
	if sign < 0 {
		n = n.Negate()
	}
	return n, err
}

func parseWithRadix(text []byte) (Number, error) {
	if len(text) > 4*maxWholeDigitCount {
		return Number{}, NewOverflowError()
	}
	coefficient, isValid := new(big.Int).SetString(string(text), 0)
	if !isValid {
		return Number{}, ErrSyntax
	}
	n := NewLarge(coefficient, 0)
	return n, n.CheckRange()
}

func parseDecimal(text []byte) (Number, error) {
	const maxExponent = 1<<30 - 1
	var buffer [40]byte
	digits, rest := cutDigits(buffer[:0], text)
	scale := 0
	if len(rest) > 0 && rest[0] == '.' {
		wholeCount := len(digits)
		digits, rest = cutDigits(digits, rest[1:])
		scale = len(digits) - wholeCount
	}
	if len(digits) > 0 && len(rest) > 0 && rest[0]|0x20 == 'e' {
		unsigned, sign := cutSign(rest[1:])
		exponentDigits, after := cutDigits(nil, unsigned)
		exponent := 0
		for _, digit := range exponentDigits {
			if exponent = 10*exponent + int(digit-'0'); exponent > maxExponent {
				return Number{}, NewOverflowError()
			}
		}
		if len(exponentDigits) > 0 {
			scale, rest = scale-sign*exponent, after
		}
	}
	if len(digits) == 0 || len(rest) > 0 {
		return Number{}, ErrSyntax
	}
	for len(digits) > 0 && digits[0] == '0' {
		digits = digits[1:]
	}
	switch {
	case scale > maxScale || len(digits) > 0 && len(digits)-scale > maxWholeDigitCount:
		return Number{}, NewOverflowError()
	case len(digits) == 0:
		return New(0, max(scale, 0)), nil
	case len(digits) > maxWideDigitCount || scale < 0:
		return NewLarge(parseDigits(digits), scale), nil
	}
	return newWide(parseWide(digits), false, scale), nil
}

// AppendText appends PostgreSQL's text format.
func (n Number) AppendText(output []byte) []byte {
	if !n.IsFinite() {
		return append(output, [...]string{"-Infinity", "", "Infinity", "NaN"}[n.class+1]...)
	}
	if n.Sign() < 0 {
		output = append(output, '-')
	}
	var buffer [40]byte
	digits := n.appendDigits(buffer[:0])
	wholeCount := len(digits) - n.Scale()
	switch {
	case n.scale == 0:
		return append(output, digits...)
	case wholeCount <= 0:
		return append(appendRepeated(append(output, "0."...), '0', -wholeCount), digits...)
	}
	return append(append(append(output, digits[:wholeCount]...), '.'), digits[wholeCount:]...)
}

// String returns PostgreSQL's text format.
func (n Number) String() string { return string(n.AppendText(nil)) }

// The sign field of the binary format.
const (
	signPositive, signNegative                  = 0, 0x4000
	signNaN, signInfinity, signNegativeInfinity = 0xc000, 0xd000, 0xf000
)

// AppendBinary appends PostgreSQL's binary format: the count of groups of four digits, the weight of the first, the sign,
// the scale and the groups, each in 16 bits.
func (n Number) AppendBinary(output []byte) []byte {
	const infinityScale = 32 // PostgreSQL sends bits of its header here.
	sign, scale, weight := signPositive, n.Scale(), 0
	var buffer [32]byte
	digits := buffer[:0]
	switch {
	case n.IsNaN():
		sign = signNaN
	case n.class == classInfinity:
		sign, scale = signInfinity, infinityScale
	case n.class == classNegativeInfinity:
		sign, scale = signNegativeInfinity, infinityScale
	case n.Sign() != 0:
		if n.Sign() < 0 {
			sign = signNegative
		}
		exponent := n.GetExponent()
		weight = (exponent - 1) >> 2
		digits = bytes.TrimRight(n.appendDigits(appendRepeated(digits, '0', 4*weight+4-exponent)), "0")
		digits = appendRepeated(digits, '0', -len(digits)&3)
	}
	for _, field := range [...]int{len(digits) / 4, weight, sign, scale} {
		output = binary.BigEndian.AppendUint16(output, uint16(field))
	}
	for ; len(digits) > 0; digits = digits[4:] {
		output = binary.BigEndian.AppendUint16(output, uint16(digits[0]-'0')*1000+uint16(digits[1]-'0')*100+uint16(digits[2]-'0')*10+uint16(digits[3]-'0'))
	}
	return output
}

// ParseBinary is the inverse of AppendBinary. It drops the digits beyond the scale.
func ParseBinary(input []byte) (Number, error) {
	const headerBytes = 8
	if len(input) < headerBytes || len(input) != headerBytes+2*int(binary.BigEndian.Uint16(input)) {
		return Number{}, ErrSyntax
	}
	weight, sign, scale := int(int16(binary.BigEndian.Uint16(input[2:]))), binary.BigEndian.Uint16(input[4:]), int(binary.BigEndian.Uint16(input[6:]))
	var buffer [40]byte
	digits := buffer[:0]
	for groups := input[headerBytes:]; len(groups) > 0; groups = groups[2:] {
		group := binary.BigEndian.Uint16(groups)
		if group > 9999 {
			return Number{}, ErrSyntax
		}
		digits = append(digits, byte('0'+group/1000), byte('0'+group/100%10), byte('0'+group/10%10), byte('0'+group%10))
	}
	switch {
	case sign == signNaN:
		return NaN, nil
	case sign == signInfinity:
		return Infinity, nil
	case sign == signNegativeInfinity:
		return NegativeInfinity, nil
	case scale > maxScale || sign != signPositive && sign != signNegative:
		return Number{}, ErrSyntax
	}
	var n Number
	if digitScale := len(digits) - 4*weight - 4; len(digits) <= maxWideDigitCount && digitScale >= 0 {
		n = newWide(parseWide(digits), false, digitScale)
	} else {
		n = NewLarge(parseDigits(digits), digitScale)
	}
	if n = n.Round(scale, RoundTowardZero); sign == signNegative {
		n = n.Negate()
	}
	return n, n.CheckRange()
}
