package pgwire

import (
	"testing"

	"quorate/internal/harness/require"
)

func TestWriteThroughAViewCountsItsRows(t *testing.T) {
	_, url := startServer(t, newTestNode(t), Options{})
	client := connectClient(t, url)
	executeSQL(t, client, "CREATE TABLE t (n INTEGER); CREATE TABLE log (id UUID); CREATE VIEW v AS SELECT n FROM t")
	for event, action := range map[string]string{
		"INSERT": "INSERT INTO t VALUES (new.n)", "UPDATE": "UPDATE t SET n = new.n WHERE n = old.n", "DELETE": "DELETE FROM t WHERE n = old.n",
	} {
		executeSQL(t, client, "CREATE TRIGGER on_"+event+" INSTEAD OF "+event+" ON v BEGIN "+action+"; INSERT INTO log VALUES (gen_random_uuid()); END")
	}
	for _, test := range []struct {
		sql      string
		expected int64
	}{
		{"INSERT INTO v VALUES ($1), (2), (3 + floor(random()))", 3},
		{"WITH w AS (SELECT n FROM v) INSERT INTO v (n) SELECT n + 10 FROM w WHERE n > $1", 2},
		{"UPDATE v SET n = n + 20 + floor(random()) * $1 WHERE n > 10", 2},
		{"UPDATE v AS x SET (n) = (SELECT x.n * $1)", 5},
		{"UPDATE v SET n = v.n FROM (VALUES (1), (1), (2)) AS w WHERE v.n = w.column1 * $1", 3},
		{"UPDATE v SET n = n WHERE n = $1 RETURNING n", 1},
		{"DELETE FROM v WHERE n < $1", 0},
		{"DELETE FROM v WHERE n > $1", 4},
	} {
		tag, err := client.Exec(t.Context(), test.sql, 1)
		require.NoError(t, err)
		firings, err := client.Exec(t.Context(), "DELETE FROM log")
		require.NoError(t, err)
		if tag.RowsAffected() != test.expected || firings.RowsAffected() != test.expected {
			t.Errorf("%s: tag %q after %d firings, expected %d", test.sql, tag, firings.RowsAffected(), test.expected)
		}
	}
}

func TestViewCountsNoSkippedRow(t *testing.T) {
	require.NoError(t, runSteps(t, `
		pg: CREATE TABLE t (n INTEGER UNIQUE)
		pg: INSERT INTO t VALUES (1)
		pg: CREATE VIEW v AS SELECT n FROM t
		pg: CREATE TRIGGER u INSTEAD OF UPDATE ON v WHEN old.n IS NULL BEGIN UPDATE t SET n = new.n; END
		pg: CREATE TRIGGER i INSTEAD OF INSERT ON v BEGIN INSERT INTO t VALUES (new.n); END
		pg: UPDATE v SET n = 2
		pg: SELECT changes() => 0
		pg: INSERT OR IGNORE INTO v VALUES (1)
		pg: SELECT changes() => 0`))
}

func TestVolatileTriggerDoesNotChangeTheRowCountOfACascade(t *testing.T) {
	require.NoError(t, runSteps(t, `
		pg: CREATE TABLE t (id INTEGER PRIMARY KEY, parent INTEGER REFERENCES t ON DELETE CASCADE)
		pg: CREATE TABLE log (id UUID)
		pg: CREATE TRIGGER r AFTER DELETE ON t BEGIN INSERT INTO log VALUES (gen_random_uuid()); END
		pg: INSERT INTO t VALUES (1, NULL), (2, 1)
		pg: DELETE FROM t WHERE id > 0
		pg: SELECT changes() => 2`))
}
