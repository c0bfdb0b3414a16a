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

// getOperatorName returns "schema.name" only if the schema selects other overloads than the search path.
func getOperatorName(s *scope, nodes []*ast.Node) string {
	schemaName, name := splitName(s, listStrings(nodes))
	if qualifiedName := schemaName + "." + name; schemaName != "" && !slices.Equal(listOperators(s, qualifiedName), listOperators(s, name)) {
		return qualifiedName
	}
	return name
}

// listOperators takes a result of getOperatorName.
func listOperators(s *scope, name string) (operators []*builtin.Operator) {
	schemaName := ""
	if index := strings.LastIndexByte(name, '.'); index >= 0 {
		schemaName, name = name[:index], name[index+1:]
	}
	if findSchemaOID(s, schemaName) == catalog.SystemSchemaOID {
		operators = slices.Clip(builtin.FindOperators(name))
	}
	for _, extension := range s.Scope.ResolveExtensions(schemaName) {
		operators = append(operators, builtin.FindOperators(extension.Name+"."+name)...)
	}
	return operators
}

// resolveOperator takes one operand type for a prefix operator, and two otherwise.
func resolveOperator(s *scope, name string, operands []*types.Type) *builtin.Operator {
	overloads := listOperators(s, name)
	var left *types.Type
	right := operands[len(operands)-1].GetBase()
	if len(operands) == 2 {
		if left = operands[0].GetBase(); left == types.Unknown {
			left = right
		} else if right == types.Unknown {
			right = left
		}
	}
	if index := slices.IndexFunc(overloads, func(o *builtin.Operator) bool { return o.Left == left && o.Right == right }); index >= 0 {
		return overloads[index]
	}
	var candidates []overload.Candidate[*builtin.Operator]
	for _, operator := range overloads {
		if (operator.Left == nil) == (left == nil) {
			candidates = append(candidates, overload.Candidate[*builtin.Operator]{Overload: operator, Parameters: operator.Function.ArgumentTypes})
		}
	}
	if candidates = overload.SelectCandidates(candidates, operands); len(candidates) == 1 {
		return candidates[0].Overload
	}
	signature := name + " " + operands[len(operands)-1].SQLName
	if left != nil {
		signature = operands[0].SQLName + " " + signature
	}
	if len(candidates) > 1 {
		failWith(query.NewSQLError(sqlstate.AmbiguousFunction, "operator is not unique: %s", signature).
			WithHint("Could not choose a best candidate operator. You might need to add explicit type casts."))
	}
	failWith(query.NewSQLError(sqlstate.UndefinedFunction, "operator does not exist: %s", signature).
		WithHint("No operator matches the given name and argument types. You might need to add explicit type casts."))
	return nil
}

func buildOperator(s *scope, name string, operands ...ir.Expr) *ir.Call {
	operator := resolveOperator(s, name, listTypes(operands))
	function := operator.Function
	// The function of an operator on an alias of oid or on varchar has the operator's parameter types.
	call := &ir.Call{Function: requireSupported(function), Operator: operator, Arguments: operands}
	call.Typed = applyParameters(s, function, function.ArgumentTypes, operands)
	return call
}

func analyzeOperation(s *scope, node *ast.A_Expr) ir.Expr {
	switch node.Kind {
	case ast.A_Expr_Kind_AEXPR_OP, ast.A_Expr_Kind_AEXPR_LIKE, ast.A_Expr_Kind_AEXPR_ILIKE, ast.A_Expr_Kind_AEXPR_SIMILAR:
		return analyzeOperator(s, getOperatorName(s, node.Name), node.Lexpr, node.Rexpr, node.Location)
	case ast.A_Expr_Kind_AEXPR_OP_ANY, ast.A_Expr_Kind_AEXPR_OP_ALL:
		left, array := analyzeExpr(s, node.Lexpr), analyzeExpr(s, node.Rexpr)
		s.location = node.Location
		return buildQuantified(s, getOperatorName(s, node.Name), left, array, node.Kind == ast.A_Expr_Kind_AEXPR_OP_ALL)
	case ast.A_Expr_Kind_AEXPR_DISTINCT:
		return analyzeDistinct(s, node)
	case ast.A_Expr_Kind_AEXPR_NOT_DISTINCT:
		return ir.NewLogical(ir.Not, analyzeDistinct(s, node))
	case ast.A_Expr_Kind_AEXPR_NULLIF:
		equality := buildOperator(s, "=", analyzeExpr(s, node.Lexpr), analyzeExpr(s, node.Rexpr))
		return &ir.NullIf{Typed: equality.Arguments[0].GetType(), Equality: equality}
	case ast.A_Expr_Kind_AEXPR_IN:
		return analyzeIn(s, node)
	case ast.A_Expr_Kind_AEXPR_BETWEEN, ast.A_Expr_Kind_AEXPR_NOT_BETWEEN, ast.A_Expr_Kind_AEXPR_BETWEEN_SYM, ast.A_Expr_Kind_AEXPR_NOT_BETWEEN_SYM:
		return analyzeBetween(s, node)
	}
	refuseFeature("an operation of the kind %s", node.Kind)
	return nil
}

func analyzeOperator(s *scope, name string, leftNode, rightNode *ast.Node, location int32) ir.Expr {
	if leftNode == nil {
		operand := analyzeExpr(s, rightNode)
		s.location = location
		return buildOperator(s, name, operand)
	}
	if link := rightNode.GetSubLink(); leftNode.GetRowExpr() != nil && link.GetSubLinkType() == ast.SubLinkType_EXPR_SUBLINK {
		return compareWithSubqueryRow(s, name, leftNode, link)
	}
	left, right := analyzeExpr(s, leftNode), analyzeExpr(s, rightNode)
	if s.location = location; leftNode.GetRowExpr() != nil && rightNode.GetRowExpr() != nil {
		return compareRows(s, name, left.(*ir.Row).Values, right.(*ir.Row).Values)
	}
	return buildOperator(s, name, left, right)
}

// compareWithSubqueryRow turns (a, b) < (SELECT ...) into (SELECT (a, b) < (columns) FROM (SELECT ...)).
func compareWithSubqueryRow(s *scope, operator string, left *ast.Node, link *ast.SubLink) ir.Expr {
	if s.clause.forbidsSubqueries {
		fail(sqlstate.FeatureNotSupported, "cannot use subquery in %s", s.clause.name)
	}
	source := newQuerySource(analyzeQuery(s, link.Subselect.GetSelectStmt()))
	comparison := compareWithSource(s, operator, left, source)
	if ir.Contains(comparison, func(e ir.Expr) bool { return ir.IsGroupAggregate(e) || ir.IsWindowCall(e) || ir.IsSetFunction(e) }) {
		refuseFeature("comparing a row of aggregates with a subquery")
	}
	return newScalarSubquery(projectSource(source, []ir.Expr{comparison}))
}

func newScalarSubquery(q *ir.Query) ir.Expr {
	return &ir.Subquery{Typed: q.Columns[0].Typed, Kind: ir.SubqueryScalar, Source: newQuerySource(q)}
}

func checkRowLengths(left, right []ir.Expr) {
	if len(left) != len(right) {
		fail(sqlstate.SyntaxError, "unequal number of entries in row expressions")
	}
}

func compareRows(s *scope, operator string, left, right []ir.Expr) ir.Expr {
	if checkRowLengths(left, right); len(left) == 0 {
		fail(sqlstate.FeatureNotSupported, "cannot compare rows of zero length")
	}
	pairs, terms := make([]*ir.Call, len(left)), make([]ir.Expr, len(left))
	for index := range left {
		if pairs[index] = buildOperator(s, operator, left[index], right[index]); pairs[index].Type != types.Bool {
			fail(sqlstate.DatatypeMismatch, "row comparison operator must yield type boolean, not type %s", pairs[index].Type)
		}
		terms[index] = pairs[index]
	}
	switch {
	case operator == "=" || len(terms) == 1:
		return ir.NewLogical(ir.And, terms...)
	case operator == "<>":
		return ir.NewLogical(ir.Or, terms...)
	case !slices.Contains([]string{"<", "<=", ">", ">="}, operator):
		fail(sqlstate.FeatureNotSupported, "could not determine interpretation of row comparison operator %s", operator)
	}
	return &ir.RowComparison{Typed: ir.NewTyped(types.Bool), Pairs: pairs}
}

func analyzeDistinct(s *scope, node *ast.A_Expr) ir.Expr {
	switch {
	case node.Rexpr.GetAConst().GetIsnull():
		return newTest(analyzeExpr(s, node.Lexpr), ir.IsNotNull)
	case node.Lexpr.GetAConst().GetIsnull():
		return newTest(analyzeExpr(s, node.Rexpr), ir.IsNotNull)
	}
	left, right := []ir.Expr{analyzeExpr(s, node.Lexpr)}, []ir.Expr{analyzeExpr(s, node.Rexpr)}
	if s.location = node.Location; node.Lexpr.GetRowExpr() != nil && node.Rexpr.GetRowExpr() != nil {
		left, right = left[0].(*ir.Row).Values, right[0].(*ir.Row).Values
		checkRowLengths(left, right)
	}
	terms := make([]ir.Expr, len(left))
	for index := range left {
		terms[index] = &ir.Distinct{Typed: ir.NewTyped(types.Bool), Equality: buildOperator(s, "=", left[index], right[index])}
	}
	return ir.NewLogical(ir.Or, terms...)
}

func analyzeBetween(s *scope, node *ast.A_Expr) ir.Expr {
	operators, inner, outer := [2]string{">=", "<="}, ir.And, ir.Or
	if node.Kind == ast.A_Expr_Kind_AEXPR_NOT_BETWEEN || node.Kind == ast.A_Expr_Kind_AEXPR_NOT_BETWEEN_SYM {
		operators, inner, outer = [2]string{"<", ">"}, ir.Or, ir.And
	}
	analyzeRange := func(lower, upper *ast.Node) ir.Expr {
		return ir.NewLogical(inner, analyzeOperator(s, operators[0], node.Lexpr, lower, node.Location), analyzeOperator(s, operators[1], node.Lexpr, upper, node.Location))
	}
	bounds := node.Rexpr.GetList().Items
	if node.Kind == ast.A_Expr_Kind_AEXPR_BETWEEN || node.Kind == ast.A_Expr_Kind_AEXPR_NOT_BETWEEN {
		return analyzeRange(bounds[0], bounds[1])
	}
	return ir.NewLogical(outer, analyzeRange(bounds[0], bounds[1]), analyzeRange(bounds[1], bounds[0]))
}

// analyzeIn compares the items that read no column of this level as one array, if they have a common type, and the
// others one by one.
func analyzeIn(s *scope, node *ast.A_Expr) ir.Expr {
	operator, combiner := getOperatorName(s, node.Name), ir.Or
	if operator == "<>" {
		combiner = ir.And
	}
	left, nodes := analyzeExpr(s, node.Lexpr), node.Rexpr.GetList().Items
	items := analyzeList(s, nodes)
	isUsed := false
	takeLeft := func() ir.Expr { // A coercion may change an untyped operand in place, so each use needs its own.
		if isUsed {
			return analyzeExpr(s, node.Lexpr)
		}
		isUsed = true
		return left
	}
	readsColumn := func(item ir.Expr) bool {
		_, isConstant := item.(*ir.Const)
		return !isConstant && ir.GetUsage(item).References(s.sources...)
	}
	var terms []ir.Expr
	s.location = node.Location
	if elements := slices.DeleteFunc(slices.Clone(items), readsColumn); len(elements) > 1 {
		common := overload.FindCoercibleType(append([]*types.Type{left.GetType().Type}, listTypes(elements)...))
		if common != nil && common != types.Record && common.Array != nil {
			for index, element := range elements {
				elements[index] = coerceImplicitly(s, element, common, "IN")
			}
			terms = append(terms, buildQuantified(s, operator, takeLeft(), &ir.Array{Typed: ir.NewTyped(common.Array), Elements: elements}, combiner == ir.And))
		}
	}
	hasArray := len(terms) > 0
	for index, item := range items {
		if node.Lexpr.GetRowExpr() != nil && nodes[index].GetRowExpr() != nil {
			terms = append(terms, compareRows(s, operator, takeLeft().(*ir.Row).Values, item.(*ir.Row).Values))
		} else if !hasArray || readsColumn(item) {
			terms = append(terms, buildOperator(s, operator, takeLeft(), item))
		}
	}
	return ir.NewLogical(combiner, terms...)
}

func buildQuantified(s *scope, operator string, left, array ir.Expr, isAll bool) ir.Expr {
	elementType := array.GetType().Type.GetBase()
	if elementType != types.Unknown {
		if elementType = elementType.Element; elementType == nil {
			fail(sqlstate.WrongObjectType, "op ANY/ALL (array) requires array on right side")
		}
	}
	// The call is resolved with a null in the place of the element, and the array is then converted as that null was.
	comparison := buildOperator(s, operator, left, newNull(ir.NewTyped(elementType)))
	if comparison.Type != types.Bool {
		fail(sqlstate.WrongObjectType, "op ANY/ALL (array) requires operator to yield boolean")
	}
	placeholder := &ir.Placeholder{Typed: ir.NewTyped(comparison.Arguments[1].GetType().Type)}
	comparison.Arguments[1] = placeholder
	if placeholder.Type.OID != elementType.OID {
		array = coerceImplicitly(s, array, requireValue(overload.GetArrayType(placeholder.Type)), "ANY")
	}
	return &ir.Quantified{Typed: ir.NewTyped(types.Bool), Comparison: comparison, Placeholder: placeholder, Array: array, IsAll: isAll}
}
