package analyze

import (
	"slices"

	"github.com/sqlc-dev/oliphant/ast"

	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// analyzeUnion analyzes a UNION whose right side may read the common table.
func (entry *commonTableEntry) analyzeUnion(node *ast.SelectStmt) *ir.Query {
	s := entry.owner.newChild()
	with := analyzeWith(s, node.WithClause)
	left := analyzeUntypedQuery(s, node.Larg)
	entry.setColumns(left.Columns)
	columns := entry.table.Columns
	for index := range columns {
		if columns[index].Table, columns[index].Number = 0, 0; columns[index].Type == types.Unknown {
			columns[index].Type = types.Text
		}
	}
	traversal := newTraversal(s, entry.node, columns)
	entry.state, entry.table.Columns = stateRecursiveTerm, append(columns, traversal.columns...)
	q := combineQueries(s, node, left, analyzeUntypedQuery(s, node.Rarg))
	if entry.table.IsRecursive = len(entry.selfReferences) > 0; entry.table.IsRecursive {
		if entry.checkRecursion(node, q); traversal.columns != nil {
			traversal.extendUnion(q, entry.selfReferences[0])
			entry.table.HasTraversal = true
		}
	}
	q = sortResult(s, q, node)
	q.With = with
	return q
}

func (entry *commonTableEntry) checkRecursion(node *ast.SelectStmt, union *ir.Query) {
	name, term, reference := entry.table.Name, union.SetOperation.Right, entry.selfReferences[0]
	failWithin := func(construct string) {
		fail(sqlstate.InvalidRecursion, `recursive reference to query "%s" must not appear within %s`, name, construct)
	}
	contains := func(q *ir.Query) bool { return slices.Contains(q.GetUsage().Sources, reference) }
	switch {
	case hasSortOrLimit(node):
		fail(sqlstate.FeatureNotSupported, "ORDER BY and LIMIT in a recursive query are not implemented")
	case len(entry.selfReferences) > 1:
		fail(sqlstate.InvalidRecursion, `recursive reference to query "%s" must not appear more than once`, name)
	}
	ir.Walker{EntersSubqueries: true, VisitExpr: func(expression ir.Expr) bool {
		isSubquery := ir.IsSubquery(expression)
		if isSubquery && slices.Contains(ir.GetUsage(expression).Sources, reference) {
			failWithin("a subquery")
		}
		return !isSubquery // Nothing inside one concerns the reference.
	}, VisitQuery: func(q *ir.Query) {
		if operation := q.SetOperation; operation != nil && operation.Operator != ir.Union &&
			(operation.IsAll && contains(q) || operation.Operator == ir.Except && contains(operation.Right)) {
			failWithin(string(operation.Operator))
		}
		if q.Select == nil {
			return
		}
		for _, source := range ir.ListNullableSources(q.Select.From...) {
			if source == reference || source.Query != nil && contains(source.Query) {
				failWithin("an outer join")
			}
		}
		if slices.Contains(ir.ListSources(q.Select.From...), reference) &&
			slices.ContainsFunc(append(q.ListOutputs(), q.Select.Having), func(output ir.Expr) bool { return ir.Contains(output, ir.IsGroupAggregate) }) {
			fail(sqlstate.InvalidRecursion, "aggregate functions are not allowed in a recursive query's recursive term")
		}
	}}.WalkQuery(term)
	for index, overall := range union.Columns {
		if column := entry.table.Columns[index]; overall.Type.OID != column.Type.OID || overall.Modifier != column.Modifier {
			failWith(query.NewSQLError(sqlstate.DatatypeMismatch, `recursive query "%s" column %d has type %s in non-recursive term but type %s overall`,
				name, index+1, column.Type.FormatName(column.Modifier), overall.Type.FormatName(overall.Modifier)).
				WithHint("Cast the output of the non-recursive term to the correct type."))
		}
		if base := overall.Type.GetBase(); !node.All && (base == types.Bit || base == types.Varbit) {
			fail(sqlstate.FeatureNotSupported, "could not implement recursive UNION")
		}
	}
}
