package ddl

import (
	"slices"

	"github.com/sqlc-dev/oliphant/ast"

	"quorate/internal/postgres/analyze"
	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// addTableColumn rewrites the table only if the rows would get different values.
func addTableColumn(c *change, table *catalog.Relation, definition *ast.ColumnDef, isSkipped bool) {
	if table.FindColumn(definition.Colname) != nil {
		c.failOrSkip(isSkipped, sqlstate.DuplicateColumn, `column "%s" of relation "%s" already exists`, definition.Colname, table.Name)
		return
	}
	var clauses []clause
	oid, number := table.OID, len(table.Columns)+1
	c.editRelation(oid, func(table *catalog.Relation) { clauses = appendColumn(c, table, definition) })
	if applyClauses(c, oid, clauses); needsPlaceholder(table) {
		rewriteTable(c, oid)
	}
	column := c.getRelation(oid).GetColumn(number)
	switch isDomain := c.Scope.GetType(column.Type).Base != nil; {
	case column.Generated != nil:
		rewriteTable(c, oid)
	case column.Default != nil || column.Identity != "" || isDomain:
		value := checkResult(analyze.AnalyzeColumnDefault(c.getContext(), column))
		if isDomain || exceedsVolatility(value, builtin.Stable) {
			rewriteTable(c, oid)
			c.work.conversions[catalog.Reference{OID: oid, Column: number}] = lowerExpression(c.Scope.Database, value)
		} else if row := checkResult(c.Storage.QueryRow("SELECT " + lowerExpression(c.Scope.Database, value))); row != nil {
			c.editColumn(oid, number, func(column *catalog.Column) { column.MissingValue = formatLiteral(row[0]) })
		}
	}
}

// keepsStoredValues reports whether every value of the type from is stored unchanged under the type to.
func keepsStoredValues(from, to ir.Typed) bool {
	isText := func(dataType *types.Type) bool { return dataType == types.Text || dataType == types.Varchar }
	isWider := to.Modifier < 0 || from.Modifier >= 0 && to.Modifier >= from.Modifier
	switch {
	case from.Type.OID == to.Type.OID && (from.Modifier == to.Modifier || to.Modifier < 0):
		return true
	case isInteger(from.Type.OID) && isInteger(to.Type.OID):
		return to.Type.Length >= from.Type.Length
	case from.Type == types.Numeric && to.Type == types.Numeric && isWider:
		_, fromScale := types.DecodeNumericModifier(from.Modifier)
		_, toScale := types.DecodeNumericModifier(to.Modifier)
		return fromScale == toScale
	}
	return isText(from.Type) && isText(to.Type) && isWider
}

// convertColumn implements ALTER COLUMN TYPE.
func convertColumn(c *change, table *catalog.Relation, column *catalog.Column, definition *ast.ColumnDef) {
	oid, number := table.OID, column.Number
	former := c.before.FindRelationByOID(oid)
	_, isConverted := c.work.conversions[catalog.Reference{OID: oid, Column: number}]
	if original := former.GetColumn(number); isConverted || original.Type != column.Type || original.Modifier != column.Modifier {
		fail(sqlstate.FeatureNotSupported, `cannot alter type of column "%s" twice`, column.Name)
	}
	checkConvertible(c, table, column)
	from, to := c.getColumnType(column), checkResult(analyze.ResolveType(c.getContext(), definition.TypeName))
	if column.Identity != "" {
		checkIdentityType(to.Type.OID)
		changeSequence(c, column.IdentitySequence, nil, to.Type.OID)
	}
	conversion, isUnchanged := analyzeConversion(c, former, column, definition.RawDefault, to)
	c.editRelation(oid, func(table *catalog.Relation) {
		converted := table.GetColumn(number)
		setColumnType(table, converted, to)
		converted.Collation = resolveCollation(c, to.Type, definition.CollClause.GetCollname())
		if number == table.RowidColumn && !isInteger(to.Type.OID) {
			table.RowidColumn = 0
			c.editRelation(table.FindPrimaryKey().Index, func(index *catalog.Relation) { index.Storage = c.editor.AllocateStorage() })
		}
	})
	if column.Default != nil {
		value, err := analyze.CoerceAssignment(c.getContext(), c.loadExpression(c.Scope.Database, nil, column.Default), to, column.Name)
		if err != nil {
			fail(sqlstate.DatatypeMismatch, `default for column "%s" cannot be cast automatically to type %s`, column.Name, to.Type)
		}
		setDefault(c, oid, number, value)
	}
	if !isUnchanged || !keepsStoredValues(from, to) {
		// PostgreSQL converts the stored value, and SQLite generates it again.
		refuseIf(column.Generated != nil && (from.Modifier >= 0 || c.loadExpression(c.before, former, column.Generated).GetType().Type.OID != from.Type.OID),
			"changing the type of a generated column that converts the value of its expression")
		rewriteTable(c, oid)
		c.work.conversions[catalog.Reference{OID: oid, Column: number}] = lowerExpression(c.Scope.Database, conversion)
		revalidateColumn(c, oid, number)
	}
	if from.Type.OID != to.Type.OID {
		retypeDefinitions(c, oid, number)
	}
}

// wasGenerated reports whether a column was generated before the statement, which may have dropped its expression.
func wasGenerated(c *change, table *catalog.Relation, number int) bool {
	former := c.before.FindRelationByOID(table.OID)
	return former != nil && number <= len(former.Columns) && former.GetColumn(number).Generated != nil
}

// analyzeConversion returns the new value of column. isUnchanged says that it is only the column, cast to the new type.
func analyzeConversion(c *change, table *catalog.Relation, column *catalog.Column, using *ast.Node, to ir.Typed) (_ ir.Expr, isUnchanged bool) {
	node := using
	if using == nil {
		node = checkResult(analyze.ParseExpression(types.QuoteIdentifier(column.Name)))
	} else if column.Generated != nil || wasGenerated(c, table, column.Number) {
		fail(sqlstate.InvalidColumnDefinition, "cannot specify USING when altering type of generated column")
	}
	value := c.analyzeExpression(table, node, clauseTransform)
	converted, err := analyze.CoerceAssignment(c.getContext(), value, to, column.Name)
	switch failure, _ := err.(*query.Error); { //nolint:errorlint // Package analyze wraps no error.
	case failure == nil || failure.Code != sqlstate.DatatypeMismatch:
		checkError(err)
	case using != nil:
		fail(sqlstate.DatatypeMismatch, `result of USING clause for column "%s" cannot be cast automatically to type %s`, column.Name, to.Type)
	default:
		checkError(query.NewSQLError(sqlstate.DatatypeMismatch, `column "%s" cannot be cast automatically to type %s`, column.Name, to.Type).WithHint(
			`You might need to specify "USING ` + types.QuoteIdentifier(column.Name) + "::" + c.Scope.FormatType(to.Type.OID, to.Modifier) + `".`))
	}
	for {
		cast, isCast := value.(*ir.Cast)
		if !isCast || cast.Type.OID != to.Type.OID || cast.Modifier >= 0 && cast.Modifier != to.Modifier {
			break
		}
		value = cast.Operand
	}
	reference, isColumn := value.(*ir.ColumnRef)
	return converted, isColumn && reference.Index == column.Number-1
}

func checkConvertible(c *change, table *catalog.Relation, column *catalog.Column) {
	reference := catalog.Reference{OID: table.OID, Column: column.Number}
	for _, dependent := range c.Scope.ListDependents(table.OID) {
		if view, isRelation := dependent.(*catalog.Relation); isRelation && view.GetDefiningQuery() != nil && slices.Contains(view.GetDefiningQuery().References, reference) {
			checkError(query.NewSQLError(sqlstate.FeatureNotSupported, "cannot alter type of a column used by a view or rule").
				WithDetail(`rule _RETURN on view %s depends on column "%s"`, c.Scope.FormatRelation(view), column.Name))
		}
	}
	refuseIf(table.Partitioning != nil && slices.ContainsFunc(c.Scope.ListChildren(table.OID), func(partition *catalog.Relation) bool {
		return hasOwnUse(c, partition, column.Number)
	}), "changing the type of a column that a view, an index or a check of a partition uses")
	for _, other := range table.ListColumns() {
		if other.Generated != nil && slices.Contains(other.Generated.References, reference) {
			checkError(query.NewSQLError(sqlstate.FeatureNotSupported, "cannot alter type of a column used by a generated column").
				WithDetail(`Column "%s" is used by generated column "%s".`, column.Name, other.Name))
		}
	}
}

// revalidateColumn has the constraints on a column validated after its values change.
func revalidateColumn(c *change, oid catalog.OID, number int) {
	for _, constraint := range c.getRelation(oid).Constraints {
		if slices.Contains(constraint.Columns, number) {
			c.work.validatedConstraints[constraint.OID] = true
		}
	}
	for _, key := range c.Scope.ListReferencingKeys(oid) {
		if slices.Contains(key.ForeignKey.Columns, number) {
			c.work.validatedConstraints[key.OID], c.changedOIDs[key.Table.OID] = true, true
		}
	}
}

// retypeDefinitions analyzes the checks and indexes that use a column again, because other operators may now apply.
func retypeDefinitions(c *change, oid catalog.OID, number int) {
	reference := catalog.Reference{OID: oid, Column: number}
	c.editRelation(oid, func(table *catalog.Relation) {
		for index := range table.Constraints {
			if constraint := &table.Constraints[index]; constraint.Check != nil && slices.Contains(constraint.Columns, number) {
				constraint.Check = c.storeExpression(c.coerceToBoolean(c.loadExpression(c.Scope.Database, table, constraint.Check), "CHECK"))
				c.work.validatedConstraints[constraint.OID] = true
			}
		}
	})
	table := c.getRelation(oid)
	for _, index := range c.Scope.ListIndexes(oid) {
		if !slices.Contains(index.ListReferences(), reference) {
			continue
		}
		hasExpression := index.Index.Predicate != nil
		index = c.editRelation(index.OID, func(index *catalog.Relation) {
			if hasExpression {
				index.Index.Predicate = storeImmutable(c, c.loadExpression(c.Scope.Database, table, index.Index.Predicate), clausePredicate)
			}
			for position := range index.Index.Keys {
				key := &index.Index.Keys[position]
				if key.Expression == nil {
					key.Type = table.GetColumn(key.Column).Type
				} else {
					expression := c.loadExpression(c.Scope.Database, table, key.Expression)
					key.Type, key.Expression, hasExpression = expression.GetType().Type.OID, storeImmutable(c, expression, clauseIndexKey), true
				}
				checkOrdering(c.Scope.GetType(key.Type), index.Index.Method)
			}
		})
		if hasExpression {
			rebuildIndex(c, index)
		}
	}
}

// checkConvertedForeignKeys follows all actions of a statement, which may convert both sides of a key.
func checkConvertedForeignKeys(c *change, oid catalog.OID) {
	table := c.getRelation(oid)
	for index := range table.Constraints {
		if constraint := &table.Constraints[index]; constraint.ForeignKey != nil {
			checkForeignKeyColumns(c, table, constraint)
		}
	}
	for _, key := range c.Scope.ListReferencingKeys(oid) {
		checkForeignKeyColumns(c, key.Table, key.Constraint)
		if former := c.before.FindRelationByOID(oid); former != nil && slices.ContainsFunc(key.ForeignKey.Columns, func(number int) bool {
			column := table.GetColumn(number)
			return number <= len(former.Columns) && (former.GetColumn(number).Type != column.Type || former.GetColumn(number).Modifier != column.Modifier)
		}) {
			c.changedOIDs[key.Table.OID] = true // Its columns may now be the narrower ones.
		}
	}
}
