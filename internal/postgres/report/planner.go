package report

import (
	"fmt"
	"math"
	"slices"

	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/types"
	"quorate/internal/postgres/vector"
)

// The planner's work grows faster than a statement, so it refuses one with more nodes or sources in one query.
const maxNodeCount, maxSourceCount = 4000, 32

// planner is the state of NewPlan.
type planner struct {
	Inputs
	execution *vector.Execution
	nodeCount int
	cost      costSummary

	tables tableCatalog
	// columns has the columns of each source that is planned, which for a table are nil until they are read.
	columns map[*ir.Source][]*vector.Column
	scans   map[*ir.Source]*tableScan
	// origins has the columns that pass on those of a table, which an outer join may have made NULL.
	origins map[*vector.Column]*storedColumn
	// nullableSources holds those for which an outer join can supply nulls.
	nullableSources []*ir.Source
	sharedTables    map[*ir.CommonTable]*sharedTable
	// orders has the order of each sorted query.
	orders map[*ir.Query][]vector.SortKey

	// substitutes has the values of the aggregates, subqueries and placeholders that an operator has computed.
	substitutes map[ir.Expr]vector.Expression
	// groupKeys holds the keys of the groups that the current expressions read.
	groupKeys []groupKey

	// deferred holds the constants that preparations compute.
	deferred     map[vector.Expression]bool
	preparations []func() error
	scalarNodes  []*Node
}

func newPlanner(execution *vector.Execution, inputs Inputs) *planner {
	return &planner{
		Inputs: inputs, execution: execution, columns: map[*ir.Source][]*vector.Column{}, scans: map[*ir.Source]*tableScan{},
		origins: map[*vector.Column]*storedColumn{}, sharedTables: map[*ir.CommonTable]*sharedTable{}, orders: map[*ir.Query][]vector.SortKey{},
		substitutes: map[ir.Expr]vector.Expression{}, deferred: map[vector.Expression]bool{},
	}
}

func (p *planner) countNode() {
	if p.nodeCount++; p.nodeCount > maxNodeCount {
		refuse("a statement of more than %d expressions and queries", maxNodeCount)
	}
}

// relation is a planned part of a query.
type relation struct {
	operator vector.Operator
	node     *Node
	// sources holds those of the current query whose columns the rows have.
	sources []*ir.Source
	// The counts are estimates. aggregatedCount is that of the input of an aggregate that produces the rows, or 0.
	rowCount, aggregatedCount float64
	// unlimitedCount is the estimate without the last LIMIT, or 0.
	unlimitedCount float64
	// hasMovedRows says that a join or a window has changed the order of the source's rows.
	hasMovedRows bool
}

func newNode(description string, rowCount float64, children ...*Node) *Node {
	return &Node{fmt.Sprintf("%s (rows=%.0f)", description, math.Ceil(rowCount)), children}
}

// addOperator returns r under operator, which EXPLAIN shows.
func (r relation) addOperator(operator vector.Operator, description string, rowCount float64) relation {
	r.operator, r.rowCount, r.node = operator, rowCount, newNode(description, rowCount, r.node)
	return r
}

func (r relation) addFilter(conditions []vector.Expression, selectivity float64) relation {
	return r.addOperator(&vector.Filter{Input: r.operator, Conditions: conditions}, "FILTER", r.rowCount*selectivity)
}

// hasSources reports whether r has all of sources.
func (r relation) hasSources(sources []*ir.Source) bool {
	return !slices.ContainsFunc(sources, func(source *ir.Source) bool { return !slices.Contains(r.sources, source) })
}

// compileFor compiles an expression whose subqueries r has joined.
func (p *planner) compileFor(r relation, expression ir.Expr) vector.Expression {
	compiled := p.compile(expression)
	if !vector.CanEvaluate(r.operator, compiled) {
		refuse("this reference to an outer query")
	}
	return compiled
}

// addColumn returns a column of type t with value, and adds it to r unless value is such a column.
func (p *planner) addColumn(r *relation, value vector.Expression, t *types.Type) *vector.Column {
	if column, isColumn := value.(*vector.Column); isColumn && column.Type.Collation == t.GetBase().Collation {
		return column
	}
	column := p.execution.NewColumn(t)
	r.operator = &vector.Project{Input: r.operator, Columns: []*vector.Column{column}, Values: []vector.Expression{value}}
	return column
}

// project returns a column of r with the value of expression.
func (p *planner) project(r *relation, expression ir.Expr) *vector.Column {
	p.joinSubqueries(r, expression)
	return p.addColumn(r, p.compileFor(*r, expression), expression.GetType().Type)
}

// projectKey is project for a column by which rows are compared.
func (p *planner) projectKey(r *relation, expression ir.Expr) *vector.Column {
	return requireKey(p.project(r, expression))
}

func requireKey(column *vector.Column) *vector.Column {
	if !vector.IsKeyType(column.Type) {
		refuse("a key of type %s", column.Type)
	}
	return column
}

func (p *planner) projectSortKeys(r *relation, keys []ir.SortKey) (projected []vector.SortKey) {
	for _, key := range keys {
		projected = append(projected, vector.SortKey{Column: p.projectKey(r, key.Expr), IsDescending: key.IsDescending, HasNullsFirst: key.HasNullsFirst})
	}
	return projected
}

func (p *planner) newColumns(columns []ir.Column) []*vector.Column {
	created := make([]*vector.Column, len(columns))
	for index, column := range columns {
		created[index] = p.execution.NewColumn(column.Type)
	}
	return created
}

func convertToExpressions(columns []*vector.Column) []vector.Expression {
	expressions := make([]vector.Expression, len(columns))
	for index, column := range columns {
		expressions[index] = column
	}
	return expressions
}
