package identity

import (
	"slices"
	"testing"

	"quorate/internal/harness/require"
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
