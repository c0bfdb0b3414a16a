package vector

import (
	"slices"

	"quorate/internal/postgres/numeric"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
)

// Outcomes is a comparison operator, as the set of the orders for which it holds.
type Outcomes uint8

// The orders of a left operand and a right one.
const (
	Less Outcomes = 1 << iota
	Equal
	Greater
)

// Commute returns the operator for the exchanged operands.
func (o Outcomes) Commute() Outcomes { return o&Less<<2 | o&Equal | o&Greater>>2 }

// getWord takes -1, 0 or 1.
func (o Outcomes) getWord(order int) int64 { return int64(o >> (uint(order+1) & 3) & 1) }

// Comparison compares two values with one encoding.
type Comparison struct {
	node
	Outcomes  Outcomes
	Collation types.Collation
}

// NewComparison returns a comparison whose constant, if it has one, is on the right.
func NewComparison(left Expression, outcomes Outcomes, right Expression, collation types.Collation) *Comparison {
	if _, isConstant := left.(*Constant); isConstant {
		left, outcomes, right = right, outcomes.Commute(), left
	}
	return &Comparison{node{classInteger, []Expression{left, right}}, outcomes, collation}
}

func (c *Comparison) evaluate(b *batch) *vector {
	a, left, right, result := b.arena, c.operands[0].evaluate(b), c.operands[1].evaluate(b), b.newWords(b.rowCount, classInteger)
	if left.values != nil || right.values != nil {
		c.compareValues(a, result, left.convertToValues(a).values, right.convertToValues(a).values)
		return result
	}
	words, outcomes := result.words, c.Outcomes
	leftWords, rightWords := left.words[:len(words)], right.words[:len(words)]
	if left.isDecimal {
		for row, x := range leftWords {
			words[row] = outcomes.getWord(numeric.Compact(x).Compare(numeric.Compact(rightWords[row])))
		}
	} else {
		for row, x := range leftWords {
			words[row] = outcomes.getWord(int(convertBool(x > rightWords[row]) - convertBool(x < rightWords[row])))
		}
	}
	result.addNulls(a, left)
	result.addNulls(a, right)
	return result
}

func (c *Comparison) compareValues(a *arena, result *vector, left, right []query.Value) {
	testsEquality := c.Outcomes == c.Outcomes.Commute()
	for row := range result.words {
		switch x, y := &left[row], &right[row]; {
		case isNullValue(*x) || isNullValue(*y):
			result.setNull(a, row)
		case testsEquality:
			result.words[row] = c.Outcomes.getWord(int(convertBool(!areValuesEqual(x, y, c.Collation))))
		default:
			result.words[row] = c.Outcomes.getWord(c.Collation.CompareValues(*x, *y))
		}
	}
}

// membership is IN with a list of constants.
type membership struct {
	node
	// key has the type of the operand.
	key *Column
	// values is sorted, and has no NULL. slots is a hash table of their indexes plus 1, and words has their reduceToWords.
	values  []query.Value
	words   []int64
	slots   []int32
	hasNull bool
}

// NewMembership returns operand = ANY (values), for at least one value. Both have the key type t.
func (x *Execution) NewMembership(operand Expression, t *types.Type, values []query.Value) Expression {
	m := &membership{node: node{classInteger, []Expression{operand}}, key: &Column{Type: t.GetBase(), class: classifyType(t)}}
	m.hasNull, m.values = slices.ContainsFunc(values, isNullValue), slices.DeleteFunc(slices.Clone(values), isNullValue)
	m.values = sortDistinctValues(m.values, m.key.Type.Collation)
	m.slots = make([]int32, roundUpToPowerOfTwo(4*len(m.values)+1))
	a := x.workers[0].arena
	for index, value := range m.values {
		mark := a.getMark()
		m.words = append(m.words, NewConstant(t, value).newVector(a).reduceToWords(a, m.key)[0])
		a.release(mark)
		slot := mixBits(uint64(m.words[index]))
		for m.slots[slot&uint64(len(m.slots)-1)] != 0 {
			slot++
		}
		m.slots[slot&uint64(len(m.slots)-1)] = int32(index + 1)
	}
	return m
}

func sortDistinctValues(values []query.Value, collation types.Collation) []query.Value {
	slices.SortFunc(values, collation.CompareValues)
	return slices.CompactFunc(values, func(left, right query.Value) bool { return collation.CompareValues(left, right) == 0 })
}

func (m *membership) evaluate(b *batch) *vector {
	a, operand, result := b.arena, m.operands[0].evaluate(b), b.newWords(b.rowCount, classInteger)
	mask, hasNulls := uint64(len(m.slots)-1), operand.mayHaveNulls()
	for row, word := range operand.reduceToWords(a, m.key) {
		isFound := false
		for slot := mixBits(uint64(word)); m.slots[slot&mask] != 0 && !isFound; slot++ {
			index := m.slots[slot&mask] - 1
			if isFound = m.words[index] == word; isFound && m.key.class != classInteger {
				value := operand.getValue(a, row)
				isFound = areValuesEqual(&value, &m.values[index], m.key.Type.Collation)
			}
		}
		if result.words[row] = convertBool(isFound); hasNulls && operand.isNull(row) || m.hasNull && !isFound {
			result.setNull(a, row)
		}
	}
	return result
}
