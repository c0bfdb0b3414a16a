package lower

import (
	"slices"
	"strings"

	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/types"
)

// placement tells how the current SELECT reads a source.
type placement struct {
	alias string
	// columns holds the SQL of each column. That of one that the statement does not read may be empty.
	columns []string
	// marker, if set, is NULL exactly in the rows that an outer join supplies.
	marker string
	// keys holds the join keys that a subquery over the source has computed.
	keys       []ir.Expr
	isNullable bool
	// isStored says that the columns are those of a table of SQLite, and hasAffinity that they have its affinities.
	isStored, hasAffinity bool
}

// fromClause is a FROM clause with what determines its form.
type fromClause struct {
	items []ir.FromItem
	// terms is the conjunction of WHERE.
	terms []ir.Expr
	locks []ir.Lock
	// target is the table of an UPDATE or DELETE, which is joined with items.
	target *ir.Source
	// keepsOrder says that the outputs must be computed in the order of a sorted subquery.
	keepsOrder bool

	// sources holds the sources of items and target, and nullable those on the nullable side of an outer join.
	sources, nullable []*ir.Source
	// placed holds the sources that are rendered so far.
	placed []*ir.Source
	// hasCorrelatedIndex says that an index finds the rows that belong to the current row of an outer query.
	hasCorrelatedIndex bool
}

// renderFrom places the sources of from, and returns its SQL.
func renderFrom(r *renderer, from fromClause) string {
	from.sources, from.nullable = ir.ListSources(from.items...), ir.ListNullableSources(from.items...)
	if from.target != nil {
		from.sources = append(from.sources, from.target)
	}
	from.hasCorrelatedIndex = findCorrelatedIndex(r, &from)
	texts := make([]string, len(from.items))
	for index, item := range from.items {
		texts[index] = renderFromItem(r, &from, item, from.terms)
	}
	return joinList(texts)
}

// renderFromItem receives the conditions that every row of item must meet before an outer join extends it.
func renderFromItem(r *renderer, from *fromClause, item ir.FromItem, terms []ir.Expr) string {
	if source, isSource := item.(*ir.Source); isSource {
		return renderSource(r, from, source, terms)
	}
	join := *item.(*ir.Join)
	own := splitCondition(join.Condition)
	leftTerms, rightTerms, keyword := terms, own, " LEFT JOIN "
	switch join.Kind {
	case ir.JoinFull:
		return renderFullJoin(r, from, &join)
	case ir.JoinRight: // SQLite builds no temporary index for a RIGHT JOIN.
		join.Left, join.Right = join.Right, join.Left
	case ir.JoinInner:
		leftTerms = slices.Concat(terms, own)
		rightTerms, keyword = leftTerms, " JOIN "
		if source, isSource := join.Right.(*ir.Source); isSource && slices.Contains(r.hints.Ordered, source) {
			keyword = " CROSS JOIN "
		}
	}
	left := renderFromItem(r, from, join.Left, leftTerms)
	_, isNested := join.Right.(*ir.Join)
	placed := from.placed
	if isNested { // It becomes a subquery, which cannot read them.
		from.placed = nil
	}
	right, sources := renderFromItem(r, from, join.Right, rightTerms), ir.ListSources(join.Right)
	from.placed = slices.Concat(placed, sources)
	if join.Kind != ir.JoinInner && isCompound(r, join.Right) && hasIndexedJoinKey(sources, own) {
		return left + keyword + nestLaterally(r, sources, " FROM "+right+formatClause("WHERE", renderFilter(r, own))) + " ON 1"
	}
	if isNested {
		switch {
		case getItemUsage(join.Right).References(from.sources...):
			right = nestLaterally(r, sources, " FROM "+right)
		case join.Kind != ir.JoinInner:
			right, _ = nestWithKeys(r, sources, " FROM "+right, listComputedKeys(sources, own))
		case from.locks != nil:
			right = "(" + right + ")"
		default:
			right, _ = nestSources(r, sources, " FROM "+right)
		}
	}
	condition := renderFilter(r, own)
	if condition == "" {
		condition = "1"
	}
	return left + keyword + right + " ON " + condition
}

func getItemUsage(item ir.FromItem) ir.Usage {
	return (&ir.Query{Select: &ir.Select{From: []ir.FromItem{item}}}).GetUsage()
}

// renderFullJoin adds the unmatched rows of the right side to a LEFT JOIN, because SQLite's own FULL JOIN takes
// quadratic time without an index.
func renderFullJoin(r *renderer, from *fromClause, join *ir.Join) string {
	usage := getItemUsage(join)
	if usage.IsVolatile || usage.References(from.sources...) {
		refuseFeature("a volatile function or a lateral reference in a FULL JOIN")
	}
	terms := splitCondition(join.Condition)
	renderSide := func(side ir.FromItem) (sql, marker string) {
		sources := ir.ListSources(side)
		return nestWithKeys(r, sources, " FROM "+renderFromItem(r, from, side, nil), listComputedKeys(sources, terms))
	}
	left, leftMarker := renderSide(join.Left)
	right, _ := renderSide(join.Right)
	condition := renderFilter(r, append(terms, trueConstant))
	sources := ir.ListSources(join)
	values := listSourceValues(r, sources)
	list := "SELECT " + formatTargets(values)
	alias := r.newAlias()
	replaceSources(r, sources, alias, 1, true)
	return "(" + list + " FROM " + left + " LEFT JOIN " + right + " ON " + condition + " UNION ALL " +
		list + " FROM " + right + " LEFT JOIN " + left + " ON " + condition + " WHERE " + leftMarker + " IS NULL) AS " + alias
}

func renderSource(r *renderer, from *fromClause, source *ir.Source, terms []ir.Expr) (sql string) {
	isLateral, isVirtual := false, false
	switch {
	case source.Query != nil && isLocked(source, from.locks) && findLockedTable(source) != nil:
		from.placed = append(from.placed, source)
		return placeLockedView(r, source)
	case source.Functions != nil:
		sql, isVirtual = placeFunctions(r, source), true
	case source.CommonTable != nil:
		sql, isVirtual = placeCommonTable(r, source)
	case source.Query != nil:
		isLateral = source.IsLateral && source.Query.GetUsage().References(from.sources...)
		sql = placeDerivedTable(r, source, from.keepsOrder)
	default:
		sql, isVirtual = placeTable(r, source, isLocked(source, from.locks)), source.Relation.SystemSource != ""
	}
	isNullable := slices.Contains(from.nullable, source)
	// A field with a default from json_populate_record is not null by itself in a row that an outer join supplies.
	needsMarker := isNullable && (r.getColumnUse(source).needsMarker || slices.ContainsFunc(source.Functions, isJSONRecordCall))
	if needsMarker {
		r.placements[source].marker = "1"
	}
	sources := []*ir.Source{source}
	search := planSearch(r, from, source, isVirtual, terms)
	switch {
	case isLateral || needsMarker && ir.GetUsage(source.Functions...).References(from.sources...):
		// SQLite may be able to search with the conditions on the subquery's result. Without a table to search, they would
		// only tie it to more sources.
		readsTables := source.Query != nil && source.Query.GetUsage().Sources != nil
		filters := slices.DeleteFunc(slices.Clone(terms), func(term ir.Expr) bool {
			usage := ir.GetUsage(term)
			return !readsTables || usage.IsVolatile || usage.Sources != nil || !usage.References(source) || slices.ContainsFunc(usage.FreeSources, func(other *ir.Source) bool {
				return other != source && (!slices.Contains(from.placed, other) || slices.Contains(from.nullable, other))
			})
		})
		sql = nestLaterally(r, sources, " FROM "+sql+formatClause("WHERE", renderFilter(r, filters)))
	case search != nil:
		sql, _ = nestWithKeys(r, sources, " FROM "+sql+formatClause("WHERE", renderFilter(r, search.filters)), search.keys)
	case needsMarker:
		sql, _ = nestSources(r, sources, " FROM "+sql)
	}
	r.placements[source].isNullable, from.placed = isNullable, append(from.placed, source)
	return sql
}

func placeStoredTable(r *renderer, source *ir.Source, alias string) *placement {
	place := &placement{alias: alias, columns: listColumns(alias, 1, len(source.Columns)), isStored: true, hasAffinity: true}
	for index := len(source.Relation.Columns); index < len(source.Columns); index++ {
		place.columns[index] = alias + ".rowid" // That is ctid. No SQL reads the entry of tableoid.
	}
	r.placements[source] = place
	return place
}

func placeTable(r *renderer, source *ir.Source, locksRows bool) string {
	alias := r.newAlias()
	place := placeStoredTable(r, source, alias)
	if source.Relation.SystemSource != "" {
		place.isStored, place.hasAffinity = false, false
	}
	if r.changes[source.Relation.OID] != nil && !locksRows {
		if index := slices.IndexFunc(source.Columns, isRowIDColumn); index >= 0 && r.getColumnUse(source).isRead[index] {
			refuseFeature(`reading ctid of table "%s" after the statement has changed it`, source.Relation.Name)
		}
		place.isStored = false
		return "(" + renderFormerRows(r, source) + ") AS " + alias
	}
	return source.Relation.GetSource() + " AS " + alias + r.formatIndexHint(source)
}

func placeDerivedTable(r *renderer, source *ir.Source, keepsOrder bool) string {
	q := source.Query
	sql := renderQuery(r, q, queryOptions{isTable: true, isBarrier: keepsOrder && q.OrderBy != nil || q.GetUsage().IsVolatile})
	alias := r.newAlias()
	if q.GetUsage().IsVolatile && slices.Contains(r.getColumnUse(source).isRead, false) {
		// SQLite does not compute a column that nothing reads, but the effects of its functions must occur.
		sql = "SELECT * FROM (" + sql + ") AS " + alias + " WHERE typeof(" + strings.Join(listColumns(alias, 1, len(source.Columns)), ") != '' AND typeof(") + ") != ''" + barrier
	}
	if aggregatesLargeValue(q) && q.GetUsage().FreeSources == nil {
		sql = "WITH " + alias + " AS MATERIALIZED (" + sql + ") SELECT * FROM " + alias
	}
	r.placements[source] = &placement{alias: alias, columns: listColumns(alias, 1, len(source.Columns)), hasAffinity: true}
	return "(" + sql + ") AS " + alias
}

// aggregatesLargeValue reports whether q makes one array or document of many rows. Unless it is materialized, SQLite
// copies that value for each row that it joins.
func aggregatesLargeValue(q *ir.Query) bool {
	return q.Select != nil && q.Select.IsGrouped && q.Select.GroupBy == nil && slices.ContainsFunc(q.Columns, func(column ir.Column) bool {
		return column.Type.Element != nil || column.Type == types.JSONB
	})
}

// listSourceValues returns the SQL of the columns of sources that the statement reads, each followed by its marker and keys.
func listSourceValues(r *renderer, sources []*ir.Source) (values []string) {
	for _, source := range sources {
		place := r.placements[source]
		for index, isRead := range r.getColumnUse(source).isRead {
			if !isRead || source.Columns[index].Number == ir.TableOIDNumber && source.IsTable() {
				continue
			}
			if place.hasAffinity {
				values = append(values, place.columns[index])
			} else {
				values = append(values, addAffinity(place.columns[index], source.Columns[index].Type))
			}
		}
		if place.marker != "" {
			values = append(values, place.marker)
		}
		values = append(values, renderList(r, place.keys)...)
	}
	return values
}

// replaceSources makes sources read the values of listSourceValues from consecutive columns of alias.
func replaceSources(r *renderer, sources []*ir.Source, alias string, number int, hasAffinity bool) {
	for _, source := range sources {
		former := r.placements[source]
		place := &placement{alias: alias, columns: make([]string, len(source.Columns)), keys: former.keys, isNullable: former.isNullable, hasAffinity: hasAffinity}
		for index, isRead := range r.getColumnUse(source).isRead {
			if isRead && (source.Columns[index].Number != ir.TableOIDNumber || !source.IsTable()) {
				place.columns[index], number = formatColumn(alias, number), number+1
			}
		}
		if former.marker != "" {
			place.marker, number = formatColumn(alias, number), number+1
		}
		for _, key := range former.keys {
			r.setSubstitute(key, formatColumn(alias, number))
			number++
		}
		r.placements[source] = place
	}
}

// nestSources moves sources, which clauses read, into a subquery. It also computes extras, and returns their columns.
func nestSources(r *renderer, sources []*ir.Source, clauses string, extras ...string) (sql string, extraColumns []string) {
	values, alias := listSourceValues(r, sources), r.newAlias()
	replaceSources(r, sources, alias, 1, true)
	return "(SELECT " + formatTargets(append(values, extras...)) + clauses + ") AS " + alias, listColumns(alias, len(values)+1, len(extras))
}

// nestWithKeys is nestSources for a subquery on which SQLite can build a temporary index, also by the given computed
// keys. marker is a column that is never null.
func nestWithKeys(r *renderer, sources []*ir.Source, clauses string, keys []ir.Expr) (sql, marker string) {
	values := renderList(r, keys)
	for index, key := range keys {
		values[index] = addAffinity(values[index], key.GetType().Type)
	}
	sql, columns := nestSources(r, sources, clauses+barrier, append(values, "1")...)
	for index, key := range keys {
		r.setSubstitute(key, columns[index])
	}
	place := r.placements[sources[0]]
	place.keys = slices.Concat(place.keys, keys)
	return sql, columns[len(keys)]
}

// nestLaterally is nestSources for clauses that read earlier items of FROM. Only the argument of a table-valued
// function can do so in SQLite, so the rows pass through a packed value.
func nestLaterally(r *renderer, sources []*ir.Source, clauses string) string {
	values, alias, inner := listSourceValues(r, sources), r.newAlias(), r.newAlias()
	replaceSources(r, sources, alias, 0, false)
	// The aggregate must read a column of its own FROM clause, or SQLite could assign it to the outer query.
	packed := formatPackedQuery(listColumns(inner, 1, max(1, len(values))), " FROM (SELECT "+formatTargets(values)+clauses+barrier+") AS "+inner)
	return formatRows(packed, len(values)) + " AS " + alias
}
