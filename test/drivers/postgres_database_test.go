package drivers

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/localcluster/clustertest"
	"quorate/internal/harness/require"
)

func TestPythonDriversUseSessionsOfAPostgresDatabaseThroughAFollower(t *testing.T) {
	requireInstallation(t, debianPython, "-c", "import psycopg, psycopg2, asyncpg")
	ctx := clustertest.NewContext(t)
	_, followers, err := clustertest.Start(t, localcluster.Options{NodeCount: 3}).FindVoters(ctx)
	require.NoError(t, err)
	connection, err := pgx.Connect(ctx, followers[0].PostgresURL())
	require.NoError(t, err)
	defer connection.Close(ctx)
	_, err = connection.Exec(ctx, "CREATE DATABASE billing")
	require.NoError(t, err)
	connectionURL := strings.Replace(followers[0].PostgresURL(), "/quorate?", "/billing?", 1)
	_, err = runCommand(ctx, "", debianPython, "testdata/sessions.py", connectionURL)
	require.NoError(t, err)
}
