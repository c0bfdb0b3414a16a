package querygen

import (
	"strings"
)

// drawColumnOf returns a column of sources whose definition starts with one of prefixes, or else otherwise.
func (g *FreightGenerator) drawColumnOf(sources []freightSource, otherwise string, prefixes ...string) string {
	for range 20 {
		c := g.drawColumn(sources)
		for _, prefix := range prefixes {
			if strings.HasPrefix(c.definition, prefix) {
				return c.name
			}
		}
	}
	return otherwise
}

// drawNumber returns an integer or numeric expression, which may overflow or divide by zero.
func (g *FreightGenerator) drawNumber(sources []freightSource, depth int) string {
	column := g.drawColumnOf(sources, sources[0].alias+".id", "numeric", "numeric", "integer", "bigint", "smallint")
	if depth == 0 {
		return column
	}
	left, right := g.drawNumber(sources, depth-1), g.drawNumber(sources, g.random.IntN(depth))
	constant := g.pick("2", "-3", "0.19", "1.000", "100000", "4611686018427387904", "0.000000001", "123456789012.345678")
	switch g.random.IntN(12) {
	case 0, 1, 2:
		return "(" + left + g.pick(" + ", " - ", " * ") + right + ")"
	case 3, 4:
		return "(" + left + g.pick(" + ", " - ", " * ", " * ", " / ", " % ") + constant + ")"
	case 5:
		return "(" + left + g.pick(" / ", " % ") + g.pick("nullif("+right+", 0)", "nullif("+right+", 0)", column) + ")"
	case 6:
		return "CASE WHEN " + g.drawRestriction(sources) + " THEN " + left + g.pick("", " ELSE "+right, " ELSE 0") + " END"
	case 7:
		return g.pick("coalesce("+left+", "+right+")", "coalesce("+left+", 0)", "nullif("+left+", 1)", "trim_scale(greatest("+left+", "+right+"))")
	case 8:
		return g.pick("round("+left+", 1)", "round("+left+", -2)", "trunc("+left+", 3)", "abs("+left+")", "(-"+left+")", "ceil("+left+"::numeric)")
	case 9:
		return left + g.pick("::numeric", "::numeric", "::bigint", "::integer", "::numeric(20,1)")
	case 10:
		return "length(" + g.drawColumnOf(sources, "'a'", "text", "varchar", "char") + ")"
	}
	return column
}

// drawGroupKey returns an expression whose equal values have the same text.
func (g *FreightGenerator) drawGroupKey(sources []freightSource) string {
	switch g.random.IntN(10) {
	case 0:
		time := g.drawColumnOf(sources, "date '2024-01-01' + "+sources[0].alias+".id::int", "date", "timestamp")
		return g.pick("date_trunc('month', "+time+")", "extract(year FROM "+time+")", "("+time+")::date", "to_char("+time+", 'YYYY-Q')")
	case 1:
		text := g.drawColumnOf(sources, sources[0].alias+".id::text", "text", "varchar", "char")
		return g.pick("upper("+text+")", "left("+text+", 2)", text+" || 'x'", text+" LIKE '%1%'")
	case 2:
		return g.pick("("+g.drawRestriction(sources)+")", sources[0].alias+".id % 7", "trim_scale("+g.drawNumber(sources, 0)+")")
	}
	return g.drawKey(sources)
}

func (g *FreightGenerator) drawAggregate(sources []freightSource, isWindow bool) string {
	number, key, filter := g.drawNumber(sources, g.random.IntN(3)), g.drawKey(sources), ""
	if g.hasChance(4) {
		filter = " FILTER (WHERE " + g.drawRestriction(sources) + ")"
	}
	if strings.HasSuffix(key, "is_active") {
		return g.pick("bool_and(", "bool_or(", "count(") + key + ")" + filter
	}
	switch choice := g.random.IntN(12); {
	case choice < 5:
		return g.pick("sum(", "sum(", "avg(") + number + ")" + filter
	case choice < 7:
		return g.pick("min(", "max(") + g.pick(key, "trim_scale("+number+")") + ")" + filter
	case choice == 7:
		return g.pick("sum(", "avg(", "max(") + g.drawColumnOf(sources, sources[0].alias+".id::float8", "float8") + ")" + filter
	case choice < 10 || isWindow:
		return "count(" + g.pick("*", key) + ")" + filter
	}
	return g.pick("count(DISTINCT "+key+")", "count(DISTINCT "+number+")", "sum(DISTINCT trim_scale("+number+"))", "var_pop("+number+")",
		"string_agg(left("+key+"::text, 9), ',' ORDER BY left("+key+"::text, 9))", "percentile_disc(0.5) WITHIN GROUP (ORDER BY "+key+")") + filter
}

func (g *FreightGenerator) drawGroups(sources []freightSource, clauses string) string {
	var targets, keys []string
	for range g.random.IntN(3) {
		if key := g.drawGroupKey(sources); keys == nil || key != keys[0] {
			targets, keys = append(targets, key), append(keys, key)
		}
	}
	for range 1 + g.random.IntN(3) {
		targets = append(targets, g.drawAggregate(sources, false))
	}
	if keys != nil {
		clauses += " GROUP BY " + g.pick("", "", "", "", "ROLLUP ", "CUBE ") + "(" + strings.Join(keys, ", ") + ")"
	}
	if g.hasChance(5) {
		clauses += " HAVING " + g.pick("count(*) > 2", "sum("+g.drawNumber(sources, 0)+") > 100", "max("+sources[0].alias+".id) % 2 = 0")
	}
	return "SELECT " + strings.Join(targets, ", ") + clauses
}

// drawWindowCall takes a total order of the rows.
func (g *FreightGenerator) drawWindowCall(sources []freightSource, totalOrder string) string {
	window := " OVER (" + g.pick("", "PARTITION BY "+g.drawGroupKey(sources)) + " ORDER BY " + g.drawKey(sources) + g.drawDirection()
	value := g.drawNumber(sources, 0)
	switch g.random.IntN(4) {
	case 0:
		return g.pick("rank()", "dense_rank()", "percent_rank()", "cume_dist()", g.drawAggregate(sources, true)) + window + ")"
	case 1:
		return g.pick("row_number()", "ntile(7)", "lag("+value+")", "lead("+value+", 2, 0)", "first_value("+value+")") + window + ", " + totalOrder + ")"
	}
	return g.pick(g.drawAggregate(sources, true), g.drawAggregate(sources, true), "last_value("+value+")", "nth_value("+value+", 2)") + window + ", " + totalOrder +
		g.pick("", " ROWS 3 PRECEDING", " ROWS BETWEEN 1 FOLLOWING AND 4 FOLLOWING", " ROWS BETWEEN 2 PRECEDING AND 2 FOLLOWING", " ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING") + ")"
}

// drawCorrelatedQuery returns a query of inner that reads outer, with the integer column c1 from id, and the further targets.
func (g *FreightGenerator) drawCorrelatedQuery(inner freightSource, outer []freightSource, id, targets string) string {
	own := []freightSource{inner}
	filter := " FROM " + inner.String() + " WHERE " + g.drawJoinCondition(inner, outer) + g.pick("", "", " AND "+g.drawRestriction(own), " AND "+id+" < "+outer[0].alias+".id")
	key, limit := g.drawKey(own), g.pick(" LIMIT 1", " LIMIT 3", " LIMIT 2 OFFSET 1", " OFFSET 2", " LIMIT 0")
	switch g.random.IntN(7) {
	case 0:
		return "SELECT " + id + " AS c1" + targets + filter
	case 1:
		return "SELECT count(*) AS c1" + filter + " GROUP BY " + key + g.pick("", " HAVING count(*) > 1", " ORDER BY max("+id+")"+limit)
	case 2:
		return g.pick("SELECT DISTINCT "+id+" % 3 AS c1"+filter, "SELECT DISTINCT ON ("+key+") "+id+" AS c1"+filter+" ORDER BY "+key+", "+id+" DESC")
	case 3:
		return "SELECT rank() OVER (ORDER BY " + key + ") AS c1" + targets + filter
	}
	return "SELECT " + id + " AS c1" + targets + filter + " ORDER BY " + key + g.drawDirection() + ", " + id + limit
}

func (g *FreightGenerator) drawSetFunction(sources []freightSource) string {
	id := sources[0].alias + ".id"
	return g.pick("generate_series(1, "+id+" % 4)", "generate_series(1, CASE "+id+" WHEN 40 THEN 1000 END)", "unnest(ARRAY["+g.drawNumber(sources, 0)+", NULL, 1.50])",
		"unnest(string_to_array("+g.drawKey(sources)+"::text, '1'))", "jsonb_array_elements(jsonb_build_array("+id+", "+g.drawKey(sources)+"))")
}

// drawLateralJoin returns a join with the alias l.
func (g *FreightGenerator) drawLateralJoin(sources []freightSource) string {
	inner := g.drawSource()
	own := []freightSource{inner}
	join, subquery := g.pick(" JOIN LATERAL ", " LEFT JOIN LATERAL "), g.drawCorrelatedQuery(inner, sources, inner.alias+".id", ", "+g.drawKey(own)+" AS c2")
	switch g.random.IntN(6) {
	case 0:
		return join + g.pick(g.drawSetFunction(sources), "jsonb_each_text(jsonb_build_object('a', "+g.drawKey(sources)+", 'b', 1))") + g.pick("", " WITH ORDINALITY") + " l ON true"
	case 1:
		return join + "(SELECT " + g.drawAggregate(own, false) + " AS c1, count(*) + " + sources[0].alias + ".id FROM " + inner.String() + " WHERE " + g.drawJoinCondition(inner, sources) + ") l ON true"
	case 2:
		return join + g.pick("(SELECT "+g.drawKey(sources)+", 7)", "(SELECT count(*), max(c1) FROM ("+subquery+") q)") + " l ON true"
	}
	return join + "(" + subquery + ") l ON " + g.pick("true", "true", "l.c1 > 1")
}

// DrawReport returns a query that reads many rows, whose result is defined up to the order of its rows.
func (g *FreightGenerator) DrawReport() string {
	g.aliasCount = 0
	from, sources := g.drawFrom(3)
	if len(sources) == 1 && g.hasChance(4) {
		source := g.drawSource()
		from, sources = from+g.pick(" FULL JOIN ", " RIGHT JOIN ")+source.String()+" ON "+g.drawJoinCondition(source, sources), append(sources, source)
	}
	clauses := " FROM " + from + g.pick("", g.drawWhere(sources), " WHERE "+g.drawRestriction(sources))
	var ids []string
	for _, source := range sources {
		ids = append(ids, source.alias+".id")
	}
	order := strings.Join(ids, ", ")
	switch g.random.IntN(14) {
	case 10, 11, 12:
		return "SELECT " + order + ", l.* FROM " + from + g.drawLateralJoin(sources) + g.pick("", g.drawWhere(sources))
	case 13:
		inner := g.drawSource()
		subquery := g.drawCorrelatedQuery(inner, sources, inner.alias+".id", "")
		return "SELECT " + order + ", " + g.pick("ARRAY(SELECT c1 FROM ("+subquery+") q ORDER BY 1)", ids[0]+" IN ("+subquery+")", "(SELECT sum(c1) FROM ("+subquery+") q)",
			"EXISTS ("+subquery+")", "(SELECT array_agg(c1) FROM (SELECT * FROM ("+subquery+") q ORDER BY 1 DESC LIMIT 3) q)", g.drawSetFunction(sources)) + clauses
	case 0, 1:
		return "SELECT " + order + ", " + g.drawWindowCall(sources, order) + ", " + g.drawWindowCall(sources, order) + clauses
	case 2:
		inner := []freightSource{g.drawSource()}
		filter := " FROM " + inner[0].String() + " WHERE " + g.drawJoinCondition(inner[0], sources) + g.pick("", " AND "+g.drawRestriction(inner))
		return "SELECT " + order + ", " + g.pick("(SELECT count(*)"+filter+")", "(SELECT coalesce(sum("+g.drawNumber(inner, 0)+"), -1)"+filter+")", "EXISTS (SELECT"+filter+")",
			"(SELECT "+g.drawKey(inner)+filter+" ORDER BY "+inner[0].alias+".id DESC LIMIT 1)") + clauses
	case 3:
		otherFrom, others := g.drawFrom(2)
		return "SELECT " + ids[0] + " % 50, " + sources[0].alias + ".tenant" + clauses + g.pick(" UNION ", " UNION ALL ", " INTERSECT ", " EXCEPT ", " EXCEPT ALL ", " INTERSECT ALL ") +
			"SELECT " + others[0].alias + ".id % 40, " + others[0].alias + ".tenant FROM " + otherFrom + " WHERE " + g.drawRestriction(others)
	case 4:
		return "SELECT " + order + ", " + g.drawNumber(sources, 2) + ", " + g.drawColumn(sources).name + clauses
	}
	return g.drawGroups(sources, clauses)
}
