package sqlite

import (
	"errors"
	"testing"

	"github.com/prometheus/procfs"

	"quorate/internal/harness/require"
	"quorate/internal/query"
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

// Strict overcommit counts every writable private mapping, as the data size of a process does.
func TestUnusedMemoryIsNotCommitted(t *testing.T) {
	measureDataBytes := func() uint64 {
		process, err := procfs.Self()
		require.NoError(t, err)
		status, err := process.NewStatus()
		require.NoError(t, err)
		return status.VmData
	}
	const maxMemoryBytes = 1 << 30
	initialBytes := measureDataBytes()
	conn, err := Open(Config{Host: testHost{}, Database: NewTemporaryFile(t.TempDir()), MaxMemoryBytes: maxMemoryBytes})
	require.NoError(t, err)
	defer conn.Close()
	if actual := measureDataBytes(); actual > initialBytes+maxMemoryBytes/8 {
		t.Fatalf("an idle connection raised the writable memory from %d to %d bytes", initialBytes, actual)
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

func TestLookasideServesRunningStatements(t *testing.T) {
	const statusLookasideFull = 6
	conn, _ := openTestConn(t)
	_, err := conn.QueryInteger("SELECT count(name) FROM sqlite_schema")
	require.NoError(t, err)
	conn.module.Xsqlite3_db_status(conn.handle, statusLookasideFull, conn.scratch, conn.scratch+4, 0)
	if missCount := conn.memory.readInt32(conn.scratch + 4); missCount != 0 {
		t.Fatalf("%d allocations found no free lookaside slot, expected 0", missCount)
	}
}
