package textsearch

import (
	"slices"
	"strings"
)

// findEntries returns the entries with the lexeme or the prefix of operand, whatever their weights.
func (v Vector) findEntries(operand *Query) Vector {
	start, _ := slices.BinarySearchFunc(v, operand.Lexeme, func(entry Entry, lexeme string) int { return strings.Compare(entry.Lexeme, lexeme) })
	end := start
	for end < len(v) && operand.acceptsLexeme(v[end].Lexeme) {
		end++
	}
	return v[start:end]
}

func (q *Query) acceptsLexeme(lexeme string) bool {
	return lexeme == q.Lexeme || q.IsPrefix && strings.HasPrefix(lexeme, q.Lexeme)
}

func (q *Query) acceptsWeight(position Position) bool {
	return q.Weights == 0 || q.Weights>>position.GetWeight()&1 != 0
}

// Matches implements the operator @@.
func (v Vector) Matches(q *Query) bool {
	if q == nil {
		return false
	}
	switch q.Operator {
	case Operand:
		return slices.ContainsFunc(v.findEntries(q), func(entry Entry) bool {
			return len(entry.Positions) == 0 || slices.ContainsFunc(entry.Positions, q.acceptsWeight)
		})
	case Not:
		return !v.Matches(q.Right)
	case And:
		return v.Matches(q.Left) && v.Matches(q.Right)
	case Or:
		return v.Matches(q.Left) || v.Matches(q.Right)
	}
	found := v.locateMatches(q)
	return !found.isUnknown && !found.isEmpty()
}

// matchSet holds the offsets at which the matches of a part of a phrase end.
type matchSet struct {
	offsets []int
	// isComplement means that the matches are at all other offsets. isUnknown means that a lexeme has no positions.
	isComplement, isUnknown bool
	// width is the distance from the start to the end of each match.
	width int
}

func (s matchSet) isEmpty() bool { return len(s.offsets) == 0 && !s.isComplement && !s.isUnknown }

func (v Vector) locateMatches(q *Query) (result matchSet) {
	switch q.Operator {
	case Operand:
		for _, entry := range v.findEntries(q) {
			result.isUnknown = result.isUnknown || len(entry.Positions) == 0
			for _, position := range entry.Positions {
				if q.acceptsWeight(position) {
					result.offsets = append(result.offsets, position.GetOffset())
				}
			}
		}
		slices.Sort(result.offsets)
		result.offsets = slices.Compact(result.offsets)
		return result
	case Not:
		result = v.locateMatches(q.Right)
		result.isComplement = !result.isComplement
		return result
	}
	left, right := v.locateMatches(q.Left), v.locateMatches(q.Right)
	combine := func(isInLeft, isInRight bool) bool {
		return isInLeft && isInRight || q.Operator == Or && (isInLeft || isInRight)
	}
	if !combine(!left.isEmpty(), !right.isEmpty()) || left.isUnknown || right.isUnknown {
		return matchSet{isUnknown: combine(!left.isEmpty(), !right.isEmpty())}
	}
	for _, side := range [...]*matchSet{&left, &right} {
		if side.isEmpty() {
			side.width = 0
		}
	}
	if result.width = max(left.width, right.width); q.Operator == Phrase {
		result.width, right.width = left.width+q.Distance+right.width, left.width+q.Distance+right.width
	}
	leftShift, rightShift := result.width-left.width, result.width-right.width
	result.isComplement = combine(left.isComplement, right.isComplement)
	for len(left.offsets) > 0 || len(right.offsets) > 0 {
		isInLeft := len(left.offsets) > 0 && (len(right.offsets) == 0 || left.offsets[0]+leftShift <= right.offsets[0]+rightShift)
		isInRight := len(right.offsets) > 0 && (len(left.offsets) == 0 || left.offsets[0]+leftShift >= right.offsets[0]+rightShift)
		var offset int
		if isInLeft {
			offset, left.offsets = left.offsets[0]+leftShift, left.offsets[1:]
		}
		if isInRight {
			offset, right.offsets = right.offsets[0]+rightShift, right.offsets[1:]
		}
		if combine(isInLeft != left.isComplement, isInRight != right.isComplement) != result.isComplement {
			result.offsets = append(result.offsets, offset&maxPosition) // It wraps around in PostgreSQL too.
		}
	}
	return result
}
