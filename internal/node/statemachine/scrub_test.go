package statemachine

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"quorate/internal/harness/require"
	"quorate/internal/storage/pagestore"
)

func runOneScrub(t *testing.T, m *Machine) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), scrubPause)
		defer cancel()
		m.runScrubbing(ctx)
	})
}

func TestScrubbingStartsRepairOfPageThatNothingReads(t *testing.T) {
	log := newLog(t, newView(1, "a", "b", "c"), 2, "value")
	options := createCheckpoint(t, log)
	options.DialSource = newSourceDialer(t, openMachine(t, createCheckpoint(t, log), log))
	m := openMachine(t, options, log)
	path := filepath.Join(getDatabaseDirectory(options), "00000001.segment")
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	content[0] ^= 1
	require.NoError(t, os.WriteFile(path, content, 0o600))

	runOneScrub(t, m)
	require.ErrorIs(t, m.GetDamage(), pagestore.ErrCorrupt)
	require.NoError(t, m.fetchSnapshotIfNeeded(t.Context()))
	runOneScrub(t, m)
	require.NoError(t, m.GetDamage())
	expectRecord(t, m, "value")
}
