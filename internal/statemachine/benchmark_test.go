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

	"quorate/internal/engine"
	"quorate/internal/query"
	"quorate/internal/require"
	"quorate/internal/storage"
	"quorate/internal/storage/storagetest"
	"quorate/internal/workload"
	"quorate/internal/workload/workloadtest"
)

var (
	shipmentCount       = flag.Int64("shipments", 100_000, "number of shipments in the benchmark's database")
	cacheMebibytes      = flag.Int64("cache-mib", 1024, "size of the benchmark's page cache")
	writesPerCheckpoint = flag.Int("checkpoint-writes", 16_000, "write transactions between two checkpoints")
	mixName             = flag.String("mix", "writes", "writes or uniform-writes")
	loadedDirectory     = flag.String("loaded-dir", "", "directory that keeps the loaded database between runs")
)

// freightDatabase is an engine and its store. It implements workload.Database as far as workload.Load needs.
type freightDatabase struct {
	store  *storage.Store
	engine *engine.Engine
}

func openFreightDatabase(b *testing.B, directory string) freightDatabase {
	store, err := storage.Open(directory, storage.Options{CacheBytes: *cacheMebibytes << 20, CheckpointBytesPerSecond: storagetest.Unpaced})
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
	if loaded := openFreightDatabase(b, sourceDirectory); loaded.store.LastCheckpoint().Index == 0 {
		_, err := workload.Load(b.Context(), loaded, dataset, func(int64) {})
		require.NoError(b, errors.Join(err, storagetest.CheckpointLatest(b, loaded.store)))
	}
	require.NoError(b, os.CopyFS(directory, os.DirFS(sourceDirectory)))
	smallDatabase, _ := workloadtest.Load(b, 10) // A ledger needs only the counters, which are all 0.
	ledger, err := workload.OpenLedger(b.Context(), smallDatabase, dataset)
	require.NoError(b, err)
	return openFreightDatabase(b, directory), ledger.NewSource(0, workload.Mixes[*mixName], 1)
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

// BenchmarkFreightCheckpoint applies freight writes in a learner's batches. One iteration ends with one checkpoint.
func BenchmarkFreightCheckpoint(b *testing.B) {
	database, source := loadFreightDatabase(b)
	runtime.LockOSThread()
	var applyTime, checkpointTime time.Duration
	entries := make([]engine.Entry, 2000)
	for b.Loop() {
		for range *writesPerCheckpoint / len(entries) {
			for position := range entries {
				entries[position] = drawWrite(b, source)
			}
			applyTime += storagetest.MeasureThreadTime(b, func() {
				_, err := database.engine.Apply(entries, 1, nil)
				require.NoError(b, err)
			})
		}
		checkpointTime += storagetest.MeasureThreadTime(b, func() { require.NoError(b, storagetest.CheckpointLatest(b, database.store)) })
	}
	statistics, writeCount := database.store.Statistics(), float64(b.N**writesPerCheckpoint)
	b.ReportMetric(float64(statistics.WrittenBytes)/writeCount, "disk-B/write")
	b.ReportMetric(float64(statistics.RelocatedBytes)/writeCount, "cleaning-B/write")
	b.ReportMetric(float64(statistics.FlushedPages)/writeCount, "pages/write")
	b.ReportMetric(float64(statistics.PageMisses)/writeCount, "misses/write")
	b.ReportMetric(float64(applyTime.Microseconds())/writeCount, "apply-µs/write")
	b.ReportMetric(float64(checkpointTime.Microseconds())/writeCount, "checkpoint-µs/write")
	b.ReportMetric(float64(statistics.DiskBytes>>20), "disk-MiB")
}
