package sqltest

import (
	"testing"

	"quorate/internal/sql/sqlstate"
)

func TestPostgresExplainNamesIndexesAndRunsOnlyWithAnalyze(t *testing.T) {
	d := newTestNode(t).CreateDatabase("shop", createOrderSQL, "INSERT INTO orders VALUES (1, 'a')")
	const search = "\n  ->  SEARCH orders USING INDEX orders_code_key (code=?)"
	requireEqual(t, d.MustRun("EXPLAIN (COSTS off) SELECT id FROM orders o WHERE id = $1 FOR UPDATE", "1"), "SELECT\n  ->  SEARCH orders USING INTEGER PRIMARY KEY (id=?)")
	requireEqual(t, d.MustRun("EXPLAIN (ANALYZE false) DELETE FROM orders WHERE code = 'a'"), "DELETE"+search)
	requireEqual(t, d.MustRun("EXPLAIN ANALYZE DELETE FROM orders WHERE code = 'a'"), "DELETE (actual rows=1)"+search)
	requireEqual(t, d.MustRun("SELECT count(*) FROM orders"), "0")
	requireEqual(t, d.MustRun("EXPLAIN (FORMAT JSON) INSERT INTO orders VALUES (1)"), "[\n  {\n    \"Plan\": {\n      \"Node Type\": \"INSERT\"\n    }\n  }\n]")
	for sql, expected := range map[string]sqlstate.Code{
		"EXPLAIN (FORMAT CSV) SELECT 1": sqlstate.InvalidParameterValue, "EXPLAIN CREATE TABLE other AS SELECT 1": sqlstate.FeatureNotSupported,
		"EXPLAIN (unknown) SELECT 1": sqlstate.SyntaxError, "EXPLAIN (ANALYZE 2) SELECT 1": sqlstate.SyntaxError,
	} {
		_, err := d.Run(sql)
		requireCode(t, err, expected)
	}
}
