package lower

import (
	"strconv"
	"strings"

	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/overload"
	"quorate/internal/postgres/types"
)

// The functions that turn JSON objects into records have no implementation of their own, since their columns are
// known only to the statement. Each field is read from the object separately.

func getJSONArgument(call *ir.Call) ir.Expr { return call.Arguments[len(call.Arguments)-1] }

// renderJSONObjects returns a table with the object of each record of call in c0.
func renderJSONObjects(r *renderer, call *ir.Call) string {
	document := getJSONArgument(call)
	documentType := document.GetType().Type.GetBase()
	if !ir.IsSetFunction(call) {
		return formatRows(builtin.PackFunction+"("+renderExpr(r, document)+")", 1)
	}
	prefix, _, _ := strings.Cut(call.Function.Name, "_")
	return findOverload(prefix+"_array_elements", documentType).FormatCall([]string{renderExpr(r, document)}, nil)
}

// renderJSONFields returns the fields of the record that call makes of object.
func renderJSONFields(r *renderer, call *ir.Call, object string) (values []string) {
	base := ""
	if constant := asConstant(call.Arguments[0]); strings.Contains(call.Function.Name, "populate") && (constant == nil || !constant.IsNull()) {
		base = renderRepeatable(r, call.Arguments[0])
	}
	for index, field := range call.ListFields() {
		if field.Type.Base != nil {
			field.Modifier = field.Type.BaseModifier
		}
		arguments := []string{object, quoteString(field.Name), formatOID(field.Type.GetBase().OID), strconv.Itoa(int(field.Modifier))}
		argumentTypes := []*types.Type{getJSONArgument(call).GetType().Type, types.Text, types.ObjectID, types.Int4}
		if base != "" && overload.IsRecord(field.Type) { // Its own missing members would have to come from the base too.
			refuseFeature(`%s with a record that is not null, and whose field "%s" is a record,`, call.Function.Name, field.Name)
		} else if base != "" {
			arguments, argumentTypes = append(arguments, formatField(base, index)), append(argumentTypes, field.Type)
		}
		value := builtin.GetJSONField.FormatCall(arguments, argumentTypes)
		if field.Type.Base != nil {
			value = builtin.CheckDomain.FormatCall([]string{value, formatOID(field.Type.OID)}, nil)
		}
		values = append(values, value)
	}
	return values
}

// renderJSONRecord returns the value of a call that does not return a set.
func renderJSONRecord(r *renderer, call *ir.Call) string {
	object := renderRepeatable(r, getJSONArgument(call))
	return "CASE WHEN " + object + " IS NULL THEN " + renderExpr(r, call.Arguments[0]) + " ELSE " + formatRecord(call.ListFields(), renderJSONFields(r, call, object)) + " END"
}

func isJSONRecordCall(function ir.Expr) bool {
	call, isCall := function.(*ir.Call)
	return isCall && ir.IsJSONRecordFunction(call.Function)
}
