package execution

import (
	"bytes"
	"cmp"

	"quorate/internal/postgres/jsonb"
	"quorate/internal/postgres/jsonpath"
	"quorate/internal/postgres/types"
)

// truth is a value of three-valued logic, in which AND is the minimum and OR the maximum.
type truth uint8

const (
	isFalse truth = iota
	isUnknown
	isTrue
)

func newTruth(holds bool) truth {
	if holds {
		return isTrue
	}
	return isFalse
}

// convertDataError makes a predicate unknown if its operand has failed on the data.
func convertDataError(result truth, err error) (truth, error) {
	if IsDataError(err) {
		return isUnknown, nil
	}
	return result, err
}

func (e *evaluator) testPredicate(n *jsonpath.Node, target item) (truth, error) {
	e.predicateDepth++
	defer func() { e.predicateDepth-- }()
	switch n.Kind {
	case jsonpath.KindExists:
		exists, err := e.probe(n.Operands[0], target)
		return convertDataError(newTruth(exists), err)
	case jsonpath.KindComparison, jsonpath.KindStartsWith, jsonpath.KindLikeRegex:
		return convertDataError(e.testSequences(n, target))
	}
	left, err := e.testPredicate(n.Operands[0], target)
	switch {
	case n.Kind == jsonpath.KindNot:
		return isTrue - left, err
	case n.Kind == jsonpath.KindIsUnknown:
		return newTruth(left == isUnknown), err
	case err != nil || left == newTruth(n.Name == "||"):
		return left, err
	}
	right, err := e.testPredicate(n.Operands[1], target)
	if n.Name == "||" {
		return max(left, right), err
	}
	return min(left, right), err
}

// testSequences is true if one pair of items is. In strict mode, no other pair may be unknown.
func (e *evaluator) testSequences(n *jsonpath.Node, target item) (result truth, _ error) {
	defer e.restoreHeldBytes(e.heldBytes)
	leftItems, err := e.collect(n.Operands[0], target, true)
	rightItems := []item{{}}
	if err == nil && len(n.Operands) > 1 {
		rightItems, err = e.collect(n.Operands[1], target, n.Kind == jsonpath.KindComparison)
	}
	if err != nil {
		return isUnknown, err
	}
	for _, left := range leftItems {
		for _, right := range rightItems {
			next, err := e.testPair(n, left, right)
			if err = cmp.Or(err, e.countStep()); err != nil || e.Path.IsStrict && next == isUnknown || !e.Path.IsStrict && next == isTrue {
				return next, err
			}
			result = max(result, next)
		}
	}
	return result, nil
}

func (i item) isString() bool { return i.Kind() == jsonb.KindString && i.timeType == nil }

func (i item) getTypeName() string {
	if i.timeType != nil {
		return i.timeType.SQLName
	}
	return i.Kind().String()
}

func (e *evaluator) testPair(n *jsonpath.Node, left, right item) (_ truth, err error) {
	var order int
	switch {
	case n.Kind == jsonpath.KindLikeRegex && left.isString():
		isMatch, err := n.Expression.Match(left.GetContent())
		return newTruth(isMatch), err
	case n.Kind == jsonpath.KindStartsWith && left.isString() && right.isString():
		return newTruth(bytes.HasPrefix(left.GetContent(), right.GetContent())), nil
	case n.Kind != jsonpath.KindComparison:
		return isUnknown, nil
	case left.timeType != nil && right.timeType != nil:
		if left.timeType != right.timeType {
			common := map[bool]*types.Type{false: types.Timestamp, true: types.Timestamptz}[left.timeType == types.Timestamptz || right.timeType == types.Timestamptz]
			if left, err = e.convertTime(left, common); err == nil {
				right, err = e.convertTime(right, common)
			}
		}
		order = cmp.Compare(left.time, right.time)
	case (left.Kind() == jsonb.KindNull) != (right.Kind() == jsonb.KindNull):
		return newTruth(n.Name == "!="), nil
	case left.getTypeName() != right.getTypeName() || !left.IsScalar():
		return isUnknown, nil
	default:
		order = jsonb.Compare(left.Document, right.Document)
	}
	switch n.Name {
	case "==", "!=":
		return newTruth((order == 0) == (n.Name == "==")), err
	case "<", ">=":
		return newTruth((order < 0) == (n.Name == "<")), err
	}
	return newTruth((order > 0) == (n.Name == ">")), err
}
