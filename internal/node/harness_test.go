package node

import (
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"net"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/replica"
	"quorate/internal/harness/require"
	"quorate/internal/node/statemachine"
	"quorate/internal/query"
	"quorate/internal/sql/writer"
)

// testTimeout is long, so that the tests pass on an overloaded machine.
const testTimeout = time.Minute

// testNode is a member that runs in the test's process, with real sockets and files.
type testNode struct {
	*Node
	t        *testing.T
	settings Config
	stop     func() // Does nothing if the node is stopped.
}

type testCluster []*testNode

func requireClass(t *testing.T, err error, expected query.Class) {
	t.Helper()
	if err == nil || query.GetClass(err) != expected {
		t.Fatalf("error = %v, expected one of class %d", err, expected)
	}
}

// retryUnavailable returns the first result of call that is not a refusal during an election.
func retryUnavailable(t *testing.T, call func() error) (err error) {
	t.Helper()
	require.WaitUntil(t, testTimeout, "the cluster is available", func() bool {
		err = call()
		return query.GetClass(err) != query.ClassUnavailable
	})
	return err
}

func newTestNode(t *testing.T, nodeID membership.NodeID) *testNode {
	runtimeDirectory, err := os.MkdirTemp("/dev/shm", "quorate-node-test-")
	require.NoError(t, err)
	n := &testNode{t: t, stop: func() {}, settings: Config{
		NodeID: nodeID, DataDirectory: t.TempDir(), RuntimeDirectory: runtimeDirectory, ElectionTimeout: time.Second,
		Tuning: statemachine.Tuning{
			CacheBytes: 16 << 20, CheckpointInterval: 200 * time.Millisecond, MaxLogBytes: 64 << 20,
			Writer: writer.Options{IdempotencyRetention: time.Second, IdempotencyBlockBytes: 64 << 10},
		},
		Logger: slog.New(slog.NewTextHandler(t.Output(), nil)).With("node", nodeID),
	}}
	t.Cleanup(func() {
		n.stop()
		n.Node = nil // The testing package keeps the cleanups of a parallel test until the last one has ended.
		require.NoError(t, os.RemoveAll(runtimeDirectory))
	})
	return n
}

var clusterCount atomic.Int32

// startCluster marks the test as parallel and returns three ready voters with an empty table items.
func startCluster(t *testing.T) testCluster { return startConfiguredCluster(t, func(*Config) {}) }

// startConfiguredCluster is startCluster with a change to each node's settings.
func startConfiguredCluster(t *testing.T, configure func(*Config)) (cluster testCluster) {
	t.Parallel()
	var join []string
	clusterNumber := clusterCount.Add(1)
	for number := 1; number <= 3; number++ {
		// No other cluster of the process, and no outgoing connection, takes a port on this host while the node is stopped.
		listener, err := net.Listen("tcp", fmt.Sprintf("127.0.%d.%d:0", 1+clusterNumber%250, 1+number))
		require.NoError(t, err)
		require.NoError(t, listener.Close())
		join, cluster = append(join, listener.Addr().String()), append(cluster, newTestNode(t, membership.NodeID(fmt.Sprint("n", number))))
	}
	clusterName := rand.Text()
	for index, n := range cluster {
		n.settings.ClusterName, n.settings.Join, n.settings.BootstrapExpect, n.settings.Addresses.Peer = clusterName,
			join, len(join), join[index]
		configure(&n.settings)
		n.start()
	}
	cluster.waitUntilReady()
	cluster[0].executeSQL("CREATE TABLE items (id INTEGER PRIMARY KEY, content)")
	return cluster
}

func (n *testNode) start() { n.startWith((*Node).Run) }

// startWith opens the node and calls run in the background until stop.
func (n *testNode) startWith(run func(*Node, context.Context) error) {
	var listener net.Listener
	var err error
	if len(n.settings.Join) > 0 {
		listener, err = net.Listen("tcp", n.settings.Addresses.Peer)
		require.NoError(n.t, err)
	}
	n.Node, err = Open(n.settings, listener)
	require.NoError(n.t, err)
	ctx, cancel := context.WithCancel(context.Background())
	var group errgroup.Group
	group.Go(func() error { return run(n.Node, ctx) })
	n.stop = func() {
		n.stop = func() {}
		cancel()
		require.NoError(n.t, group.Wait())
		require.NoError(n.t, n.Close())
	}
}

// restartWithStalledApplier returns once the node follows a leader. It applies no entry before resume.
func (n *testNode) restartWithStalledApplier() (resume func()) {
	n.stop()
	stalled, resume := context.WithCancel(n.t.Context())
	n.startWith(func(n *Node, ctx context.Context) error {
		n.transport.Start()
		defer n.transport.Close()
		var group errgroup.Group
		group.Go(func() error { return n.replicator.Run(ctx) })
		group.Go(func() error { <-stalled.Done(); return n.machine.Run(ctx) })
		group.Go(func() error { return n.reports.run(ctx) })
		n.followState(ctx)
		return group.Wait()
	})
	require.WaitUntil(n.t, testTimeout, "the node has a report", func() bool { return n.leaderReport.Load().isRecent() })
	return resume
}

func newRequest(sql string) *query.Request {
	return &query.Request{Statements: []query.Statement{{SQL: sql}}}
}

// executeSQL commits sql exactly once and returns its log index.
func (n *testNode) executeSQL(sql string) (index uint64) {
	n.t.Helper()
	var results query.Collector
	request := newRequest(sql)
	request.IdempotencyKey = rand.Text()
	require.NoError(n.t, retryUnavailable(n.t, func() (err error) {
		index, err = n.Execute(n.t.Context(), request, &results)
		return err
	}))
	if failure := results.Results[0].Error; failure != nil {
		n.t.Fatalf("execute %q: %v", sql, failure)
	}
	return index
}

func (n *testNode) expectInteger(sql string, expected int64) {
	n.t.Helper()
	var results query.Collector
	require.NoError(n.t, retryUnavailable(n.t, func() error {
		results = query.Collector{}
		return n.Query(n.t.Context(), newRequest(sql), &results)
	}))
	if result := results.Results[0]; result.Error != nil || result.Rows[0][0].Integer() != expected {
		n.t.Fatalf("%s on node %s = %v with error %v, expected %d", sql, n.settings.NodeID, result.Rows, result.Error, expected)
	}
}

func (n *testNode) expectItemCount(expected int64) {
	n.t.Helper()
	n.expectInteger("SELECT count(*) FROM items", expected)
}

func (n *testNode) stopAfterCheckpoint(index uint64) {
	require.WaitUntil(n.t, testTimeout, "the node has a checkpoint", func() bool { return n.GetStatus().CheckpointIndex >= index })
	n.stop()
}

func (n *testNode) takeLeadership() {
	n.t.Helper()
	require.NoError(n.t, retryUnavailable(n.t, func() error { return n.TransferLeadership(n.t.Context(), string(n.settings.NodeID)) }))
}

// waitUntilReady returns once every node is ready, and one leads and has an answer from each.
func (c testCluster) waitUntilReady() (leader *testNode, followers testCluster) {
	require.WaitUntil(c[0].t, testTimeout, "every node is ready", func() bool {
		index := slices.IndexFunc(c, (*testNode).IsLeader)
		if index >= 0 {
			leader, followers = c[index], slices.Concat(c[:index], c[index+1:])
		}
		return index >= 0 && !slices.ContainsFunc(c, func(n *testNode) bool { return !n.GetStatus().Ready || !leader.canReach(n) })
	})
	return leader, followers
}

func (n *testNode) canReach(peer *testNode) bool {
	return slices.ContainsFunc(n.replicator.GetStatus().Members, func(member replica.MemberStatus) bool {
		return member.Incarnation == peer.self.Incarnation() && member.IsReachable
	})
}
