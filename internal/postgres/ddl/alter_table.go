package ddl

import (
	"slices"
	"strings"

	"github.com/sqlc-dev/oliphant/ast"

	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/ir"
	"quorate/internal/sql/sqlstate"
)

// getPass returns the pass in which PostgreSQL executes an action, whatever its place in the statement.
func getPass(action *ast.AlterTableCmd) int {
	switch action.Subtype {
	case ast.AlterTableType_AT_DropColumn, ast.AlterTableType_AT_DropConstraint, ast.AlterTableType_AT_DropNotNull,
		ast.AlterTableType_AT_DropIdentity, ast.AlterTableType_AT_DropExpression:
		return 0
	case ast.AlterTableType_AT_AlterColumnType:
		return 1
	case ast.AlterTableType_AT_AddColumn:
		return 2
	case ast.AlterTableType_AT_SetNotNull:
		return 3
	case ast.AlterTableType_AT_ValidateConstraint, ast.AlterTableType_AT_AlterConstraint:
		return 6
	case ast.AlterTableType_AT_ColumnDefault:
		if action.Def == nil {
			return 0
		}
	case ast.AlterTableType_AT_AddConstraint:
		if action.Def.GetConstraint().Contype != ast.ConstrType_CONSTR_FOREIGN {
			return 4
		}
	}
	return 5
}

func alterTable(c *change, statement *ast.AlterTableStmt) string {
	if statement.Objtype == ast.ObjectType_OBJECT_TYPE {
		return alterAttributes(c, statement)
	}
	c.work.onlyValidates = OnlyValidates(statement)
	if relation := findAlteredRelation(c, statement.Relation, statement.Objtype, statement.MissingOk); relation != nil {
		c.work.skipsPartitions = !statement.Relation.Inh
		actions := slices.Clone(statement.Cmds)
		slices.SortStableFunc(actions, func(left, right *ast.Node) int {
			return getPass(left.GetAlterTableCmd()) - getPass(right.GetAlterTableCmd())
		})
		for _, node := range actions {
			applyAction(c, c.getRelation(relation.OID), node.GetAlterTableCmd())
		}
		checkConvertedForeignKeys(c, relation.OID)
	}
	return formatTag("ALTER", statement.Objtype)
}

func applyAction(c *change, table *catalog.Relation, action *ast.AlterTableCmd) {
	name := strings.TrimPrefix(action.Subtype.String(), "AT_")
	switch action.Subtype {
	case ast.AlterTableType_AT_ChangeOwner:
		alterRelationOwner(c, table, action.Newowner)
		return
	case ast.AlterTableType_AT_SetLogged, ast.AlterTableType_AT_SetUnLogged:
		if table.Kind == catalog.KindTable || table.Kind == catalog.KindSequence {
			setUnlogged(c, table, action.Subtype == ast.AlterTableType_AT_SetUnLogged)
			return
		}
	case ast.AlterTableType_AT_ClusterOn:
		setClusterIndex(c, table, resolveClusterIndex(c, table, action.Name))
		return
	case ast.AlterTableType_AT_DropCluster:
		setClusterIndex(c, table, 0)
		return
	case ast.AlterTableType_AT_SetTableSpace:
		checkTablespace(action.Name)
		return
	case ast.AlterTableType_AT_SetRelOptions, ast.AlterTableType_AT_ResetRelOptions:
		if table.Kind == catalog.KindView {
			checkUpdatable(c, c.editRelation(table.OID, func(view *catalog.Relation) {
				applyViewOptions(view, action.Def.GetList().GetItems(), action.Subtype == ast.AlterTableType_AT_ResetRelOptions)
			}))
			return
		}
		c.editRelation(table.OID, func(table *catalog.Relation) {
			table.Options = applyStorageOptions(table.Options, action.Def.GetList().GetItems(), action.Subtype == ast.AlterTableType_AT_ResetRelOptions)
		})
		return
	}
	refuseIf(table.GetVisibleKind() == catalog.KindView && action.Subtype == ast.AlterTableType_AT_ColumnDefault, "a default of a view")
	if table.Index != nil && action.Subtype == ast.AlterTableType_AT_AttachPartition {
		attachIndex(c, table, action.Def.GetPartitionCmd())
		return
	}
	if table.Bound != nil && !checkPartitionAction(c, table, action) {
		return
	}
	if table.GetVisibleKind() != catalog.KindTable {
		fail(sqlstate.WrongObjectType, `ALTER action %s cannot be performed on relation "%s"`, name, table.Name)
	}
	switch action.Subtype {
	case ast.AlterTableType_AT_ReplicaIdentity:
		setReplicaIdentity(c, table, action.Def.GetReplicaIdentityStmt())
	case ast.AlterTableType_AT_AddColumn:
		addTableColumn(c, table, action.Def.GetColumnDef(), action.MissingOk)
	case ast.AlterTableType_AT_DropColumn:
		if column := table.FindColumn(action.Name); column != nil {
			dropParts(c, []part{{oid: table.OID, column: column.Number}}, action.Behavior)
		} else {
			c.failOrSkip(action.MissingOk, sqlstate.UndefinedColumn, `column "%s" of relation "%s" does not exist`, action.Name, table.Name)
		}
	case ast.AlterTableType_AT_AttachPartition:
		attachPartition(c, table, action.Def.GetPartitionCmd())
	case ast.AlterTableType_AT_DetachPartition:
		detachPartition(c, table, action.Def.GetPartitionCmd())
	case ast.AlterTableType_AT_AddInherit, ast.AlterTableType_AT_DropInherit:
		changeInheritance(c, table, action.Def.GetRangeVar(), action.Subtype == ast.AlterTableType_AT_AddInherit)
	case ast.AlterTableType_AT_AddConstraint:
		addConstraint(c, table.OID, clause{Constraint: action.Def.GetConstraint()})
	case ast.AlterTableType_AT_DropConstraint, ast.AlterTableType_AT_ValidateConstraint, ast.AlterTableType_AT_AlterConstraint:
		alterConstraint(c, table, action)
	case ast.AlterTableType_AT_ColumnDefault, ast.AlterTableType_AT_SetNotNull, ast.AlterTableType_AT_DropNotNull, ast.AlterTableType_AT_AlterColumnType,
		ast.AlterTableType_AT_AddIdentity, ast.AlterTableType_AT_SetIdentity, ast.AlterTableType_AT_DropIdentity,
		ast.AlterTableType_AT_SetExpression, ast.AlterTableType_AT_DropExpression:
		alterColumn(c, table, resolveColumn(table, action.Name), action)
	case ast.AlterTableType_AT_SetStatistics, ast.AlterTableType_AT_SetStorage, ast.AlterTableType_AT_SetCompression,
		ast.AlterTableType_AT_SetOptions, ast.AlterTableType_AT_ResetOptions: // They tune PostgreSQL's storage and planner.
		resolveColumn(table, action.Name)
	case ast.AlterTableType_AT_EnableTrigAll, ast.AlterTableType_AT_DisableTrigAll:
		c.editRelation(table.OID, func(table *catalog.Relation) {
			table.SkipsForeignKeys = action.Subtype == ast.AlterTableType_AT_DisableTrigAll
		})
		switchTriggers(c, table.OID, "", action.Subtype == ast.AlterTableType_AT_DisableTrigAll)
	case ast.AlterTableType_AT_EnableTrig, ast.AlterTableType_AT_EnableTrigUser:
		switchTriggers(c, table.OID, action.Name, false)
	case ast.AlterTableType_AT_DisableTrig, ast.AlterTableType_AT_DisableTrigUser:
		switchTriggers(c, table.OID, action.Name, true)
	case ast.AlterTableType_AT_EnableRowSecurity, ast.AlterTableType_AT_DisableRowSecurity:
		c.editRelation(table.OID, func(table *catalog.Relation) {
			table.HasRowSecurity = action.Subtype == ast.AlterTableType_AT_EnableRowSecurity
		})
	case ast.AlterTableType_AT_DropOids, ast.AlterTableType_AT_NoForceRowSecurity:
	default:
		refuse("ALTER TABLE with the action " + name)
	}
}

func alterConstraint(c *change, table *catalog.Relation, action *ast.AlterTableCmd) {
	name, alteration := action.Name, action.Def.GetAtalterConstraint()
	if alteration != nil {
		name = alteration.Conname
	}
	constraint := table.FindConstraint(name)
	switch {
	case constraint == nil:
		c.failOrSkip(action.MissingOk, sqlstate.UndefinedObject, `constraint "%s" of relation "%s" does not exist`, name, table.Name)
	case action.Subtype == ast.AlterTableType_AT_DropConstraint:
		if constraint.IsInherited {
			fail(sqlstate.InvalidTableDefinition, `cannot drop inherited constraint "%s" of relation "%s"`, name, table.Name)
		}
		if constraint.Kind == catalog.ConstraintNotNull {
			checkNullable(table, table.GetColumn(constraint.Columns[0]))
		}
		dropParts(c, []part{{oid: table.OID, constraint: constraint.OID}}, action.Behavior)
	case alteration != nil:
		refuseIf(alteration.AlterEnforceability || alteration.AlterInheritability, "ALTER CONSTRAINT with ENFORCED or INHERIT")
		if constraint.ForeignKey == nil {
			fail(sqlstate.WrongObjectType, `constraint "%s" of relation "%s" is not a foreign key constraint`, name, table.Name)
		}
		c.editRelation(table.OID, func(table *catalog.Relation) {
			constraint := table.FindConstraint(name)
			constraint.IsDeferrable, constraint.IsInitiallyDeferred = alteration.Deferrable, alteration.Initdeferred
		})
	case constraint.OwnsIndex():
		fail(sqlstate.WrongObjectType, `cannot validate constraint "%s" of relation "%s"`, name, table.Name)
	case constraint.IsNotValid:
		c.editRelation(table.OID, func(table *catalog.Relation) { table.FindConstraint(name).IsNotValid = false })
		c.work.validatedConstraints[constraint.OID] = true
	}
}

func checkNullable(table *catalog.Relation, column *catalog.Column) {
	if column.Identity != "" {
		fail(sqlstate.SyntaxError, `column "%s" of relation "%s" is an identity column`, column.Name, table.Name)
	}
	if primaryKey := table.FindPrimaryKey(); primaryKey != nil && slices.Contains(primaryKey.Columns, column.Number) {
		fail(sqlstate.InvalidTableDefinition, `column "%s" is in a primary key`, column.Name)
	}
}

func alterColumn(c *change, table *catalog.Relation, column *catalog.Column, action *ast.AlterTableCmd) {
	requireState := func(isMet bool, code sqlstate.Code, problem string) bool {
		if !isMet {
			c.failOrSkip(action.MissingOk, code, `column "%s" of relation "%s" %s`, column.Name, table.Name, problem)
		}
		return isMet
	}
	const wrongState = sqlstate.ObjectNotInPrerequisiteState
	oid, number := table.OID, column.Number
	switch action.Subtype {
	case ast.AlterTableType_AT_ColumnDefault:
		requireState(column.Identity == "", sqlstate.SyntaxError, "is an identity column")
		requireState(column.Generated == nil, sqlstate.SyntaxError, "is a generated column")
		var expression ir.Expr
		if action.Def != nil {
			expression = c.analyzeExpression(nil, action.Def, clauseDefault)
		}
		if setDefault(c, oid, number, expression); table.Partitioning != nil && !c.work.skipsPartitions {
			refreshPartitions(c) // The statement may have added the column.
			for _, partition := range c.Scope.ListChildren(table.OID) {
				setDefault(c, partition.OID, number, expression)
			}
		}
	case ast.AlterTableType_AT_SetNotNull:
		addNotNull(c, oid, number, "")
	case ast.AlterTableType_AT_DropNotNull:
		if checkNullable(table, column); column.IsNotNull {
			removeConstraint(c, oid, table.FindNotNullConstraint(number).OID)
		}
	case ast.AlterTableType_AT_AlterColumnType:
		convertColumn(c, table, column, action.Def.GetColumnDef())
	case ast.AlterTableType_AT_AddIdentity:
		checkIdentityType(column.Type)
		requireState(column.IsNotNull, wrongState, "must be declared NOT NULL before identity can be added")
		requireState(column.Identity == "", wrongState, "is already an identity column")
		requireState(column.DefaultOID == 0, wrongState, "already has a default value")
		addIdentity(c, oid, number, action.Def.GetConstraint())
	case ast.AlterTableType_AT_SetIdentity:
		requireState(column.Identity != "", wrongState, "is not an identity column")
		options := collectOptions(action.Def.GetList().GetItems())
		if generated := options["generated"]; generated != nil {
			c.editColumn(oid, number, func(column *catalog.Column) {
				column.Identity = catalog.Identity(generated.Arg.GetInteger().GetIval())
			})
		}
		changeSequence(c, column.IdentitySequence, options, column.Type)
	case ast.AlterTableType_AT_DropIdentity:
		if requireState(column.Identity != "", wrongState, "is not an identity column") {
			c.editColumn(oid, number, func(column *catalog.Column) { column.Identity, column.IdentitySequence = "", 0 })
			dropParts(c, []part{{oid: column.IdentitySequence}}, ast.DropBehavior_DROP_RESTRICT)
		}
	case ast.AlterTableType_AT_SetExpression:
		requireState(column.Generated != nil, wrongState, "is not a generated column")
		setGenerated(c, oid, number, action.Def)
		checkGeneratedColumns(c.getRelation(oid))
		rewriteTable(c, oid)
		revalidateColumn(c, oid, number)
	case ast.AlterTableType_AT_DropExpression:
		refuseIf(column.IsVirtual, "DROP EXPRESSION for a virtual generated column")
		if requireState(column.Generated != nil, wrongState, "is not a generated column") {
			c.editColumn(oid, number, func(column *catalog.Column) { column.Generated, column.DefaultOID = nil, 0 })
		}
	}
}
