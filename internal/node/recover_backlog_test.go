package node

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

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
	logDirectory, savedDirectory := filepath.Join(settings.DataDirectory, "log"), filepath.Join(t.TempDir(), "log")
	require.NoError(t, os.CopyFS(savedDirectory, os.DirFS(logDirectory)))
	require.NoError(t, recoverAndCheckBacklog(t, settings))
	// The old log beside the new backlog is the state of a crash before the last step.
	require.NoError(t, errors.Join(os.RemoveAll(logDirectory), os.Rename(savedDirectory, logDirectory)))
	require.KnownBug(t, "recover8-6", recoverAndCheckBacklog(t, settings))
}
