package sqltest

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/query"
	"quorate/internal/storage/pagestore"
	"quorate/internal/storage/pagestoretest"
)

func TestReaderWithCachedPagesSeesWhatTheWriterSees(t *testing.T) {
	const seed = 1
	const summarySQL = `SELECT count(*), sum(id * counter), sum(length(body)), (SELECT count(*) FROM documents('word')),
		(SELECT sum(length(content)) FROM large) FROM t`
	node := openTestNodeWithCache(t, 8<<20, Options{ReaderCount: 1})
	node.mustExecute(`CREATE TABLE t (id INTEGER PRIMARY KEY, counter, body); CREATE TABLE large (content);
		CREATE VIRTUAL TABLE documents USING fts5(body)`)
	random := rand.New(rand.NewPCG(seed, 0))
	formats := []string{
		"REPLACE INTO t SELECT value, 1, zeroblob(300) FROM generate_series(%[1]d, %[1]d + 200)",
		"UPDATE t SET counter = counter + 1 WHERE id BETWEEN %[1]d AND %[1]d + 300",
		"DELETE FROM t WHERE id BETWEEN %[1]d AND %[1]d + 50",
		"INSERT INTO documents VALUES ('word %d')",
	}
	for round := range 200 {
		for range 1 + random.IntN(3) {
			node.mustExecute(fmt.Sprintf(formats[random.IntN(len(formats))], random.IntN(1000)))
		}
		switch round % 100 {
		case 30, 60: // The reader misses more versions than the store remembers.
			node.mustExecute("UPDATE t SET counter = counter + 1")
			for range 1100 {
				node.executeBatch()
			}
		case 90: // The transaction exceeds the store's cache.
			node.mustExecute("UPDATE t SET counter = counter + 1", "INSERT INTO large VALUES (zeroblob(10000000))")
		}
		if round%2 == 0 { // The reader passes through a version without reading a page.
			requireEqual(t, node.querySQL("SELECT 1"), "1")
			node.executeBatch()
		}
		requireEqual(t, node.querySQL(summarySQL), node.executeAtomic(summarySQL))
	}
}

func TestReaderDoesNotReadUnchangedPagesAgain(t *testing.T) {
	node := openTestNodeWithCache(t, pagestore.MinCacheBytes, Options{ReaderCount: 1})
	node.mustExecute("CREATE TABLE t AS SELECT zeroblob(3000) FROM generate_series(1, 110)", "CREATE TABLE other (a)")
	require.NoError(t, pagestoretest.CheckpointLatest(t, node.Store))
	countMisses := func() int64 {
		initialCount := node.Store.Statistics().PageMisses
		require.NoError(t, node.Query(t.Context(), newRequest(false, "SELECT count(*) FROM t"), &query.Recorder{}))
		return node.Store.Statistics().PageMisses - initialCount
	}
	uncachedCount := countMisses()
	node.mustExecute("INSERT INTO other VALUES (1)")
	if actual := countMisses(); actual >= uncachedCount/4 {
		t.Fatalf("%d page misses after an unrelated write, expected less than a quarter of %d", actual, uncachedCount)
	}
}
