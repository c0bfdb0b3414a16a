package node

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"quorate/internal/consensus/identity"
	"quorate/internal/consensus/membership"
	"quorate/internal/harness/require"
)

func createStoppedSurvivor(t *testing.T) Config {
	survivor, followers := startCluster(t).waitUntilReady()
	for _, n := range append(followers, survivor) {
		n.stop()
	}
	return survivor.settings
}

// recoverAndCheckBacklog returns an error if the recovery leaves no archive backlog.
func recoverAndCheckBacklog(t *testing.T, settings Config) error {
	_, err := Recover(t.Context(), settings.DataDirectory, settings.RuntimeDirectory, settings.Logger)
	require.NoError(t, err)
	_, err = os.Stat(filepath.Join(settings.DataDirectory, "archive-backlog-1"))
	return err
}

func TestRepeatedRecoveryKeepsAnEarlierBacklog(t *testing.T) {
	settings := createStoppedSurvivor(t)
	require.NoError(t, recoverAndCheckBacklog(t, settings)) // This creates the earlier backlog.
	identityConfig, err := settings.buildIdentityConfig()
	require.NoError(t, err)
	for attempt := range byte(2) { // Each attempt ends just before the reset of the log.
		store, err := identity.Open(identityConfig)
		require.NoError(t, err)
		require.NoError(t, errors.Join(copyLogToBacklog(settings.DataDirectory, store, membership.ClusterID{attempt + 1}), store.Close()))
	}
	require.NoError(t, recoverAndCheckBacklog(t, settings))
}

func TestBacklogSurvivesACrashAfterTheResetOfTheLog(t *testing.T) {
	settings := createStoppedSurvivor(t)
	require.NoError(t, recoverAndCheckBacklog(t, settings))
	path := filepath.Join(settings.DataDirectory, "archive-backlog-1")
	earlierContent, err := os.ReadFile(path)
	require.NoError(t, errors.Join(err, recoverAndCheckBacklog(t, settings)))
	require.NoError(t, errors.Join(os.Rename(path, path+".new"), os.WriteFile(path, earlierContent, 0o600)))
	require.NoError(t, recoverAndCheckBacklog(t, settings))
}
