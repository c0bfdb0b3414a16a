// Package differential runs statements on PostgreSQL and on Quorate, and compares what a client observes.
package differential

import (
	"context"
	"crypto/rand"
	"os"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"quorate/internal/harness/require"
)

// GetReferenceURL returns the address of a PostgreSQL 18 server with the locale C, or skips the test.
func GetReferenceURL(t testing.TB) string {
	url := os.Getenv("QUORATE_TEST_POSTGRES_URL")
	if url == "" {
		t.Skip("set QUORATE_TEST_POSTGRES_URL to a PostgreSQL 18 server, on which the test creates and drops databases")
	}
	return url
}

// ConnectToNewDatabase creates a database on the server at url, and drops it when the test ends.
func ConnectToNewDatabase(t testing.TB, url string) *pgconn.PgConn {
	t.Helper()
	ctx, name := context.Background(), "differential_"+strings.ToLower(rand.Text())
	config, err := pgconn.ParseConfig(url)
	require.NoError(t, err)
	administration, err := pgconn.ConnectConfig(ctx, config)
	require.NoError(t, err)
	t.Cleanup(func() { administration.Close(ctx) })
	require.NoError(t, administration.Exec(ctx, "CREATE DATABASE "+name).Close())
	t.Cleanup(func() { require.NoError(t, administration.Exec(ctx, "DROP DATABASE "+name).Close()) })

	config = config.Copy()
	config.Database, config.RuntimeParams["timezone"], config.RuntimeParams["datestyle"] = name, "UTC", "ISO, MDY"
	connection, err := pgconn.ConnectConfig(ctx, config)
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close(ctx) })
	return connection
}
