package analyze

import (
	"slices"

	"github.com/sqlc-dev/oliphant/ast"

	"quorate/internal/postgres/ir"
	"quorate/internal/sql/sqlstate"
)

func analyzeOnConflict(s *scope, target *ir.Source, node *ast.OnConflictClause) *ir.OnConflict {
	conflict, updates := &ir.OnConflict{}, node.Action == ast.OnConflictAction_ONCONFLICT_UPDATE
	if s.location = node.Location; node.Infer == nil && updates {
		fail(sqlstate.SyntaxError, "ON CONFLICT DO UPDATE requires inference specification or constraint name")
	}
	if s.view != nil && s.view.relations[len(s.view.relations)-1].Bound != nil { // It could meet a row of another partition.
		refuseFeature("ON CONFLICT on a partition, rather than its parent,")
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
		items, item := s.items, &namespaceItem{name: "excluded"}
		if s.view != nil {
			proposed := resolveWrittenView(s, s.view.relations[0])
			conflict.Excluded, item.joinColumns = proposed.table, proposed.columns
		} else {
			conflict.Excluded = newTableSource(s, target.Relation)
			item.source = conflict.Excluded
		}
		conflict.Excluded.Name, conflict.Excluded.HasAlias = item.name, true
		s.items, s.sources = append(s.items, item), append(s.sources, conflict.Excluded)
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
			if hasKeys = true; !slices.ContainsFunc(ir.SplitConjunction(index.Predicate), func(required ir.Expr) bool { return !ir.IsImplied(required, terms) }) {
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
