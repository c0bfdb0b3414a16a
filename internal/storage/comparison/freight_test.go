// Package comparison measures the page store against SQLite's own WAL, and page compressors against
// each other, on the freight data:
//
//	go test -bench . -benchtime 1x ./internal/storage/comparison
package comparison

import (
	"context"
	"errors"
	"flag"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ncruces/go-sqlite3"
	"github.com/ncruces/go-sqlite3/vfs"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"quorate/internal/storage"
	"quorate/internal/storage/storagetest"
	"quorate/internal/workload"
)

const (
	shipmentCount      = 1_000_000
	batchSize          = 16
	checkpointInterval = 8 * time.Second
	transactionCount   = 3 * 8 * workload.RatedWriteRate
	readsPerBatch      = 32 // For each of two readers.
)

var (
	templatePath   = flag.String("template", filepath.Join(os.TempDir(), "freight-template.db"), "loaded database, created if missing")
	requireNoError = storagetest.RequireNoError
	dataset        = workload.Dataset{ShipmentCount: shipmentCount, Seed: 1}
)

// connection implements workload.Database and runs freight operations.
type connection struct {
	*sqlite3.Conn
	statements [workload.KindCount][]preparedStatement
	buffer     []byte
	queryMutex sync.Mutex
}

type preparedStatement struct {
	*sqlite3.Stmt
	parameters []workload.Parameter
}

func openConnection(b *testing.B, name string) *connection {
	opened, err := sqlite3.Open(name)
	requireNoError(b, err)
	b.Cleanup(func() { _ = opened.Close() })
	return &connection{Conn: opened}
}

func (*connection) Dialect() workload.Dialect                     { return workload.DialectSQLite }
func (c *connection) Execute(_ context.Context, sql string) error { return c.Exec(sql) }

func (c *connection) Query(_ context.Context, sql string) ([]workload.Row, error) {
	c.queryMutex.Lock()
	defer c.queryMutex.Unlock()
	statement, _, err := c.Prepare(sql)
	if err != nil {
		return nil, err
	}
	defer statement.Close()
	return collectRows(statement)
}

func collectRows(statement *sqlite3.Stmt) (rows []workload.Row, err error) {
	for statement.Step() {
		row := make(workload.Row, statement.ColumnCount())
		for column := range row {
			row[column] = slices.Clone(statement.ColumnRawText(column))
		}
		rows = append(rows, row)
	}
	return rows, statement.Reset()
}

func (c *connection) prepareStatements(b *testing.B) *connection {
	for kind := range workload.KindCount {
		for _, statement := range kind.GetStatements(workload.DialectSQLite) {
			prepared, _, err := c.Prepare(statement.SQL)
			requireNoError(b, err)
			b.Cleanup(func() { _ = prepared.Close() })
			c.statements[kind] = append(c.statements[kind], preparedStatement{prepared, statement.Parameters})
		}
	}
	return c
}

func (c *connection) runOperation(operation *workload.Operation) (rows []workload.Row, err error) {
	for _, statement := range c.statements[operation.Kind] {
		for position, parameter := range statement.parameters {
			if c.buffer = operation.AppendParameter(c.buffer[:0], parameter); parameter.IsText() {
				err = statement.BindRawText(position+1, c.buffer)
			} else {
				value, _ := strconv.ParseInt(string(c.buffer), 10, 64)
				err = statement.BindInt64(position+1, value)
			}
			if err != nil {
				return nil, err
			}
		}
		if rows, err = collectRows(statement.Stmt); err != nil {
			return nil, err
		}
	}
	return rows, nil
}

func (c *connection) writeBatch(source *workload.Source) error {
	var operations [batchSize]workload.Operation
	err := c.Exec("BEGIN IMMEDIATE")
	for position := 0; position < batchSize && err == nil; position++ {
		operations[position] = source.IssueOperation(source.DrawKind())
		_, err = c.runOperation(&operations[position])
	}
	if err = errors.Join(err, c.Exec("COMMIT")); err == nil {
		for position := range operations {
			operations[position].RecordAcknowledgement()
		}
	}
	return err
}

func (c *connection) readBatch(source *workload.Source) error {
	for range readsPerBatch {
		operation := source.IssueOperation(source.DrawKind())
		rows, err := c.runOperation(&operation)
		if err = errors.Join(err, operation.CheckAnswer(rows)); err != nil {
			return err
		}
	}
	return nil
}

// loopResult holds the thread CPU time and the duration of each step of a paced loop.
type loopResult struct {
	processorTime time.Duration
	durations     []time.Duration
}

func getThreadTime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now)
	return time.Duration(now.Nano())
}

func startLoop(group *errgroup.Group, interval time.Duration, step func() error) *loopResult {
	result, startTime := &loopResult{}, time.Now()
	group.Go(func() error {
		runtime.LockOSThread()
		for offset := interval; offset <= transactionCount/workload.RatedWriteRate*time.Second; offset += interval {
			time.Sleep(time.Until(startTime.Add(offset)))
			stepTime, threadTime := time.Now(), getThreadTime()
			if err := step(); err != nil {
				return err
			}
			result.processorTime += getThreadTime() - threadTime
			result.durations = append(result.durations, time.Since(stepTime))
		}
		slices.Sort(result.durations)
		return nil
	})
	return result
}

// getWrittenBytes returns the bytes that this process has passed to write calls, and those that it
// has made the kernel send to the disk.
func getWrittenBytes(b *testing.B) (callBytes, diskBytes float64) {
	content, err := os.ReadFile("/proc/self/io")
	requireNoError(b, err)
	fields := strings.Fields(string(content))
	callBytes, _ = strconv.ParseFloat(fields[slices.Index(fields, "wchar:")+1], 64)
	diskBytes, _ = strconv.ParseFloat(fields[slices.Index(fields, "write_bytes:")+1], 64)
	return callBytes, diskBytes
}

// runFreightLoad runs the rated writes beside two readers for 24 s and checks every answer.
func runFreightLoad(b *testing.B, writer *connection, readerName string, interval time.Duration, checkpoint func() error) {
	ledger, err := workload.OpenLedger(b.Context(), writer.prepareStatements(b), dataset)
	requireNoError(b, err)
	const batchInterval = batchSize * time.Second / workload.RatedWriteRate
	seed := uint64(time.Now().UnixNano())
	startCallBytes, startDiskBytes := getWrittenBytes(b)
	var group errgroup.Group
	var reads [2]*loopResult
	for position := range reads {
		reader, source := openConnection(b, readerName).prepareStatements(b), ledger.NewSource(1+position, workload.Mixes["reads"], seed)
		reads[position] = startLoop(&group, batchInterval, func() error { return reader.readBatch(source) })
	}
	source := ledger.NewSource(0, workload.Mixes["writes"], seed)
	b.ResetTimer()
	writes := startLoop(&group, batchInterval, func() error { return writer.writeBatch(source) })
	checkpoints := startLoop(&group, interval, checkpoint)
	requireNoError(b, group.Wait())
	b.StopTimer()
	callBytes, diskBytes := getWrittenBytes(b)
	batchCount := len(writes.durations)
	b.ReportMetric(writes.processorTime.Seconds()*1e6/transactionCount, "writer-µs/tx")
	b.ReportMetric(checkpoints.processorTime.Seconds()*1e6/transactionCount, "checkpoint-µs/tx")
	b.ReportMetric((callBytes-startCallBytes)/transactionCount, "written-B/tx")
	b.ReportMetric((diskBytes-startDiskBytes)/transactionCount, "disk-B/tx")
	b.ReportMetric(writes.durations[batchCount*99/100].Seconds()*1e3, "p99-batch-ms")
	b.ReportMetric(writes.durations[batchCount-1].Seconds()*1e3, "max-batch-ms")
	b.ReportMetric(float64(2*batchCount*readsPerBatch)/(reads[0].processorTime+reads[1].processorTime).Seconds(), "reads/cpu-s")
}

func readTemplate(b *testing.B) []byte {
	if _, err := os.Stat(*templatePath); errors.Is(err, fs.ErrNotExist) {
		loader := openConnection(b, "file:"+*templatePath+"?_pragma=journal_mode(off)&_pragma=synchronous(off)&_pragma=cache_size(-65536)")
		_, err := workload.Load(b.Context(), loader, dataset, func(int64) {})
		requireNoError(b, err)
	}
	content, err := os.ReadFile(*templatePath)
	requireNoError(b, err)
	return content
}

// BenchmarkWAL uses synchronous=NORMAL, the weakest setting with which a power failure cannot corrupt
// the database. A background connection checkpoints, passively or followed by a WAL restart.
func BenchmarkWAL(b *testing.B) {
	const passive, restart = "PRAGMA wal_checkpoint(PASSIVE);", "PRAGMA wal_checkpoint(RESTART);"
	for _, variant := range []struct {
		name, sql string
		interval  time.Duration
	}{{"passive_8s", passive, checkpointInterval}, {"restart_8s", passive + passive + restart, checkpointInterval}} {
		b.Run(variant.name, func(b *testing.B) {
			file, err := os.Create(filepath.Join(b.TempDir(), "freight.db"))
			requireNoError(b, err)
			for page := range slices.Chunk(readTemplate(b), storage.PageSize) { // Larger writes would create large folios.
				_, err = file.Write(page)
				requireNoError(b, err)
			}
			requireNoError(b, errors.Join(file.Sync(), file.Close()))
			name := "file:" + file.Name() + "?_pragma=busy_timeout(60000)&_pragma=journal_mode(wal)&_pragma=synchronous(normal)&_pragma=wal_autocheckpoint(0)"
			writer, checkpointer := openConnection(b, name+"&_pragma=cache_size(-32768)"), openConnection(b, name)
			runFreightLoad(b, writer, name, variant.interval, func() error { return checkpointer.Exec(variant.sql) })
			information, err := os.Stat(file.Name() + "-wal")
			requireNoError(b, err)
			b.ReportMetric(float64(information.Size()>>20), "WAL-MiB")
		})
	}
}

func BenchmarkPageStore(b *testing.B) {
	for _, cacheMebibytes := range []int64{1024, 40} {
		b.Run("cache_MiB="+strconv.FormatInt(cacheMebibytes, 10), func(b *testing.B) {
			store := storagetest.OpenStore(b, storage.Options{CacheBytes: cacheMebibytes << 20})
			for page := range slices.Chunk(readTemplate(b), storage.PageSize) {
				requireNoError(b, store.Writer().WritePage(0, store.Writer().PageCount(0), page))
			}
			requireNoError(b, errors.Join(store.Writer().Commit(1, nil), storagetest.CheckpointLatest(b, store)))
			vfs.Register("pages", pageVFS{store})
			writer := openConnection(b, "file:/freight?vfs=pages&_pragma=journal_mode(memory)&_pragma=temp_store(memory)&_pragma=cache_size(-32768)")
			const pollInterval = 50 * time.Millisecond
			pollCount, before := 0, store.Statistics()
			runFreightLoad(b, writer, "file:/freight?vfs=pages&mode=ro", pollInterval, func() error {
				if pollCount++; pollCount%int(checkpointInterval/pollInterval) != 0 && len(store.Pressure()) == 0 {
					return nil
				}
				return storagetest.CheckpointLatest(b, store)
			})
			b.ReportMetric(float64(store.Statistics().WriterStalls-before.WriterStalls), "spills")
		})
	}
}
