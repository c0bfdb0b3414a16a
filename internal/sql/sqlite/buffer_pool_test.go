package sqlite

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"

	"quorate/internal/harness/require"
)

// poolTestStatements split and merge b-trees, spill dirty pages, truncate the cache and open transient
// tables. Each takes a first row ID and a row count.
var poolTestStatements = []string{
	"REPLACE INTO t SELECT value, printf('%%.*c', value * %[2]d %% 900, 'x') || value FROM generate_series(%[1]d, %[1]d + %[2]d)",
	"UPDATE t SET body = body || printf('%%.*c', 5000, 'y') WHERE id BETWEEN %[1]d AND %[1]d + %[2]d / 50",
	"DELETE FROM t WHERE id BETWEEN %[1]d AND %[1]d + %[2]d / 3",
	"BEGIN; INSERT INTO t SELECT NULL, zeroblob(700) FROM generate_series(%[1]d, %[1]d + %[2]d); ROLLBACK",
	"BEGIN; DELETE FROM t WHERE id = %d; SAVEPOINT s; UPDATE t SET body = body || body WHERE id < %d; ROLLBACK TO s; COMMIT",
	"REPLACE INTO t SELECT %d, count(DISTINCT body || zeroblob(1000)) FROM t WHERE id > %d",
}

// runPoolTestStatements returns the database file after random statements.
func runPoolTestStatements(t *testing.T, seed uint64, cachePageCount int, usesBufferPool bool) []byte {
	directory := t.TempDir()
	file, journal := NewTemporaryFile(directory), NewTemporaryFile(directory)
	defer file.Reset()
	conn, err := Open(Config{
		Host: testHost{}, Database: file, Journal: journal, TemporaryDirectory: directory,
		MaxMemoryBytes: 16 << 20, UsesBufferPool: usesBufferPool,
	})
	require.NoError(t, err)
	defer conn.Close()
	require.NoError(t, conn.Execute(fmt.Sprintf(`PRAGMA cache_size=%d; PRAGMA secure_delete=ON;
		CREATE TABLE t (id INTEGER PRIMARY KEY, body); CREATE INDEX t_by_body ON t (body)`, cachePageCount)))
	random := rand.New(rand.NewPCG(seed, 0))
	for index := range 8 * len(poolTestStatements) {
		format := poolTestStatements[index%len(poolTestStatements)]
		require.NoError(t, conn.Execute(fmt.Sprintf(format, random.IntN(4000), random.IntN(2000))))
	}
	if problemCount, err := conn.QueryInteger("SELECT sum(integrity_check != 'ok') FROM pragma_integrity_check"); problemCount != 0 || err != nil {
		t.Fatalf("seed %d: the integrity check found %d problems, error %v", seed, problemCount, err)
	}
	content, err := io.ReadAll(io.NewSectionReader(file, 0, file.Size()))
	require.NoError(t, err)
	return content
}

func TestBufferPoolWritesTheSameFileAsSQLitesCache(t *testing.T) {
	require.LongRun(t)
	for seed, cachePageCount := range []int{10, probationBufferCount + 1, 300, 2000} {
		expected := runPoolTestStatements(t, uint64(seed), cachePageCount, false)
		if actual := runPoolTestStatements(t, uint64(seed), cachePageCount, true); !bytes.Equal(actual, expected) {
			t.Errorf("seed %d, cachePageCount %d: the files of %d and %d bytes differ", seed, cachePageCount, len(actual), len(expected))
		}
	}
}

func TestBufferPoolEvictsPagesOfADatabaseLargerThanMemory(t *testing.T) {
	conn, _ := openTestConn(t)
	config := conn.config
	config.UsesBufferPool = true
	pooled, err := Open(config)
	require.NoError(t, err)
	defer pooled.Close()
	require.NoError(t, pooled.Execute("CREATE TABLE t AS SELECT value, zeroblob(3000) FROM generate_series(1, 6000)"))
	const sql = "SELECT count(*) FROM t AS a JOIN t AS b ON b.rowid = a.value - 300 AND b.value = b.rowid"
	if actual, err := pooled.QueryInteger(sql); actual != 5700 || err != nil {
		t.Fatalf("row count = %d with error %v, expected 5700", actual, err)
	}
}
