package upgrade_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"quorate/client"
	"quorate/internal/harness/localcluster/clustertest"
	"quorate/internal/harness/require"
)

func TestNewFollowerSendsNoPostgresStatementToAnOldLeader(t *testing.T) {
	f := startFixture(t, 3, buildRelease(t, "0.5.0"), new(""))
	_, followers, err := f.FindVoters(f.ctx)
	require.NoError(t, err)
	follower := followers[0]
	f.restartAndWait(clustertest.BuildBinary(t), follower)
	expectError := func(call string, err error, expected string) {
		if !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("%s returned %v, expected an error with %q", call, err, expected)
		}
	}
	const refusal, missingDatabase = "need cluster version 6", "does not exist"

	connection, err := pgx.Connect(f.ctx, follower.PostgresURL())
	require.NoError(t, err)
	defer connection.Close(f.ctx)
	_, err = connection.Exec(f.ctx, "CREATE DATABASE billing")
	expectError("CREATE DATABASE", err, refusal)
	_, err = pgx.Connect(f.ctx, strings.Replace(follower.PostgresURL(), "/quorate?", "/billing?", 1))
	expectError("Connect", err, missingDatabase)

	database, err := client.New(client.Options{URLs: []string{follower.URL()}, DisableLeaderTracking: true, Database: "billing"})
	require.NoError(t, err)
	defer database.Close()
	_, err = database.Query(f.ctx, "SELECT 1")
	expectError("Query", err, missingDatabase)
	_, err = database.Execute(f.ctx, "CREATE TABLE t (n integer)")
	expectError("Execute", err, refusal)
}
