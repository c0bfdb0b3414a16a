package cluster_test

import (
	"slices"
	"testing"

	"quorate/api"
	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/require"
)

func TestVoterIsRescheduledDuringZoneOutageAndItsImageIsNotTrusted(t *testing.T) {
	zones := map[string]string{"n1": "a", "n2": "a", "n3": "b", "n4": "b", "n5": "c"}
	f := startEmptyFixture(t, localcluster.Options{
		NodeCount: 5, ChooseEnvironment: func(nodeID string) []string { return []string{"QUORATE_ZONE=" + zones[nodeID]} },
	})
	_, err := f.client.Execute(f.ctx, "CREATE TABLE writes (id INTEGER PRIMARY KEY)")
	require.NoError(t, err)
	moved := f.GetNode("n5")
	waitForCriticalZones := func(expected ...string) {
		t.Helper()
		_, err := moved.WaitForStatus(f.ctx, func(status api.Status) bool {
			return status.Ready && status.Zones != nil && slices.Equal(status.Zones.Critical, expected)
		})
		require.NoError(t, err)
	}
	waitForCriticalZones()
	incarnation := f.getStatus(moved).Incarnation
	require.NoError(t, f.GetNode("n1").PowerOff())
	require.NoError(t, f.GetNode("n2").PowerOff())
	waitForCriticalZones("b", "c")
	f.insertRows(3)

	require.NoError(t, moved.Terminate(f.ctx))
	escrowedImage, err := moved.TakeImage()
	require.NoError(t, err)
	require.NoError(t, moved.MoveToNewHost())
	f.startNodes(moved)
	f.insertRows(3)
	if actual := f.getStatus(moved).Incarnation; actual != incarnation {
		t.Fatalf("incarnation = %s, expected %s", actual, incarnation)
	}

	require.NoError(t, moved.MoveToNewHost())
	require.NoError(t, moved.RestoreImage(escrowedImage))
	f.startNodes(moved)
	f.expectNoService(f.Nodes()[2:])
	f.startNodes(f.Nodes()...)
	waitForCriticalZones()
	f.expectRowCount(6)
	if f.getStatus(moved).Incarnation == incarnation {
		t.Fatalf("the image continued incarnation %s without its last writes", incarnation)
	}
}
