package ddl

import (
	"slices"

	"github.com/sqlc-dev/oliphant/ast"

	"quorate/internal/postgres/analyze"
	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/types"
	"quorate/internal/sql/sqlstate"
)

// findTrigger returns the named trigger of table, or nil.
func findTrigger(c *change, table *catalog.Relation, name string) *catalog.Trigger {
	for _, trigger := range c.Scope.ListTriggers(table.OID) {
		if trigger.Name == name {
			return trigger
		}
	}
	return nil
}

func createTrigger(c *change, statement *ast.CreateTrigStmt) string {
	const timingBefore, timingInstead = 1 << 1, 1 << 6
	table := c.resolvePermittedRelation(statement.Relation, catalog.PrivilegeTrigger)
	refuseIf(table.GetVisibleKind() != catalog.KindTable || statement.Timing == timingInstead, "a trigger on a view")
	refuseIf(statement.Isconstraint && (statement.Constrrel != nil || statement.Replace), "a constraint trigger with FROM or OR REPLACE")
	refuseIf(statement.Row && statement.Events&int32(catalog.EventTruncate) != 0, "TRUNCATE FOR EACH ROW")
	routine := findTriggerRoutine(c, statement)
	checkPartitionedTrigger(table, routine, statement.Row)
	trigger := &catalog.Trigger{Header: catalog.Header{Name: statement.Trigname}, Table: table.OID, Routine: routine.OID,
		Events: catalog.TriggerEvent(statement.Events), IsBefore: statement.Timing == timingBefore, IsRowLevel: statement.Row,
		IsConstraint: statement.Isconstraint, IsDeferrable: statement.Deferrable, IsInitiallyDeferred: statement.Initdeferred}
	if statement.Args != nil {
		trigger.Arguments = listStrings(statement.Args)
	}
	for _, name := range listStrings(statement.Columns) {
		number := resolveColumn(table, name).Number
		if slices.Contains(trigger.Columns, number) {
			fail(sqlstate.DuplicateColumn, `column "%s" specified more than once`, name)
		}
		trigger.Columns = append(trigger.Columns, number)
	}
	defineTransitionTables(trigger, statement.TransitionRels)
	if statement.WhenClause != nil {
		trigger.Condition = storeTriggerCondition(c, c.getContext(), table, trigger, statement.WhenClause)
	}
	switch previous := findTrigger(c, table, trigger.Name); {
	case previous == nil:
		trigger.OID = c.Scope.AllocateOID()
	case !statement.Replace || previous.IsConstraint:
		fail(sqlstate.DuplicateObject, `trigger "%s" for relation "%s" already exists`, trigger.Name, table.Name)
	default:
		trigger.OID, trigger.Comment = previous.OID, previous.Comment
	}
	c.putObject(trigger)
	return "CREATE TRIGGER"
}

func findTriggerRoutine(c *change, statement *ast.CreateTrigStmt) *catalog.Routine {
	name := newRangeVar(listStrings(statement.Funcname))
	if functions := builtin.FindFunctions(name.Relname); len(functions) > 0 && c.Scope.ResolveRoutines(name.Schemaname, name.Relname) == nil {
		refuseIf(functions[0].OID != catalog.TextSearchTriggerOID, "this built-in trigger function")
		refuseIf(len(statement.Args) < 3 || !statement.Row || statement.Timing == 0 || statement.Events&int32(catalog.EventDelete) != 0,
			"tsvector_update_trigger other than BEFORE INSERT OR UPDATE FOR EACH ROW with at least three arguments")
		return &catalog.Routine{Header: catalog.Header{OID: functions[0].OID}}
	}
	routine := findRoutine(c, &ast.ObjectWithArgs{Objname: statement.Funcname}, false)
	if c.requirePrivilege(routine, catalog.PrivilegeExecute); routine.Result != types.Trigger.OID {
		fail(sqlstate.InvalidObjectDefinition, "function %s must return type trigger", routine.Name)
	}
	return routine
}

func defineTransitionTables(trigger *catalog.Trigger, nodes []*ast.Node) {
	for _, node := range nodes {
		transition, name, otherEvent := node.GetTriggerTransition(), &trigger.FormerTable, catalog.EventDelete
		if transition.IsNew {
			name, otherEvent = &trigger.CurrentTable, catalog.EventInsert
		}
		refuseIf(!transition.IsTable || trigger.IsRowLevel || trigger.Columns != nil || trigger.Events&(trigger.Events-1) != 0 || trigger.Events == catalog.EventTruncate,
			"REFERENCING in a trigger for each row, for TRUNCATE, or with several events or a column list")
		if trigger.IsBefore || trigger.Events != catalog.EventUpdate && trigger.Events != otherEvent || *name != "" || transition.Name == trigger.FormerTable+trigger.CurrentTable {
			fail(sqlstate.InvalidObjectDefinition, `this trigger cannot have the transition table "%s"`, transition.Name)
		}
		*name = transition.Name
	}
}

func renameTrigger(c *change, table *catalog.Relation, name, newName string) {
	trigger := findTrigger(c, table, name)
	if trigger == nil {
		fail(sqlstate.UndefinedObject, `trigger "%s" for table "%s" does not exist`, name, table.Name)
	} else if newName != name && findTrigger(c, table, newName) != nil {
		fail(sqlstate.DuplicateObject, `trigger "%s" for relation "%s" already exists`, newName, table.Name)
	}
	c.editHeader(trigger, func(header *catalog.Header) { header.Name = newName })
}

func storeTriggerCondition(c *change, context analyze.Context, table *catalog.Relation, trigger *catalog.Trigger, node *ast.Node) *catalog.Expression {
	printed := checkResult(c.getPrinter().FormatTriggerCondition(checkResult(analyze.AnalyzeTriggerCondition(context, table, trigger, node))))
	return &catalog.Expression{SQL: printed.SQL, References: printed.References}
}

// reprintTrigger is reprintDefinitions for a trigger.
func reprintTrigger(c *change, trigger *catalog.Trigger) {
	if stored := trigger.Condition; stored != nil {
		context := analyze.Context{Scope: c.before.GetExpressionScope(stored), Types: c.Values}
		reprinted := new(*trigger)
		reprinted.Condition = storeTriggerCondition(c, context, c.before.FindRelationByOID(trigger.Table), trigger, checkResult(analyze.ParseExpression(stored.SQL)))
		c.putObject(reprinted)
	}
}

// switchTriggers enables or disables the named trigger of table, or all of them if name is empty.
func switchTriggers(c *change, table catalog.OID, name string, isDisabled bool) {
	if name != "" && findTrigger(c, c.getRelation(table), name) == nil {
		fail(sqlstate.UndefinedObject, `trigger "%s" for table "%s" does not exist`, name, c.getRelation(table).Name)
	}
	for _, trigger := range c.Scope.ListTriggers(table) {
		if name == "" || trigger.Name == name {
			switched := new(*trigger)
			switched.IsDisabled = isDisabled
			c.putObject(switched)
		}
	}
}
