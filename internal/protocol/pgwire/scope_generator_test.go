package pgwire

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// scopeGenerator generates nested queries on three small tables of integers. Tables, common tables,
// aliases and columns draw their names from short lists, so that they often shadow each other.
type scopeGenerator struct{ *generator }

const tableNames, columnNames = "p ; q ; r ; x ; y ; z", "a ; b ; c ; d"

var scopeTables = map[string][]string{"p": {"a", "b"}, "q": {"b", "c"}, "r": {"c", "a", "d"}}

// namespace holds the names that are visible in one clause.
type namespace struct {
	tables map[string][]string
	// references holds column references, with and without a qualifier.
	references []string
}

// fromItem is a table or a join. columns is the expansion of a star.
type fromItem struct {
	sql                string
	columns, qualified []string
}

func (g scopeGenerator) generateSchema() (sql string) {
	for _, name := range slices.Sorted(maps.Keys(scopeTables)) {
		columns, constraint, firstValues := scopeTables[name], "", "0 ; 1 ; 2 ; NULL"
		if g.IntN(2) == 0 {
			constraint, firstValues = " NOT NULL", "0 ; 1 ; 2 ; 3"
		}
		sql += fmt.Sprintf("DROP TABLE IF EXISTS %[1]s; CREATE TABLE %[1]s (%s INTEGER%s, %s INTEGER);", name, columns[0], constraint, strings.Join(columns[1:], " INTEGER, "))
		if g.IntN(3) > 0 {
			sql += fmt.Sprintf("CREATE INDEX %[1]s_index ON %[1]s (%s);", name, strings.Join(columns, ", "))
		}
		for range 2 * len(columns) {
			sql += "INSERT INTO " + name + " VALUES (" + g.chooseElement(firstValues)
			for range columns[1:] {
				sql += ", " + g.chooseElement("0 ; 1 ; 2 ; NULL")
			}
			sql += ");"
		}
	}
	return sql
}

func (g scopeGenerator) chooseName(names []string) string { return names[g.IntN(len(names))] }

// enterQuery returns the namespace inside a query of from.
func (n namespace) enterQuery(from fromItem) namespace {
	n.references = slices.DeleteFunc(slices.Clone(n.references), func(reference string) bool {
		qualifier, _, _ := strings.Cut(reference, ".")
		return slices.Contains(from.columns, reference) || slices.ContainsFunc(from.qualified, func(inner string) bool { return strings.HasPrefix(inner, qualifier+".") })
	})
	n.references = slices.Concat(n.references, from.qualified, listUniqueNames(from.columns), listUniqueNames(from.columns))
	return n
}

func listUniqueNames(names []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(names[slices.Index(names, name)+1:], name) })
}

// expandScoped replaces {value}, {condition}, {query} and {cmp} in one of templates.
func (g scopeGenerator) expandScoped(templates string, n namespace, depth int) string {
	return placeholderPattern.ReplaceAllStringFunc(g.chooseElement(templates), func(placeholder string) string {
		switch {
		case placeholder == "{cmp}":
			return g.chooseElement("= ; = ; <> ; < ; >= ; IS DISTINCT FROM")
		case placeholder == "{query}":
			sql, _ := g.generateQuery(n, depth, 1)
			return sql
		case placeholder == "{condition}" && (depth <= 0 || g.IntN(2) == 0):
			return g.expandScoped("{value} {cmp} {value} ; {value} {cmp} {value} ; {value} IS NOT NULL", n, 0)
		case placeholder == "{condition}":
			return g.expandScoped("({condition} OR {condition}) ; {condition} AND {condition} ; EXISTS ({query}) ; NOT EXISTS ({query}) ; "+
				"{value} IN ({query}) ; {value} NOT IN ({query}) ; {value} {cmp} {value} ; ({value}, {value}) {cmp} ({value}, {value})", n, depth-1)
		case depth > 0 && g.IntN(3) == 0:
			return g.expandScoped("({value} + {value}) ; coalesce({value}, {value}) ; CASE WHEN {condition} THEN {value} END ; CAST({value} AS INTEGER) ; "+
				"(SELECT * FROM ({query}) s ORDER BY 1 DESC LIMIT 1) ; least({value}, {value})", n, depth-1)
		case len(n.references) == 0 || g.IntN(8) == 0:
			return g.chooseElement("(0 + 0) ; (0 + 1) ; (0 + 2)") // A bare number could be the position of a result column.
		default:
			return g.chooseName(n.references)
		}
	})
}

func (g scopeGenerator) generateTable(n namespace, depth int, usedAliases map[string]bool) fromItem {
	name := g.chooseName(slices.Sorted(maps.Keys(n.tables)))
	item, alias := fromItem{sql: name, columns: n.tables[name]}, name
	if depth > 0 && g.IntN(4) == 0 {
		item.sql, item.columns = g.generateQuery(n, depth-1, 2)
		item.sql = "(" + item.sql + ")"
	}
	for usedAliases[alias] || g.IntN(4) == 0 {
		alias = g.chooseElement(tableNames)
	}
	if usedAliases[alias] = true; alias != item.sql {
		item.sql += " " + alias
	}
	for _, column := range item.columns {
		item.qualified = append(item.qualified, alias+"."+column)
	}
	return item
}

func (g scopeGenerator) generateJoin(n namespace, depth, tableCount int, usedAliases map[string]bool) fromItem {
	if tableCount == 1 {
		return g.generateTable(n, depth, usedAliases)
	}
	rightCount := 1 + g.IntN(tableCount-1)
	left, right := g.generateJoin(n, depth, tableCount-rightCount, usedAliases), g.generateJoin(n, depth, rightCount, usedAliases)
	if rightCount > 1 {
		right.sql = "(" + right.sql + ")"
	}
	operator := " " + g.chooseElement("JOIN ; LEFT JOIN ; RIGHT JOIN ; FULL JOIN") + " "
	join := combineItems(left, operator, right)
	common := slices.DeleteFunc(listUniqueNames(left.columns), func(name string) bool { return !slices.Contains(listUniqueNames(right.columns), name) })
	switch choice := g.IntN(4); {
	case choice == 0:
		join.sql = left.sql + " NATURAL" + operator + right.sql
	case choice == 1 && len(common) > 0:
		common = []string{g.chooseName(common)}
		join.sql += " USING (" + common[0] + ")"
	default:
		common = nil
		join.sql += " ON " + g.chooseName(left.qualified) + " = " + g.chooseName(right.qualified) + g.expandScoped(" ;  AND {condition}", n.enterQuery(join), depth-1)
	}
	join.columns = append(common, slices.DeleteFunc(join.columns, func(name string) bool { return slices.Contains(common, name) })...)
	return join
}

func combineItems(left fromItem, operator string, right fromItem) fromItem {
	return fromItem{left.sql + operator + right.sql, slices.Concat(left.columns, right.columns), slices.Concat(left.qualified, right.qualified)}
}

func (g scopeGenerator) generateFrom(n namespace, depth int, usedAliases map[string]bool) fromItem {
	item := g.generateJoin(n, depth, 1+g.IntN(3)*g.IntN(2), usedAliases)
	if g.IntN(5) == 0 {
		return combineItems(g.generateTable(n, depth, usedAliases), ", ", item)
	}
	return item
}

func (g scopeGenerator) generateWith(n namespace, depth int) (string, namespace) {
	if depth <= 0 || g.IntN(3) > 0 {
		return "", n
	}
	var definitions []string
	n.tables = maps.Clone(n.tables)
	for _, name := range g.chooseDistinctNames(tableNames, 1+g.IntN(2)) {
		sql, columns := g.generateQuery(n, depth-1, 2)
		n.tables[name] = columns
		definitions = append(definitions, name+" "+g.chooseElement("AS ; AS ; AS MATERIALIZED ; AS NOT MATERIALIZED")+" ("+sql+")")
	}
	return "WITH " + strings.Join(definitions, ", ") + " ", n
}

func (g scopeGenerator) chooseDistinctNames(list string, count int) []string {
	names := strings.Split(list, " ; ")
	g.Shuffle(len(names), func(left, right int) { names[left], names[right] = names[right], names[left] })
	return names[:count]
}

func (g scopeGenerator) generateCore(outer namespace, depth int, names []string) string {
	from := g.generateFrom(outer, depth, map[string]bool{})
	n, own := outer.enterQuery(from), namespace{}.enterQuery(from)
	key, suffix := g.chooseName(own.references), ""
	templates, resultNames, resultDepth := "{value}", n, depth
	switch g.IntN(8) {
	case 0:
		templates, suffix = key+" ; CAST(count(*) AS INTEGER) ; max("+g.chooseName(own.references)+")", " GROUP BY "+key
	case 1:
		templates, resultNames, resultDepth = "{value} ; CAST(rank() OVER (ORDER BY {value} DESC, {value}) AS INTEGER) ; min({value}) OVER (ORDER BY {value})", own, 0
	}
	var results []string
	for _, name := range names {
		results = append(results, g.expandScoped(templates, resultNames, resultDepth)+" AS "+name)
	}
	return g.chooseElement("SELECT ; SELECT ; SELECT DISTINCT") + " " + strings.Join(results, ", ") + " FROM " + from.sql +
		g.expandScoped(" ;  WHERE {condition}", n, depth) + suffix
}

// generateQuery returns a query that sorts by all of its columns, and their names.
func (g scopeGenerator) generateQuery(outer namespace, depth, columnCount int) (string, []string) {
	sql, n := g.generateWith(outer, depth)
	names := g.chooseDistinctNames(columnNames, columnCount)
	sql += g.generateCore(n, depth, names)
	if g.IntN(6) == 0 {
		sql += " " + g.chooseElement("UNION ; UNION ALL ; EXCEPT ; INTERSECT") + " " + g.generateCore(n, depth-1, g.chooseDistinctNames(columnNames, columnCount))
	}
	return sql + " ORDER BY " + strings.Join(names, g.chooseElement(",  ;  DESC, ")) + g.chooseElement(" ;  DESC") + g.chooseElement(" ;  ;  LIMIT 2"), names
}

func (g scopeGenerator) generateRead() string {
	n := namespace{tables: scopeTables}
	if g.IntN(6) == 0 { // The order of an index.
		n.references = []string{"r.c", "a", "d"}
		return g.expandScoped("SELECT * FROM r ; SELECT * FROM r WHERE {condition} ; SELECT * FROM r WHERE c = 1 ; "+
			"SELECT r.* FROM q JOIN r ON q.b = r.d WHERE q.c {cmp} {value} ; SELECT *, count(*) FROM r WHERE {condition} GROUP BY c, a, d", n, 0) + " ORDER BY " +
			g.chooseElement("c, a, d ; c DESC, a DESC, d DESC ; a, d, c ; c, a, d NULLS FIRST ; c DESC, a DESC, d DESC NULLS LAST ; c NULLS FIRST, a, d DESC") + " LIMIT " + g.chooseElement("1 ; 3 ; 2 OFFSET 2")
	}
	sql, _ := g.generateQuery(n, 2, 3)
	return sql
}

// generateWrite returns a write to p, followed by a query of its rows.
func (g scopeGenerator) generateWrite() string {
	with, outer := g.generateWith(namespace{tables: scopeTables}, 1)
	n := outer.enterQuery(fromItem{columns: scopeTables["p"], qualified: []string{"p.a", "p.b"}})
	sql := g.expandScoped("DELETE FROM p WHERE {condition} ; UPDATE p SET b = {value} WHERE {condition} ; UPDATE p SET b = (SELECT count(*) FROM ({query}) s)", n, 2)
	if g.IntN(4) == 0 {
		sql = g.expandScoped("INSERT INTO p SELECT 1, * FROM ({query}) s", outer, 1)
	}
	return with + sql + "; SELECT * FROM p ORDER BY a, b"
}

// dialectTemplates are queries of the table t whose meaning differs in SQLite's dialect.
const dialectTemplates = "SELECT id FROM t ORDER BY {?}, id LIMIT 3 ; SELECT id, {?} AS k FROM t ORDER BY k DESC, id ; " +
	"SELECT id, rank() OVER (ORDER BY {?} DESC), lag(id, CAST({bigint} % 3 AS INTEGER), -1) OVER (ORDER BY id) FROM t ORDER BY id ; " +
	"SELECT string_agg({text}, ',' ORDER BY {?}, id) FROM t ; " +
	"SELECT {text} LIKE {pattern}, {pattern} NOT LIKE {pattern}, {text} ILIKE {pattern} FROM t ORDER BY id ; " +
	"SELECT id FROM t WHERE {pattern} || {text} LIKE {pattern} || {text} || '%' ESCAPE '_' OR {text} LIKE {pattern} ESCAPE '' ORDER BY id ; " +
	"WITH c AS (SELECT id, gen_random_uuid() u, random() r FROM t WHERE {boolean}) SELECT x.id, x.r = y.r, x.r < 1 FROM c x JOIN c y USING (u) ORDER BY 1 ; " +
	"SELECT id, u = u FROM (SELECT id, coalesce({uuid}, gen_random_uuid()) u, random() r FROM t) s WHERE r = r AND r >= 0 ORDER BY id ; " +
	"SELECT id, string_agg({text}, ',') OVER (ORDER BY id ROWS 1 PRECEDING), EXISTS (SELECT DISTINCT {bigint} FROM t LIMIT 1 OFFSET 2) FROM t ORDER BY id ; " +
	"SELECT id, {text} AS k, -id AS \"ID\" FROM t ORDER BY {text} COLLATE \"C\" {order}, id ; " +
	"SELECT id, value, n FROM (SELECT id, id % 3 AS value FROM t WHERE {boolean}) s, generate_series(1, value) n WHERE n {cmp} value ORDER BY id, n ; " +
	"UPDATE audit SET due = now(); SELECT count(*), CURRENT_TIMESTAMP || {text} = now() || {text} FROM t WHERE {timestamptz} < now() GROUP BY 2 ORDER BY 2 ; " +
	"SELECT json_array_length({json}), json({jsonb}), jsonb({json}) FROM t WHERE id = 1 ; " +
	"SELECT key::text, value::text FROM t, json_each({json}) WHERE t.id = 2 ORDER BY 1 ; SELECT key::text, value::text FROM t, jsonb_each({jsonb}) WHERE t.id = 3 ORDER BY 1"

func (g scopeGenerator) generateStatement() generatedStatement {
	g.statement.isRolledBack = true
	switch g.IntN(7) {
	case 3:
		return g.takeStatement(g.generateKeyWrite())
	case 0:
		return g.takeStatement(g.generateWrite())
	case 1, 2:
		return g.takeStatement(g.expandTemplate(g.chooseElement(dialectTemplates), 1))
	default:
		return g.takeStatement(g.generateRead())
	}
}

// generatePattern returns a pattern of LIKE.
func (g *generator) generatePattern() (pattern string) {
	for range g.IntN(4) {
		pattern += g.chooseElement(`% ; % ; _ ; _ ; a ; b ; B ; € ; 1 ; * ; ? ; [ ; ] ; \% ; \_ ; \\ ; \a ; \`)
	}
	return g.formatValue(pattern) + "::text"
}
