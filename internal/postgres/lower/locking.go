package lower

import (
	"slices"
	"strings"

	"quorate/internal/postgres/ir"
)

func hasLockedSources(q *ir.Query) bool {
	return slices.ContainsFunc(q.Locks, func(lock ir.Lock) bool { return len(lock.Sources) > 0 })
}

func isLocked(source *ir.Source, locks []ir.Lock) bool {
	return slices.ContainsFunc(locks, func(lock ir.Lock) bool { return slices.Contains(lock.Sources, source) })
}

// renderLockFilter is renderFilter for q. PostgreSQL skips a row to lock if the statement itself has changed it.
func renderLockFilter(r *renderer, q *ir.Query, terms []ir.Expr) string {
	var conditions []string
	for _, source := range ir.ListSources(q.Select.From...) {
		if source.IsTable() && isLocked(source, q.Locks) {
			conditions = append(conditions, renderUnchangedTests(r, source.Relation, r.placements[source].alias)...)
		}
	}
	if len(terms) > 0 {
		conditions = append(conditions, renderFilter(r, terms))
	}
	return strings.Join(conditions, " AND ")
}

// locksAllTables reports whether q has a clause like lock for all of its sources.
func locksAllTables(q *ir.Query, lock ir.Lock) bool {
	return slices.ContainsFunc(q.Locks, func(own ir.Lock) bool {
		return own.Strength == lock.Strength && own.SkipsLocked == lock.SkipsLocked && own.IsNoWait == lock.IsNoWait &&
			len(own.Sources) == len(ir.ListSources(q.Select.From...))
	})
}

// renderLockedRows runs a subquery with a locking clause as a step of its own, and reads its rows.
func renderLockedRows(r *renderer, q *ir.Query, options queryOptions) string {
	if q.GetUsage().FreeSources != nil {
		refuseFeature("a locking clause in a subquery that reads an outer query")
	}
	rows, isBuffered := r.lockedRows[q]
	if !isBuffered {
		if rows = bufferQuery(r.planner, q); r.lockedRows == nil {
			r.lockedRows = map[*ir.Query]buffer{}
		}
		r.lockedRows[q] = rows
	}
	table, columns := renderBuffer(r, rows, len(q.Columns))
	return "SELECT " + formatOutputs(columns, q.Columns, options) + " FROM " + table
}

// renderLocks returns the locking clause that package session reads.
func renderLocks(r *renderer, locks []ir.Lock) string {
	var aliases []string
	var clause ir.Lock
	for _, lock := range locks {
		for _, source := range lock.Sources {
			switch {
			case source.Query != nil && locksAllTables(source.Query, lock):
			case !source.IsTable():
				refuseFeature(`locking the rows of the view or subquery "%s"`, source.Name)
			case aliases != nil && (lock.Strength != clause.Strength || lock.SkipsLocked != clause.SkipsLocked || lock.IsNoWait != clause.IsNoWait):
				refuseFeature("combining different locking clauses")
			case source.Relation.SystemSource == "":
				clause, aliases = lock, append(aliases, r.placements[source].alias)
			}
		}
	}
	if aliases == nil {
		return ""
	}
	sql := " FOR " + string(clause.Strength) + " OF " + joinList(aliases)
	switch {
	case clause.SkipsLocked:
		sql += " SKIP LOCKED"
	case clause.IsNoWait:
		sql += " NOWAIT"
	}
	return sql
}
