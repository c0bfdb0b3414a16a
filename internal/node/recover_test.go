package node

import (
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/node/statemachine"
)

func TestInterruptedRecoveryKeepsTheDatabaseAndCanBeRepeated(t *testing.T) {
	cluster := startCluster(t)
	survivor, followers := cluster.waitUntilReady()
	survivor.executeSQL("INSERT INTO items DEFAULT VALUES")
	originalID := survivor.GetStatus().ClusterID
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
	if recoveries, _ := survivor.archives.listRecoveries(); recoveries[originalID].Index == 0 {
		t.Errorf("recoveries = %v, expected one of cluster %s", recoveries, originalID)
	}
}

func TestSignalDuringARecoveryDiscardsNoLog(t *testing.T) {
	survivor, followers := startCluster(t).waitUntilReady()
	for _, n := range append(followers, survivor) {
		n.stop()
	}
	settings := survivor.settings
	for callCount := range int64(1000) {
		ctx := &countdownContext{Context: t.Context()}
		ctx.remainingCount.Store(callCount)
		if _, err := Recover(ctx, settings.DataDirectory, settings.RuntimeDirectory, settings.Logger); err == nil {
			break
		}
	}
	_, err := os.Stat(filepath.Join(settings.DataDirectory, "archive-backlog-1"))
	require.NoError(t, err)
}

// countdownContext reports a cancellation after remainingCount calls of Err.
type countdownContext struct {
	context.Context
	remainingCount atomic.Int64
}

func (c *countdownContext) Err() error {
	if c.remainingCount.Add(-1) < 0 {
		return context.Canceled
	}
	return nil
}
