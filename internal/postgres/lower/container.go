package lower

import (
	"math"
	"slices"
	"strconv"

	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/types"
)

func formatEmptyArray(arrayType *types.Type) string {
	empty, err := arrayType.ParseText(&types.Context{}, []byte("{}"))
	if err != nil {
		panic(failure{err})
	}
	return FormatValue(empty)
}

func renderArray(r *renderer, array *ir.Array) string {
	switch {
	case len(array.Elements) == 0:
		return formatEmptyArray(array.Type)
	case array.IsNested:
		return formatHelperCall(builtin.StackArrays, renderList(r, array.Elements), listStoredTypes(array.Elements))
	case len(array.Elements) > maxInlineCount && !r.isSchema && isBindable(array):
		return r.addBinding(array, compileBinding(r.planner, array))
	}
	return formatHelperCall(builtin.MakeArray, renderList(r, array.Elements), listStoredTypes(array.Elements))
}

func formatRecord(fields []ir.Column, values []string) string {
	var arguments []string
	var argumentTypes []*types.Type
	for index, field := range fields {
		arguments, argumentTypes = append(arguments, quoteString(field.Name), values[index]), append(argumentTypes, types.Text, field.Type)
	}
	return formatHelperCall(builtin.MakeNamedRecord, arguments, argumentTypes)
}

func formatField(record string, index int) string {
	return builtin.GetField.FormatCall([]string{record, strconv.Itoa(index)}, nil)
}

func renderField(r *renderer, node *ir.Field) string {
	record := renderExpr(r, node.Record)
	if node.Replacement == nil {
		return formatField(record, node.Index)
	}
	fields := node.ListFields()
	nulls := formatRecord(fields, slices.Repeat([]string{"NULL"}, len(fields)))
	return builtin.SetField.FormatCall([]string{"coalesce(" + record + ", " + nulls + ")", strconv.Itoa(node.Index), renderExpr(r, node.Replacement)}, nil)
}

func renderRow(r *renderer, row *ir.Row) string {
	return guardNullExtension(r, row.Source, formatRecord(row.ListFields(), renderList(r, row.Values)))
}

func renderSubscript(r *renderer, node *ir.Subscript) string {
	switch isJSON := node.Array.GetType().Type.GetBase() == types.JSONB; {
	case isJSON && node.Replacement == nil:
		return builtin.GetJSONItem.FormatCall(renderList(r, append([]ir.Expr{node.Array}, node.Upper...)), nil)
	case isJSON:
		return builtin.SetJSONItem.FormatCall(renderList(r, append([]ir.Expr{node.Array, node.Replacement}, node.Upper...)), nil)
	case node.Replacement != nil && node.Lower == nil:
		arguments := append([]ir.Expr{node.Array, node.Replacement}, node.Upper...)
		return builtin.SetElement.FormatCall(renderList(r, arguments), listStoredTypes(arguments))
	}
	arguments := []string{renderExpr(r, node.Array)}
	if node.Array.GetType().Type == types.Name { // It is an array of 64 bytes, counted from 0.
		index := renderRepeatable(r, node.Upper[0])
		return "CASE WHEN " + index + " BETWEEN 0 AND 63 THEN CAST(substr(CAST(" + arguments[0] + " AS BLOB), " + index + " + 1, 1) AS TEXT) END"
	}
	if node.Lower == nil {
		return builtin.GetElement.FormatCall(append(arguments, renderList(r, node.Upper)...), nil)
	}
	helper := builtin.GetSlice
	if node.Replacement != nil {
		helper, arguments = builtin.SetSlice, append(arguments, renderExpr(r, node.Replacement))
	}
	renderBound := func(bound ir.Expr, extreme int) string {
		if bound == nil && node.Replacement != nil {
			return "''"
		} else if bound == nil {
			return strconv.Itoa(extreme)
		}
		return renderExpr(r, bound)
	}
	for index := range node.Upper {
		arguments = append(arguments, renderBound(node.Lower[index], math.MinInt32), renderBound(node.Upper[index], math.MaxInt32))
	}
	return helper.FormatCall(arguments, nil)
}
