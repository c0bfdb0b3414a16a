package sqlite

import (
	"errors"
	"strings"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/sql/query"
)

type testHost struct{}

func (testHost) Authorize(Action, string, string, string) Decision { return Allow }
func (testHost) GetTime() int64                                    { return 0 }
func (testHost) FillRandom([]byte)                                 {}
func (testHost) FillSeed([]byte)                                   {}
func (testHost) Poll() *query.Error                                { return nil }

// failingFile fails every read once readError is set.
type failingFile struct {
	*TemporaryFile
	readError error
}

func (f *failingFile) ReadAt(destination []byte, offset int64) (int, error) {
	if f.readError != nil {
		return 0, f.readError
	}
	return f.TemporaryFile.ReadAt(destination, offset)
}

func openTestConn(t *testing.T) (*Conn, *failingFile) {
	directory := t.TempDir()
	file := &failingFile{TemporaryFile: NewTemporaryFile(directory)}
	conn, err := Open(Config{
		Host: testHost{}, Database: file, Journal: NewTemporaryFile(directory), TemporaryDirectory: directory, MaxMemoryBytes: 16 << 20,
	})
	require.NoError(t, err)
	t.Cleanup(conn.Close)
	return conn, file
}

func TestSetCountersIsVisibleToSQL(t *testing.T) {
	conn, _ := openTestConn(t)
	conn.SetCounters(Counters{LastInsertID: 100, Changes: 20, TotalChanges: 3})
	if actual, err := conn.QueryInteger("SELECT last_insert_rowid() + changes() - total_changes()"); actual != 117 || err != nil {
		t.Fatalf("result = %d with error %v, expected 117", actual, err)
	}
}

func TestWorkIncludesBytesProcessed(t *testing.T) {
	conn, _ := openTestConn(t)
	require.NoError(t, conn.Execute("CREATE TABLE t AS SELECT zeroblob(3000) FROM generate_series(1, 400)"))
	// A literal stays in its register, so no copy is charged.
	repeatExpression := func(expression string) string {
		return "SELECT " + strings.ReplaceAll(expression, "LARGE", "'"+strings.Repeat("0", 100000)+"'") + " FROM generate_series(1, 1000)"
	}
	const repeatedBytes = 100000 * 1000
	for sql, expectedMinimum := range map[string]int64{
		"SELECT typeof(randomblob(1000000))":          1000000 / allocatedBytesPerWork,
		"SELECT abs(zeroblob(1000000))":               1000000 / argumentBytesPerWork,
		"SELECT instr(zeroblob(9000), zeroblob(999))": 9000 * 999 / searchBytePairsPerWork,
		"SELECT count(*) FROM t":                      400 * workPerPageAccess,

		repeatExpression("count(value || 'x' || LARGE)"):                        repeatedBytes / allocatedBytesPerWork,
		repeatExpression("count(iif(value, LARGE, '') = LARGE COLLATE BINARY)"): repeatedBytes / comparedBytesPerWork,
		repeatExpression("count(iif(value, LARGE, '') = LARGE COLLATE NOCASE)"): repeatedBytes / argumentBytesPerWork,
		repeatExpression("sum(LARGE)"):                                          repeatedBytes / argumentBytesPerWork,
		repeatExpression("count(max(value, 0, LARGE))"):                         repeatedBytes / argumentBytesPerWork,

		"SELECT format('%.*c', 100, 'a') REGEXP '(a?){400}b'": 100 * 800 * 800 / statePairsPerWork,

		"SELECT json_patch('{}', json_group_object(value, 1)) FROM generate_series(1, 1000)": 1000 * 500 / memberPairsPerWork,
	} {
		conn.SetLimits(NoLimits)
		if err := conn.Execute(sql); err != nil || conn.Work() < expectedMinimum {
			t.Errorf("%.80s: work = %d with error %v, expected at least %d", sql, conn.Work(), err, expectedMinimum)
		}
	}
}

func TestWorkExcludesBytesThatAreNotProcessed(t *testing.T) {
	const sql = `SELECT length(zeroblob(6e7)), typeof(zeroblob(6e7)), octet_length(zeroblob(6e7)),
		'user@example.org' REGEXP '^\w+@\w+\.(com|org)$'`
	conn, _ := openTestConn(t)
	conn.SetLimits(Limits{Work: 10_000})
	require.NoError(t, conn.Execute(sql))
}

func TestWorkLimitEndsAStatementWithoutLoops(t *testing.T) {
	const limit = 200_000
	conn, _ := openTestConn(t)
	conn.SetLimits(Limits{Work: limit})
	err := conn.Execute("SELECT CASE" + strings.Repeat(" WHEN a || a IS NULL THEN 1", 500) + " END FROM (SELECT randomblob(1000000) AS a)")
	if query.GetClass(err) != query.ClassLimit || conn.Work() > 2*limit {
		t.Fatalf("work = %d with error %v, expected an exceeded limit near %d", conn.Work(), err, limit)
	}
}

func TestMemoryLimitIsAStatementError(t *testing.T) {
	conn, _ := openTestConn(t)
	if err := conn.Execute("SELECT hex(zeroblob(10000000))"); query.GetClass(err) != query.ClassLimit || !conn.WasInterrupted() {
		t.Fatalf("error = %v, expected an exceeded limit", err)
	}
	conn.SetLimits(NoLimits)
	require.NoError(t, conn.Execute("SELECT hex(zeroblob(1000))"))
}

func TestReadErrorIsNeverAStatementError(t *testing.T) {
	conn, file := openTestConn(t)
	require.NoError(t, conn.Execute("CREATE TABLE t (a)"))
	file.readError = errors.New("injected failure")
	if err := conn.Execute("PRAGMA integrity_check"); !errors.Is(err, file.readError) || !conn.IsBroken() {
		t.Fatalf("error = %v, expected the injected failure", err)
	}
}
