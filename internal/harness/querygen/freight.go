package querygen

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
)

// FreightGenerator draws the statements of an application over indexed tables with skewed values. The tables are large
// enough for the data to decide among plans, and for a scan to cross leaves.
type FreightGenerator struct {
	random *rand.Rand
	// aliasCount is reset for each statement.
	aliasCount int
}

// NewFreightGenerator returns a generator whose statements depend only on seed.
func NewFreightGenerator(seed uint64) *FreightGenerator {
	return &FreightGenerator{random: rand.New(rand.NewPCG(seed, 2))}
}

func (g *FreightGenerator) pick(choices ...string) string {
	return choices[g.random.IntN(len(choices))]
}

func (g *FreightGenerator) hasChance(denominator int) bool { return g.random.IntN(denominator) == 0 }

// freightColumn has the definition of a column, its value for the row number g and the random number h, and literals.
type freightColumn struct {
	name, definition, value string
	literals                []string
}

type freightTable struct {
	name     string
	rowCount int
	columns  []freightColumn
	// indexes holds the ends of CREATE INDEX, of which a schema has a random subset.
	indexes []string
}

var (
	keyLiterals    = []string{"1", "7", "7", "40", "299", "700", "1400", "NULL::int"}
	statusLiterals = []string{"'open'", "'paid'", "'paid'", "'lost'", "'none'"}
	dayLiterals    = []string{"'2024-01-02'::date", "'2024-03-01'::date", "'2024-12-25'::date", "'2025-03-01'::date"}
	freightTables  = []freightTable{
		{"customers", 300, []freightColumn{
			{"id", "integer PRIMARY KEY", "g", keyLiterals},
			{"email", "varchar(40) UNIQUE", "CASE WHEN h % 9 > 0 THEN 'c' || g END", []string{"'c7'", "'c40'", "'c9'", "'d'"}},
			{"country", "char(3) NOT NULL", "(ARRAY['DE', 'DE', 'DE', 'NL', 'de'])[h % 5 + 1]", []string{"'DE'", "'NL '", "'US'"}},
			{"tenant", "smallint", "CASE WHEN h % 2 = 0 THEN 1 ELSE nullif(h % 31, 3) END", []string{"1", "2", "30"}},
			{"is_active", "boolean", "nullif(h % 7, 1) > 0", []string{"true", "false"}},
			{"credit", "numeric", "round(nullif(h % 500, 1) / 7.0, h % 4)", []string{"0", "10.5", "60"}},
		}, []string{"(tenant)", "(country, tenant)", "(is_active)", "(lower(email))", "(credit DESC)"}},
		{"shipments", 1500, []freightColumn{
			{"id", "bigint PRIMARY KEY", "g", keyLiterals},
			{"customer_id", "integer", "CASE WHEN h % 5 = 0 THEN 7 ELSE nullif(h % 311, 5) END", keyLiterals},
			{"status", "text NOT NULL", "CASE WHEN h % 200 = 0 THEN 'lost' WHEN g > 1200 THEN 'open' ELSE 'paid' END", statusLiterals},
			{"tenant", "smallint NOT NULL", "CASE WHEN h % 3 > 0 THEN 1 ELSE h % 31 END", []string{"1", "2", "30"}},
			{"day", "date", "date '2024-01-01' + g / 4 + nullif(h % 20, 0)", dayLiterals},
			{"created", "timestamptz NOT NULL", "timestamptz '2024-01-01' + g * interval '7 hours'", append([]string{"'2024-06-01 12:00'::timestamptz"}, dayLiterals...)},
			{"deleted", "timestamp", "CASE WHEN h % 50 = 0 THEN timestamp '2024-03-01' END", dayLiterals},
			{"net", "numeric(12,2)", "nullif(h % 100000, 7) / 100.0 - 100", []string{"0", "1.5", "850"}},
			{"weight", "float8", "nullif(h % 4000, 2) / 4.0", []string{"0.25", "500", "990"}},
			{"note", "text", "CASE WHEN h % 97 = 0 THEN repeat(md5(g::text), 300) WHEN h % 3 > 0 THEN 'nö' || h % 40 END", []string{"'nö1'", "'nö33'", "'a'"}},
		}, []string{"(customer_id)", "(customer_id, created)", "(status)", "(status, day DESC)", "(tenant)", "(day)", "(created)", "(deleted)", "(net) INCLUDE (day)",
			"(day) WHERE status = 'open'", "(customer_id) WHERE deleted IS NULL"}},
		{"charges", 2500, []freightColumn{
			{"id", "integer NOT NULL UNIQUE", "g", keyLiterals},
			{"shipment_id", "bigint NOT NULL", "CASE WHEN h % 9 = 0 THEN 7 ELSE 1 + h % 1600 END", keyLiterals},
			{"status", "varchar(8)", "(ARRAY['open', 'paid', 'paid', NULL])[h % 4 + 1]", statusLiterals},
			{"tenant", "smallint", "CASE WHEN h % 5 > 0 THEN 1 ELSE h % 31 END", []string{"1", "2", "30"}},
			{"quantity", "integer", "CASE WHEN h % 700 = 0 THEN 2147483647 ELSE nullif(h % 12, 11) END", []string{"0", "3", "10"}},
			{"amount", "numeric", "CASE WHEN h % 400 = 0 THEN 9e17 + h WHEN h % 900 = 1 THEN 1e40 ELSE round(nullif(h % 9000, 3) / 9.0, h % 3) END", []string{"0", "1.50", "990"}},
		}, []string{"(shipment_id)", "(shipment_id, status)", "(tenant)", "(status, quantity)", "(amount)"}},
	}
	// freightJoins holds, for the indexes of two tables, conditions on their aliases.
	freightJoins = map[[2]int][]string{
		{0, 1}: {"%[1]s.id = %[2]s.customer_id", "%[1]s.id = %[2]s.customer_id", "%[1]s.tenant = %[2]s.tenant AND %[1]s.id = %[2]s.customer_id"},
		{1, 2}: {"%[1]s.id = %[2]s.shipment_id", "%[1]s.id = %[2]s.shipment_id", "%[1]s.tenant = %[2]s.tenant AND %[1]s.customer_id = %[2]s.id"},
		{0, 2}: {"%[1]s.id = %[2]s.quantity"},
		{1, 1}: {"%[1]s.customer_id = %[2]s.id", "%[1]s.status = %[2]s.status AND %[1]s.weight = %[2]s.weight"},
		{0, 0}: {"%[1]s.tenant = %[2]s.id"},
		{2, 2}: {"%[1]s.shipment_id = %[2]s.id"},
	}
)

// DrawSchema returns the statements that create and fill the tables.
func (g *FreightGenerator) DrawSchema() (statements []string) {
	for _, table := range freightTables {
		var definitions, values []string
		for _, c := range table.columns {
			hash := fmt.Sprintf("((g * g::bigint * %d + g * %d::bigint) %% 1000003)::int", 1+g.random.IntN(999), g.random.IntN(999999))
			definitions, values = append(definitions, c.name+" "+c.definition), append(values, "(SELECT "+c.value+" FROM (SELECT "+hash+" AS h) r)")
		}
		statements = append(statements, "CREATE TABLE "+table.name+" ("+strings.Join(definitions, ", ")+")",
			fmt.Sprintf("INSERT INTO %s SELECT %s FROM generate_series(1, %d) g", table.name, strings.Join(values, ", "), table.rowCount))
		for position, index := range table.indexes {
			if position == 0 && !g.hasChance(8) || !g.hasChance(3) {
				statements = append(statements, "CREATE INDEX ON "+table.name+" "+index)
			}
		}
	}
	if g.hasChance(2) {
		statements = append(statements, "ANALYZE")
	}
	return statements
}

// freightSource is a table with an alias.
type freightSource struct {
	tableIndex int
	alias      string
}

func (g *FreightGenerator) drawSource() freightSource {
	g.aliasCount++
	return freightSource{[]int{0, 1, 1, 2}[g.random.IntN(4)], "s" + strconv.Itoa(g.aliasCount)}
}

func (s freightSource) String() string { return freightTables[s.tableIndex].name + " " + s.alias }

// drawColumn returns a column of sources, with a qualified name.
func (g *FreightGenerator) drawColumn(sources []freightSource) freightColumn {
	source := sources[g.random.IntN(len(sources))]
	columns := freightTables[source.tableIndex].columns
	drawn := columns[g.random.IntN(len(columns))]
	drawn.name = source.alias + "." + drawn.name
	return drawn
}

func (g *FreightGenerator) drawJoinCondition(source freightSource, earlier []freightSource) string {
	other := earlier[g.random.IntN(len(earlier))]
	if source.tableIndex > other.tableIndex {
		source, other = other, source
	}
	return fmt.Sprintf(g.pick(freightJoins[[2]int{source.tableIndex, other.tableIndex}]...), source.alias, other.alias)
}

func (g *FreightGenerator) drawRestriction(sources []freightSource) string {
	c := g.drawColumn(sources)
	value, other := g.pick(c.literals...), g.pick(c.literals...)
	switch g.random.IntN(12) {
	case 0:
		return "(" + g.drawRestriction(sources) + " OR " + g.drawRestriction(sources) + ")"
	case 1, 2:
		return c.name + g.pick(" IS NULL", " IS NULL", " IS NOT NULL", " IS NOT DISTINCT FROM "+value)
	case 3:
		return c.name + " IN (" + value + ", " + other + ")"
	case 4:
		return g.pick(c.name+" BETWEEN "+value+" AND "+other, "("+c.name+", "+sources[0].alias+".id) > ("+value+", 40)",
			"("+c.name+g.pick(" < ", " > ")+value+" OR "+c.name+" = "+g.pick(value, other)+" AND "+sources[0].alias+".id < 40)")
	case 5, 6, 7:
		return c.name + g.pick(" < ", " >= ", " > ", " <> ") + value
	}
	switch {
	case c.definition == "boolean":
		return g.pick("", "NOT ") + c.name
	case strings.HasSuffix(c.name, "email"):
		return g.pick(c.name+" LIKE 'c1%'", "lower("+c.name+") = "+value, c.name+" = "+value)
	}
	return c.name + " = " + value
}

// drawFrom returns a join of up to maxCount tables.
func (g *FreightGenerator) drawFrom(maxCount int) (sql string, sources []freightSource) {
	sources = []freightSource{g.drawSource()}
	if sql = sources[0].String(); g.hasChance(6) {
		sql = "(SELECT * FROM " + sql + " WHERE " + g.drawRestriction(sources) + ") " + sources[0].alias
	}
	for range g.random.IntN(maxCount) {
		source := g.drawSource()
		if sql += g.pick(" JOIN ", " JOIN ", " JOIN ", " LEFT JOIN ") + source.String() + " ON " + g.drawJoinCondition(source, sources[len(sources)-1:]); g.hasChance(4) {
			sql += " AND " + g.drawRestriction([]freightSource{source})
		}
		sources = append(sources, source)
	}
	return sql, sources
}

func (g *FreightGenerator) drawTerms(sources []freightSource) []string {
	terms := []string{g.pick("1 = 1", g.drawRestriction(sources), g.drawRestriction(sources))}
	for range g.random.IntN(3) {
		terms = append(terms, g.drawRestriction(sources))
	}
	return terms
}

func (g *FreightGenerator) drawWhere(sources []freightSource) string {
	terms := g.drawTerms(sources)
	for g.hasChance(4) {
		from, inner := g.drawFrom(2)
		filter, condition := " FROM "+from+" WHERE "+strings.Join(g.drawTerms(inner), " AND "), g.drawJoinCondition(inner[0], sources)
		if left, right, _ := strings.Cut(condition, " = "); g.hasChance(2) && !strings.Contains(right, " AND ") {
			if strings.HasPrefix(left, inner[0].alias+".") {
				left, right = right, left
			}
			terms = append(terms, left+g.pick(" IN", " IN", " IN", " NOT IN")+" (SELECT "+right+filter+")")
		} else {
			terms = append(terms, g.pick("", "", "NOT ")+"EXISTS (SELECT"+filter+" AND "+condition+")")
		}
	}
	return " WHERE " + strings.Join(terms, " AND ")
}

func (g *FreightGenerator) drawDirection() string {
	return g.pick("", "", " DESC", " DESC", " NULLS FIRST", " DESC NULLS LAST")
}

// drawKey returns a column whose equal values have the same text.
func (g *FreightGenerator) drawKey(sources []freightSource) string {
	for {
		if c := g.drawColumn(sources); c.definition != "numeric" {
			return c.name
		}
	}
}

// DrawLookup returns a query with a defined order, or a write that returns its rows in any order.
func (g *FreightGenerator) DrawLookup() (sql string, isWrite bool) {
	g.aliasCount = 0
	if g.hasChance(8) {
		target := []freightSource{g.drawSource()}
		return g.pick("DELETE FROM "+target[0].String(), "UPDATE "+target[0].String()+" SET tenant = tenant + 1") + g.drawWhere(target) + " RETURNING id, tenant", true
	}
	from, sources := g.drawFrom(3)
	var ids []string
	for _, source := range sources {
		ids = append(ids, source.alias+".id")
	}
	g.random.Shuffle(len(ids), func(left, right int) { ids[left], ids[right] = ids[right], ids[left] })
	key, direction, clauses := g.drawKey(sources), g.drawDirection(), " FROM "+from+g.drawWhere(sources)
	limit, order := g.pick(" LIMIT 1", " LIMIT 5", " LIMIT 20 OFFSET 30", ""), " ORDER BY "+key+direction+", "+strings.Join(ids, direction+", ")+direction
	switch g.random.IntN(12) {
	case 0:
		return "SELECT count(*), sum(" + ids[0] + ")" + clauses, false
	case 1:
		if key = g.drawKey(sources); !strings.HasSuffix(key, "is_active") {
			return "SELECT " + g.pick("min("+key+")", "max("+key+")", "max("+key+"), min("+key+")") + clauses, false
		}
	case 2:
		return "SELECT " + key + ", count(*)" + clauses + " GROUP BY 1 ORDER BY 1" + direction + limit, false
	case 3:
		return "SELECT DISTINCT " + key + ", " + ids[0] + clauses + " ORDER BY 1" + direction + ", 2" + limit, false
	case 4:
		return "SELECT DISTINCT ON (" + key + ") " + strings.Join(ids, ", ") + clauses + order + limit, false
	case 5:
		return "SELECT count(*) FROM (SELECT 1" + clauses + limit + ") page", false
	case 6:
		source := g.drawSource()
		source.tableIndex = 1
		return "SELECT c.id, n FROM customers c LEFT JOIN (SELECT " + g.pick("customer_id", "customer_id", "tenant") + " AS key, count(*) AS n FROM " + source.String() + g.drawWhere([]freightSource{source}) +
			" GROUP BY 1) g ON key = c.id WHERE " + g.drawRestriction([]freightSource{{0, "c"}}) + " ORDER BY 1" + limit, false
	case 7:
		order = " ORDER BY " + strings.Join(ids, direction+", ")
	}
	return "SELECT " + strings.Join(ids, ", ") + clauses + order + limit, false
}
