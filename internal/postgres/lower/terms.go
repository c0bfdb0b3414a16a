package lower

import (
	"slices"

	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/optimize"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
)

// splitCondition returns the conjunction of condition, which may be nil. It restates the terms with which PostgreSQL
// can search an index and SQLite cannot.
func splitCondition(condition ir.Expr) (terms []ir.Expr) {
	for _, term := range ir.SplitConjunction(condition) {
		call, _ := term.(*ir.Call)
		logical, _ := term.(*ir.Logical)
		switch {
		case logical != nil && logical.Operator == ir.Or:
			terms = slices.Concat(terms, listCommonJoinTerms(logical.Operands), listCommonBounds(logical.Operands), []ir.Expr{term})
		case call == nil || call.Operator == nil || call.Function.Native != "":
			terms = append(terms, term)
		case call.Operator.Name == "~~" && call.Operator.Extension == "":
			terms = append(append(terms, listPrefixBounds(call)...), term)
		default:
			terms = append(terms, restateTimeComparison(call)...)
		}
	}
	return terms
}

// listCommonJoinTerms returns the equalities of two columns that are terms of every alternative.
func listCommonJoinTerms(alternatives []ir.Expr) []ir.Expr {
	return slices.DeleteFunc(ir.SplitConjunction(alternatives[0]), func(term ir.Expr) bool {
		call, isCall := term.(*ir.Call)
		if !isCall || call.Function.Native != "=" || ir.AsColumn(call.Arguments[0]) == nil || ir.AsColumn(call.Arguments[1]) == nil {
			return true
		}
		return slices.ContainsFunc(alternatives[1:], func(alternative ir.Expr) bool {
			return !slices.ContainsFunc(ir.SplitConjunction(alternative), func(other ir.Expr) bool { return ir.Equal(term, other) })
		})
	})
}

// listCommonBounds returns the bounds that all of a few alternatives set on an indexed column, as the condition for the
// next page does: created < $1 OR created = $2 AND id < $3.
func listCommonBounds(alternatives []ir.Expr) (bounds []ir.Expr) {
	const maxAlternativeCount = 4
	first, isCall := ir.SplitConjunction(alternatives[0])[0].(*ir.Call)
	if !isCall || first.Function.Native == "" || first.Operator == nil || len(alternatives) > maxAlternativeCount {
		return nil
	}
	key := first.Arguments[0]
	if column := ir.AsColumn(key); column == nil || !isIndexKeyAnywhere(column) {
		return nil
	}
	for index, name := range [...]string{"<", ">"} {
		extreme, hasRange := &ir.Choice{Typed: first.Arguments[1].GetType(), Kind: [...]ir.ChoiceKind{ir.Greatest, ir.Least}[index]}, false
		for _, alternative := range alternatives {
			for _, term := range ir.SplitConjunction(alternative) {
				call, isCall := term.(*ir.Call)
				if isCall && slices.Contains([]string{"=", name, name + "="}, call.Function.Native) && isBindable(call.Arguments[1]) &&
					call.Arguments[1].GetType().Type == extreme.Type && ir.Equal(call.Arguments[0], key) {
					extreme.Operands, hasRange = append(extreme.Operands, call.Arguments[1]), hasRange || call.Function.Native != "="
					break
				}
			}
		}
		if hasRange && len(extreme.Operands) == len(alternatives) {
			if bound := optimize.NewComparison(name+"=", first.Operator.Left, first.Operator.Right, key, extreme); bound != nil {
				bounds = append(bounds, bound)
			}
		}
	}
	return bounds
}

// newComparison compares two values of a type that SQLite compares natively.
func newComparison(name string, left, right ir.Expr) *ir.Call {
	operators, valueType := builtin.FindOperators(name), left.GetType().Type
	operator := operators[slices.IndexFunc(operators, func(o *builtin.Operator) bool { return o.Left == valueType && o.Right == valueType })]
	return &ir.Call{Typed: ir.NewTyped(types.Bool), Function: operator.Function, Operator: operator, Arguments: []ir.Expr{left, right}}
}

var (
	commutedOperators = map[string]string{"=": "=", "<": ">", "<=": ">=", ">": "<", ">=": "<="}
	// A date that is before or after a time is not after or before the date of that time.
	dateBoundOperators = map[string]string{"=": "=", "<": "<=", "<=": "<=", ">": ">=", ">=": ">="}
)

// restateTimeComparison returns terms that are equivalent to call.
func restateTimeComparison(call *ir.Call) []ir.Expr {
	name, terms := call.Operator.Name, []ir.Expr{call}
	if commutedOperators[name] == "" {
		return terms
	}
	narrow, wide := call.Arguments[0], call.Arguments[1]
	narrowRank, wideRank := slices.Index(optimize.TimeTypes, narrow.GetType().Type), slices.Index(optimize.TimeTypes, wide.GetType().Type)
	if narrowRank < 0 || wideRank < 0 || ir.GetUsage(call).IsVolatile {
		return terms
	}
	if narrowRank > wideRank {
		narrow, wide, name = wide, narrow, commutedOperators[name]
	}
	if column := ir.AsColumn(narrow); column != nil && column.Type == types.Date && (name == "=" || isIndexKeyAnywhere(column)) {
		return append(terms, newComparison(dateBoundOperators[name], narrow, optimize.CastTime(wide, types.Date)))
	}
	// The conversion pays only where it allows a join or an index search.
	if name == "=" || ir.AsColumn(wide) != nil && (ir.AsColumn(narrow) == nil || isIndexKeyAnywhere(ir.AsColumn(wide))) {
		return []ir.Expr{newComparison(name, optimize.CastTime(narrow, wide.GetType().Type), wide)}
	}
	return terms
}

// isIndexKeyAnywhere reports whether column is a key of an index, in any position.
func isIndexKeyAnywhere(column *ir.ColumnRef) bool {
	return optimize.IsIndexKey(column.Source, column, nil) ||
		slices.ContainsFunc(column.Source.Indexes, func(index ir.IndexDefinition) bool { return optimize.ContainsKey(index.Keys, column) })
}

// prefixBound is the lower or upper bound of the texts that match a LIKE pattern, which is bindable.
type prefixBound struct {
	ir.Placeholder
	pattern ir.Expr
	isUpper bool
}

// listPrefixBounds returns the range of an indexed column that can match the pattern of a LIKE.
func listPrefixBounds(like *ir.Call) []ir.Expr {
	key, pattern := like.Arguments[0], like.Arguments[1]
	column := ir.AsColumn(key)
	if column == nil || key.GetType().Type != types.Text || !isBindable(pattern) || !isIndexKeyAnywhere(column) {
		return nil
	}
	// A later literal may have a prefix where this one has none, or the reverse. That affects only the speed.
	if constant := asConstant(pattern); constant != nil && len(extractPrefix(constant.Value.Bytes())) == 0 {
		return nil
	}
	text := ir.Placeholder{Typed: ir.NewTyped(types.Text)}
	return []ir.Expr{newComparison(">=", key, &prefixBound{text, pattern, false}), newComparison("<", key, &prefixBound{text, pattern, true})}
}

// extractPrefix returns a copy of the text before the first wildcard of pattern.
func extractPrefix(pattern []byte) (prefix []byte) {
	for index := 0; index < len(pattern) && pattern[index] != '%' && pattern[index] != '_'; index++ {
		if pattern[index] == '\\' {
			if index++; index == len(pattern) {
				break
			}
		}
		prefix = append(prefix, pattern[index])
	}
	return prefix
}

func renderPrefixBound(r *renderer, bound *prefixBound) string {
	isUpper := bound.isUpper
	return r.addBinding(bound, bindChecked(compileBinding(r.planner, bound.pattern), func(pattern query.Value) (query.Value, error) {
		prefix := extractPrefix(pattern.Bytes())
		if isUpper {
			prefix = append(prefix, 0xff) // UTF-8 does not have this byte.
		}
		return query.NewTextBytes(prefix), nil
	}))
}
