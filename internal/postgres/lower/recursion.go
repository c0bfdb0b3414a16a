package lower

import (
	"slices"

	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/ir"
)

// renderRecursion returns the query of a recursive table. SQLite runs the recursive term for one row at a time, and
// PostgreSQL for all rows of the previous iteration. That is the same only for a plain join with the table.
func renderRecursion(r *renderer, table *ir.CommonTable) string {
	union := *table.Query
	operation, term := *union.SetOperation, *union.SetOperation.Right
	if term.Select == nil {
		return renderIterations(r, table)
	}
	s := *term.Select
	s.IsDistinct = s.IsDistinct && operation.IsAll // UNION removes the duplicates.
	if s.IsDistinct || s.DistinctOn != nil || s.IsGrouped || s.HasWindows || term.OrderBy != nil || term.Limit != nil || term.Offset != nil || term.With != nil ||
		!slices.ContainsFunc(s.From, func(item ir.FromItem) bool { return joinsDirectly(item, table) }) {
		return renderIterations(r, table)
	}
	union.SetOperation, operation.Right, term.Select = &operation, &term, &s
	return renderQuery(r, &union, queryOptions{isTable: true})
}

// joinsDirectly reports whether item reads table in a position that renderFromItem does not turn into a subquery.
func joinsDirectly(item ir.FromItem, table *ir.CommonTable) bool {
	join, isJoin := item.(*ir.Join)
	switch {
	case !isJoin:
		return item.(*ir.Source).CommonTable == table
	case join.Kind == ir.JoinRight:
		return joinsDirectly(join.Right, table)
	}
	right, isSource := join.Right.(*ir.Source)
	return joinsDirectly(join.Left, table) || isSource && right.CommonTable == table
}

// renderPackedTable returns the table of the packed rows that sql computes, and its columns.
func renderPackedTable(r *renderer, sql string, columnCount int) (table string, columns []string) {
	alias := r.newAlias()
	return formatRows(sql, columnCount) + " AS " + alias, listColumns(alias, 0, columnCount)
}

// renderIterations recurses over one row for each iteration. That has the iteration's packed rows in c1, and for a
// UNION without ALL those of the earlier ones in c2.
func renderIterations(r *renderer, table *ir.CommonTable) string {
	defer r.copies.leaveLevels(r.copies.enterLevels(1))
	q, name, previous := table.Query, r.newAlias(), r.newAlias()
	operation, options := q.SetOperation, queryOptions{isCompared: !q.SetOperation.IsAll}
	selectRows := func(packed string) string {
		from, columns := renderPackedTable(r, packed, len(q.Columns))
		return "SELECT " + formatOutputs(columns, q.Columns, options) + " FROM " + from
	}
	packTerm := func(term *ir.Query, earlier ...string) string {
		alias := r.newAlias()
		columns := listColumns(alias, 1, len(q.Columns))
		sql := formatOutputs(columns, q.Columns, options) + " FROM (" + renderQuery(r, term, queryOptions{isBarrier: true}) + ") AS " + alias
		if !operation.IsAll {
			sql = "DISTINCT " + sql
			for _, packed := range earlier {
				sql += " EXCEPT " + selectRows(packed)
			}
		}
		return formatPackedQuery(columns, " FROM (SELECT "+sql+barrier+") AS "+alias)
	}
	with, first := renderWith(r, q.With), packTerm(operation.Left)
	if r.workingTables == nil {
		r.workingTables = map[*ir.CommonTable]string{}
	}
	r.workingTables[table] = previous + ".c1"
	next, earlier := packTerm(operation.Right, previous+".c1", previous+".c2"), "NULL"
	if delete(r.workingTables, table); !operation.IsAll {
		earlier = "(SELECT " + builtin.ConcatenateRows.FormatCall([]string{"part"}, nil) + " FROM (SELECT " + previous + ".c2 AS part UNION ALL SELECT " + previous + ".c1))"
	}
	from, columns := renderPackedTable(r, name+".c1", len(q.Columns))
	return with + "SELECT * FROM (WITH " + name + " AS (SELECT " + first + " AS c1, NULL AS c2 UNION ALL SELECT " + next + ", " + earlier +
		" FROM " + name + " AS " + previous + " WHERE " + previous + ".c1 IS NOT NULL) SELECT " +
		formatOutputs(columns, q.Columns, queryOptions{isTable: true}) + " FROM " + name + " CROSS JOIN " + from + ")"
}
