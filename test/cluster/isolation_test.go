package cluster_test

import (
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"quorate/api"
	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/localcluster/clustertest"
	"quorate/internal/harness/require"
)

// blockedRequestCount exceeds the two workers of each node.
const blockedRequestCount = 4

// No blocked request ends during the test. Every other read needs a round of heartbeats, and every write an append.
func TestBlockedRequestsStopNeitherOtherConnectionsNorHeartbeats(t *testing.T) {
	t.Setenv("GOMAXPROCS", "2")
	f := startFixtureWith(t, localcluster.Options{NodeCount: 3, ServeArguments: []string{"--checkpoint-interval", "200ms", "--election-timeout", "2s"}})
	_, err := f.client.Execute(f.ctx, "CREATE TABLE cold (id INTEGER PRIMARY KEY, content BLOB)")
	require.NoError(t, err)
	_, err = f.client.Execute(f.ctx, "INSERT INTO cold "+seriesPrefix+"SELECT n, randomblob(3000) FROM series LIMIT 400")
	require.NoError(t, err)
	leader, _, err := f.FindVoters(f.ctx)
	require.NoError(t, err)
	commitIndex := f.getStatus(leader).CommitIndex
	for _, node := range f.Nodes() { // A restart after a checkpoint empties the cache.
		_, err := node.WaitForStatus(f.ctx, func(status api.Status) bool { return status.CheckpointIndex >= commitIndex })
		require.NoError(t, err)
		require.NoError(t, node.Terminate(f.ctx))
		require.NoError(t, node.Start())
		require.NoError(t, f.WaitForFullStrength(f.ctx))
	}
	leader, followers, err := f.FindVoters(f.ctx)
	require.NoError(t, err)
	onLeader, onFollower := f.openBusySession(leader), f.openBusySession(followers[0])
	rowCount := 0
	expectProgress := func() {
		onFollower.runSQL(insertRow)
		rowCount++
		onLeader.expectPostgresResult("SELECT count(*) FROM writes", fmt.Sprint(rowCount))
		onFollower.expectPostgresResult("SELECT count(*) FROM writes", fmt.Sprint(rowCount))
	}
	expectProgress()

	segmentPaths, err := filepath.Glob(filepath.Join(leader.DataDirectory, "*", "*.segment"))
	require.NoError(t, err)
	tracer, err := leader.DelaySystemCalls("pread64,preadv2", clustertest.Timeout, segmentPaths...)
	require.NoError(t, err)
	defer func() { _ = tracer.Stop(f.ctx, syscall.SIGKILL) }() // The error reports the signal.
	key := 0
	require.WaitUntil(t, clustertest.Timeout, "queries wait for the device", func() bool {
		key += 37 // A query ends if strace has not yet attached.
		f.sendUnreadQuery(leader, fmt.Sprint("SELECT content FROM cold WHERE id = ", key%400))
		expectProgress()
		return onLeader.countQueriesInDeviceRead() >= blockedRequestCount
	})
	for range blockedRequestCount {
		f.sendUnreadQuery(leader, endlessStream)
		f.sendUnreadQuery(leader, endlessQuery)
	}
	for range 5 {
		expectProgress()
	}
}

func (f fixture) sendUnreadQuery(node *localcluster.Node, sql string) {
	frontend := f.openBusySession(node).postgres.Frontend()
	frontend.Send(&pgproto3.Query{String: sql})
	require.NoError(f.t, frontend.Flush())
}

func (s busySession) countQueriesInDeviceRead() (queryCount int) {
	for stack := range strings.SplitSeq(s.fetchBody(http.MethodGet, "/debug/pprof/goroutine?debug=2", ""), "\n\n") {
		if strings.Contains(stack, ".Pread") && strings.Contains(stack, "reader.(*Pool).Query") {
			queryCount++
		}
	}
	return queryCount
}
