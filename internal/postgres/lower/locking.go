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

// findLockedTable returns the one table of the view or subquery source, if source only filters and projects its rows.
func findLockedTable(source *ir.Source) *ir.Source {
	q := source.Query
	if q == nil {
		if source.IsTable() {
			return source
		}
		return nil
	}
	s := q.Select
	if s == nil || len(s.From) != 1 || s.IsGrouped || s.IsDistinct || s.DistinctOn != nil || s.HasWindows || s.HasSetFunctions ||
		q.With != nil || q.OrderBy != nil || q.Limit != nil || q.Offset != nil || q.Locks != nil || q.GetUsage().IsVolatile || q.GetUsage().FreeSources != nil {
		return nil
	}
	if inner, isSource := s.From[0].(*ir.Source); isSource {
		return findLockedTable(inner)
	}
	return nil
}

// placeLockedView returns the table under source, for which findLockedTable has succeeded. Package session locks only
// the rows of the tables of the outermost FROM, so renderLockFilter adds the conditions.
func placeLockedView(r *renderer, source *ir.Source) string {
	if source.Query == nil {
		return placeTable(r, source, true)
	}
	s := source.Query.Select
	sql := placeLockedView(r, s.From[0].(*ir.Source))
	r.placements[source] = &placement{columns: renderList(r, s.Targets)}
	return sql
}

// renderLockFilter is renderFilter for q. PostgreSQL skips a row to lock if the statement itself has changed it.
func renderLockFilter(r *renderer, q *ir.Query, terms []ir.Expr) string {
	var conditions []string
	for _, source := range ir.ListSources(q.Select.From...) {
		if !isLocked(source, q.Locks) || findLockedTable(source) == nil {
			continue
		}
		for ; source.Query != nil; source = source.Query.Select.From[0].(*ir.Source) {
			terms = slices.Concat(splitCondition(source.Query.Select.Where), terms)
		}
		conditions = append(conditions, renderUnchangedTests(r, source.Relation, r.placements[source].alias)...)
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

// renderLocks returns the locking clause that package session reads.
func renderLocks(r *renderer, locks []ir.Lock) string {
	var aliases []string
	var clause ir.Lock
	for _, lock := range locks {
		for _, source := range lock.Sources {
			switch table := findLockedTable(source); {
			case source.Query != nil && locksAllTables(source.Query, lock):
			case table == nil:
				refuseFeature(`locking the rows of the view or subquery "%s"`, source.Name)
			case aliases != nil && (lock.Strength != clause.Strength || lock.SkipsLocked != clause.SkipsLocked || lock.IsNoWait != clause.IsNoWait):
				refuseFeature("combining different locking clauses")
			case table.Relation.SystemSource == "":
				clause, aliases = lock, append(aliases, r.placements[table].alias)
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
