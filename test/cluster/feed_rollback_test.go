package cluster_test

import (
	"context"
	"testing"

	"quorate/client"
	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/require"
)

// The lost batch has the index at which the cold start writes its first entry, before the view that begins its timeline.
func TestFeedRefusesThePositionJustAfterARestoredImage(t *testing.T) {
	f := startAccountFixture(t, localcluster.Options{NodeCount: 1})
	node, retained := f.Nodes()[0], &accountMirror{}
	updateMirror := func(mirror *accountMirror) {
		ctx, cancel := context.WithCancel(f.ctx)
		defer cancel()
		go func() { f.waitForMirror(mirror); cancel() }()
		options := client.FeedOptions{Slot: "mirror", After: mirror.position, HasSnapshot: mirror.position == "", DisableConfirmation: true}
		if err := f.client.FollowChanges(ctx, options, mirror.applyChange); ctx.Err() == nil {
			t.Fatalf("the stream ended: %v", err)
		}
	}
	updateMirror(retained)
	image, err := node.TakeImage()
	require.NoError(t, err)
	require.NoError(t, f.transferAmount(f.ctx))
	lost := &accountMirror{balances: retained.balances, position: retained.position}
	updateMirror(lost)

	require.NoError(t, node.PowerOff())
	require.NoError(t, node.RestoreImage(image))
	require.NoError(t, node.Start())
	require.NoError(t, f.WaitForFullStrength(f.ctx))
	require.NoError(t, f.transferAmount(f.ctx))
	f.expectPositionLost(lost.position, "history")
	updateMirror(retained)
}
