package identity

import (
	"fmt"
	"slices"
	"syscall"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/storage/filesystem"
	"quorate/internal/storage/filesystem/memoryfs"
)

// newHostWithRestoredDisk returns a host whose disk has two incarnations. shortenLineage starts a copy of that disk
// on the host whose token refutes the first incarnation, and then attaches it to h.
func newHostWithRestoredDisk(t *testing.T) (h *host, shortenLineage func(*memoryfs.FileSystem)) {
	former := newHost(t)
	h = &host{t: t, disk: former.disk.Clone(), runtime: memoryfs.NewTmpfs(), random: former.random}
	former.appendEntries(1)
	h.restartProcess(ContinuityExtended)
	h.persistTerm(sharedTerm, 1, 1)
	second := h.store.Lineage[1]
	return h, func(disk *memoryfs.FileSystem) {
		h.killProcess()
		former.disk, h.disk = disk, disk
		if lineage := former.openLineage(); lineage[0] != second {
			t.Fatalf("lineage = %v, expected it to start with %s", lineage, second)
		}
	}
}

func TestTokenWithAnotherNameRefutesAShortenedImage(t *testing.T) {
	for name, useHost := range map[string]func(*host){
		"later position": func(h *host) { h.persistTerm(sharedTerm, 1, 1) },
		"later incarnation": func(h *host) {
			h.cutPower()
			h.restartProcess(ContinuityExtended)
			h.persistTerm(sharedTerm, 1, 1)
		},
		"erasure at run time": func(h *host) { require.NoError(h.t, h.store.EraseLineage("rolled back")) },
		"no lineage file": func(h *host) {
			h.persistTerm(sharedTerm, 1, 1)
			require.NoError(h.t, h.runtime.Remove(h.getTokenPath()+lineageSuffix))
		},
	} {
		t.Run(name, func(t *testing.T) {
			for operationNumber, isComplete := 1, false; !isComplete; operationNumber++ {
				h, shortenLineage := newHostWithRestoredDisk(t)
				image, refuted := h.disk.Clone(), h.store.Lineage[1]
				useHost(h)
				shortenLineage(image)
				h.killProcess()
				h.runtime.FailFrom(operationNumber, syscall.EIO)
				_, err := Open(h.getConfig())
				isComplete = err == nil
				if lineage := h.openLineage(); slices.Contains(lineage, refuted) || len(lineage) == 1 {
					t.Fatalf("operation %d: lineage = %v, expected every incarnation after %s", operationNumber, lineage, refuted)
				}
				h.restartProcess(ContinuityContinued)
			}
		})
	}
}

func TestCorruptTokenWithAnotherNameErasesOnlyARelatedDisk(t *testing.T) {
	h, shortenLineage := newHostWithRestoredDisk(t)
	for slot := range 2 {
		require.NoError(t, h.runtime.FlipByte(h.getTokenPath(), int64(slot*slotSize+12)))
	}
	shortenLineage(h.disk)
	h.restartProcess(ContinuityErased)
	h.restartProcess(ContinuityContinued)
	require.NoError(t, h.runtime.Remove(h.getTokenPath()))
	h.restartProcess(ContinuityExtended)
}

func TestTokenWithAnotherNameKeepsTheLineageOfACompleteDisk(t *testing.T) {
	for name, useHost := range map[string]func(*host){
		"same incarnation":  func(h *host) { h.persistTerm(sharedTerm, 1, 1) },
		"later incarnation": (*host).rebootHost,
		"later segments":    func(h *host) { h.runElsewhere(h.disk, 40, 40) },
		"no lineage file":   func(h *host) { require.NoError(h.t, h.runtime.Remove(h.getTokenPath()+lineageSuffix)) },
		"empty token":       func(h *host) { require.NoError(h.t, filesystem.ReplaceFile(h.runtime, h.getTokenPath(), nil)) },
		"lineage file newer than its token": func(h *host) {
			h.store.token.state.incarnation = h.store.Lineage[0]
			require.NoError(h.t, h.store.token.writeBothSlots())
		},
		"token of a copy that is behind": func(h *host) {
			original, image := h.disk, h.disk.Clone()
			h.persistTerm(sharedTerm, 1, 1)
			h.disk, h.runtime = image, memoryfs.NewTmpfs()
			h.restartProcess(ContinuityExtended)
			h.disk = original
		},
	} {
		t.Run(name, func(t *testing.T) {
			h, shortenLineage := newHostWithRestoredDisk(t)
			useHost(h)
			shortenLineage(h.disk)
			h.restartProcess(ContinuityExtended)
			h.restartProcess(ContinuityContinued)
		})
	}
}

// Release 0.4.0 starts a disk without evaluating the tokens with other names.
func TestRestartIgnoresAnEarlierTokenWithAnotherName(t *testing.T) {
	h, shortenLineage := newHostWithRestoredDisk(t)
	path, earlier := h.getTokenPath(), h.store.token.state
	shortenLineage(h.disk)
	h.restartProcess(ContinuityExtended)
	earlier.position.Sequence++
	require.NoError(t, filesystem.ReplaceFile(h.runtime, path, earlier.appendTo(nil)))
	h.restartProcess(ContinuityContinued)
}

func TestTokenWithoutARelatedLineageFileRefutesAShortenedImage(t *testing.T) {
	for name, useHost := range map[string]func(*host){
		"missing lineage file": func(h *host) { require.NoError(h.t, h.runtime.Remove(h.getTokenPath()+lineageSuffix)) },
		"damaged lineage file": func(h *host) { require.NoError(h.t, h.runtime.FlipByte(h.getTokenPath()+lineageSuffix, 12)) },
		"pruned lineage file": func(h *host) {
			for range MaxLineageLength {
				h.rebootHost()
			}
		},
		"evicted token": func(h *host) {
			for range maxTokenCount {
				h.disk = memoryfs.New()
				h.restartProcess(ContinuityEmpty)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			h, shortenLineage := newHostWithRestoredDisk(t)
			image, refuted := h.disk.Clone(), h.store.Lineage[1]
			h.persistTerm(sharedTerm, 1, 1)
			h.rebootHost()
			useHost(h)
			shortenLineage(image)
			var violation error
			if lineage := h.openLineage(); slices.Contains(lineage, refuted) {
				violation = fmt.Errorf("lineage %v has incarnation %s, which acknowledged an entry that the image lacks", lineage, refuted)
			}
			require.KnownBug(t, "identity-13", violation)
		})
	}
}
