package statemachine

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"os"
	"runtime"
	"strconv"
	"testing"
	"time"

	"quorate/internal/harness/require"
	"quorate/internal/harness/workload"
	"quorate/internal/harness/workload/workloadtest"
	"quorate/internal/sql/engine"
	"quorate/internal/sql/query"
	"quorate/internal/storage/pagestore"
	"quorate/internal/storage/pagestoretest"
)

var (
	shipmentCount       = flag.Int64("shipments", 100_000, "number of shipments in the benchmark's database")
	cacheMebibytes      = flag.Int64("cache-mib", 1024, "size of the benchmark's page cache")
	writesPerCheckpoint = flag.Int("checkpoint-writes", 16_000, "write transactions between two checkpoints")
	mixName             = flag.String("mix", "writes", "writes or uniform-writes")
	readLatency         = flag.Duration("read-latency", 0, "delay of each segment read after loading, which stands for a disk without a cache")
	loadedDirectory     = flag.String("loaded-dir", "", "directory that keeps the loaded database between runs")
)

// freightDatabase is an engine and its store. It implements workload.Database as far as workload.Load needs.
type freightDatabase struct {
	store  *pagestore.Store
	engine *engine.Engine
}

func openFreightDatabase(b *testing.B, directory string, latency time.Duration) freightDatabase {
	store, err := pagestore.Open(directory, pagestore.Options{
		CacheBytes: *cacheMebibytes << 20, CheckpointBytesPerSecond: pagestoretest.Unpaced, FileSystem: pagestoretest.SlowDisk{ReadLatency: latency},
	})
	require.NoError(b, err)
	opened, err := engine.Open(store, engine.Options{TemporaryDirectory: b.TempDir()})
	require.NoError(b, err)
	b.Cleanup(func() { opened.Close(); require.NoError(b, store.Close()) })
	return freightDatabase{store, opened}
}

func (freightDatabase) Dialect() workload.Dialect { return workload.DialectSQLite }

// Query answers the only query of workload.Load on an empty database: the number of marker tables.
func (freightDatabase) Query(context.Context, string) ([]workload.Row, error) {
	return []workload.Row{{[]byte("0")}}, nil
}

func (d freightDatabase) Execute(_ context.Context, sql string) error {
	command, err := engine.EncodeRequest(&query.Request{Statements: []query.Statement{{SQL: sql}}}, time.Now())
	_, applyErr := d.engine.Apply([]engine.Entry{{Command: command}}, 1, nil)
	return errors.Join(err, applyErr)
}

func loadFreightDatabase(b *testing.B) (freightDatabase, *workload.Source) {
	dataset := workload.Dataset{ShipmentCount: *shipmentCount, Seed: 1}
	sourceDirectory, directory := cmp.Or(*loadedDirectory, b.TempDir()), b.TempDir()
	if loaded := openFreightDatabase(b, sourceDirectory, 0); loaded.store.LastCheckpoint().Index == 0 {
		_, err := workload.Load(b.Context(), loaded, dataset, func(int64) {})
		require.NoError(b, errors.Join(err, pagestoretest.CheckpointLatest(b, loaded.store)))
	}
	require.NoError(b, os.CopyFS(directory, os.DirFS(sourceDirectory)))
	smallDatabase, _ := workloadtest.Load(b, 10) // A ledger needs only the counters, which are all 0.
	ledger, err := workload.OpenLedger(b.Context(), smallDatabase, dataset)
	require.NoError(b, err)
	return openFreightDatabase(b, directory, *readLatency), ledger.NewSource(0, workload.Mixes[*mixName], 1)
}

func drawWrite(b *testing.B, source *workload.Source) engine.Entry {
	operation := source.IssueOperation(source.DrawKind())
	request := query.Request{Atomic: true, IdempotencyKey: string(operation.AppendIdempotencyKey(nil))}
	for _, statement := range operation.Kind.GetStatements(workload.DialectSQLite) {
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
	command, err := engine.EncodeRequest(&request, time.Now())
	require.NoError(b, err)
	return engine.Entry{Command: command, DiscardResults: true}
}

// stopwatch sums the elapsed time and the thread's CPU time of one kind of operation.
type stopwatch struct{ elapsedTime, threadTime time.Duration }

func (s *stopwatch) measureOperation(b *testing.B, operation func() error) {
	startTime := time.Now()
	s.threadTime += pagestoretest.MeasureThreadTime(b, func() { require.NoError(b, operation()) })
	s.elapsedTime += time.Since(startTime)
}

func (s *stopwatch) reportMetrics(b *testing.B, name string, writeCount float64) {
	b.ReportMetric(float64(s.threadTime.Microseconds())/writeCount, name+"-cpu-µs/write")
	b.ReportMetric(float64(s.elapsedTime.Microseconds())/writeCount, name+"-µs/write")
}

// BenchmarkFreightCheckpoint applies freight writes in a learner's batches. One iteration ends with one checkpoint.
func BenchmarkFreightCheckpoint(b *testing.B) {
	database, source := loadFreightDatabase(b)
	runtime.LockOSThread()
	var applyTime, checkpointTime stopwatch
	entries := make([]engine.Entry, 2000)
	for b.Loop() {
		for range *writesPerCheckpoint / len(entries) {
			for position := range entries {
				entries[position] = drawWrite(b, source)
			}
			applyTime.measureOperation(b, func() error {
				_, err := database.engine.Apply(entries, 1, nil)
				return err
			})
		}
		checkpointTime.measureOperation(b, func() error { return pagestoretest.CheckpointLatest(b, database.store) })
	}
	statistics, writeCount := database.store.Statistics(), float64(b.N**writesPerCheckpoint)
	b.ReportMetric(float64(statistics.WrittenBytes)/writeCount, "disk-B/write")
	b.ReportMetric(float64(statistics.RelocatedBytes)/writeCount, "cleaning-B/write")
	b.ReportMetric(float64(statistics.FlushedPages)/writeCount, "pages/write")
	b.ReportMetric(float64(statistics.PageMisses)/writeCount, "misses/write")
	applyTime.reportMetrics(b, "apply", writeCount)
	checkpointTime.reportMetrics(b, "checkpoint", writeCount)
	b.ReportMetric(float64(statistics.DiskBytes>>20), "disk-MiB")
	reportExportCost(b, database.store)
}

// reportExportCost reports what a snapshot of store costs its source.
func reportExportCost(b *testing.B, store *pagestore.Store) {
	export, pageCount, byteCount := store.OpenExport(), 0, 0
	defer export.Close()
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
