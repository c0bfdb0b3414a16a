package ddl

import (
	"slices"

	"github.com/sqlc-dev/oliphant/ast"

	"quorate/internal/postgres/catalog"
	"quorate/internal/sql/sqlstate"
)

func resolveParent(c *change, table *catalog.Relation, name *ast.RangeVar) *catalog.Relation {
	parent := c.resolveTable(name)
	switch {
	case parent.Partitioning != nil || parent.Bound != nil || table.Partitioning != nil || table.Bound != nil:
		fail(sqlstate.WrongObjectType, "a partitioned table or a partition cannot be part of an inheritance hierarchy")
	case slices.Contains(table.Parents, parent.OID):
		fail(sqlstate.DuplicateTable, `relation "%s" would be inherited from more than once`, parent.Name)
	case parent.OID == table.OID || slices.ContainsFunc(c.Scope.ListHeirs(table), func(heir *catalog.Relation) bool { return heir.OID == parent.OID }):
		fail(sqlstate.DuplicateTable, "circular inheritance not allowed")
	case c.Scope.IsTemporary(parent) && !c.Scope.IsTemporary(table):
		fail(sqlstate.WrongObjectType, `cannot inherit from temporary relation "%s"`, parent.Name)
	}
	refuseIf(c.Scope.IsTemporary(table) != c.Scope.IsTemporary(parent), "a temporary table that inherits from a permanent one")
	return parent
}

// inheritColumns starts the columns of table, which is not in the catalog yet.
func inheritColumns(c *change, table *catalog.Relation, names []*ast.Node) {
	for _, name := range names {
		parent := resolveParent(c, table, name.GetRangeVar())
		table.Parents = append(table.Parents, parent.OID)
		for _, inherited := range parent.ListColumns() {
			refuseIf(inherited.Generated != nil, "inheriting a generated column")
			if merged := table.FindColumn(inherited.Name); merged != nil {
				refuseIf(!merged.Default.HasSameText(inherited.Default), "inheriting a column with different defaults")
				checkInheritedType(merged, inherited)
				continue
			}
			column := addColumn(table, inherited.Name, c.getColumnType(inherited))
			column.DimensionCount, column.Collation, column.IsInherited = inherited.DimensionCount, inherited.Collation, true
			if inherited.Default != nil {
				column.Default, column.DefaultOID = inherited.Default, c.Scope.AllocateOID()
			}
		}
	}
}

func checkInheritedType(column, inherited *catalog.Column) {
	if column.Type != inherited.Type || column.Modifier != inherited.Modifier || column.Collation != inherited.Collation {
		fail(sqlstate.DatatypeMismatch, `inherited column "%s" has a type conflict`, column.Name)
	}
}

// mergeColumn is appendColumn for the definition of a column that table has inherited.
func mergeColumn(c *change, table *catalog.Relation, definition *ast.ColumnDef) []clause {
	column, declared := table.FindColumn(definition.Colname), &catalog.Relation{Header: table.Header}
	clauses := appendColumn(c, declared, definition)
	checkInheritedType(declared.GetColumn(1), column)
	c.addNotice(sqlstate.SuccessfulCompletion, `merging column "%s" with inherited definition`, column.Name)
	for index := range clauses {
		clauses[index].column = column.Number
	}
	column.IsInherited = false
	return clauses
}

// inheritConstraints follows the table's own.
func inheritConstraints(c *change, oid catalog.OID) {
	for _, parentOID := range c.getRelation(oid).Parents {
		parent := c.getRelation(parentOID)
		for _, inherited := range parent.Constraints {
			table := c.getRelation(oid)
			own := table.FindConstraint(inherited.Name)
			switch {
			case inherited.IsNoInherit:
			case inherited.Kind == catalog.ConstraintNotNull:
				if column := table.FindColumn(parent.GetColumn(inherited.Columns[0]).Name); !column.IsNotNull && own == nil {
					c.editColumn(oid, column.Number, func(column *catalog.Column) { column.IsNotNull = true })
					storeConstraint(c, oid, catalog.Constraint{Name: inherited.Name, Kind: inherited.Kind, Columns: []int{column.Number}, IsInherited: true})
				} else {
					addNotNull(c, oid, column.Number, "")
				}
			case inherited.Check != nil && (own == nil || !own.Check.HasSameText(inherited.Check)):
				check := c.storeExpression(c.loadExpression(c.Scope.Database, table, inherited.Check))
				storeConstraint(c, oid, catalog.Constraint{Name: inherited.Name, Kind: inherited.Kind, Check: check, Columns: listUsedColumns(check, oid), IsInherited: true})
			}
		}
	}
}

// checkInheritedDefinitions requires that table has the columns and the checks of parent.
func checkInheritedDefinitions(table, parent *catalog.Relation) {
	for _, inherited := range parent.ListColumns() {
		column := table.FindColumn(inherited.Name)
		if column == nil {
			fail(sqlstate.DatatypeMismatch, `child table is missing column "%s"`, inherited.Name)
		}
		if checkInheritedType(column, inherited); inherited.IsNotNull && !column.IsNotNull {
			fail(sqlstate.DatatypeMismatch, `column "%s" in child table "%s" must be marked NOT NULL`, column.Name, table.Name)
		}
	}
	for _, inherited := range parent.Constraints {
		if own := table.FindConstraint(inherited.Name); inherited.Check != nil && !inherited.IsNoInherit && (own == nil || !own.Check.HasSameText(inherited.Check)) {
			fail(sqlstate.DatatypeMismatch, `child table is missing constraint "%s"`, inherited.Name)
		}
	}
}

// changeInheritance implements INHERIT and NO INHERIT.
func changeInheritance(c *change, table *catalog.Relation, name *ast.RangeVar, isAdded bool) {
	c.editRelation(table.OID, func(table *catalog.Relation) {
		if isAdded {
			parent := resolveParent(c, table, name)
			checkInheritedDefinitions(table, parent)
			table.Parents = append(slices.Clip(table.Parents), parent.OID)
			return
		}
		parent := c.findRelation(name, false)
		if !slices.Contains(table.Parents, parent.OID) {
			fail(sqlstate.UndefinedTable, `relation "%s" is not a parent of relation "%s"`, parent.Name, table.Name)
		}
		refuseIf(len(table.Parents) > 1, "NO INHERIT for a table with several parents")
		table.Parents = nil
		for index := range table.Columns {
			table.Columns[index].IsInherited = false
		}
		for index := range table.Constraints {
			table.Constraints[index].IsInherited = false
		}
	})
}

// checkInheritance ends a statement. It refuses the changes that PostgreSQL would pass on to the heirs of a table.
func checkInheritance(c *change) {
	for _, oid := range c.listChangedOIDs() {
		table, former := c.getRelation(oid), c.before.FindRelationByOID(oid)
		if table == nil || former == nil || table.Kind != catalog.KindTable || table.Bound != nil {
			continue
		}
		for _, parent := range table.Parents {
			if !satisfiesParent(table, c.getRelation(parent)) {
				fail(sqlstate.InvalidTableDefinition, `cannot change an inherited column or constraint of relation "%s"`, table.Name)
			}
		}
		for _, heir := range c.Scope.ListHeirs(table) {
			refuseIf(!satisfiesParent(heir, table) || !c.work.skipsPartitions && changesInheritedPart(former, table),
				"changing a column or a check of a table that others inherit from")
		}
	}
}

func satisfiesParent(table, parent *catalog.Relation) bool {
	check := func() (err error) {
		defer recoverFailure(&err)
		checkInheritedDefinitions(table, parent)
		return nil
	}
	return check() == nil
}

func changesInheritedPart(former, table *catalog.Relation) bool {
	return !slices.EqualFunc(former.Columns, table.Columns, func(left, right catalog.Column) bool {
		return left.Name == right.Name && left.IsNotNull == right.IsNotNull && left.DefaultOID == right.DefaultOID
	}) || slices.ContainsFunc(former.Constraints, func(constraint catalog.Constraint) bool {
		return constraint.Check != nil && !constraint.IsNoInherit && table.FindConstraint(constraint.Name) == nil
	})
}
