package ddl

import (
	"slices"

	"github.com/sqlc-dev/oliphant/ast"

	"quorate/internal/postgres/analyze"
	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/deparse"
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/types"
)

// The places of expressions, as errors name them.
const (
	clauseCheck     = "check constraint"
	clauseDefault   = "DEFAULT expression"
	clauseGenerated = "column generation expression"
	clauseIndexKey  = "index expression"
	clausePredicate = "index predicate"
	clauseTransform = "transform expression"
)

// getContext returns the context of the statement's own expressions.
func (c *change) getContext() analyze.Context {
	return analyze.Context{Scope: c.Scope, SQL: c.SQL, Types: c.Values}
}

func (c *change) getColumnType(column *catalog.Column) ir.Typed {
	return ir.Typed{Type: c.Scope.GetType(column.Type), Modifier: column.Modifier}
}

func (c *change) analyzeExpression(table *catalog.Relation, node *ast.Node, clause string) ir.Expr {
	return checkResult(analyze.AnalyzeTableExpression(c.getContext(), table, node, clause))
}

func (c *change) coerceToColumn(expression ir.Expr, column *catalog.Column) ir.Expr {
	return checkResult(analyze.CoerceAssignment(c.getContext(), expression, c.getColumnType(column), column.Name))
}

func (c *change) coerceToBoolean(expression ir.Expr, construct string) ir.Expr {
	return checkResult(analyze.CoerceToBoolean(c.getContext(), expression, construct))
}

// getPrinter returns the options of stored text, which depends on no search path and no setting.
func (c *change) getPrinter() deparse.Options {
	return deparse.Options{Scope: catalog.Scope{Database: c.Scope.Database}, Input: c.Values, Output: &types.Context{Catalog: c.Values.Catalog}, IsStored: true}
}

func (c *change) storeExpression(expression ir.Expr) *catalog.Expression {
	printed := checkResult(c.getPrinter().FormatExpression(expression))
	return &catalog.Expression{SQL: printed.SQL, References: printed.References}
}

// LoadExpression analyzes a stored expression. table is nil for a default.
func LoadExpression(database *catalog.Database, values *types.Context, table *catalog.Relation, stored *catalog.Expression) (ir.Expr, error) {
	node, err := analyze.ParseExpression(stored.SQL)
	if err != nil {
		return nil, err
	}
	return analyze.AnalyzeTableExpression(analyze.Context{Scope: database.GetExpressionScope(stored), Types: values}, table, node, clauseCheck)
}

func (c *change) loadExpression(database *catalog.Database, table *catalog.Relation, stored *catalog.Expression) ir.Expr {
	return checkResult(LoadExpression(database, c.Values, table, stored))
}

// exceedsVolatility reports whether expression calls a function that is less constant than limit.
func exceedsVolatility(expression ir.Expr, limit builtin.Volatility) bool {
	return ir.Contains(expression, func(operand ir.Expr) bool {
		switch operand := operand.(type) {
		case *ir.Call:
			if name := operand.Function.Name; name == "anytextcat" || name == "textanycat" { // PostgreSQL inlines them as casts.
				return limit < builtin.Stable && slices.ContainsFunc(operand.Arguments, func(argument ir.Expr) bool { return hasStableFormat(argument.GetType().Type) })
			}
			// PostgreSQL also inlines a function in SQL before it looks at the volatility.
			return operand.Function.Volatility > limit && (operand.Body == nil || exceedsVolatility(operand.Body, limit))
		case *ir.Cast:
			if operand.Method == ir.CastText {
				return limit < builtin.Stable && (hasStableFormat(operand.Type) || hasStableFormat(operand.Operand.GetType().Type))
			}
			return operand.Function != nil && operand.Function.Volatility > limit
		}
		return false
	})
}

// hasStableFormat reports whether the text format of dataType depends on settings or on the catalog.
func hasStableFormat(dataType *types.Type) bool {
	return dataType.Category == types.CategoryDateTime || dataType == types.Interval || dataType.Element != nil || dataType.NeedsCatalog()
}

// listUsedColumns returns the numbers of the columns of table that stored uses, in their order in it.
func listUsedColumns(stored *catalog.Expression, table catalog.OID) (numbers []int) {
	for _, reference := range stored.References {
		if reference.OID == table && reference.Column > 0 {
			numbers = append(numbers, reference.Column)
		}
	}
	return numbers
}

// mapExpressions replaces each stored expression of relation, which must be a clone. The table argument of convert is
// 0 for a default.
func mapExpressions(relation *catalog.Relation, convert func(table catalog.OID, stored *catalog.Expression) *catalog.Expression) {
	apply := func(table catalog.OID, stored **catalog.Expression) {
		if *stored != nil {
			*stored = convert(table, *stored)
		}
	}
	for _, column := range relation.ListColumns() {
		apply(0, &column.Default)
		apply(relation.OID, &column.Generated)
	}
	for index := range relation.Constraints {
		apply(relation.OID, &relation.Constraints[index].Check)
	}
	if definition := relation.Index; definition != nil {
		apply(definition.Table, &definition.Predicate)
		for index := range definition.Keys {
			apply(definition.Table, &definition.Keys[index].Expression)
		}
	}
}

// reprintDefinitions follows a rename. It analyzes the stored text of objects under the former names, and prints it
// with the current ones.
func reprintDefinitions(c *change, objects []catalog.Object) {
	for _, object := range objects {
		if trigger, isTrigger := object.(*catalog.Trigger); isTrigger {
			reprintTrigger(c, trigger)
		}
		current := c.getRelation(object.GetHeader().OID)
		if current == nil {
			continue
		} else if current.Partitioning != nil { // The queries of its partitions name it.
			c.changedOIDs[current.OID] = true
		}
		relation, hasText := current.Clone(), current.GetDefiningQuery() != nil
		mapExpressions(relation, func(table catalog.OID, stored *catalog.Expression) *catalog.Expression {
			hasText = true
			return c.storeExpression(c.loadExpression(c.before, c.before.FindRelationByOID(table), stored))
		})
		if relation.Kind == catalog.KindView {
			relation.Query = storeQuery(c, relation, checkResult(LoadView(c.before, c.Values, relation)).Query)
		} else if relation.Materialization != nil {
			relation.Materialization = storeQuery(c, relation, checkResult(LoadView(c.before, c.Values, relation)).Query)
		}
		if hasText {
			c.putObject(relation)
		}
	}
}
