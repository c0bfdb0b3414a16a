package node

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"quorate/internal/harness/require"
	"quorate/internal/node/router"
	"quorate/internal/peer/forward"
	"quorate/internal/query"
	"quorate/internal/service"
)

// crashingLeader is a series of leaders, each of which dies when it receives a request.
type crashingLeader struct {
	service.Database
	crash func()
}

func (l crashingLeader) Query(context.Context, *query.Request, query.ResultWriter) error {
	l.crash()
	return nil
}

func (l crashingLeader) Execute(context.Context, *query.Request, query.ResultWriter) (uint64, error) {
	l.crash()
	return 0, nil
}

func (n *testNode) forwardToCrashingLeaders(leader *testNode, crashCount *atomic.Int32) {
	peerRouter := leader.router.ForPeer(n.self)
	client := forward.NewClient(func(context.Context) (net.Conn, error) {
		local, remote := net.Pipe()
		database := crashingLeader{crash: func() {
			crashCount.Add(1)
			n.forwardToCrashingLeaders(leader, crashCount)
		}}
		go func() { _ = forward.Serve(n.t.Context(), remote, database, peerRouter.HandleCall) }()
		return local, nil
	}, router.ConnectionCount)
	n.router.SetLeader(leader.self, client)
}

func TestRequestIsResentOnceAfterItsLeaderDied(t *testing.T) {
	leader, followers := startCluster(t).waitUntilReady()
	var crashCount atomic.Int32
	followers[0].forwardToCrashingLeaders(leader, &crashCount)

	_, err := followers[0].Execute(t.Context(), newRequest("DELETE FROM items"), &query.Collector{})
	requireClass(t, err, query.ClassOutcomeUnknown)
	if actual := crashCount.Swap(0); actual != 2 {
		t.Errorf("the write reached %d leaders, expected 2", actual)
	}
	requireClass(t, followers[0].Query(t.Context(), newRequest("PRAGMA integrity_check"), &query.Collector{}), query.ClassUnavailable)
	if actual := crashCount.Load(); actual != 2 {
		t.Errorf("the read reached %d leaders, expected 2", actual)
	}
}

func TestStatementTimeoutEndsTheWaitForALeader(t *testing.T) {
	leader, followers := startCluster(t).waitUntilReady()
	followers[1].stop()
	leader.stop()
	survivor := followers[0]
	for state := survivor.replicator.State(); state.Leader != nil; state = survivor.replicator.State() {
		<-state.Changed
	}
	request := newRequest("SELECT 1")
	request.StatementTimeout = 50 * time.Millisecond
	requireClass(t, survivor.Query(t.Context(), request, &query.Collector{}), query.ClassCanceled)
	_, err := survivor.Execute(t.Context(), request, &query.Collector{})
	requireClass(t, err, query.ClassCanceled)
}

// breakingConn closes its connection in place of sending statement, while remainingCount is positive.
type breakingConn struct {
	net.Conn
	statement      string
	remainingCount *atomic.Int32
}

func (c breakingConn) Write(content []byte) (int, error) {
	if bytes.Contains(content, []byte(c.statement)) && c.remainingCount.Add(-1) >= 0 {
		return 0, errors.Join(io.ErrClosedPipe, c.Close())
	}
	return c.Conn.Write(content)
}

func TestTransactionSurvivesTwoBrokenConnectionsToOneLeader(t *testing.T) {
	const insert = "INSERT INTO items DEFAULT VALUES"
	leader, followers := startUpgradedCluster(t)
	var remainingCount atomic.Int32
	remainingCount.Store(2)
	followers[0].router.SetLeader(leader.self, forward.NewClient(func(context.Context) (net.Conn, error) {
		local, remote := net.Pipe()
		go leader.serveForwardStream(t.Context(), remote, followers[0].self)
		return breakingConn{local, insert, &remainingCount}, nil
	}, router.ConnectionCount))
	open := followers[0].beginTransaction(service.TransactionOptions{})
	open.runSQL(insert)
	require.NoError(t, open.commitWithoutKey())
	leader.expectItemCount(1)
}
