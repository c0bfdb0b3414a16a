package textsearch

import (
	"math"
	"slices"
	"strings"

	"quorate/internal/query"
	"quorate/internal/sql/portablemath"
	"quorate/internal/sql/sqlstate"
)

// Weights holds the factor of each weight, from D to A.
type Weights [4]float32

// DefaultWeights are those of PostgreSQL.
var DefaultWeights = Weights{0.1, 0.2, 0.4, 1}

// The bits of the normalization of a rank.
const (
	byLogarithmOfLength = 1
	byLength            = 2
	byLexemeCount       = 8
	byLogarithmOfCount  = 16
	byItselfPlusOne     = 32
)

func (q *Query) appendOperands(operands []*Query) []*Query {
	if q == nil {
		return operands
	} else if q.Operator == Operand {
		return append(operands, q)
	}
	return q.Left.appendOperands(q.Right.appendOperands(operands))
}

// ComputeRank implements ts_rank. The conversions reproduce the precision of each step in PostgreSQL.
func (v Vector) ComputeRank(q *Query, weights Weights, normalization int64, poll func() error) (rank float32, err error) {
	if len(v) == 0 || q == nil {
		return 0, nil
	}
	operands := q.appendOperands(nil)
	slices.SortStableFunc(operands, func(left, right *Query) int { return strings.Compare(left.Lexeme, right.Lexeme) })
	// PostgreSQL keeps one operand for each lexeme, and its sort is stable only for a few.
	const maxStablySortedCount = 6
	for index := 1; index < len(operands) && len(operands) > maxStablySortedCount; index++ {
		if left, right := operands[index-1], operands[index]; left.Lexeme == right.Lexeme && len(v.findEntries(left)) != len(v.findEntries(right)) {
			return 0, query.NewSQLError(sqlstate.FeatureNotSupported, `ranking by a long query that has "%s" both as a prefix and as a word is not supported`, left.Lexeme)
		}
	}
	operands = slices.CompactFunc(operands, func(left, right *Query) bool { return left.Lexeme == right.Lexeme })
	if len(operands) > 1 && (q.Operator == And || q.Operator == Phrase) {
		rank, err = v.rankByProximity(operands, weights, poll)
	} else {
		rank = v.rankByFrequency(operands, weights)
	}
	length := v.countWords()
	divideByLogarithm := func(count int) { rank = float32(float64(rank) / (portablemath.Log(float64(count+1)) / math.Ln2)) }
	if normalization&byLogarithmOfLength != 0 {
		divideByLogarithm(length)
	}
	if normalization&byLength != 0 {
		rank /= float32(length)
	}
	if normalization&byLexemeCount != 0 {
		rank /= float32(len(v))
	}
	if normalization&byLogarithmOfCount != 0 {
		divideByLogarithm(len(v))
	}
	if normalization&byItselfPlusOne != 0 {
		rank /= rank + 1
	}
	return rank, err
}

func (v Vector) countWords() (count int) {
	for _, entry := range v {
		count += max(len(entry.Positions), 1)
	}
	return count
}

// getRankedPositions puts a lexeme without positions at the last one.
func (e Entry) getRankedPositions() []Position {
	if len(e.Positions) == 0 {
		return []Position{NewPosition(maxPosition, 0)}
	}
	return e.Positions
}

// rankByFrequency divides the weight of the nth occurrence by n squared, except for the first with the greatest weight.
func (v Vector) rankByFrequency(operands []*Query, weights Weights) (rank float32) {
	const seriesLimit = 1.64493406685
	for _, operand := range operands {
		for _, entry := range v.findEntries(operand) {
			var sum, greatestTerm float32
			greatest := float32(-1)
			for index, position := range entry.getRankedPositions() {
				weight := weights[position.GetWeight()]
				term := weight / float32((index+1)*(index+1))
				if sum += term; weight > greatest {
					greatest, greatestTerm = weight, term
				}
			}
			rank = float32(float64(rank) + float64(greatest+sum-greatestTerm)/seriesLimit)
		}
	}
	return rank / float32(len(operands))
}

// rankByProximity combines the closeness of all pairs of occurrences of two operands, as independent probabilities.
func (v Vector) rankByProximity(operands []*Query, weights Weights, poll func() error) (float32, error) {
	const maxNearDistance, farCloseness, rankWithoutPairs = 100, 1e-30, 1e-20
	rank, hasPair := float32(rankWithoutPairs), false
	var earlier []Entry // Of the entries with a prefix, only the last one counts for later operands.
	for _, operand := range operands {
		entries := v.findEntries(operand)
		for _, entry := range entries {
			for _, other := range earlier {
				if err := poll(); err != nil {
					return 0, err
				}
				for _, left := range entry.getRankedPositions() {
					for _, right := range other.getRankedPositions() {
						distance, closeness := max(left.GetOffset()-right.GetOffset(), right.GetOffset()-left.GetOffset()), float32(farCloseness)
						if distance == 0 && len(entry.Positions) > 0 && len(other.Positions) > 0 {
							continue
						} else if distance > 0 && distance <= maxNearDistance {
							closeness = float32(1 / (1.005 + float64(0.05*portablemath.Exp(float64(distance)/1.5-2))))
						}
						term := float32(math.Sqrt(float64(float32(weights[left.GetWeight()]*weights[right.GetWeight()]) * closeness)))
						if hasPair {
							term = float32(1 - float64((1-float64(rank))*(1-float64(term))))
						}
						rank, hasPair = term, true
					}
				}
			}
		}
		earlier = append(earlier, entries[max(len(entries)-1, 0):]...)
	}
	return rank, nil
}
