package identity

import (
	"slices"
	"syscall"
	"testing"

	"quorate/internal/consensus/membership"
	"quorate/internal/harness/require"
	"quorate/internal/storage/filesystem/memoryfs"
)

// divergeDisk lets useHost change the host's token, then runs an earlier image elsewhere and brings it
// back. It returns the incarnation that both histories had, and the one that only the image had.
func (h *host) divergeDisk(useHost func(*host)) (shared, later membership.Incarnation) {
	image := h.disk.Clone()
	useHost(h)
	h.killProcess()
	moved := &host{t: h.t, disk: image, runtime: memoryfs.NewTmpfs(), random: h.random}
	moved.restartProcess(ContinuityExtended)
	moved.appendEntries(1)
	moved.killProcess()
	h.disk = image
	return moved.store.Lineage[0], moved.store.Lineage[1]
}

func (h *host) rebootHost() {
	h.cutPower()
	h.restartProcess(ContinuityExtended)
	h.appendEntries(1)
}

func (h *host) openLineage() membership.Lineage {
	h.killProcess()
	store, err := Open(h.getConfig())
	require.NoError(h.t, err)
	return store.Lineage
}

func TestDivergedTokenRefutesOnlySharedIncarnations(t *testing.T) {
	for name, test := range map[string]struct {
		useHost      func(*host)
		expectsLater bool
	}{
		"later incarnation":   {(*host).rebootHost, true},
		"erasure at run time": {func(h *host) { require.NoError(t, h.store.EraseLineage("rolled back")) }, true},
		"token of release 0.3.0": {func(h *host) {
			h.rebootHost()
			require.NoError(t, h.runtime.Remove(h.getTokenPath()+lineageSuffix))
		}, false},
		"damaged lineage file": {func(h *host) {
			h.rebootHost()
			require.NoError(t, h.runtime.FlipByte(h.getTokenPath()+lineageSuffix, 12))
		}, false},
	} {
		h := newHost(t)
		shared, later := h.divergeDisk(test.useHost)
		if lineage := h.openLineage(); slices.Contains(lineage, shared) || slices.Contains(lineage, later) != test.expectsLater {
			t.Errorf("%s: lineage = %v; shared = %s, later = %s", name, lineage, shared, later)
		}
		h.restartProcess(ContinuityContinued)
	}
}

func TestTokenWithoutLineageFileProvesContinuity(t *testing.T) {
	h := newHost(t)
	require.NoError(t, h.runtime.Remove(h.getTokenPath()+lineageSuffix))
	h.restartProcess(ContinuityContinued)
}

func TestPrunedIncarnationsCountAsShared(t *testing.T) {
	h := newHost(t)
	h.rebootHost()
	image := h.disk.Clone()
	for range MaxLineageLength {
		h.rebootHost()
	}
	h.killProcess()
	h.disk = image
	h.restartProcess(ContinuityErased)
}

func TestInterruptedOpenOfDivergedDiskRepeatsItsResult(t *testing.T) {
	for _, failsRuntime := range []bool{false, true} {
		for operationNumber, isComplete := 1, false; !isComplete; operationNumber++ {
			h := newHost(t)
			shared, later := h.divergeDisk((*host).rebootHost)
			failing := h.disk
			if failsRuntime {
				failing = h.runtime
			}
			failing.FailFrom(operationNumber, syscall.EIO)
			_, err := Open(h.getConfig())
			isComplete = err == nil
			if lineage := h.openLineage(); slices.Contains(lineage, shared) || !slices.Contains(lineage, later) {
				t.Fatalf("operation %d (runtime: %t): lineage = %v; shared = %s, later = %s", operationNumber, failsRuntime, lineage, shared, later)
			}
		}
	}
}
