package analyze

import (
	"cmp"
	"slices"

	"github.com/sqlc-dev/oliphant/ast"

	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/overload"
	"quorate/internal/postgres/types"
	"quorate/internal/sql/sqlstate"
)

const functionClauseName = "functions in FROM"

// listFunctionNodes expands unnest(a, b) to ROWS FROM (unnest(a), unnest(b)).
// It also returns the column definitions of each function.
func listFunctionNodes(node *ast.RangeFunction) (functions []*ast.Node, definitions map[*ast.Node][]*ast.Node) {
	definitions = map[*ast.Node][]*ast.Node{}
	for _, item := range node.Functions {
		pair := item.GetList().Items
		if len(pair) > 1 {
			definitions[pair[0]] = pair[1].GetList().GetItems()
		}
		call := pair[0].GetFuncCall()
		if len(call.GetArgs()) < 2 || !slices.Equal(listStrings(call.Funcname), []string{"unnest"}) || call.FuncVariadic || call.AggDistinct || call.AggOrder != nil {
			functions = append(functions, pair[0])
			continue
		}
		for _, argument := range call.Args {
			functions = append(functions, &ast.Node{Node: &ast.Node_FuncCall{FuncCall: &ast.FuncCall{Funcname: call.Funcname, Args: []*ast.Node{argument}, Location: call.Location}}})
		}
	}
	if node.Coldeflist != nil {
		if len(functions) > 1 || definitions[functions[0]] != nil || node.Ordinality {
			fail(sqlstate.SyntaxError, "a column definition list needs exactly one function, without a list of its own or WITH ORDINALITY")
		}
		definitions[functions[0]] = node.Coldeflist
	}
	return functions, definitions
}

func analyzeFunctionSource(s *scope, node *ast.RangeFunction) *ir.Source {
	source := &ir.Source{HasOrdinality: node.Ordinality, IsLateral: node.Lateral}
	nodes, definitions := listFunctionNodes(node)
	for _, functionNode := range nodes {
		function := resolveUnknown(s, analyzeInClause(s, clause{name: functionClauseName, allowsSetFunctions: true}, functionNode))
		if ir.Contains(function, func(operand ir.Expr) bool { return operand != function && ir.IsSetFunction(operand) }) {
			fail(sqlstate.FeatureNotSupported, "set-returning functions must appear at top level of FROM")
		}
		if definitions[functionNode] != nil {
			applyColumnDefinitions(s, function, definitions[functionNode])
		}
		name, _ := deriveColumnName(functionNode, function)
		source.Name, source.Functions = cmp.Or(source.Name, name), append(source.Functions, function)
		if resultType := function.GetType(); overload.IsRecord(resultType.Type) {
			if resultType.ListFields() == nil {
				fail(sqlstate.SyntaxError, `a column definition list is required for functions returning "record"`)
			}
			source.Columns = append(source.Columns, resultType.ListFields()...)
			continue
		}
		if call, isCall := function.(*ir.Call); isCall && len(call.Function.Columns) == 1 {
			name = call.Function.Columns[0].Name
		} else if len(nodes) == 1 && node.Alias != nil {
			name = node.Alias.Aliasname
		}
		source.Columns = append(source.Columns, ir.Column{Typed: function.GetType(), Name: name})
	}
	if node.Ordinality {
		source.Columns = append(source.Columns, ir.Column{Typed: ir.NewTyped(types.Int8), Name: "ordinality"})
	}
	return source
}

// applyColumnDefinitions gives the records of function their fields.
func applyColumnDefinitions(s *scope, function ir.Expr, nodes []*ast.Node) {
	call, isCall := function.(*ir.Call)
	switch {
	case function.GetType().Type != types.Record || isCall && len(call.Function.Columns) > 0:
		fail(sqlstate.SyntaxError, `a column definition list is only allowed for functions returning "record" without OUT parameters`)
	case !isCall || !ir.IsJSONRecordFunction(call.Function) || call.Fields != nil:
		refuseFeature("a column definition list for this function")
	}
	for _, node := range nodes {
		definition := node.GetColumnDef()
		if slices.ContainsFunc(call.Fields, func(field ir.Column) bool { return field.Name == definition.Colname }) {
			fail(sqlstate.DuplicateColumn, `column name "%s" specified more than once`, definition.Colname)
		}
		if definition.CollClause != nil {
			checkCollation(s, definition.CollClause.Collname)
		}
		field := ir.Column{Typed: resolveType(s, definition.TypeName), Name: definition.Colname}
		if !field.Type.IsSupported() {
			failWith(field.Type.NewUnsupportedError())
		}
		call.Fields = append(call.Fields, field)
	}
}
