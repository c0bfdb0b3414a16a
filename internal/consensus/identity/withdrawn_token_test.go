package identity

import (
	"errors"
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

func TestStandaloneDiskOpensAfterAKillBeforeTheWithdrawalOfAnImageToken(t *testing.T) {
	h := newStandaloneHost(t)
	complete, image := h.disk, h.disk.Clone()
	h.appendEntries(1)
	h.cutPower()
	h.disk = image
	require.NoError(t, h.openStandalone(false))
	h.killProcess()
	h.disk = complete
	violation := h.openStandalone(false)
	if !errors.Is(violation, ErrDataLoss) {
		require.NoError(t, violation)
	}
	require.KnownBug(t, "ops14-1", violation)
	h.cutPower()
	require.NoError(t, h.openStandalone(false))
}
