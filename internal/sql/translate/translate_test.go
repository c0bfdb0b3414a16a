package translate

import (
	"strings"
	"testing"

	"quorate/internal/sql/sqlstate"
	"quorate/internal/sql/syntax"
	"quorate/internal/sql/types"
)

type testCatalog map[string]*Relation

func (c testCatalog) GetRelation(name string) (*Relation, error) {
	return c[strings.ToLower(name)], nil
}

var catalog = testCatalog{
	"t": ParseRelation([]string{
		"CREATE TABLE t (i bigint, r real, s varchar(9), x blob, b boolean, z datetime, n decimal(9,2))", "CREATE INDEX k ON t (lower(s))",
	}),
	"u":     ParseRelation([]string{"CREATE TABLE u (I INTEGER PRIMARY KEY, other text)"}),
	"cycle": ParseRelation([]string{"CREATE VIEW cycle AS SELECT * FROM cycle"}),
}

// lettersByKind has the names of the columns of t.
var lettersByKind = map[types.Kind]string{
	types.Integer: "i", types.Float: "r", types.Text: "s", types.Bytea: "x", types.Boolean: "b", types.Timestamptz: "z",
	types.Numeric: "n", types.Any: "?",
}

func translateText(sql string, parameterCount int) (Result, error) {
	tree, err := syntax.PostgreSQL.Parse(sql)
	if err != nil {
		return Result{}, err
	}
	return Translate(SemanticsPostgreSQL, sql, tree, make([]Parameter, parameterCount), catalog)
}

var inferenceTests = []struct{ sql, parameters, columns string }{
	{"SELECT $1, 1, 1.5, 1e3, 0xE, 'a', x'00', NULL, TRUE, -9223372036854775808, 99999999999999999999", "s", "sinnisxsbin"},
	{`SELECT * FROM main."T" WHERE $2 = i AND t.r > $1 AND main.t.[X] IS NOT $3 AND NOT $4`, "rixb", "irsxbzn"},
	{"SELECT i FROM t WHERE ($1 IS NULL OR z >= $1) AND i NOT IN ($2, $3) AND r NOT BETWEEN $4 AND $5 AND b = $6", "ziirrb", "i"},
	{"SELECT i IS DISTINCT FROM $1 FROM t WHERE s LIKE $2 || '%' ESCAPE $3 ORDER BY r + $4 NULLS LAST, n * $5 LIMIT $6 OFFSET $7", "issrnii", "b"},
	{"SELECT i + $1, r * $2, i / 2, i * 0.5, n + i, $3 + $4, -i, i & $5, i || 'a', s ->> '$.a' FROM t", "irnni", "irinnniis?"},
	{"SELECT count(*), sum(i), sum(r), sum(b), avg(i), max(z), min(s), total(i), group_concat(s ORDER BY i) FROM t", "", "inrinzsrs"},
	{"SELECT coalesce($1, i), ifnull(b, 0), iif($2, $3, r), nullif(s, $4), abs(i), round(r, $5), substr(x, $6) FROM t", "ibrsii", "ibrsirx"},
	{"SELECT CASE i WHEN $1 THEN $2 ELSE r END, CASE WHEN $3 THEN NULL ELSE 1 END FROM t", "irb", "ri"},
	{"SELECT CAST($1 AS INTEGER), $2::DOUBLE PRECISION, CAST(i AS VARCHAR(9)), CAST($3 AS BLOB) FROM t", "irx", "irsx"},
	{"SELECT s, sum(i) total FROM t GROUP BY s HAVING total > $1 AND count(*) FILTER (WHERE r > $2) > $3", "nri", "sn"},
	{"SELECT row_number() OVER w, lag(r, $1, $2) OVER (PARTITION BY i + $3 ROWS $4 PRECEDING) FROM t WINDOW w AS (ORDER BY r - $5)", "iriir", "ir"},
	{"SELECT a.r, other, b.* FROM t AS a LEFT OUTER JOIN u b ON a.i = b.i AND b.i > $1, t INDEXED BY k WHERE t.x = $2", "ix", "rsis"},
	{"SELECT * FROM (u NATURAL JOIN t)", "", "isrsxbzn"},
	{"SELECT m, (SELECT max(r) FROM t WHERE z = $1 AND m = $2) FROM (SELECT max(i) AS m FROM u) WHERE $3 IN (SELECT x FROM t)", "zix", "ir"},
	{"WITH RECURSIVE t(k) AS (SELECT $1 UNION ALL SELECT k + 1 FROM t WHERE k < 9) SELECT k, k * 1.0 FROM t", "i", "in"},
	{"WITH t AS (SELECT 'a' AS i) SELECT i FROM main.t WHERE i = $1", "i", "i"},
	{"SELECT $1, i FROM t UNION SELECT z, r FROM t LIMIT $2, $3", "zii", "zr"},
	{"SELECT value FROM generate_series($1, $2) WHERE (value, 1.0) > ($3, $4) OR (value, x'') IN (VALUES ($5, $6), ($7, $8))", "iiinixix", "i"},
	{"INSERT INTO t VALUES ($1, $2, $3, $4, $5, $6, $7) RETURNING rowid, i + 1, *", "irsxbzn", "iiirsxbzn"},
	{"INSERT INTO t AS a (r, z) SELECT $1, $2 FROM u WHERE i = $3 ON CONFLICT (i) WHERE b DO UPDATE SET n = excluded.n + $4 WHERE a.b = $5", "rzinb", ""},
	{"WITH v(a, c) AS (VALUES ($1, $2), ($3, $4)) REPLACE INTO t (b, r) SELECT a, c FROM v", "brbr", ""},
	{"UPDATE OR FAIL t SET (r, z) = ($1, $2), b = CASE WHEN s = $3 THEN $4 END FROM u WHERE u.i = $5 RETURNING t.r * 2", "rzsbi", "r"},
	{"DELETE FROM t WHERE rowid = $1 AND z < $2 RETURNING b", "iz", "b"},
	{"EXPLAIN QUERY PLAN SELECT * FROM t WHERE r = $1", "r", ""},
}

func TestTypesOfParametersAndResults(t *testing.T) {
	for _, test := range inferenceTests {
		result, err := translateText(test.sql, len(test.parameters))
		var parameters, columns string
		for _, parameter := range result.Parameters {
			parameters += lettersByKind[parameter.Kind]
		}
		for _, column := range result.Columns {
			columns += lettersByKind[column.Type.Kind]
		}
		if err != nil || parameters != test.parameters || columns != test.columns {
			t.Errorf("%s\nparameters %q, columns %q, error %v, expected %q and %q", test.sql, parameters, columns, err, test.parameters, test.columns)
		}
	}
}

// plainStatements need no function of Quorate, so they cost nothing and their schema works in any SQLite.
var plainStatements = []string{
	"SELECT * FROM u WHERE I = $1 ORDER BY 1 DESC LIMIT 10",
	"SELECT i FROM t WHERE n = 19.99 AND s <> 'a' FOR UPDATE",
	"UPDATE u SET other = $1 WHERE I = 5",
	"CREATE TABLE v (id INTEGER PRIMARY KEY, -- key\n n NUMERIC(9, 2) DEFAULT 0.5 CHECK (n >= 0.01), d DATE DEFAULT CURRENT_DATE CHECK (d > '2020-01-01'))",
	"CREATE UNIQUE INDEX w ON t (z DESC, s COLLATE nocase) WHERE b",
	"CREATE TRIGGER w /* quorate columns 1: 5:9:type:numeric(9,2) 17:19:type:numeric(9,2) 17:21:type:timestamptz 5:31:type:timestamptz */ " +
		"AFTER UPDATE OF n ON t WHEN new.n > old.n BEGIN INSERT INTO t (n, z) VALUES (old.n, old.z); END",
}

func TestPlainStatementsAreUnchanged(t *testing.T) {
	for _, sql := range plainStatements {
		if result, err := translateText(sql, 1); err != nil || result.SQL != sql {
			t.Errorf("SQL %s with error %v, expected %s", result.SQL, err, sql)
		}
	}
}

func TestExcessiveStatementsAreRefused(t *testing.T) {
	for name, sql := range map[string]string{
		"stars":      strings.Repeat("SELECT *, * FROM (", 60) + "t" + strings.Repeat(")", 60),
		"repetition": "SELECT " + strings.Repeat("least(i, ", 60) + "i" + strings.Repeat(")", 60) + " FROM t",
		"view":       "SELECT * FROM cycle",
	} {
		if _, err := translateText(sql, 0); err == nil || sqlstate.ConvertError(err).Code != sqlstate.StatementTooComplex {
			t.Errorf("%s: error %v, expected SQLSTATE %s", name, err, sqlstate.StatementTooComplex)
		}
	}
}

// The result must be one statement again, so text in a literal or name has stayed text.
func FuzzTranslate(f *testing.F) {
	for _, test := range inferenceTests {
		f.Add(test.sql)
	}
	for _, sql := range append(plainStatements, "CREATE VIEW w (a) AS SELECT n / 3 FROM t", "ALTER TABLE t ADD g INT AS (i + 1)", `SELECT E'\';' AS "`+"`"+`;"`) {
		f.Add(sql)
	}
	f.Fuzz(func(t *testing.T, script string) {
		sql, _ := syntax.PostgreSQL.CutStatement(script)
		result, err := translateText(sql, 8)
		if err != nil && sqlstate.ConvertError(err).Code == sqlstate.InternalError {
			t.Fatal(err)
		}
		if _, err := MarkDefinition(result.SQL, true, catalog); err != nil {
			t.Fatal(err)
		}
		if err == nil && result.Columns != nil && len(syntax.Split(result.SQL)) != 1 {
			t.Fatalf("%q became %q", sql, result.SQL)
		}
	})
}
