package analyze

import (
	"slices"
	"strconv"
	"strings"

	"github.com/sqlc-dev/oliphant/ast"

	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/types"
	"quorate/internal/sql/sqlstate"
)

func newQuerySource(q *ir.Query) *ir.Source {
	return &ir.Source{Query: q, Columns: slices.Clone(q.Columns)}
}

// projectSource returns the query that computes targets for each row of source. They keep the names of its columns.
func projectSource(source *ir.Source, targets []ir.Expr) *ir.Query {
	q := &ir.Query{Select: &ir.Select{From: []ir.FromItem{source}, Targets: targets, IsImplicit: true}}
	for index, target := range targets {
		output := namedExpr{expr: target}
		if index < len(source.Columns) {
			output.name = source.Columns[index].Name
		}
		q.Columns = append(q.Columns, describeColumn(output))
	}
	return q
}

// isPlainSelect reports whether the targets of q can be replaced without affecting which rows it returns.
func isPlainSelect(q *ir.Query) bool {
	s := q.Select
	return s != nil && !s.IsDistinct && s.DistinctOn == nil && s.GroupBy == nil && q.OrderBy == nil
}

// coerceQuery converts the result columns of q to those of columns.
func coerceQuery(s *scope, q *ir.Query, columns []ir.Column, construct string) *ir.Query {
	for index, column := range columns {
		resolveUnknownColumn(s, q, index, column.Type)
		if q.Columns[index].Type.OID == column.Type.OID {
			continue
		}
		if !isPlainSelect(q) {
			for later := index + 1; later < len(columns); later++ {
				resolveUnknownColumn(s, q, later, columns[later].Type)
			}
			source := newQuerySource(q)
			q = projectSource(source, listRefs(source))
		}
		q.Select.Targets[index] = coerceImplicitly(s, q.Select.Targets[index], column.Type, construct)
		q.Columns[index].Typed = q.Select.Targets[index].GetType()
	}
	return q
}

func combineQueries(s *scope, node *ast.SelectStmt, left, right *ir.Query) *ir.Query {
	name := strings.TrimPrefix(node.Op.String(), "SETOP_")
	if len(left.Columns) != len(right.Columns) {
		fail(sqlstate.SyntaxError, "each %s query must have the same number of columns", name)
	}
	if left.Locks != nil || right.Locks != nil {
		fail(sqlstate.FeatureNotSupported, "FOR UPDATE is not allowed with UNION/INTERSECT/EXCEPT")
	}
	operation := &ir.SetOperation{Operator: ir.SetOperator(name), IsAll: node.All}
	q := &ir.Query{SetOperation: operation, Columns: make([]ir.Column, len(left.Columns))}
	for index, column := range left.Columns {
		common := findCommonType([]*types.Type{column.Type, right.Columns[index].Type}, name)
		if q.Columns[index] = (ir.Column{Typed: ir.NewTyped(common), Name: column.Name}); operation.Operator != ir.Union || !node.All {
			requireComparable(common, "equality")
		}
	}
	operation.Left, operation.Right = coerceQuery(s, left, q.Columns, name), coerceQuery(s, right, q.Columns, name)
	for index := range q.Columns {
		q.Columns[index].Typed = mergeTypes(operation.Left.Columns[index].Typed, operation.Right.Columns[index].Typed)
	}
	return q
}

func checkValuesLength(rows [][]ir.Expr, length int) {
	if len(rows) > 0 && len(rows[0]) != length {
		fail(sqlstate.SyntaxError, "VALUES lists must all be the same length")
	}
}

func analyzeValues(s *scope, lists []*ast.Node) *ir.Query {
	q := &ir.Query{}
	s.clause = clause{name: "VALUES"}
	for _, list := range lists {
		row := analyzeExpandedList(s, list.GetList().Items)
		checkValuesLength(q.Values, len(row))
		q.Values = append(q.Values, row)
	}
	values := make([]ir.Expr, len(q.Values))
	for index := range q.Values[0] {
		for rowIndex, row := range q.Values {
			values[rowIndex] = row[index]
		}
		q.Columns = append(q.Columns, ir.Column{Typed: unifyTypes(s, values, "VALUES"), Name: "column" + strconv.Itoa(index+1)})
		for rowIndex, row := range q.Values {
			row[index] = values[rowIndex]
		}
	}
	return q
}

func hasSortOrLimit(node *ast.SelectStmt) bool {
	return node.SortClause != nil || node.LimitCount != nil || node.LimitOffset != nil || node.LockingClause != nil
}

// sortResult applies the ORDER BY and LIMIT of node to q, which is a set operation or a VALUES list.
func sortResult(s *scope, q *ir.Query, node *ast.SelectStmt) *ir.Query {
	if node.LockingClause != nil {
		fail(sqlstate.FeatureNotSupported, "FOR UPDATE is not allowed with VALUES, UNION, INTERSECT or EXCEPT")
	}
	if !hasSortOrLimit(node) {
		return q
	}
	source := newQuerySource(q)
	sorted := projectSource(source, listRefs(source))
	s.selection = sorted.Select
	s.addSource(source)
	analyzeOrderBy(s, sorted, node.SortClause)
	if sorted.Select.IsGrouped || q.SetOperation != nil && len(sorted.ListOutputs()) > len(q.Columns) {
		fail(sqlstate.FeatureNotSupported, "invalid UNION/INTERSECT/EXCEPT ORDER BY clause")
	}
	s.items = nil
	analyzeLimit(s, sorted, node)
	return sorted
}
