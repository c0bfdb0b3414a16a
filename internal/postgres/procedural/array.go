package procedural

import (
	"cmp"
	"slices"

	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/overload"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// A variable that a loop appends to, or whose elements it assigns, keeps its array in a types.ArrayBuffer. No other value
// may alias that, so runSite copies the result of an expression that has read one.

// extractAppendedElement replaces the only target of statement by its element, if it is array_append of the variable at target.
func extractAppendedElement(statement *ir.Statement, s *site, target place) bool {
	q := statement.Query
	if q == nil || q.Select == nil || len(q.Columns) != 1 || q.Select.From != nil || q.Select.Where != nil || q.Select.Having != nil ||
		q.Limit != nil || q.Offset != nil || len(q.ListOutputs()) > 1 {
		return false
	}
	call, _ := q.Select.Targets[0].(*ir.Call)
	if call == nil || call.Function.Name != "array_append" || call.Function.OID >= types.FirstUserOID {
		return false
	}
	if array, _ := call.Arguments[0].(*ir.Parameter); array == nil || s.parameters[array.Number-1] != target {
		return false
	}
	q.Select.Targets[0], q.Columns[0].Typed = call.Arguments[1], call.Arguments[1].GetType()
	return true
}

// changeArray sets the element with the given subscripts of the array at p, or appends one if subscripts is nil.
func (f *frame) changeArray(p place, element query.Value, subscripts []query.Value) error {
	v, arrayType := &f.variables[p.index], f.variables.getAssignedType(p).Type
	isNew := p.field < 0 && v.buffer == nil
	if isNew {
		v.buffer = types.NewArrayBuffer(arrayType.Element, v.value)
	}
	if buffer := v.buffer; buffer != nil &&
		(subscripts == nil && buffer.Append(element) || len(subscripts) == 1 && !isNull(subscripts[0]) && buffer.SetElement(subscripts[0].Integer(), element)) {
		v.value = query.Value{}
		return cmp.Or(types.CheckSize(buffer.CountBytes()), f.reserveMemory(buffer.CountBytes()))
	}
	if isNew {
		v.buffer = nil
	}
	function := builtin.SetElement
	if subscripts == nil {
		function = builtin.FindFunctions("array_append")[0]
	}
	call := &builtin.Call{Environment: f.runner.Host.GetEnvironment(), Types: []*types.Type{arrayType, arrayType.Element}}
	array, err := function.Evaluate(call, append([]query.Value{f.variables.getValue(p), element}, subscripts...))
	if err != nil {
		return err
	}
	return f.variables.setValue(f.runner.getValues(), p, array)
}

func runAppendingAssignment(f *frame, s *assignment, target place) error {
	converted := convertTo(f.variables.getAssignedType(target))
	converted.appendsTo = &target
	set, err := f.evaluateConverted(s.value, converted)
	if err != nil {
		return err
	}
	value := append(set.takeRow(), query.Value{})[0]
	if set.isAppendedElement {
		return f.changeArray(target, value, nil)
	}
	return f.variables.setValue(f.runner.getValues(), target, value)
}

func runElementAssignment(f *frame, s *assignment, target place) (err error) {
	arrayType := f.variables.getAssignedType(target)
	if base := arrayType.Type.GetBase(); base.Element == nil && base != types.JSONB && base != types.Hstore {
		return query.NewSQLError(sqlstate.DatatypeMismatch, "cannot subscript type %s because it does not support subscripting", base)
	} else if base == types.JSONB {
		return runJSONAssignment(f, s, target)
	} else if arrayType.Type.Element == nil {
		return query.NewSQLError(sqlstate.FeatureNotSupported, "an assignment to an element of type %s is not supported in PL/pgSQL", arrayType.Type)
	}
	subscripts := make([]query.Value, len(s.subscripts))
	for index, subscript := range s.subscripts {
		if subscripts[index], _, err = f.evaluate(subscript, ir.NewTyped(types.Int4)); err != nil {
			return err
		}
	}
	element, _, err := f.evaluate(s.value, ir.Typed{Type: arrayType.Type.Element, Modifier: arrayType.Modifier})
	if err != nil {
		return err
	}
	return f.changeArray(target, element, subscripts)
}

func runJSONAssignment(f *frame, s *assignment, target place) (err error) {
	arguments := make([]query.Value, 2, 2+len(s.subscripts))
	for _, subscript := range s.subscripts {
		key, keyType, err := f.evaluate(subscript, ir.Typed{})
		switch subscriptType := keyType.Type; {
		case err != nil:
			return err
		case !overload.CanCoerce(subscriptType, types.Text) && !overload.CanCoerce(subscriptType, types.Int4):
			return query.NewSQLError(sqlstate.DatatypeMismatch, "subscript type %s is not supported", subscriptType)
		case !slices.Contains([]*types.Type{types.Text, types.Varchar, types.Name, types.Int2, types.Int4}, subscriptType.GetBase()):
			return query.NewSQLError(sqlstate.FeatureNotSupported, "a subscript of type %s is not supported in PL/pgSQL", subscriptType)
		}
		arguments = append(arguments, key)
	}
	if arguments[1], _, err = f.evaluate(s.value, ir.NewTyped(types.JSONB)); err != nil {
		return err
	}
	arguments[0] = f.variables.getValue(target)
	document, err := builtin.SetJSONItem.Evaluate(&builtin.Call{Environment: f.runner.Host.GetEnvironment()}, arguments)
	if err == nil {
		document, err = f.runner.getValues().ConvertToDomain(f.variables.getAssignedType(target).Type, document)
	}
	if err = cmp.Or(err, f.reserveMemory(len(document.Bytes()))); err != nil {
		return err
	}
	return f.variables.setValue(f.runner.getValues(), target, document)
}
