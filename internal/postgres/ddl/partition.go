package ddl

import (
	"slices"
	"strings"

	"github.com/sqlc-dev/oliphant/ast"

	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/catalog"
	"quorate/internal/sql/sqlstate"
)

// This file has the statements for partitions. refreshPartitions derives the rest of their definitions.

func setPartitioning(c *change, oid catalog.OID, specification *ast.PartitionSpec) {
	partitioning := &catalog.Partitioning{Strategy: strings.ToLower(strings.TrimPrefix(specification.Strategy.String(), "PARTITION_STRATEGY_")[:1])}
	if len(specification.PartParams) > 1 && partitioning.Strategy == "l" {
		fail(sqlstate.InvalidObjectDefinition, `cannot use "list" partition strategy with more than one column`)
	}
	refuseIf(len(specification.PartParams) > 1, "a partition key of several columns")
	element := specification.PartParams[0].GetPartitionElem()
	refuseIf(element.Expr != nil || element.Collation != nil || element.Opclass != nil, "a partition key with an expression, a collation or an operator class")
	c.editRelation(oid, func(table *catalog.Relation) {
		switch column := table.FindColumn(element.Name); {
		case column == nil:
			fail(sqlstate.UndefinedColumn, `column "%s" named in partition key does not exist`, element.Name)
		case column.Generated != nil:
			fail(sqlstate.InvalidObjectDefinition, "cannot use generated column in partition key")
		case table.IsUnlogged:
			fail(sqlstate.FeatureNotSupported, "partitioned tables cannot be unlogged")
		default:
			checkOrdering(c.Scope.GetType(column.Type), "btree")
			refuseIf(c.Scope.GetType(column.Type).Base != nil || c.Scope.GetType(column.Type).Extension != "", "a partition key of a domain or of an extension's type")
			refuseIf(partitioning.Strategy == "h" && !builtin.CanHashPartition(c.Scope.GetType(column.Type)), "PARTITION BY HASH for this type")
			partitioning.Columns, table.Partitioning = []int{column.Number}, partitioning
		}
	})
}

func requirePartitioned(table *catalog.Relation) *catalog.Relation {
	if table.Partitioning == nil {
		fail(sqlstate.InvalidObjectDefinition, `table "%s" is not partitioned`, table.Name)
	}
	return table
}

// joinParent makes table, which is not in the catalog or is a clone, a partition.
func joinParent(c *change, table, parent *catalog.Relation, bound *ast.PartitionBoundSpec) {
	if c.Scope.IsTemporary(table) != c.Scope.IsTemporary(parent) {
		fail(sqlstate.WrongObjectType, `a partition and its parent "%s" must both be temporary or both be permanent`, parent.Name)
	}
	refuseIf(table.Partitioning != nil, "a partition that is partitioned itself")
	refuseIf(table.CommitAction != "", "ON COMMIT for a partition")
	table.Bound = defineBound(c, table, parent, bound)
	table.Parents, table.Storage, table.RowidColumn, table.CheckOption = []catalog.OID{parent.OID}, 0, 0, "LOCAL"
	c.work.joinedPartitions[table.OID] = true
}

// createPartition implements PARTITION OF for table, which is not in the catalog yet.
func createPartition(c *change, table *catalog.Relation, statement *ast.CreateStmt) {
	refuseIf(statement.Partspec != nil, "a partition that is partitioned itself")
	parent := requirePartitioned(c.findRelation(statement.InhRelations[0].GetRangeVar(), false))
	joinParent(c, table, parent, statement.Partbound)
	c.putObject(table)
	refreshPartitions(c)
	for _, element := range statement.TableElts {
		refuseIf(element.GetConstraint() == nil, "an option of a column of a partition")
		addConstraint(c, table.OID, clause{Constraint: element.GetConstraint()})
	}
}

func checkAttachedColumns(table, parent *catalog.Relation) {
	for _, column := range table.ListColumns() {
		if parent.FindColumn(column.Name) == nil {
			fail(sqlstate.DatatypeMismatch, `table "%s" contains column "%s" not found in parent "%s"`, table.Name, column.Name, parent.Name)
		}
		if column.Identity != "" {
			fail(sqlstate.ObjectNotInPrerequisiteState, `table "%s" being attached contains an identity column "%s"`, table.Name, column.Name)
		}
	}
	checkInheritedDefinitions(table, parent)
	columns := table.ListColumns()
	for index, inherited := range parent.ListColumns() {
		column := columns[index]
		refuseIf(column.Name != inherited.Name, "attaching a table whose columns are in another order than the parent's") // A partition takes that order.
		refuseIf(column.IsNotNull != inherited.IsNotNull, "a NOT NULL constraint that only a partition has")
		refuseIf(!column.Generated.HasSameText(inherited.Generated), "a generation expression that only a partition has")
	}
}

// renumberColumns gives the indexes and constraints of a table the numbers of the columns of parent.
func renumberColumns(c *change, table, parent *catalog.Relation) {
	renumber := func(numbers []int) (mapped []int) {
		for _, number := range numbers {
			mapped = append(mapped, parent.FindColumn(table.GetColumn(number).Name).Number)
		}
		return mapped
	}
	renumberReferences := func(_ catalog.OID, stored *catalog.Expression) *catalog.Expression {
		mapped := &catalog.Expression{SQL: stored.SQL, References: slices.Clone(stored.References)}
		for index, reference := range mapped.References {
			if reference.OID == table.OID && reference.Column > 0 {
				mapped.References[index].Column = renumber([]int{reference.Column})[0]
			}
		}
		return mapped
	}
	for _, index := range c.Scope.ListIndexes(table.OID) {
		c.editRelation(index.OID, func(index *catalog.Relation) {
			mapExpressions(index, renumberReferences)
			index.Storage, index.Index.IncludedColumns = 0, renumber(index.Index.IncludedColumns)
			for position, key := range index.Index.Keys {
				if key.Column != 0 {
					index.Index.Keys[position].Column = renumber([]int{key.Column})[0]
				}
			}
		})
	}
	c.editRelation(table.OID, func(changed *catalog.Relation) {
		mapExpressions(changed, renumberReferences)
		for index := range changed.Constraints {
			changed.Constraints[index].Columns = renumber(changed.Constraints[index].Columns)
		}
	})
}

func attachPartition(c *change, parent *catalog.Relation, command *ast.PartitionCmd) {
	table := c.resolveTable(command.Name)
	switch requirePartitioned(parent); {
	case table.Bound != nil:
		fail(sqlstate.WrongObjectType, `"%s" is already a partition`, table.Name)
	case table.Parents != nil || len(c.Scope.ListHeirs(table)) > 0:
		fail(sqlstate.WrongObjectType, "cannot attach inheritance child or parent as partition")
	case table.OID == parent.OID:
		fail(sqlstate.DuplicateTable, "circular inheritance not allowed")
	}
	checkAttachedColumns(table, parent)
	keepsNumbers := slices.EqualFunc(table.ListColumns(), parent.ListColumns(), func(own, inherited *catalog.Column) bool { return own.Number == inherited.Number })
	for _, dependent := range c.Scope.ListDependents(table.OID) {
		relation, _ := dependent.(*catalog.Relation)
		isView := relation != nil && relation.GetDefiningQuery() != nil // pg_dump creates it before it attaches the table.
		refuseIf(isView && !keepsNumbers, "attaching a table that a view uses, if it or the parent has a dropped column,")
		refuseIf(!isView && (relation == nil || relation.Index == nil), "attaching a table with a trigger or a sequence, or one that a foreign key or a function uses,")
	}
	renumberColumns(c, table, parent)
	c.editRelation(table.OID, func(table *catalog.Relation) {
		joinParent(c, table, parent, command.Bound)
		table.Constraints = slices.DeleteFunc(table.Constraints, func(own catalog.Constraint) bool {
			refuseIf(own.IsCheckedAfterStatement(), "an exclusion constraint or a deferrable key on a partition")
			return own.ForeignKey != nil && slices.ContainsFunc(parent.Constraints, func(inherited catalog.Constraint) bool {
				return inherited.ForeignKey != nil && inherited.Index == own.Index && slices.Equal(inherited.Columns, own.Columns) &&
					inherited.ForeignKey.OnDelete == own.ForeignKey.OnDelete && inherited.ForeignKey.OnUpdate == own.ForeignKey.OnUpdate
			})
		})
	})
	for _, constraint := range parent.Constraints {
		c.work.validatedConstraints[constraint.OID] = constraint.ForeignKey != nil
	}
}

func detachPartition(c *change, parent *catalog.Relation, command *ast.PartitionCmd) {
	table := c.findRelation(command.Name, false)
	if requirePartitioned(parent); table.Bound == nil || table.Parents[0] != parent.OID {
		fail(sqlstate.UndefinedTable, `relation "%s" is not a partition of relation "%s"`, table.Name, parent.Name)
	}
	for _, index := range c.Scope.ListIndexes(table.OID) {
		c.editRelation(index.OID, func(index *catalog.Relation) {
			if index.Index.Parent, index.Storage = 0, 0; hasStorage(index.Index.Method) {
				index.Storage = c.editor.AllocateStorage()
			}
		})
	}
	c.editRelation(table.OID, func(table *catalog.Relation) {
		table.Bound, table.Parents, table.Query, table.CheckOption, table.Storage = nil, nil, nil, "", c.editor.AllocateStorage()
		for index := range table.Columns {
			column := &table.Columns[index]
			column.IsInherited, column.Identity, column.IdentitySequence = false, "", 0
		}
		for index := range table.Constraints {
			table.Constraints[index].IsInherited = false
		}
		mapExpressions(table, func(_ catalog.OID, stored *catalog.Expression) *catalog.Expression {
			return c.storeExpression(c.loadExpression(c.Scope.Database, table, stored))
		})
		for _, constraint := range parent.Constraints {
			if constraint.ForeignKey != nil {
				constraint.OID = c.Scope.AllocateOID()
				table.Constraints = append(table.Constraints, constraint)
			}
		}
	})
}

// attachIndex only checks the statement: refreshPartitions attaches each index that has the definition of its parent's.
func attachIndex(c *change, parent *catalog.Relation, command *ast.PartitionCmd) {
	if index := checkKind(c.findRelation(command.Name, false), catalog.KindIndex); index.Index.Parent != parent.OID {
		fail(sqlstate.InvalidObjectDefinition, `cannot attach index "%s" as a partition of index "%s"`, index.Name, parent.Name)
	}
}

// checkPartitionAction refuses what would make the columns of a partition differ from those of its parent. It reports
// whether the action has anything left to do.
func checkPartitionAction(c *change, table *catalog.Relation, action *ast.AlterTableCmd) bool {
	switch action.Subtype {
	case ast.AlterTableType_AT_AddColumn:
		fail(sqlstate.WrongObjectType, "cannot add column to a partition")
	case ast.AlterTableType_AT_DropColumn, ast.AlterTableType_AT_AlterColumnType, ast.AlterTableType_AT_DropNotNull:
		if column := resolveColumn(table, action.Name); action.Subtype == ast.AlterTableType_AT_DropNotNull && !column.IsNotNull {
			return false
		}
		fail(sqlstate.InvalidTableDefinition, `cannot change inherited column "%s"`, action.Name)
	case ast.AlterTableType_AT_EnableTrigAll, ast.AlterTableType_AT_DisableTrigAll, ast.AlterTableType_AT_EnableTrigUser, ast.AlterTableType_AT_DisableTrigUser:
		parent := c.Scope.FindRelationByOID(table.Parents[0])
		isDisabled := action.Subtype == ast.AlterTableType_AT_DisableTrigAll || action.Subtype == ast.AlterTableType_AT_DisableTrigUser
		hasKeys := len(c.Scope.ListReferencingKeys(parent.OID)) > 0 || slices.ContainsFunc(parent.Constraints, func(key catalog.Constraint) bool { return key.ForeignKey != nil })
		affectsKeys := action.Subtype == ast.AlterTableType_AT_EnableTrigAll || action.Subtype == ast.AlterTableType_AT_DisableTrigAll
		refuseIf(affectsKeys && (hasKeys && parent.SkipsForeignKeys != isDisabled || isDisabled && table.ListPartitionKeys() != nil) ||
			slices.ContainsFunc(c.Scope.ListTriggers(parent.OID), func(trigger *catalog.Trigger) bool { return trigger.IsDisabled != isDisabled }),
			"a state of triggers that only a partition has")
		return false
	case ast.AlterTableType_AT_ColumnDefault, ast.AlterTableType_AT_SetNotNull,
		ast.AlterTableType_AT_AddConstraint, ast.AlterTableType_AT_DropConstraint, ast.AlterTableType_AT_ValidateConstraint,
		ast.AlterTableType_AT_SetStatistics, ast.AlterTableType_AT_SetStorage, ast.AlterTableType_AT_SetCompression, ast.AlterTableType_AT_SetOptions,
		ast.AlterTableType_AT_ResetOptions, ast.AlterTableType_AT_ReplicaIdentity:
	default:
		refuse("the action " + strings.TrimPrefix(action.Subtype.String(), "AT_") + " for a partition")
	}
	return true
}

// checkPartitionedTrigger refuses a trigger that would notice that the parent has the rows.
func checkPartitionedTrigger(table *catalog.Relation, routine *catalog.Routine, isRowLevel bool) {
	refuseIf(table.Bound != nil, "a trigger on a partition")
	body := strings.ToLower(routine.Body)
	refuseIf(table.Partitioning != nil && isRowLevel && (strings.Contains(body, "tg_table_") || strings.Contains(body, "tg_rel")),
		"on a partitioned table, a row trigger that reads the name of its table")
}

// refreshPartitions follows the changes of a statement, and updates the partitions of each table that they concern.
func refreshPartitions(c *change) {
	var parents []catalog.OID
	for oid := range c.changedOIDs {
		for _, database := range [...]*catalog.Database{c.before, c.Scope.Database} {
			if table := database.FindRelationByOID(oid); table != nil && database.GetStorageTable(table).Partitioning != nil {
				parents = append(parents, database.GetStorageTable(table).OID)
			}
		}
	}
	slices.Sort(parents)
	for _, oid := range slices.Compact(parents) {
		if parent := c.getRelation(oid); parent != nil {
			c.changedOIDs[oid] = true // Its definition in SQLite has the bounds.
			checkPartitionKey(c, parent)
			for _, partition := range c.Scope.ListChildren(oid) {
				refreshPartition(c, parent, partition)
			}
			refreshKeyIndex(c, c.getRelation(oid))
		}
	}
}

func checkPartitionKey(c *change, parent *catalog.Relation) {
	number := parent.Partitioning.Columns[0]
	if former := c.before.FindRelationByOID(parent.OID); former != nil {
		if old, column := former.GetColumn(number), parent.GetColumn(number); old.Type != column.Type || old.Modifier != column.Modifier {
			fail(sqlstate.InvalidTableDefinition, `cannot drop or alter column "%s" because it is part of the partition key of relation "%s"`, old.Name, parent.Name)
		}
	}
	for _, index := range c.Scope.ListIndexes(parent.OID) {
		refuseIf(index.Index.Operators != nil || index.Index.IsDeferrable, "an exclusion constraint or a deferrable key on a partitioned table")
		if index.Index.IsUnique && !slices.ContainsFunc(index.Index.Keys, func(key catalog.IndexKey) bool { return key.Column == number }) {
			fail(sqlstate.FeatureNotSupported, "unique constraint on partitioned table must include all partitioning columns")
		}
	}
}

// hasOwnUse reports whether a stored expression that is not derived from the parent uses a column of partition.
func hasOwnUse(c *change, partition *catalog.Relation, number int) bool {
	return slices.ContainsFunc(listUsers(c, partition), func(user catalog.Object) bool {
		relation, _ := user.(*catalog.Relation)
		isDerived := relation != nil && relation.Index != nil && relation.Index.Parent != 0
		return !isDerived && slices.Contains(user.ListReferences(), catalog.Reference{OID: partition.OID, Column: number})
	})
}
