package procedural

import (
	"slices"
	"strconv"
	"strings"

	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/overload"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// instantiateRoutine replaces the polymorphic types of routine. typeOIDs holds the actual type of each argument.
func (r *Runner) instantiateRoutine(routine *compiledRoutine, typeOIDs []query.Value) (_ *compiledRoutine, err error) {
	scope, actualTypes := r.Host.GetScope(), make([]*types.Type, len(routine.signature.ArgumentTypes))
	for index := range actualTypes {
		if actualTypes[index] = scope.GetType(catalog.OID(typeOIDs[index].Integer())); actualTypes[index] == nil {
			return nil, query.NewSQLError(sqlstate.UndefinedObject, "type with OID %d does not exist", typeOIDs[index].Integer())
		}
	}
	binding, _ := overload.Bind(actualTypes, routine.signature.ArgumentTypes)
	resolve := func(oid *catalog.OID) {
		if resolved, failure := binding.ResolveType(scope.GetType(*oid)); failure != nil {
			err = failure
		} else {
			*oid = resolved.OID
		}
	}
	instance := *routine.Routine
	instance.Parameters = slices.Clone(instance.Parameters)
	for index := range instance.Parameters {
		resolve(&instance.Parameters[index].Type)
	}
	if resolve(&instance.Result); instance.Aggregate != nil {
		instance.Aggregate = new(*instance.Aggregate)
		resolve(&instance.Aggregate.StateType)
	}
	if err != nil {
		return nil, err
	}
	compiled := compileRoutine(scope.Database, &instance, routine.program)
	compiled.isInstance = true
	return compiled, nil
}

// aggregateSupport is the transition or the final function of an aggregate.
type aggregateSupport struct {
	sql      string
	isStrict bool
}

func describeSupport(scope catalog.Scope, oid catalog.OID, argumentCount int) (s aggregateSupport) {
	if routine := scope.FindRoutineByOID(oid); routine != nil {
		s = aggregateSupport{scope.QualifyName(routine.Schema, routine.Name), routine.IsStrict}
	} else {
		function := builtin.FindFunction(oid)
		s = aggregateSupport{"pg_catalog." + types.QuoteIdentifier(function.Name), function.IsStrict}
	}
	parameters := make([]string, argumentCount)
	for index := range parameters {
		parameters[index] = "$" + strconv.Itoa(index+1)
	}
	s.sql = "SELECT " + s.sql + "(" + strings.Join(parameters, ", ") + ")"
	return s
}

// foldRows computes an aggregate of the packed rows of one group.
func (r *Runner) foldRows(routine *compiledRoutine, rows []byte) (_ []byte, err error) {
	scope, aggregate, f := r.Host.GetScope(), routine.Aggregate, r.newFrame(routine, 0)
	defer f.memory.Release()
	stack := variableStack{newVariable("$1", "", ir.NewTyped(scope.GetType(aggregate.StateType)))}
	for index, argumentType := range routine.signature.ArgumentTypes {
		stack = append(stack, newVariable("$"+strconv.Itoa(index+2), "", ir.NewTyped(argumentType)))
	}
	call := func(support aggregateSupport, result ir.Typed, arguments []query.Value) (query.Value, error) {
		for index, argument := range arguments {
			if err := stack[index].setValue(r.getValues(), argument); err != nil {
				return query.Value{}, err
			}
		}
		set, err := f.runCached(support, support.sql, stack[:len(arguments)], convertTo(result))
		if err != nil {
			return query.Value{}, err
		}
		return set.takeRow()[0], r.countWork()
	}
	var state query.Value
	if aggregate.InitialState != nil {
		state, err = stack[0].declared.Type.ParseText(r.getValues(), []byte(*aggregate.InitialState))
	}
	transition, hasState := describeSupport(scope, aggregate.Transition, len(stack)), aggregate.InitialState != nil
	for len(rows) > 0 && err == nil {
		row := []query.Value{state}
		switch row, rows = types.CutRow(row, rows); {
		case !transition.isStrict || !slices.ContainsFunc(row, isNull):
			state, err = call(transition, stack[0].declared, row)
		case !hasState && !slices.ContainsFunc(row[1:], isNull):
			state, hasState = row[1], true
		}
	}
	if aggregate.Final != 0 && err == nil {
		state, err = call(describeSupport(scope, aggregate.Final, 1), routine.resultType, []query.Value{state})
	}
	return types.AppendRow(nil, []query.Value{state}), err
}
