package identity

import (
	"slices"
	"syscall"
	"testing"

	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/raft"
	"quorate/internal/harness/require"
	"quorate/internal/storage/filesystem"
	"quorate/internal/storage/filesystem/memoryfs"
)

const sharedTerm = 10

func (h *host) persistTerm(term raft.Term, clusterID byte, entryCount int) {
	write := raft.Write{HardState: &raft.HardState{Term: term, ClusterID: membership.ClusterID{clusterID}}}
	for offset := range entryCount {
		write.Entries = append(write.Entries, raft.Entry{Index: h.store.log.Restored().LastIndex + raft.Index(1+offset), Term: term})
	}
	require.NoError(h.t, h.store.Persist([]raft.Write{write}))
}

// newHostWithCopy returns a host that runs an image of original, which has two more entries of sharedTerm.
func newHostWithCopy(t *testing.T) (h *host, original *memoryfs.FileSystem) {
	h = newHost(t)
	h.persistTerm(sharedTerm, 1, 1)
	image := h.disk.Clone()
	h.persistTerm(sharedTerm, 1, 2)
	h.killProcess()
	original, h.disk, h.runtime = h.disk, image, memoryfs.NewTmpfs()
	h.restartProcess(ContinuityExtended)
	return h, original
}

func TestTokenOfACopyRefutesOnlyADiskThatIsNotAhead(t *testing.T) {
	for name, test := range map[string]struct {
		runCopy  func(*host)
		expected ContinuityResult
	}{
		"shorter log":     {func(*host) {}, ContinuityExtended},
		"equal log":       {func(h *host) { h.persistTerm(sharedTerm, 1, 2) }, ContinuityErased},
		"longer log":      {func(h *host) { h.persistTerm(sharedTerm, 1, 3) }, ContinuityErased},
		"later term":      {func(h *host) { h.persistTerm(sharedTerm+1, 1, 0) }, ContinuityErased},
		"another cluster": {func(h *host) { h.persistTerm(sharedTerm, 2, 0) }, ContinuityErased},
		"erased lineage":  {func(h *host) { require.NoError(h.t, h.store.EraseLineage("rolled back")) }, ContinuityErased},
		"no progress file": {func(h *host) {
			require.NoError(h.t, h.runtime.Remove(h.getTokenPath()+progressSuffix))
		}, ContinuityErased},
		"outdated progress file": {func(h *host) {
			path := h.getTokenPath() + progressSuffix
			content := h.readFile(h.runtime, path)
			h.persistTerm(sharedTerm, 1, 3)
			require.NoError(h.t, filesystem.ReplaceFile(h.runtime, path, content))
		}, ContinuityErased},
	} {
		t.Run(name, func(t *testing.T) {
			h, original := newHostWithCopy(t)
			test.runCopy(h)
			h.disk = original
			h.restartProcess(test.expected)
			h.restartProcess(ContinuityContinued)
		})
	}
}

func TestOverwrittenTokenStillRevealsARollbackOfItsHistory(t *testing.T) {
	for operationNumber, isComplete := 1, false; !isComplete; operationNumber++ {
		h, original := newHostWithCopy(t)
		image, copyLineage := h.disk.Clone(), h.store.Lineage
		h.persistTerm(sharedTerm, 1, 1)
		h.killProcess()
		h.disk = original
		h.runtime.FailFrom(operationNumber, syscall.EIO)
		_, err := Open(h.getConfig())
		isComplete = err == nil
		if lineage := h.openLineage(); lineage[0] != copyLineage[0] {
			t.Fatalf("operation %d: lineage = %v, expected it to start with %s", operationNumber, lineage, copyLineage[0])
		}
		h.disk = image
		if lineage := h.openLineage(); slices.Contains(copyLineage, lineage[0]) {
			t.Fatalf("operation %d: lineage = %v, expected no incarnation of %v", operationNumber, lineage, copyLineage)
		}
	}
}

func TestTokenWithAFullLineageKeepsTheIncarnationOfADiskThatIsAhead(t *testing.T) {
	h, original := newHostWithCopy(t)
	for range MaxLineageLength {
		h.cutPower()
		h.restartProcess(ContinuityExtended)
		h.persistTerm(sharedTerm, 1, 0)
	}
	moved := &host{t: t, disk: original, runtime: memoryfs.NewTmpfs(), random: h.random}
	moved.restartProcess(ContinuityExtended)
	image, later := original.Clone(), moved.store.Lineage[1]
	h.disk = original
	if lineage := h.openLineage(); !slices.Contains(lineage, later) {
		t.Fatalf("lineage = %v, expected it to contain %s", lineage, later)
	}
	h.restartProcess(ContinuityContinued)
	h.persistTerm(sharedTerm, 1, 1)
	h.disk = image
	h.restartProcess(ContinuityErased)
}
