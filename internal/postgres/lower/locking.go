package lower

import (
	"slices"

	"quorate/internal/postgres/ir"
)

func hasLockedSources(q *ir.Query) bool {
	return slices.ContainsFunc(q.Locks, func(lock ir.Lock) bool { return len(lock.Sources) > 0 })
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
			case r.changes[source.Relation.OID] != nil:
				refuseFeature(`locking rows of table "%s" after a WITH query has changed it`, source.Relation.Name)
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
