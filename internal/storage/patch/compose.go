package patch

import (
	"sort"

	"quorate/internal/platform/codec"
)

// piece is a range of a patch's result that comes from literal or, if that is nil, from the base.
type piece struct {
	start, end   int
	literal      []byte
	baseDistance int
}

// appendPieces appends the nonempty pieces of patch, which must be valid.
func appendPieces(pieces []piece, patch []byte) []piece {
	reader := codec.NewReader(patch)
	for offset := 0; reader.Len() > 0 && reader.Err() == nil; {
		literal, copyLength, baseDistance := reader.ReadBytes(), int(reader.ReadUint()), int(reader.ReadInt())
		copyOffset := offset + len(literal)
		if len(literal) > 0 {
			pieces = append(pieces, piece{start: offset, end: copyOffset, literal: literal})
		}
		if offset = copyOffset + copyLength; copyLength > 0 {
			pieces = append(pieces, piece{start: copyOffset, end: offset, baseDistance: baseDistance})
		}
	}
	return pieces
}

// Composer merges two consecutive patches without their base. It is not safe for concurrent use.
type Composer struct {
	firstPieces, secondPieces []piece
	result                    []byte
	// The step that is not yet in result.
	literal                  []byte
	copyLength, baseDistance int
}

// Append appends the patch that has the effect of first and then second. Both must be valid patches.
func (c *Composer) Append(buffer, first, second []byte) []byte {
	c.firstPieces, c.secondPieces, c.result = appendPieces(c.firstPieces[:0], first), appendPieces(c.secondPieces[:0], second), buffer
	for _, next := range c.secondPieces {
		if next.literal != nil {
			c.addLiteral(next.literal)
		} else {
			c.resolveCopy(next)
		}
	}
	c.finishStep()
	return c.result
}

// resolveCopy adds the pieces of the first patch that built the source range of copied.
func (c *Composer) resolveCopy(copied piece) {
	start, end := copied.start+copied.baseDistance, copied.end+copied.baseDistance
	index := sort.Search(len(c.firstPieces), func(index int) bool { return c.firstPieces[index].end > start })
	for ; start < end; index++ {
		source := c.firstPieces[index]
		length := min(source.end, end) - start
		if source.literal != nil {
			c.addLiteral(source.literal[start-source.start:][:length])
		} else {
			c.addCopy(length, copied.baseDistance+source.baseDistance)
		}
		start += length
	}
}

func (c *Composer) addLiteral(literal []byte) {
	if c.copyLength > 0 {
		c.finishStep()
	}
	c.literal = append(c.literal, literal...)
}

func (c *Composer) addCopy(length, baseDistance int) {
	if c.copyLength > 0 && baseDistance != c.baseDistance {
		c.finishStep()
	}
	c.copyLength, c.baseDistance = c.copyLength+length, baseDistance
}

func (c *Composer) finishStep() {
	c.result = appendStep(c.result, c.literal, c.copyLength, c.baseDistance)
	c.literal, c.copyLength, c.baseDistance = c.literal[:0], 0, 0
}
