package report

import (
	"slices"

	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/types"
	"quorate/internal/postgres/vector"
	"quorate/internal/query"
)

// groupKey is an expression whose value a group has in column.
type groupKey struct {
	expression ir.Expr
	column     *vector.Column
}

func newConstant(t *types.Type, integer int64) *vector.Constant {
	return vector.NewConstant(t, query.NewInteger(integer))
}

func newNull(t *types.Type) *vector.Constant { return vector.NewConstant(t, query.Value{}) }

func (p *planner) compile(expression ir.Expr) vector.Expression {
	if substitute := p.substitutes[expression]; substitute != nil {
		return substitute
	}
	for _, key := range p.groupKeys {
		if ir.Equal(key.expression, expression) {
			return key.column
		}
	}
	p.countNode()
	t := expression.GetType().Type
	compiled := p.foldConstant(p.compileNode(expression, t), t)
	if !vector.HasFormOf(compiled, t) {
		refuse("a conversion to %s that keeps the stored value", t)
	}
	return compiled
}

// foldConstant computes an expression without columns once. One that fails stays, since no row may reach it.
func (p *planner) foldConstant(expression vector.Expression, t *types.Type) vector.Expression {
	if _, isConstant := expression.(*vector.Constant); isConstant || vector.ListColumns(nil, expression) != nil {
		return expression
	}
	if vector.Contains(expression, func(operand vector.Expression) bool { return p.deferred[operand] }) {
		return p.deferConstant(t, func() (query.Value, error) { return p.execution.Evaluate(expression) })
	}
	if value, err := p.execution.Evaluate(expression); err == nil {
		return vector.NewConstant(t, value)
	}
	return expression
}

// deferConstant returns a constant that gets its value when the plan runs.
func (p *planner) deferConstant(t *types.Type, compute func() (query.Value, error)) *vector.Constant {
	constant := newNull(t)
	p.deferred[constant], p.preparations = true, append(p.preparations, func() (err error) {
		constant.Value, err = compute()
		return err
	})
	return constant
}

// findValue returns the value of a compiled expression if that is known already.
func (p *planner) findValue(expression vector.Expression) (_ query.Value, isKnown bool) {
	if constant, isConstant := expression.(*vector.Constant); isConstant && !p.deferred[constant] {
		return constant.Value, true
	}
	return query.Value{}, false
}

// requireValue returns the value of expression, which the refusal calls name.
func (p *planner) requireValue(expression ir.Expr, name string) query.Value {
	if constant, isConstant := expression.(*ir.Const); isConstant && !constant.IsDeferred {
		return constant.Value
	}
	value, isKnown := p.findValue(p.compile(expression))
	if !isKnown {
		refuse("%s that is not a constant", name)
	}
	return value
}

func (p *planner) compileList(expressions []ir.Expr) []vector.Expression {
	compiled := make([]vector.Expression, len(expressions))
	for index, expression := range expressions {
		compiled[index] = p.compile(expression)
	}
	return compiled
}

func listTypes(expressions []ir.Expr) []*types.Type {
	list := make([]*types.Type, len(expressions))
	for index, expression := range expressions {
		list[index] = expression.GetType().Type.GetBase()
	}
	return list
}

func (p *planner) compileCall(function *builtin.Function, t *types.Type, arguments ...ir.Expr) vector.Expression {
	if function.Scalar == nil {
		refuse("the function %s", function.Name)
	}
	return vector.NewCall(function, t, p.compileList(arguments), listTypes(arguments))
}

func newIntegerNode(t *types.Type, integer int64) ir.Expr {
	return &ir.Const{Typed: ir.NewTyped(t), Value: query.NewInteger(integer)}
}

func (p *planner) compileNode(expression ir.Expr, t *types.Type) vector.Expression {
	switch node := expression.(type) {
	case *ir.ColumnRef:
		return p.compileColumn(node)
	case *ir.Const:
		if node.IsDeferred {
			return vector.NewConstant(t, checkResult(node.ParseText(&p.Environment.Context, node.Text)))
		}
		return vector.NewConstant(t, node.Value)
	case *ir.Parameter:
		return vector.NewConstant(t, p.Parameters[node.Number-1])
	case *ir.Keyword:
		return p.compile(node.Value)
	case *ir.Call:
		if node.PassesArray || node.Function.Name == "pg_typeof" || ir.IsJSONRecordFunction(node.Function) {
			refuse("this call of %s", node.Function.Name)
		}
		if comparison := p.compileComparison(node); comparison != nil {
			return comparison
		}
		return p.compileCall(node.Function, t, node.Arguments...)
	case *ir.Cast:
		return p.compileCast(node)
	case *ir.Logical:
		return p.compileLogical(node)
	case *ir.Test:
		return compileTest(p.compile(node.Operand), node.Predicate)
	case *ir.Distinct:
		return p.bindOperands(node.Equality.Arguments, func(operands []vector.Expression) vector.Expression {
			areNull := vector.NewAnd(vector.NewNullTest(operands[0]), vector.NewNullTest(operands[1]))
			return vector.NewNot(vector.NewCoalesce(types.Bool, p.compile(node.Equality), areNull))
		})
	case *ir.NullIf:
		return p.bindOperands(node.Equality.Arguments[:1], func(operands []vector.Expression) vector.Expression {
			if !vector.HasFormOf(operands[0], t) {
				refuse("NULLIF with a result of another type")
			}
			return vector.NewCase(t, p.compile(node.Equality), newNull(t), operands[0])
		})
	case *ir.Choice:
		if node.Kind == ir.Coalesce {
			return vector.NewCoalesce(t, p.compileList(node.Operands)...)
		}
		return p.compileCall(map[ir.ChoiceKind]*builtin.Function{ir.Greatest: builtin.Greatest, ir.Least: builtin.Least}[node.Kind], t, node.Operands...)
	case *ir.Case:
		return p.compileCase(node)
	case *ir.RowComparison:
		return p.compile(restateRowComparison(node.Pairs))
	case *ir.Quantified:
		return p.compileQuantified(node)
	case *ir.Subquery:
		if node.Kind != ir.SubqueryScalar || isCorrelated(node) {
			refuse("a subquery in this position")
		}
		return p.compileScalarQuery(node)
	}
	return p.compileContainer(expression, t)
}

// compileContainer compiles the expressions of arrays and records.
func (p *planner) compileContainer(expression ir.Expr, t *types.Type) vector.Expression {
	switch node := expression.(type) {
	case *ir.Array:
		if len(node.Elements) > 0 && !node.IsNested {
			return p.compileCall(builtin.MakeArray, t, node.Elements...)
		}
	case *ir.Row:
		if !slices.Contains(p.nullableSources, node.Source) {
			var arguments []ir.Expr
			for index, field := range node.ListFields() {
				arguments = append(arguments, &ir.Const{Typed: ir.NewTyped(types.Text), Value: query.NewText(field.Name)}, node.Values[index])
			}
			return p.compileCall(builtin.MakeNamedRecord, t, arguments...)
		}
	case *ir.Field:
		if node.Replacement == nil {
			return p.compileCall(builtin.GetField, t, node.Record, newIntegerNode(types.Int4, int64(node.Index)))
		}
	case *ir.Subscript:
		container, arguments := node.Array.GetType().Type.GetBase(), append([]ir.Expr{node.Array}, node.Upper...)
		if node.Replacement == nil && container == types.JSONB {
			return p.compileCall(builtin.GetJSONItem, t, arguments...)
		} else if node.Replacement == nil && node.Lower == nil && container != types.Name {
			return p.compileCall(builtin.GetElement, t, arguments...)
		}
	}
	refuse("this expression of the kind %T", expression)
	return nil
}

func (p *planner) compileCast(cast *ir.Cast) vector.Expression {
	switch cast.Method {
	case ir.CastFunction:
		return p.compileCall(cast.Function, cast.Type, cast.Operand)
	case ir.CastText:
		return p.compileCall(builtin.CastThroughText, cast.Type, cast.Operand, newIntegerNode(types.ObjectID, int64(cast.Type.OID)))
	case ir.CastElements:
		return p.compileCall(builtin.CastArray, cast.Type, cast.Operand, newIntegerNode(types.ObjectID, int64(cast.Type.GetBase().OID)))
	case ir.CastModifier:
		operand := &ir.Cast{Typed: cast.Typed, Operand: cast.Operand, Method: ir.CastRelabel}
		return p.compileCall(builtin.ApplyModifier, cast.Type, operand, newIntegerNode(types.Int4, int64(cast.Modifier)), ir.NewBoolean(cast.IsExplicit))
	case ir.CastDomain:
		refuse("a cast to a domain")
	}
	return p.compile(cast.Operand)
}

// compileLogical drops the constant operands, which leaves a condition of `$1 IS NULL OR condition` that an index can serve.
func (p *planner) compileLogical(node *ir.Logical) vector.Expression {
	if node.Operator == ir.Not {
		return vector.NewNot(p.compile(node.Operands[0]))
	}
	var operands []vector.Expression
	for _, operand := range node.Operands {
		compiled := p.compile(operand)
		if value, isKnown := p.findValue(compiled); !isKnown || value.Kind() == query.KindNull {
			operands = append(operands, compiled)
		} else if value.Integer() != 0 == (node.Operator == ir.Or) {
			return compiled
		}
	}
	switch {
	case len(operands) == 1:
		return operands[0]
	case node.Operator == ir.And:
		return vector.NewAnd(operands...)
	}
	return vector.NewOr(operands...)
}

func compileTest(operand vector.Expression, predicate ir.Predicate) (test vector.Expression) {
	switch predicate {
	case ir.IsTrue, ir.IsNotTrue:
		test = vector.NewCoalesce(types.Bool, operand, newConstant(types.Bool, 0))
	case ir.IsFalse, ir.IsNotFalse:
		test = vector.NewCoalesce(types.Bool, vector.NewNot(operand), newConstant(types.Bool, 0))
	default:
		test = vector.NewNullTest(operand)
	}
	if slices.Contains([]ir.Predicate{ir.IsNotNull, ir.IsNotUnknown, ir.IsNotTrue, ir.IsNotFalse}, predicate) {
		return vector.NewNot(test)
	}
	return test
}

// bindOperands evaluates each of operands once for the result of compileBody, in which they have substitutes.
func (p *planner) bindOperands(operands []ir.Expr, compileBody func(bound []vector.Expression) vector.Expression) vector.Expression {
	values, bound := p.compileList(operands), make([]vector.Expression, len(operands))
	for index, operand := range operands {
		former := p.substitutes[operand]
		defer func() { p.substitutes[operand] = former }()
		switch bound[index] = values[index]; values[index].(type) {
		case *vector.Column, *vector.Constant:
		default:
			bound[index] = p.execution.NewColumn(operand.GetType().Type)
		}
		p.substitutes[operand] = bound[index]
	}
	body := compileBody(bound)
	for index, value := range values {
		if bound[index] != value {
			body = vector.NewBinding(bound[index].(*vector.Column), value, body)
		}
	}
	return body
}

func (p *planner) compileCase(node *ir.Case) vector.Expression {
	compileBranches := func(bound []vector.Expression) vector.Expression {
		if bound != nil {
			p.substitutes[node.Placeholder] = bound[0]
		}
		var operands []vector.Expression
		for _, branch := range node.Branches {
			operands = append(operands, p.compile(branch.Condition), p.compile(branch.Result))
		}
		return vector.NewCase(node.Type, append(operands, p.compile(node.Else))...)
	}
	if node.Operand == nil {
		return compileBranches(nil)
	}
	return p.bindOperands([]ir.Expr{node.Operand}, compileBranches)
}
