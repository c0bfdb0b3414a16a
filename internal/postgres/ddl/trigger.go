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
	refuseIf(statement.Isconstraint, "a constraint trigger")
	refuseIf(statement.TransitionRels != nil, "a trigger with transition tables")
	refuseIf(statement.Events&^int32(catalog.EventInsert|catalog.EventUpdate|catalog.EventDelete) != 0, "a trigger on TRUNCATE")
	name := newRangeVar(listStrings(statement.Funcname))
	refuseIf(c.Scope.ResolveRoutines(name.Schemaname, name.Relname) == nil && len(builtin.FindFunctions(name.Relname)) > 0, "a built-in trigger function")
	routine := findRoutine(c, &ast.ObjectWithArgs{Objname: statement.Funcname}, false)
	if c.requirePrivilege(routine, catalog.PrivilegeExecute); routine.Result != types.Trigger.OID {
		fail(sqlstate.InvalidObjectDefinition, "function %s must return type trigger", routine.Name)
	}
	checkPartitionedTrigger(table, routine, statement.Row)
	trigger := &catalog.Trigger{Header: catalog.Header{Name: statement.Trigname}, Table: table.OID, Routine: routine.OID,
		Events: catalog.TriggerEvent(statement.Events), IsBefore: statement.Timing == timingBefore, IsRowLevel: statement.Row}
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
	if statement.WhenClause != nil {
		trigger.Condition = storeTriggerCondition(c, c.getContext(), table, trigger, statement.WhenClause)
	}
	switch previous := findTrigger(c, table, trigger.Name); {
	case previous == nil:
		trigger.OID = c.Scope.AllocateOID()
	case !statement.Replace:
		fail(sqlstate.DuplicateObject, `trigger "%s" for relation "%s" already exists`, trigger.Name, table.Name)
	default:
		trigger.OID, trigger.Comment = previous.OID, previous.Comment
	}
	c.putObject(trigger)
	return "CREATE TRIGGER"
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
