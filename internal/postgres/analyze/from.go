package analyze

import (
	"slices"
	"strings"

	"github.com/sqlc-dev/oliphant/ast"

	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/types"
	"quorate/internal/sql/sqlstate"
)

// analyzeFromClause adds the names of nodes to s.
func analyzeFromClause(s *scope, nodes []*ast.Node) (items []ir.FromItem) {
	for _, node := range nodes {
		count := len(s.items)
		items = append(items, analyzeFromItem(s, node))
		checkNameConflicts(s.items[:count], s.items[count:])
	}
	return items
}

func analyzeFromItem(s *scope, node *ast.Node) ir.FromItem {
	s.countExpression()
	var source *ir.Source
	switch content := node.Node.(type) {
	case *ast.Node_JoinExpr:
		return analyzeJoin(s, content.JoinExpr)
	case *ast.Node_RangeVar:
		source = applyAlias(analyzeNamedSource(s, content.RangeVar), content.RangeVar.Alias)
	case *ast.Node_RangeSubselect:
		source = applyAlias(analyzeDerivedTable(s, content.RangeSubselect), content.RangeSubselect.Alias)
	case *ast.Node_RangeFunction:
		source = applyAlias(analyzeFunctionSource(s, content.RangeFunction), content.RangeFunction.Alias)
	case *ast.Node_JsonTable:
		source = applyAlias(analyzeJSONTable(s, content.JsonTable), content.JsonTable.Alias)
	default:
		refuseNode(node)
	}
	s.addSource(source)
	return source
}

func checkAliasCount(alias *ast.Alias, columnCount int) {
	if len(alias.Colnames) > columnCount {
		fail(sqlstate.InvalidColumnReference, `table "%s" has %d columns available but %d columns specified`, alias.Aliasname, columnCount, len(alias.Colnames))
	}
}

func applyAlias(source *ir.Source, alias *ast.Alias) *ir.Source {
	if alias == nil {
		return source
	}
	source.Name, source.HasAlias = alias.Aliasname, true
	names, visibleCount := listStrings(alias.Colnames), 0
	for index := range source.Columns {
		if column := &source.Columns[index]; !column.IsHidden {
			if visibleCount++; visibleCount <= len(names) {
				column.Name = names[visibleCount-1]
			}
		}
	}
	checkAliasCount(alias, visibleCount)
	return source
}

func findRelation(s *scope, parts []string) *catalog.Relation {
	schemaName, name := splitName(s, parts)
	relation := s.Scope.ResolveRelation(schemaName, name)
	if relation == nil {
		fail(sqlstate.UndefinedTable, `relation "%s" does not exist`, strings.Join(parts, "."))
	}
	return relation
}

func resolveRelation(s *scope, node *ast.RangeVar) *catalog.Relation {
	s.location = node.Location
	relation := findRelation(s, slices.DeleteFunc([]string{node.Catalogname, node.Schemaname, node.Relname}, func(part string) bool { return part == "" }))
	if relation.Kind == catalog.KindIndex || relation.Kind == catalog.KindComposite {
		fail(sqlstate.WrongObjectType, `cannot open relation "%s"`, relation.Name)
	}
	return relation
}

// resolveRelationText resolves the text format of regclass, in which any keyword is a valid name.
func resolveRelationText(s *scope, text string) *catalog.Relation {
	parts, isValid := types.SplitIdentifiers(text, '.')
	if !isValid || len(parts) == 0 {
		fail(sqlstate.InvalidName, "invalid name syntax")
	}
	return findRelation(s, parts)
}

func newTableSource(s *scope, relation *catalog.Relation) *ir.Source {
	source := &ir.Source{Name: relation.Name, Relation: relation, Columns: make([]ir.Column, len(relation.Columns))}
	for index := range relation.Columns {
		if column := &relation.Columns[index]; column.IsDropped {
			source.Columns[index] = ir.Column{Typed: ir.NewTyped(types.Int4), IsHidden: true}
		} else {
			source.Columns[index] = ir.Column{Typed: getColumnType(s, column), Name: column.Name, Table: relation.OID, Number: column.Number}
			s.usesCollations = s.usesCollations || catalog.IsLinguisticCollation(column.Collation)
		}
	}
	return source
}

func applyOnly(source *ir.Source, node *ast.RangeVar) *ir.Source {
	if source.IsOnly = !node.Inh; source.IsOnly && source.Relation.Partitioning != nil {
		refuseFeature("ONLY on a partitioned table")
	}
	return source
}

func analyzeNamedSource(s *scope, node *ast.RangeVar) *ir.Source {
	if s.location = node.Location; node.Schemaname == "" {
		if source := findCommonTable(s, node.Relname); source != nil {
			return source
		}
	}
	source := newTableSource(s, resolveRelation(s, node))
	stored := source.Relation.Query
	if applyOnly(source, node); stored == nil && !source.IsOnly {
		stored = s.Scope.FindInheritanceQuery(source.Relation)
	}
	if stored != nil {
		viewScope := s.newStoredScope(stored)
		source.Query = analyzeQuery(viewScope, parseQuery(stored.SQL))
	}
	return source
}

func analyzeDerivedTable(s *scope, node *ast.RangeSubselect) *ir.Source {
	items := s.items
	if s.clause = (clause{name: "FROM clause of their own query level"}); !node.Lateral {
		s.items = nil
	}
	source := newQuerySource(analyzeQuery(s, node.Subquery.GetSelectStmt()))
	source.IsLateral, s.items = node.Lateral, items
	return source
}
