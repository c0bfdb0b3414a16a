package cluster_test

import (
	"context"
	"regexp"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"quorate/api"
	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/localcluster/clustertest"
	"quorate/internal/harness/require"
)

// transferredMebibytes of rows are four times a node's cache, and take three seconds to transfer.
const transferredMebibytes = 32

// transferFixture is a cluster of five whose members need a snapshot after any absence, and writers that never pause.
type transferFixture struct {
	fixture
	stopWriters       func()
	acknowledgedCount *atomic.Int64
}

func startTransferFixture(t *testing.T) transferFixture {
	f := startFixtureWith(t, localcluster.Options{
		NodeCount: 5, ServeArguments: []string{"--cache-mib=8", "--max-log-mib=1", "--snapshot-mib-per-second=10"},
	})
	_, err := f.client.Execute(f.ctx, "CREATE TABLE blobs (content)")
	require.NoError(t, err)
	for range transferredMebibytes {
		_, err := f.client.Execute(f.ctx, "INSERT INTO blobs SELECT randomblob(1000) FROM generate_series(1, 1024)")
		require.NoError(t, err)
	}
	f.insertRows(1000) // An empty learner that lacks fewer entries may replay them instead.
	ctx, cancel := context.WithCancel(f.ctx)
	var writers sync.WaitGroup
	started := transferFixture{f, func() { cancel(); writers.Wait() }, new(atomic.Int64)}
	started.acknowledgedCount.Store(1000)
	for range 4 {
		writers.Go(func() {
			for ctx.Err() == nil {
				if _, err := f.client.Execute(f.ctx, insertRow); err != nil {
					t.Errorf("write during a transfer: %v", err)
					return
				}
				started.acknowledgedCount.Add(1)
			}
		})
	}
	t.Cleanup(started.stopWriters)
	return started
}

// startTransfer wipes node, and returns once it has received a part of the pages.
func (f transferFixture) startTransfer(node *localcluster.Node) {
	f.t.Helper()
	node.Kill()
	require.NoError(f.t, node.Wipe())
	require.NoError(f.t, node.Start())
	status, err := node.WaitForStatus(f.ctx, func(status api.Status) bool {
		return status.CatchUp != nil && status.CatchUp.Phase == api.PhaseSnapshot && status.CatchUp.Completed >= 4<<20
	})
	require.NoError(f.t, err)
	if len(status.CatchUp.Sources) == 0 || status.Ready {
		f.t.Fatalf("catch-up = %+v with ready = %t, expected sources and false", status.CatchUp, status.Ready)
	}
}

func (f transferFixture) expectEqualReplicasWithEveryWrite() {
	f.t.Helper()
	require.NoError(f.t, f.WaitForFullStrength(f.ctx))
	f.stopWriters()
	f.expectRowCount(f.acknowledgedCount.Load())
	f.runCommand(true, "", "verify", "--url", f.Nodes()[0].URL())
}

// readSnapshotField returns a number from the last log record of node about a received snapshot.
func (f transferFixture) readSnapshotField(node *localcluster.Node, name string) int {
	f.t.Helper()
	matches := regexp.MustCompile(`received a snapshot.* `+name+`=(\d+)`).FindAllStringSubmatch(node.ReadLogTail(1000), -1)
	if len(matches) == 0 {
		f.t.Fatalf("node %s has logged no snapshot", node.ID)
	}
	value, _ := strconv.Atoi(matches[len(matches)-1][1])
	return value
}

func TestTwoWipedNodesReturnAtOnce(t *testing.T) {
	t.Parallel()
	f := startTransferFixture(t)
	leader, followers, err := f.FindVoters(f.ctx)
	require.NoError(t, err)
	f.startTransfer(leader)
	f.startTransfer(followers[0])
	f.expectEqualReplicasWithEveryWrite()
}

func TestTransferSurvivesTheLossOfTheLeaderAndOfASource(t *testing.T) {
	t.Parallel()
	f := startTransferFixture(t)
	leader, followers, err := f.FindVoters(f.ctx)
	require.NoError(t, err)
	f.startTransfer(followers[0])
	require.NoError(t, followers[1].Pause())
	leader.Kill()
	require.NoError(t, leader.Start())
	require.NoError(t, followers[0].WaitUntilReady(f.ctx))
	if receivedBytes := f.readSnapshotField(followers[0], "received_pages") * 4096; receivedBytes > transferredMebibytes<<20*3/2 {
		t.Fatalf("the learner stored %d bytes of pages, expected about %d MiB", receivedBytes, transferredMebibytes)
	}
	followers[1].Resume()
	f.expectEqualReplicasWithEveryWrite()
}

func TestRestartedLearnerContinuesItsTransfer(t *testing.T) {
	t.Parallel()
	f := startTransferFixture(t)
	_, followers, err := f.FindVoters(f.ctx)
	require.NoError(t, err)
	f.startTransfer(followers[0])
	require.NoError(t, followers[0].Terminate(f.ctx))
	require.NoError(t, followers[0].Start())
	require.NoError(t, followers[0].WaitUntilReady(f.ctx))
	if resumedBytes := f.readSnapshotField(followers[0], "resumed_pages") * 4096; resumedBytes < 4<<20 {
		t.Fatalf("the learner resumed %d bytes, expected at least 4 MiB", resumedBytes)
	}
	f.expectEqualReplicasWithEveryWrite()
}

func TestOldImageReceivesOnlyThePagesThatDiffer(t *testing.T) {
	t.Parallel()
	f := startTransferFixture(t)
	_, followers, err := f.FindVoters(f.ctx)
	require.NoError(t, err)
	target := followers[0]
	require.NoError(t, target.Terminate(f.ctx))
	imageIndex := f.getStatus(followers[1]).AppliedIndex
	image, err := target.SwapDisk(nil)
	require.NoError(t, err)
	require.NoError(t, target.Start())
	require.NoError(t, target.WaitUntilReady(f.ctx))
	// These writes make every member compact the entries that the image lacks.
	for range 48 {
		_, err := f.client.Execute(f.ctx, "UPDATE blobs SET content = randomblob(1000) WHERE rowid <= 1024")
		require.NoError(t, err)
	}
	lastIndex := f.getStatus(followers[1]).AppliedIndex
	for _, node := range f.Nodes() {
		require.WaitUntil(t, clustertest.Timeout, "a checkpoint covers the writes", func() bool { return f.getStatus(node).CheckpointIndex > lastIndex })
	}
	target.Kill()
	require.NoError(t, target.RestoreImage(image))
	require.NoError(t, target.Start())
	require.NoError(t, target.WaitUntilReady(f.ctx))
	if receivedBytes := f.readSnapshotField(target, "received_bytes"); receivedBytes > transferredMebibytes<<20/3 {
		t.Fatalf("the image of index %d received %d bytes, expected a small part of %d MiB", imageIndex, receivedBytes, transferredMebibytes)
	}
	f.expectEqualReplicasWithEveryWrite()
}
