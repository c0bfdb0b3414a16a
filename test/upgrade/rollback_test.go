package upgrade_test

import (
	"strings"
	"testing"

	"quorate/api"
	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/localcluster/clustertest"
	"quorate/internal/harness/require"
)

func TestTokensOfRelease050RevealARestoreDuringTheUpgrade(t *testing.T) {
	f := fixture{clustertest.Start(t, localcluster.Options{BinaryPath: buildRelease(t, "0.5.0"), NodeCount: 3}), t, clustertest.NewContext(t)}
	restored, rebooted, restarted := f.Nodes()[0], f.Nodes()[1], f.Nodes()[2]
	images := map[*localcluster.Node]*localcluster.Image{}
	for _, node := range []*localcluster.Node{restored, rebooted} {
		image, err := node.TakeImage()
		require.NoError(t, err)
		images[node] = image
	}
	require.NoError(t, rebooted.Reboot())
	require.NoError(t, f.StartNodes())
	require.NoError(t, f.WaitForFullStrength(f.ctx))
	f.post("/db/execute", "", `["CREATE TABLE invoices (id)"]`)
	for node, image := range images {
		require.NoError(t, node.RestoreImage(image))
	}
	f.restartWith(clustertest.BuildBinary(t), f.Nodes()...)
	for node, expected := range map[*localcluster.Node]string{restored: "rolled back", rebooted: "rolled back", restarted: "contains the continuity token"} {
		status, err := node.WaitForStatus(f.ctx, func(api.Status) bool { return true })
		if err != nil || !strings.Contains(status.StartVerdict, expected) {
			t.Errorf("node %s: verdict = %q with error %v, expected %q", node.ID, status.StartVerdict, err, expected)
		}
	}
}
