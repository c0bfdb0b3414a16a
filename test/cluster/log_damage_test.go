package cluster_test

import (
	"os"
	"path/filepath"
	"testing"

	"quorate/api"
	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/require"
)

// flipLogBit damages the first record after offset in the oldest segment of node that is that long.
func (f fixture) flipLogBit(node *localcluster.Node, offset int64) {
	paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "log", "*.log"))
	require.NoError(f.t, err)
	for _, path := range paths {
		file, err := os.OpenFile(path, os.O_RDWR, 0)
		require.NoError(f.t, err)
		defer file.Close()
		content := make([]byte, 1)
		if _, err := file.ReadAt(content, offset); err == nil {
			_, err = file.WriteAt([]byte{content[0] ^ 1}, offset)
			require.NoError(f.t, err)
			return
		}
	}
	f.t.Fatalf("no segment of node %s has offset %d", node.ID, offset)
}

func (f fixture) fillLog(nodes []*localcluster.Node, mebibytes int) {
	_, err := f.client.Execute(f.ctx, "CREATE TABLE bulk (payload BLOB)")
	for range mebibytes {
		require.NoError(f.t, err)
		_, err = f.client.Execute(f.ctx, "INSERT INTO bulk VALUES (randomblob(1 << 20))")
	}
	require.NoError(f.t, err)
	var commitIndex uint64
	for _, node := range nodes {
		commitIndex = max(commitIndex, f.getStatus(node).CommitIndex)
	}
	for _, node := range nodes {
		_, err := node.WaitForStatus(f.ctx, func(status api.Status) bool { return status.CheckpointIndex >= commitIndex })
		require.NoError(f.t, err)
	}
}

func (f fixture) expectIncarnationsAfter(run func()) {
	incarnations := map[*localcluster.Node]string{}
	for _, node := range f.Nodes() {
		incarnations[node] = f.getStatus(node).Incarnation
	}
	run()
	require.NoError(f.t, f.WaitForFullStrength(f.ctx))
	for node, expected := range incarnations {
		if status := f.getStatus(node); status.Incarnation != expected {
			f.t.Errorf("node %s changed its incarnation: %s", node.ID, status.StartVerdict)
		}
	}
}

func TestDamagedOldEntriesOfEveryPossibleLeaderCostNoIncarnation(t *testing.T) {
	t.Parallel()
	f := startFixtureWith(t, localcluster.Options{NodeCount: 3})
	f.expectIncarnationsAfter(func() {
		lagging, others := f.Nodes()[0], f.Nodes()[1:]
		lagging.Kill()
		f.fillLog(others, 20)
		for position, node := range others {
			node.Kill() // The entries leave its memory.
			f.flipLogBit(node, int64(position+1)<<20)
		}
		require.NoError(t, f.StartNodes())
	})
	f.runCommand(true, "", "verify", "--url", f.Nodes()[0].URL())
}

func TestScrubRemovesDamageFromTheActiveSegmentBeforeARestart(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{1, 3} {
		f := startFixtureWith(t, localcluster.Options{NodeCount: nodeCount})
		f.expectIncarnationsAfter(func() {
			f.fillLog(f.Nodes(), 2)
			for _, node := range f.Nodes() {
				f.flipLogBit(node, 1<<20)
			}
			for _, node := range f.Nodes() {
				f.waitForLogText(node, "the log is damaged")
			}
			f.insertRows(1) // A node leaves the damaged segment with its next write.
			require.NoError(t, f.WaitUntilDurable(f.ctx, f.Nodes()...))
			f.KillNodes()
			require.NoError(t, f.StartNodes())
		})
		f.expectRowCount(1)
	}
}
