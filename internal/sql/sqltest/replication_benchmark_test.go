package sqltest

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"quorate/internal/harness/require"
	"quorate/internal/harness/workload"
	"quorate/internal/harness/workload/workloadtest"
	"quorate/internal/platform/timeutil"
	"quorate/internal/query"
	"quorate/internal/sql/writer"
	"quorate/internal/storage/changeset"
	"quorate/internal/storage/filesystem"
	"quorate/internal/storage/pagestore"
	"quorate/internal/storage/pagestoretest"
)

var (
	clientCount         = flag.Int("clients", 128, "concurrent writers")
	cacheMebibytes      = flag.Int64("cache-mib", 1024, "size of the benchmark's page cache")
	writesPerCheckpoint = flag.Int("checkpoint-writes", 16_000, "write transactions between two checkpoints")
	mixName             = flag.String("mix", "writes", "writes or uniform-writes")
	readLatency         = flag.Duration("read-latency", 0, "delay of each segment read after loading, which stands for a disk without a cache")
	loadedDirectory     = flag.String("loaded-dir", "", "directory that keeps the loaded database between runs")
	schema              workload.Schema
)

func init() { flag.TextVar(&schema, "schema", workload.SchemaFreight, "freight or application") }

// freightDatabase implements workload.Database as far as workload.Load needs.
type freightDatabase struct{ node *testNode }

func openBenchmarkStore(b *testing.B, directory string, latency time.Duration) *pagestore.Store {
	store, err := pagestore.Open(directory, pagestore.Options{
		CacheBytes: *cacheMebibytes << 20, CheckpointBytesPerSecond: pagestoretest.Unpaced, FileSystem: &pagestoretest.SlowDisk{FileSystem: filesystem.OS{}, ReadLatency: latency},
	})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, store.Close()) })
	return store
}

func (freightDatabase) Dialect() workload.Dialect { return workload.DialectSQLite }

// Query answers the only query of workload.Load on an empty database: the number of marker tables.
func (freightDatabase) Query(context.Context, string) ([]workload.Row, error) {
	return []workload.Row{{[]byte("0")}}, nil
}

func (d freightDatabase) Execute(_ context.Context, sql string) error {
	d.node.mustExecute(sql)
	return nil
}

func loadFreightDatabase(b *testing.B) (leader *testNode, follower *pagestore.Store, source *workload.Source) {
	dataset := workload.Dataset{ShipmentCount: *shipmentCount, Seed: 1, Schema: schema}
	sourceDirectory := cmp.Or(*loadedDirectory, b.TempDir())
	if store := openBenchmarkStore(b, sourceDirectory, 0); store.LastCheckpoint().Index == 0 {
		_, err := workload.Load(b.Context(), freightDatabase{&testNode{OpenLeader(b, store, Options{})}}, dataset, func(int64) {})
		require.NoError(b, errors.Join(err, pagestoretest.CheckpointLatest(b, store)))
	}
	openCopy := func() *pagestore.Store {
		directory := b.TempDir()
		require.NoError(b, os.CopyFS(directory, os.DirFS(sourceDirectory)))
		return openBenchmarkStore(b, directory, *readLatency)
	}
	smallDatabase, _ := workloadtest.LoadSchema(b, dataset.Schema, 10) // A ledger needs only the counters, which are all 0.
	ledger, err := workload.OpenLedger(b.Context(), smallDatabase, dataset)
	require.NoError(b, err)
	return &testNode{OpenLeader(b, openCopy(), Options{})}, openCopy(), ledger.NewSource(0, workload.Mixes[*mixName], 1)
}

func drawWrite(source *workload.Source) writer.Command {
	operation := source.IssueOperation(source.DrawKind())
	variant := workload.Variant{Schema: schema, Dialect: workload.DialectSQLite}
	request := query.Request{Atomic: true, IdempotencyKey: string(operation.AppendIdempotencyKey(nil))}
	for _, statement := range variant.GetStatements(operation.Kind) {
		values := make([]query.Value, len(statement.Parameters))
		for position, parameter := range statement.Parameters {
			text := string(operation.AppendParameter(nil, parameter))
			values[position] = query.NewText(text)
			if integer, err := strconv.ParseInt(text, 10, 64); err == nil {
				values[position] = query.NewInteger(integer)
			}
		}
		request.Statements = append(request.Statements, query.Statement{SQL: statement.SQL, Parameters: values})
	}
	return writer.NewCommand(&request, time.Now())
}

// stopwatch sums the elapsed time and the process's CPU time of one kind of operation.
type stopwatch struct{ elapsedTime, cpuTime time.Duration }

func (s *stopwatch) measureOperation(operation func()) {
	startTime, initialCPUTime := time.Now(), timeutil.GetProcessCPUTime()
	operation()
	s.cpuTime += timeutil.GetProcessCPUTime() - initialCPUTime
	s.elapsedTime += time.Since(startTime)
}

func (s *stopwatch) reportMetrics(b *testing.B, name string, writeCount float64) {
	b.ReportMetric(float64(s.cpuTime.Microseconds())/writeCount, name+"-cpu-µs/write")
	b.ReportMetric(float64(s.elapsedTime.Microseconds())/writeCount, name+"-µs/write")
}

func (n *testNode) executeConcurrently(commands []writer.Command) {
	var clients errgroup.Group
	for share := range slices.Chunk(commands, len(commands) / *clientCount) {
		clients.Go(func() (err error) {
			for index := 0; index < len(share) && err == nil; index++ {
				_, err = n.Jobs.Execute(context.Background(), &share[index])
			}
			return err
		})
	}
	require.NoError(n.t, clients.Wait())
}

// BenchmarkReplication executes writes on a leader and replays them as a learner does. One iteration
// ends with one checkpoint.
func BenchmarkReplication(b *testing.B) {
	const writesPerReplayBatch = 2000
	leader, follower, source := loadFreightDatabase(b)
	applier, commands, logBytes := changeset.NewApplier(follower), make([]writer.Command, *writesPerCheckpoint), 0
	var leaderTime, followerTime, checkpointTime stopwatch
	countInsertedRows := fmt.Sprintf("SELECT (SELECT max(id) FROM %s) + (SELECT coalesce(max(id), 0) FROM %s)",
		schema.GetTableName("shipment_events"), schema.GetTableName("invoices"))
	initialRowCount := leader.querySQL(countInsertedRows)
	for b.Loop() {
		for position := range commands {
			commands[position] = drawWrite(source)
		}
		leader.Entries = nil
		leaderTime.measureOperation(func() { leader.executeConcurrently(commands) })
		for entries := range slices.Chunk(leader.Entries, 1+len(leader.Entries)*writesPerReplayBatch/len(commands)) {
			followerTime.measureOperation(func() { applyEntries(b, applier, follower, entries) })
		}
		logBytes += len(slices.Concat(leader.Entries...))
		checkpointTime.measureOperation(func() { require.NoError(b, pagestoretest.CheckpointLatest(b, follower)) })
		require.NoError(b, pagestoretest.CheckpointLatest(b, leader.Store))
	}
	statistics, writeCount := follower.Statistics(), float64(b.N*len(commands))
	requireEqual(b, leader.querySQL(countInsertedRows+"- "+initialRowCount), strconv.Itoa(b.N*len(commands)))
	b.ReportMetric(float64(logBytes)/writeCount, "entry-B/write")
	b.ReportMetric(float64(statistics.WrittenBytes)/writeCount, "disk-B/write")
	b.ReportMetric(float64(statistics.RelocatedBytes)/writeCount, "cleaning-B/write")
	b.ReportMetric(float64(statistics.FlushedPages)/writeCount, "pages/write")
	b.ReportMetric(float64(statistics.PageMisses)/writeCount, "misses/write")
	leaderTime.reportMetrics(b, "leader", writeCount)
	followerTime.reportMetrics(b, "follower", writeCount)
	checkpointTime.reportMetrics(b, "checkpoint", writeCount)
	b.ReportMetric(float64(statistics.DiskBytes>>20), "disk-MiB")
	reportExportCost(b, follower)
}

// reportExportCost reports what a snapshot of store costs its source.
func reportExportCost(b *testing.B, store *pagestore.Store) {
	export, pageCount, byteCount := store.OpenExport(), 0, 0
	defer export.Close()
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	threadTime := pagestoretest.MeasureThreadTime(b, func() {
		for group := range export.Description().PageCounts.Groups() {
			require.NoError(b, export.ReadGroup(group, make([]pagestore.Hash, group.PageCount), func(page pagestore.StoredPage) {
				pageCount, byteCount = pageCount+1, byteCount+len(page.Record)
			}))
		}
	})
	b.ReportMetric(float64(threadTime.Microseconds())/float64(pageCount), "export-cpu-µs/page")
	b.ReportMetric(float64(byteCount>>20), "export-MiB")
}
