package ir

import "slices"

// OmitTargets returns the keys that are not elements of s.Targets.
func (s *Select) OmitTargets(keys []Expr) (others []Expr) {
	for _, key := range keys {
		if !slices.Contains(s.Targets, key) {
			others = append(others, key)
		}
	}
	return others
}

// ListOutputs returns what a query with Select computes for each row after the grouping: its targets, followed by the
// other keys of ORDER BY and DISTINCT ON.
func (q *Query) ListOutputs() []Expr {
	outputs := slices.Clip(q.Select.Targets)
	addKey := func(key Expr) {
		if !slices.Contains(outputs, key) {
			outputs = append(outputs, key)
		}
	}
	visitKeys(q.OrderBy, addKey)
	visitAll(q.Select.DistinctOn, addKey)
	return outputs
}

// StripRelabeling returns expression without the casts around it that keep the stored form.
func StripRelabeling(expression Expr) Expr {
	for {
		cast, isCast := expression.(*Cast)
		if !isCast || cast.Method != CastRelabel {
			return expression
		}
		expression = cast.Operand
	}
}

// AsColumn returns the column whose stored values expression has, or nil.
func AsColumn(expression Expr) *ColumnRef {
	reference, _ := StripRelabeling(expression).(*ColumnRef)
	return reference
}
