package drivers

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/localcluster/clustertest"
	"quorate/internal/harness/require"
)

func TestPythonDriversUseSessionsOfAPostgresDatabase(t *testing.T) {
	requireInstallation(t, debianPython, "-c", "import psycopg, psycopg2, asyncpg")
	runThroughFollower(t, debianPython, "testdata/sessions.py")
}

func TestJDBCUsesSessionsOfAPostgresDatabase(t *testing.T) {
	requireInstallation(t, "sh", "-c", "command -v javac && ls "+debianJDBC)
	runThroughFollower(t, "java", "-XX:TieredStopAtLevel=1", "-cp", debianJDBC, "testdata/Sessions.java")
}

// runThroughFollower runs a program whose last argument is the URL of an empty PostgreSQL database.
func runThroughFollower(t *testing.T, arguments ...string) {
	ctx := clustertest.NewContext(t)
	_, followers, err := clustertest.Start(t, localcluster.Options{NodeCount: 3}).FindVoters(ctx)
	require.NoError(t, err)
	connection, err := pgx.Connect(ctx, followers[0].PostgresURL())
	require.NoError(t, err)
	defer connection.Close(ctx)
	_, err = connection.Exec(ctx, "CREATE DATABASE billing")
	require.NoError(t, err)
	connectionURL := strings.Replace(followers[0].PostgresURL(), "/quorate?", "/billing?", 1)
	_, err = runCommand(ctx, "", append(arguments, connectionURL)...)
	require.NoError(t, err)
}
