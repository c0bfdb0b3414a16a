package lower

import (
	"slices"
	"strings"

	"quorate/internal/postgres/ir"
)

// buffer locates values in the rows of a step with OutputBuffer.
type buffer struct {
	step int
	// first is the index of the first value, and columnCount the length of a whole row.
	first, columnCount int
}

// renderBuffer returns the table of b, and the first count of its values.
func renderBuffer(r *renderer, b buffer, count int) (table string, columns []string) {
	alias := r.newAlias()
	return formatRows(r.addBinding(b, bindBuffer(b.step)), b.columnCount) + " AS " + alias, listColumns(alias, b.first, count)
}

// sharedTable is a common table of the outermost WITH.
type sharedTable struct {
	// rows is set if a step has computed the table.
	rows *buffer
	// isRendered says that a step has the definition of the table, and isPulled that the steps that it needs exist.
	isRendered, isPulled bool
}

func bufferQuery(p *planner, q *ir.Query) buffer {
	r := p.newRenderer()
	return buffer{step: r.addStep(renderQuery(r, q, queryOptions{isOutermost: true}), OutputBuffer, false), columnCount: len(q.Columns)}
}

// isVolatileTable includes the common tables that table reads, except for those that are themselves recursive.
func isVolatileTable(table *ir.CommonTable) bool {
	usage := table.Query.GetUsage()
	return usage.IsVolatile || slices.ContainsFunc(usage.Sources, func(source *ir.Source) bool {
		other := source.CommonTable
		return other != nil && other.Query != nil && other.Query.GetUsage().IsVolatile
	})
}

// renderWith returns the WITH clause for the tables that are not shared, followed by a space, or "".
func renderWith(r *renderer, tables []*ir.CommonTable) string {
	var definitions []string
	for _, table := range tables {
		if r.sharedTables[table] == nil && table.ReferenceCount > 0 {
			definitions = append(definitions, renderDefinition(r, table))
		}
	}
	if definitions == nil {
		return ""
	}
	return "WITH " + joinList(definitions) + " "
}

// recursionPrefix marks the name of a table while its own definition is rendered.
const recursionPrefix = "*"

func renderDefinition(r *renderer, table *ir.CommonTable) string {
	if table.Write != nil {
		refuseFeature(`the write in the WITH query "%s" in this position`, table.Name)
	}
	name, keyword := r.newAlias(), " AS ("
	r.tableNames[table] = recursionPrefix + name
	isVolatile := !table.IsRecursive && table.Query.GetUsage().IsVolatile
	var sql string
	if table.IsRecursive {
		sql = renderRecursion(r, table)
	} else {
		sql = renderQuery(r, table.Query, queryOptions{isTable: true, isBarrier: isVolatile})
	}
	r.tableNames[table] = name
	switch {
	case table.IsRecursive: // Materializing it would keep an outer LIMIT from ending the recursion.
	case table.IsMaterialized || aggregatesLargeValue(table.Query) || table.ReferenceCount > 1 && (isVolatile || !table.IsNotMaterialized):
		keyword = " AS MATERIALIZED ("
	case table.IsNotMaterialized && !isVolatile:
		keyword = " AS NOT MATERIALIZED ("
	}
	return name + keyword + sql + ")"
}

// isSelfReference reports whether source is the current row of a recursive table.
func isSelfReference(r *renderer, source *ir.Source) bool {
	return source.CommonTable != nil && strings.HasPrefix(r.tableNames[source.CommonTable], recursionPrefix) && r.workingTables[source.CommonTable] == ""
}

// placeCommonTable also reports whether the rows come from a table-valued function.
func placeCommonTable(r *renderer, source *ir.Source) (sql string, isVirtual bool) {
	table := source.CommonTable
	shared := r.sharedTables[table]
	if shared != nil && shared.rows != nil {
		sql, columns := renderBuffer(r, *shared.rows, len(source.Columns))
		r.placements[source] = &placement{columns: columns}
		return sql, true
	}
	if rows := r.workingTables[table]; rows != "" {
		sql, columns := renderPackedTable(r, rows, len(source.Columns))
		r.placements[source] = &placement{columns: columns}
		return sql, true
	}
	if r.tableNames[table] == "" {
		if shared == nil {
			refuseFeature(`reading the WITH query "%s" of an enclosing subquery in a subquery with a locking clause`, table.Name)
		}
		if shared.isRendered && isVolatileTable(table) {
			refuseFeature(`reading the volatile WITH query "%s" in several phases of a write`, table.Name)
		}
		definition := renderDefinition(r, table)
		shared.isRendered, r.definitions = true, append(r.definitions, definition)
	}
	alias := r.newAlias()
	r.placements[source] = &placement{alias: alias, columns: listColumns(alias, 1, len(source.Columns)), hasAffinity: true}
	return strings.TrimPrefix(r.tableNames[table], recursionPrefix) + " AS " + alias, false
}
