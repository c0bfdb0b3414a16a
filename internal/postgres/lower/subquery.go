package lower

import (
	"slices"
	"strings"

	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/optimize"
	"quorate/internal/postgres/overload"
	"quorate/internal/postgres/types"
)

// renderSubquery may return false for NULL if isFilter is set.
func renderSubquery(r *renderer, node *ir.Subquery, isFilter bool) string {
	if r.copies.isCopied[node] {
		defer r.copies.leaveLevels(r.copies.enterLevels(1))
	}
	source := node.Source
	switch node.Kind {
	case ir.SubqueryExists:
		sql := renderQuery(r, source.Query, queryOptions{})
		if source.Query.Offset != nil { // SQLite drops a DISTINCT directly under EXISTS.
			sql = "SELECT 1 FROM (" + sql + ")"
		}
		return "(EXISTS (" + sql + "))"
	case ir.SubqueryScalar:
		sql := renderQuery(r, source.Query, queryOptions{})
		if hasAtMostOneRow(source.Query) {
			return "(" + sql + ")"
		}
		return "(SELECT " + builtin.OnlyRow.FormatCall([]string{"c1"}, nil) + " FROM (" + sql + "))"
	case ir.SubqueryArray:
		element, parameter := source.Columns[0].Type, types.AnyNonArray
		if overload.IsArray(element) {
			parameter = types.AnyArray
		}
		aggregate := findOverload("array_agg", parameter).FormatCall([]string{"c1"}, []*types.Type{element})
		return "coalesce((SELECT " + aggregate + " FROM (" + renderQuery(r, source.Query, queryOptions{}) + ")), " + formatEmptyArray(node.Type) + ")"
	}
	if pairs, keyword := splitMembershipTest(node); keyword != "" {
		return renderMembershipTest(r, node, pairs, keyword, isFilter)
	}
	from := placeDerivedTable(r, source, false)
	condition := renderRepeatable(r, node.Condition)
	// The rank of a row is 2 if it decides the result, and 1 if it makes the result NULL.
	decisive, other := formatBoolean(node.Kind == ir.SubqueryAny), formatBoolean(node.Kind != ir.SubqueryAny)
	return "(SELECT CASE max(CASE " + condition + " WHEN " + decisive + " THEN 2 WHEN " + other + " THEN 0 ELSE 1 END) WHEN 2 THEN " + decisive +
		" WHEN 1 THEN NULL ELSE " + other + " END FROM " + from + ")"
}

// splitMembershipTest returns the comparisons of an ANY or ALL subquery, and the keyword if it is IN or NOT IN.
func splitMembershipTest(node *ir.Subquery) (pairs []*ir.Call, keyword string) {
	terms := []ir.Expr{node.Condition}
	if logical, isLogical := node.Condition.(*ir.Logical); isLogical {
		terms = logical.Operands
	}
	for _, term := range terms {
		pair, isCall := term.(*ir.Call)
		if !isCall {
			return nil, ""
		}
		pair = optimize.UnifyTimeTypes(pair)
		if pairs, keyword = append(pairs, pair), getMembershipKeyword(pair, node.Kind == ir.SubqueryAll); keyword == "" {
			return nil, ""
		}
	}
	return pairs, keyword
}

func renderMembershipTest(r *renderer, node *ir.Subquery, pairs []*ir.Call, keyword string, isFilter bool) string {
	var left, right []string
	isRepeated := len(pairs) > 1 && (!isFilter || node.Kind == ir.SubqueryAll) && !ir.GetUsage(node).IsVolatile
	if isRepeated { // The SQL has the subquery three times.
		defer r.copies.leaveLevels(r.copies.enterLevels(2))
	}
	from := placeDerivedTable(r, node.Source, false)
	for _, pair := range pairs {
		leftSQL, rightSQL := renderOperands(r, pair)
		left, right = append(left, leftSQL), append(right, rightSQL)
	}
	subquery := "SELECT " + joinList(right) + " FROM " + from
	if len(pairs) == 1 {
		return "(" + left[0] + keyword + "(" + subquery + "))"
	}
	formatTest := func(filter string) string { return "((" + joinList(left) + ") IN (" + subquery + filter + "))" }
	test := formatTest("")
	if isRepeated {
		// To tell false from NULL for a row that it does not find, SQLite scans the subquery. Only its rows with nulls matter.
		test = "CASE WHEN " + test + " THEN 1 WHEN " + strings.Join(left, " IS NOT NULL AND ") + " IS NOT NULL THEN " +
			formatTest(" WHERE "+strings.Join(right, " IS NULL OR ")+" IS NULL") + " ELSE " + test + " END"
	}
	if node.Kind == ir.SubqueryAll {
		return "(NOT " + test + ")"
	}
	return test
}

// mayBeNull is false only for a NOT NULL column that no outer join or grouping set makes null.
func mayBeNull(r *renderer, expression ir.Expr) bool {
	reference := ir.AsColumn(expression)
	if reference == nil || r.substitutes[expression] != "" || r.substitutes[reference] != "" || !reference.Source.IsTable() {
		return true
	}
	relation, place := reference.Source.Relation, r.placements[reference.Source]
	return place == nil || place.isNullable || reference.Index >= len(relation.Columns) || !relation.Columns[reference.Index].IsNotNull
}

// hasAtMostOneRow reports whether that is certain for q.
func hasAtMostOneRow(q *ir.Query) bool {
	s := q.Select
	if q.Limit != nil && !q.WithTies {
		if limit := pinConstant(q.Limit); limit != nil && !limit.IsNull() && limit.Value.Integer() <= 1 {
			return true
		}
	}
	switch {
	case s == nil:
		return len(q.Values) == 1
	case s.HasSetFunctions || s.GroupingSets != nil:
		return false
	case len(s.From) == 0 || s.IsGrouped && s.GroupBy == nil:
		return true
	}
	source, isSource := s.From[0].(*ir.Source)
	if !isSource || len(s.From) > 1 {
		return false
	}
	fixed := optimize.ListFixedKeys(source, ir.SplitConjunction(s.Where))
	return slices.ContainsFunc(source.Indexes, func(index ir.IndexDefinition) bool {
		constraint := source.Relation.FindIndexConstraint(index.Relation.OID)
		return index.Relation.Index.IsUnique && index.Predicate == nil && (constraint == nil || !constraint.IsDeferrable) &&
			!slices.ContainsFunc(index.Keys, func(key ir.Expr) bool { return !optimize.ContainsKey(fixed, key) })
	})
}
