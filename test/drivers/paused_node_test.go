package drivers

import (
	"fmt"
	"testing"

	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/localcluster/clustertest"
	"quorate/internal/harness/require"
)

func TestPsycopgStopsWaitingForAPausedNode(t *testing.T) {
	requireInstallation(t, debianPython, "-c", "import psycopg_pool")
	cluster := clustertest.Start(t, localcluster.Options{NodeCount: 3, Secure: true})
	_, err := clustertest.NewClient(t, cluster).Execute(t.Context(), "CREATE TABLE entries (worker TEXT)")
	require.NoError(t, err)
	paused, other := cluster.Nodes()[0], cluster.Nodes()[1]
	other.Kill() // Every connection of the pool then leads to paused.
	current := newApplication(t, "psycopg")
	go current.readOutput(startProgram(t, []string{
		"HOSTS=" + paused.Host() + "," + other.Host(), "PASSWORD=" + cluster.Password(), "CA_FILE=" + cluster.CAPath(), fmt.Sprint("WORKER_COUNT=", workerCount),
	}, debianPython, "testdata/pool.py"))
	waitForProgress(t, []*application{current})
	require.NoError(t, other.Start())
	require.NoError(t, cluster.WaitForFullStrength(clustertest.NewContext(t)))
	require.NoError(t, paused.Pause())
	waitForProgress(t, []*application{current})
}
