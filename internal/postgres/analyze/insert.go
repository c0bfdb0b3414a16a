package analyze

import (
	"cmp"
	"slices"

	"github.com/sqlc-dev/oliphant/ast"

	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/ir"
	"quorate/internal/sql/sqlstate"
)

// rowBuilder completes the rows of an INSERT.
type rowBuilder struct {
	scope  *scope
	target *ir.Source
	// listed holds the columns that receive the values of a row, in their order.
	listed []*catalog.Column
	// items has the explicit name of each, with its subscripts and fields.
	items           []*ast.ResTarget
	hasExplicitList bool
	valueCount      int
	override        ast.OverridingKind
	// stored holds the columns that the INSERT writes, and defaults the values of those that have needed one.
	stored   []*catalog.Column
	defaults []ir.Expr
}

func analyzeInsert(s *scope, write *ir.Write, node *ast.InsertStmt) {
	write.Verb, write.With, write.Target = ir.Insert, analyzeWith(s, node.WithClause), resolveTarget(s, node.Relation)
	builder := newRowBuilder(s, write.Target, node.Cols, node.Override)
	switch selection := node.SelectStmt.GetSelectStmt(); {
	case selection == nil:
		write.Rows = &ir.Query{Values: [][]ir.Expr{builder.buildRow(nil)}}
	case selection.ValuesLists != nil && selection.WithClause == nil && !hasSortOrLimit(selection):
		write.Rows = builder.analyzeValues(selection.ValuesLists)
	default:
		write.Rows = builder.analyzeQuery(selection)
	}
	write.Rows.Columns, write.ListedColumns = nil, builder.listed[:builder.valueCount]
	for _, column := range builder.stored {
		write.InsertedColumns = append(write.InsertedColumns, column.Number-1)
		write.Rows.Columns = append(write.Rows.Columns, write.Target.Columns[column.Number-1])
	}
	target := addTarget(s, write.Target)
	if node.OnConflictClause != nil {
		write.OnConflict = analyzeOnConflict(s, write.Target, node.OnConflictClause)
	}
	target.isInsertedRow = true
	analyzeReturning(s, write, node.ReturningClause)
}

func newRowBuilder(s *scope, target *ir.Source, columns []*ast.Node, override ast.OverridingKind) *rowBuilder {
	b := &rowBuilder{scope: s, target: target, hasExplicitList: columns != nil, override: override}
	b.stored = slices.DeleteFunc(target.Relation.ListColumns(), func(column *catalog.Column) bool { return column.Generated != nil })
	if b.defaults = make([]ir.Expr, len(b.stored)); !b.hasExplicitList && s.view == nil {
		b.listed = target.Relation.ListColumns()
	}
	for _, node := range columns {
		item := node.GetResTarget()
		column := findTargetColumn(s, target.Relation, item)
		if index := slices.Index(b.listed, column); index >= 0 && (item.Indirection == nil || b.items[index].Indirection == nil) {
			fail(sqlstate.DuplicateColumn, `column "%s" specified more than once`, column.Name)
		}
		b.listed, b.items = append(b.listed, column), append(b.items, item)
	}
	return b
}

func (b *rowBuilder) checkValueCount(count int) {
	b.valueCount = count
	for view := b.scope.view; view != nil && !b.hasExplicitList && len(b.listed) < min(count, len(view.columns)); {
		column := view.getTableColumn(len(b.listed))
		if slices.Contains(b.listed, column) {
			fail(sqlstate.SyntaxError, `multiple assignments to same column "%s"`, column.Name)
		}
		b.listed = append(b.listed, column)
	}
	if count > len(b.listed) {
		fail(sqlstate.SyntaxError, "INSERT has more expressions than target columns")
	}
	if count < len(b.listed) && b.hasExplicitList {
		fail(sqlstate.SyntaxError, "INSERT has more target columns than expressions")
	}
}

// buildRow returns the value of each stored column. An element of values is nil for DEFAULT.
func (b *rowBuilder) buildRow(values []ir.Expr) []ir.Expr {
	byNumber := make([]ir.Expr, len(b.target.Columns)+1)
	for index, value := range values {
		column := b.listed[index]
		switch columnType := b.target.Columns[column.Number-1].Typed; {
		case b.assignsPart(index):
			value = assignPart(b.scope, cmp.Or[ir.Expr](byNumber[column.Number], newNull(columnType)), b.items[index].Indirection, value, column.Name)
		case value == nil:
			continue
		default:
			value = coerceToColumn(b.scope, value, columnType, column.Name)
		}
		switch {
		case column.Identity != "" && b.override == ast.OverridingKind_OVERRIDING_USER_VALUE:
		case column.Generated != nil:
			failWith(newGeneratedError(column, `cannot insert a non-DEFAULT value into column "%s"`))
		case column.Identity == catalog.IdentityAlways && b.override != ast.OverridingKind_OVERRIDING_SYSTEM_VALUE:
			failWith(newGeneratedError(column, `cannot insert a non-DEFAULT value into column "%s"`).WithHint("Use OVERRIDING SYSTEM VALUE to override."))
		default:
			byNumber[column.Number] = value
		}
	}
	row := make([]ir.Expr, len(b.stored))
	for index, column := range b.stored {
		if row[index] = byNumber[column.Number]; row[index] == nil {
			if b.defaults[index] == nil {
				b.defaults[index] = buildDefault(b.scope, b.scope.view.findDefaultSource(column))
			}
			row[index] = b.defaults[index]
		} else if ir.IsPartAssignment(row[index]) {
			row[index] = checkAssignedParts(b.scope, row[index])
		}
	}
	return row
}

// assignsPart reports whether the value with the given index goes to an element or a field of its column.
func (b *rowBuilder) assignsPart(index int) bool {
	return b.items != nil && b.items[index].Indirection != nil
}

// analyzeRow returns nil for each DEFAULT.
func (b *rowBuilder) analyzeRow(nodes []*ast.Node) []ir.Expr {
	values := make([]ir.Expr, 0, len(nodes))
	for index, node := range nodes {
		if node.GetSetToDefault() != nil {
			values = append(values, nil)
		} else {
			values = append(values, analyzeExpandedList(b.scope, nodes[index:index+1])...)
		}
	}
	return values
}

func (b *rowBuilder) analyzeValues(lists []*ast.Node) *ir.Query {
	s, q := b.scope, &ir.Query{}
	s.clause = clause{name: "VALUES", allowsSetFunctions: len(lists) == 1}
	var rows [][]ir.Expr
	for _, list := range lists {
		values := b.analyzeRow(list.GetList().Items)
		checkValuesLength(rows, len(values))
		b.checkValueCount(len(values))
		rows, q.Values = append(rows[:0], values), append(q.Values, b.buildRow(values))
	}
	if row := q.Values[0]; slices.ContainsFunc(row, func(value ir.Expr) bool { return ir.Contains(value, ir.IsSetFunction) }) {
		return &ir.Query{Select: &ir.Select{Targets: row, HasSetFunctions: true}}
	}
	return q
}

func (b *rowBuilder) analyzeQuery(node *ast.SelectStmt) *ir.Query {
	q := analyzeUntypedQuery(b.scope, node)
	b.checkValueCount(len(q.Columns))
	for index := range q.Columns {
		target := b.target.Columns[b.listed[index].Number-1].Typed
		if b.assignsPart(index) {
			target = applyIndirection(b.scope, newNull(target), b.items[index].Indirection).GetType()
		}
		resolveUnknownColumn(b.scope, q, index, target.Type)
	}
	source := newQuerySource(q)
	return projectSource(source, b.buildRow(listRefs(source)))
}
