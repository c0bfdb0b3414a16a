// Package cluster_test tests clusters of real processes through their public interfaces.
package cluster_test

import (
	"context"
	"crypto/rand"
	"errors"
	"os/exec"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"quorate/api"
	"quorate/client"
	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/localcluster/clustertest"
	"quorate/internal/harness/require"
)

const insertRow = "INSERT INTO writes DEFAULT VALUES"

func TestMain(m *testing.M) { clustertest.Main(m) }

// fixture is a running cluster and a client of it.
type fixture struct {
	*localcluster.Cluster
	t      *testing.T
	ctx    context.Context
	client *client.Client
}

func startEmptyFixture(t *testing.T, options localcluster.Options) fixture {
	cluster := clustertest.Start(t, options)
	return fixture{cluster, t, clustertest.NewContext(t), clustertest.NewClient(t, cluster)}
}

// startFixture starts five nodes with an empty table called writes.
func startFixture(t *testing.T) fixture {
	return startFixtureWith(t, localcluster.Options{NodeCount: 5})
}

func startFixtureWith(t *testing.T, options localcluster.Options) fixture {
	started := startEmptyFixture(t, options)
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

// runCommand runs the quorate binary and returns its output.
func (f fixture) runCommand(expectSuccess bool, expectedText string, arguments ...string) string {
	f.t.Helper()
	output, err := exec.CommandContext(f.ctx, clustertest.BuildBinary(f.t), arguments...).CombinedOutput()
	if (err == nil) != expectSuccess || !strings.Contains(string(output), expectedText) {
		f.t.Fatalf("quorate %v: error = %v with expectSuccess = %t; expected the text %q in:\n%s",
			arguments, err, expectSuccess, expectedText, output)
	}
	return string(output)
}

func (f fixture) waitForLogText(node *localcluster.Node, text string) {
	f.t.Helper()
	require.WaitUntil(f.t, clustertest.Timeout, "the log contains "+text, func() bool { return strings.Contains(node.ReadLogTail(1000), text) })
}

func newRandomBytes(length int) []byte {
	content := make([]byte, length)
	_, _ = rand.Read(content)
	return content
}
