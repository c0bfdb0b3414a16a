package lower_test

import (
	"os"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/postgres/scan"
	"quorate/internal/query"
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
type instructionCounter struct{ count, limit int64 }

func (c *instructionCounter) ObserveSteps(count int64)            { c.count += count }
func (*instructionCounter) ObserveAllocation(int64)               {}
func (*instructionCounter) ObserveCall(string, int64, int64) bool { return true }

func (c *instructionCounter) checkLimit() *query.Error {
	if c.count > c.limit {
		return query.NewError(query.ClassLimit, "more than %d instructions", c.limit)
	}
	return nil
}

// checkInstructionCounts runs each statement of a script in a transaction that it rolls back, first without
// statistics and then with them.
func checkInstructionCounts(t *testing.T, path string, limit int64) {
	database := createDatabase(t)
	counter := &instructionCounter{limit: limit}
	connection := database.Leader.Database.NewConnection(session.ModeSpeculative, counter.checkLimit, nil)
	connection.Config.Observer = counter
	defer connection.Close()
	runStatement := func(sql string) error {
		counter.count = 0
		outcome, err := connection.Session.Run(database.NewStatement(sql), &session.Environment{}, &query.Collector{})
		if err == nil && outcome.Error != nil {
			return outcome.Error
		}
		return err
	}
	for _, phase := range []string{"without statistics", "with statistics"} {
		for _, sql := range readStatements(t, path) {
			version, err := database.Leader.Database.AcquireLatest()
			require.NoError(t, err)
			require.NoError(t, connection.Attach(version))
			require.NoError(t, runStatement("SELECT 1")) // It loads the catalog.
			if err := runStatement(sql); err != nil || counter.count > limit {
				t.Errorf("%s: %s: %d instructions, error %v, expected at most %d", phase, sql, counter.count, err, limit)
			}
			connection.Detach()
		}
		database.MustRun("ANALYZE")
	}
}

func TestJoinsAndSubqueriesWithoutIndexesTakeLinearWork(t *testing.T) {
	checkInstructionCounts(t, "testdata/linear.sql", 300*tableRowCount)
}

func TestSelectiveStatementsScanNoTable(t *testing.T) {
	checkInstructionCounts(t, "testdata/indexed.sql", 2*tableRowCount)
}
