package identity

import (
	"fmt"
	"slices"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/storage/filesystem/memoryfs"
)

func newHostWithFullLineage(t *testing.T) *host {
	h := newHost(t)
	for range MaxLineageLength {
		h.rebootHost()
	}
	return h
}

func (h *host) startUnusedIncarnation() {
	h.cutPower()
	h.restartProcess(ContinuityExtended)
}

func TestDiskThatPrunedTheIncarnationOfTheTokenKeepsItsLineage(t *testing.T) {
	for _, entryCounts := range [][]int{{0}, {0, 0, 0}, {1}, {1, 0}} {
		h := newHostWithFullLineage(t)
		first, lastUsed := h.store.Lineage[0], h.store.Lineage[MaxLineageLength-1]
		h.startUnusedIncarnation()
		h.runElsewhere(h.disk, entryCounts...)
		if lineage := h.openLineage(); lineage[0] != first || !slices.Contains(lineage, lastUsed) {
			t.Errorf("entry counts %v: lineage = %v, expected %s and %s in it", entryCounts, lineage, first, lastUsed)
		}
		h.restartProcess(ContinuityContinued)
	}
}

func TestTokenRefutesAnImageWithAFullLineage(t *testing.T) {
	appendAndReboot := func(h *host) {
		h.appendEntries(1)
		h.startUnusedIncarnation()
	}
	for name, test := range map[string]struct {
		useHost     func(*host)
		entryCounts []int
	}{
		"restored in place":   {(*host).startUnusedIncarnation, nil},
		"shorter log":         {appendAndReboot, []int{0}},
		"another history":     {appendAndReboot, []int{1, 0}},
		"later segment":       {appendAndReboot, []int{1, 40, 0}},
		"erasure at run time": {func(h *host) { require.NoError(t, h.store.EraseLineage("rolled back")) }, []int{0}},
	} {
		h := newHostWithFullLineage(t)
		image, refuted := h.disk.Clone(), h.store.Lineage[MaxLineageLength-1]
		test.useHost(h)
		h.runElsewhere(image, test.entryCounts...)
		if lineage := h.openLineage(); slices.Contains(lineage, refuted) {
			t.Errorf("%s: lineage %v has the refuted incarnation %s", name, lineage, refuted)
		}
	}
}

func TestShortenedDiskPassesTheTokenOfAPrunedIncarnationOnlyWithItsState(t *testing.T) {
	appendEntry := func(h *host) { h.appendEntries(1) }
	for name, test := range map[string]struct {
		rebootCount int
		useHost     func(*host)
		entryCounts []int
		isRefuted   bool
	}{
		"complete disk":       {MaxLineageLength - 4, func(*host) {}, []int{0}, false},
		"lineage is not full": {MaxLineageLength - 5, func(*host) {}, []int{0}, true},
		"shorter log":         {MaxLineageLength - 4, appendEntry, []int{0}, true},
		"lost term":           {MaxLineageLength - 4, func(h *host) { h.persistTerm(1000, 1, 0) }, []int{0}, true},
		"another history":     {MaxLineageLength - 4, appendEntry, []int{1, 0}, true},
		"later segment":       {MaxLineageLength - 4, appendEntry, []int{1, 40, 0}, true},
		"erasure at run time": {MaxLineageLength - 5, func(h *host) { require.NoError(h.t, h.store.EraseLineage("rolled back")) }, []int{0}, true},
	} {
		t.Run(name, func(t *testing.T) {
			former := newHost(t)
			former.rebootHost()
			h := &host{t: t, disk: former.disk.Clone(), runtime: memoryfs.NewTmpfs(), random: former.random}
			former.appendEntries(2 * MaxLineageLength) // Its token now refutes the first two incarnations of h.disk.
			h.restartProcess(ContinuityExtended)
			for range test.rebootCount {
				h.rebootHost()
			}
			disk, lastUsed := h.disk.Clone(), h.store.Lineage[len(h.store.Lineage)-1]
			h.startUnusedIncarnation()
			test.useHost(h)
			if !test.isRefuted {
				disk = h.disk
			}
			h.runElsewhere(disk, test.entryCounts...)
			former.disk = disk
			if lineage := former.openLineage(); lineage[0] == h.store.Lineage[0] || !slices.Contains(lineage, lastUsed) {
				t.Fatalf("lineage = %v, expected a shortened one with incarnation %s", lineage, lastUsed)
			}
			if lineage := h.openLineage(); slices.Contains(lineage, lastUsed) == test.isRefuted {
				t.Fatalf("lineage = %v, expected isRefuted = %t for incarnation %s", lineage, test.isRefuted, lastUsed)
			}
		})
	}
}

func TestDiskThatPrunedTheIncarnationOfTheTokenKeepsItsLineageInALaterSegment(t *testing.T) {
	h := newHostWithFullLineage(t)
	lastUsed := h.store.Lineage[MaxLineageLength-1]
	h.startUnusedIncarnation()
	h.runElsewhere(h.disk, 40)
	var violation error
	if lineage := h.openLineage(); !slices.Contains(lineage, lastUsed) {
		violation = fmt.Errorf("lineage = %v, expected incarnation %s in it", lineage, lastUsed)
	}
	require.KnownBug(t, "hist14-2", violation)
}
