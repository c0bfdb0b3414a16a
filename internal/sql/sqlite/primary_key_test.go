package sqlite

import (
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/query"
)

type interruptingHost struct{ testHost }

func (interruptingHost) Poll() *query.Error {
	return query.NewError(query.ClassCanceled, "interrupted")
}

// SQLite still changes a row after an interruption, but no longer runs the statement that finds the primary key.
func TestInterruptedChangeNeverLacksItsPrimaryKey(t *testing.T) {
	conn, _ := openTestConn(t)
	require.NoError(t, conn.Execute("CREATE TABLE t (id PRIMARY KEY) WITHOUT ROWID"))
	require.NoError(t, conn.Execute("INSERT INTO t VALUES (1), (2)"))
	conn.config.Host = interruptingHost{}
	observedCount := 0
	conn.SetRowObserver(func(change *RowChange) {
		if observedCount++; len(change.GetKeyColumns()) != 1 {
			t.Errorf("change %d has the key columns %v, expected id", observedCount, change.GetKeyColumns())
		}
		conn.ForgetKeyColumns()
		conn.recordProgress(stepsPerPoll)
	})
	// The deletion of the replaced row precedes the insertion, with no check for an interruption in between.
	if err := conn.Execute("REPLACE INTO t VALUES (1)"); query.GetClass(err) != query.ClassCanceled || observedCount == 0 {
		t.Fatalf("error = %v after %d changes, expected the interruption after a change", err, observedCount)
	}
}
