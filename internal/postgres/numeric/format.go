package numeric

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/big"
	"strings"
)

// ErrSyntax means that the input of a parser is malformed.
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
func Parse(text []byte) (Number, error) {
	var buffer [40]byte
	d, err := parseText(text, buffer[:0])
	return d.convertToNumber(), err
}

// EncodeText appends the stored encoding of the text that Parse accepts.
func EncodeText(output, text []byte) ([]byte, error) {
	var buffer [40]byte
	d, err := parseText(text, buffer[:0])
	return d.appendEncoded(output), err
}

func parseText(text, buffer []byte) (d decimal, err error) {
	magnitude, sign := cutSign(text)
	switch {
	case len(magnitude) > 2 && magnitude[0] == '0' && strings.IndexByte("xob", magnitude[1]|0x20) >= 0:
		var n Number
		n, err = parseWithRadix(magnitude)
		d = n.convertToDecimal(buffer)
	case len(magnitude) > 0 && magnitude[0] <= '9':
		d, err = parseDecimal(magnitude, buffer)
	case bytes.EqualFold(text, []byte("nan")):
		d.class = classNaN
	case bytes.EqualFold(magnitude, []byte("inf")) || bytes.EqualFold(magnitude, []byte("infinity")):
		d.class = class(sign)
	default:
		err = ErrSyntax
	}
	d.isNegative = sign < 0 && len(d.digits) > 0
	return d, err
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

func parseDecimal(text, buffer []byte) (decimal, error) {
	const maxExponent = 1<<30 - 1
	digits, rest := cutDigits(buffer, text)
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
				return decimal{}, NewOverflowError()
			}
		}
		if len(exponentDigits) > 0 {
			scale, rest = scale-sign*exponent, after
		}
	}
	if len(digits) == 0 || len(rest) > 0 {
		return decimal{}, ErrSyntax
	}
	d := newDecimal(digits, scale, max(scale, 0), false)
	if scale > MaxScale || d.exponent > maxWholeDigitCount {
		return decimal{}, NewOverflowError()
	}
	return d, nil
}

// AppendText appends PostgreSQL's text format.
func (n Number) AppendText(output []byte) []byte {
	var buffer [40]byte
	d := n.convertToDecimal(buffer[:0])
	return d.appendText(output)
}

// FormatText appends the text format of a stored encoding.
func FormatText(output, encoded []byte) []byte {
	var buffer [40]byte
	d := decodeDecimal(encoded, buffer[:0])
	return d.appendText(output)
}

func (d *decimal) appendText(output []byte) []byte {
	if d.class != classFinite {
		return append(output, [...]string{"-Infinity", "", "Infinity", "NaN"}[d.class+1]...)
	}
	if d.isNegative {
		output = append(output, '-')
	}
	wholeCount := min(max(d.exponent, 0), len(d.digits))
	if output = appendRepeated(append(output, d.digits[:wholeCount]...), '0', max(d.exponent, 1)-wholeCount); d.scale == 0 {
		return output
	}
	output = append(output, '.')
	end := len(output) + int(d.scale)
	output = append(appendRepeated(output, '0', -d.exponent), d.digits[wholeCount:]...)
	return appendRepeated(output, '0', end-len(output))
}

// String returns PostgreSQL's text format.
func (n Number) String() string { return string(n.AppendText(nil)) }

// The sign field of the binary format.
const (
	signPositive, signNegative                  = 0, 0x4000
	signNaN, signInfinity, signNegativeInfinity = 0xc000, 0xd000, 0xf000
)

// FormatBinary appends PostgreSQL's binary format of a stored encoding: the count of groups of four digits, the weight of
// the first, the sign, the scale and the groups, each in 16 bits.
func FormatBinary(output, encoded []byte) []byte {
	const infinityScale = 32 // PostgreSQL sends bits of its header here.
	var buffers [2][48]byte
	d := decodeDecimal(encoded, buffers[0][:0])
	sign, scale, weight, digits := signPositive, int(d.scale), 0, buffers[1][:0]
	switch {
	case d.class == classNaN:
		sign = signNaN
	case d.class == classInfinity:
		sign, scale = signInfinity, infinityScale
	case d.class == classNegativeInfinity:
		sign, scale = signNegativeInfinity, infinityScale
	case len(d.digits) > 0:
		if weight = (d.exponent - 1) >> 2; d.isNegative {
			sign = signNegative
		}
		digits = append(appendRepeated(digits, '0', 4*weight+4-d.exponent), d.digits...)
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

// EncodeBinary is the inverse of FormatBinary. It drops the digits beyond the scale.
func EncodeBinary(output, input []byte) ([]byte, error) {
	const headerBytes = 8
	if len(input) < headerBytes || len(input) != headerBytes+2*int(binary.BigEndian.Uint16(input)) {
		return nil, ErrSyntax
	}
	weight, sign, scale := int(int16(binary.BigEndian.Uint16(input[2:]))), binary.BigEndian.Uint16(input[4:]), int(binary.BigEndian.Uint16(input[6:]))
	var buffer [40]byte
	digits := buffer[:0]
	for groups := input[headerBytes:]; len(groups) > 0; groups = groups[2:] {
		group := binary.BigEndian.Uint16(groups)
		if group > 9999 {
			return nil, ErrSyntax
		}
		digits = append(digits, byte('0'+group/1000), byte('0'+group/100%10), byte('0'+group/10%10), byte('0'+group%10))
	}
	switch {
	case sign == signNaN:
		return NaN.AppendEncoded(output), nil
	case sign == signInfinity:
		return Infinity.AppendEncoded(output), nil
	case sign == signNegativeInfinity:
		return NegativeInfinity.AppendEncoded(output), nil
	case scale > MaxScale || sign != signPositive && sign != signNegative:
		return nil, ErrSyntax
	}
	digitScale := len(digits) - 4*weight - 4
	droppedCount := min(max(digitScale-scale, 0), len(digits))
	d := newDecimal(digits[:len(digits)-droppedCount], digitScale-droppedCount, scale, sign == signNegative)
	return d.appendEncoded(output), nil
}
