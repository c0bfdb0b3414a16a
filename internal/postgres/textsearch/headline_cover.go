package textsearch

import (
	"cmp"
	"slices"
	"sort"

	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// maxHeadlineItems bounds the tokens of a headline's text, and the offsets that the alternatives of its query combine.
const maxHeadlineItems = 1 << 20

// matchedToken is a token that an operand of the query accepts. Its copies have the indexes from first to last.
type matchedToken struct {
	lexeme                string
	position, first, last int
}

// cover is a shortest range of tokens that matches the query. It includes its end.
type cover struct{ start, end int }

// removeWeights returns a copy of q, and appends its operands.
func (q *Query) removeWeights(operands *[]*Query) *Query {
	if q == nil {
		return nil
	}
	copied := *q
	copied.Weights, copied.Left, copied.Right = 0, q.Left.removeWeights(operands), q.Right.removeWeights(operands)
	if q.Operator == Operand {
		*operands = append(*operands, &copied)
	}
	return &copied
}

// indexMatches returns a vector without the limit on positions.
func indexMatches(matches []matchedToken) (vector Vector) {
	for _, found := range slices.SortedStableFunc(slices.Values(matches), func(left, right matchedToken) int { return cmp.Compare(left.lexeme, right.lexeme) }) {
		if len(vector) == 0 || vector[len(vector)-1].Lexeme != found.lexeme {
			vector = append(vector, Entry{Lexeme: found.lexeme})
		}
		entry := &vector[len(vector)-1]
		entry.Positions = append(entry.Positions, NewPosition(found.position, 0))
	}
	return vector
}

// locateConjuncts returns sets from each of which a match needs one offset. It stops early once *offsetCount exceeds maxHeadlineItems.
func (v Vector) locateConjuncts(q *Query, offsetCount *int) (sets []matchSet, isMatch bool) {
	switch {
	case *offsetCount > maxHeadlineItems:
		return nil, false
	case q.Operator == Not:
		_, isMatch = v.locateConjuncts(q.Right, offsetCount)
		return nil, !isMatch
	case q.Operator == Operand || q.Operator == Phrase:
		found := v.locateMatches(q)
		if *offsetCount += len(found.offsets); found.isEmpty() || found.isComplement {
			return nil, found.isComplement
		}
		return []matchSet{found}, true
	}
	left, matchesLeft := v.locateConjuncts(q.Left, offsetCount)
	right, matchesRight := v.locateConjuncts(q.Right, offsetCount)
	if q.Operator == And && (!matchesLeft || !matchesRight) {
		return nil, false
	} else if q.Operator == And || left == nil || right == nil {
		return append(left, right...), matchesLeft || matchesRight
	}
	for index := 0; index < len(left)*len(right) && *offsetCount <= maxHeadlineItems; index++ {
		first, second := left[index/len(right)], right[index%len(right)]
		offsets := slices.Concat(first.offsets, second.offsets)
		slices.Sort(offsets)
		*offsetCount += len(offsets)
		sets = append(sets, matchSet{offsets: offsets, width: max(first.width, second.width)})
	}
	return sets, true
}

// findCoverPositions returns the first range from minimum that has a match of each set.
func findCoverPositions(sets []matchSet, minimum int) (start, end int, exists bool) {
	for _, set := range sets {
		index, _ := slices.BinarySearch(set.offsets, minimum)
		if index == len(set.offsets) {
			return 0, 0, false
		}
		end = max(end, set.offsets[index])
	}
	start = end
	for _, set := range sets {
		next, _ := slices.BinarySearch(set.offsets, end+set.width+1)
		start = min(start, set.offsets[next-1]-set.width)
	}
	return max(start, minimum), end, len(sets) > 0
}

func (a Analyzer) findCovers(q *Query, matches []matchedToken) (covers []cover, err error) {
	if q == nil {
		return nil, nil
	}
	offsetCount := 0
	sets, _ := indexMatches(matches).locateConjuncts(q, &offsetCount)
	if offsetCount > maxHeadlineItems {
		return nil, query.NewSQLError(sqlstate.ProgramLimitExceeded, "the query of a headline has more than %d matches", maxHeadlineItems)
	}
	findMatch := func(position int) int {
		return sort.Search(len(matches), func(index int) bool { return matches[index].position >= position })
	}
	for start, end, exists := findCoverPositions(sets, 0); exists && err == nil; start, end, exists = findCoverPositions(sets, start+1) {
		if inside := matches[findMatch(start):findMatch(end+1)]; len(inside) > 0 && indexMatches(inside).Matches(q) {
			covers = append(covers, cover{inside[0].first, inside[len(inside)-1].last})
		}
		err = a.Poll()
	}
	return covers, err
}
