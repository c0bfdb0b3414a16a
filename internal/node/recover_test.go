package node

import (
	"errors"
	"net"
	"os"
	"path/filepath"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/node/statemachine"
)

func TestInterruptedRecoveryKeepsTheDatabaseAndCanBeRepeated(t *testing.T) {
	cluster := startCluster(t)
	survivor, followers := cluster.waitUntilReady()
	survivor.executeSQL("INSERT INTO items DEFAULT VALUES")
	for _, n := range append(followers, survivor) {
		n.stop()
	}
	settings := survivor.settings
	logDirectory, savedDirectory := filepath.Join(settings.DataDirectory, "log"), filepath.Join(t.TempDir(), "log")
	require.NoError(t, os.CopyFS(savedDirectory, os.DirFS(logDirectory)))
	_, err := Recover(t.Context(), settings.DataDirectory, settings.RuntimeDirectory, settings.Logger)
	require.NoError(t, err)
	// The old log beside the new checkpoint is the state of a crash before the last step.
	require.NoError(t, errors.Join(os.RemoveAll(logDirectory), os.Rename(savedDirectory, logDirectory)))

	listener, err := net.Listen("tcp", settings.Addresses.Peer)
	require.NoError(t, err)
	_, err = Open(settings, listener)
	require.NoError(t, listener.Close())
	if !errors.Is(err, statemachine.ErrRecoveryInterrupted) {
		t.Fatalf("Open error = %v, expected %v", err, statemachine.ErrRecoveryInterrupted)
	}
	_, err = Recover(t.Context(), settings.DataDirectory, settings.RuntimeDirectory, settings.Logger)
	require.NoError(t, err)
	survivor.start()
	survivor.expectItemCount(1)
}
