package sqltest

import (
	"fmt"
	"testing"
	"time"

	"quorate/internal/harness/require"
	"quorate/internal/sql/writer"
	"quorate/internal/storage/filesystem/memoryfs"
	"quorate/internal/storage/pagestore"
	"quorate/internal/storage/pagestoretest"
)

func TestPreexecutionTakesDiskReadsOffTheWriterAndChangesNothing(t *testing.T) {
	const rowCount, writeCount = 16384, 1024
	disk := &pagestoretest.SlowDisk{FileSystem: memoryfs.New()}
	options := pagestore.Options{FileSystem: disk, CacheBytes: 32 << 20, CheckpointBytesPerSecond: pagestoretest.Unpaced}
	loader := &testNode{OpenLeader(t, pagestoretest.OpenStore(t, options), Options{})}
	loader.mustExecute(fmt.Sprintf("CREATE TABLE t AS SELECT 0 AS counter, zeroblob(3000) FROM generate_series(1, %d)", rowCount))
	require.NoError(t, pagestoretest.CheckpointLatest(t, loader.Store))

	disk.ReadLatency = time.Millisecond
	node := &testNode{OpenLeader(t, pagestoretest.OpenStore(t, options), Options{})}
	commands := make([]writer.Command, writeCount)
	for index := range commands {
		commands[index] = newCommand(newRequest(true, fmt.Sprintf("UPDATE t SET counter = counter + 1 WHERE rowid = %d", 1+index*7919%rowCount)))
	}
	node.executeConcurrently(commands)
	if readCount := node.Store.Writer().CountDeviceReads(); readCount > writeCount/2 {
		t.Fatalf("the writer waited for %d reads, expected fewer than half of %d", readCount, writeCount)
	}
	node.mustExecute("CREATE TABLE u (a)", "INSERT INTO u SELECT value FROM generate_series(1, 100000)")
	requireEqual(t, node.querySQL("SELECT sum(counter) + (SELECT count(*) FROM u) FROM t"), fmt.Sprint(writeCount+100000))
}
