package syntax

import (
	"strings"
	"testing"

	"quorate/internal/sql/sqlstate"
)

var validStatements = []string{
	"SELECT DISTINCT a.*, *, b AS c, d e, 'x' AS 'y', count(*) FILTER (WHERE a) OVER w FROM main.t AS a INDEXED BY i " +
		"LEFT OUTER JOIN (u NATURAL JOIN v) USING (k), json_each(a.j) j ON 1 WHERE a NOT NULL AND b NOT IN u " +
		"GROUP BY 1, 2 HAVING a WINDOW w AS (PARTITION BY a ORDER BY b ROWS BETWEEN 1 PRECEDING AND CURRENT ROW EXCLUDE TIES) " +
		"UNION ALL VALUES (1), (2) ORDER BY 1 DESC NULLS LAST LIMIT 1, 2 FOR UPDATE OF a SKIP LOCKED",
	"WITH RECURSIVE c(n) AS NOT MATERIALIZED (SELECT 1) INSERT OR IGNORE INTO t AS x (a, 'b') SELECT * FROM c WHERE true " +
		"ON CONFLICT (a COLLATE nocase) WHERE b DO UPDATE SET (a, b) = (1, 2) WHERE 1 ON CONFLICT DO NOTHING RETURNING *",
	"UPDATE OR FAIL t SET a = CASE b WHEN 1 THEN 2 ELSE 3 END FROM u WHERE a LIKE b ESCAPE '\\' RETURNING a",
	"DELETE FROM t NOT INDEXED WHERE NOT EXISTS (SELECT 1) AND a IS NOT DISTINCT FROM CAST(b AS DECIMAL(3, 2))",
	`CREATE TABLE IF NOT EXISTS "t" (a INTEGER CONSTRAINT k PRIMARY KEY ASC ON CONFLICT FAIL AUTOINCREMENT, key, ` +
		"c DOUBLE PRECISION DEFAULT -1 NOT NULL REFERENCES u (x) ON DELETE SET NULL NOT DEFERRABLE, d TEXT DEFAULT 'x' COLLATE nocase, " +
		"e GENERATED ALWAYS AS (a + 1) STORED, UNIQUE (a, key) CHECK (a > 0), FOREIGN KEY (a) REFERENCES u DEFERRABLE INITIALLY DEFERRED) STRICT, WITHOUT ROWID",
	"CREATE UNIQUE INDEX CONCURRENTLY i ON t (lower(a) DESC) WHERE b",
	"CREATE TRIGGER r INSTEAD OF UPDATE OF a ON v FOR EACH ROW WHEN new.a BEGIN SELECT RAISE(ABORT, 'no'); DELETE FROM t; END",
	"CREATE VIEW v (a) AS SELECT 1", "CREATE VIRTUAL TABLE f USING fts5(a, tokenize = 'porter')", "ALTER TABLE t ADD c INT DEFAULT 0",
	"ALTER TABLE t RENAME TO u", "DROP INDEX CONCURRENTLY IF EXISTS i", "EXPLAIN QUERY PLAN REPLACE INTO t DEFAULT VALUES",
}

func TestParseAcceptsSQLiteGrammar(t *testing.T) {
	for _, sql := range validStatements {
		for _, dialect := range []Dialect{SQLite, PostgreSQL} {
			if statement, err := dialect.Parse(sql); err != nil || statement.GetText(sql) != sql {
				t.Errorf("dialect %d, %s: error %v, expected a tree that covers the text", dialect, sql, err)
			}
		}
	}
}

func formatTree(e *Expression) string {
	if len(e.Operands) == 0 {
		return e.Token.Unquote()
	}
	parts := []string{e.Name}
	for _, operand := range e.Operands {
		parts = append(parts, formatTree(operand))
	}
	return "(" + strings.Join(parts, " ") + ")"
}

func TestPrecedenceFollowsTheDialect(t *testing.T) {
	for _, test := range []struct {
		dialect              Dialect
		expression, expected string
	}{
		{SQLite, "a || b + c", "(+ (|| a b) c)"},
		{PostgreSQL, "a || b + c", "(|| a (+ b c))"},
		{SQLite, "a = b IN (c)", "(IN (= a b) c)"},
		{PostgreSQL, "a = b IN (c)", "(= a (IN b c))"},
		{PostgreSQL, "a || b -> c ->> d", "(->> (-> (|| a b) c) d)"},
		{PostgreSQL, "NOT a BETWEEN b AND c AND d", "(AND (NOT (BETWEEN a b c)) d)"},
		{PostgreSQL, "-$1::numeric(3, 1) * 2", "(* (- (numeric(3, 1) $1)) 2)"},
		{PostgreSQL, "a - INTERVAL '1 day'", "(- a (INTERVAL 1 day))"},
		{PostgreSQL, `E'\'\\''\x41\101\u00e4\n'`, "'\\'AAä\n"},
	} {
		statement, err := test.dialect.Parse("SELECT " + test.expression)
		if err != nil {
			t.Fatalf("%s: %v", test.expression, err)
		}
		if actual := formatTree(statement.(*Select).Cores[0].Columns[0].Expression); actual != test.expected {
			t.Errorf("dialect %d, %s: tree %s, expected %s", test.dialect, test.expression, actual, test.expected)
		}
	}
}

func TestParseErrors(t *testing.T) {
	for sql, expected := range map[string]sqlstate.Code{
		"SELECT 1 +":                                     sqlstate.SyntaxError,
		"SELECT INTERVAL '1' DAY":                        sqlstate.SyntaxError,
		"SELECT b'101' FROM t":                           sqlstate.SyntaxError,
		"SELECT a[1] FROM t":                             sqlstate.FeatureNotSupported,
		"CREATE TABLE t (a TEXT [])":                     sqlstate.FeatureNotSupported,
		"SELECT " + strings.Repeat("(", 100000):          sqlstate.StatementTooComplex,
		"SELECT 1" + strings.Repeat("+1", 100000):        sqlstate.StatementTooComplex,
		"SELECT 1" + strings.Repeat("||a->b->c", 100000): sqlstate.StatementTooComplex,
		"PRAGMA " + strings.Repeat(",", maxTokenCount):   sqlstate.StatementTooComplex,
	} {
		if _, err := PostgreSQL.Parse(sql); err == nil || sqlstate.ConvertError(err).Code != expected {
			t.Errorf("%.40s: error %v, expected SQLSTATE %s", sql, err, expected)
		}
	}
}

func FuzzParse(f *testing.F) {
	for _, sql := range validStatements {
		f.Add(sql)
	}
	f.Fuzz(func(t *testing.T, script string) {
		for _, dialect := range []Dialect{SQLite, PostgreSQL} {
			sql, _ := dialect.CutStatement(script)
			statement, err := dialect.Parse(sql)
			if err != nil && sqlstate.ConvertError(err).Code == sqlstate.InternalError {
				t.Fatal(err)
			}
			if err == nil && statement.GetText(sql) != sql {
				t.Fatalf("the tree covers %q, expected %q", statement.GetText(sql), sql)
			}
		}
	})
}
