package node

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"quorate/internal/consensus/raft"
	"quorate/internal/harness/require"
	"quorate/internal/node/archiver"
	"quorate/internal/storage/archive"
	"quorate/internal/storage/objectstore"
	"quorate/internal/storage/pagestore"
	"quorate/internal/storage/pagestoretest"
)

func TestBundledEntriesReachFollowersRestartsAndTheArchive(t *testing.T) {
	const rowCount, rowBytes = 600, 3000
	store, err := objectstore.Open("file://" + t.TempDir())
	require.NoError(t, err)
	target := archive.New(store, nil)
	cluster := startConfiguredCluster(t, func(settings *Config) {
		// Without a checkpoint, every start replays the whole log.
		settings.Tuning.AlwaysBundles, settings.Tuning.CacheBytes, settings.Tuning.CheckpointInterval = true, 64<<20, time.Hour
		settings.Archive = archiver.Options{
			Archive: target, Retention: time.Hour, CheckpointInterval: time.Hour, LogInterval: 20 * time.Millisecond, BytesPerSecond: 1 << 30,
		}
	})
	// The archive's only checkpoint then precedes the rows.
	restoreArchive(t, target, cluster[0].executeSQL(fmt.Sprintf("INSERT INTO items VALUES (0, randomblob(%d))", rowBytes)))

	// No page is compressible by itself, so only a bundle is much smaller than the rows.
	cluster[2].stop()
	index := cluster[0].executeSQL(fmt.Sprintf("INSERT INTO items SELECT value, (SELECT content FROM items WHERE id = 0) FROM generate_series(1, %d)", rowCount))
	const countCopies = "SELECT count(*) FROM items WHERE content = (SELECT content FROM items WHERE id = 0)"
	cluster[0].expectInteger(countCopies, 1+rowCount)
	if logBytes := cluster[0].countLogBytes(); logBytes > rowCount*rowBytes/4 {
		t.Fatalf("the log has %d bytes, expected under a quarter of the rows' %d", logBytes, rowCount*rowBytes)
	}

	cluster[2].start()
	cluster.waitUntilReady()
	cluster[1].stop()
	cluster[1].start()
	cluster.expectConsistency()
	for _, n := range cluster {
		n.expectInteger(countCopies, 1+rowCount)
	}

	restored, original := restoreArchive(t, target, index).Acquire(), cluster[0].machine.Store.Acquire()
	defer restored.Release()
	defer original.Release()
	state := cluster[0].machine.Database.Catalog().State
	actual, expected := make([]byte, pagestore.PageSize), make([]byte, pagestore.PageSize)
	for number := range original.PageCount(state.LiveSpace()) {
		require.NoError(t, restored.ReadPage(state.LiveSpace(), number, actual))
		require.NoError(t, original.ReadPage(state.LiveSpace(), number, expected))
		if !bytes.Equal(actual, expected) {
			t.Fatalf("page %d of the archive differs from that of the cluster", number)
		}
	}
}

// countLogBytes returns the total size of the node's committed entries.
func (n *testNode) countLogBytes() (byteCount int) {
	for index := raft.Index(1); uint64(index) <= n.GetStatus().AppliedIndex; index++ {
		var entries []raft.Entry
		require.WaitUntil(n.t, testTimeout, "the entry is stored", func() bool {
			entries, _ = n.identity.ReadEntries(index, index, 0)
			return len(entries) > 0
		})
		byteCount += len(entries[0].Data)
	}
	return byteCount
}

// restoreArchive waits until source has the state at index, and returns a store with it.
func restoreArchive(t *testing.T, source *archive.Archive, index uint64) *pagestore.Store {
	var coverage archive.Coverage
	require.WaitUntil(t, testTimeout, "the archive has the index", func() bool {
		coverages, err := source.ListCoverage(t.Context(), "")
		if err == nil {
			coverage, err = archive.SelectHistory(t.Context(), coverages, archive.Target{Index: index})
		}
		return err == nil
	})
	destination := pagestoretest.OpenStore(t, pagestore.Options{CacheBytes: 16 << 20})
	_, err := coverage.Restore(t.Context(), archive.Target{Index: index}, destination, func(string, int64, bool) func(int64) { return func(int64) {} })
	require.NoError(t, err)
	return destination
}
