package analyze

import (
	"slices"
	"strings"

	"github.com/sqlc-dev/oliphant/ast"

	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/overload"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

const maxArgumentCount = 100

// callSite is a call whose arguments are analyzed.
type callSite struct {
	// ambiguousOverloads holds the candidates whose parameters, without the defaulted ones, another of their schema has.
	ambiguousOverloads []*builtin.Function
	schemaName, name   string
	arguments          []ir.Expr
	// argumentNames holds the names of the last arguments.
	argumentNames []string
	// passesArray says that the last argument has the keyword VARIADIC.
	passesArray bool
}

type functionCandidate = overload.Candidate[*builtin.Function]

// listPositions returns the index of the parameter of each argument, or nil if function cannot take the arguments.
func (site *callSite) listPositions(function *builtin.Function) []int {
	parameterCount, count := len(function.ArgumentTypes), len(site.arguments)
	isExpanded := function.Variadic != nil && !site.passesArray && len(site.argumentNames) == 0
	if count < parameterCount-len(function.Defaults) || count > parameterCount && !isExpanded ||
		function.Variadic != nil && !site.passesArray && len(site.argumentNames) > 0 {
		return nil
	}
	positions := make([]int, count-len(site.argumentNames), count)
	for index := range positions {
		positions[index] = min(index, parameterCount-1)
	}
	for _, name := range site.argumentNames {
		position := slices.Index(function.ArgumentNames, name)
		if position < 0 || slices.Contains(positions, position) {
			return nil
		}
		positions = append(positions, position)
	}
	for position := range parameterCount - len(function.Defaults) {
		if !slices.Contains(positions, position) {
			return nil
		}
	}
	return positions
}

func (site *callSite) listCandidates(s *scope) (candidates []functionCandidate) {
	var functions []*builtin.Function
	switch findSchemaOID(s, site.schemaName) {
	case catalog.SystemSchemaOID:
		functions = slices.Clip(builtin.FindFunctions(site.name))
	case catalog.InformationSchemaOID:
		functions = slices.Clip(builtin.FindFunctions(site.schemaName + "." + site.name))
	}
	for _, extension := range s.Scope.ResolveExtensions(site.schemaName) {
		functions = append(functions, builtin.FindFunctions(extension.Name+"."+site.name)...)
	}
	for _, routine := range s.Scope.ResolveRoutines(site.schemaName, site.name) {
		functions = append(functions, DescribeRoutine(s.Scope.Database, routine))
	}
	for _, function := range functions {
		positions := site.listPositions(function)
		if positions == nil {
			continue
		}
		candidate := functionCandidate{Overload: function, Parameters: make([]*types.Type, len(positions))}
		for index, position := range positions {
			if candidate.Parameters[index] = function.ArgumentTypes[position]; function.Variadic != nil && !site.passesArray && position == len(function.ArgumentTypes)-1 {
				candidate.Parameters[index] = function.Variadic
			}
		}
		// Of two overloads with the same parameters, the one that is not variadic wins, and else the one in the earlier schema.
		index := slices.IndexFunc(candidates, func(other functionCandidate) bool { return slices.Equal(other.Parameters, candidate.Parameters) })
		if index < 0 {
			candidates = append(candidates, candidate)
		} else if function.Variadic == nil && candidates[index].Overload.Variadic != nil {
			candidates[index] = candidate
		} else if other := candidates[index].Overload; (function.Variadic == nil) == (other.Variadic == nil) && shareSchema(s, function, other) {
			site.ambiguousOverloads = append(site.ambiguousOverloads, other)
		}
	}
	return candidates
}

func shareSchema(s *scope, left, right *builtin.Function) bool {
	return left.OID != right.OID && left.IsRoutine() && right.IsRoutine() && s.Scope.FindRoutineByOID(left.OID).Schema == s.Scope.FindRoutineByOID(right.OID).Schema
}

// findCastTarget returns the type to which a call such as text(1) casts, or nil.
func (site *callSite) findCastTarget(s *scope) *types.Type {
	if len(site.arguments) != 1 || len(site.argumentNames) > 0 {
		return nil
	}
	source, target := site.arguments[0].GetType().Type, s.Scope.ResolveDataType(site.schemaName, site.name)
	if target == nil || overload.IsRecord(target) {
		return nil
	}
	if source == types.Unknown {
		return target
	}
	pathway, found := overload.FindPathway(source, target, builtin.CastExplicit)
	if found && (pathway.Method == ir.CastRelabel || pathway.Method == ir.CastText && !overload.IsRecord(source)) {
		return target
	}
	return nil
}

// resolveFunction returns either the overload of the call, or the type to which it casts.
func (site *callSite) resolveFunction(s *scope) (match functionCandidate, castTarget *types.Type) {
	argumentTypes, candidates := listTypes(site.arguments), site.listCandidates(s)
	if index := slices.IndexFunc(candidates, func(c functionCandidate) bool { return slices.Equal(c.Parameters, argumentTypes) }); index >= 0 {
		candidates = candidates[index : index+1]
	} else if target := site.findCastTarget(s); target != nil {
		return match, target
	} else {
		candidates = overload.SelectCandidates(candidates, argumentTypes)
	}
	if len(candidates) == 1 && !slices.Contains(site.ambiguousOverloads, candidates[0].Overload) {
		return candidates[0], nil
	}
	names := make([]string, len(argumentTypes))
	for index, argumentType := range argumentTypes {
		names[index] = argumentType.SQLName
	}
	signature := strings.TrimPrefix(site.schemaName+"."+site.name, ".") + "(" + strings.Join(names, ", ") + ")"
	if len(candidates) > 0 {
		failWith(query.NewSQLError(sqlstate.AmbiguousFunction, "function %s is not unique", signature).
			WithHint("Could not choose a best candidate function. You might need to add explicit type casts."))
	}
	failWith(query.NewSQLError(sqlstate.UndefinedFunction, "function %s does not exist", signature).
		WithHint("No function matches the given name and argument types. You might need to add explicit type casts."))
	return match, nil
}

// applyParameters converts the elements of arguments to the types of parameters, and returns the type of the result.
func applyParameters(s *scope, function *builtin.Function, parameters []*types.Type, arguments []ir.Expr) ir.Typed {
	binding, _ := overload.Bind(listTypes(arguments), parameters)
	for index, parameter := range parameters {
		arguments[index] = coerceImplicitly(s, arguments[index], requireValue(binding.ResolveType(parameter)), function.Name)
	}
	result := ir.NewTyped(requireValue(binding.ResolveType(function.Result)))
	if len(function.Columns) > 1 {
		for _, column := range function.Columns {
			result.Fields = append(result.Fields, ir.Column{Typed: ir.NewTyped(requireValue(binding.ResolveType(column.Type))), Name: column.Name})
		}
	} else if function.Result.IsPolymorphic() && len(arguments) > 0 && (result.Type == types.Record || result.Type == types.Record.Array) {
		result.Fields = arguments[0].GetType().Fields
	}
	return result
}

// bindArguments returns the call of match, with one argument for each parameter unless those are variadic "any".
func (site *callSite) bindArguments(s *scope, match functionCandidate) *ir.Call {
	function := requireSupported(match.Overload)
	call := &ir.Call{Function: function, Typed: applyParameters(s, function, match.Parameters, site.arguments)}
	parameterCount := len(function.ArgumentTypes)
	switch {
	case function.Variadic == types.Any && site.passesArray:
		if site.arguments[len(site.arguments)-1].GetType().Type.GetBase().Element == nil {
			fail(sqlstate.DatatypeMismatch, "VARIADIC argument must be an array")
		}
		if function.Kind != builtin.KindScalar {
			refuseFeature("the keyword VARIADIC in a call of %s", function.Name)
		}
		call.Arguments, call.PassesArray = site.arguments, true
	case function.Variadic == types.Any:
		call.Arguments = site.arguments
	case function.Variadic != nil && !site.passesArray && len(site.arguments) >= parameterCount:
		elements := site.arguments[parameterCount-1:]
		array := &ir.Array{Typed: ir.NewTyped(requireValue(overload.GetArrayType(elements[0].GetType().Type))), Elements: elements}
		if call.Arguments = append(slices.Clip(site.arguments[:parameterCount-1]), array); function.IsRoutine() {
			completeRoutineCall(s, call)
		}
	default:
		call.Arguments = make([]ir.Expr, parameterCount)
		for index, position := range site.listPositions(function) {
			call.Arguments[position] = site.arguments[index]
		}
		if function.IsRoutine() {
			completeRoutineCall(s, call)
		}
		for index, text := range function.Defaults {
			if position := parameterCount - len(function.Defaults) + index; call.Arguments[position] == nil {
				call.Arguments[position] = coerceImplicitly(s, newUntypedLiteral(text), function.ArgumentTypes[position], function.Name)
			}
		}
	}
	return call
}

// buildCall calls a scalar function of pg_catalog.
func buildCall(s *scope, name string, arguments ...ir.Expr) *ir.Call {
	site := callSite{schemaName: "pg_catalog", name: name, arguments: arguments}
	match, _ := site.resolveFunction(s)
	return site.bindArguments(s, match)
}

func analyzeCallSite(s *scope, node *ast.FuncCall) *callSite {
	site := &callSite{passesArray: node.FuncVariadic}
	if site.schemaName, site.name = splitName(s, listStrings(node.Funcname)); len(node.Args) > maxArgumentCount {
		fail("54023", "cannot pass more than %d arguments to a function", maxArgumentCount)
	}
	for _, argument := range node.Args {
		if named := argument.GetNamedArgExpr(); named != nil {
			if slices.Contains(site.argumentNames, named.Name) {
				fail(sqlstate.SyntaxError, `argument name "%s" used more than once`, named.Name)
			}
			argument, site.argumentNames = named.Arg, append(site.argumentNames, named.Name)
		} else if len(site.argumentNames) > 0 {
			fail(sqlstate.SyntaxError, "positional argument cannot follow named argument")
		}
		site.arguments = append(site.arguments, analyzeExpr(s, argument))
	}
	if node.AggWithinGroup {
		for _, key := range node.AggOrder {
			site.arguments = append(site.arguments, analyzeExpr(s, key.GetSortBy().Node))
		}
	}
	s.location = node.Location
	return site
}

func analyzeCall(s *scope, node *ast.FuncCall) ir.Expr {
	site := analyzeCallSite(s, node)
	if len(site.arguments) == 1 && site.schemaName == "" && len(site.listCandidates(s)) == 0 { // field(record) is record.field.
		for index, field := range site.arguments[0].GetType().ListFields() {
			if field.Name == site.name && node.Over == nil && node.AggFilter == nil && node.AggOrder == nil && !node.AggDistinct {
				return selectField(site.arguments[0], index, field)
			}
		}
	}
	match, castTarget := site.resolveFunction(s)
	checkRoutineKind(s, node, match.Overload, site.name)
	if castTarget == nil && match.Overload.Kind != builtin.KindScalar && match.Overload.Kind != builtin.KindSetReturning {
		return analyzeAggregate(s, node, site.bindArguments(s, match))
	}
	if node.AggStar || node.AggDistinct || node.AggOrder != nil || node.AggFilter != nil || node.Over != nil {
		fail(sqlstate.WrongObjectType, "%s is not an aggregate or window function, so it accepts no *, DISTINCT, ORDER BY, FILTER or OVER", site.name)
	}
	if castTarget != nil {
		return castExplicitly(s, site.arguments[0], ir.NewTyped(castTarget))
	}
	call := site.bindArguments(s, match)
	if ir.IsJSONRecordFunction(call.Function) {
		if !overload.IsRecord(call.Type) {
			fail(sqlstate.DatatypeMismatch, "first argument of %s must be a row type", site.name)
		}
		if len(call.Arguments) == 3 { // json_populate_record has a third parameter without effect.
			call.Arguments = call.Arguments[:2]
		}
	}
	call.IsSQLSyntax = node.Funcformat == ast.CoercionForm_COERCE_SQL_SYNTAX
	if ir.IsJSONRecordFunction(call.Function) && s.clause.name != functionClauseName && call.ListFields() == nil {
		fail(sqlstate.FeatureNotSupported, "could not determine row type for result of %s", site.name)
	}
	if ir.IsSetFunction(call) {
		if !s.clause.allowsSetFunctions {
			fail(sqlstate.FeatureNotSupported, "set-returning functions are not allowed in %s", s.clause.name)
		}
		if s.selection != nil {
			s.selection.HasSetFunctions = true
		}
	}
	return call
}
