package upgrade_test

import (
	"strings"
	"testing"

	"quorate/api"
	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/localcluster/clustertest"
	"quorate/internal/harness/require"
	"quorate/internal/storage/changeset"
)

const upgradePath = "upgrade every node to 0.5.0 first"

func (f fixture) waitForClusterVersion(expected uint64) {
	f.t.Helper()
	for _, node := range f.Nodes() {
		_, err := node.WaitForStatus(f.ctx, func(status api.Status) bool { return status.ClusterVersion == expected })
		require.NoError(f.t, err)
	}
}

func (f fixture) waitForLogLine(node *localcluster.Node, expectedText string) {
	f.t.Helper()
	require.WaitUntil(f.t, clustertest.Timeout, "the log has "+expectedText, func() bool { return strings.Contains(node.ReadLogTail(40), expectedText) })
}

func TestKilledClusterWithPagePatchesOpensWhole(t *testing.T) {
	for _, release := range []string{"0.3.0", "0.4.0", "0.5.0"} {
		t.Run(release, func(t *testing.T) {
			f := startFixture(t, 3, buildRelease(t, release), new("n1")) // The other two replay their whole log.
			require.NoError(t, f.newClient().Restore(f.ctx, strings.NewReader(schemaScript), false))
			responses := f.sendRequests(1)
			content := f.post("/db/query", "", contentQuery)
			f.waitForCheckpoint(f.GetNode("n1"))

			f.restartAndWait(clustertest.BuildBinary(t), f.Nodes()...)
			f.expectEqual(f.post("/db/query", "", contentQuery), content)
			f.waitForClusterVersion(changeset.LatestFormat)
			f.expectEqual(f.sendRequests(1), responses)
			f.expectEqual(f.post("/db/query", "", contentQuery), content)
			f.sendRequests(2)
			f.expectConsistency()
		})
	}
}

func TestRollingUpgradeFromRelease040IsRefused(t *testing.T) {
	oldBinary := buildRelease(t, "0.4.0")
	f := startFixture(t, 3, oldBinary, new("n1"))
	f.waitForClusterVersion(3)
	f.post("/db/execute", "", `["CREATE TABLE t AS SELECT 1"]`)
	f.waitForCheckpoint(f.GetNode("n1"))
	for _, node := range f.Nodes()[:2] { // One finds the cluster version in its checkpoint, the other in its log.
		f.restartWith(clustertest.BuildBinary(t), node)
		status, err := node.WaitForStatus(f.ctx, func(status api.Status) bool { return strings.Contains(status.Reason, upgradePath) })
		if err != nil || status.Leader != "" {
			t.Fatalf("status = %+v with error %v, expected the upgrade path and no leader", status, err)
		}
		f.post("/db/execute", "", `["INSERT INTO t VALUES (2)"]`)
		f.restartAndWait(oldBinary, node)
	}
	f.expectConsistency()
}

func TestEmptyNodeLeavesAClusterOfRelease040(t *testing.T) {
	f := startFixture(t, 3, buildRelease(t, "0.4.0"), new("n1"))
	node := f.GetNode("n3")
	node.Kill()
	require.NoError(t, node.Wipe())
	f.restartWith(clustertest.BuildBinary(t), node)
	f.waitForExit(node, upgradePath)
}

func TestUpgradedClusterRefusesRelease050(t *testing.T) {
	f := startFixture(t, 3, clustertest.BuildBinary(t), new("n1"))
	f.waitForClusterVersion(changeset.LatestFormat)
	node := f.GetNode("n3")
	node.Kill()
	require.NoError(t, node.Wipe())
	f.restartWith(buildRelease(t, "0.5.0"), node)
	f.waitForLogLine(node, "run the release that the other members run")
}

func TestEitherReleaseReplacesAWipedNodeDuringTheUpgrade(t *testing.T) {
	oldBinary, currentBinary := buildRelease(t, "0.5.0"), clustertest.BuildBinary(t)
	f := startFixture(t, 3, oldBinary, new("n1 n2 n3"))
	load, nodes := f.startInsertLoad(), f.Nodes()
	// An empty learner takes a snapshot if it is more than 1,000 entries behind.
	f.post("/db/execute", "", `["CREATE TABLE blobs (content)"]`)
	for range 12 {
		f.post("/db/execute", "", `["INSERT INTO blobs VALUES (randomblob(5000000))"]`)
	}
	for range 1000 {
		f.post("/db/execute", "", `["INSERT INTO blobs VALUES (1)"]`)
	}
	for _, step := range []struct {
		node       *localcluster.Node
		binaryPath string
	}{{nodes[0], currentBinary}, {nodes[1], currentBinary}, {nodes[2], oldBinary}, {nodes[2], currentBinary}} {
		step.node.Kill()
		require.NoError(t, step.node.Wipe())
		f.restartAndWait(step.binaryPath, step.node)
		if status, err := step.node.GetStatus(f.ctx); err != nil || status.SnapshotCount == 0 {
			t.Fatalf("node %s installed %d snapshots (error %v), expected at least 1", step.node.ID, status.SnapshotCount, err)
		}
		f.expectConsistency()
	}
	f.waitForClusterVersion(changeset.LatestFormat)
	f.expectEveryAcknowledgedNumber(load)
}
