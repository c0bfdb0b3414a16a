package identity

import (
	"testing"

	"quorate/internal/harness/require"
)

func TestOnlyANewAndUnusedTokenIsWithdrawn(t *testing.T) {
	for name, test := range map[string]struct {
		useHost  func(*host)
		expected ContinuityResult
	}{
		"unused":           {func(*host) {}, ContinuityExtended},
		"after a write":    {func(h *host) { h.appendEntries(1) }, ContinuityErased},
		"after a restart":  {func(h *host) { h.restartProcess(ContinuityContinued) }, ContinuityErased},
		"after an erasure": {func(h *host) { require.NoError(h.t, h.store.EraseLineage("rolled back")) }, ContinuityErased},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHost(t)
			otherDisk := h.disk.Clone()
			h.startUnusedIncarnation()
			test.useHost(h)
			require.NoError(t, h.store.WithdrawNewToken())
			h.disk = otherDisk
			h.restartProcess(test.expected)
		})
	}
}
