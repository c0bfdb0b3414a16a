// Package patch encodes a block as its difference from a base block. A patch is a list of steps, each
// of which appends literal bytes and then a range of the base. The format is persisted and cannot change.
package patch

import (
	"encoding/binary"
	"math/bits"

	"quorate/internal/platform/codec"
)

const (
	// BlockSize is the length of every block and base.
	BlockSize = 4096

	wordSize       = 8   // The shortest range that a patch copies.
	lineSize       = 128 // The unit of vectorized comparison.
	patchIndexBits = 11
)

// Encoder finds the ranges that a block shares with a base. It is not safe for concurrent use.
type Encoder struct {
	// baseOffsets maps the hash of a word to an aligned offset at which the base may have it.
	baseOffsets [1 << patchIndexBits]uint16
}

func loadWord(block []byte, offset int) uint64 { return binary.LittleEndian.Uint64(block[offset:]) }

func hashWord(word uint64) uint64 {
	const oddMultiplier = 0xff51afd7ed558ccd
	return word * oddMultiplier >> (64 - patchIndexBits)
}

// indexBase indexes every word of the lines that differ, because moved bytes leave such a line, and one
// word of each other line. Lower offsets replace higher ones, which favours long runs of zeros.
func (e *Encoder) indexBase(base, block []byte) {
	for lineStart := BlockSize - lineSize; lineStart >= 0; lineStart -= lineSize {
		line, offset := (*[lineSize]byte)(base[lineStart:]), 0
		if *line != *(*[lineSize]byte)(block[lineStart:]) {
			offset = lineSize - wordSize
		}
		for ; offset >= 0; offset -= wordSize {
			e.baseOffsets[hashWord(loadWord(line[:], offset))] = uint16(lineStart + offset)
		}
	}
}

// Append appends the patch from base to block. It gives up and returns nil once the result would
// be longer than maxLength.
func (e *Encoder) Append(buffer, base, block []byte, maxLength int) []byte {
	e.indexBase(base, block)
	literalStart := 0
	for offset := 0; offset <= BlockSize-wordSize && len(buffer)+offset-literalStart <= maxLength; {
		word, baseOffset := loadWord(block, offset), offset
		if loadWord(base, baseOffset) != word {
			baseOffset = int(e.baseOffsets[hashWord(word)])
		}
		if loadWord(base, baseOffset) != word {
			offset++
			continue
		}
		for offset > literalStart && baseOffset > 0 && block[offset-1] == base[baseOffset-1] {
			offset, baseOffset = offset-1, baseOffset-1
		}
		length := countEqualBytes(block[offset:], base[baseOffset:])
		buffer = appendStep(buffer, block[literalStart:offset], length, baseOffset-offset)
		offset, literalStart = offset+length, offset+length
	}
	if literalStart < BlockSize {
		buffer = appendStep(buffer, block[literalStart:], 0, 0)
	}
	if len(buffer) > maxLength {
		return nil
	}
	return buffer
}

func appendStep(buffer, literal []byte, copyLength, baseDistance int) []byte {
	return codec.AppendInt(codec.AppendUint(codec.AppendBytes(buffer, literal), uint64(copyLength)), int64(baseDistance))
}

// countEqualBytes returns the length of the common prefix of left and right.
func countEqualBytes(left, right []byte) int {
	count, limit := 0, min(len(left), len(right))
	for count+lineSize <= limit && *(*[lineSize]byte)(left[count:]) == *(*[lineSize]byte)(right[count:]) {
		count += lineSize
	}
	for ; count+wordSize <= limit; count += wordSize {
		if difference := loadWord(left, count) ^ loadWord(right, count); difference != 0 {
			return count + bits.TrailingZeros64(difference)/8
		}
	}
	for count < limit && left[count] == right[count] {
		count++
	}
	return count
}

// Apply fills destination from base and patch. Both blocks have BlockSize bytes.
func Apply(base, patch, destination []byte) error {
	reader := codec.NewReader(patch)
	for offset := uint64(0); offset < BlockSize && reader.Err() == nil; {
		literal, copyLength, baseDistance := reader.ReadBytes(), reader.ReadUint(), reader.ReadInt()
		copyOffset := offset + uint64(len(literal))
		baseOffset := copyOffset + uint64(baseDistance)
		if copyLength > BlockSize || max(copyOffset, baseOffset) > BlockSize-copyLength {
			reader.Fail("patch copies %d bytes from offset %d to offset %d", copyLength, baseOffset, copyOffset)
			break
		}
		copy(destination[offset:], literal)
		copy(destination[copyOffset:], base[baseOffset:][:copyLength])
		offset = copyOffset + copyLength
	}
	return reader.Finish()
}
