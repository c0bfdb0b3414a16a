package cluster_test

import (
	"io"
	"net/http"
	"os"
	"regexp"
	"syscall"
	"testing"

	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/localcluster/clustertest"
	"quorate/internal/harness/require"
)

// startWithLogPipes makes the standard error of each node a FIFO, and returns a descriptor of each that nothing reads.
func startWithLogPipes(t *testing.T) (f fixture, pipes []int) {
	cluster := clustertest.New(t, localcluster.Options{NodeCount: 3})
	for _, node := range cluster.Nodes() {
		require.NoError(t, syscall.Mkfifo(node.LogPath, 0o600))
		pipe, err := syscall.Open(node.LogPath, syscall.O_RDWR|syscall.O_NONBLOCK|syscall.O_CLOEXEC, 0)
		require.NoError(t, err)
		pipes = append(pipes, pipe)
		t.Cleanup(func() { os.Remove(node.LogPath) }) // A failed test reads the log, which would block.
	}
	f = fixture{cluster, t, clustertest.NewContext(t), clustertest.NewClient(t, cluster)}
	require.NoError(t, f.StartNodes())
	require.NoError(t, f.WaitForFullStrength(f.ctx))
	return f, pipes
}

func TestFullLogPipesDelayNoFailoverReplacementOrExit(t *testing.T) {
	t.Parallel()
	f, pipes := startWithLogPipes(t)
	for _, pipe := range pipes {
		defer syscall.Close(pipe)
		for err := error(nil); err == nil; {
			_, err = syscall.Write(pipe, []byte("\n"))
		}
	}
	leader, followers, err := f.FindVoters(f.ctx)
	require.NoError(t, err)
	require.NoError(t, leader.Wipe())
	for _, node := range followers { // The statement writes an audit record.
		f.runCommand(true, "", "sql", "--url", node.URL(), "CREATE TABLE IF NOT EXISTS writes (id INTEGER PRIMARY KEY)")
	}
	require.NoError(t, leader.Start())
	require.NoError(t, f.WaitForFullStrength(f.ctx))
	require.NoError(t, leader.Terminate(f.ctx))
}

func TestNodesOutliveTheReaderOfTheirLog(t *testing.T) {
	t.Parallel()
	f, pipes := startWithLogPipes(t)
	for _, pipe := range pipes {
		require.NoError(t, syscall.Close(pipe))
	}
	for _, node := range f.Nodes() {
		f.runCommand(true, "", "sql", "--url", node.URL(), "CREATE TABLE IF NOT EXISTS writes (id INTEGER PRIMARY KEY)")
		require.WaitUntil(t, clustertest.Timeout, "the node counts a dropped line", func() bool {
			response, err := http.Get(node.URL() + "/metrics")
			require.NoError(t, err)
			defer response.Body.Close()
			metrics, err := io.ReadAll(response.Body)
			require.NoError(t, err)
			return regexp.MustCompile(`\nquorate_log_lines_dropped_total [1-9]`).Match(metrics)
		})
	}
}
