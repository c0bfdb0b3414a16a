package lower

import (
	"slices"
	"strconv"
	"strings"

	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/joinplan"
	"quorate/internal/postgres/optimize"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// LowerStatement compiles statement, which it also changes.
func LowerStatement(statement *ir.Statement) (*Plan, error) {
	return lowerVariant(statement, nil, decisions{})
}

// lowerVariant takes the values of the guards, or nil for a plan that suits any.
func lowerVariant(statement *ir.Statement, guardValues []query.Value, decided decisions) (*Plan, error) {
	return catchFailure(func() *Plan {
		plan := &Plan{Verb: "SELECT", ReturnsRows: true, Columns: statement.GetColumns(), ParameterTypes: statement.ParameterTypes}
		optimize.FlattenSubqueries(statement)
		optimize.Rewrite(statement, plan.newOracle(guardValues))
		optimize.CorrelateGroupedJoins(statement)
		optimize.SimplifyKeys(statement)
		p := &planner{plan: plan, statement: statement, isLiteralBound: make([]bool, len(statement.Literals))}
		if planChoices(p, decided); statement.Write != nil {
			write := statement.Write
			plan.Verb, plan.ReturnsRows = string(write.Verb), write.Returning != nil
			addSharedTables(p, write.With)
			lowerPulledTables(p, write, func(w ir.Walker) { w.WalkWrite(omitWith(write)) })
			lowerMainWrite(p, addChecks(write))
		} else {
			body := *statement.Query
			addSharedTables(p, body.With)
			body.With = nil
			lowerPulledTables(p, nil, func(w ir.Walker) { w.WalkQuery(&body) })
			if !statement.IsCall {
				loopOverWritingCalls(p, statement.Query)
			}
			hoistCalls(p, statement.Query)
			if r := p.newRenderer(); statement.IsCall {
				plan.Verb, plan.ReturnsRows, plan.Columns = "CALL", false, nil
			} else {
				r.addStep(renderQuery(r, statement.Query, queryOptions{isOutermost: true}), OutputResult, false)
			}
		}
		if lowerUnreadWrites(p); plan.choices != nil || plan.guards != nil {
			plan.variants = &variantCache{plans: map[variantKey]*Plan{}}
		}
		for index, literal := range statement.Literals {
			if literal.IsPinned || !p.isLiteralBound[index] {
				plan.PinnedLiterals = append(plan.PinnedLiterals, index)
			}
		}
		return plan
	})
}

// LowerSchemaExpression returns the SQL of an expression over at most one table, without subqueries. It names columns
// without a qualifier and has no parameters, so it is valid in SQLite's schema.
func LowerSchemaExpression(expression ir.Expr) (string, error) {
	return catchFailure(func() string { return renderExpr(newSchemaRenderer(), expression) })
}

// LowerSchemaPredicate is LowerSchemaExpression for the predicate of an index. It has the form that queries use.
func LowerSchemaPredicate(predicate ir.Expr) (string, error) {
	return catchFailure(func() string { return renderFilterTerm(newSchemaRenderer(), predicate) })
}

// failure is the value with which the lowering panics.
type failure struct{ err error }

// refuseFeature fails with SQLSTATE 0A000. The formatted text names one feature.
func refuseFeature(format string, arguments ...any) {
	panic(failure{query.NewSQLError(sqlstate.FeatureNotSupported, format+" is not supported", arguments...)})
}

func catchFailure[T any](lower func() T) (result T, err error) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case failure:
			err = cause.err
		default:
			panic(cause)
		}
	}()
	return lower(), nil
}

// planner is the state that the steps of a statement share.
type planner struct {
	plan           *Plan
	statement      *ir.Statement
	aliasCount     int
	renderedBytes  int
	copies         copyLimit
	isLiteralBound []bool
	// sharedTables holds the common tables of the outermost WITH, which any step may read.
	sharedTables map[*ir.CommonTable]*sharedTable
	// pendingWrites holds those that write and have no steps yet.
	pendingWrites []*ir.CommonTable
	// postponedDeletions have found their rows, and delete them in the last steps.
	postponedDeletions []*stagedWrite
	keyWrites          []keyWrite
	// heldTriggers holds the AFTER triggers of the writes in WITH whose rows the next write reads.
	heldTriggers []*StatementTriggers
	// bufferedRows holds the results of the queries that have steps of their own.
	bufferedRows map[*ir.Query]*buffer
	// calledWriters holds the volatile routines that the steps so far call between statements of SQLite.
	calledWriters []*catalog.Routine
	hoistedCalls  map[*ir.Call]buffer
	hints         joinplan.Hints
	// changes lists what the steps so far have done to each table.
	changes map[catalog.OID][]tableChange
	// columnUse is nil until getColumnUse needs it.
	columnUse map[*ir.Source]*columnUse
}

func (p *planner) setBufferedRows(q *ir.Query, rows buffer) {
	if p.bufferedRows == nil {
		p.bufferedRows = map[*ir.Query]*buffer{}
	}
	p.bufferedRows[q] = &rows
}

func (p *planner) newAlias() string {
	p.aliasCount++
	return "t" + strconv.Itoa(p.aliasCount)
}

// columnUse tells what a statement reads of a source.
type columnUse struct {
	isRead []bool
	// needsMarker says that an expression must tell a row of nulls from one that an outer join supplies.
	needsMarker bool
}

func (p *planner) getColumnUse(source *ir.Source) *columnUse {
	addUse := func(source *ir.Source) *columnUse {
		if p.columnUse[source] == nil {
			p.columnUse[source] = &columnUse{isRead: make([]bool, len(source.Columns))}
		}
		return p.columnUse[source]
	}
	if p.columnUse == nil {
		p.columnUse = map[*ir.Source]*columnUse{}
		ir.Walker{EntersSubqueries: true, VisitExpr: func(expression ir.Expr) bool {
			if reference, isReference := expression.(*ir.ColumnRef); isReference {
				use := addUse(reference.Source)
				use.isRead[reference.Index] = true
				use.needsMarker = use.needsMarker || reference.Source.Columns[reference.Index].Number == ir.TableOIDNumber
			} else if row, isRow := expression.(*ir.Row); isRow && row.Source != nil {
				addUse(row.Source).needsMarker = true
			}
			return true
		}}.WalkStatement(p.statement)
	}
	return addUse(source)
}

// renderer is the state of one step.
type renderer struct {
	*planner
	// isSchema selects the form of LowerSchemaExpression.
	isSchema bool
	bindings []binding
	// bindingNames holds the names of the bindings that have a key.
	bindingNames map[any]string
	placements   map[*ir.Source]*placement
	// substitutes holds the SQL of the expressions that an inner SELECT has computed, and undoLog their former entries.
	substitutes map[ir.Expr]string
	undoLog     []substitution
	tableNames  map[*ir.CommonTable]string
	// workingTables holds the packed rows of the previous iteration, while renderIterations renders a recursive term.
	workingTables map[*ir.CommonTable]string
	// definitions holds the shared tables that the step reads, each after those that it reads itself.
	definitions []string
}

type substitution struct {
	expression ir.Expr
	sql        string
}

func (p *planner) newRenderer() *renderer {
	return &renderer{planner: p, bindingNames: map[any]string{}, placements: map[*ir.Source]*placement{},
		substitutes: map[ir.Expr]string{}, tableNames: map[*ir.CommonTable]string{}}
}

func newSchemaRenderer() *renderer {
	r := (&planner{plan: &Plan{}}).newRenderer()
	r.isSchema = true
	return r
}

func (r *renderer) setSubstitute(expression ir.Expr, sql string) {
	r.undoLog = append(r.undoLog, substitution{expression, r.substitutes[expression]})
	r.substitutes[expression] = sql
}

// restoreSubstitutes undoes the calls of setSubstitute since undoLog had the given length.
func (r *renderer) restoreSubstitutes(length int) {
	for _, former := range slices.Backward(r.undoLog[length:]) {
		r.substitutes[former.expression] = former.sql
	}
	r.undoLog = r.undoLog[:length]
}

// addBinding returns the name of a parameter. Calls with the same key, unless it is nil, return the same name.
func (r *renderer) addBinding(key any, b binding) string {
	const maxBindingCount = 32766 // SQLite's limit.
	name := r.bindingNames[key]
	if name == "" {
		if r.bindings = append(r.bindings, b); len(r.bindings) > maxBindingCount {
			panic(failure{query.NewSQLError(sqlstate.ProgramLimitExceeded, "statement has more than %d constants and parameters outside of lists", maxBindingCount)})
		}
		if name = "?" + strconv.Itoa(len(r.bindings)); key != nil {
			r.bindingNames[key] = name
		}
	}
	return name
}

func (r *renderer) newStep(sql string, output Output, countsRows bool) Step {
	if r.definitions != nil {
		sql = "WITH " + joinList(r.definitions) + " " + sql
	}
	return Step{SQL: sql, Output: output, CountsRows: countsRows, bindings: r.bindings}
}

// addStep completes the step, and returns its index.
func (r *renderer) addStep(sql string, output Output, countsRows bool) int {
	r.plan.Steps = append(r.plan.Steps, r.newStep(sql, output, countsRows))
	return len(r.plan.Steps) - 1
}

func joinList(items []string) string { return strings.Join(items, ", ") }

// formatClause returns "" if content is empty.
func formatClause(keyword, content string) string {
	if content == "" {
		return ""
	}
	return " " + keyword + " " + content
}

func formatColumn(alias string, number int) string { return alias + ".c" + strconv.Itoa(number) }

// listColumns returns count consecutive columns of alias.
func listColumns(alias string, first, count int) []string {
	columns := make([]string, count)
	for index := range columns {
		columns[index] = formatColumn(alias, first+index)
	}
	return columns
}

// formatTargets names the values c1, c2 and so on.
func formatTargets(values []string) string {
	if len(values) == 0 {
		return "NULL AS c1"
	}
	var list strings.Builder
	for index, value := range values {
		if index > 0 {
			list.WriteString(", ")
		}
		list.WriteString(value)
		list.WriteString(" AS c")
		list.WriteString(strconv.Itoa(index + 1))
	}
	return list.String()
}
