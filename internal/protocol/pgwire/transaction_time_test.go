package pgwire

import (
	"testing"
	"time"
)

func TestNowIsConstantWithinTransaction(t *testing.T) {
	_, url := startServer(t, newTestNode(t), Options{})
	client := connectClient(t, url)
	executeSQL(t, client, "CREATE TABLE t (at TIMESTAMPTZ DEFAULT now())")
	for _, sql := range []string{"BEGIN", "INSERT INTO t VALUES (now())", "INSERT INTO t DEFAULT VALUES", "DELETE FROM t WHERE at < CURRENT_TIMESTAMP", "COMMIT"} {
		executeSQL(t, client, sql)
		time.Sleep(2 * time.Millisecond) // The clock of SQL counts milliseconds.
	}
	const expected = "SELECT 1 count:bigint count:bigint\n2 | 1 | "
	if actual := runGenerated(t, client, "SELECT count(*), count(DISTINCT at) FROM t WHERE at < now()", nil); actual.text != expected {
		t.Errorf("result %q, expected %q", actual.text, expected)
	}
}

func TestNowIsTheTimeOfBegin(t *testing.T) {
	_, url := startServer(t, newTestNode(t), Options{})
	client := connectClient(t, url)
	const idleTime = 400 * time.Millisecond
	executeSQL(t, client, "BEGIN")
	limit := time.Now().Add(idleTime - time.Millisecond)
	time.Sleep(idleTime)
	var actual time.Time
	if err := client.QueryRow(t.Context(), "SELECT now()").Scan(&actual); err != nil || !actual.Before(limit) {
		t.Errorf("now() = %v with error %v, expected a time before %v", actual, err, limit)
	}
}
