package lower_test

import (
	"fmt"
	"os"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/postgres/scan"
	"quorate/internal/query"
	"quorate/internal/sql/database"
	"quorate/internal/sql/session"
	"quorate/internal/sql/sqltest"
	"quorate/internal/storage/pagestore"
	"quorate/internal/storage/pagestoretest"
)

// tableRowCount is the size of each table of testdata/schema.sql. A scan takes at least three instructions for a row.
const tableRowCount = 2000

func readStatements(t testing.TB, path string) (statements []string) {
	script, err := os.ReadFile(path)
	require.NoError(t, err)
	for sql, rest, _ := scan.CutStatement(string(script)); sql != ""; sql, rest, _ = scan.CutStatement(rest) {
		statements = append(statements, sql)
	}
	return statements
}

func createDatabase(t testing.TB) sqltest.PostgresDatabase {
	leader := sqltest.OpenLeader(t, pagestoretest.OpenStore(t, pagestore.Options{}), sqltest.Options{})
	return leader.CreateDatabase("work", readStatements(t, "testdata/schema.sql")...)
}

// instructionCounter counts the instructions of SQLite's virtual machine, in multiples of 1,024.
type instructionCounter struct {
	count, limit int64
	// checkCount counts the calls of checkLimit.
	checkCount int
}

func (c *instructionCounter) ObserveSteps(count int64)            { c.count += count }
func (*instructionCounter) ObserveAllocation(int64)               {}
func (*instructionCounter) ObserveCall(string, int64, int64) bool { return true }

func (c *instructionCounter) checkLimit() *query.Error {
	if c.checkCount++; c.count > c.limit {
		return query.NewError(query.ClassLimit, "more than %d instructions", c.limit)
	}
	return nil
}

// countingConnection runs statements on the tables of testdata/schema.sql.
type countingConnection struct {
	database   sqltest.PostgresDatabase
	connection *database.Connection
	counter    *instructionCounter
}

func openCountingConnection(t *testing.T, instructionLimit int64) countingConnection {
	c := countingConnection{database: createDatabase(t), counter: &instructionCounter{limit: instructionLimit}}
	c.connection = c.database.Leader.Database.NewConnection(session.ModeSpeculative, c.counter.checkLimit, nil)
	c.connection.Config.Observer = c.counter
	t.Cleanup(func() { c.connection.Close() })
	return c
}

// runWithinLimit runs sql in a transaction that it rolls back. It returns an error if sql fails or exceeds the limit.
func (c countingConnection) runWithinLimit(t *testing.T, sql string) error {
	runStatement := func(sql string) error {
		c.counter.count, c.counter.checkCount = 0, 0
		outcome, err := c.connection.Session.Run(c.database.NewStatement(sql), &session.Environment{}, &query.Collector{})
		if err == nil && outcome.Error != nil {
			return outcome.Error
		}
		return err
	}
	version, err := c.database.Leader.Database.AcquireLatest()
	require.NoError(t, err)
	require.NoError(t, c.connection.Attach(version))
	defer c.connection.Detach()
	require.NoError(t, runStatement("SELECT 1")) // It loads the catalog.
	if err := runStatement(sql); err != nil || c.counter.count <= c.counter.limit {
		return err
	}
	return fmt.Errorf("%d instructions, expected at most %d", c.counter.count, c.counter.limit)
}

// checkInstructionCounts runs each statement of a script, first without statistics and then with them.
func checkInstructionCounts(t *testing.T, path string, limit int64) {
	connection := openCountingConnection(t, limit)
	for _, phase := range []string{"without statistics", "with statistics"} {
		for _, sql := range readStatements(t, path) {
			if err := connection.runWithinLimit(t, sql); err != nil {
				t.Errorf("%s: %s: %v", phase, sql, err)
			}
		}
		connection.database.MustRun("ANALYZE")
	}
}

func TestJoinsAndSubqueriesWithoutIndexesTakeLinearWork(t *testing.T) {
	checkInstructionCounts(t, "testdata/linear.sql", 300*tableRowCount)
}

func TestSelectiveStatementsScanNoTable(t *testing.T) {
	checkInstructionCounts(t, "testdata/indexed.sql", 2*tableRowCount)
}
