package sqltest

import (
	"fmt"
	"testing"
	"time"

	"quorate/internal/harness/require"
	"quorate/internal/query"
	"quorate/internal/service"
)

func TestStatisticsOfPostgresTablesFollowTheirSize(t *testing.T) {
	node := newTestNode(t, "CREATE TABLE plain (a); INSERT INTO plain VALUES (1)")
	node.Jobs.StatisticsInterval = time.Millisecond
	node.restartWriter()
	readSchemaVersion := func() uint64 { // The catalog is refreshed only after a query can see the statistics.
		version, err := node.Database.AcquireLatest()
		require.NoError(t, err)
		defer version.Release()
		_, state, err := node.Database.OpenLivePages(version)
		require.NoError(t, err)
		return state.SchemaVersion()
	}
	waitForStatistics := func(columns, expected string) {
		t.Helper()
		require.WaitUntil(t, time.Minute, columns+" is "+expected, func() bool { return node.querySQL("SELECT "+columns+" FROM sqlite_stat1") == expected })
		version := readSchemaVersion()
		time.Sleep(30 * node.Jobs.StatisticsInterval)
		requireEqual(t, readSchemaVersion(), version) // The table is not analyzed again.
	}
	description, err := node.Describe(t.Context(), &query.Statement{SQL: "SELECT 1"})
	require.NoError(t, err)
	open := node.beginWithOptions(service.TransactionOptions{SchemaVersion: description.SchemaVersion})
	open.runSQL("INSERT INTO plain VALUES (2)")

	d := node.CreateDatabase("shop", "CREATE TABLE parcel (id int, zone int, UNIQUE (zone, id))", "CREATE TABLE simple AS SELECT 1 AS id", "INSERT INTO parcel VALUES (1, 1)")
	waitForStatistics("stat", "1000 1 1") // It is the minimum, and only parcel has statistics.
	require.NoError(t, open.commitToNode())
	d.MustRun("INSERT INTO parcel SELECT n, n % 10 FROM generate_series(2, 8000) n")
	waitForStatistics("CAST(stat AS INTEGER) BETWEEN 6000 AND 10000", "1")
	d.MustRun("CREATE INDEX ON parcel (zone)")
	waitForStatistics("count(idx)", "2")
	d.MustRun("DELETE FROM parcel")
	waitForStatistics("count(*)", "0")
	d.MustRun("ANALYZE simple")
	d.MustRun("INSERT INTO simple SELECT generate_series(2, 8000)")
	waitForStatistics("CAST(stat AS INTEGER) BETWEEN 6000 AND 10000", "1")
}

// Each round empties the statement caches of all connections.
func TestOneRoundStoresTheStatisticsOfManyTables(t *testing.T) {
	const tableCount = 40
	node := newTestNode(t, "SELECT 1")
	node.Jobs.StatisticsInterval = time.Hour
	node.restartWriter()
	var statements []string
	for index := range tableCount {
		statements = append(statements, fmt.Sprintf("CREATE TABLE t%d (a int, b int, UNIQUE (a, b))", index), fmt.Sprintf("INSERT INTO t%d VALUES (1, 1)", index))
	}
	node.CreateDatabase("shop", statements...)
	node.Jobs.StatisticsInterval = time.Millisecond
	node.restartWriter()
	require.WaitUntil(t, time.Minute, "the first round", func() bool {
		return node.querySQL("SELECT count(*) FROM sqlite_schema WHERE name = 'sqlite_stat1'") == "1"
	})
	requireEqual(t, node.querySQL("SELECT count(*), min(stat), max(stat) FROM sqlite_stat1"), fmt.Sprint(tableCount, ",1000 1 1,1000 1 1"))
}
