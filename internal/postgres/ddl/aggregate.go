package ddl

import (
	"slices"

	"github.com/sqlc-dev/oliphant/ast"

	"quorate/internal/postgres/analyze"
	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/overload"
	"quorate/internal/postgres/types"
	"quorate/internal/sql/sqlstate"
)

// resolveSupport returns the named function that takes arguments without a conversion, and the type of its result.
func resolveSupport(c *change, option *ast.DefElem, arguments ...*types.Type) (*builtin.Function, *types.Type) {
	name := newRangeVar(listStrings(option.Arg.GetTypeName().GetNames()))
	if text := option.Arg.GetString_().GetSval(); text != "" {
		name = newRangeVar([]string{text})
	}
	var functions []*builtin.Function
	if name.Schemaname == "" || name.Schemaname == "pg_catalog" {
		functions = slices.Clone(builtin.FindFunctions(name.Relname))
	}
	for _, routine := range c.Scope.ResolveRoutines(name.Schemaname, name.Relname) {
		c.requirePrivilege(routine, catalog.PrivilegeExecute)
		functions = append(functions, analyze.DescribeRoutine(c.Scope.Database, routine))
	}
	functions = slices.DeleteFunc(functions, func(f *builtin.Function) bool {
		return f.Kind != builtin.KindScalar || len(f.ArgumentTypes) != len(arguments)
	})
	if index := slices.IndexFunc(functions, func(f *builtin.Function) bool { return slices.Equal(f.ArgumentTypes, arguments) }); index >= 0 {
		return functions[index], functions[index].Result
	}
	refuseIf(slices.ContainsFunc(arguments, (*types.Type).IsPolymorphic) && len(functions) > 0, "a polymorphic aggregate whose function has other parameter types")
	for _, function := range functions {
		binding, isBound := overload.Bind(arguments, function.ArgumentTypes)
		if isBound && slices.EqualFunc(function.ArgumentTypes, arguments, func(parameter, argument *types.Type) bool {
			resolved, err := binding.ResolveType(parameter)
			return err == nil && resolved.OID == argument.OID
		}) {
			return function, checkResult(binding.ResolveType(function.Result))
		}
	}
	fail(sqlstate.UndefinedFunction, "function %s does not exist for the types of the aggregate", formatRangeVar(name))
	return nil, nil
}

func createAggregate(c *change, statement *ast.DefineStmt) string {
	refuseIf(statement.Kind != ast.ObjectType_OBJECT_AGGREGATE, DescribeStatement(c.SQL))
	name, options := newRangeVar(listStrings(statement.Defnames)), collectOptions(statement.Definition)
	routine := &catalog.Routine{
		Header: catalog.Header{Name: name.Relname, Schema: c.resolveCreationSchema(name)}, Language: catalog.LanguageSQL, Volatility: "i", Parallelism: "u",
		Aggregate: &catalog.Aggregate{},
	}
	refuseIf(routine.Schema == c.Scope.TemporarySchema, "a temporary aggregate")
	if options["basetype"].GetArg().GetTypeName() != nil {
		routine.Parameters = []catalog.RoutineParameter{{Type: resolveRoutineType(c, options["basetype"].Arg.GetTypeName(), polymorphicTypes...).OID, Mode: catalog.ModeIn}}
	} else if len(statement.Args) == 2 && statement.Args[1].GetInteger().GetIval() < 0 {
		defineParameters(c, routine, statement.Args[0].GetList().GetItems())
	}
	refuseIf(routine.Parameters == nil || slices.ContainsFunc(routine.Parameters, func(p catalog.RoutineParameter) bool { return p.Mode != catalog.ModeIn }),
		"an aggregate without arguments, with ORDER BY or with VARIADIC")
	for name, option := range options {
		switch name {
		case "initcond":
			routine.Aggregate.InitialState = new(getOptionText(option))
		case "parallel":
			routine.Parallelism = (getOptionText(option) + "u")[:1]
		case "basetype", "sfunc", "stype", "finalfunc", "sspace":
		default:
			refuse("the option " + name + " of an aggregate")
		}
	}
	if options["sfunc"] == nil || options["stype"].GetArg().GetTypeName() == nil {
		fail(invalidFunctionDefinition, "aggregate sfunc and stype must be specified")
	}
	defineSupport(c, routine, options)
	checkPolymorphicResult(c, routine)
	if replaceRoutine(c, routine, statement.Replace); routine.OID == 0 {
		routine.OID = c.Scope.AllocateOID()
	}
	c.putObject(routine)
	return "CREATE AGGREGATE"
}

func defineSupport(c *change, routine *catalog.Routine, options map[string]*ast.DefElem) {
	aggregate, stateType := routine.Aggregate, resolveRoutineType(c, options["stype"].Arg.GetTypeName(), polymorphicTypes...)
	arguments := []*types.Type{stateType}
	for _, parameter := range routine.Parameters {
		arguments = append(arguments, c.Scope.GetType(parameter.Type))
	}
	transition, result := resolveSupport(c, options["sfunc"], arguments...)
	switch {
	case result.OID != stateType.OID:
		fail(sqlstate.DatatypeMismatch, "return type of transition function %s is not %s", transition.Name, stateType.SQLName)
	case transition.IsStrict && aggregate.InitialState == nil && arguments[1].OID != stateType.OID:
		fail(invalidFunctionDefinition, "must not omit initial value when transition function is strict and transition type is not compatible with input type")
	case aggregate.InitialState != nil && !stateType.IsPolymorphic():
		checkResult(stateType.ParseText(c.Values, []byte(*aggregate.InitialState)))
	}
	if aggregate.StateType, aggregate.Transition = stateType.OID, transition.OID; options["finalfunc"] != nil {
		var final *builtin.Function
		final, result = resolveSupport(c, options["finalfunc"], stateType)
		aggregate.Final = final.OID
	}
	routine.Result = result.OID
}
