// Package clustertest starts local clusters for tests.
package clustertest

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"quorate/client"
	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/require"
)

// Timeout bounds a test's waits. It is long, so that tests pass on an overloaded machine.
const Timeout = 3 * time.Minute

// binaryVariable names a prebuilt binary to test instead of the checkout.
const binaryVariable = "QUORATE_TEST_BINARY"

var binaryDirectory string

// Main runs a package's tests and then removes the binary. A package that starts clusters declares
//
//	func TestMain(m *testing.M) { clustertest.Main(m) }
func Main(m *testing.M) {
	var err error
	if binaryDirectory, err = os.MkdirTemp("", "quorate-binary-"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(binaryDirectory)
	m.Run()
}

var buildOnce = sync.OnceValues(func() (string, error) {
	if path := os.Getenv(binaryVariable); path != "" {
		return path, nil
	}
	path := filepath.Join(binaryDirectory, "quorate")
	if output, err := exec.Command("go", "build", "-o", path, "quorate/cmd/quorate").CombinedOutput(); err != nil {
		return "", fmt.Errorf("build quorate/cmd/quorate: %w\n%s", err, output)
	}
	return path, nil
})

// BuildBinary returns the path of the quorate binary, which it builds once per test process.
func BuildBinary(t testing.TB) string {
	t.Helper()
	if binaryDirectory == "" {
		t.Fatal("the package's TestMain must call clustertest.Main")
	}
	path, err := buildOnce()
	require.NoError(t, err)
	return path
}

// NewContext returns a context that ends after Timeout or with the test.
func NewContext(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), Timeout)
	t.Cleanup(cancel)
	return ctx
}

// New returns a cluster of stopped nodes, which is closed when the test ends. If the test has
// failed by then, the end of each node's log is printed. options.BinaryPath may be empty.
func New(t testing.TB, options localcluster.Options) *localcluster.Cluster {
	t.Helper()
	if options.BinaryPath == "" {
		options.BinaryPath = BuildBinary(t)
	}
	cluster, err := localcluster.New(options)
	require.NoError(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			for _, node := range cluster.Nodes() {
				t.Logf("log of node %s at %s:\n%s", node.ID, node.Host(), node.ReadLogTail(40))
			}
		}
		require.NoError(t, cluster.Close())
	})
	return cluster
}

// Start is New, and then starts the nodes and waits until all of them are ready voters.
func Start(t testing.TB, options localcluster.Options) *localcluster.Cluster {
	t.Helper()
	cluster := New(t, options)
	require.NoError(t, cluster.StartNodes())
	require.NoError(t, cluster.WaitForFullStrength(NewContext(t)))
	return cluster
}

// NewClient returns a client of cluster that retries for Timeout and is closed when the test ends.
func NewClient(t testing.TB, cluster *localcluster.Cluster) *client.Client {
	t.Helper()
	options := cluster.GetClientOptions()
	options.RetryTimeout = Timeout
	clusterClient, err := client.New(options)
	require.NoError(t, err)
	t.Cleanup(clusterClient.Close)
	return clusterClient
}
