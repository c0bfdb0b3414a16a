// Package httpclients tests the HTTP interface of real clusters through the clients that users run.
package httpclients

import (
	"encoding/json"
	"os"
	"os/exec"
	"testing"

	"quorate/client"
	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/localcluster/clustertest"
	"quorate/internal/harness/require"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// TestFiveNodeCluster shares one cluster among its subtests, which use distinct tables.
func TestFiveNodeCluster(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{NodeCount: 5})
	runSubtest := func(name string, test func(*testing.T, *localcluster.Cluster)) {
		t.Run(name, func(t *testing.T) { test(t, cluster) })
	}
	runSubtest("DataAPI", testDataAPI)
	runSubtest("StatementTimeout", testStatementTimeout)
	runSubtest("ExactValues", testExactValues)
	runSubtest("LargeResult", testLargeResult)
	runSubtest("BackupAndLoad", testBackupAndLoad)
	runSubtest("Administration", testAdministration)
	runSubtest("GorqliteSuite", testGorqliteSuite)
	runSubtest("RqliteJS", testRqliteJS)
	runSubtest("Console", testConsole)
	runSubtest("GorqliteFailover", testGorqliteFailover)
	runSubtest("WritesAcrossLeaderKill", testWritesAcrossLeaderKill)
}

func TestSecuredCluster(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{NodeCount: 3, Secure: true})
	t.Run("Users", func(t *testing.T) { testUsers(t, cluster) })
	t.Run("Console", func(t *testing.T) { testConsole(t, cluster) })
}

func findLeaderAndFollower(t *testing.T, cluster *localcluster.Cluster) (leader, follower *localcluster.Node) {
	leader, followers, err := cluster.FindVoters(clustertest.NewContext(t))
	require.NoError(t, err)
	return leader, followers[0]
}

func expectClass(t *testing.T, err error, expected client.ErrorClass) {
	t.Helper()
	if actual := client.GetErrorClass(err); actual != expected {
		t.Fatalf("error %v has class %q, expected %q", err, actual, expected)
	}
}

func runJavaScript(t *testing.T, cluster *localcluster.Cluster, path string, environment ...string) {
	if _, err := os.Stat("testdata/node_modules"); err != nil {
		clustertest.SkipOrFail(t, "run npm ci --prefix test/httpclients/testdata")
	}
	_, follower := findLeaderAndFollower(t, cluster)
	command := exec.CommandContext(clustertest.NewContext(t), "node", path)
	command.Env = append(append(os.Environ(), environment...), "NODE_URL="+follower.URL(), "NODE_ID="+follower.ID,
		"ADMIN_PASSWORD="+cluster.Password())
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("node %s: %v\n%s", path, err, output)
	}
}

func testRqliteJS(t *testing.T, cluster *localcluster.Cluster) {
	runJavaScript(t, cluster, "testdata/freight.js")
}

func testConsole(t *testing.T, cluster *localcluster.Cluster) {
	browserPath, err := exec.LookPath("chromium")
	if err != nil {
		clustertest.SkipOrFail(t, "install chromium")
	}
	processIDs := make(map[string]int)
	for _, node := range cluster.Nodes() {
		processIDs[node.ID] = node.ProcessID()
	}
	encoded, err := json.Marshal(processIDs)
	require.NoError(t, err)
	runJavaScript(t, cluster, "testdata/console/main.js", "CHROMIUM_PATH="+browserPath, "PROCESS_IDS="+string(encoded))
}
