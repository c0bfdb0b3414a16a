package node

import (
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/node/router"
	"quorate/internal/query"
	"quorate/internal/service"
)

func startStandalone(t *testing.T) *testNode {
	t.Parallel()
	n := newTestNode(t, "n1")
	n.start()
	n.executeSQL("CREATE TABLE items (id INTEGER PRIMARY KEY, content)")
	return n
}

func TestEveryNodeReadsWhatAnyNodeWrote(t *testing.T) {
	cluster := startCluster(t)
	for index, writer := range cluster {
		writer.executeSQL("INSERT INTO items DEFAULT VALUES")
		for _, reader := range cluster {
			reader.expectItemCount(int64(index + 1))
		}
	}
}

func TestForwardedWritesRunExactlyOnceAcrossLeaderChanges(t *testing.T) {
	_, followers := startCluster(t).waitUntilReady()
	entryNode, nextLeader := followers[0], followers[1]
	var acknowledgedCount atomic.Int64
	var writers sync.WaitGroup
	ctx, stopWriters := context.WithCancel(t.Context())
	defer writers.Wait()
	defer stopWriters()
	for range 8 {
		writers.Go(func() {
			for ctx.Err() == nil {
				if _, err := entryNode.Execute(t.Context(), newRequest("INSERT INTO items DEFAULT VALUES"), &query.Collector{}); err == nil {
					acknowledgedCount.Add(1)
				} else if query.GetClass(err) != query.ClassUnavailable {
					t.Errorf("forwarded write: %v", err)
				}
			}
		})
	}
	for _, changeLeader := range []func(){nextLeader.takeLeadership, nextLeader.stop, stopWriters} {
		targetCount := acknowledgedCount.Load() + 50
		require.WaitUntil(t, testTimeout, "writes succeed", func() bool { return acknowledgedCount.Load() >= targetCount })
		changeLeader()
	}
	writers.Wait()
	entryNode.expectItemCount(acknowledgedCount.Load())
}

func TestLeaderWithoutQuorumRefusesReadsAndLeavesWritesUnknown(t *testing.T) {
	leader, followers := startCluster(t).waitUntilReady()
	for _, follower := range followers {
		follower.stop()
	}
	lastIndex := leader.GetStatus().LastLogIndex
	readError := make(chan error, 1)
	go func() { readError <- leader.Query(t.Context(), newRequest("SELECT 1"), &query.Collector{}) }()
	_, err := leader.Execute(t.Context(), newRequest("INSERT INTO items DEFAULT VALUES"), &query.Collector{})
	requireClass(t, <-readError, query.ClassUnavailable)
	expected := query.ClassOutcomeUnknown
	if leader.GetStatus().LastLogIndex == lastIndex { // The leader stepped down before the write arrived.
		expected = query.ClassUnavailable
	}
	requireClass(t, err, expected)
}

func TestRepeatedKeyWithoutRetainedResultsIsProposedABoundedNumberOfTimes(t *testing.T) {
	n := startStandalone(t)
	require.WaitUntil(t, testTimeout, "the entry that raises the cluster version has committed", n.UsesRelease060)
	request := newRequest("INSERT INTO items DEFAULT VALUES RETURNING zeroblob(2000000)")
	request.IdempotencyKey = "key"
	firstIndex, err := n.Execute(t.Context(), request, &query.Collector{})
	require.NoError(t, err)
	_, err = n.Execute(t.Context(), request, &query.Collector{})
	requireClass(t, err, query.ClassOutcomeUnknown)
	if entryCount := n.GetStatus().LastLogIndex - firstIndex; entryCount > router.MaxUnknownOutcomeCount {
		t.Errorf("the repeat appended %d entries, expected at most %d", entryCount, router.MaxUnknownOutcomeCount)
	}
	n.expectItemCount(1)
}

type failingWriter struct{ query.Collector }

func (*failingWriter) WriteRow([]query.Value) error { return io.ErrClosedPipe }

func TestResultWriterErrorIsReturnedAndKeepsTheTransactionOpen(t *testing.T) {
	n, ctx := startStandalone(t), t.Context()
	if err := n.Query(ctx, newRequest("SELECT 1"), &failingWriter{}); !errors.Is(err, io.ErrClosedPipe) {
		t.Errorf("Query error = %v, expected %v", err, io.ErrClosedPipe)
	}
	opened, err := n.Begin(ctx, service.TransactionOptions{})
	require.NoError(t, err)
	require.NoError(t, opened.Run(ctx, &query.Statement{SQL: "INSERT INTO items DEFAULT VALUES"}, &query.Collector{}))
	if err := opened.Run(ctx, &query.Statement{SQL: "SELECT 1"}, &failingWriter{}); !errors.Is(err, io.ErrClosedPipe) {
		t.Errorf("Run error = %v, expected %v", err, io.ErrClosedPipe)
	}
	require.NoError(t, opened.Commit(ctx, ""))
	n.expectItemCount(1)
}

func TestStoppedNodeDoesNotHoldRequests(t *testing.T) {
	n := startStandalone(t)
	n.stop()
	if err := n.Query(t.Context(), newRequest("SELECT 1"), &query.Collector{}); !errors.Is(err, router.ErrStopped) {
		t.Fatalf("error = %v, expected %v", err, router.ErrStopped)
	}
}
