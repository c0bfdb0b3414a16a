package analyze

import (
	"slices"

	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/types"
)

// attachIndexes sets Source.Indexes for the tables of statement. It also pins the literals of each expression that
// resembles a key or a term of an index, since an executor can match those only if it knows their constants.
func attachIndexes(s *scope, statement *ir.Statement) {
	var patterns []ir.Expr
	ir.Walker{EntersSubqueries: true, VisitSource: func(source *ir.Source) {
		if !source.IsTable() {
			return
		}
		for _, number := range source.Relation.SystemKeys {
			index := &catalog.Relation{Index: &catalog.Index{Table: source.Relation.OID, Keys: []catalog.IndexKey{{Column: number}}}}
			source.Indexes = append(source.Indexes, ir.IndexDefinition{Relation: index, Keys: []ir.Expr{source.NewRef(number - 1)}})
		}
		if index := source.Relation.GetPartitionKeyIndex(); index != nil {
			source.Indexes = append(source.Indexes, analyzeIndex(s, source, index))
		}
		for _, relation := range s.Scope.ListIndexes(source.Relation.OID) {
			hasExpression := slices.ContainsFunc(relation.Index.Keys, func(key catalog.IndexKey) bool { return key.Expression != nil })
			if relation.Storage == 0 && !relation.Index.IsPrimary {
				continue
			}
			// An expression names the columns as the table does, and an alias may have renamed those of source.
			columns := source.Columns
			if hasExpression || relation.Index.Predicate != nil {
				source.Columns = newTableSource(s, source.Relation).Columns
			}
			definition := analyzeIndex(s, source, relation)
			source.Columns, source.Indexes = columns, append(source.Indexes, definition)
			if patterns = append(patterns, ir.SplitConjunction(definition.Predicate)...); hasExpression {
				patterns = append(patterns, definition.Keys...)
			}
		}
	}}.WalkStatement(statement)
	if len(patterns) == 0 || len(s.Literals) == 0 {
		return
	}
	ir.Walker{EntersSubqueries: true, VisitExpr: func(expression ir.Expr) bool {
		for _, pattern := range patterns {
			ir.PinIfSimilar(expression, pattern)
		}
		return true
	}}.WalkStatement(statement)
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
