package lower

import (
	"slices"

	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/scan"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// Inputs holds what one execution of a plan binds.
type Inputs struct {
	Context *types.Context
	// Environment, if set, has that Context.
	Environment *builtin.Environment
	// Parameters is the result of Plan.AppendParameters.
	Parameters []query.Value
	// Literals holds the literals of the statement's text.
	Literals []scan.Literal
	// Buffers holds the rows of the earlier steps with OutputBuffer, by the index of the step.
	Buffers [][]byte
	// Row is the input of a row plan, and of RowWrite.FindConflict.
	Row []query.Value
}

// AppendParameters appends the stored forms of a client's parameters to converted. A text is in the text format of its
// type, and a blob in the binary format. A number stands for its decimal text.
func (p *Plan) AppendParameters(converted []query.Value, context *types.Context, parameters []query.Value) ([]query.Value, error) {
	if len(parameters) != len(p.ParameterTypes) {
		return nil, query.NewSQLError(sqlstate.ProtocolViolation, "the request supplies %d parameters, but the statement requires %d", len(parameters), len(p.ParameterTypes))
	}
	for index, parameter := range parameters {
		var err error
		switch parameterType := p.ParameterTypes[index]; parameter.Kind() {
		case query.KindText:
			parameter, err = parameterType.ParseText(context, parameter.Bytes())
		case query.KindBlob:
			parameter, err = parameterType.ParseBinary(context, parameter.Bytes())
		case query.KindInteger:
			parameter, err = convertNumber(context, parameter, types.Int8, parameterType)
		case query.KindReal:
			parameter, err = convertNumber(context, parameter, types.Float8, parameterType)
		}
		if err != nil {
			return nil, err
		}
		converted = append(converted, parameter)
	}
	return converted, nil
}

func convertNumber(context *types.Context, number query.Value, source, target *types.Type) (query.Value, error) {
	if source == target || source == types.Int8 && integerChecks[target] != nil && target.FitsInteger(number.Integer()) {
		return number, nil
	}
	text, err := source.AppendText(context, nil, number)
	if err != nil {
		return number, err
	}
	return target.ParseText(context, text)
}

// Bind appends the values of the step's parameters to values.
func (s *Step) Bind(values []query.Value, inputs *Inputs) ([]query.Value, error) {
	return appendValues(values, s.bindings, inputs)
}

func appendValues(values []query.Value, bindings []binding, inputs *Inputs) ([]query.Value, error) {
	for _, compute := range bindings {
		value, err := compute(inputs)
		if err != nil {
			return values, err
		}
		values = append(values, value)
	}
	return values, nil
}

// binding computes one value before a step runs.
type binding func(*Inputs) (query.Value, error)

func bindValue(value query.Value) binding {
	return func(*Inputs) (query.Value, error) { return value, nil }
}

// isBindable reports whether compileBinding accepts expression: constants and parameters, with casts and in arrays.
func isBindable(expression ir.Expr) bool {
	switch expression := expression.(type) {
	case *ir.Const, *ir.Parameter:
		return true
	case *ir.Cast:
		return expression.Method != ir.CastText && expression.Method != ir.CastElements && expression.Method != ir.CastDomain &&
			!expression.Type.IsObjectReference() && isBindable(expression.Operand)
	case *ir.Array:
		return len(expression.Elements) > 0 && !expression.IsNested && areBindable(expression.Elements)
	}
	return false
}

func areBindable(expressions []ir.Expr) bool {
	return !slices.ContainsFunc(expressions, func(expression ir.Expr) bool { return !isBindable(expression) })
}

// isVariable reports whether the value of constant can differ between executions.
func isVariable(constant *ir.Const) bool {
	return constant.IsDeferred || constant.Literal != nil && !constant.Literal.IsPinned
}

func compileBinding(p *planner, expression ir.Expr) binding {
	switch expression := expression.(type) {
	case *ir.Parameter:
		index := expression.Number - 1
		return func(inputs *Inputs) (query.Value, error) { return inputs.Parameters[index], nil }
	case *ir.Cast:
		return bindCast(expression, compileBinding(p, expression.Operand))
	case *ir.Array:
		return bindCall(builtin.MakeArray, compileBindings(p, expression.Elements), listTypes(expression.Elements))
	}
	constant := expression.(*ir.Const)
	switch {
	case !isVariable(constant):
		return bindValue(constant.Value)
	case constant.Literal == nil:
		return func(inputs *Inputs) (query.Value, error) { return constant.ParseText(inputs.Context, constant.Text) }
	}
	index, sign, valueType, modifier := constant.Literal.Index, "", constant.Type, constant.Modifier
	if p != nil {
		p.isLiteralBound[index] = true
	}
	if constant.IsNegated {
		sign = "-"
	}
	compiledText, compiledValue, isDeferred := constant.Text[len(sign):], constant.Value, constant.IsDeferred
	return func(inputs *Inputs) (query.Value, error) {
		text := inputs.Literals[index].Text
		if text == compiledText && !isDeferred {
			return compiledValue, nil
		}
		return valueType.ParseTextWithModifier(inputs.Context, append(append(make([]byte, 0, len(sign)+len(text)), sign...), text...), modifier)
	}
}

func bindCast(cast *ir.Cast, operand binding) binding {
	if cast.Method == ir.CastFunction && integerChecks[cast.Operand.GetType().Type] != nil && integerChecks[cast.Type] != nil {
		target, convert := cast.Type, bindCall(cast.Function, []binding{operand}, listTypes([]ir.Expr{cast.Operand}))
		return func(inputs *Inputs) (query.Value, error) { // It avoids the allocations of a call.
			if value, err := operand(inputs); err != nil || target.FitsInteger(value.Integer()) {
				return value, err
			}
			return convert(inputs)
		}
	}
	if cast.Method == ir.CastFunction {
		return bindCall(cast.Function, []binding{operand}, listTypes([]ir.Expr{cast.Operand}))
	}
	if cast.Method == ir.CastRelabel {
		return operand
	}
	valueType, modifier, isExplicit := cast.Type, cast.Modifier, cast.IsExplicit
	return func(inputs *Inputs) (query.Value, error) {
		value, err := operand(inputs)
		if err != nil || value.Kind() == query.KindNull {
			return value, err
		}
		return valueType.ApplyModifier(value, modifier, isExplicit)
	}
}

func compileBindings(p *planner, expressions []ir.Expr) []binding {
	bindings := make([]binding, len(expressions))
	for index, expression := range expressions {
		bindings[index] = compileBinding(p, expression)
	}
	return bindings
}

func bindCall(function *builtin.Function, operands []binding, argumentTypes []*types.Type) binding {
	return func(inputs *Inputs) (query.Value, error) {
		values, err := appendValues(make([]query.Value, 0, len(operands)), operands, inputs)
		if err != nil {
			return query.Value{}, err
		}
		environment := inputs.Environment
		if environment == nil {
			environment = &builtin.Environment{Context: *inputs.Context}
		}
		// The result may alias the buffer of the Call, so each evaluation has its own.
		return function.Evaluate(&builtin.Call{Environment: environment, Types: argumentTypes}, values)
	}
}

// bindRows packs values, of which each columnCount form a row.
func bindRows(p *planner, values []ir.Expr, columnCount int) binding {
	operands := compileBindings(p, values)
	return func(inputs *Inputs) (_ query.Value, err error) {
		var packed []byte
		row := make([]query.Value, 0, columnCount)
		for bindings := range slices.Chunk(operands, columnCount) {
			if row, err = appendValues(row[:0], bindings, inputs); err != nil {
				return query.Value{}, err
			}
			packed = types.AppendRow(packed, row)
		}
		return query.NewBlob(packed), nil
	}
}

// bindChecked passes the value of operand through check.
func bindChecked(operand binding, check func(query.Value) (query.Value, error)) binding {
	return func(inputs *Inputs) (query.Value, error) {
		value, err := operand(inputs)
		if err != nil {
			return value, err
		}
		return check(value)
	}
}

func bindBuffer(step int) binding {
	return func(inputs *Inputs) (query.Value, error) {
		if err := types.CheckSize(len(inputs.Buffers[step])); err != nil {
			return query.Value{}, err
		}
		return query.NewBlob(inputs.Buffers[step]), nil
	}
}
