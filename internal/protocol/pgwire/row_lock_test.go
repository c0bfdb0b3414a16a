package pgwire

import "testing"

func TestUnavailableLockFailsOnlyItsStatement(t *testing.T) {
	_, url := startServer(t, newTestNode(t), Options{})
	holder, client := connectClient(t, url), connectClient(t, url)
	executeSQL(t, holder, "CREATE TABLE berth (id INTEGER PRIMARY KEY, ship TEXT); INSERT INTO berth (id) VALUES (1), (2)")
	executeSQL(t, holder, `BEGIN; SELECT * FROM berth AS "B" WHERE id = 1 FOR UPDATE OF "B"`)
	executeSQL(t, client, "BEGIN; UPDATE berth SET ship = 'Ada' WHERE id = 2; SAVEPOINT s")
	requireCode(t, getStatementError(t, client, "SELECT ship FROM berth WHERE id = $1 FOR UPDATE NOWAIT", 1), "55P03")
	executeSQL(t, client, "ROLLBACK TO s; SET LOCAL statement_timeout = 200")
	requireCode(t, getStatementError(t, client, "SELECT ship FROM berth FOR UPDATE"), "57014")
	executeSQL(t, client, "ROLLBACK TO s; COMMIT")
}
