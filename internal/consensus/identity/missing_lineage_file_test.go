package identity

import (
	"slices"
	"testing"

	"quorate/internal/harness/require"
)

// The host's evidence is that of a disk whose last incarnation ran only elsewhere, but here it has lost entries.
func TestTokenWithoutLineageFileRefutesASharedIncarnation(t *testing.T) {
	h := newHost(t)
	h.rebootHost()
	h.appendEntries(1)
	image, shared := h.disk.Clone(), h.store.Lineage[1]
	h.appendEntries(2)
	h.rebootHost()
	require.NoError(t, h.runtime.Remove(h.getTokenPath()+lineageSuffix))
	h.runElsewhere(image)
	if lineage := h.openLineage(); slices.Contains(lineage, shared) {
		t.Fatalf("lineage %v has incarnation %s, which acknowledged entries that the image lacks", lineage, shared)
	}
}
