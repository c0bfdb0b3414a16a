package textsearch

import (
	"cmp"
	"math"
	"slices"

	"quorate/internal/query"
	"quorate/internal/sql/portablemath"
	"quorate/internal/sql/sqlstate"
)

const byDistanceOfCovers = 4

type occurrence struct {
	Position
	lexeme string
}

// listOccurrences returns the positions that an operand of q accepts, in ascending order.
func (v Vector) listOccurrences(q *Query) (occurrences []occurrence) {
	isListed := map[occurrence]bool{}
	for _, operand := range q.appendOperands(nil) {
		for _, entry := range v.findEntries(operand) {
			for _, position := range entry.Positions {
				if next := (occurrence{position, entry.Lexeme}); operand.acceptsWeight(position) && !isListed[next] {
					occurrences, isListed[next] = append(occurrences, next), true
				}
			}
		}
	}
	slices.SortFunc(occurrences, func(left, right occurrence) int {
		return cmp.Or(cmp.Compare(left.Position, right.Position), cmp.Compare(left.lexeme, right.lexeme))
	})
	return occurrences
}

func (q *Query) hasNegation() bool {
	return q != nil && (q.Operator == Not || q.Left.hasNegation() || q.Right.hasNegation())
}

func buildVector(occurrences []occurrence) Vector {
	v := make(Vector, len(occurrences))
	for index, next := range occurrences {
		v[index] = Entry{next.lexeme, []Position{next.Position}}
	}
	return v.Normalize()
}

// ComputeCoverRank implements ts_rank_cd. A cover is a shortest run of words that matches q.
func (v Vector) ComputeCoverRank(q *Query, weights Weights, normalization int64, poll func() error) (_ float32, err error) {
	occurrences := v.listOccurrences(q)
	if len(occurrences) > 0 && occurrences[len(occurrences)-1].GetOffset() == maxPosition && q.hasNegation() {
		return 0, query.NewSQLError(sqlstate.FeatureNotSupported, "ts_rank_cd is not supported for a negation in a text of more than %d words", maxPosition-1)
	}
	matches := func(first, last int) bool {
		err = cmp.Or(err, poll())
		return err != nil || buildVector(occurrences[first:last+1]).Matches(q)
	}
	var rank, coverCount, previousCenter, closeness float64
	for start := 0; err == nil; start++ {
		last := start
		for last < len(occurrences) && !matches(start, last) {
			last++
		}
		if last >= len(occurrences) {
			break
		}
		for start = last; !matches(start, last); {
			start--
		}
		inverseSum := 0.0
		for _, next := range occurrences[start : last+1] {
			inverseSum += 1 / float64(weights[next.GetWeight()])
		}
		firstOffset, lastOffset := occurrences[start].GetOffset(), occurrences[last].GetOffset()
		gapCount, center := lastOffset-firstOffset-(last-start), float64(firstOffset+lastOffset)/2
		if gapCount < 0 {
			gapCount = (last - start) / 2
		}
		if rank += float64(last-start+1) / inverseSum / float64(1+gapCount); coverCount > 0 && center > previousCenter {
			closeness += 1 / (center - previousCenter)
		}
		coverCount, previousCenter = coverCount+1, center
	}
	if len(occurrences) == 0 {
		return 0, err
	}
	for _, step := range [...]struct {
		bit     int64
		divisor float64
	}{
		{byLogarithmOfLength, portablemath.Log(float64(v.countWords() + 1))}, {byLength, float64(v.countWords())}, {byDistanceOfCovers, coverCount / closeness},
		{byLexemeCount, float64(len(v))}, {byLogarithmOfCount, portablemath.Log(float64(len(v)+1)) / math.Ln2},
	} {
		if normalization&step.bit != 0 && (step.bit != byDistanceOfCovers || closeness > 0) {
			rank /= step.divisor
		}
	}
	if normalization&byItselfPlusOne != 0 {
		rank /= rank + 1
	}
	return float32(rank), err
}
