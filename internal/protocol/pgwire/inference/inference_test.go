package inference

import (
	"slices"
	"strings"
	"testing"

	"quorate/internal/protocol/pgwire/datatype"
	"quorate/internal/sql/query"
	"quorate/internal/sql/sqlstate"
)

// testSchema has the tables t and u. The letters in expected types are the names of t's columns.
type testSchema struct{}

var lettersByType = map[datatype.OID]string{
	datatype.Int8: "i", datatype.Float8: "r", datatype.Text: "s", datatype.Bytea: "x", datatype.Bool: "b",
	datatype.Timestamptz: "z", datatype.Numeric: "n", datatype.Unspecified: "?",
}

func (testSchema) GetColumns(table string) (columns []query.Column, _ error) {
	definitions := map[string]string{
		"t": "i:bigint r:real s:varchar(9) x:blob b:boolean z:datetime n:decimal(9,2)", "u": "I:integer other:text",
	}
	for definition := range strings.FieldsSeq(definitions[table]) {
		name, declaredType, _ := strings.Cut(definition, ":")
		columns = append(columns, query.Column{Name: name, DeclaredType: declaredType})
	}
	return columns, nil
}

func (testSchema) QueryStrings(string, string) ([]string, error) { return nil, nil }

func formatTypes(oids []datatype.OID) (letters string) {
	for _, oid := range oids {
		letters += lettersByType[oid]
	}
	return letters
}

var inferenceTests = []struct{ sql, parameters, columns string }{
	{"SELECT $1, 1, 1.5, 1e3, 0xE, 'a', x'00', NULL, TRUE, -9223372036854775808, 99999999999999999999", "s", "?irrisx?bir"},
	{`SELECT * FROM main."T" WHERE $2 = i AND t.r > $1 AND main.t.[X] IS NOT $3 AND NOT $4`, "rixb", "irsxbzn"},
	{"SELECT i FROM t WHERE ($1 IS NULL OR z >= $1) AND i NOT IN ($2, $3) AND r NOT BETWEEN $4 AND $5 AND b = $6", "ziirrb", "i"},
	{
		"SELECT i IS DISTINCT FROM $1 AS d, s FROM t WHERE s LIKE $2 || '%' ESCAPE $3 ORDER BY i DESC, r + $4 NULLS LAST, n * $5 LIMIT $6 OFFSET $7",
		"issrnii",
		"bs",
	},
	{"SELECT i + $1, r * $2, i / 2, i * 0.5, n + i, $3 + $4, -i, i & $5, i || 'a', s ->> '$.a' FROM t", "irnni", "irirnniis?"},
	{
		"SELECT count(*), sum(i), sum(r), sum(b), avg(i), max(z), min(s), total(i), group_concat(s ORDER BY i), count(DISTINCT s) FROM t",
		"",
		"iirirzsrsi",
	},
	{
		"SELECT coalesce(sum(r), 0), coalesce($1, i), ifnull(b, 0), iif($2, $3, r), nullif(s, $4), abs(i), round(r, $5), substr(x, $6) FROM t",
		"ibrsii",
		"ribrsirx",
	},
	{"SELECT CASE i WHEN $1 THEN $2 ELSE r END, CASE WHEN $3 THEN NULL ELSE 1 END, CASE WHEN b THEN 1 ELSE 'a' END FROM t", "irb", "ri?"},
	{"SELECT CAST($1 AS INTEGER), CAST($2 AS DOUBLE PRECISION), CAST(i AS VARCHAR(9)), CAST($3 AS BLOB) FROM t", "irx", "irsx"},
	{"SELECT s, sum(i) total FROM t GROUP BY s HAVING total > $1 AND count(*) FILTER (WHERE r > $2) > $3", "iri", "si"},
	{
		"SELECT row_number() OVER w, lag(r, $1, $2) OVER (PARTITION BY i + $3 ROWS $4 PRECEDING) FROM t WINDOW w AS (ORDER BY r - $5)",
		"iriir",
		"ir",
	},
	{"SELECT a.r, other, b.* FROM t AS a LEFT OUTER JOIN u b ON a.i = b.i AND b.i > $1, t INDEXED BY k WHERE t.x = $2", "ix", "rsis"},
	{"SELECT * FROM u JOIN t USING (i)", "", "isrsxbzn"},
	{"SELECT * FROM (u NATURAL JOIN t)", "", "isrsxbzn"},
	{
		"SELECT m, (SELECT max(r) FROM t WHERE z = $1 AND m = $2), EXISTS (SELECT 1) FROM (SELECT max(i) AS m FROM u) WHERE $3 IN (SELECT x FROM t)",
		"zix",
		"irb",
	},
	{"WITH RECURSIVE t(k) AS (SELECT 1 UNION ALL SELECT k + 1 FROM t WHERE k < $1) SELECT k, k * 1.0 FROM t", "i", "ir"},
	{"WITH t AS (SELECT 'a' AS i) SELECT i FROM main.t WHERE i = $1", "i", "i"},
	{"SELECT $1, i FROM t UNION SELECT z, r FROM t LIMIT $2, $3", "zii", "zr"},
	{
		"SELECT value FROM generate_series($1, $2) WHERE (value, 1.0) > ($3, $4) OR (value, x'') IN (VALUES ($5, $6), ($7, $8))",
		"iiirixix",
		"i",
	},
	{"INSERT INTO t VALUES ($1, $2, $3, $4, $5, $6, $7) RETURNING rowid, i + 1, *", "irsxbzn", "iiirsxbzn"},
	{"INSERT OR IGNORE INTO t (x, i) VALUES ($2, $1), (NULL, coalesce($3, 0))", "ixi", ""},
	{
		"INSERT INTO t AS a (r, z) SELECT $1, $2 FROM u WHERE i = $3 ON CONFLICT (i) WHERE b DO UPDATE SET n = excluded.n + $4, x = $5 WHERE a.b = $6",
		"rzinxb",
		"",
	},
	{"WITH v(a, c) AS (VALUES ($1, $2), ($3, $4)) REPLACE INTO t (b, r) SELECT a, c FROM v", "brbr", ""},
	{
		"UPDATE OR FAIL t SET i = i + $1, (r, z) = ($2, $3), b = CASE WHEN s = $4 THEN $5 END FROM u WHERE u.i = $6 RETURNING t.r * 2",
		"irzsbi",
		"r",
	},
	{"DELETE FROM t WHERE rowid = $1 AND z < $2 COLLATE BINARY RETURNING b", "iz", "b"},
	{"EXPLAIN QUERY PLAN SELECT * FROM t WHERE r = $1", "r", ""},
	{"SELECT unknown($1), missing FROM absent WHERE missing = $2", "ss", "??"},
}

func TestInferTypes(t *testing.T) {
	for _, test := range inferenceTests {
		types, err := InferTypes(test.sql, make([]datatype.OID, len(test.parameters)), testSchema{})
		if parameters, columns := formatTypes(types.Parameters),
			formatTypes(types.expressions); err != nil || parameters != test.parameters || columns != test.columns {
			t.Errorf("%s\nparameters %q, columns %q, error %v, expected %q and %q",
				test.sql, parameters, columns, err, test.parameters, test.columns)
		}
	}
}

func TestDeclaredParameterTypesAreKept(t *testing.T) {
	declared := []datatype.OID{datatype.Int2, datatype.Varchar}
	types, err := InferTypes("SELECT $1 FROM t WHERE i = $2", declared, testSchema{})
	if err != nil || !slices.Equal(types.Parameters, declared) || formatTypes(types.expressions) != "i" {
		t.Fatalf("types %v with error %v, expected parameters %v and one bigint column", types, err, declared)
	}
}

func TestExcessiveStatementsAreRefused(t *testing.T) {
	for name, sql := range map[string]string{
		"parentheses": "SELECT " + strings.Repeat("(", 100000),
		"operators":   "SELECT " + strings.Repeat("NOT ", 100000),
		"tokens":      "SELECT " + strings.Repeat(",", maxTokenCount),
		"stars":       strings.Repeat("SELECT *, * FROM (", 60) + "t",
		"references":  "SELECT " + strings.Repeat("q,", 5000) + "1 FROM " + strings.Repeat("t,", 5000),
	} {
		if _, err := InferTypes(sql, nil, testSchema{}); err == nil || sqlstate.ConvertError(err).Code != sqlstate.StatementTooComplex {
			t.Errorf("%s: error %v, expected SQLSTATE %s", name, err, sqlstate.StatementTooComplex)
		}
	}
}

func FuzzInferTypes(f *testing.F) {
	for _, test := range inferenceTests {
		f.Add(test.sql)
	}
	f.Fuzz(func(t *testing.T, sql string) {
		if types, err := InferTypes(sql, make([]datatype.OID, 4), testSchema{}); err == nil &&
			slices.Contains(types.Parameters, datatype.Unspecified) {
			t.Fatalf("parameter types %v include an unspecified one", types.Parameters)
		}
	})
}

func BenchmarkInferTypes(b *testing.B) {
	for b.Loop() {
		if _, err := InferTypes("SELECT * FROM t WHERE i = $1 ORDER BY z DESC LIMIT 10", make([]datatype.OID, 1), testSchema{}); err != nil {
			b.Fatal(err)
		}
	}
}
