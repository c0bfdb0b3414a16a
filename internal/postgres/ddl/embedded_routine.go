package ddl

import (
	"slices"
	"strings"

	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/lower"
	"quorate/internal/postgres/scan"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
)

// This file puts the functions of users into SQLite's definitions. See catalog.EmbeddedRoutine.

// bodyName is a word or a quoted name in the body of a routine.
type bodyName struct {
	name string
	// isCalled says that a parenthesis follows, and isSource that FROM or JOIN precedes the qualified name.
	isCalled, isSource bool
}

func listBodyNames(routine *catalog.Routine) (names []bodyName) {
	scanner, isSource, previous := scan.NewScanner(routine.Body), false, scan.Token{}
	for token := scanner.Next(); token.Kind != scan.End; previous, token = token, scanner.Next() {
		switch {
		case token.Kind == scan.Word || token.Kind == scan.QuotedName:
			isSource = previous.IsWord("from") || previous.IsWord("join") || isSource && previous.IsPunctuation('.')
			if parts, _ := types.SplitIdentifiers(token.Text, '.'); len(parts) == 1 {
				names = append(names, bodyName{name: parts[0], isSource: isSource})
			}
		case token.IsPunctuation('(') && (previous.Kind == scan.Word || previous.Kind == scan.QuotedName) && names != nil:
			names[len(names)-1].isCalled = true
		}
	}
	return names
}

// listCalledRoutines returns routine, and then those that it may call, directly or not.
func listCalledRoutines(database *catalog.Database, routine *catalog.Routine) []*catalog.Routine {
	routines := []*catalog.Routine{routine}
	for index := 0; index < len(routines); index++ {
		for _, used := range listBodyNames(routines[index]) {
			for _, called := range database.ListOverloads(used.name) {
				if used.isCalled && !slices.Contains(routines, called) {
					routines = append(routines, called)
				}
			}
		}
	}
	return routines
}

// checkEmbeddable refuses a routine whose result depends on a table or a type of the database.
func checkEmbeddable(database *catalog.Database, routine *catalog.Routine) {
	refuseUse := func(condition bool, subject string) {
		refuseIf(condition, "function "+routine.Name+", which uses "+subject+", in a definition")
	}
	refuseUse(routine.Settings != nil || routine.Aggregate != nil, "a setting or an aggregate")
	for _, parameter := range append(slices.Clip(routine.Parameters), catalog.RoutineParameter{Type: routine.Result}) {
		refuseUse(parameter.Type >= catalog.FirstUserOID, "a type of the database")
	}
	for _, used := range listBodyNames(routine) {
		refuseUse(used.name == "execute" || used.name == "nextval" || used.name == "current_setting", strings.ToUpper(used.name))
		for _, schema := range database.ListSchemas() {
			refuseUse(used.isSource && !used.isCalled && database.FindRelation(schema.OID, used.name) != nil, "table "+used.name)
			refuseUse(database.FindType(schema.OID, used.name) != nil, "type "+used.name)
		}
	}
}

var clockNames = strings.Fields("now transaction_timestamp statement_timestamp current_date current_time current_timestamp localtime localtimestamp")

// walkRoutineCalls includes the calls in inlined bodies.
func walkRoutineCalls(expression ir.Expr, visit func(*ir.Call)) {
	ir.Walker{VisitExpr: func(operand ir.Expr) bool {
		if call, isCall := operand.(*ir.Call); isCall && call.Function.IsRoutine() {
			walkRoutineCalls(call.Body, visit)
			visit(call)
		}
		return true
	}}.WalkExpr(expression)
}

// checkRepeatable refuses a function that claims to be immutable and is not. SQLite could not find the index entries of a row again.
func checkRepeatable(database *catalog.Database, expression ir.Expr) {
	walkRoutineCalls(expression, func(call *ir.Call) {
		for _, routine := range listCalledRoutines(database, database.FindRoutineByOID(call.Function.OID)) {
			for _, used := range listBodyNames(routine) {
				isVolatile := used.isCalled && slices.ContainsFunc(builtin.FindFunctions(used.name), func(f *builtin.Function) bool { return f.Volatility == builtin.Volatile })
				refuseIf(isVolatile || slices.Contains(clockNames, used.name), "an index on function "+routine.Name+", whose result depends on "+used.name+",")
			}
		}
	})
}

// dependsOnTimeSettings reports whether body has a stable conversion of a time, or of an interval to text.
func dependsOnTimeSettings(body ir.Expr) bool {
	hasZone := func(value ir.Expr) bool {
		return value.GetType().Type.GetBase() == types.Timestamptz || value.GetType().Type.GetBase() == types.Timetz
	}
	return ir.Contains(body, func(operand ir.Expr) bool {
		switch operand := operand.(type) {
		case *ir.Call:
			return operand.Body != nil && dependsOnTimeSettings(operand.Body) ||
				operand.Function.Volatility != builtin.Immutable && (hasZone(operand) || slices.ContainsFunc(operand.Arguments, hasZone))
		case *ir.Cast:
			isText := operand.Method == ir.CastText
			return isText && (operand.Type.Category == types.CategoryDateTime || operand.Operand.GetType().Type == types.Interval) ||
				(isText || operand.Function != nil && operand.Function.Volatility != builtin.Immutable) && (hasZone(operand) || hasZone(operand.Operand))
		}
		return false
	})
}

// lowerInSchema calls render while the calls in expression that are not inlined contain their functions. isIndexed says
// that the result must not depend on the session.
func lowerInSchema(database *catalog.Database, expression ir.Expr, isIndexed bool, render func(ir.Expr) (string, error)) string {
	if isIndexed {
		checkRepeatable(database, expression)
	}
	originals := map[*ir.Call]ir.Call{}
	walkRoutineCalls(expression, func(call *ir.Call) {
		if call.Body == nil || ir.GetUsage(call.Arguments...).IsVolatile || isIndexed && dependsOnTimeSettings(call.Body) {
			originals[call] = *call
		}
	})
	defer func() {
		for call, original := range originals {
			*call = original
		}
	}()
	for call := range originals {
		routines := listCalledRoutines(database, database.FindRoutineByOID(call.Function.OID))
		for _, routine := range routines {
			checkEmbeddable(database, routine)
		}
		helper, encoded := builtin.CallEmbeddedRoutine, checkResult(database.EncodeEmbeddedRoutine(routines, isIndexed))
		if call.Function.Volatility == builtin.Volatile {
			helper = builtin.CallVolatileEmbeddedRoutine
		}
		arguments := append([]ir.Expr{&ir.Const{Typed: ir.NewTyped(types.Text), Value: query.NewText(encoded)}}, lower.ListRoutineArguments(call.Function, call.Arguments)...)
		*call = ir.Call{Typed: call.Typed, Function: helper, Arguments: arguments, IsHelper: true}
	}
	return checkResult(render(expression))
}

func lowerExpression(database *catalog.Database, expression ir.Expr) string {
	return lowerInSchema(database, expression, false, lower.LowerSchemaExpression)
}

// redefineUsers follows the replacement of routine, of which SQLite's definitions have copies.
func redefineUsers(c *change, routine *catalog.Routine) {
	for _, caller := range catalog.ListObjects[*catalog.Routine](c.Scope.Database) {
		users := c.Scope.ListDependents(caller.OID)
		isRelation := func(user catalog.Object) bool { return c.getRelation(user.GetHeader().OID) != nil }
		if !slices.ContainsFunc(users, isRelation) || !slices.Contains(listCalledRoutines(c.Scope.Database, caller), routine) {
			continue
		}
		for _, user := range users {
			switch relation := c.getRelation(user.GetHeader().OID); {
			case relation == nil:
			case relation.Index != nil:
				rebuildIndex(c, relation)
			default:
				c.changedOIDs[c.Scope.GetStorageTable(relation).OID] = true
			}
		}
	}
}
