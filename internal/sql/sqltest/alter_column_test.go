package sqltest

import "testing"

func TestAlterColumnRefusesToChangeValues(t *testing.T) {
	for _, alteration := range []struct{ schema, definition string }{
		{"CREATE TABLE t (/* quorate_untyped */ c INTEGER); INSERT INTO t VALUES (9007199254740993)", "REAL"},
		{"CREATE TABLE t (/* quorate_untyped */ c REAL); INSERT INTO t VALUES (3.0)", "BLOB"},
		{`CREATE TABLE t (/* quorate_untyped */ c INTEGER UNIQUE); CREATE TABLE child (c TEXT REFERENCES t (c));
			INSERT INTO t VALUES (1); INSERT INTO child VALUES ('1')`, "BLOB UNIQUE"},
	} {
		t.Run(alteration.definition, func(t *testing.T) {
			requireContains(t, newTestNode(t, alteration.schema).executeAtomic("ALTER TABLE t ALTER COLUMN c TO c "+alteration.definition), "does not fit")
		})
	}
}

func TestAlterColumnRecomputesStoredColumns(t *testing.T) {
	node := newTestNode(t, "CREATE TABLE t (/* quorate_untyped */ c INTEGER, half AS (c / 2) STORED); INSERT INTO t VALUES (3)")
	node.mustExecute("ALTER TABLE t ALTER COLUMN c TO c REAL")
	requireEqual(t, node.querySQL("SELECT half FROM t"), "1.5")
}

func TestAlterColumnIgnoresTheForeignKeysOfOtherColumns(t *testing.T) {
	node := newTestNode(t, `CREATE TABLE parent (code); CREATE UNIQUE INDEX parent_code ON parent (code); INSERT INTO parent VALUES (1);
		CREATE TABLE child (/* quorate_untyped */ code REFERENCES parent (code), state TEXT); INSERT INTO child VALUES (1, 'open')`)
	node.mustExecute("DROP INDEX parent_code")
	node.mustExecute("ALTER TABLE child ALTER COLUMN state TO state TEXT DEFAULT 'new'")
	node.mustExecute("ALTER TABLE parent ALTER COLUMN code TO code DEFAULT 0")
}
