package numeric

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
	var buffer [40]byte
	d := n.convertToDecimal(buffer[:0])
	return d.appendEncoded(output)
}

func (d *decimal) appendEncoded(output []byte) []byte {
	digits, exponent, sign := d.digits, d.exponent, 1
	if len(digits) == 0 {
		return appendRepeated(append(output, [...]byte{headerNegativeInfinity, headerZero, headerInfinity, headerNaN}[d.class+1]), ' ', int(d.scale))
	}
	if d.isNegative {
		sign = -1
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
	return appendRepeated(output, ' ', int(d.scale)-max(len(digits)-exponent, 0))
}

func appendRepeated(output []byte, character byte, count int) []byte {
	for range count {
		output = append(output, character)
	}
	return output
}

// Decode is the inverse of AppendEncoded. Malformed input gives an arbitrary number.
func Decode(encoded []byte) Number {
	var buffer [40]byte
	d := decodeDecimal(encoded, buffer[:0])
	return d.convertToNumber()
}

// decodeDecimal aliases encoded, or appends the digits of a negative number to buffer.
func decodeDecimal(encoded, buffer []byte) (d decimal) {
	if len(encoded) == 0 {
		return d
	}
	end := len(encoded)
	for end > 1 && encoded[end-1] == ' ' {
		end--
	}
	distance, digits := int(encoded[0])-headerZero, encoded[1:end]
	d.scale, d.isNegative = int32(len(encoded)-end), distance < 0
	if len(digits) == 0 {
		d.class = class(min(max(distance/(maxHeaderDistance+1), -1), 1))
		if encoded[0] == headerNaN {
			d.class = classNaN
		}
		return d
	}
	if d.isNegative {
		distance, digits = -distance, digits[:len(digits)-1]
	}
	d.exponent = distance + minShortExponent - 2
	if (distance == 1 || distance == maxHeaderDistance) && len(digits) >= 3 {
		biased := (int(digits[0]-'0')<<12 | int(digits[1]-'0')<<6 | int(digits[2]-'0')) & exponentMask
		if d.isNegative {
			biased ^= exponentMask
		}
		d.exponent, digits = biased-exponentBias, digits[3:]
	}
	if d.isNegative {
		for _, digit := range digits {
			buffer = append(buffer, '0'+'9'-digit)
		}
		digits = buffer
	}
	d.digits, d.scale = digits, d.scale+int32(max(len(digits)-d.exponent, 0))
	return d
}
