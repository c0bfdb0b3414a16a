// Package cluster_test tests clusters of real processes through their public interfaces.
package cluster_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"quorate/api"
	"quorate/client"
	"quorate/internal/localcluster"
	"quorate/internal/localcluster/clustertest"
	"quorate/internal/require"
)

const insertRow = "INSERT INTO writes DEFAULT VALUES"

func TestMain(m *testing.M) { clustertest.Main(m) }

// fixture is a five-node cluster with an empty table called writes.
type fixture struct {
	*localcluster.Cluster
	t      *testing.T
	ctx    context.Context
	client *client.Client
}

func startFixture(t *testing.T) fixture {
	cluster := clustertest.Start(t, localcluster.Options{NodeCount: 5})
	started := fixture{cluster, t, clustertest.NewContext(t), clustertest.NewClient(t, cluster)}
	_, err := started.client.Execute(started.ctx, "CREATE TABLE writes (id INTEGER PRIMARY KEY)")
	require.NoError(t, err)
	return started
}

func (f fixture) insertRows(rowCount int) {
	f.t.Helper()
	for range rowCount {
		_, err := f.client.Execute(f.ctx, insertRow)
		require.NoError(f.t, err)
	}
}

func (f fixture) expectRowCount(expected int64) {
	f.t.Helper()
	result, err := f.client.Query(f.ctx, "SELECT count(*) FROM writes")
	require.NoError(f.t, err)
	if actual := result.Rows[0][0]; actual != expected {
		f.t.Fatalf("row count = %v, expected %d", actual, expected)
	}
}

func (f fixture) getStatus(node *localcluster.Node) api.Status {
	f.t.Helper()
	status, err := node.WaitForStatus(f.ctx, func(api.Status) bool { return true })
	require.NoError(f.t, err)
	return status
}

func (f fixture) startNodes(nodes ...*localcluster.Node) {
	f.t.Helper()
	for _, node := range nodes {
		require.NoError(f.t, node.Start())
		f.getStatus(node)
	}
}

// expectNoService retries a read and a write on each node for the duration of many election timeouts.
func (f fixture) expectNoService(nodes []*localcluster.Node) {
	f.t.Helper()
	ctx, cancel := context.WithTimeout(f.ctx, 5*time.Second)
	defer cancel()
	var group errgroup.Group
	for _, node := range nodes {
		nodeClient, err := client.New(client.Options{URLs: []string{node.URL()}, DisableLeaderTracking: true})
		require.NoError(f.t, err)
		defer nodeClient.Close()
		for _, sql := range []string{"SELECT count(*) FROM sqlite_schema", "CREATE TABLE IF NOT EXISTS probe (id)"} {
			group.Go(func() error {
				if _, err := nodeClient.Run(ctx, client.Request{Statements: []client.Statement{{SQL: sql}}}); err == nil {
					return errors.New("node " + node.ID + " served without the acknowledged writes: " + sql)
				}
				return nil
			})
		}
	}
	require.NoError(f.t, group.Wait())
}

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
