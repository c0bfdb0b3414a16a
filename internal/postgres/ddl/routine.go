package ddl

import (
	"reflect"
	"slices"
	"strings"

	"github.com/sqlc-dev/oliphant/ast"

	"quorate/internal/postgres/analyze"
	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/procedural"
	"quorate/internal/postgres/types"
	"quorate/internal/sql/sqlstate"
)

const invalidFunctionDefinition sqlstate.Code = "42P13"

var parameterModes = map[ast.FunctionParameterMode]catalog.ParameterMode{
	ast.FunctionParameterMode_FUNC_PARAM_DEFAULT: catalog.ModeIn, ast.FunctionParameterMode_FUNC_PARAM_IN: catalog.ModeIn,
	ast.FunctionParameterMode_FUNC_PARAM_OUT: catalog.ModeOut, ast.FunctionParameterMode_FUNC_PARAM_INOUT: catalog.ModeInOut,
	ast.FunctionParameterMode_FUNC_PARAM_TABLE: catalog.ModeTable, ast.FunctionParameterMode_FUNC_PARAM_VARIADIC: catalog.ModeVariadic,
}

var polymorphicTypes = []*types.Type{
	types.AnyElement, types.AnyArray, types.AnyNonArray, types.AnyEnum, types.AnyCompatible, types.AnyCompatibleArray,
}

// checkPolymorphicResult requires that the arguments determine each output.
func checkPolymorphicResult(c *change, routine *catalog.Routine) {
	isPolymorphic := func(parameter catalog.RoutineParameter) bool { return c.Scope.GetType(parameter.Type).IsPolymorphic() }
	if slices.ContainsFunc(append(routine.ListOutputs(), catalog.RoutineParameter{Type: routine.Result}), isPolymorphic) && !slices.ContainsFunc(routine.ListInputs(), isPolymorphic) {
		fail(invalidFunctionDefinition, "cannot determine result data type")
	}
}

// resolveRoutineType accepts the given pseudo-types.
func resolveRoutineType(c *change, name *ast.TypeName, pseudoTypes ...*types.Type) *types.Type {
	plain := &ast.TypeName{Names: name.Names, PctType: name.PctType, Typmods: name.Typmods, ArrayBounds: name.ArrayBounds, Location: name.Location}
	resolved := checkResult(analyze.ResolveType(c.getContext(), plain)).Type
	refuseIf(!slices.Contains(pseudoTypes, resolved) && (resolved.Kind == types.KindPseudo || !resolved.IsSupported()), "a function with the type "+resolved.SQLName)
	return resolved
}

func defineParameters(c *change, routine *catalog.Routine, nodes []*ast.Node) {
	hasDefault := false
	for _, node := range nodes {
		definition := node.GetFunctionParameter()
		parameterType := resolveRoutineType(c, definition.ArgType, append(slices.Clip(polymorphicTypes), types.Record)...)
		refuseIf(parameterType.Kind == types.KindPseudo && (definition.Defexpr != nil || definition.Mode == ast.FunctionParameterMode_FUNC_PARAM_VARIADIC),
			"a default or VARIADIC for a parameter of type "+parameterType.SQLName)
		parameter := catalog.RoutineParameter{Name: definition.Name, Type: parameterType.OID, Mode: parameterModes[definition.Mode]}
		if slices.ContainsFunc(routine.Parameters, func(other catalog.RoutineParameter) bool {
			return parameter.Name != "" && other.Name == parameter.Name && (other.IsInput() == parameter.IsInput() || routine.Language != catalog.LanguageSQL)
		}) {
			fail(invalidFunctionDefinition, `parameter name "%s" used more than once`, parameter.Name)
		}
		switch {
		case definition.Defexpr != nil && !parameter.IsInput():
			fail(invalidFunctionDefinition, "only input parameters can have default values")
		case definition.Defexpr != nil:
			value := c.analyzeExpression(nil, definition.Defexpr, "DEFAULT expression")
			parameter.Default, hasDefault = c.storeExpression(checkResult(analyze.CoerceAssignment(c.getContext(), value, ir.NewTyped(parameterType), parameter.Name))), true
		case hasDefault && parameter.IsInput():
			fail(invalidFunctionDefinition, "input parameters after one with a default value must also have defaults")
		}
		routine.Parameters = append(routine.Parameters, parameter)
	}
}

func defineResult(c *change, routine *catalog.Routine, declared *ast.TypeName) {
	if outputs := routine.ListOutputs(); len(outputs) == 1 {
		routine.Result = outputs[0].Type
	} else if len(outputs) > 1 {
		routine.Result = types.Record.OID
	}
	if declared != nil {
		result := resolveRoutineType(c, declared, append(slices.Clip(polymorphicTypes), types.Void, types.Record, types.Trigger)...)
		if routine.Result != 0 && routine.Result != result.OID {
			fail(invalidFunctionDefinition, "function result type must be %s because of OUT parameters", c.Scope.FormatType(routine.Result, catalog.NoModifier))
		}
		routine.Result, routine.ReturnsSet = result.OID, declared.Setof
	}
	switch {
	case routine.Result == 0:
		fail(invalidFunctionDefinition, "function result type must be specified")
	case routine.Result == types.Trigger.OID && (routine.Language == catalog.LanguageSQL || routine.Parameters != nil):
		fail(invalidFunctionDefinition, "a trigger function cannot be in SQL or have declared arguments")
	}
}

func applyRoutineOption(c *change, routine *catalog.Routine, option *ast.DefElem) {
	text := option.Arg.GetString_().GetSval()
	switch option.Defname {
	case "as":
		routine.Body = listStrings(option.Arg.GetList().GetItems())[0]
	case "language":
		routine.Language = strings.ToLower(text)
		refuseIf(routine.Language != catalog.LanguageSQL && routine.Language != catalog.LanguageProcedural, "the language "+text)
	case "volatility":
		routine.Volatility = text[:1]
	case "parallel":
		routine.Parallelism = text[:1]
	case "strict":
		routine.IsStrict = option.Arg.GetBoolean().GetBoolval()
	case "security":
		routine.IsSecurityDefiner = option.Arg.GetBoolean().GetBoolval()
	case "set":
		applyRoutineSetting(c, routine, option.Arg.GetVariableSetStmt())
	case "cost", "rows", "leakproof": // They concern only PostgreSQL's planner.
	default:
		refuse("the option " + option.Defname + " of a function")
	}
}

func listInputTypes(routine *catalog.Routine) (oids []catalog.OID) {
	for _, input := range routine.ListInputs() {
		oids = append(oids, input.Type)
	}
	return oids
}

// findOverload returns the routine with the schema, the name and the input types of routine, or nil.
func findOverload(c *change, routine *catalog.Routine) *catalog.Routine {
	for _, other := range c.Scope.ResolveRoutines(c.Scope.FindSchemaByOID(routine.Schema).Name, routine.Name) {
		if slices.Equal(listInputTypes(other), listInputTypes(routine)) {
			return other
		}
	}
	return nil
}

func createRoutine(c *change, statement *ast.CreateFunctionStmt) string {
	schema := c.resolveCreationSchema(newRangeVar(listStrings(statement.Funcname)))
	refuseIf(schema == c.Scope.TemporarySchema, "a temporary function whose name does not start with pg_temp")
	routine := defineRoutine(c, statement, schema)
	if routine.OID == 0 {
		routine.OID = c.Scope.AllocateOID()
	}
	if storeRoutine(c, routine); routine.IsProcedure {
		return "CREATE PROCEDURE"
	}
	return "CREATE FUNCTION"
}

// defineRoutine returns a routine without an OID unless it replaces one.
func defineRoutine(c *change, statement *ast.CreateFunctionStmt, schema catalog.OID) *catalog.Routine {
	name := newRangeVar(listStrings(statement.Funcname))
	routine := &catalog.Routine{Header: catalog.Header{Name: name.Relname, Schema: schema}, Volatility: "v", Parallelism: "u"}
	for _, option := range statement.Options {
		applyRoutineOption(c, routine, option.GetDefElem())
	}
	if statement.SqlBody != nil {
		defineStandardBody(c, routine)
	} else if routine.Language == "" {
		fail(invalidFunctionDefinition, "no language specified")
	}
	defineParameters(c, routine, statement.Parameters)
	if checkVariadicParameter(c, routine); statement.IsProcedure {
		defineProcedure(routine, statement.Options)
	} else {
		defineResult(c, routine, statement.ReturnType)
	}
	checkPolymorphicResult(c, routine)
	checkError(procedural.CheckBody(routine))
	replaceRoutine(c, routine, statement.Replace)
	return routine
}

// replaceRoutine gives routine the header of the one with its signature, if there is one.
func replaceRoutine(c *change, routine *catalog.Routine, isPermitted bool) {
	switch previous := findOverload(c, routine); {
	case previous == nil:
	case !isPermitted:
		fail("42723", `function "%s" already exists with same argument types`, routine.Name)
	default:
		checkReplacement(previous, routine)
		c.requireOwner(previous)
		routine.Header = previous.Header
	}
}

func storeRoutine(c *change, routine *catalog.Routine) {
	previous := c.Scope.FindRoutineByOID(routine.OID)
	if c.putObject(routine); previous != nil && !reflect.DeepEqual(withoutHeader(*previous), withoutHeader(*routine)) {
		redefineUsers(c, routine)
	}
}

func withoutHeader(routine catalog.Routine) catalog.Routine {
	routine.Header = catalog.Header{}
	return routine
}

func checkReplacement(previous, routine *catalog.Routine) {
	if previous.IsProcedure != routine.IsProcedure || (previous.Aggregate == nil) != (routine.Aggregate == nil) {
		fail(sqlstate.WrongObjectType, "cannot change routine kind")
	}
	hasSameOutputs := slices.EqualFunc(previous.ListOutputs(), routine.ListOutputs(), func(left, right catalog.RoutineParameter) bool {
		return left.Name == right.Name && left.Type == right.Type
	})
	if previous.Result != routine.Result || previous.ReturnsSet != routine.ReturnsSet || routine.Result == types.Record.OID && !hasSameOutputs {
		fail(invalidFunctionDefinition, "cannot change return type of existing function")
	}
	for index, input := range previous.ListInputs() {
		if next := routine.ListInputs()[index]; input.Name != "" && input.Name != next.Name || input.Default != nil && next.Default == nil {
			fail(invalidFunctionDefinition, `cannot change the name or remove the default of input parameter %d`, index+1)
		}
	}
}

// findRoutine is lookUpRoutine for a use by the catalog.
func findRoutine(c *change, signature *ast.ObjectWithArgs, isOptional bool) *catalog.Routine {
	refuseIf(isTemporaryName(signature.Objname), "this use of a temporary function")
	return lookUpRoutine(c, signature, isOptional)
}

// lookUpRoutine returns nil if the routine does not exist and isOptional is set.
func lookUpRoutine(c *change, signature *ast.ObjectWithArgs, isOptional bool) *catalog.Routine {
	name := newRangeVar(listStrings(signature.Objname))
	overloads := c.Scope.ResolveRoutines(name.Schemaname, name.Relname)
	if overloads != nil && !signature.ArgsUnspecified {
		var inputs []catalog.OID
		for _, argument := range signature.Objargs {
			inputs = append(inputs, checkResult(analyze.ResolveType(c.getContext(), argument.GetTypeName())).Type.OID)
		}
		overloads = slices.DeleteFunc(overloads, func(routine *catalog.Routine) bool { return !slices.Equal(listInputTypes(routine), inputs) })
	}
	switch {
	case len(overloads) == 0:
		c.failOrSkip(isOptional, sqlstate.UndefinedFunction, "function %s does not exist", formatRangeVar(name))
		return nil
	case len(overloads) > 1 && signature.ArgsUnspecified:
		fail(sqlstate.AmbiguousFunction, `function name "%s" is not unique`, formatRangeVar(name))
	}
	return overloads[0]
}

func describeRoutine(c *change, routine *catalog.Routine) string {
	var names []string
	for _, oid := range listInputTypes(routine) {
		names = append(names, c.Scope.FormatType(oid, catalog.NoModifier))
	}
	return "function " + routine.Name + "(" + strings.Join(names, ",") + ")"
}

// findRoutineObject returns the function or the trigger that node names, or nil if isOptional skips it.
func findRoutineObject(c *change, objectType ast.ObjectType, node *ast.Node, isOptional bool) catalog.Object {
	if objectType != ast.ObjectType_OBJECT_TRIGGER {
		if routine := findRoutine(c, node.GetObjectWithArgs(), isOptional); routine != nil {
			if !hasRoutineType(routine, objectType) {
				fail(sqlstate.WrongObjectType, "%s is not a %s", routine.Name, strings.ToLower(strings.TrimPrefix(objectType.String(), "OBJECT_")))
			}
			return routine
		}
		return nil
	}
	parts := listStrings(node.GetList().GetItems())
	if table := c.findRelation(newRangeVar(parts[:len(parts)-1]), isOptional); table != nil {
		if trigger := findTrigger(c, table, parts[len(parts)-1]); trigger != nil {
			return trigger
		}
		c.failOrSkip(isOptional, sqlstate.UndefinedObject, `trigger "%s" for table "%s" does not exist`, parts[len(parts)-1], table.Name)
	}
	return nil
}

func setRoutineComment(c *change, statement *ast.CommentStmt) {
	object := findRoutineObject(c, statement.Objtype, statement.Object, false)
	if statement.Objtype != ast.ObjectType_OBJECT_TRIGGER {
		c.requireOwner(object)
	}
	c.editHeader(object, func(header *catalog.Header) { header.Comment = statement.Comment })
}

// addRoutineUse adds user, if it is a function or a trigger that has a reference to dropped.
func (r *removal) addRoutineUse(user catalog.Object, dropped part, matches func(catalog.Reference) bool) {
	trigger, isTrigger := user.(*catalog.Trigger)
	_, isDomain := user.(*catalog.UserType)
	if _, isRoutine := user.(*catalog.Routine); !isRoutine && !isTrigger && !isDomain || !slices.ContainsFunc(user.ListReferences(), matches) {
		return
	}
	if isTrigger && dropped == (part{oid: trigger.Table}) {
		dropped = part{}
	}
	r.addPart(part{oid: user.GetHeader().OID}, dropped)
}
