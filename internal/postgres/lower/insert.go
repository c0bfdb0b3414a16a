package lower

import (
	"cmp"
	"slices"
	"strings"
	"sync/atomic"

	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/ir"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

func renderInsert(r *renderer, write *ir.Write) string {
	names := make([]string, len(write.InsertedColumns))
	for position, index := range write.InsertedColumns {
		names[position] = catalog.GetColumnStorageName(index + 1)
	}
	rows := renderInsertedRows(r, write, write.Target.Relation)
	if len(names) == 0 {
		names = []string{"rowid"}
	}
	sql := "INSERT INTO " + placeTarget(r, write.Target) + " (" + joinList(names) + ") " + rows
	if write.OnConflict != nil {
		sql += renderOnConflict(r, write)
	}
	return sql
}

// renderInsertedRows checks the rowid of checkedTable, unless that is nil.
func renderInsertedRows(r *renderer, write *ir.Write, checkedTable *catalog.Relation) string {
	rows := write.Rows
	if len(write.InsertedColumns) == 0 && rows.Values != nil {
		return "VALUES " + joinList(slices.Repeat([]string{"(NULL)"}, len(rows.Values)))
	}
	values, from := renderPackedValues(r, rows.Values)
	if rows.Values != nil && from == "" {
		return renderValuesList(rows.Values, func(position int, value ir.Expr) string {
			return renderStoredValue(r, checkedTable, write.InsertedColumns[position], value)
		})
	}
	if from == "" {
		b := &selectBuilder{renderer: r, from: renderFrom(r, fromClause{items: rows.Select.From, keepsOrder: true})}
		b.applySetFunctions(rows.Select.Targets)
		from = b.from
		values = renderList(r, rows.Select.Targets)
	}
	for position, index := range write.InsertedColumns {
		values[position] = checkRowid(checkedTable, index, nil, values[position])
	}
	// Without WHERE, SQLite would read ON CONFLICT as the condition of a join.
	return "SELECT " + formatTargets(values) + " FROM " + from + " WHERE 1"
}

func renderOnConflict(r *renderer, write *ir.Write) string {
	conflict, action := write.OnConflict, formatSkipAction(write.Target.Relation)
	if conflict.Excluded != nil {
		refuseConflictSubqueries(r.planner, write)
		r.placements[conflict.Excluded] = &placement{columns: listColumns("excluded", 1, len(conflict.Excluded.Columns))}
		condition := renderConflictCondition(r, write)
		if conflict.Where != nil && condition != "" { // The function locks the skipped row, and returns false.
			condition = "CASE WHEN " + condition + " THEN 1 ELSE quorate_is_locked('" + write.Target.Relation.GetSource() + "', " +
				r.placements[write.Target].alias + ".rowid, 1) END"
		}
		if mayUpdateTwice(write) {
			condition = "CASE WHEN " + renderTracking(r, write, false) + " IS NOT NULL THEN " + cmp.Or(condition, "1") + " END"
		}
		action = " DO UPDATE SET " + renderAssignments(r, write.Target, conflict.Assignments) + formatClause("WHERE", condition)
	}
	return formatConflictClauses(conflict, action)
}

// refuseConflictSubqueries fails if DO UPDATE would see the earlier rows of write where PostgreSQL does not.
func refuseConflictSubqueries(p *planner, write *ir.Write) {
	if !mayUpdateTwice(write) {
		return
	}
	expressions := append(listAssignedValues(write.OnConflict.Assignments), write.OnConflict.Where)
	if refuseSnapshotReaders(p, write.Target.Relation, expressions); readsTable(p, write.Target.Relation, expressions) {
		refuseFeature("a subquery on the target table in ON CONFLICT DO UPDATE of several rows")
	}
}

// upsertCount numbers the executions of the upserts of several rows.
var upsertCount atomic.Int64

// renderTracking returns the rowid of the target, and fails if this step has written that row before.
func renderTracking(r *renderer, write *ir.Write, isWritten bool) string {
	number := r.addBinding(write, func(*Inputs) (query.Value, error) { return query.NewInteger(upsertCount.Add(1)), nil })
	return builtin.TrackRow.FormatCall([]string{number, r.placements[write.Target].alias + ".rowid", formatBoolean(isWritten)}, nil)
}

var secondUpdateFailure = formatRaise(sqlstate.CardinalityViolation, "ON CONFLICT DO UPDATE command cannot affect row a second time")

// renderConflictCondition returns the condition of DO UPDATE, or "". It fails for a row that an earlier step has written.
func renderConflictCondition(r *renderer, write *ir.Write) string {
	terms := ir.SplitConjunction(write.OnConflict.Where)
	if tests := renderUnchangedTests(r, write.Target.Relation, r.placements[write.Target].alias); tests != nil {
		return "CASE WHEN " + strings.Join(tests, " AND ") + " THEN " + renderFilter(r, append(terms, trueConstant)) + " ELSE " + secondUpdateFailure + " END"
	}
	return renderFilter(r, terms)
}

// formatSkipAction returns DO NOTHING in a form that shows the existing row to the session, which waits for a
// transaction that is removing it. The function returns false.
func formatSkipAction(table *catalog.Relation) string {
	column := "rowid"
	for _, candidate := range table.ListColumns() { // The last one is the least likely to be a key, which needs more code.
		if candidate.Generated == nil {
			column = catalog.GetColumnStorageName(candidate.Number)
		}
	}
	return " DO UPDATE SET " + column + " = " + column + " WHERE quorate_is_locked('" + table.GetSource() + "', rowid)"
}

func formatConflictClauses(conflict *ir.OnConflict, action string) (sql string) {
	if conflict.Arbiters == nil {
		return " ON CONFLICT" + action
	}
	var targets []string
	schema := newSchemaRenderer()
	for _, arbiter := range conflict.Arbiters {
		target := " ON CONFLICT (" + joinList(renderList(schema, arbiter.Keys)) + ")"
		if arbiter.Predicate != nil {
			target += " WHERE " + renderFilterTerm(schema, arbiter.Predicate)
		}
		if !slices.Contains(targets, target) {
			targets, sql = append(targets, target), sql+target+action
		}
	}
	return sql
}
