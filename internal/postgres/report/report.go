package report

import (
	"errors"
	"fmt"
	"time"

	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/optimize"
	"quorate/internal/postgres/vector"
	"quorate/internal/query"
)

// IsCandidate reports whether statement is a query of tables that has no effect, so that it can be started more than once.
func IsCandidate(statement *ir.Statement) bool {
	if statement.Query == nil || statement.IsCall {
		return false
	}
	hasTable, isExcluded := false, false
	ir.Walker{
		EntersSubqueries: true,
		VisitExpr: func(expression ir.Expr) bool {
			if call, isCall := expression.(*ir.Call); isCall {
				isExcluded = isExcluded || call.Function.Volatility == builtin.Volatile || call.Function.IsRoutine()
			}
			aggregate, _ := expression.(*ir.Aggregate)
			isExcluded = isExcluded || ir.IsDomainCast(expression) || aggregate != nil && aggregate.Function.IsRoutine()
			return !isExcluded
		},
		VisitSource: func(source *ir.Source) {
			if source.IsTable() {
				hasTable, isExcluded = true, isExcluded || !isStoredTable(source.Relation)
			}
		},
		VisitQuery: func(q *ir.Query) { isExcluded = isExcluded || q.Locks != nil },
		VisitWrite: func(*ir.Write) { isExcluded = true },
	}.WalkStatement(statement)
	return hasTable && !isExcluded
}

// Inputs holds what a plan depends on besides its statement.
type Inputs struct {
	Storage     vector.Storage
	Environment *builtin.Environment
	// Parameters holds stored forms.
	Parameters []query.Value
	// EvaluateLiteral returns the value of a literal of SQLite.
	EvaluateLiteral func(sql string) (query.Value, error)
}

// ErrUnsupported is wrapped by the error for a statement that has no plan.
var ErrUnsupported = errors.New("the report executor does not support")

// failure is the value with which the planner panics.
type failure struct{ err error }

// refuse names one construct.
func refuse(format string, arguments ...any) {
	panic(failure{fmt.Errorf("%w %s", ErrUnsupported, fmt.Sprintf(format, arguments...))})
}

func checkResult[T any](result T, err error) T {
	if err != nil {
		panic(failure{err})
	}
	return result
}

// Node describes an operator for EXPLAIN.
type Node struct {
	Description string
	Children    []*Node
}

// Plan is a query that is ready to run once. Close must follow its use.
type Plan struct {
	Root *Node
	// IsWorthwhile is false if SQLite is about as fast, because most of the work is the delivery of rows.
	IsWorthwhile bool
	// HeadStart is how long SQLite should try first, because it may have a way to read much less.
	HeadStart time.Duration

	execution *vector.Execution
	operator  vector.Operator
	columns   []*vector.Column
	// preparations compute the constants that depend on tables, in order.
	preparations []func() error
}

// NewPlan plans statement, which it changes. statement must be a candidate, and analyzed without literals.
func NewPlan(statement *ir.Statement, inputs Inputs) (plan *Plan, err error) {
	execution, err := vector.NewExecution(inputs.Storage, inputs.Environment)
	if err != nil {
		return nil, err
	}
	defer func() {
		if cause := recover(); cause != nil {
			execution.Close()
			failed, isFailure := cause.(failure)
			if !isFailure {
				failed.err = vector.NewPanicError(cause)
			}
			plan, err = nil, failed.err
		}
	}()
	optimize.FlattenSubqueries(statement)
	optimize.Rewrite(statement, func(ir.Expr) (query.Value, bool) { return query.Value{}, false })
	p := newPlanner(execution, inputs)
	p.decorrelate(statement)
	result, columns := p.planQuery(statement.Query, true)
	plan = &Plan{execution: execution, operator: result.operator, columns: columns, preparations: p.preparations}
	plan.IsWorthwhile, plan.HeadStart = p.cost.isWorthwhile(result), p.cost.getHeadStart(execution.CountWorkers())
	plan.Root = &Node{fmt.Sprintf("REPORT (workers=%d)", execution.CountWorkers()), append(p.scalarNodes, result.node)}
	return plan, nil
}

// Run computes all rows.
func (p *Plan) Run() (vector.Result, error) {
	for _, prepare := range p.preparations {
		if err := prepare(); err != nil {
			return vector.Result{}, err
		}
	}
	return p.execution.Run(p.operator, p.columns)
}

// Close releases the memory and the files of p and of its result.
func (p *Plan) Close() { p.execution.Close() }
