package identity

import (
	"fmt"
	"slices"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/storage/filesystem/memoryfs"
)

// runElsewhere starts disk on a new host for each element of entryCounts, and then attaches it to h.
func (h *host) runElsewhere(disk *memoryfs.FileSystem, entryCounts ...int) {
	h.killProcess()
	for _, entryCount := range entryCounts {
		moved := &host{t: h.t, disk: disk, runtime: memoryfs.NewTmpfs(), random: h.random}
		moved.restartProcess(ContinuityExtended)
		moved.appendEntries(entryCount)
		moved.killProcess()
	}
	h.disk = disk
}

// 40 entries fill a segment, after which the log cannot supply the hash at the token's position.
var entryCountsElsewhere = [][]int{{0}, {3}, {40}, {40, 40}, {0, 40, 0, 40}}

func TestImageThatRanElsewhereLosesTheIncarnationOfTheToken(t *testing.T) {
	for _, entryCounts := range entryCountsElsewhere {
		h := newHost(t)
		image, original := h.disk.Clone(), h.store.Lineage[0]
		h.appendEntries(2)
		h.runElsewhere(image, entryCounts...)
		if lineage := h.openLineage(); slices.Contains(lineage, original) || len(lineage) != len(entryCounts)+1 {
			t.Errorf("entry counts %v: lineage = %v, expected every incarnation except %s", entryCounts, lineage, original)
		}
	}
}

func TestDiskThatRanElsewhereKeepsItsLineage(t *testing.T) {
	for _, entryCounts := range entryCountsElsewhere {
		h := newHost(t)
		h.runElsewhere(h.disk, entryCounts...)
		h.restartProcess(ContinuityExtended)
	}
}

// returnToTokenWithoutLineageFile reports an error if the returning disk loses its last incarnation.
func returnToTokenWithoutLineageFile(t *testing.T, entryCounts ...int) error {
	h := newHost(t)
	image, shared := h.disk.Clone(), h.store.Lineage[0]
	h.rebootHost()
	require.NoError(t, h.runtime.Remove(h.getTokenPath()+lineageSuffix))
	h.runElsewhere(image, entryCounts...)
	lineage := h.openLineage()
	if slices.Contains(lineage, shared) {
		t.Fatalf("lineage %v has the shared incarnation %s", lineage, shared)
	}
	if len(lineage) == 1 {
		return fmt.Errorf("lineage = %v, expected the disk's last incarnation too", lineage)
	}
	return nil
}

func TestTokenWithoutLineageFileKeepsIncarnationsAfterItsPosition(t *testing.T) {
	require.NoError(t, returnToTokenWithoutLineageFile(t, 5, 1))
}

func TestTokenWithoutLineageFileKeepsIncarnationsBeforeItsPosition(t *testing.T) {
	require.KnownBug(t, "core-22", returnToTokenWithoutLineageFile(t, 5))
}
