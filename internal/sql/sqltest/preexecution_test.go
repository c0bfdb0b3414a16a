package sqltest

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"quorate/internal/harness/require"
	"quorate/internal/platform/memory"
	"quorate/internal/sql/database"
	"quorate/internal/sql/writer"
	"quorate/internal/storage/filesystem/memoryfs"
	"quorate/internal/storage/pagestore"
	"quorate/internal/storage/pagestoretest"
)

const coldRowCount = 16384

// openColdNode returns a node with an empty cache and a slow disk, whose table t has one row on each page.
// setupStatements run after t is loaded.
func openColdNode(t *testing.T, setupStatements ...string) *testNode {
	disk := &pagestoretest.SlowDisk{FileSystem: memoryfs.New()}
	options := pagestore.Options{FileSystem: disk, CacheBytes: 32 << 20, CheckpointBytesPerSecond: pagestoretest.Unpaced}
	loader := &testNode{OpenLeader(t, pagestoretest.OpenStore(t, options), Options{})}
	loader.mustExecute(fmt.Sprintf("CREATE TABLE t AS SELECT 0 AS counter, zeroblob(3000) FROM generate_series(1, %d)", coldRowCount))
	for _, statement := range setupStatements {
		loader.mustExecute(statement)
	}
	require.NoError(t, pagestoretest.CheckpointLatest(t, loader.Store))

	disk.ReadLatency = time.Millisecond
	return &testNode{OpenLeader(t, pagestoretest.OpenStore(t, options), Options{})}
}

func TestWarmingLeavesOneMissForEachLookup(t *testing.T) {
	const lookupCount = 32
	node := openColdNode(t)
	require.NoError(t, node.Database.WarmInteriorPages(t.Context(), coldRowCount))
	warmedCount := node.Store.Statistics().PageMisses
	if warmedCount > coldRowCount/100 {
		t.Fatalf("warming read %d pages, expected no more than 1%% of %d", warmedCount, coldRowCount)
	}
	for index := range lookupCount {
		requireEqual(t, node.querySQL(fmt.Sprint("SELECT counter FROM t WHERE rowid = ", 2+index*coldRowCount/lookupCount)), "0")
	}
	requireEqual(t, fmt.Sprint(node.Store.Statistics().PageMisses-warmedCount), fmt.Sprint(lookupCount))
}

func TestPreexecutionTakesDiskReadsOffTheWriterAndChangesNothing(t *testing.T) {
	const writeCount = 1024
	node := openColdNode(t)
	commands := make([]writer.Command, writeCount)
	for index := range commands {
		commands[index] = newCommand(newRequest(true, fmt.Sprintf("UPDATE t SET counter = counter + 1 WHERE rowid = %d", 1+index*7919%coldRowCount)))
	}
	node.executeConcurrently(commands)
	if readCount := node.Store.Writer().GetDeviceReads().Count; readCount > writeCount/2 {
		t.Fatalf("the writer waited for %d reads, expected fewer than half of %d", readCount, writeCount)
	}
	node.mustExecute("CREATE TABLE u (a)", "INSERT INTO u SELECT value FROM generate_series(1, 100000)")
	requireEqual(t, node.querySQL("SELECT sum(counter) + (SELECT count(*) FROM u) FROM t"), fmt.Sprint(writeCount+100000))
}

func TestProbesOfTriggersIndexesAndVirtualTablesChangeNothing(t *testing.T) {
	const writeCount = 256
	node := openColdNode(t, "CREATE INDEX by_counter ON t (counter)", "CREATE VIRTUAL TABLE words USING fts5 (word)",
		"CREATE TABLE history (id INTEGER PRIMARY KEY, content)",
		fmt.Sprintf("INSERT INTO history SELECT value, zeroblob(9000) FROM generate_series(1, %d)", 2*writeCount),
		"CREATE TRIGGER add_word AFTER UPDATE ON t BEGIN INSERT INTO words VALUES ('row ' || new.rowid); END")
	for round := range 2 { // The first round starts the probes.
		commands := make([]writer.Command, writeCount)
		for index := range commands {
			id := 1 + round*writeCount + index
			commands[index] = newCommand(newRequest(index%2 == 0,
				fmt.Sprint("UPDATE t SET counter = counter + 1 WHERE rowid = ", 1+id*7919%coldRowCount), fmt.Sprint("DELETE FROM history WHERE id = ", id)))
		}
		node.executeConcurrently(commands)
	}
	requireEqual(t, node.querySQL("SELECT sum(counter) + (SELECT count(*) FROM words('row')) + (SELECT count(*) FROM history) FROM t"), fmt.Sprint(4*writeCount))
}

func TestQueriesThatWaitForTheDiskDoNotExhaustTheMemory(t *testing.T) {
	const queryCount = 256
	cold := openColdNode(t)
	cold.Close()
	node := &testNode{OpenLeader(t, cold.Store, Options{Database: database.Options{SessionMemory: memory.NewBudget(16 << 20)}})}
	var queries sync.WaitGroup
	for index := range queryCount {
		queries.Go(func() {
			if actual := node.querySQL(fmt.Sprintf("SELECT sum(counter) FROM t WHERE rowid IN (SELECT %d + 1024 * value FROM generate_series(0, 15))", 1+4*index)); actual != "0" {
				t.Errorf("query %d returned %q, expected 0", index, actual)
			}
		})
	}
	queries.Wait()
}
