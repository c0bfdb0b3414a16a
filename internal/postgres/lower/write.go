package lower

import (
	"fmt"
	"slices"
	"strings"

	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/ir"
	"quorate/internal/sql/sqlstate"
)

func (p *planner) startWrite() {
	p.plan.DefersForeignKeys, p.plan.IsWrite, p.plan.ChangesTables = p.plan.ChangesTables, true, true
}

func lowerMainWrite(p *planner, write *ir.Write) {
	p.startWrite()
	hasLaterWrites := len(p.pendingWrites) > 0
	needsChange := (hasLaterWrites || slices.ContainsFunc(write.Returning, func(output ir.Expr) bool { return ir.Contains(output, ir.IsSubquery) })) && isReadLater(p, write)
	if needsChange || hasLaterWrites || needsRowWrite(p, write, false) || !hasDirectReturning(write) || mayUpdateTwice(write) || hasSelfAction(p, write) || mayOrphanRows(p, write) {
		lowerStagedWrite(p, write, stagingOptions{isMain: true, keepsFormerRows: needsChange})
		return
	}
	r := p.newRenderer()
	sql, output := renderWrite(r, write), OutputNone
	if write.Returning != nil {
		sql, output = sql+renderReturning(r, write, nil, write.Returning), p.getMainOutput()
	}
	r.addStep(sql, output, true)
}

// hasDirectReturning reports whether SQLite's RETURNING can compute that of write. It sees only the changed row.
func hasDirectReturning(write *ir.Write) bool {
	usage := ir.GetUsage(write.Returning...)
	return usage.Sources == nil && !slices.ContainsFunc(usage.FreeSources, func(source *ir.Source) bool { return source != write.Target })
}

// mayUpdateTwice reports whether two rows of an INSERT could update the same row, which SQLite does not refuse.
func mayUpdateTwice(write *ir.Write) bool {
	return isUpsert(write) && len(write.Rows.Values) != 1
}

// placeTarget names the columns by the table itself, since SQLite's RETURNING knows no alias.
func placeTarget(r *renderer, target *ir.Source) (tableName string) {
	tableName = target.Relation.GetSource()
	placeStoredTable(r, target, tableName)
	return tableName
}

// renderWrite returns the statement without RETURNING, and leaves the target placed for that.
func renderWrite(r *renderer, write *ir.Write) string {
	defer r.restoreSubstitutes(len(r.undoLog))
	if write.Verb == ir.Insert {
		return renderInsert(r, write)
	}
	if write.Verb == ir.Delete && (write.From != nil || findReadingRoutine(r.planner, write, builtin.Stable) != nil) {
		alias, clauses := renderSearch(r, write)
		return "DELETE FROM " + placeTarget(r, write.Target) + " WHERE rowid IN (SELECT " + alias + ".rowid" + clauses + ")"
	}
	table, terms := placeTarget(r, write.Target)+r.formatIndexHint(write.Target), splitCondition(write.Where)
	from := renderFrom(r, fromClause{items: write.From, terms: terms, target: write.Target})
	if write.Verb == ir.Delete {
		return "DELETE FROM " + table + renderTargetFilter(r, write, terms)
	}
	values := listAssignedValues(write.Assignments)
	if from == "" && (readsTable(r.planner, write.Target.Relation, values) || findReadingRoutine(r.planner, write, builtin.Stable) != nil) {
		from = "(SELECT 1)" // With FROM, SQLite computes all new values before it changes a row.
	}
	return "UPDATE " + table + " SET " + renderAssignments(r, write.Target, write.Assignments) + formatClause("FROM", from) + renderTargetFilter(r, write, terms)
}

// renderReturning returns the clause with the given SQL, followed by that of outputs.
func renderReturning(r *renderer, write *ir.Write, values []string, outputs []ir.Expr) string {
	refuseSnapshotReaders(r.planner, write.Target.Relation, outputs)
	r.placements[write.Target].isStored = false // SQLite does not apply the columns' collations here.
	return " RETURNING " + joinList(append(values, renderList(r, outputs)...))
}

// renderSearch returns the FROM and WHERE clauses that find the rows of an UPDATE or a DELETE, and the alias of its table.
func renderSearch(r *renderer, write *ir.Write) (alias, clauses string) {
	alias, terms := r.newAlias(), splitCondition(write.Where)
	placeStoredTable(r, write.Target, alias)
	from := write.Target.Relation.GetSource() + " AS " + alias + r.formatIndexHint(write.Target)
	if write.From != nil {
		from += ", " + renderFrom(r, fromClause{items: write.From, terms: terms, target: write.Target})
	}
	return alias, " FROM " + from + renderTargetFilter(r, write, terms)
}

// renderTargetFilter also excludes the rows that earlier steps have written, as PostgreSQL does.
func renderTargetFilter(r *renderer, write *ir.Write, terms []ir.Expr) string {
	conditions := renderUnchangedTests(r, write.Target.Relation, r.placements[write.Target].alias)
	if len(terms) > 0 {
		conditions = append(conditions, renderFilter(r, terms))
	}
	return formatClause("WHERE", strings.Join(conditions, " AND "))
}

// readsTable reports whether a subquery in expressions may read relation.
func readsTable(p *planner, relation *catalog.Relation, expressions []ir.Expr) bool {
	return slices.ContainsFunc(ir.GetUsage(expressions...).Sources, func(source *ir.Source) bool {
		return source.Relation == relation || source.CommonTable != nil && (p.sharedTables[source.CommonTable] == nil || p.sharedTables[source.CommonTable].rows == nil)
	})
}

func listAssignedValues(assignments []ir.Assignment) []ir.Expr {
	values := make([]ir.Expr, len(assignments))
	for index, assignment := range assignments {
		values[index] = assignment.Value
	}
	return values
}

// renderStoredValue returns the SQL of a new value for the column of table with the given index.
func renderStoredValue(r *renderer, table *catalog.Relation, index int, value ir.Expr) string {
	if _, isCast := value.(*ir.Cast); isCast && isBindable(value) && asConstant(value) == nil {
		return checkRowid(table, index, value, r.addBinding(value, compileBinding(r.planner, value)))
	}
	return checkRowid(table, index, value, renderExpr(r, value))
}

func asConstant(expression ir.Expr) *ir.Const {
	constant, _ := ir.StripRelabeling(expression).(*ir.Const)
	return constant
}

// checkRowid makes sql, the value of a column, fail if it is NULL and the column is the rowid. relation and value may be nil.
func checkRowid(relation *catalog.Relation, index int, value ir.Expr, sql string) string {
	if constant := asConstant(value); relation == nil || relation.RowidColumn != index+1 || constant != nil && !constant.IsNull() {
		return sql
	}
	message := fmt.Sprintf(`null value in column "%s" of relation "%s" violates not-null constraint`, relation.Columns[index].Name, relation.Name)
	return "coalesce(" + sql + ", " + formatRaise(sqlstate.NotNullViolation, message) + ")"
}

func formatAssignments(assignments []ir.Assignment, values []string) string {
	if len(assignments) == 0 { // The statement sets only generated columns.
		return "rowid = rowid"
	}
	list := make([]string, len(assignments))
	for index, assignment := range assignments {
		list[index] = catalog.GetColumnStorageName(assignment.Index+1) + " = " + values[index]
	}
	return joinList(list)
}

func renderAssignedValues(r *renderer, target *ir.Source, assignments []ir.Assignment) []string {
	values := make([]string, len(assignments))
	for index, assignment := range assignments {
		values[index] = renderStoredValue(r, target.Relation, assignment.Index, assignment.Value)
	}
	return values
}

func renderAssignments(r *renderer, target *ir.Source, assignments []ir.Assignment) string {
	return formatAssignments(assignments, renderAssignedValues(r, target, assignments))
}
