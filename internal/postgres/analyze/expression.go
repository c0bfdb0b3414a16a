package analyze

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/sqlc-dev/oliphant/ast"

	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/overload"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// analyzeInClause returns nil if node is nil.
func analyzeInClause(s *scope, c clause, node *ast.Node) ir.Expr {
	if node == nil {
		return nil
	}
	previous := s.clause
	s.clause = c
	expression := analyzeExpr(s, node)
	s.clause = previous
	return expression
}

// analyzeCondition returns nil if node is nil.
func analyzeCondition(s *scope, c clause, node *ast.Node) ir.Expr {
	if node == nil {
		return nil
	}
	return coerceArgument(s, analyzeInClause(s, c, node), types.Bool, c.name)
}

func analyzeExpr(s *scope, node *ast.Node) ir.Expr {
	s.countExpression()
	switch content := node.Node.(type) {
	case *ast.Node_ColumnRef:
		return analyzeColumnRef(s, content.ColumnRef)
	case *ast.Node_AConst:
		return analyzeConstant(s, content.AConst)
	case *ast.Node_ParamRef:
		return analyzeParameter(s, content.ParamRef)
	case *ast.Node_AExpr:
		return analyzeOperation(s, content.AExpr)
	case *ast.Node_TypeCast:
		return analyzeCast(s, content.TypeCast)
	case *ast.Node_FuncCall:
		return analyzeCall(s, content.FuncCall)
	case *ast.Node_BoolExpr:
		return analyzeLogical(s, content.BoolExpr)
	case *ast.Node_NullTest:
		return analyzeNullTest(s, content.NullTest)
	case *ast.Node_BooleanTest:
		predicate := strings.ReplaceAll(content.BooleanTest.Booltesttype.String(), "_", " ")
		return newTest(coerceArgument(s, analyzeExpr(s, content.BooleanTest.Arg), types.Bool, predicate), ir.Predicate(predicate))
	case *ast.Node_CaseExpr:
		return analyzeCase(s, content.CaseExpr)
	case *ast.Node_CoalesceExpr:
		return analyzeChoice(s, ir.Coalesce, content.CoalesceExpr.Args)
	case *ast.Node_MinMaxExpr:
		return analyzeChoice(s, ir.ChoiceKind(strings.TrimPrefix(content.MinMaxExpr.Op.String(), "IS_")), content.MinMaxExpr.Args)
	case *ast.Node_SubLink:
		return analyzeSubquery(s, content.SubLink)
	case *ast.Node_AArrayExpr:
		return analyzeArray(s, content.AArrayExpr, nil)
	case *ast.Node_RowExpr:
		return analyzeRow(s, content.RowExpr)
	case *ast.Node_AIndirection:
		return applyIndirection(s, analyzeExpr(s, content.AIndirection.Arg), content.AIndirection.Indirection)
	case *ast.Node_CollateClause:
		return analyzeCollation(s, content.CollateClause)
	case *ast.Node_SqlvalueFunction:
		return analyzeKeyword(s, content.SqlvalueFunction)
	case *ast.Node_GroupingFunc:
		return analyzeGrouping(s, content.GroupingFunc)
	case *ast.Node_MergeSupportFunc:
		return analyzeMergeActionName(s, content.MergeSupportFunc)
	case *ast.Node_SetToDefault:
		s.location = content.SetToDefault.Location
		fail(sqlstate.SyntaxError, "DEFAULT is not allowed in this context")
	}
	expression := analyzeJSONSyntax(s, node)
	if expression == nil {
		refuseNode(node)
	}
	return expression
}

func analyzeList(s *scope, nodes []*ast.Node) []ir.Expr {
	expressions := make([]ir.Expr, len(nodes))
	for index, node := range nodes {
		expressions[index] = analyzeExpr(s, node)
	}
	return expressions
}

// analyzeExpandedList is analyzeList for a list in which table.* stands for its columns.
func analyzeExpandedList(s *scope, nodes []*ast.Node) []ir.Expr {
	expressions := make([]ir.Expr, 0, len(nodes))
	for _, node := range nodes {
		columns, isStar := expandStar(s, node)
		if !isStar {
			expressions = append(expressions, analyzeExpr(s, node))
		}
		for _, column := range columns {
			expressions = append(expressions, column.expr)
		}
	}
	return expressions
}

func newTest(operand ir.Expr, predicate ir.Predicate) ir.Expr {
	return &ir.Test{Typed: ir.NewTyped(types.Bool), Operand: operand, Predicate: predicate}
}

func analyzeLogical(s *scope, node *ast.BoolExpr) ir.Expr {
	operator := strings.TrimSuffix(node.Boolop.String(), "_EXPR")
	operands := make([]ir.Expr, len(node.Args))
	for index, argument := range node.Args {
		operands[index] = coerceArgument(s, analyzeExpr(s, argument), types.Bool, operator)
	}
	return ir.NewLogical(ir.LogicalOperator(operator), operands...)
}

// analyzeNullTest tests all fields of a record.
func analyzeNullTest(s *scope, node *ast.NullTest) ir.Expr {
	operand, predicate := analyzeExpr(s, node.Arg), ir.IsNull
	if node.Nulltesttype == ast.NullTestType_IS_NOT_NULL {
		predicate = ir.IsNotNull
	}
	if !overload.IsRecord(operand.GetType().Type) {
		return newTest(operand, predicate)
	}
	if constant, isConstant := operand.(*ir.Const); isConstant && constant.IsNull() {
		return newTest(operand, predicate)
	}
	var tests []ir.Expr
	for index, field := range requireFields(operand) {
		tests = append(tests, newTest(selectField(operand, index, field), predicate))
	}
	return ir.NewLogical(ir.And, tests...)
}

func refuseSetFunctions(s *scope, expression ir.Expr, construct string) {
	if s.selection != nil && s.selection.HasSetFunctions && ir.Contains(expression, ir.IsSetFunction) {
		fail(sqlstate.FeatureNotSupported, "set-returning functions are not allowed in %s", construct)
	}
}

func analyzeCase(s *scope, node *ast.CaseExpr) ir.Expr {
	result := &ir.Case{}
	if node.Arg != nil {
		result.Operand = resolveUnknown(s, analyzeExpr(s, node.Arg))
		result.Placeholder = &ir.Placeholder{Typed: result.Operand.GetType()}
	}
	// The type of ELSE has priority, so it comes first.
	values := []ir.Expr{newNull(ir.NewTyped(types.Unknown))}
	for _, item := range node.Args {
		branch := item.GetCaseWhen()
		condition := analyzeExpr(s, branch.Expr)
		if result.Operand != nil {
			condition = buildOperator(s, "=", result.Placeholder, condition)
		}
		result.Branches = append(result.Branches, ir.Branch{Condition: coerceArgument(s, condition, types.Bool, "CASE/WHEN")})
		values = append(values, analyzeExpr(s, branch.Result))
	}
	if node.Defresult != nil {
		values[0] = analyzeExpr(s, node.Defresult)
	}
	result.Typed = unifyTypes(s, values, "CASE")
	result.Else = values[0]
	for index := range result.Branches {
		result.Branches[index].Result = values[index+1]
	}
	refuseSetFunctions(s, result, "CASE")
	return result
}

func analyzeChoice(s *scope, kind ir.ChoiceKind, nodes []*ast.Node) ir.Expr {
	choice := &ir.Choice{Kind: kind, Operands: analyzeList(s, nodes)}
	if choice.Typed = unifyTypes(s, choice.Operands, string(kind)); kind == ir.Coalesce {
		refuseSetFunctions(s, choice, string(kind))
	} else {
		requireComparable(choice.Type, "ordering")
	}
	return choice
}

// analyzeArray converts the elements explicitly if the constructor is the operand of a cast to arrayType.
func analyzeArray(s *scope, node *ast.A_ArrayExpr, arrayType *types.Type) ir.Expr {
	array := &ir.Array{Elements: make([]ir.Expr, len(node.Elements))}
	for index, element := range node.Elements {
		if nested := element.GetAArrayExpr(); nested != nil {
			array.Elements[index] = analyzeArray(s, nested, arrayType)
		} else {
			array.Elements[index] = analyzeExpr(s, element)
		}
		array.IsNested = array.IsNested || overload.IsArray(array.Elements[index].GetType().Type)
	}
	s.location = node.Location
	switch {
	case arrayType != nil:
		elementType := arrayType.Element
		if array.Typed = ir.NewTyped(elementType.Array); array.IsNested {
			elementType = array.Type
		}
		for index, element := range array.Elements {
			array.Elements[index] = castExplicitly(s, element, ir.NewTyped(elementType))
		}
	case len(array.Elements) == 0:
		failWith(query.NewSQLError(sqlstate.IndeterminateDatatype, "cannot determine type of empty array").
			WithHint("Explicitly cast to the desired type, for example ARRAY[]::integer[]."))
	default:
		if array.Typed = unifyTypes(s, array.Elements, "ARRAY"); !array.IsNested {
			array.Type = requireValue(overload.GetArrayType(array.Type))
		}
	}
	return array
}

func analyzeRow(s *scope, node *ast.RowExpr) *ir.Row {
	values := analyzeExpandedList(s, node.Args)
	if len(values) > maxColumnCount {
		fail(sqlstate.TooManyColumns, "ROW expressions can have at most %d entries", maxColumnCount)
	}
	fields := make([]namedExpr, len(values))
	for index, value := range values {
		fields[index] = namedExpr{"f" + strconv.Itoa(index+1), value}
	}
	return newRow(fields)
}

var (
	timeKeywordTypes = map[string]*types.Type{"CURRENT_DATE": types.Date, "CURRENT_TIME": types.Timetz,
		"CURRENT_TIMESTAMP": types.Timestamptz, "LOCALTIME": types.Time, "LOCALTIMESTAMP": types.Timestamp}
	keywordFunctions = map[string]string{"CURRENT_ROLE": "current_user", "CURRENT_USER": "current_user", "USER": "current_user",
		"SESSION_USER": "session_user", "CURRENT_CATALOG": "current_database", "CURRENT_SCHEMA": "current_schema"}
)

func getKeywordName(node *ast.SQLValueFunction) string {
	return strings.TrimSuffix(strings.TrimPrefix(node.Op.String(), "SVFOP_"), "_N")
}

func analyzeKeyword(s *scope, node *ast.SQLValueFunction) ir.Expr {
	keyword := &ir.Keyword{Name: getKeywordName(node)}
	if timeType := timeKeywordTypes[keyword.Name]; timeType != nil {
		target := ir.NewTyped(timeType)
		if strings.HasSuffix(node.Op.String(), "_N") {
			target.Modifier = requireValue(timeType.EncodeModifier([]int32{node.Typmod}))
			keyword.Name = fmt.Sprintf("%s(%d)", keyword.Name, target.Modifier)
		}
		keyword.Value = tryCoerce(s, buildCall(s, "now"), target, builtin.CastExplicit)
	} else {
		keyword.Value = buildCall(s, keywordFunctions[keyword.Name])
	}
	keyword.Typed = keyword.Value.GetType()
	return keyword
}

func analyzeSubquery(s *scope, node *ast.SubLink) ir.Expr {
	if s.location = node.Location; s.clause.forbidsSubqueries {
		fail(sqlstate.FeatureNotSupported, "cannot use subquery in %s", s.clause.name)
	}
	source := newQuerySource(analyzeQuery(s, node.Subselect.GetSelectStmt()))
	subquery := &ir.Subquery{Typed: ir.NewTyped(types.Bool), Source: source}
	s.location = node.Location
	switch node.SubLinkType {
	case ast.SubLinkType_EXISTS_SUBLINK:
		subquery.Kind = ir.SubqueryExists
	case ast.SubLinkType_EXPR_SUBLINK, ast.SubLinkType_ARRAY_SUBLINK:
		if len(source.Columns) != 1 {
			fail(sqlstate.SyntaxError, "subquery must return only one column")
		}
		if subquery.Typed = source.Columns[0].Typed; node.SubLinkType == ast.SubLinkType_ARRAY_SUBLINK {
			if subquery.Kind = ir.SubqueryArray; !overload.IsArray(subquery.Type) {
				subquery.Type = requireValue(overload.GetArrayType(subquery.Type))
			}
		}
	case ast.SubLinkType_ANY_SUBLINK, ast.SubLinkType_ALL_SUBLINK:
		if subquery.Kind = ir.SubqueryAny; node.SubLinkType == ast.SubLinkType_ALL_SUBLINK {
			subquery.Kind = ir.SubqueryAll
		}
		operator := "="
		if len(node.OperName) > 0 {
			operator = getOperatorName(s, node.OperName)
		}
		subquery.Condition = compareWithSource(s, operator, node.Testexpr, source)
	default:
		refuseFeature("a subquery of the kind %s", node.SubLinkType)
	}
	return subquery
}

// compareWithSource compares a value or a row constructor with the columns of source.
func compareWithSource(s *scope, operator string, left *ast.Node, source *ir.Source) ir.Expr {
	values := []ir.Expr{analyzeExpr(s, left)}
	if left.GetRowExpr() != nil {
		values = values[0].(*ir.Row).Values
	}
	if len(values) < len(source.Columns) {
		fail(sqlstate.SyntaxError, "subquery has too many columns")
	} else if len(values) > len(source.Columns) {
		fail(sqlstate.SyntaxError, "subquery has too few columns")
	}
	return compareRows(s, operator, values, listRefs(source))
}

func listRefs(source *ir.Source) []ir.Expr {
	references := make([]ir.Expr, len(source.Columns))
	for index := range references {
		references[index] = source.NewRef(index)
	}
	return references
}
