package numeric

import (
	"cmp"
	"encoding/binary"
	"math/bits"
)

// Compact is a finite Number in one word: a coefficient of 59 bits above a scale of 5. Each operation gives the result
// of Number's, or reports that a Compact cannot hold it. The zero value is 0.
type Compact int64

const (
	compactScaleBits = 5
	maxCompactScale  = 1<<compactScaleBits - 1
	// maxCompactShift is the greatest power of ten that an int64 holds.
	maxCompactShift = 18
)

// NewCompact returns coefficient / 10^scale.
func NewCompact(coefficient int64, scale int) (_ Compact, fits bool) {
	shifted := coefficient << compactScaleBits
	return Compact(shifted | int64(scale)), shifted>>compactScaleBits == coefficient && uint(scale) <= maxCompactScale
}

func (c Compact) getCoefficient() int64 { return int64(c >> compactScaleBits) }

func (c Compact) getScale() int { return int(c & maxCompactScale) }

// Expand returns c as a Number.
func (c Compact) Expand() Number { return New(c.getCoefficient(), c.getScale()) }

// ConvertToCompact is the inverse of Compact.Expand.
func (n Number) ConvertToCompact() (_ Compact, fits bool) {
	if n.class != classFinite || n.large != nil || n.magnitude.high != 0 || int64(n.magnitude.low) < 0 {
		return 0, false
	}
	return NewCompact(int64(n.Sign())*int64(n.magnitude.low), n.Scale())
}

// DecodeCompact is Decode followed by ConvertToCompact. It is fastest if encoded has a capacity of at least 9 bytes.
func DecodeCompact(encoded []byte) (_ Compact, fits bool) {
	const wordBytes, maxExponent = 8, 17
	if uint(len(encoded)-1) <= wordBytes && cap(encoded) > wordBytes {
		if exponent := int(encoded[0]) - headerZero + minShortExponent - 2; exponent >= minShortExponent && exponent <= maxExponent-wordBytes {
			// The low four bits of a space are those of the digit 0, and only a digit has bit 4.
			length := len(encoded) - 1
			word := binary.LittleEndian.Uint64(encoded[1:1+wordBytes]) << (64 - 8*uint(length))
			digitCount := bits.OnesCount64(word & 0x1010101010101010)
			word = (word & 0x0f0f0f0f0f0f0f0f) * (10<<8 + 1) >> 8
			word = (word & 0x00ff00ff00ff00ff) * (100<<16 + 1) >> 16
			word = (word & 0x0000ffff0000ffff) * (10000<<32 + 1) >> 32
			shift := max(exponent-digitCount, 0)
			return Compact(word*powersOfTen[shift].low<<compactScaleBits) | Compact(length-exponent+shift), true
		}
	}
	if scale := len(encoded) - 1; uint(scale) <= maxCompactScale && encoded[0] == headerZero {
		return Compact(scale), true
	}
	return Decode(encoded).ConvertToCompact()
}

// AppendEncoded is Number.AppendEncoded.
func (c Compact) AppendEncoded(output []byte) []byte {
	coefficient, scale := uint64(c.getCoefficient()), c.getScale()
	if c.getCoefficient() <= 0 || scale > -minShortExponent {
		return c.Expand().AppendEncoded(output)
	}
	var buffer [20]byte
	start, end := len(buffer), len(buffer)
	for ; coefficient > 0; coefficient /= 10 {
		start--
		buffer[start] = '0' + byte(coefficient%10)
	}
	for buffer[end-1] == '0' {
		end--
	}
	output = append(append(output, byte(headerZero+len(buffer)-start-scale-minShortExponent+2)), buffer[start:end]...)
	return appendRepeated(output, ' ', min(len(buffer)-end, scale))
}

// raiseScale requires that scale is at least that of c.
func (c Compact) raiseScale(scale int) (_ Compact, fits bool) {
	shift := scale - c.getScale()
	if shift > maxCompactShift {
		return 0, false
	}
	product, hasOverflowed := MultiplyChecked(int64(c&^maxCompactScale), int64(powersOfTen[shift].low))
	return Compact(product) | Compact(scale), !hasOverflowed
}

func alignScales(left, right Compact) (_, _ Compact, fits bool) {
	if left.getScale() < right.getScale() {
		left, fits = left.raiseScale(right.getScale())
	} else {
		right, fits = right.raiseScale(left.getScale())
	}
	return left, right, fits
}

// AddAligned is the part of Add that the compiler inlines. It also fails if the scales differ.
func (c Compact) AddAligned(other Compact) (_ Compact, isDone bool) {
	sum := c + other&^maxCompactScale
	return sum, (c^other)&maxCompactScale == 0 && (c^sum)&(other^sum) >= 0
}

// Add is Number.Add.
func (c Compact) Add(other Compact) (_ Compact, fits bool) {
	c, other, fits = alignScales(c, other)
	sum, isDone := c.AddAligned(other)
	return sum, fits && isDone
}

// Subtract is Number.Subtract.
func (c Compact) Subtract(other Compact) (_ Compact, fits bool) {
	c, other, fits = alignScales(c, other)
	difference := c - other&^maxCompactScale
	return difference, fits && (c^other)&(c^difference) >= 0
}

// Multiply is Number.Multiply.
func (c Compact) Multiply(other Compact) (_ Compact, fits bool) {
	product, hasOverflowed := MultiplyChecked(int64(c&^maxCompactScale), other.getCoefficient())
	scale := c&maxCompactScale + other&maxCompactScale
	return Compact(product) | scale, !hasOverflowed && scale <= maxCompactScale
}

// Compare is Number.Compare.
func (c Compact) Compare(other Compact) int {
	if (c^other)&maxCompactScale == 0 {
		return cmp.Compare(c, other)
	}
	if left, right, fits := alignScales(c, other); fits {
		return cmp.Compare(left, right)
	}
	return c.Expand().Compare(other.Expand())
}

// Round is Number.Round with RoundNearest.
func (c Compact) Round(scale int) (_ Compact, fits bool) {
	switch shift := c.getScale() - scale; {
	case uint(scale) > maxCompactScale || shift > maxCompactShift:
		return 0, false
	case shift <= 0:
		return c.raiseScale(scale)
	default:
		coefficient, divisor := c.getCoefficient(), int64(powersOfTen[shift].low)
		return NewCompact((coefficient+(coefficient>>63|1)*(divisor/2))/divisor, scale)
	}
}

// TrimScale is Number.TrimScale. Equal numbers have the same result.
func (c Compact) TrimScale() Compact {
	coefficient, scale := c.getCoefficient(), c.getScale()
	for scale > 0 && coefficient%10 == 0 {
		coefficient, scale = coefficient/10, scale-1
	}
	return Compact(coefficient<<compactScaleBits | int64(scale))
}
