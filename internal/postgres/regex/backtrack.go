package regex

import (
	"bytes"
	"regexp/syntax"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// The translator writes the constructs that package regexp lacks as groups with these names.
const (
	groupAhead, groupNotAhead   = "ahead", "not_ahead"
	groupBehind, groupNotBehind = "behind", "not_behind"
	// groupReference precedes the number of the group to repeat.
	groupReference = "reference"
)

// A search cannot be canceled, so it has limits. They count steps, which every node does alike.
const maxStepCount, stepsPerTextByte, maxRecursionDepth = 5_000_000, 20, 200_000

// backtracker runs an expression with lookaround or back references, which can take exponential time.
type backtracker struct {
	tree                        *syntax.Regexp
	prefersLongest, ignoresCase bool
	// groupNumbers maps the number of a group in tree to that in the pattern.
	groupNumbers []int
	groupCount   int
}

func newBacktracker(tree *syntax.Regexp, prefersLongest, ignoresCase bool) *backtracker {
	b := &backtracker{tree: tree, prefersLongest: prefersLongest, ignoresCase: ignoresCase, groupNumbers: []int{0}}
	for _, name := range tree.CapNames()[1:] {
		if name == "" {
			b.groupCount++
		}
		b.groupNumbers = append(b.groupNumbers, b.groupCount)
	}
	return b
}

type attempt struct {
	*backtracker
	text   []byte
	groups []int
	// remainingSteps is negative once a limit has been exceeded. Every match then succeeds, which ends the search.
	remainingSteps *int
	depth          int
}

func (b *backtracker) find(s *Search) (best []int) {
	a := attempt{backtracker: b, text: s.text, groups: slices.Repeat([]int{-1}, 2*b.groupCount+2), remainingSteps: &s.remainingSteps}
	for start := s.offset; start <= len(s.text) && best == nil; start++ {
		if start < len(s.text) && !utf8.RuneStart(s.text[start]) {
			continue
		}
		a.match(b.tree, start, func(end int) bool {
			if best == nil || end > best[1] {
				best = append(append(best[:0], start, end), a.groups[2:]...)
			}
			return !b.prefersLongest || s.needsOnlyExistence || end == len(s.text)
		})
		if s.remainingSteps < 0 {
			s.Err = query.NewSQLError(sqlstate.ProgramLimitExceeded, "the regular expression needs too many steps for its lookaround or back references")
			return nil
		}
	}
	return best
}

// match calls proceed with each end of a match of node at offset, in the order of preference, until that returns true.
func (a *attempt) match(node *syntax.Regexp, offset int, proceed func(int) bool) bool {
	if *a.remainingSteps--; *a.remainingSteps < 0 || a.depth > maxRecursionDepth {
		*a.remainingSteps = -1
		return true
	}
	a.depth++
	isMatch := a.matchNode(node, offset, proceed)
	a.depth--
	return isMatch
}

func (a *attempt) matchNode(node *syntax.Regexp, offset int, proceed func(int) bool) bool {
	character, size := utf8.DecodeRune(a.text[offset:])
	switch node.Op {
	case syntax.OpEmptyMatch:
		return proceed(offset)
	case syntax.OpLiteral:
		return a.matchText([]byte(string(node.Rune)), node.Flags&syntax.FoldCase != 0, offset, proceed)
	case syntax.OpCharClass:
		index, isBound := slices.BinarySearch(node.Rune, character) // The elements are pairs of inclusive bounds.
		return size > 0 && (isBound || index%2 == 1) && proceed(offset+size)
	case syntax.OpAnyChar, syntax.OpAnyCharNotNL:
		return size > 0 && (character != '\n' || node.Op == syntax.OpAnyChar) && proceed(offset+size)
	case syntax.OpConcat:
		return a.matchSequence(node.Sub, offset, proceed)
	case syntax.OpAlternate:
		return slices.ContainsFunc(node.Sub, func(branch *syntax.Regexp) bool { return a.match(branch, offset, proceed) })
	case syntax.OpStar, syntax.OpPlus, syntax.OpQuest, syntax.OpRepeat:
		return a.matchRepetition(node, 0, offset, proceed)
	case syntax.OpCapture:
		return a.matchGroup(node, offset, proceed)
	}
	previous, previousSize := utf8.DecodeLastRune(a.text[:offset])
	if previousSize == 0 {
		previous = -1
	}
	if size == 0 {
		character = -1
	}
	return syntax.EmptyOpContext(previous, character)&anchorsByOperation[node.Op] != 0 && proceed(offset)
}

var anchorsByOperation = map[syntax.Op]syntax.EmptyOp{
	syntax.OpBeginLine: syntax.EmptyBeginLine, syntax.OpEndLine: syntax.EmptyEndLine, syntax.OpBeginText: syntax.EmptyBeginText,
	syntax.OpEndText: syntax.EmptyEndText, syntax.OpWordBoundary: syntax.EmptyWordBoundary, syntax.OpNoWordBoundary: syntax.EmptyNoWordBoundary,
}

func (a *attempt) matchText(expected []byte, ignoresCase bool, offset int, proceed func(int) bool) bool {
	actual := a.text[offset:min(offset+len(expected), len(a.text))]
	*a.remainingSteps -= len(actual) / 16
	isEqual := bytes.Equal(actual, expected) || ignoresCase && slices.EqualFunc(actual, expected, func(left, right byte) bool {
		return left == right || isLetter(rune(left)) && left^right == 0x20
	})
	return isEqual && proceed(offset+len(expected))
}

func (a *attempt) matchSequence(nodes []*syntax.Regexp, offset int, proceed func(int) bool) bool {
	if len(nodes) == 0 {
		return proceed(offset)
	}
	return a.match(nodes[0], offset, func(end int) bool { return a.matchSequence(nodes[1:], end, proceed) })
}

func (a *attempt) matchRepetition(node *syntax.Regexp, count, offset int, proceed func(int) bool) bool {
	minimum, maximum := node.Min, node.Max
	switch node.Op {
	case syntax.OpStar:
		minimum, maximum = 0, -1
	case syntax.OpPlus:
		minimum, maximum = 1, -1
	case syntax.OpQuest:
		minimum, maximum = 0, 1
	}
	mayEnd, isReluctant := count >= minimum, node.Flags&syntax.NonGreedy != 0
	return mayEnd && isReluctant && proceed(offset) ||
		count != maximum && a.match(node.Sub[0], offset, func(end int) bool {
			return (end > offset || count < max(minimum, 1)) && a.matchRepetition(node, count+1, end, proceed)
		}) ||
		mayEnd && !isReluctant && proceed(offset)
}

func (a *attempt) matchGroup(node *syntax.Regexp, offset int, proceed func(int) bool) bool {
	switch node.Name {
	case "":
		bounds := a.groups[2*a.groupNumbers[node.Cap]:][:2]
		return a.match(node.Sub[0], offset, func(end int) bool {
			previous := [2]int(bounds)
			bounds[0], bounds[1] = offset, end
			isMatch := proceed(end)
			copy(bounds, previous[:])
			return isMatch
		})
	case groupAhead, groupNotAhead:
		return a.match(node.Sub[0], offset, func(int) bool { return true }) == (node.Name == groupAhead) && proceed(offset)
	case groupBehind, groupNotBehind:
		isMatch := false
		for start := offset; start >= max(offset-measureBytes(node.Sub[0], offset), 0) && !isMatch; start-- {
			isMatch = (start == offset || utf8.RuneStart(a.text[start])) && a.match(node.Sub[0], start, func(end int) bool { return end == offset })
		}
		return isMatch == (node.Name == groupBehind) && proceed(offset)
	}
	number, _ := strconv.Atoi(strings.TrimPrefix(node.Name, groupReference))
	return a.groups[2*number] >= 0 && a.matchText(a.text[a.groups[2*number]:a.groups[2*number+1]], a.ignoresCase, offset, proceed)
}

// measureBytes returns a bound on the size of a match of node, which is limit for any repetition without one.
func measureBytes(node *syntax.Regexp, limit int) int {
	size := utf8.UTFMax
	if node.Op == syntax.OpLiteral {
		size *= len(node.Rune)
	}
	for _, child := range node.Sub {
		size += measureBytes(child, limit)
	}
	if node.Op == syntax.OpStar || node.Op == syntax.OpPlus || node.Op == syntax.OpRepeat && node.Max < 0 {
		return limit
	}
	return min(size*max(node.Max, 1), limit)
}
