package identity

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/raft"
	"quorate/internal/harness/require"
	"quorate/internal/storage/filesystem"
	"quorate/internal/storage/filesystem/memoryfs"
)

const (
	identityPath     = "/data/identity"
	firstSegmentPath = "/data/log/0000000000000001.log"
)

// host is a machine that runs one process at a time.
type host struct {
	t             *testing.T
	disk, runtime *memoryfs.FileSystem
	bootID        string
	clusterID     membership.ClusterID
	random        *rand.ChaCha8
	store         *Store
}

// newHost returns a host whose process has acknowledged three entries.
func newHost(t *testing.T) *host {
	created := &host{t: t, disk: memoryfs.New(), runtime: memoryfs.NewTmpfs(), random: rand.NewChaCha8([32]byte{})}
	created.restartProcess(ContinuityEmpty)
	created.appendEntries(3)
	return created
}

func (h *host) getConfig() Config {
	return Config{
		Disk: h.disk, Runtime: h.runtime, DataDirectory: "/data", RuntimeDirectory: "/run",
		NodeID: "n1", ClusterName: "freight", BootID: h.bootID, Random: h.random, SegmentSize: 1024,
	}
}

func (h *host) killProcess() {
	h.disk.CloseFiles()
	h.runtime.CloseFiles()
}

// restartProcess checks the verdict, and that the lineage is what the verdict implies.
func (h *host) restartProcess(expected ContinuityResult) {
	h.t.Helper()
	h.killProcess()
	inspection, err := Inspect(h.disk, "/data")
	require.NoError(h.t, err)
	h.store, err = Open(h.getConfig())
	require.NoError(h.t, err)
	if h.store.Continuity != expected || h.store.Reason == "" {
		h.t.Fatalf("verdict = %s (%s), expected %s", h.store.Continuity, h.store.Reason, expected)
	}
	current := h.store.Lineage[len(h.store.Lineage)-1]
	expectedLineage := membership.Lineage{current}
	switch {
	case expected == ContinuityContinued || expected == ContinuityEscrowed:
		expectedLineage = inspection.Lineage
	case slices.Contains(inspection.Lineage, current):
		h.t.Fatalf("verdict %s reused incarnation %s", expected, current)
	case expected == ContinuityExtended:
		expectedLineage = append(inspection.Lineage, current)
	}
	if len(expectedLineage) <= MaxLineageLength && !slices.Equal(h.store.Lineage, expectedLineage) {
		h.t.Fatalf("lineage = %v, expected %v", h.store.Lineage, expectedLineage)
	}
}

func (h *host) appendEntry() error {
	entry := raft.Entry{Index: h.store.log.Restored().LastIndex + 1, Term: 1, Data: make([]byte, 20)}
	_, _ = h.random.Read(entry.Data)
	return h.store.Persist([]raft.Write{{HardState: &raft.HardState{Term: raft.Term(entry.Index), ClusterID: h.clusterID}, Entries: []raft.Entry{entry}}})
}

func (h *host) appendEntries(count int) {
	h.t.Helper()
	for range count {
		require.NoError(h.t, h.appendEntry())
	}
}

func (h *host) cutPower() {
	h.disk.Crash(h.random.Uint64())
	h.runtime.Crash(0)
}

func (h *host) readFile(fileSystem filesystem.FileSystem, path string) []byte {
	content, err := filesystem.ReadFile(fileSystem, path)
	require.NoError(h.t, err)
	return content
}

func (h *host) restoreFile(image *memoryfs.FileSystem, path string) {
	require.NoError(h.t, filesystem.ReplaceFile(h.disk, path, h.readFile(image, path)))
}

func (h *host) getTokenPath() string {
	paths := h.runtime.ListPaths()
	return paths[slices.IndexFunc(paths, func(path string) bool { return strings.HasSuffix(path, getTokenName(h.store.Lineage)) })]
}
