package pgwire

import (
	"strings"
	"testing"
)

func TestLockTimeoutEndsEveryWaitForARow(t *testing.T) {
	_, url := startServer(t, newTestNode(t), Options{})
	holder, waiter := connectClient(t, url), connectClient(t, url)
	executeSQL(t, holder, "CREATE TABLE jobs (id INTEGER PRIMARY KEY, state TEXT); INSERT INTO jobs VALUES (1, 'ready')")
	executeSQL(t, holder, "BEGIN; SELECT * FROM jobs FOR UPDATE")
	for sql, expected := range map[string]string{
		"BEGIN; SELECT * FROM jobs FOR UPDATE": "lock timeout of 5ms",
		"BEGIN; DELETE FROM jobs RETURNING id": "lock timeout of 5ms",
		"DELETE FROM jobs":                     "lock timeout of 5ms",
		"BEGIN; SAVEPOINT s; SET LOCAL lock_timeout = 7; DELETE FROM jobs; RESET lock_timeout; COMMIT": "lock timeout of 7ms",
		"BEGIN; SELECT id FROM jobs ORDER BY id FOR UPDATE SKIP LOCKED LIMIT 1":                        "outside a transaction: UPDATE",
	} {
		executeSQL(t, waiter, "SET lock_timeout = '5ms'")
		err := getStatementError(t, waiter, sql)
		requireCode(t, err, "55P03")
		if !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: error = %v, expected %q", sql, err, expected)
		}
		executeSQL(t, waiter, "ROLLBACK")
	}
}
