package cluster_test

import (
	"errors"
	"strings"
	"testing"

	"quorate/api"
	"quorate/client"
	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/localcluster/clustertest"
	"quorate/internal/harness/require"
)

func (f fixture) runRecover(expectSuccess bool, expectedText string, arguments ...string) {
	f.t.Helper()
	f.runCommand(expectSuccess, expectedText, append([]string{"recover"}, arguments...)...)
}

func (f fixture) recoverNode(node *localcluster.Node, expectSuccess bool, expectedText string, arguments ...string) {
	f.t.Helper()
	f.runRecover(expectSuccess, expectedText, append(arguments, "--data-dir", node.DataDirectory, "--runtime-dir", node.RuntimeDirectory())...)
}

func (f fixture) connectTo(node *localcluster.Node) *client.Client {
	connection, err := client.New(client.Options{
		URLs: []string{node.URL()}, DisableLeaderTracking: true, RetryTimeout: clustertest.Timeout,
	})
	require.NoError(f.t, err)
	f.t.Cleanup(connection.Close)
	return connection
}

func (f fixture) createTable(node *localcluster.Node, name string) {
	f.t.Helper()
	_, err := f.connectTo(node).Execute(f.ctx, "CREATE TABLE "+name+" (id)")
	require.NoError(f.t, err)
}

func (f fixture) expectTables(node *localcluster.Node, expected string) {
	f.t.Helper()
	result, err := f.connectTo(node).Query(f.ctx, "SELECT group_concat(name ORDER BY rowid) FROM sqlite_schema")
	require.NoError(f.t, err)
	if actual := result.Rows[0][0]; actual != expected {
		f.t.Fatalf("tables on node %s = %v, expected %s", node.ID, actual, expected)
	}
}

func (f fixture) waitForState(node *localcluster.Node, state string) api.Status {
	f.t.Helper()
	status, err := node.WaitForStatus(f.ctx, func(status api.Status) bool { return status.State == state })
	require.NoError(f.t, err)
	return status
}

func TestRecoveryAfterALostMajority(t *testing.T) {
	t.Parallel()
	f := startEmptyFixture(t, localcluster.Options{NodeCount: 5})
	nodes := f.Nodes()
	older, newest := nodes[3], nodes[4]
	f.createTable(newest, "first")
	nodes[2].Kill()
	older.Kill()
	f.createTable(newest, "second")
	f.KillNodes()
	require.NoError(t, older.Start())
	require.NoError(t, newest.Start())
	f.waitForState(older, api.StateNoQuorum)
	before, err := newest.WaitForStatus(f.ctx, func(status api.Status) bool { return strings.Contains(status.Reason, "quorate recover") })
	require.NoError(t, err)

	f.runRecover(true, "The newest survivor is n5", "--url", older.URL()+","+newest.URL())
	f.recoverNode(newest, false, "stop the node")
	older.Kill()
	f.recoverNode(older, false, "n5 is newer than n4")
	newest.Kill()
	f.recoverNode(newest, false, "no other member answers")
	f.recoverNode(newest, true, "n5 is now the only voter", "--force")
	// A reboot before the cluster has grown requires a second recovery.
	require.NoError(t, newest.Reboot())
	f.waitForState(newest, api.StateNoQuorum)
	newest.Kill()
	f.recoverNode(newest, true, "n5 is now the only voter", "--force")
	require.NoError(t, newest.Start())
	recovered := f.waitForState(newest, api.StateLeader)
	if recovered.ClusterID == before.ClusterID {
		t.Fatalf("the recovered cluster kept ID %s", before.ClusterID)
	}
	f.createTable(newest, "recovered")

	// The old members return, elect their own leader and replicate to the recovered node's address.
	require.NoError(t, f.StartNodes())
	f.createTable(nodes[0], "old")
	f.expectTables(nodes[0], "first,second,old")
	f.expectTables(newest, "first,second,recovered")
	if actual := f.waitForState(newest, api.StateLeader); actual.Term != recovered.Term || len(actual.Members) != 1 {
		t.Fatalf("term = %d with members %+v, expected term %d with one member", actual.Term, actual.Members, recovered.Term)
	}

	for _, node := range nodes[:4] {
		require.NoError(t, node.Wipe())
	}
	require.NoError(t, f.StartNodes())
	require.NoError(t, f.WaitForFullStrength(f.ctx))
	verification, err := f.connectTo(nodes[0]).VerifyReplicas(f.ctx)
	if err != nil || !verification.Consistent || len(verification.Replicas) != 5 {
		t.Fatalf("verification = %+v with error %v, expected 5 equal replicas", verification, err)
	}
	newest.Kill()
	f.expectTables(nodes[0], "first,second,recovered")
}

func TestRecoveryIsRefusedBesideAWorkingCluster(t *testing.T) {
	for expectedText, isSecure := range map[string]bool{"no recovery is needed": false, "cannot read the status": true} {
		t.Run(expectedText, func(t *testing.T) {
			t.Parallel()
			f := startEmptyFixture(t, localcluster.Options{NodeCount: 3, Secure: isSecure})
			_, followers, err := f.FindVoters(f.ctx)
			require.NoError(t, err)
			followers[0].Kill()
			f.recoverNode(followers[0], false, expectedText)
			f.recoverNode(followers[0], false, expectedText, "--url", followers[0].URL())
		})
	}
}

func TestRecoverStartsAClusterThatOldMembersCannotAffect(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.insertRows(100)
	survivor, others, err := f.FindVoters(f.ctx)
	require.NoError(t, err)
	previousClusterID := f.getStatus(survivor).ClusterID
	require.NoError(t, f.WaitUntilDurable(f.ctx, survivor))
	f.KillNodes()
	f.recoverNode(survivor, true, "is now the only voter", "--force")

	wiped, oldMembers := others[:2], others[2:]
	require.NoError(t, errors.Join(wiped[0].Wipe(), wiped[1].Wipe()))
	f.startNodes(f.Nodes()...)
	f.expectRowCount(100)
	f.insertRows(10)
	f.expectNoService(oldMembers)

	require.NoError(t, errors.Join(oldMembers[0].Wipe(), oldMembers[1].Wipe(), f.StartNodes(), f.WaitForFullStrength(f.ctx)))
	f.expectRowCount(110)
	if f.getStatus(survivor).ClusterID == previousClusterID {
		t.Fatalf("the recovered cluster kept the ID %s", previousClusterID)
	}
}

func TestRecoveryIsRefusedWhileAQuorumMayExist(t *testing.T) {
	t.Parallel()
	f := startEmptyFixture(t, localcluster.Options{NodeCount: 5})
	nodes := f.Nodes()
	require.NoError(t, f.WaitUntilDurable(f.ctx, nodes...))
	for _, node := range nodes[2:] { // To the others, a paused majority looks like one behind a partition.
		require.NoError(t, node.Pause())
	}
	nodes[0].Kill() // Before the pause, this could start an election and make the log of nodes[1] newer.
	f.waitForReason(nodes[1], "Start or reconnect")
	f.recoverNode(nodes[0], false, "may still serve")

	f.KillNodes()
	f.startNodes(nodes[1]) // The other addresses refuse connections, as after a move of their nodes.
	f.recoverNode(nodes[0], false, "may still serve")
	f.startNodes(nodes[2])
	f.recoverNode(nodes[0], false, "a majority still has its data")
}
