package report_test

import (
	"context"
	"errors"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/platform/memory"
	"quorate/internal/postgres/settings"
	"quorate/internal/query"
	"quorate/internal/sql/database"
	"quorate/internal/sql/sqlstate"
	"quorate/internal/sql/sqltest"
	"quorate/internal/sql/writer"
	"quorate/internal/storage/pagestore"
	"quorate/internal/storage/pagestoretest"
)

func readStatements(t *testing.T, name string) []string {
	content, err := os.ReadFile("testdata/" + name)
	require.NoError(t, err)
	return strings.Split(string(content), ";\n")
}

func openDatabase(t *testing.T, setup ...string) sqltest.PostgresDatabase {
	return sqltest.OpenLeader(t, pagestoretest.OpenStore(t, pagestore.Options{CacheBytes: 16 << 20}), sqltest.Options{
		Database: database.Options{SessionMemory: memory.NewBudget(256 << 20)},
		Writer:   writer.Options{BlockingTimeout: query.NoTimeout, LongWriteThreshold: query.NoTimeout},
	}).CreateDatabase("billing", setup...)
}

func selectExecutor(d sqltest.PostgresDatabase, mode string) sqltest.PostgresDatabase {
	d.Settings = query.NewSettings("billing", "postgres", map[string]string{settings.ReportExecutor: mode})
	return d
}

func TestBothExecutorsReturnTheSameRows(t *testing.T) {
	d := openDatabase(t, readStatements(t, "schema.sql")...)
	for _, sql := range readStatements(t, "queries.sql") {
		expected := selectExecutor(d, "never").MustRun(sql)
		for _, mode := range []string{"required", "auto"} {
			if actual := selectExecutor(d, mode).MustRun(sql); actual != expected || actual == "" {
				t.Errorf("%s\nmode %s returns\n%.600s\nexpected\n%.600s", sql, mode, actual, expected)
			}
		}
	}
}

const createNumbersSQL = "CREATE TABLE numbers AS SELECT n AS id, n % 100 AS remainder, 'row ' || n AS label FROM generate_series(1, 30000) n"

func TestCostRuleLeavesShortAndStreamingQueriesToSQLite(t *testing.T) {
	d := openDatabase(t, createNumbersSQL, "ALTER TABLE numbers ADD PRIMARY KEY (id)")
	for sql, isReport := range map[string]bool{
		"SELECT remainder, count(*) FROM numbers GROUP BY 1":                true,
		"SELECT label FROM numbers WHERE remainder + 1 = 7":                 true,
		"SELECT * FROM numbers a JOIN numbers b ON a.label = b.label":       true,
		"SELECT * FROM numbers WHERE id = 5":                                false,
		"SELECT sum(remainder) FROM numbers WHERE id BETWEEN 100 AND 900":   false,
		"SELECT * FROM numbers ORDER BY id DESC LIMIT 10":                   false,
		"SELECT * FROM numbers ORDER BY id DESC LIMIT 10 OFFSET 29000":      false,
		"SELECT * FROM numbers ORDER BY id":                                 false,
		"SELECT * FROM numbers":                                             false,
		"SELECT count(*) FROM numbers WHERE random() < 2":                   false,
		"SELECT count(*) FROM numbers GROUP BY ARRAY[remainder] ORDER BY 1": false,
		"SELECT count(*) FROM numbers WHERE ctid IS NOT NULL":               false,
	} {
		if plan := d.MustRun("EXPLAIN " + sql); strings.Contains(plan, "REPORT") != isReport {
			t.Errorf("%s has the plan\n%s\nexpected a report: %t", sql, plan, isReport)
		}
		for range 2 { // The second run knows the length of the first.
			if actual, expected := strings.Count(d.MustRun(sql), "\n"), strings.Count(selectExecutor(d, "never").MustRun(sql), "\n"); actual != expected {
				t.Errorf("%s returns %d rows, expected %d", sql, actual+1, expected+1)
			}
		}
	}
}

func TestOnePlanServesShortAndLongRuns(t *testing.T) {
	d := openDatabase(t, createNumbersSQL, "ALTER TABLE numbers ADD PRIMARY KEY (id)")
	for _, sql := range []string{"SELECT count(label) FROM numbers WHERE id + 0 > 0 AND id <= $1", "SELECT id FROM numbers WHERE remainder + 1 = 1 AND id <= $1"} {
		for _, lastID := range []int{100, 30000, 200, 300, 30000, 20000, 100} {
			parameter := strconv.Itoa(lastID)
			if actual, expected := d.MustRun(sql, parameter), selectExecutor(d, "never").MustRun(sql, parameter); actual != expected {
				t.Fatalf("%s with %d returns %.200s, expected %.200s", sql, lastID, actual, expected)
			}
		}
	}
}

func TestErrorsAreThoseOfSQLite(t *testing.T) {
	d := openDatabase(t, createNumbersSQL)
	for sql, expected := range map[string]sqlstate.Code{
		"SELECT sum(1 / (id - 29999)) FROM numbers":                                 sqlstate.DivisionByZero,
		"SELECT max(id * 71590) FROM numbers":                                       sqlstate.NumericValueOutOfRange,
		"SELECT max((id * 1.5)::numeric(5,1)) FROM numbers":                         sqlstate.NumericValueOutOfRange,
		"SELECT (SELECT id FROM numbers WHERE id + 0 > 29998)":                      sqlstate.CardinalityViolation,
		"SELECT count(*) FROM numbers WHERE id + 0 > 0 GROUP BY remainder LIMIT -1": sqlstate.InvalidRowCountInLimit,
	} {
		_, reference := selectExecutor(d, "never").Run(sql)
		for _, mode := range []string{"auto", "always"} {
			_, err := selectExecutor(d, mode).Run(sql)
			if actual, _ := errors.AsType[*query.Error](err); actual == nil || actual.Code != expected || actual.Error() != reference.Error() {
				t.Errorf("%s fails in mode %s with %v, expected %s and %v", sql, mode, err, expected, reference)
			}
		}
	}
}

// countingContext is canceled by a number of checks, and not by the time.
type countingContext struct {
	context.Context
	remainingCount atomic.Int64
}

func (c *countingContext) Err() error {
	if c.remainingCount.Add(-1) < 0 {
		return context.Canceled
	}
	return nil
}

func TestCancellationEndsAReportAndReleasesItsMemory(t *testing.T) {
	d := selectExecutor(openDatabase(t, createNumbersSQL), "required")
	d.Leader.DisableKeepers()
	d.MustRun("SELECT count(*) FROM numbers")
	usedBytes := d.Leader.Database.SessionMemory.UsedBytes()
	for _, checkCount := range []int64{3, 20, 200} {
		ctx := &countingContext{Context: t.Context()}
		ctx.remainingCount.Store(checkCount)
		var collector query.Collector
		endless := d.NewStatement("SELECT count(*) FROM numbers a, numbers b, numbers c WHERE a.id + b.id + c.id < 0")
		require.NoError(t, d.Leader.Query(ctx, &query.Request{Statements: []query.Statement{*endless}}, &collector))
		if failure := collector.Results[0].Error; failure == nil || failure.Class != query.ClassCanceled {
			t.Fatalf("the query ends with %v after %d checks, expected a cancellation", failure, checkCount)
		}
	}
	if actual := d.Leader.Database.SessionMemory.UsedBytes(); actual > usedBytes {
		t.Errorf("the budget has %d used bytes, expected at most %d", actual, usedBytes)
	}
}

// Without an early end, these would join hundreds of millions of pairs.
func TestLimitEndsItsInput(t *testing.T) {
	d := selectExecutor(openDatabase(t, createNumbersSQL, "ALTER TABLE numbers ADD PRIMARY KEY (id)"), "required")
	for sql, expected := range map[string]string{
		"SELECT count(*) FROM (SELECT a.id FROM numbers a, numbers b LIMIT 100000) limited":                                  "100000",
		"SELECT min(id), max(id) FROM (SELECT id FROM numbers WHERE remainder > 0 LIMIT 9900 OFFSET 990) limited":            "1001|10999",
		"SELECT (SELECT count(*) FROM (SELECT FROM numbers a LEFT JOIN numbers b ON true LIMIT 5) s), count(*) FROM numbers": "5|30000",
	} {
		if actual := d.MustRun(sql); actual != expected {
			t.Errorf("%s returns %s, expected %s", sql, actual, expected)
		}
	}
	const sql = "SELECT a.id, b.id FROM numbers a JOIN numbers b ON a.remainder % 2 = b.remainder % 2 WHERE a.id + 0 > 20000 ORDER BY a.id, b.id LIMIT 1"
	if actual := selectExecutor(d, "auto").MustRun(sql); actual != "20001|1" {
		t.Errorf("%s returns %s, expected 20001|1", sql, actual)
	}
}

func TestReportNeedsThePrivilegesOfItsTables(t *testing.T) {
	d := openDatabase(t, createNumbersSQL, "CREATE ROLE clerk LOGIN", "GRANT SELECT (remainder) ON numbers TO clerk")
	selectExecutor(d, "required").MustRun("SELECT max(label) FROM numbers")
	d.Settings = query.NewSettings("billing", "clerk", map[string]string{settings.ReportExecutor: "required"})
	if actual := d.MustRun("SELECT sum(remainder) FROM numbers"); actual != "1485000" {
		t.Errorf("the sum of the granted column is %s, expected 1485000", actual)
	}
	_, err := d.Run("SELECT max(label) FROM numbers")
	if actual, _ := errors.AsType[*query.Error](err); actual == nil || actual.Code != sqlstate.InsufficientPrivilege {
		t.Errorf("the query of another column ends with %v, expected SQLSTATE %s", err, sqlstate.InsufficientPrivilege)
	}
}
