package node

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"quorate/internal/harness/require"
	"quorate/internal/node/archiver"
	"quorate/internal/storage/archive"
	"quorate/internal/storage/objectstore"
)

func TestReplacedNodeIsReadyOnlyWithTheEntriesThatTheArchiveLacks(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "archive")
	cluster := startCluster(t)
	require.NoError(t, os.Mkdir(directory, 0o700))
	store, err := objectstore.Open("file://" + directory)
	require.NoError(t, err)
	for _, n := range cluster {
		n.stop()
		n.settings.Tuning.MaxLogBytes = 1 << 30
		n.settings.Archive = archiver.Options{
			Archive: archive.New(store, nil), Retention: time.Hour, CheckpointInterval: time.Hour,
			LogInterval: 100 * time.Millisecond, BytesPerSecond: 1 << 30,
		}
		n.start()
		cluster.waitUntilReady()
	}
	var index uint64
	for range 10 { // A learner that is this far behind takes a snapshot.
		index = cluster[0].executeSQL("INSERT INTO items (content) VALUES (randomblob(5000000))")
	}
	require.WaitUntil(t, testTimeout, "the archive has the rows", func() bool { return cluster[0].archives.archiver.GetStatus().ArchivedIndex >= index })
	require.NoError(t, os.Rename(directory, directory+".moved"))
	index = cluster[0].executeSQL("INSERT INTO items DEFAULT VALUES")
	for _, n := range cluster {
		require.WaitUntil(t, testTimeout, "the node has a checkpoint", func() bool { return n.GetStatus().CheckpointIndex >= index })
	}

	_, followers := cluster.waitUntilReady()
	replaced := followers[0]
	replaced.stop()
	require.NoError(t, os.RemoveAll(replaced.settings.DataDirectory))
	for _, event := range []string{"wipe", "restart"} {
		replaced.start()
		require.WaitUntil(t, testTimeout, "the node is ready", func() bool { return replaced.GetStatus().Ready })
		baseIndex := uint64(replaced.replicator.GetLogState().BaseIndex)
		if lastIndex, _ := replaced.archives.archiver.Backlog.GetExtent(); baseIndex < index || lastIndex < index {
			t.Fatalf("after the %s, the backlog ends at %d and the log begins after %d, expected at least %d for both", event, lastIndex, baseIndex, index)
		}
		replaced.stop()
	}
}
