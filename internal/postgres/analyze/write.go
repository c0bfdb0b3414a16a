package analyze

import (
	"slices"

	"github.com/sqlc-dev/oliphant/ast"

	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// analyzeWrite analyzes an INSERT, an UPDATE, a DELETE or a MERGE in a new scope under parent.
func analyzeWrite(parent *scope, node *ast.Node) *ir.Write {
	s, write := parent.newChild(), &ir.Write{}
	switch content := node.GetNode().(type) {
	case *ast.Node_InsertStmt:
		analyzeInsert(s, write, content.InsertStmt)
	case *ast.Node_UpdateStmt:
		update := content.UpdateStmt
		write.Verb, write.With, write.Target = ir.Update, analyzeWith(s, update.WithClause), resolveTarget(s, update.Relation)
		analyzeSearch(s, write, update.FromClause, update.WhereClause)
		analyzeReturning(s, write, update.ReturningClause)
		write.Assignments = analyzeAssignments(s, write.Target, update.TargetList)
	case *ast.Node_DeleteStmt:
		deletion := content.DeleteStmt
		write.Verb, write.With, write.Target = ir.Delete, analyzeWith(s, deletion.WithClause), resolveTarget(s, deletion.Relation)
		analyzeSearch(s, write, deletion.UsingClause, deletion.WhereClause)
		analyzeReturning(s, write, deletion.ReturningClause)
	case *ast.Node_MergeStmt:
		analyzeMerge(s, write, content.MergeStmt)
	default:
		refuseNode(node)
	}
	if table := write.Target; write.Verb != ir.Insert && !table.IsOnly && len(s.Scope.ListHeirs(table.Relation)) > 0 {
		refuseFeature(`%s without ONLY on table "%s", from which others inherit,`, write.Verb, table.Relation.Name)
	}
	if s.view != nil {
		if write.Views = s.view.relations; write.Verb != ir.Delete {
			write.Checks = s.view.listChecks()
		}
	}
	for index, value := range write.Returning {
		write.Returning[index] = resolveUnknown(s, value)
		write.Columns[index].Typed = write.Returning[index].GetType()
	}
	return write
}

// resolveTarget returns the table. For a view it also sets s.view.
func resolveTarget(s *scope, node *ast.RangeVar) *ir.Source {
	switch relation := resolveRelation(s, node); {
	case relation.Kind == catalog.KindSequence:
		fail(sqlstate.WrongObjectType, `cannot change sequence "%s"`, relation.Name)
	case relation.IsSystem():
		refuseFeature(`changing the system catalog "%s"`, relation.Name)
	case relation.Query != nil:
		if s.view = resolveWrittenView(s, relation); node.Alias != nil {
			if s.view.name = node.Alias.Aliasname; node.Alias.Colnames != nil {
				refuseFeature("changing a view that renames the columns of another view")
			}
		}
		return s.view.table
	case relation.Kind != catalog.KindTable:
		refuseFeature(`changing the rows of "%s"`, relation.Name)
	default:
		return applyOnly(applyAlias(newTableSource(s, relation), node.Alias), node)
	}
	return nil
}

func analyzeSearch(s *scope, write *ir.Write, from []*ast.Node, where *ast.Node) {
	target := addTarget(s, write.Target)
	target.forbidsLateral = true
	write.From = analyzeFromClause(s, from)
	target.forbidsLateral = false
	write.Where = addViewFilters(s, analyzeCondition(s, clause{name: "WHERE"}, where))
}

func buildDefault(s *scope, column *catalog.Column) ir.Expr {
	columnType := getColumnType(s, column)
	switch {
	case column.Identity != "":
		return coerceToColumn(s, buildCall(s, "nextval", newInteger(types.Regclass, int64(column.IdentitySequence))), columnType, column.Name)
	case column.Default != nil:
		storedScope, value := s.analyzeStored(column.Default, nil)
		return coerceToColumn(storedScope, value, columnType, column.Name)
	}
	if columnType.Type.Base == nil {
		return newNull(columnType)
	}
	domain := s.Scope.FindTypeByOID(column.Type).Domain
	value := buildDefault(s, &catalog.Column{Name: column.Name, Type: domain.Base, Modifier: domain.Modifier, Default: domain.Default})
	return coerceToColumn(s, value, columnType, column.Name)
}

func newGeneratedError(column *catalog.Column, format string) *query.Error {
	err := query.NewSQLError(sqlstate.GeneratedAlways, format, column.Name)
	if column.Generated != nil {
		return err.WithDetail(`Column "%s" is a generated column.`, column.Name)
	}
	return err.WithDetail(`Column "%s" is an identity column defined as GENERATED ALWAYS.`, column.Name)
}

func analyzeReturning(s *scope, write *ir.Write, node *ast.ReturningClause) {
	if node == nil {
		return
	}
	former := &ir.Source{Name: "old", Relation: write.Target.Relation, Columns: slices.Clone(write.Target.Columns)}
	latter := &ir.Source{Name: "new", Relation: write.Target.Relation, Columns: slices.Clone(write.Target.Columns)}
	oldItem, newItem := &namespaceItem{source: former, needsQualifier: true}, &namespaceItem{source: latter, needsQualifier: true}
	switch write.Verb {
	case ir.Delete:
		oldItem.source = write.Target
	case ir.Insert, ir.Update:
		newItem.source = write.Target
	}
	if s.view != nil {
		oldItem.unsupportedFeature, newItem.unsupportedFeature = "the old row of a view", "the new row of a view"
	}
	items := s.items
	for _, item := range node.Options {
		option, named := item.GetReturningOption(), newItem
		if option.Option == ast.ReturningOptionKind_RETURNING_OPTION_OLD {
			named = oldItem
		}
		if named.name != "" {
			fail(sqlstate.SyntaxError, "OLD or NEW cannot be specified multiple times")
		}
		named.name = option.Value
		s.addItem(named, 0)
	}
	for name, item := range map[string]*namespaceItem{"old": oldItem, "new": newItem} {
		if item.name == "" && s.findItem("", name) == nil {
			item.name = name
			s.addItem(item, 0)
		}
	}
	if write.Returning, write.Columns = analyzeTargets(s, clause{name: "RETURNING"}, node.Exprs); write.Returning == nil {
		fail(sqlstate.SyntaxError, "RETURNING must have at least one column")
	}
	usage := ir.GetUsage(write.Returning...)
	if s.items = items; usage.References(former) {
		write.Former = former
	}
	if usage.References(latter) {
		write.Latter = latter
	}
}
