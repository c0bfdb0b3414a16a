package cluster_test

import (
	"errors"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/require"
)

// The pause makes the holder lose a race that it can also lose without one.
func TestNewLeaderKeepsARowForItsHolder(t *testing.T) {
	f := startFixtureWith(t, localcluster.Options{NodeCount: 3, ServeArguments: []string{"--election-timeout", "2s"}})
	f.insertRows(1)
	_, followers, err := f.FindVoters(f.ctx)
	require.NoError(t, err)
	lockRow := func(node *localcluster.Node) error {
		connection, err := pgconn.Connect(f.ctx, node.PostgresURL())
		require.NoError(t, err)
		t.Cleanup(func() { _ = connection.Close(f.ctx) })
		_, err = connection.Exec(f.ctx, "BEGIN; SELECT id FROM writes FOR UPDATE NOWAIT").ReadAll()
		return err
	}
	require.NoError(t, lockRow(followers[0]))
	require.NoError(t, followers[0].Pause())
	defer followers[0].Resume()
	f.runCommand(true, "", "leader", "transfer", followers[1].ID, "--url", followers[1].URL())
	var violation error
	if lockRow(followers[1]) == nil {
		violation = errors.New("another transaction locked the row before its holder had resumed")
	}
	require.KnownBug(t, "query-26", violation)
}
