package vector

import (
	"slices"
	"sync"

	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
)

// Expression computes a value for each row. It is safe for concurrent use.
type Expression interface {
	evaluate(b *batch) *vector
	getClass() class
	listOperands() []Expression
}

// node has the common fields of the expressions with operands.
type node struct {
	class    class
	operands []Expression
}

func (n *node) getClass() class { return n.class }

func (n *node) listOperands() []Expression { return n.operands }

func (c *Column) evaluate(b *batch) *vector { return b.getColumn(c) }

func (c *Column) getClass() class { return c.class }

func (*Column) listOperands() []Expression { return nil }

// ListColumns returns columns together with those that expressions read. It ignores an expression that is nil.
func ListColumns(columns []*Column, expressions ...Expression) []*Column {
	for _, expression := range expressions {
		if column, isColumn := expression.(*Column); isColumn {
			columns = addColumns(columns, column)
		} else if expression != nil {
			columns = ListColumns(columns, expression.listOperands()...)
		}
	}
	return columns
}

// Contains reports whether expression or any of its operands matches.
func Contains(expression Expression, matches func(Expression) bool) bool {
	operands := expression.listOperands()
	if bound, isBinding := expression.(*binding); isBinding {
		operands = bound.operands
	}
	return matches(expression) || slices.ContainsFunc(operands, func(operand Expression) bool { return Contains(operand, matches) })
}

// CanEvaluate reports whether the rows of input have all columns that expression reads.
func CanEvaluate(input Operator, expression Expression) bool {
	return !slices.ContainsFunc(ListColumns(nil, expression), func(column *Column) bool { return !input.hasColumn(column) })
}

// HasFormOf reports whether expression can stand where one of type t is expected.
func HasFormOf(expression Expression, t *types.Type) bool {
	return expression.getClass() == classifyType(t)
}

// Constant has one value for all rows.
type Constant struct {
	node
	// Value may be set at any time before the first evaluation.
	Value query.Value

	fill   sync.Once
	copies vector
}

// NewConstant returns a constant of type t.
func NewConstant(t *types.Type, value query.Value) *Constant {
	return &Constant{node: node{class: classifyType(t)}, Value: value}
}

func (c *Constant) evaluate(b *batch) *vector {
	if b.rowCount == 1 {
		return c.newVector(b.arena)
	}
	c.fill.Do(func() {
		one := c.newVector(b.arena)
		c.copies = vector{words: repeat(one.words), nulls: repeat(one.nulls), values: repeat(one.values), isDecimal: one.isDecimal}
		b.execution.memory.reserve(8*len(c.copies.words) + valueBytes*len(c.copies.values))
	})
	return c.copies.gather(b.arena, b.listRows())
}

func (c *Constant) newVector(a *arena) *vector {
	one := a.newValues(1)
	one.values[0] = c.Value
	return one.convertToWords(a, c.class)
}

func repeat[T any](one []T) []T {
	if one == nil {
		return nil
	}
	return slices.Repeat(one, maxRowCount)
}

// Evaluate computes an expression that reads no column. Its functions may use the session.
func (x *Execution) Evaluate(expression Expression) (value query.Value, err error) {
	w := x.workers[0]
	defer w.release(w.getMark())
	defer w.call.StartStatement(w.call.Environment)
	w.call.StartStatement(x.environment)
	err = catchFailure(func() {
		value = expression.evaluate(w.newBatch(1, nil)).getValue(w.arena, 0)
		value = replaceContent(value, slices.Clone(value.Bytes()))
	})
	return value, err
}

// call applies a function of package builtin to each row.
type call struct {
	node
	function      *builtin.Function
	argumentTypes []*types.Type
	// kernel, if set, computes the same from words, or returns nil.
	kernel kernel
}

// NewCall returns the call of a scalar function that is not volatile.
func NewCall(function *builtin.Function, result *types.Type, arguments []Expression, argumentTypes []*types.Type) Expression {
	return &call{node{classifyType(result), arguments}, function, argumentTypes, findKernel(function)}
}

func (c *call) evaluate(b *batch) *vector {
	arguments := b.vectorLists.allocate(len(c.operands))
	for index, operand := range c.operands {
		arguments[index] = operand.evaluate(b)
	}
	if c.kernel != nil {
		if result := c.kernel(b.arena, arguments); result != nil {
			return result
		}
	}
	result, values := b.newValues(b.rowCount), b.values.allocate(len(arguments))
	for row := range result.values {
		if row > 0 && c.repeatsArguments(arguments, row) {
			result.values[row] = result.values[row-1]
			continue
		}
		for index, argument := range arguments {
			values[index] = argument.getValue(b.arena, row)
		}
		b.call.Types = append(b.call.Types[:0], c.argumentTypes...) // A function may overwrite it.
		value, err := c.function.Evaluate(&b.call, values)
		requireSuccess(err)
		if result.values[row] = b.copyValue(value); row%rowsPerProgressCheck == rowsPerProgressCheck-1 {
			b.checkProgress()
		}
	}
	return result.convertToWords(b.arena, c.class)
}

// rowsPerProgressCheck lets a timeout end a batch of slow functions.
const rowsPerProgressCheck = 64

// repeatsArguments reports whether the words of the arguments that are not constant are those of the previous row.
func (c *call) repeatsArguments(arguments []*vector, row int) bool {
	for index, v := range arguments {
		if v.values == nil {
			if v.words[row] != v.words[row-1] || v.nulls != nil && v.nulls[row] != v.nulls[row-1] {
				return false
			}
		} else if _, isConstant := c.operands[index].(*Constant); !isConstant {
			return false
		}
	}
	return true
}

type not struct{ node }

// NewNot negates a Boolean.
func NewNot(operand Expression) Expression { return &not{node{classInteger, []Expression{operand}}} }

func (n *not) evaluate(b *batch) *vector {
	operand, result := n.operands[0].evaluate(b), b.newWords(b.rowCount, classInteger)
	for row, word := range operand.words {
		result.words[row] = convertBool(word == 0)
	}
	result.addNulls(b.arena, operand)
	return result
}

type nullTest struct{ node }

// NewNullTest returns operand IS NULL.
func NewNullTest(operand Expression) Expression {
	return &nullTest{node{classInteger, []Expression{operand}}}
}

func (n *nullTest) evaluate(b *batch) *vector {
	operand, result := n.operands[0].evaluate(b), b.newWords(b.rowCount, classInteger)
	for row := range result.words {
		result.words[row] = convertBool(operand.isNull(row))
	}
	return result
}

// logical evaluates an operand only for the rows that the earlier ones have not decided.
type logical struct {
	node
	// decisive is the value of an operand that is also the result.
	decisive int64
}

// NewAnd returns the conjunction of Booleans.
func NewAnd(operands ...Expression) Expression { return &logical{node{classInteger, operands}, 0} }

// NewOr returns the disjunction of Booleans.
func NewOr(operands ...Expression) Expression { return &logical{node{classInteger, operands}, 1} }

func (l *logical) evaluate(b *batch) *vector {
	result, rest, restRows := b.newWords(b.rowCount, classInteger), b, b.listRows()
	for row := range result.words {
		result.words[row] = l.decisive
	}
	isUnknown := b.flags.allocateZeros(b.rowCount)
	for _, operand := range l.operands {
		v := operand.evaluate(rest)
		undecided, count := b.rows.allocate(rest.rowCount), 0
		for index, word := range v.words {
			isNull := v.nulls != nil && v.nulls[index]
			if undecided[count] = int32(index); isNull {
				isUnknown[restRows[index]] = true
			}
			count += int(convertBool(word != l.decisive) | convertBool(isNull))
		}
		if rest, restRows = rest.selectRows(undecided[:count]), gatherElements(&b.rows, restRows, undecided[:count]); rest == nil {
			return result
		}
	}
	for _, row := range restRows {
		if result.words[row] = 1 - l.decisive; isUnknown[row] {
			result.setNull(b.arena, int(row))
		}
	}
	return result
}

// choice evaluates an operand only for the rows that need it.
type choice struct {
	node
	isCoalesce bool
}

// NewCase takes pairs of a condition and its result, and then the result for the other rows.
func NewCase(t *types.Type, operands ...Expression) Expression {
	return &choice{node: node{classifyType(t), operands}}
}

// NewCoalesce returns the first operand that is not NULL.
func NewCoalesce(t *types.Type, operands ...Expression) Expression {
	return &choice{node{classifyType(t), operands}, true}
}

func (c *choice) evaluate(b *batch) *vector {
	a, result := b.arena, b.newBlank(b.rowCount, c.class)
	rest, restRows, operands := b, b.listRows(), c.operands
	for len(operands) > 1 {
		first := operands[0].evaluate(rest)
		isChosen := first.words
		if c.isCoalesce {
			isChosen = a.words.allocate(rest.rowCount)
			for row := range isChosen {
				isChosen[row] = convertBool(!first.isNull(row))
			}
		} else {
			operands = operands[1:]
		}
		if chosen := a.listRowsWhere(isChosen, true); len(chosen) > 0 && c.isCoalesce {
			result.scatter(a, gatherElements(&a.rows, restRows, chosen), first.gather(a, chosen))
		} else if len(chosen) > 0 {
			result.scatter(a, gatherElements(&a.rows, restRows, chosen), operands[0].evaluate(rest.selectRows(chosen)))
		}
		others := a.listRowsWhere(isChosen, false)
		if rest, restRows, operands = rest.selectRows(others), gatherElements(&a.rows, restRows, others), operands[1:]; rest == nil {
			return result
		}
	}
	result.scatter(a, restRows, operands[0].evaluate(rest))
	return result
}

// binding evaluates its second operand with a column that has the value of the first.
type binding struct {
	node
	column *Column
}

// NewBinding returns body, in which column is value. It evaluates value once, however often body reads it.
func NewBinding(column *Column, value, body Expression) Expression {
	bound := &binding{node{body.getClass(), []Expression{value, body}}, column}
	for _, read := range ListColumns(nil, body) {
		if read != column {
			bound.operands = append(bound.operands, read)
		}
	}
	return bound
}

func (n *binding) listOperands() []Expression { return slices.Concat(n.operands[:1], n.operands[2:]) }

func (n *binding) evaluate(b *batch) *vector {
	b.columns[n.column.id] = n.operands[0].evaluate(b)
	return n.operands[1].evaluate(b)
}
