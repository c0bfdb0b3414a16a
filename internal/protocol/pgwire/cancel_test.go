package pgwire

import (
	"context"
	"testing"

	"quorate/internal/harness/require"
)

func TestCancelRequestAndDisconnectRollBackARunningWrite(t *testing.T) {
	for _, isDisconnect := range []bool{false, true} {
		node := newTestNode(t)
		server, url := startServer(t, node, Options{})
		client, observer := connectClient(t, url+"?quorate.blocking_timeout=0"), connectClient(t, url)
		executeSQL(t, observer, "CREATE TABLE t (n BIGINT)")
		results := client.PgConn().Exec(context.Background(), "INSERT INTO t VALUES (1); "+endlessRows+"INSERT INTO t SELECT count(*) FROM c")
		require.WaitUntil(t, testTimeout, "the write is running", func() bool {
			jobs, _ := node.leader.Jobs.ListJobs()
			return len(jobs) > 0 || node.leader.Writer.GetLongWrite() != ""
		})
		if isDisconnect {
			require.NoError(t, client.PgConn().Conn().Close())
			require.WaitUntil(t, testTimeout, "the connection has ended", func() bool { return len(server.listConnections()) == 1 })
		} else {
			require.NoError(t, client.PgConn().CancelRequest(t.Context()))
			requireCode(t, results.Close(), "57014")
		}
		if tag, err := observer.Exec(t.Context(), "INSERT INTO t VALUES (2); SELECT * FROM t"); err != nil || tag.RowsAffected() != 1 {
			t.Errorf("isDisconnect %t: %s with error %v after the canceled write, expected only the new row", isDisconnect, tag, err)
		}
	}
}
