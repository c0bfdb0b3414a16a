package archive

import (
	"encoding/binary"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"quorate/internal/harness/require"
	"quorate/internal/storage/changeset"
	"quorate/internal/storage/objectstore"
	"quorate/internal/storage/pagestore"
)

// fixture changes a page store at random, logs the changes and archives them. Entry N has the time getTime(N).
type fixture struct {
	*testing.T
	random    *rand.Rand
	directory string
	history   *History
	store     *pagestore.Store
	header    changeset.Header
	entries   []Entry
	// digests holds the digest of the published state after each number of entries.
	digests []uint64
	head    Head
	latest  *Checkpoint
}

func getTime(index uint64) time.Time { return time.UnixMilli(1_800_000_000_000 + 10*int64(index)) }

func ignoreProgress(string, int64, bool) func(int64) { return func(int64) {} }

func newFixture(t *testing.T, seed uint64, key string) *fixture {
	f := &fixture{T: t, random: rand.New(rand.NewPCG(seed, 0)), directory: t.TempDir()}
	f.header = changeset.Header{Format: changeset.FirstFormat, Term: 1}
	objects, err := objectstore.Open("file://" + f.directory)
	require.NoError(t, err)
	f.history, err = New(objects, []byte(key)).CreateHistory(t.Context(), HistoryID{ClusterID: "ab", Generation: 1}, f.head, nil)
	require.NoError(t, err)
	f.store = f.openStore()
	t.Cleanup(func() { f.store.Close() })
	f.digests = []uint64{f.digestStore(f.store)}
	return f
}

func (f *fixture) openStore() *pagestore.Store {
	store, err := pagestore.Open(f.TempDir(), pagestore.Options{CacheBytes: 32 << 20})
	require.NoError(f, err)
	return store
}

func (f *fixture) digestStore(store *pagestore.Store) uint64 {
	version, hasher, page := store.Acquire(), xxh3.New(), make([]byte, pagestore.PageSize)
	defer version.Release()
	for space := range pagestore.Space(SpaceCount) {
		_, _ = hasher.Write(binary.LittleEndian.AppendUint32(nil, version.PageCount(space)))
		for number := range version.PageCount(space) {
			if err := version.ReadPage(space, number, page); err != nil {
				f.Fatal(err)
			}
			_, _ = hasher.Write(page)
		}
	}
	return hasher.Sum64()
}

func (f *fixture) getLastIndex() uint64 { return uint64(len(f.entries)) }

func (f *fixture) appendEntry(data []byte) {
	f.entries = append(f.entries, Entry{Index: f.getLastIndex() + 1, Term: f.header.Term, Data: data})
	f.digests = append(f.digests, f.digests[len(f.digests)-1])
}

func (f *fixture) changePage(space pagestore.Space, number uint32) {
	page := make([]byte, pagestore.PageSize)
	require.NoError(f, f.store.Writer().ReadPage(space, number, page))
	binary.LittleEndian.PutUint64(page[f.random.IntN(4000):], f.random.Uint64())
	require.NoError(f, f.store.Writer().WritePage(space, number, page))
}

// logChange logs the writer's changes. With losesFinalPart, a new term begins before they take effect.
func (f *fixture) logChange(losesFinalPart bool) {
	change := f.store.Writer().Seal()
	var parts [][]byte
	require.NoError(f, new(changeset.Encoder).Encode(change, f.header, func(entry []byte) error {
		header, body, err := changeset.SplitEntry(entry)
		header.UnixMilliseconds = getTime(f.getLastIndex() + 1 + header.Part).UnixMilli()
		parts = append(parts, append(changeset.AppendHeader(nil, header), body...))
		return err
	}))
	for _, part := range parts[:len(parts)-1] {
		f.appendEntry(part)
	}
	if losesFinalPart {
		require.NoError(f, f.store.Writer().DiscardUnpublished())
		f.header.Term++
		f.appendEntry(nil)
		require.NoError(f, f.store.Relabel(f.getLastIndex(), nil))
		return
	}
	f.appendEntry(parts[len(parts)-1])
	f.header.BaseVersion++
	require.NoError(f, f.store.Publish(change, f.getLastIndex(), nil))
	f.digests[f.getLastIndex()] = f.digestStore(f.store)
}

func (f *fixture) fillSpace(pageCount uint32) {
	for number := range pageCount {
		f.changePage(0, number)
	}
	f.logChange(false)
}

func (f *fixture) changeAtRandom() {
	space := []pagestore.Space{0, 0, 0, 2, 3}[f.random.IntN(5)]
	pageLimit := map[bool]uint32{true: 5 * chunkPages / 2, false: 40}[space == 0]
	if f.random.IntN(4) == 0 {
		require.NoError(f, f.store.Writer().Truncate(space, f.random.Uint32N(pageLimit)))
	}
	for range []int{1, 30, 30, 1600}[f.random.IntN(4)] {
		f.changePage(space, f.random.Uint32N(pageLimit))
	}
	f.logChange(f.random.IntN(5) == 0)
}

// shipLog stores the new entries in segments of random lengths. With overlaps, it repeats some entries.
func (f *fixture) shipLog(overlaps bool) {
	for f.head.LastIndex < f.getLastIndex() {
		start := f.head.LastIndex
		if overlaps {
			start -= min(start, f.random.Uint64N(4))
		}
		f.head.LastIndex = min(f.head.LastIndex+1+f.random.Uint64N(3), f.getLastIndex())
		var meter ChangeMeter
		_, err := meter.measureChanges(f.entries[:start])
		require.NoError(f, err)
		require.NoError(f, f.history.PutSegment(f.Context(), f.entries[start:f.head.LastIndex], &meter, false))
	}
	f.head.EndTime = getTime(f.getLastIndex() + 1)
	require.NoError(f, f.history.PutHead(f.Context(), f.head))
}

func (f *fixture) openExport() *pagestore.Export {
	version := f.store.Acquire()
	defer version.Release()
	require.NoError(f, f.store.CheckpointUnpaced(f.Context(), version))
	return f.store.OpenExport()
}

// writeCheckpoint calls beforeChunk before it copies each chunk.
func (f *fixture) writeCheckpoint(beforeChunk func()) {
	export := f.openExport()
	checkpoint := NewCheckpoint(f.head.LastCheckpoint+1, export.Description(), getTime(f.getLastIndex()))
	export.Close()
	for !checkpoint.IsFinished() {
		beforeChunk()
		export := f.openExport()
		_, err := f.history.CopyChunk(f.Context(), checkpoint, f.latest, export, getTime(f.getLastIndex()))
		export.Close()
		require.NoError(f, err)
		require.NoError(f, f.history.PutUnfinishedCheckpoint(f.Context(), checkpoint))
		checkpoint, err = f.history.ReadUnfinishedCheckpoint(f.Context())
		require.NoError(f, err)
	}
	require.NoError(f, f.history.PutCheckpoint(f.Context(), checkpoint))
	f.latest, f.head.FirstCheckpoint, f.head.LastCheckpoint = checkpoint, 1, checkpoint.Number
}

func (f *fixture) getCoverage() Coverage {
	coverages, err := f.history.archive.ListCoverage(f.Context(), "")
	require.NoError(f, err)
	return coverages[0]
}

// restoreState fails the test if a restore succeeds with another state than that after expectedIndex.
func (f *fixture) restoreState(target Target, expectedIndex uint64) error {
	f.Helper()
	coverage, err := SelectHistory(f.Context(), []Coverage{f.getCoverage()}, target)
	if err != nil {
		return err
	}
	destination := f.openStore()
	defer destination.Close()
	position, err := coverage.Restore(f.Context(), target, destination, ignoreProgress)
	// For a time, the position may include further entries that have no effect.
	if err == nil && (f.digests[position.Index] != f.digests[expectedIndex] || f.digestStore(destination) != f.digests[expectedIndex]) {
		f.Fatalf("the restore of %s ended at index %d, and differs from the state at index %d", target, position.Index, expectedIndex)
	}
	return err
}

func (f *fixture) verifyArchive() []error {
	problems, err := f.getCoverage().Verify(f.Context(), ignoreProgress)
	require.NoError(f, err)
	return problems
}

func (f *fixture) listFiles() (paths []string, totalBytes int64) {
	require.NoError(f, filepath.Walk(f.directory, func(path string, information fs.FileInfo, err error) error {
		if err == nil && !information.IsDir() && information.Name() != membersName { // No restore reads the members.
			paths = append(paths, path)
			totalBytes += information.Size()
		}
		return err
	}))
	return paths, totalBytes
}
