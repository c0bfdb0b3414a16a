package node

import (
	"bytes"
	"context"
	"io"
	"testing"
	"time"

	"quorate/internal/harness/require"
	"quorate/internal/query"
)

func TestBackupAndRestoreThroughFollowers(t *testing.T) {
	cluster := startCluster(t)
	leader, followers := cluster.waitUntilReady()
	leader.executeSQL("INSERT INTO items VALUES (1, zeroblob(1500000)), (2, 'second')")
	backup, err := followers[0].OpenBackup(t.Context())
	require.NoError(t, err)
	leader.executeSQL("DELETE FROM items")
	image, err := io.ReadAll(backup)
	require.NoError(t, backup.Close())
	if err != nil || int64(len(image)) != backup.SizeBytes {
		t.Fatalf("read %d bytes with error %v, expected %d", len(image), err, backup.SizeBytes)
	}

	_, err = followers[1].Restore(t.Context(), bytes.NewReader(image), false)
	requireClass(t, err, query.ClassInvalid)
	leader.expectItemCount(0)
	_, err = followers[1].Restore(t.Context(), bytes.NewReader(image), true)
	require.NoError(t, err)
	leader.expectItemCount(2)
	cluster.expectConsistency()
}

func TestLaggingFollowerServesNoOutdatedBackup(t *testing.T) {
	leader, followers := startCluster(t).waitUntilReady()
	followers[0].restartWithStalledApplier()
	leader.executeSQL("INSERT INTO items DEFAULT VALUES")
	followers[0].expectItemCount(1)
	ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	if backup, err := followers[0].OpenBackup(ctx); err == nil {
		backup.Close()
		t.Fatal("a follower without the acknowledged write served a backup")
	}
}
