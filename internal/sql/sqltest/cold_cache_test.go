package sqltest

import (
	"testing"

	"quorate/internal/harness/require"
)

// The row observer reads the key of each changed row, which loads its overflow pages inside a callback.
func TestRowObserverReadsUncachedOverflowPages(t *testing.T) {
	const schema = "CREATE TABLE kv (k TEXT PRIMARY KEY, v BLOB) WITHOUT ROWID; INSERT INTO kv VALUES ('a', zeroblob(2000))"
	for sql, expected := range map[string]string{
		"DELETE FROM kv": "0", "UPDATE kv SET k = k || 'x'": "1", "REPLACE INTO kv VALUES ('a', 1)": "1",
	} {
		node := newTestNode(t, schema)
		node.mustExecute("ANALYZE") // It empties the cache.
		node.mustExecute(sql)
		requireEqual(t, node.querySQL("SELECT count(*) FROM kv"), expected)

		node = newTestNode(t, schema)
		transaction := node.beginTransaction()
		transaction.runSQL(sql)
		require.NoError(t, transaction.commitToNode())
		requireEqual(t, node.querySQL("SELECT count(*) FROM kv"), expected)
	}
}

func TestIntegrityCheckIgnoresTheFullTextStructureOfAnEarlierVersion(t *testing.T) {
	node := newTestNode(t, "CREATE VIRTUAL TABLE f USING fts5(t)")
	for _, sql := range []string{
		"INSERT INTO f VALUES ('apple')", "INSERT INTO f VALUES ('pear')", "INSERT INTO f(f) VALUES ('optimize')", "DELETE FROM f",
	} {
		node.querySQL("SELECT * FROM f('apple')")
		node.mustExecute(sql)
		requireEqual(t, node.querySQL("PRAGMA integrity_check"), "ok")
	}
}
