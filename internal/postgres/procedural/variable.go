package procedural

import (
	"slices"
	"strings"

	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/overload"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// variable is a scalar, or a record with separate fields.
type variable struct {
	name string
	// label is that of the block or loop that declares the variable, or the name of the routine.
	label    string
	declared ir.Typed
	value    query.Value
	// buffer, if set, replaces value.
	buffer *types.ArrayBuffer
	cursor *cursor
	// fields is nil for a scalar, and for a variable of type record until it is assigned. values is nil for a null record.
	fields                []ir.Column
	values                []query.Value
	isConstant, isNotNull bool
	// aliasIndex is 1 plus the index of the variable for which this one is another name, or 0.
	aliasIndex int
}

func newVariable(name, label string, declared ir.Typed) variable {
	return variable{name: name, label: label, declared: declared, fields: declared.ListFields()}
}

func (v *variable) isRecord() bool { return overload.IsRecord(v.declared.Type) }

func (v *variable) getType() ir.Typed {
	return ir.Typed{Type: v.declared.Type, Modifier: v.declared.Modifier, Fields: v.fields}
}

func packRecord(fields []ir.Column, values []query.Value) query.Value {
	if values == nil {
		return query.Value{}
	}
	var encoded []byte
	for index, field := range fields {
		encoded = types.AppendRecordField(encoded, field.Type, []byte(field.Name), values[index])
	}
	return query.NewTextBytes(encoded)
}

func (v *variable) getValue() query.Value {
	if v.isRecord() {
		return packRecord(v.fields, v.values)
	}
	if v.buffer != nil {
		return v.buffer.GetValue()
	}
	return v.value
}

// setValue takes a value of the declared type.
func (v *variable) setValue(context *types.Context, value query.Value) error {
	if v.isNotNull && isNull(value) {
		return query.NewSQLError(sqlstate.NullValueNotAllowed, `null value cannot be assigned to variable "%s" declared NOT NULL`, v.name)
	}
	if v.values, v.buffer = nil, nil; !v.isRecord() || isNull(value) {
		v.value = value
		return nil
	}
	var fields []ir.Column
	v.values = []query.Value{}
	for _, field := range types.IterateRecord(value) {
		fieldType, err := context.FindType(field.TypeOID)
		if err != nil {
			return err
		}
		fields, v.values = append(fields, ir.Column{Typed: ir.NewTyped(fieldType), Name: string(field.Name)}), append(v.values, field.Value)
	}
	if v.declared.Type == types.Record {
		v.fields = fields
	}
	return nil
}

// place is a variable, or the field of it with the index field if that is not negative.
type place struct{ index, field int }

// variableStack holds the variables in scope, the innermost last. A statement always sees the same layout.
type variableStack []variable

func (stack variableStack) findName(label, name string) int {
	for index, v := range slices.Backward(stack) {
		if v.name == name && (label == "" || v.label == label) {
			if v.aliasIndex > 0 {
				return v.aliasIndex - 1
			}
			return index
		}
	}
	return -1
}

// findPlace returns what the first nameCount of names denote. nameCount is 0 if that is nothing.
func (stack variableStack) findPlace(names []string) (found place, nameCount int, err error) {
	found, nameCount = place{stack.findName("", names[0]), -1}, 1
	if len(names) > 1 && (found.index < 0 || !stack[found.index].isRecord()) {
		found.index, nameCount = stack.findName(names[0], names[1]), 2
	}
	if found.index < 0 {
		return found, 0, nil
	}
	v := &stack[found.index]
	if v.cursor != nil {
		return found, 0, query.NewSQLError(sqlstate.FeatureNotSupported, `using the cursor "%s" as a value is not supported`, v.name)
	}
	if nameCount == len(names) || !v.isRecord() {
		return found, nameCount, nil
	}
	if v.fields == nil {
		return found, 0, query.NewSQLError(sqlstate.ObjectNotInPrerequisiteState, `record "%s" is not assigned yet`, v.name)
	}
	if found.field = slices.IndexFunc(v.fields, func(field ir.Column) bool { return field.Name == names[nameCount] }); found.field < 0 {
		return found, 0, query.NewSQLError(sqlstate.UndefinedColumn, `record "%s" has no field "%s"`, v.name, names[nameCount])
	}
	return found, nameCount + 1, nil
}

func (stack variableStack) resolveTarget(names target) (place, error) {
	found, nameCount, err := stack.findPlace(names)
	switch {
	case err != nil:
	case nameCount < len(names):
		err = query.NewSQLError(sqlstate.SyntaxError, `"%s" is not a known variable`, strings.Join(names, "."))
	case stack[found.index].isConstant:
		err = query.NewSQLError("22005", `variable "%s" is declared CONSTANT`, stack[found.index].name)
	}
	return found, err
}

// getAssignedType returns the type to which a value for p is converted.
func (stack variableStack) getAssignedType(p place) ir.Typed {
	if p.field >= 0 {
		return stack[p.index].fields[p.field].Typed
	}
	return stack[p.index].declared
}

func (stack variableStack) getValue(p place) query.Value {
	switch v := &stack[p.index]; {
	case p.field < 0:
		return v.getValue()
	case v.values != nil:
		return v.values[p.field]
	}
	return query.Value{}
}

func (stack variableStack) setValue(context *types.Context, p place, value query.Value) error {
	v := &stack[p.index]
	if p.field < 0 {
		return v.setValue(context, value)
	}
	values := make([]query.Value, len(v.fields)) // The former ones may be shared.
	copy(values, v.values)
	values[p.field], v.values = value, values
	return nil
}
