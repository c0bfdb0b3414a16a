package ddl

import (
	"cmp"
	"slices"
	"strings"

	"github.com/sqlc-dev/oliphant/ast"

	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/scan"
	"quorate/internal/postgres/types"
	"quorate/internal/sql/sqlstate"
)

func isRoutineType(objectType ast.ObjectType) bool {
	return objectType == ast.ObjectType_OBJECT_FUNCTION || objectType == ast.ObjectType_OBJECT_PROCEDURE || objectType == ast.ObjectType_OBJECT_ROUTINE ||
		objectType == ast.ObjectType_OBJECT_AGGREGATE
}

// hasRoutineType takes a type for which isRoutineType holds.
func hasRoutineType(routine *catalog.Routine, objectType ast.ObjectType) bool {
	return objectType == ast.ObjectType_OBJECT_ROUTINE || routine.IsProcedure == (objectType == ast.ObjectType_OBJECT_PROCEDURE) &&
		(routine.Aggregate != nil || objectType != ast.ObjectType_OBJECT_AGGREGATE)
}

// checkProcedureOptions refuses the options that only a function has.
func checkProcedureOptions(options []*ast.Node) {
	if slices.ContainsFunc(options, func(option *ast.Node) bool {
		return !slices.Contains([]string{"as", "language", "security", "set"}, option.GetDefElem().Defname)
	}) {
		fail(invalidFunctionDefinition, "invalid attribute in procedure definition")
	}
}

func defineProcedure(routine *catalog.Routine, options []*ast.Node) {
	checkProcedureOptions(options)
	refuseIf(len(routine.ListOutputs()) > 0, "an output parameter of a procedure")
	routine.IsProcedure, routine.Result = true, types.Void.OID
}

// checkVariadicParameter verifies that only the last input is variadic, and an array.
func checkVariadicParameter(c *change, routine *catalog.Routine) {
	inputs := routine.ListInputs()
	switch index := slices.IndexFunc(inputs, func(input catalog.RoutineParameter) bool { return input.Mode == catalog.ModeVariadic }); {
	case index < 0:
	case c.Scope.GetType(inputs[index].Type).Element == nil:
		fail(invalidFunctionDefinition, "VARIADIC parameter must be an array")
	case index < len(inputs)-1:
		fail(invalidFunctionDefinition, "VARIADIC parameter must be the last input parameter")
	}
}

// editRoutine returns a copy of the routine that an ALTER names.
func editRoutine(c *change, objectType ast.ObjectType, signature *ast.ObjectWithArgs) *catalog.Routine {
	routine := findRoutineObject(c, objectType, &ast.Node{Node: &ast.Node_ObjectWithArgs{ObjectWithArgs: signature}}, false).(*catalog.Routine)
	c.requireOwner(routine)
	return new(*routine)
}

func alterRoutine(c *change, statement *ast.AlterFunctionStmt) string {
	routine := editRoutine(c, statement.Objtype, statement.Func)
	if routine.IsProcedure {
		checkProcedureOptions(statement.Actions)
	}
	for _, action := range statement.Actions {
		applyRoutineOption(c, routine, action.GetDefElem())
	}
	storeRoutine(c, routine)
	return formatTag("ALTER", statement.Objtype)
}

// placeRoutine gives an edited routine another schema or name.
func placeRoutine(c *change, routine *catalog.Routine, schema catalog.OID, name string) {
	routine.Schema, routine.Name = schema, name
	if findOverload(c, routine) != nil {
		fail(sqlstate.Code("42723"), `%s already exists in schema "%s"`, describeRoutine(c, routine), c.Scope.FindSchemaByOID(schema).Name)
	}
	c.putObject(routine)
	reprintDefinitions(c, c.before.ListDependents(routine.OID))
}

// defineStandardBody stores RETURN or BEGIN ATOMIC as a string. PostgreSQL resolves their names at once, so the routine
// keeps the current search path.
func defineStandardBody(c *change, routine *catalog.Routine) {
	if routine.Body != "" || cmp.Or(routine.Language, catalog.LanguageSQL) != catalog.LanguageSQL {
		fail(invalidFunctionDefinition, "inline SQL function body only valid for language SQL, and without AS")
	}
	refuseIf(routine.SearchPath != nil, "SET search_path together with a body that is not a string")
	routine.Language, routine.SearchPath = catalog.LanguageSQL, []string{"pg_catalog"}
	for _, schema := range c.Scope.SearchPath {
		routine.SearchPath = append(routine.SearchPath, c.Scope.FindSchemaByOID(schema).Name)
	}
	scanner, depth, start, isAtomic := scan.NewScanner(c.SQL), 0, 0, false
	for previous, token := (scan.Token{}), scanner.Next(); token.Kind != scan.End; previous, token = token, scanner.Next() {
		switch {
		case token.IsPunctuation('('):
			depth++
		case token.IsPunctuation(')'):
			depth--
		case start == 0 && depth == 0 && !previous.IsWord("function") && !previous.IsPunctuation('.') && (token.IsWord("return") || token.IsWord("atomic") && previous.IsWord("begin")):
			start, isAtomic = token.Offset+len(token.Text), token.IsWord("atomic")
		case isAtomic && token.IsWord("end"):
			routine.Body = c.SQL[start:token.Offset]
		case isAtomic:
			refuseIf(token.IsWord("return"), "RETURN inside BEGIN ATOMIC")
		}
	}
	if !isAtomic {
		routine.Body = "SELECT " + strings.TrimSpace(c.SQL[start:])
	}
	routine.Body = strings.Clone(routine.Body)
}
