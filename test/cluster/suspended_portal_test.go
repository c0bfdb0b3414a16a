package cluster_test

import (
	"errors"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/localcluster/clustertest"
	"quorate/internal/harness/require"
)

// portalClient has an open transaction with a suspended portal.
type portalClient struct {
	fixture
	frontend *pgproto3.Frontend
	socket   net.Conn
}

func (c portalClient) exchangeMessages(messages ...pgproto3.FrontendMessage) {
	c.t.Helper()
	for _, message := range messages {
		c.frontend.Send(message)
	}
	require.NoError(c.t, c.frontend.Flush())
	for {
		response, err := c.frontend.Receive()
		require.NoError(c.t, err)
		switch response := response.(type) {
		case *pgproto3.ErrorResponse:
			c.t.Fatalf("%s: %s", response.Code, response.Message)
		case *pgproto3.ReadyForQuery:
			return
		}
	}
}

func (f fixture) openPortal(node *localcluster.Node, firstSQL, portalSQL string) portalClient {
	connection, err := pgconn.Connect(f.ctx, node.PostgresURL())
	require.NoError(f.t, err)
	require.NoError(f.t, connection.SyncConn(f.ctx))
	c := portalClient{f, connection.Frontend(), connection.Conn()}
	f.t.Cleanup(func() { c.socket.Close() })
	require.NoError(f.t, c.socket.SetDeadline(time.Now().Add(clustertest.Timeout)))
	c.exchangeMessages(&pgproto3.Query{String: "BEGIN; " + firstSQL})
	c.exchangeMessages(&pgproto3.Parse{Query: portalSQL}, &pgproto3.Bind{DestinationPortal: "p"}, &pgproto3.Execute{Portal: "p", MaxRows: 1}, &pgproto3.Sync{})
	return c
}

func (f fixture) waitForLockState(expectedState bool) {
	f.t.Helper()
	require.WaitUntil(f.t, 20*time.Second, fmt.Sprint("isLocked is ", expectedState), func() bool {
		connection, err := pgconn.Connect(f.ctx, f.Nodes()[0].PostgresURL())
		if err != nil {
			return false
		}
		defer connection.Close(f.ctx)
		_, err = connection.Exec(f.ctx, "BEGIN; SELECT id FROM voyages FOR UPDATE NOWAIT; SAVEPOINT s; ROLLBACK").ReadAll()
		failure, _ := errors.AsType[*pgconn.PgError](err)
		return expectedState && failure != nil && failure.Code == "55P03" || !expectedState && err == nil
	})
}

func TestSuspendedPortalSurvivesALeaderChangeAndEndsAtACancellation(t *testing.T) {
	const lockSQL, largeSQL = "SELECT id FROM voyages FOR UPDATE", "SELECT value, printf('%.1000c', 'x') FROM generate_series(1, 3000)"
	f := startFixtureWith(t, localcluster.Options{NodeCount: 3, ServeArguments: []string{"--election-timeout", "2s"}})
	_, err := f.client.Execute(f.ctx, "CREATE TABLE voyages (id INTEGER PRIMARY KEY); INSERT INTO voyages VALUES (1)")
	require.NoError(t, err)
	for _, isOnLeader := range []bool{false, true} {
		for _, statements := range [][2]string{{"SELECT 1", lockSQL}, {lockSQL, largeSQL}, {"INSERT INTO writes DEFAULT VALUES", largeSQL}} {
			t.Logf("isOnLeader %t: %q", isOnLeader, statements)
			node, followers, err := f.FindVoters(f.ctx)
			require.NoError(t, err)
			if !isOnLeader {
				node = followers[0]
			}
			holder := f.openPortal(node, statements[0], statements[1])
			require.NoError(t, f.client.TransferLeadership(f.ctx, followers[1].ID))
			hasLock := statements[0] == lockSQL || statements[1] == lockSQL
			f.waitForLockState(hasLock)
			holder.exchangeMessages(&pgproto3.Query{String: "COMMIT"})
			if !hasLock {
				continue
			}
			f.openPortal(node, statements[0], statements[1])
			f.waitForLockState(true)
			report, err := f.client.ListRunningQueries(f.ctx)
			require.NoError(t, err)
			for _, running := range report.Queries {
				if running.NodeID == node.ID && !strings.Contains(running.SQL, "NOWAIT") {
					_ = f.client.CancelQuery(f.ctx, running.ID) // The list can include a probe that has since ended.
				}
			}
			f.waitForLockState(false)
		}
	}
	f.expectRowCount(2)
}
