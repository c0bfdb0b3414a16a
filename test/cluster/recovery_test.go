package cluster_test

import (
	"errors"
	"testing"

	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/require"
)

func TestMajorityWithADamagedMemberServesNothingAndLosesNothing(t *testing.T) {
	for name, damageNode := range map[string]func(*localcluster.Node, *localcluster.Image) error{
		"wipe":    func(node *localcluster.Node, _ *localcluster.Image) error { return node.Wipe() },
		"restore": (*localcluster.Node).RestoreImage,
		"restore and reboot": func(node *localcluster.Node, image *localcluster.Image) error {
			return errors.Join(node.RestoreImage(image), node.PowerOff())
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFixture(t)
			nodes := f.Nodes()
			damaged := nodes[2]
			previousIncarnation := f.getStatus(damaged).Incarnation
			image, err := damaged.TakeImage()
			require.NoError(t, err)
			nodes[3].Kill()
			nodes[4].Kill()
			f.insertRows(100)

			f.KillNodes()
			require.NoError(t, damageNode(damaged, image))
			f.startNodes(nodes[2:]...)
			f.expectNoService(nodes[2:])

			f.startNodes(nodes[:2]...)
			require.NoError(t, f.WaitForFullStrength(f.ctx))
			f.expectRowCount(100)
			if f.getStatus(damaged).Incarnation == previousIncarnation {
				t.Fatalf("node %s kept incarnation %s", damaged.ID, previousIncarnation)
			}
		})
	}
}

func TestAnyThreeNodesServeAfterAllFiveAreKilled(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	nodes := f.Nodes()
	var rowCount int64
	for third := range nodes {
		for second := range third {
			for first := range second {
				f.KillNodes()
				f.startNodes(nodes[first], nodes[second], nodes[third])
				f.expectRowCount(rowCount)
				f.insertRows(10)
				rowCount += 10
			}
		}
	}
}

func TestAllFiveNodesServeAfterAPowerFailureWithoutASnapshot(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.insertRows(100)
	f.KillNodes()
	for _, node := range f.Nodes() {
		require.NoError(t, node.Reboot())
	}
	require.NoError(t, f.WaitForFullStrength(f.ctx))
	f.expectRowCount(100)
	for _, node := range f.Nodes() {
		if actual := f.getStatus(node).SnapshotCount; actual != 0 {
			t.Errorf("node %s installed %d snapshots, expected 0", node.ID, actual)
		}
	}
}
