package pgwire

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"quorate/internal/harness/require"
)

// createReferenceDatabase returns the URL of an empty database on a real PostgreSQL server.
func createReferenceDatabase(t *testing.T) string {
	url := os.Getenv("QUORATE_TEST_POSTGRES_URL")
	if url == "" {
		t.Skip("set QUORATE_TEST_POSTGRES_URL to a PostgreSQL server, in which the test creates and drops a database")
	}
	name, client := fmt.Sprint("quorate_sessions_", os.Getpid()), connectClient(t, url)
	executeSQL(t, client, "CREATE DATABASE "+name)
	t.Cleanup(func() {
		_, err := client.Exec(context.Background(), "DROP DATABASE "+name+" WITH (FORCE)")
		require.NoError(t, err)
	})
	separator := "?"
	if strings.Contains(url, "?") {
		separator = "&"
	}
	return url + separator + "timezone=UTC&dbname=" + name
}

func listPostgresTranscripts(t *testing.T) []string {
	paths, err := filepath.Glob("testdata/postgres/*.txt")
	require.NoError(t, err)
	return paths
}

// TestPostgreSQLProducesPostgresTranscripts shows that the expected responses are PostgreSQL's.
func TestPostgreSQLProducesPostgresTranscripts(t *testing.T) {
	for _, path := range listPostgresTranscripts(t) {
		t.Run(path, func(t *testing.T) { checkTranscript(t, path, createReferenceDatabase(t), nil) })
	}
}

// startPostgresDatabase returns the URL of an empty PostgreSQL database on node.
func startPostgresDatabase(t *testing.T, node *testNode) string {
	_, url := startServer(t, node, Options{TemporaryDirectory: t.TempDir()})
	executeSQL(t, connectClient(t, url), "CREATE DATABASE billing")
	return strings.TrimSuffix(url, "quorate") + "billing"
}

func TestPostgresTranscripts(t *testing.T) {
	for _, path := range listPostgresTranscripts(t) {
		t.Run(path, func(t *testing.T) {
			node := newTestNode(t)
			checkTranscript(t, path, startPostgresDatabase(t, node), node)
		})
	}
}

func TestCommonTranscriptsInAPostgresDatabase(t *testing.T) {
	paths, err := filepath.Glob("testdata/common/*.txt")
	require.NoError(t, err)
	for _, path := range paths {
		t.Run(path, func(t *testing.T) { checkTranscript(t, path, startPostgresDatabase(t, newTestNode(t)), nil) })
	}
}
