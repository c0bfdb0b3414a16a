package pgwire

import "testing"

func TestFormIndexBuildAbortsNoTransaction(t *testing.T) {
	for name, laterSQL := range map[string]string{
		"another table":     "UPDATE t SET v = 2",
		"the indexed table": "UPDATE o SET n = 1 WHERE d = '2024-01-01'; INSERT INTO o (d) VALUES ('2024-02-02') RETURNING id",
		"a newer version":   "SELECT n FROM o WHERE id = 2 FOR UPDATE",
	} {
		t.Run(name, func(t *testing.T) {
			node := newTestNode(t)
			_, writerURL := startServer(t, node, Options{})
			_, readerURL := startServer(t, node, Options{})
			executeUntranslated(t, node, "CREATE TABLE o (id INTEGER PRIMARY KEY, d DATE, e DATE, n INT); CREATE INDEX by_d ON o (d);"+
				"CREATE INDEX by_e ON o (e); CREATE TABLE t (v INTEGER); INSERT INTO o (d) VALUES ('2024-01-01'), ('2024-01-02')")
			writer, reader := connectClient(t, writerURL), connectClient(t, readerURL)
			executeSQL(t, writer, "BEGIN; INSERT INTO t VALUES (1)")
			executeSQL(t, reader, "SELECT id FROM o WHERE d = '2024-01-01' OR e = '2024-01-01'")
			executeSQL(t, reader, "UPDATE o SET n = 5 WHERE id = 2")
			executeSQL(t, writer, laterSQL)
			executeSQL(t, writer, "COMMIT")
			var indexCount, rowCount int
			err := reader.QueryRow(t.Context(), "SELECT count(*), (SELECT count(*) FROM t) FROM sqlite_schema WHERE name LIKE 'quorate_form%'").Scan(&indexCount, &rowCount)
			if err != nil || indexCount != 2 || rowCount != 1 {
				t.Errorf("%d form indexes and %d rows, %v; expected 2 and 1", indexCount, rowCount, err)
			}
		})
	}
}

func TestOnlyARequestedSchemaChangeAbortsATransaction(t *testing.T) {
	node := newTestNode(t)
	_, url := startServer(t, node, Options{})
	executeUntranslated(t, node, "CREATE TABLE o (id INTEGER PRIMARY KEY); CREATE TABLE t (v INTEGER); INSERT INTO o VALUES (1)")
	writer, other := connectClient(t, url), connectClient(t, url)
	_, err := other.Exec(t.Context(), "SELECT * FROM sqlite_sequence")
	requireCode(t, err, "42P01")
	executeSQL(t, writer, "BEGIN; INSERT INTO t VALUES (1)")
	executeSQL(t, other, "DELETE FROM o")
	executeSQL(t, other, "SELECT * FROM sqlite_sequence")
	executeSQL(t, writer, "COMMIT")

	executeSQL(t, writer, "BEGIN; INSERT INTO t VALUES (2)")
	executeSQL(t, other, "DELETE FROM o; CREATE INDEX by_v ON t (v)")
	_, err = writer.Exec(t.Context(), "COMMIT")
	requireCode(t, err, "40001")
}
