package httpclients

import (
	"os"
	"os/exec"
	"regexp"
	"slices"
	"testing"

	"github.com/rqlite/gorqlite"

	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/localcluster/clustertest"
	"quorate/internal/harness/require"
)

// testGorqliteSuite runs the client's own tests. The expected failures are those that expect a failed
// queued write to report success.
func testGorqliteSuite(t *testing.T, cluster *localcluster.Cluster) {
	const module, minPassCount = "github.com/rqlite/gorqlite", 50
	expectedFailures := []string{"TestQueueOne", "TestQueueOneContext"}
	_, follower := findLeaderAndFollower(t, cluster)
	command := exec.CommandContext(clustertest.NewContext(t), "go", "test", "-v", "-count=1", "-vet=off", module, module+"/stdlib")
	command.Env = append(os.Environ(), "GORQLITE_TEST_URL="+follower.URL())
	output, err := command.CombinedOutput()
	findTests := func(prefix string) (names []string) {
		for _, match := range regexp.MustCompile(`(?m)^`+prefix+` +(\w+)( |$)`).FindAllSubmatch(output, -1) {
			names = append(names, string(match[1]))
		}
		return slices.Sorted(slices.Values(names))
	}
	passed, failed := findTests("--- PASS:"), findTests("--- FAIL:")
	if !slices.Equal(failed, expectedFailures) || len(passed) < minPassCount {
		t.Fatalf("%d tests passed and %q failed (%v), expected only %q to fail\n%s", len(passed), failed, err, expectedFailures, output)
	}
	t.Logf("%d tests passed", len(passed))
}

func testGorqliteFailover(t *testing.T, cluster *localcluster.Cluster) {
	leader, _ := findLeaderAndFollower(t, cluster)
	connection, err := gorqlite.Open(leader.URL())
	require.NoError(t, err)
	defer connection.Close()
	_, err = connection.WriteParameterized([]gorqlite.ParameterizedStatement{
		{Query: "CREATE TABLE ports (name TEXT)"},
		{Query: "INSERT INTO ports VALUES (?)", Arguments: []any{"Göteborg"}},
	})
	require.NoError(t, err)

	leader.Kill() // The client can continue only on the nodes that it has discovered.
	rows, err := connection.QueryOne("SELECT name FROM ports")
	require.NoError(t, leader.Start())
	var name string
	if err != nil || !rows.Next() || rows.Scan(&name) != nil || name != "Göteborg" {
		t.Fatalf("read %q with error %v, expected Göteborg", name, err)
	}
}
