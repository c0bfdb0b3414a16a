package analyze

import (
	"slices"

	"github.com/sqlc-dev/oliphant/ast"

	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/types"
	"quorate/internal/sql/sqlstate"
)

// rowBuilder completes the rows of an INSERT.
type rowBuilder struct {
	scope  *scope
	target *ir.Source
	// listed holds the columns that receive the values of a row, in their order.
	listed          []*catalog.Column
	hasExplicitList bool
	override        ast.OverridingKind
	// stored holds the columns that the INSERT writes, and defaults the values of those that have needed one.
	stored   []*catalog.Column
	defaults []ir.Expr
}

func analyzeInsert(s *scope, write *ir.Write, node *ast.InsertStmt) {
	write.Verb, write.With, write.Target = ir.Insert, analyzeWith(s, node.WithClause), resolveTarget(s, node.Relation)
	builder := newRowBuilder(s, write.Target, node)
	switch selection := node.SelectStmt.GetSelectStmt(); {
	case selection == nil:
		write.Rows = &ir.Query{Values: [][]ir.Expr{builder.buildRow(nil)}}
	case selection.ValuesLists != nil && selection.WithClause == nil && !hasSortOrLimit(selection):
		write.Rows = builder.analyzeValues(selection.ValuesLists)
	default:
		write.Rows = builder.analyzeQuery(selection)
	}
	write.Rows.Columns, write.ListedColumns = nil, builder.listed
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

func newRowBuilder(s *scope, target *ir.Source, node *ast.InsertStmt) *rowBuilder {
	b := &rowBuilder{scope: s, target: target, hasExplicitList: node.Cols != nil, override: node.Override}
	b.stored = slices.DeleteFunc(target.Relation.ListColumns(), func(column *catalog.Column) bool { return column.Generated != nil })
	if b.defaults = make([]ir.Expr, len(b.stored)); !b.hasExplicitList && s.view == nil {
		b.listed = target.Relation.ListColumns()
	}
	for _, item := range node.Cols {
		column := findTargetColumn(s, target.Relation, item.GetResTarget())
		if item.GetResTarget().Indirection != nil {
			refuseFeature(`inserting into a field or an element of column "%s"`, column.Name)
		}
		if slices.Contains(b.listed, column) {
			fail(sqlstate.DuplicateColumn, `column "%s" specified more than once`, column.Name)
		}
		b.listed = append(b.listed, column)
	}
	return b
}

func (b *rowBuilder) checkValueCount(count int) {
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
		if value == nil {
			continue
		}
		value = coerceToColumn(b.scope, value, b.target.Columns[column.Number-1].Typed, column.Name)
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
				b.defaults[index] = buildDefault(b.scope, column)
			}
			row[index] = b.defaults[index]
		}
	}
	return row
}

func (b *rowBuilder) analyzeValues(lists []*ast.Node) *ir.Query {
	s, q := b.scope, &ir.Query{}
	s.clause = clause{name: "VALUES", allowsSetFunctions: len(lists) == 1}
	var rows [][]ir.Expr
	for _, list := range lists {
		nodes := list.GetList().Items
		values := make([]ir.Expr, 0, len(nodes))
		for index, node := range nodes {
			if node.GetSetToDefault() != nil {
				values = append(values, nil)
			} else {
				values = append(values, analyzeExpandedList(s, nodes[index:index+1])...)
			}
		}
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
		resolveUnknownColumn(b.scope, q, index, b.target.Columns[b.listed[index].Number-1].Type)
	}
	source := newQuerySource(q)
	return projectSource(source, b.buildRow(listRefs(source)))
}

func analyzeOnConflict(s *scope, target *ir.Source, node *ast.OnConflictClause) *ir.OnConflict {
	conflict, updates := &ir.OnConflict{}, node.Action == ast.OnConflictAction_ONCONFLICT_UPDATE
	if s.location = node.Location; node.Infer == nil && updates {
		fail(sqlstate.SyntaxError, "ON CONFLICT DO UPDATE requires inference specification or constraint name")
	}
	if node.Infer != nil {
		conflict.Arbiters = inferArbiters(s, target, node.Infer)
	}
	for _, arbiter := range conflict.Arbiters {
		if constraint := target.Relation.FindIndexConstraint(arbiter.Relation.OID); constraint != nil && constraint.IsDeferrable {
			fail(sqlstate.ObjectNotInPrerequisiteState, "ON CONFLICT does not support deferrable unique constraints/exclusion constraints as arbiters")
		}
	}
	if updates {
		if s.view != nil {
			refuseFeature("ON CONFLICT DO UPDATE on a view")
		}
		conflict.Excluded = newTableSource(s, target.Relation)
		conflict.Excluded.Name, conflict.Excluded.HasAlias = "excluded", true
		items := s.items
		s.addSource(conflict.Excluded)
		conflict.Assignments = analyzeAssignments(s, target, node.TargetList)
		conflict.Where = analyzeCondition(s, clause{name: "WHERE"}, node.WhereClause)
		s.items = items
	}
	return conflict
}

func inferArbiters(s *scope, target *ir.Source, node *ast.InferClause) (arbiters []ir.IndexDefinition) {
	if node.Conname != "" {
		constraint := target.Relation.FindConstraint(node.Conname)
		if constraint == nil {
			fail(sqlstate.UndefinedObject, `constraint "%s" for table "%s" does not exist`, node.Conname, target.Relation.Name)
		}
		if !constraint.IsKey() {
			fail(sqlstate.WrongObjectType, "constraint in ON CONFLICT clause has no associated index")
		}
		return []ir.IndexDefinition{analyzeIndex(s, target, s.Scope.FindRelationByOID(constraint.Index))}
	}
	keys := make([]ir.Expr, len(node.IndexElems))
	for index, element := range node.IndexElems {
		keys[index] = analyzeInferenceKey(s, element.GetIndexElem())
	}
	terms := ir.SplitConjunction(analyzeCondition(s, clause{name: "index predicate", forbidsSubqueries: true}, node.WhereClause))
	hasKeys := false
	for _, relation := range s.Scope.ListIndexes(target.Relation.OID) {
		if !relation.Index.IsUnique {
			continue
		}
		if index := analyzeIndex(s, target, relation); containsAll(keys, index.Keys) && containsAll(index.Keys, keys) {
			if hasKeys = true; containsAll(terms, ir.SplitConjunction(index.Predicate)) {
				arbiters = append(arbiters, index)
			}
		}
	}
	if arbiters == nil && hasKeys && terms != nil {
		refuseFeature("a condition of ON CONFLICT that does not repeat the predicate of the index")
	}
	if s.location = -1; arbiters == nil {
		fail(sqlstate.InvalidColumnReference, "there is no unique or exclusion constraint matching the ON CONFLICT specification")
	}
	return arbiters
}

func containsAll(expressions, sought []ir.Expr) bool {
	return !slices.ContainsFunc(sought, func(expression ir.Expr) bool { return findEqual(expressions, expression) < 0 })
}

func analyzeInferenceKey(s *scope, node *ast.IndexElem) ir.Expr {
	switch {
	case node.Ordering != ast.SortByDir_SORTBY_DEFAULT || node.NullsOrdering != ast.SortByNulls_SORTBY_NULLS_DEFAULT:
		fail(sqlstate.InvalidColumnReference, "ASC/DESC and NULLS FIRST/LAST are not allowed in ON CONFLICT clause")
	case node.Opclass != nil || node.Opclassopts != nil || node.Collation != nil:
		refuseFeature("an operator class or a collation in ON CONFLICT")
	case node.Expr != nil:
		return analyzeInClause(s, clause{name: "index expression", forbidsSubqueries: true}, node.Expr)
	}
	column := s.findLocalColumn(node.Name)
	if column == nil {
		fail(sqlstate.UndefinedColumn, `column "%s" does not exist`, node.Name)
	}
	return column
}

// analyzeIndex returns the definition of the index relation over source.
func analyzeIndex(s *scope, source *ir.Source, relation *catalog.Relation) ir.IndexDefinition {
	definition := ir.IndexDefinition{Relation: relation}
	for _, key := range relation.Index.Keys {
		if key.Expression == nil {
			definition.Keys = append(definition.Keys, source.NewRef(key.Column-1))
		} else {
			definition.Keys = append(definition.Keys, resolveUnknown(s.analyzeStored(key.Expression, source)))
		}
	}
	if stored := relation.Index.Predicate; stored != nil {
		storedScope, predicate := s.analyzeStored(stored, source)
		definition.Predicate = coerceArgument(storedScope, predicate, types.Bool, "WHERE")
	}
	return definition
}
