// Package upgrade_test starts this release on data directories that the released commits have written.
package upgrade_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"quorate/api"
	"quorate/client"
	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/localcluster/clustertest"
	"quorate/internal/harness/require"
)

var releaseCommits = map[string]string{"0.1.0": "690e71e", "0.2.0": "451b81e", "0.3.0": "3b1e6ec", "0.4.0": "8d44a47", "0.5.0": "688692d5"}

func TestMain(m *testing.M) { clustertest.Main(m) }

// buildRelease returns the binary of a released commit, which it keeps in the user's cache directory.
func buildRelease(t *testing.T, release string) string {
	cacheDirectory, err := os.UserCacheDir()
	require.NoError(t, err)
	commit := releaseCommits[release]
	path := filepath.Join(cacheDirectory, "quorate-test", "quorate-"+commit)
	if _, err := os.Stat(path); err == nil {
		return path
	}
	if exec.Command("git", "cat-file", "-e", commit).Run() != nil {
		clustertest.SkipOrFail(t, "use a clone whose history includes commit "+commit)
	}
	const script = `git -C ../.. archive "$1" | tar -x -C "$2" && go build -C "$2" -o "$3" ./cmd/quorate`
	runCommand(t, "sh", "-c", script, "sh", commit, t.TempDir(), path)
	return path
}

func runCommand(t *testing.T, name string, arguments ...string) {
	if output, err := exec.Command(name, arguments...).CombinedOutput(); err != nil {
		t.Fatalf("%s %q: %v\n%s", name, arguments, err, output)
	}
}

type fixture struct {
	*localcluster.Cluster
	t   *testing.T
	ctx context.Context
}

// startFixture starts binaryPath on every node. Only the nodes in checkpointingNodeIDs write checkpoints.
func startFixture(t *testing.T, nodeCount int, binaryPath string, checkpointingNodeIDs *string) fixture {
	cluster := clustertest.Start(t, localcluster.Options{
		BinaryPath: binaryPath, NodeCount: nodeCount,
		ChooseEnvironment: func(nodeID string) []string {
			if strings.Contains(*checkpointingNodeIDs, nodeID) {
				return []string{"QUORATE_CHECKPOINT_INTERVAL=200ms"}
			}
			return []string{"QUORATE_CHECKPOINT_INTERVAL=1h"}
		},
	})
	return fixture{cluster, t, clustertest.NewContext(t)}
}

func (f fixture) restartWith(binaryPath string, nodes ...*localcluster.Node) {
	for _, node := range nodes {
		node.Kill()
	}
	for _, node := range nodes {
		node.BinaryPath = binaryPath
		require.NoError(f.t, node.Start())
	}
}

func (f fixture) restartAndWait(binaryPath string, nodes ...*localcluster.Node) {
	f.t.Helper()
	f.restartWith(binaryPath, nodes...)
	require.NoError(f.t, f.WaitForFullStrength(f.ctx))
}

func (f fixture) newClient() *client.Client { return clustertest.NewClient(f.t, f.Cluster) }

// post returns the body of the first successful response of the leader. key may be empty.
func (f fixture) post(path, key, body string) (answer string) {
	f.t.Helper()
	require.NoError(f.t, localcluster.WaitUntil(f.ctx, nil, func() error {
		leader, err := f.FindLeader(f.ctx)
		require.NoError(f.t, err)
		request, err := http.NewRequestWithContext(f.ctx, http.MethodPost, leader.URL()+path, strings.NewReader(body))
		require.NoError(f.t, err)
		request.Header.Set("Content-Type", "application/json")
		if key != "" {
			request.Header.Set("Idempotency-Key", key)
		}
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		content, err := io.ReadAll(response.Body)
		answer = string(content)
		if response.StatusCode != http.StatusOK {
			return fmt.Errorf("POST %s: %s: %s", path, response.Status, content)
		}
		return err
	}))
	return answer
}

func (f fixture) waitForCheckpoint(node *localcluster.Node) {
	leader, err := f.FindLeader(f.ctx)
	require.NoError(f.t, err)
	committed, err := leader.GetStatus(f.ctx)
	require.NoError(f.t, err)
	_, err = node.WaitForStatus(f.ctx, func(status api.Status) bool { return status.CheckpointIndex >= committed.CommitIndex })
	require.NoError(f.t, err)
}

func (f fixture) waitForExit(node *localcluster.Node, expectedText string) {
	f.t.Helper()
	require.WaitUntil(f.t, clustertest.Timeout, "the node exits", func() bool { return node.CheckUnexpectedExit() != nil })
	if log := node.ReadLogTail(5); !strings.Contains(log, expectedText) {
		f.t.Fatalf("log = %s, expected %q", log, expectedText)
	}
	node.Kill()
}

func (f fixture) expectConsistency() {
	f.t.Helper()
	if verification, err := f.newClient().VerifyReplicas(f.ctx); err != nil || !verification.Consistent {
		f.t.Fatalf("verification = %+v with error %v", verification, err)
	}
}

func (f fixture) expectEqual(actual, expected string) {
	f.t.Helper()
	if actual != expected {
		f.t.Fatalf("actual:   %.1000s\nexpected: %.1000s", actual, expected)
	}
}
