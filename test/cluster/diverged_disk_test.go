package cluster_test

import (
	"testing"

	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/require"
)

// Two cold starts from the same images write different entries under one cluster ID, index and term.
func TestDiskOfADivergedCopyOfTheClusterDoesNotServe(t *testing.T) {
	t.Parallel()
	f := startFixtureWith(t, localcluster.Options{NodeCount: 3})
	nodes, returning := f.Nodes(), f.Nodes()[2]
	f.KillNodes()
	images := map[*localcluster.Node]*localcluster.Image{}
	for _, node := range nodes {
		image, err := node.TakeImage()
		require.NoError(t, err)
		images[node] = image
	}
	startFromImages := func() {
		for node, image := range images {
			require.NoError(t, node.PowerOff())
			require.NoError(t, node.RestoreImage(image))
		}
		f.startNodes(nodes...)
		for _, node := range nodes {
			require.NoError(t, node.WaitUntilReady(f.ctx))
		}
	}
	startFromImages()
	f.insertRows(40)
	f.KillNodes()
	divergedImage, err := returning.TakeImage()
	require.NoError(t, err)
	startFromImages()

	for _, rowCount := range []int{1, 80} { // The cluster's log is first shorter, then longer than the diverged one.
		require.NoError(t, returning.PowerOff())
		require.NoError(t, returning.RestoreImage(divergedImage))
		f.insertRows(rowCount)
		f.startNodes(returning)
		f.waitForReason(returning, "diverged")
		f.expectNoService([]*localcluster.Node{returning})
	}
	require.NoError(t, returning.Wipe())
	f.startUntilReady(returning)
	f.expectRowCount(81)
	f.runAdministration("verify")
}
