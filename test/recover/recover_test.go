// Package recover_test tests `quorate recover` on clusters of real processes.
package recover_test

import (
	"context"
	"os/exec"
	"strings"
	"testing"

	"quorate/api"
	"quorate/client"
	"quorate/internal/localcluster"
	"quorate/internal/localcluster/clustertest"
	"quorate/internal/require"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

type operator struct {
	t   *testing.T
	ctx context.Context
}

func (o operator) runRecover(expectSuccess bool, expectedText string, arguments ...string) {
	o.t.Helper()
	output, err := exec.CommandContext(o.ctx, clustertest.BuildBinary(o.t), append([]string{"recover"}, arguments...)...).CombinedOutput()
	o.t.Logf("quorate recover %v:\n%s", arguments, output)
	if (err == nil) != expectSuccess || !strings.Contains(string(output), expectedText) {
		o.t.Fatalf("error = %v with expectSuccess = %t; expected the text %q", err, expectSuccess, expectedText)
	}
}

func (o operator) recoverNode(node *localcluster.Node, expectSuccess bool, expectedText string) {
	o.t.Helper()
	o.runRecover(expectSuccess, expectedText, "--data-dir", node.DataDirectory, "--runtime-dir", node.RuntimeDirectory())
}

func (o operator) connectTo(node *localcluster.Node) *client.Client {
	connection, err := client.New(client.Options{URLs: []string{node.URL()}, DisableLeaderTracking: true, RetryTimeout: clustertest.Timeout})
	require.NoError(o.t, err)
	o.t.Cleanup(connection.Close)
	return connection
}

func (o operator) createTable(node *localcluster.Node, name string) {
	o.t.Helper()
	_, err := o.connectTo(node).Execute(o.ctx, "CREATE TABLE "+name+" (id)")
	require.NoError(o.t, err)
}

func (o operator) expectTables(node *localcluster.Node, expected string) {
	o.t.Helper()
	result, err := o.connectTo(node).Query(o.ctx, "SELECT group_concat(name ORDER BY rowid) FROM sqlite_schema")
	require.NoError(o.t, err)
	if actual := result.Rows[0][0]; actual != expected {
		o.t.Fatalf("tables on node %s = %v, expected %s", node.ID, actual, expected)
	}
}

func (o operator) waitForState(node *localcluster.Node, state string) api.Status {
	o.t.Helper()
	status, err := node.WaitForStatus(o.ctx, func(status api.Status) bool { return status.State == state })
	require.NoError(o.t, err)
	return status
}

func TestRecoveryAfterALostMajority(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{NodeCount: 5})
	o, nodes := operator{t, clustertest.NewContext(t)}, cluster.Nodes()
	older, newest := nodes[3], nodes[4]
	o.createTable(newest, "first")
	nodes[2].Kill()
	older.Kill()
	o.createTable(newest, "second")
	cluster.KillNodes()
	require.NoError(t, older.Start())
	require.NoError(t, newest.Start())
	o.waitForState(older, api.StateNoQuorum)
	before, err := newest.WaitForStatus(o.ctx, func(status api.Status) bool { return strings.Contains(status.Reason, "quorate recover") })
	require.NoError(t, err)

	o.runRecover(true, "The newest survivor is n5", "--url", older.URL()+","+newest.URL())
	o.recoverNode(newest, false, "stop the node")
	older.Kill()
	o.recoverNode(older, false, "n5 is newer than n4")
	newest.Kill()
	o.recoverNode(newest, true, "n5 is now the only voter")
	// A reboot before the cluster has grown requires a second recovery.
	require.NoError(t, newest.Reboot())
	o.waitForState(newest, api.StateNoQuorum)
	newest.Kill()
	o.recoverNode(newest, true, "n5 is now the only voter")
	require.NoError(t, newest.Start())
	recovered := o.waitForState(newest, api.StateLeader)
	if recovered.ClusterID == before.ClusterID {
		t.Fatalf("the recovered cluster kept ID %s", before.ClusterID)
	}
	o.createTable(newest, "recovered")

	// The old members return, elect their own leader and replicate to the recovered node's address.
	require.NoError(t, cluster.StartNodes())
	o.createTable(nodes[0], "old")
	o.expectTables(nodes[0], "first,second,old")
	o.expectTables(newest, "first,second,recovered")
	if actual := o.waitForState(newest, api.StateLeader); actual.Term != recovered.Term || len(actual.Members) != 1 {
		t.Fatalf("term = %d with members %+v, expected term %d with one member", actual.Term, actual.Members, recovered.Term)
	}

	for _, node := range nodes[:4] {
		require.NoError(t, node.Wipe())
	}
	require.NoError(t, cluster.StartNodes())
	require.NoError(t, cluster.WaitForFullStrength(o.ctx))
	verification, err := o.connectTo(nodes[0]).VerifyReplicas(o.ctx)
	if err != nil || !verification.Consistent || len(verification.Replicas) != 5 {
		t.Fatalf("verification = %+v with error %v, expected 5 equal replicas", verification, err)
	}
	newest.Kill()
	o.expectTables(nodes[0], "first,second,recovered")
}

func TestRecoveryIsRefusedBesideAWorkingCluster(t *testing.T) {
	for expectedText, isSecure := range map[string]bool{"no recovery is needed": false, "cannot read the status": true} {
		t.Run(expectedText, func(t *testing.T) {
			t.Parallel()
			cluster := clustertest.Start(t, localcluster.Options{NodeCount: 3, Secure: isSecure})
			o := operator{t, clustertest.NewContext(t)}
			_, followers, err := cluster.FindVoters(o.ctx)
			require.NoError(t, err)
			followers[0].Kill()
			o.recoverNode(followers[0], false, expectedText)
		})
	}
}
