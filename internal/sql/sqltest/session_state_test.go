package sqltest

import (
	"testing"

	"quorate/internal/harness/require"
)

func TestDeferredForeignKeysDoNotOutliveTheirTransaction(t *testing.T) {
	const deleteSQL = "DELETE FROM customer WHERE is_closed"
	node := newTestNode(t, `CREATE TABLE customer (id INTEGER PRIMARY KEY, is_closed);
		CREATE TABLE shipment (id INTEGER PRIMARY KEY, customer_id REFERENCES customer ON DELETE CASCADE);
		CREATE TABLE invoice (customer_id REFERENCES customer ON DELETE RESTRICT, shipment_id REFERENCES shipment ON DELETE CASCADE);
		INSERT INTO customer VALUES (1, 0); INSERT INTO shipment VALUES (1, 1); INSERT INTO invoice VALUES (1, 1)`)
	node.mustExecute("PRAGMA defer_foreign_keys = ON", deleteSQL, deleteSQL)
	requireContains(t, node.executeAtomic("UPDATE customer SET is_closed = 1", deleteSQL), "FOREIGN KEY constraint failed")
}

func TestCascadeRetiresKeysAfterForeignKeysWereOff(t *testing.T) {
	const deleteSQL, closeSQL = "DELETE FROM shipment WHERE is_closed", "UPDATE shipment SET is_closed = 1"
	for _, suffix := range [][]string{nil, {"PRAGMA foreign_keys = ON", closeSQL, deleteSQL}} {
		node := newTestNode(t, `CREATE TABLE shipment (id INTEGER PRIMARY KEY, is_closed);
			CREATE TABLE invoice (/* quorate_typed */ id INTEGER PRIMARY KEY, shipment_id INTEGER REFERENCES shipment ON DELETE CASCADE);
			INSERT INTO shipment VALUES (1, 0); INSERT INTO invoice VALUES (1, 1)`)
		node.mustExecute(append([]string{"PRAGMA foreign_keys = OFF", deleteSQL, deleteSQL}, suffix...)...)
		node.mustExecute(closeSQL, deleteSQL)
		requireEqual(t, node.executeAtomic("INSERT INTO invoice DEFAULT VALUES RETURNING id"), "2")
	}
}

func TestRollbackToReloadsAnEditedSchema(t *testing.T) {
	transaction := newTestNode(t, "CREATE TABLE invoice (id, discount, net, tax); INSERT INTO invoice VALUES (1, 5, 100, 19)").beginTransaction()
	transaction.runSQL("SAVEPOINT s", "ALTER TABLE invoice DROP COLUMN discount", "ALTER TABLE invoice ALTER COLUMN net TO net NOT NULL", "ROLLBACK TO s")
	requireEqual(t, transaction.runSQL("SELECT * FROM invoice"), "1,5,100,19")
	require.NoError(t, transaction.commitToNode())
}

func TestRollbackToRestoresTheSettingsOfAVirtualTable(t *testing.T) {
	const bestSQL = "SELECT rowid FROM document('oak') ORDER BY rank LIMIT 1"
	node := newTestNode(t, "CREATE VIRTUAL TABLE document USING fts5(title, body); INSERT INTO document VALUES ('oak oak', 'x'), ('x x', 'oak')")
	transaction := node.beginTransaction()
	transaction.runSQL("INSERT INTO document VALUES ('elm', 'x')", "SAVEPOINT s", "INSERT INTO document (document, rank) VALUES ('rank', 'bm25(1, 64)')")
	requireEqual(t, transaction.runSQL(bestSQL), "2")
	transaction.runSQL("ROLLBACK TO s")
	requireEqual(t, transaction.runSQL(bestSQL), "1")
	transaction.runSQL("INSERT INTO document VALUES ('elm', 'y')")
	require.NoError(t, transaction.commitToNode())
	requireEqual(t, node.querySQL("SELECT count(*) FROM document('elm')"), "2")
	node.requireIntegrity()
}

func TestEveryRemovalRetiresItsKey(t *testing.T) {
	for sql, expected := range map[string]string{
		"INSERT OR REPLACE INTO t VALUES (4, 'a')":        "6",
		"UPDATE OR REPLACE t SET code = 'a' WHERE id = 1": "6",
		"INSERT INTO t (code) VALUES ('drop'), ('drop')":  "8",
	} {
		node := newTestNode(t, `CREATE TABLE t (/* quorate_typed */ id INTEGER PRIMARY KEY, code TEXT UNIQUE); INSERT INTO t VALUES (1, 'b'), (5, 'a');
			CREATE TRIGGER drop_row AFTER INSERT ON t WHEN new.code = 'drop' BEGIN DELETE FROM t WHERE id = new.id; END`)
		if expected == "6" {
			node.mustExecute("DROP TRIGGER drop_row")
		}
		node.mustExecute(sql)
		requireEqual(t, sql+node.executeAtomic("INSERT INTO t DEFAULT VALUES RETURNING id"), sql+expected)
	}
}

func TestMigrationCannotCountItsOwnViolationsAsExisting(t *testing.T) {
	const rebuildSQL = `CREATE TABLE copy AS SELECT * FROM customer WHERE id = 1; DROP TABLE customer;
		CREATE TABLE customer (id INTEGER PRIMARY KEY, code); INSERT INTO customer SELECT * FROM copy`
	for _, migration := range []struct{ reference, firstSQL, expected string }{
		{"(id) DEFERRABLE INITIALLY DEFERRED", "DELETE FROM customer WHERE id = 2", "FOREIGN KEY constraint failed"},
		{"(code)", "DROP INDEX customer_code", "foreign key mismatch"},
	} {
		node := newTestNode(t, `CREATE TABLE customer (id INTEGER PRIMARY KEY, code); CREATE UNIQUE INDEX customer_code ON customer (code);
			CREATE TABLE invoice (customer REFERENCES customer `+migration.reference+`);
			INSERT INTO customer VALUES (1, 1), (2, 2); INSERT INTO invoice VALUES (1), (2)`)
		sql := rebuildSQL
		if migration.reference == "(code)" {
			sql = "PRAGMA foreign_keys = OFF; " + sql
		}
		requireContains(t, node.executeAtomic(migration.firstSQL, sql), migration.expected)
	}
}
