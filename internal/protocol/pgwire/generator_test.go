package pgwire

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
)

// family is the column types, values and expressions of one kind. In a template, {name} stands for an
// expression of that family, {?} for one of a random family that is the same throughout, {cmp}
// for a comparison operator, and {order} for a sort direction. Lists are separated by " ; ".
type family struct {
	columnTypes, values string
	// operations never fail. failingOperations can fail, depending on the values.
	operations, failingOperations string
}

const timestampValues = "2026-03-01 ; 2026-03-01T00:00:00Z ; 2026-03-01 10:00:00+00 ; 2026-03-01 10:00 ; 2026-03-31 22:00:00-05 ; " +
	"2024-02-29 23:59:59.9999995 ; 2026-01-31T08:15:30.25+05:30 ; 1999-12-31 23:59:59.5 ; 1969-07-20 20:17:40.000001"

var families = map[string]family{
	"bigint": {
		"BIGINT", "0 ; 1 ; -1 ; 2 ; 7 ; 30 ; -45 ; 100 ; 1999",
		"{bigint} + {bigint} ; {bigint} - {bigint} ; {bigint} * 3 ; {bigint} / nullif({bigint}, 0) ; {bigint} % nullif({bigint}, 0) ; - {bigint} ; " +
			"abs({bigint}) ; CAST({numeric} % 1000 AS BIGINT) ; CAST(least({float8}, 1000) AS BIGINT) % 1000 ; ({date} - {date}) % 1000 ; " +
			"length({text}) ; length({bytea}) ; {bigint} & {bigint} ; CAST({boolean} AS INTEGER)",
		"{bigint} / {bigint} ; {bigint} * 4611686018427387904 ; {bigint} + 9223372036854775807 ; CAST({text} AS BIGINT) ; {bigint}::int << 24 ; CAST({bigint} * 40 AS SMALLINT)",
	},
	"numeric": {
		"NUMERIC(12,2) ; NUMERIC(15,4) ; DECIMAL(9,0) ; NUMERIC(8,3)", "0 ; 0.10 ; 0.2 ; 1.10 ; 2.675 ; -2.5 ; 19.00 ; 19.99 ; 50.00 ; 10.005 ; 1e3 ; -0.004 ; 9999.995",
		"{numeric} + {numeric} ; {numeric} - {numeric} ; {numeric} * {numeric} ; {numeric} / nullif({numeric}, 0) ; {numeric} / 100 ; " +
			"{numeric} % nullif({numeric}, 0) ; {bigint} * {numeric} ; {bigint} / 3.0 ; - {numeric} ; round({numeric}, 2) ; round({numeric}) ; " +
			"round({numeric}, -1) ; trunc({numeric}, 1) ; abs({numeric}) ; ceil({numeric}) ; floor({numeric}) ; sign({numeric}) ; " +
			"CAST({bigint} AS NUMERIC) ; CAST({float8} AS NUMERIC) ; {float4}::numeric ; trim_scale({numeric}) ; {numeric}::numeric(60,1) ; coalesce({bigint}, {numeric}) ; " +
			"extract(epoch FROM {timestamptz}) ; extract(second FROM {timestamp}) ; extract(week FROM {date}) ; extract(dow FROM {timestamp}) ; " +
			"extract(epoch FROM {interval}) ; extract(hour FROM {interval})",
		"{numeric} / {numeric} ; CAST({numeric} AS NUMERIC(3,1)) ; CAST({text} AS NUMERIC)",
	},
	"float8": {
		"DOUBLE PRECISION", "0.5 ; 2.5 ; -1.5 ; 0.1 ; 3 ; 1e-7 ; 123.456",
		"{float8} + {float8} ; {float8} - {numeric} ; {float8} * {bigint} + 1 ; {float8} / nullif({float8}, 0) + 1 ; round({float8}) + 1 ; " +
			"{float4} * {bigint} + 1 ; {float4} - {numeric} ; coalesce({float4}, {float8}) ; floor({float4}) + 1 ; " +
			"abs({float8}) ; floor({float8}) ; CAST({numeric} AS DOUBLE PRECISION) ; sqrt(abs({float8})) ; ceil({bigint}) ; date_part('month', {date})",
		"{float8} / ({float8} - 3) ; {float8} * 1e308 ; sqrt({float8})",
	},
	"float4": {
		"FLOAT4 ; FLOAT(20)", "0.5 ; 0.1 ; -2.675 ; 19.99 ; 3 ; 1e-7 ; 3.14159265358979 ; 1234567",
		"{float4} + {float4} ; {float4} - '0.1' ; {float4} * {float4} + '1' ; {float4} / nullif({float4}, 0) + '1' ; abs(- {float4}) ; {float8}::float4 ; " +
			"CAST({numeric} % 1000 AS FLOAT4) ; coalesce({float4}, {numeric}) ; least({bigint}, {float4})",
		"{float4} * '1e38' ; CAST({text} AS FLOAT4)",
	},
	"bpchar": {
		"CHAR(5) ; CHARACTER(7)", "a ; a  ; B ; EUR ; EUR   ; 9 € ; b",
		"{text}::char(3) ; CAST({bpchar} AS CHAR(2)) ; coalesce({bpchar}, 'a ') ; coalesce({bpchar}, {text}) ; CASE WHEN {boolean} THEN {text} ELSE {bpchar} END",
		"",
	},
	"boolean": {
		"BOOLEAN", "t ; false ; yes ; 0",
		"{?} {cmp} {?} ; {?} {cmp} {?} ; {?} = {?} ; {numeric} {cmp} {numeric} ; {numeric} {cmp} {bigint} ; {float8} {cmp} {numeric} ; " +
			"{date} {cmp} {timestamp} ; {timestamptz} {cmp} {date} ; {timestamp} {cmp} {timestamptz} ; {?} BETWEEN {?} AND {?} ; " +
			"{bigint} NOT BETWEEN {numeric} AND {bigint} ; {?} IN ({?}, {?}) ; {date} IN ({timestamp}, {date}) ; {?} IS DISTINCT FROM {?} ; {?} IS NULL ; " +
			"{float4} {cmp} {numeric} ; {float8} {cmp} {float4} ; {float4} {cmp} 0.1 ; {float4} IN (0.1, {numeric}) ; {bpchar} {cmp} 'a ' ; {text} {cmp} {bpchar} ; " +
			"{bpchar} IN ({text}, 'EUR ') ; {text} IN ({bpchar}, {text}) ; {bpchar} LIKE '%  ' ; " +
			"NOT {boolean} ; {boolean} AND {boolean} ; {boolean} OR {boolean} ; {boolean} IS NOT TRUE ; ({numeric}, {?}) {cmp} ({numeric}, {?})",
		"",
	},
	"text": {
		"TEXT ; VARCHAR(5)", "a ; a  ; B ; EUR ; 42 ; 1.0 ; 1.00 ; 9 € ; b",
		"CAST({?} AS TEXT) ; {text} || {text} ; {text} || {numeric} ; {text} || {bigint} + 1 ; {date} || {text} ; {text} || {boolean} ; " +
			"concat({?}, {text}) ; upper({text}) ; substr({text}, 2, 3) ; right({text}, 2) ; {text}::varchar(2) ; {jsonb} ->> 'a' ; " +
			"{bpchar} || {text} ; coalesce({text}, {bpchar}) ; {jsonb} ->> 0 ; {json} ->> 'b' ; replace({text}, '0', 'x')",
		"",
	},
	"bytea": {"BYTEA", `\xcafe ; \x ; abc ; \x00ff`, "{bytea} || {bytea} ; substr({bytea}, 2)", ""},
	"date": {
		"DATE", "2026-03-01 ; 2026-3-31 ; 2024-02-29 ; 2026-01-31 ; 1999-12-31 ; 20260415",
		"{date} + 90 ; {date} - 30 ; 1 + {date} ; {date} + CAST({bigint} AS INTEGER) ; CAST({timestamptz} AS DATE) ; date({timestamp})",
		"CAST({text} AS DATE)",
	},
	"timestamp": {
		"TIMESTAMP ; TIMESTAMP(0)", timestampValues,
		"{timestamp} + {interval} ; {timestamp} - {interval} ; {date} + {interval} ; date_trunc('month', {timestamp}) ; " +
			"date_trunc('week', {timestamp}) ; CAST({date} AS TIMESTAMP) ; {timestamptz}::timestamp(1)",
		"",
	},
	"timestamptz": {
		"TIMESTAMPTZ ; TIMESTAMP(3) WITH TIME ZONE", timestampValues,
		"{timestamptz} - {interval} ; {interval} + {timestamptz} ; date_trunc('hour', {timestamptz}) ; date_trunc('quarter', {date}) ; " +
			"coalesce({date}, {timestamptz})",
		"",
	},
	"time": {"TIME", "10:00 ; 9:05:00.5 ; 23:59:59 ; 10:00:00", "CAST({timestamp} AS TIME)", ""},
	"interval": {
		"", "1 day ; 24 hours ; 1 month ; -1 year 2 days ; 1.5 hours ; 30 days 0.000001 seconds ; -00:30:00",
		"{timestamp} - {timestamp} ; {timestamptz} - {date} ; {time} - {time} ; {interval} + {interval} ; {interval} * 3 ; - {interval}",
		"",
	},
	"uuid": {"UUID", "A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11 ; a0eebc999c0b4ef8bb6d6bb9bd380a11 ; {00000000-0000-0000-0000-0000000000e1}", "", "CAST({text} AS UUID)"},
	"json": {"JSON", `{"b": [1,  2.50], "a":null} ; [1,"x"] ; "text" ; 5 ; {"b":"\u0041"}`, "{json} -> 'b' ; {json} -> -1 ; CAST({jsonb} AS JSON)", ""},
	"jsonb": {
		"JSONB", `{"b":2,"a":1.50} ; {"a": 1.5, "b": 2} ; {"a":{"cc":true,"d":[1e1]}} ; [1, "b", null] ; {"a":"x\ty"} ; {}`,
		"{jsonb} || {jsonb} ; ({jsonb} || '[]') - 'b' ; {jsonb} -> 'a' ; CAST({json} AS JSONB) ; {jsonb} || {jsonb} -> 'a'",
		"{jsonb} - 'b' ; {jsonb} - 0 ; CAST({text} AS JSONB)",
	},
}

// choiceOperations apply to every family, which {=} stands for. They do not evaluate all of their operands.
const choiceOperations = "coalesce({=}, {=}) ; CASE WHEN {boolean} THEN {=} ELSE {=} END ; CASE {?} WHEN {?} THEN {=} END ; " +
	"nullif({=}, {=}) ; greatest({=}, {=}) ; least({=}, {=}) ; (SELECT {=})"

var (
	familyNames        = slices.Sorted(maps.Keys(families))
	placeholderPattern = regexp.MustCompile(`\{([a-z0-9]+|[?=])\}`)
)

type generatedColumn struct{ name, family string }

// generatedStatement is one statement in both dialects.
type generatedStatement struct {
	sql string
	// referenceSQL replaces sql on PostgreSQL, if it is set.
	referenceSQL string
	parameters   [][]byte
	// isIllTyped is set if an operand was replaced by one of a random family.
	isIllTyped bool
	// isRolledBack runs the statement in a transaction that does not commit.
	isRolledBack bool
}

type generator struct {
	*rand.Rand
	// columns are those of the table t. Expressions name them with qualifier.
	columns   []generatedColumn
	qualifier string
	statement generatedStatement
	// isDefinition excludes parameters, subqueries and operands of the wrong type.
	isDefinition bool
}

func (g *generator) chooseElement(list string) string {
	elements := strings.Split(list, " ; ")
	return elements[g.IntN(len(elements))]
}

func (g *generator) chooseFamily() string {
	if g.IntN(4) == 0 {
		return "numeric"
	}
	return familyNames[g.IntN(len(familyNames))]
}

func (g *generator) chooseColumn() generatedColumn { return g.columns[g.IntN(len(g.columns))] }

// generateValue returns a literal or a parameter that has no type yet.
func (g *generator) generateValue(familyName string) string {
	text := g.chooseElement(families[familyName].values)
	if familyName == "numeric" && g.IntN(3) == 0 {
		text = fmt.Sprintf("%d.%0*d", g.IntN(2000)-500, 1+g.IntN(5), g.IntN(1000))
	}
	return g.formatValue(text)
}

func (g *generator) formatValue(text string) string {
	if g.isDefinition || g.IntN(4) > 0 {
		return "'" + text + "'"
	}
	g.statement.parameters = append(g.statement.parameters, []byte(text))
	return fmt.Sprint("$", len(g.statement.parameters))
}

func (g *generator) generateLeaf(familyName string) string {
	candidates := slices.DeleteFunc(slices.Clone(g.columns), func(column generatedColumn) bool { return column.family != familyName })
	switch {
	case len(candidates) > 0 && g.IntN(4) > 0:
		return g.qualifier + candidates[g.IntN(len(candidates))].name
	case familyName == "numeric" && g.IntN(2) == 0:
		return fmt.Sprintf("%d.%d", g.IntN(50), g.IntN(1000))
	default:
		return g.generateValue(familyName) + "::" + familyName
	}
}

func (g *generator) generateExpression(familyName string, depth int) string {
	if !g.isDefinition && g.IntN(60) == 0 {
		familyName, g.statement.isIllTyped = g.chooseFamily(), true
	}
	template := g.chooseElement(families[familyName].operations)
	if g.IntN(5) == 0 {
		template = strings.ReplaceAll(g.chooseElement(choiceOperations), "{=}", "{"+familyName+"}")
	}
	switch column := g.chooseColumn(); {
	case depth <= 0, template == "", g.IntN(4) == 0, g.isDefinition && strings.Contains(template, "SELECT"):
		return g.generateLeaf(familyName)
	case familyName == "boolean" && g.IntN(4) == 0:
		return "(" + g.qualifier + column.name + g.expandTemplate(" {cmp} ", 0) + g.generateValue(column.family) + ")"
	default:
		return "(" + g.expandTemplate(template, depth-1) + ")"
	}
}

func (g *generator) expandTemplate(template string, depth int) string {
	randomFamily := g.chooseFamily()
	return placeholderPattern.ReplaceAllStringFunc(template, func(placeholder string) string {
		switch name := strings.Trim(placeholder, "{}"); name {
		case "cmp":
			return g.chooseElement("= ; <> ; < ; <= ; > ; >=")
		case "order":
			return g.chooseElement(" ;  ; DESC ; DESC ; NULLS FIRST ; DESC NULLS LAST")
		case "pattern":
			return g.generatePattern()
		case "?":
			return g.generateExpression(randomFamily, depth)
		default:
			return g.generateExpression(name, depth)
		}
	})
}

// takeStatement replaces @order. The operand of an ill-typed aggregate can be a floating-point number,
// whose sum depends on the order of the rows, and an UPDATE changes that order in PostgreSQL.
func (g *generator) takeStatement(sql string) generatedStatement {
	statement, order := g.statement, ""
	if statement.isIllTyped {
		order = " ORDER BY id"
	}
	statement.sql, g.statement = strings.ReplaceAll(sql, "@order", order), generatedStatement{}
	return statement
}

// generateSchema returns the statements that create t with its rows and indexes, the table audit
// with a trigger that fills it, and the view v.
func (g *generator) generateSchema() (statements []generatedStatement) {
	addStatement := func(sql string) { statements = append(statements, g.takeStatement(sql)) }
	g.isDefinition = true
	definitions := "id BIGINT PRIMARY KEY"
	for index, familyName := range append([]string{"numeric", "bigint", "date", "timestamptz"}, familyNames...) {
		if columnTypes := families[familyName].columnTypes; columnTypes != "" {
			g.columns = append(g.columns, generatedColumn{fmt.Sprint(familyName, "_", index), familyName})
			definitions += fmt.Sprintf(", %s_%d %s DEFAULT %s", familyName, index, g.chooseElement(columnTypes), g.generateValue(familyName))
		}
	}
	addStatement("CREATE TABLE t (" + definitions + ", total NUMERIC(15,1) GENERATED ALWAYS AS (numeric_0 * bigint_1 / 7) STORED" +
		", CHECK (numeric_0 + 0.1 <> 1.2 OR date_2 + 30 <> '2026-03-31'))")
	for index := range 4 {
		addStatement(fmt.Sprintf("CREATE INDEX i%d ON t (%s)", index, g.columns[g.IntN(4)].name))
	}
	for id := range 8 {
		addStatement(g.generateInsert(id))
	}
	addStatement(g.expandTemplate("CREATE VIEW v AS SELECT id, {numeric} AS amount, {date} AS due, {?} AS other FROM t", 2))
	addStatement("CREATE TABLE audit (id BIGINT, amount NUMERIC(15,2), due DATE)")
	g.qualifier = "new."
	body := g.expandTemplate("INSERT INTO audit VALUES (new.id, {numeric} % 1000000, {date});", 1)
	g.qualifier, g.isDefinition = "", false
	g.statement.referenceSQL = "CREATE OR REPLACE FUNCTION record_update() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN " + body +
		" RETURN NULL; END $$; CREATE TRIGGER r AFTER UPDATE ON t FOR EACH ROW EXECUTE FUNCTION record_update()"
	addStatement("CREATE TRIGGER r AFTER UPDATE ON t BEGIN " + body + " END")
	return statements
}

func (g *generator) generateInsert(id int) string {
	names, values := "id", fmt.Sprint(id)
	for _, column := range g.columns {
		switch g.IntN(8) {
		case 0:
		case 1:
			names, values = names+", "+column.name, values+", NULL"
		default:
			names, values = names+", "+column.name, values+", "+g.generateValue(column.family)
		}
	}
	return "INSERT INTO t (" + names + ") VALUES (" + values + ")"
}

// queryTemplates avoid results that depend on which of several equal values represents a group.
const queryTemplates = "SELECT id, {?} FROM t ORDER BY id ; SELECT {?}, {numeric} FROM t ORDER BY id ; SELECT id FROM t WHERE {boolean} ORDER BY id ; " +
	"SELECT id FROM t WHERE {boolean} ORDER BY id ; SELECT id, {?} AS k FROM t ORDER BY k {order}, id ; " +
	"SELECT id FROM t ORDER BY {?} {order}, id LIMIT 4 ; SELECT sum({numeric}@order), avg({numeric}@order), sum({bigint}@order) / 7, avg({bigint}@order), count({?}) FROM t ; " +
	"SELECT round(min({numeric}), 9), max({date}), min({timestamptz}), max({text}), count(DISTINCT {?}), sum({interval}@order) FROM t ; " +
	"SELECT min(id), count(*), sum({numeric}@order) FROM t GROUP BY {?} HAVING sum({numeric}@order) {cmp} 20 ORDER BY 1 ; " +
	"SELECT sum({float8} ORDER BY id) AS a, avg({float8} ORDER BY id) AS b, sum({float4} ORDER BY id) AS c, avg(DISTINCT {float4}) AS d FROM t ; " +
	"SELECT id, sum({float4}) OVER w AS a, avg({float8}) OVER w AS b FROM t WINDOW w AS (ORDER BY id ROWS 2 PRECEDING) ORDER BY id ; " +
	"SELECT count(*) FROM (SELECT DISTINCT {?} FROM t) AS s ; SELECT count(*) FROM (SELECT {?} FROM t UNION SELECT {?} FROM t) AS s ; " +
	"SELECT id, {numeric} AS k FROM t UNION ALL SELECT -id - 1, {bigint} FROM t ORDER BY k {order}, id ; " +
	"SELECT id FROM t WHERE {?} IN (SELECT {?} FROM t) ORDER BY id ; SELECT id FROM t WHERE {numeric} {cmp} (SELECT avg({numeric}@order) FROM t) ORDER BY id ; " +
	"WITH c AS (SELECT id, {numeric} AS a, {?} AS b FROM t) SELECT x.id, y.id, x.a * y.a FROM c x JOIN c y ON x.b {cmp} y.b ORDER BY 1, 2 ; " +
	"SELECT id, sum({numeric}) OVER (ORDER BY id ROWS 2 PRECEDING), rank() OVER (ORDER BY {?} {order}), lag({?}) OVER (ORDER BY id) FROM t ORDER BY id ; " +
	"SELECT id, amount / 3, due + 1, other FROM v WHERE amount {cmp} 19.99 OR due {cmp} '2026-03-01' ORDER BY amount {order}, id ; " +
	"SELECT id, amount + {numeric} FROM v JOIN t USING (id) WHERE amount {cmp} {numeric} ORDER BY id"

func (g *generator) generateStatement(index int) generatedStatement {
	column := g.chooseColumn()
	switch failing := families[column.family].failingOperations; g.IntN(16) {
	case 0:
		return g.takeStatement(g.generateInsert(100+index) + " RETURNING *")
	case 1:
		return g.takeStatement(g.expandTemplate("DELETE FROM t WHERE id > 5 AND {boolean}", 2))
	case 2, 3:
		return g.takeStatement(g.expandTemplate("UPDATE t SET "+column.name+" = {"+column.family+"} WHERE {boolean}", 2))
	case 4:
		return g.takeStatement(g.expandTemplate(g.chooseElement("UPDATE t SET bigint_1 = bigint_1 * 1.075 ; UPDATE t SET date_2 = {timestamptz} ; "+
			"UPDATE t SET numeric_0 = {float8} ; INSERT INTO audit SELECT id, {numeric}, {timestamp} FROM t WHERE id = 1"), 1))
	case 5:
		if failing != "" {
			return g.takeStatement(g.expandTemplate("SELECT "+g.chooseElement(failing)+" FROM t ORDER BY id", 1))
		}
	}
	return g.takeStatement(g.expandTemplate(g.chooseElement(queryTemplates), 2))
}
