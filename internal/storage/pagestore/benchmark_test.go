package pagestore_test

import (
	"encoding/binary"
	"errors"
	"flag"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"quorate/internal/harness/require"
	"quorate/internal/storage/filesystem/memoryfs"
	"quorate/internal/storage/pagestore"
	"quorate/internal/storage/pagestoretest"
)

const benchmarkPageCount = 80_000

// runWithCacheSizes runs a benchmark on files of the operating system, once with a cache that holds
// all pages and once with a cache of a tenth of them. Misses are served by the kernel's page cache.
func runWithCacheSizes(b *testing.B, run func(*testing.B, *fixture)) {
	for position, cacheBytes := range []int64{pagestore.DefaultCacheBytes, benchmarkPageCount / 10 * pagestore.PageSize} {
		b.Run([]string{"cached", "data_10x_cache"}[position], func(b *testing.B) {
			options := pagestore.Options{CacheBytes: cacheBytes, CheckpointBytesPerSecond: pagestoretest.Unpaced}
			f := &fixture{t: b, Store: pagestoretest.OpenStore(b, options)}
			f.checkpointPages(0, benchmarkPageCount)
			b.ReportAllocs()
			b.ResetTimer()
			run(b, f)
		})
	}
}

func readPagesInParallel(b *testing.B, store *pagestore.Store, pageCount uint32) {
	b.RunParallel(func(iterations *testing.PB) {
		version, page := store.Acquire(), make([]byte, pagestore.PageSize)
		for iterations.Next() {
			if version.Sequence() != store.Sequence() {
				version.Release()
				version = store.Acquire()
			}
			if err := version.ReadPage(0, rand.Uint32N(pageCount), page); err != nil {
				b.Error(err)
			}
		}
		version.Release()
	})
}

// commitTransaction reads and rewrites three random pages.
func commitTransaction(writer *pagestore.Writer, pageCount uint32, page []byte) error {
	for range 3 {
		number := rand.Uint32N(pageCount)
		if err := writer.ReadPage(0, number, page); err != nil {
			return err
		}
		page[0]++
		if err := writer.WritePage(0, number, page); err != nil {
			return err
		}
	}
	return writer.Commit(1, nil)
}

func BenchmarkReadUniformPages(b *testing.B) {
	runWithCacheSizes(b, func(b *testing.B, f *fixture) { readPagesInParallel(b, f.Store, benchmarkPageCount) })
}

// BenchmarkReadHotPagesBesideWriter reads 8 pages that a writer rewrites up to 5,000 times a second.
func BenchmarkReadHotPagesBesideWriter(b *testing.B) {
	const pageCount = 8
	f := &fixture{t: b, Store: pagestoretest.OpenStore(b, pagestore.Options{})}
	f.commitPages(0, pageCount)
	var isDone atomic.Bool
	var writer sync.WaitGroup
	writer.Go(func() {
		for page := make([]byte, pagestore.PageSize); !isDone.Load(); time.Sleep(time.Millisecond) {
			for range 5 {
				if err := commitTransaction(f.Writer(), pageCount, page); err != nil {
					b.Error(err)
				}
			}
		}
	})
	b.ResetTimer()
	readPagesInParallel(b, f.Store, pageCount)
	isDone.Store(true)
	writer.Wait()
}

// BenchmarkCommitThreePages runs no checkpoints, so with the small cache the writer does every flush.
func BenchmarkCommitThreePages(b *testing.B) {
	runWithCacheSizes(b, func(b *testing.B, f *fixture) {
		page := make([]byte, pagestore.PageSize)
		for b.Loop() {
			require.NoError(b, commitTransaction(f.Writer(), benchmarkPageCount, page))
		}
	})
}

// BenchmarkWriteToUntouchedCache measures the writer's CPU time, including the page faults of the
// cache's first use, at up to 20,000 pages a second.
func BenchmarkWriteToUntouchedCache(b *testing.B) {
	runtime.LockOSThread()
	page, writerTime := pagestoretest.MakePage(1), time.Duration(0)
	for b.Loop() {
		for writer := pagestoretest.OpenStore(b,
			pagestore.Options{}).Writer(); writer.PageCount(0) < benchmarkPageCount; time.Sleep(time.Millisecond) {
			writerTime += pagestoretest.MeasureThreadTime(b, func() {
				for range 20 {
					require.NoError(b, writer.WritePage(0, writer.PageCount(0), page))
				}
			})
		}
	}
	b.ReportMetric(float64(writerTime)/float64(b.N*benchmarkPageCount), "writer-ns/page")
}

var tablePageCount = flag.Uint("table-pages", 500_000, "number of pages in BenchmarkLargeTable; 12,200,000 are 50 GB")

// BenchmarkLargeTable measures the costs that depend on the number of pages. Its pages are almost
// empty, so that nearly all bytes of a checkpoint are table nodes.
func BenchmarkLargeTable(b *testing.B) {
	const changedPageCount = 16_000
	directory, page := b.TempDir(), make([]byte, pagestore.PageSize)
	options := pagestore.Options{CacheBytes: 256 << 20, CheckpointBytesPerSecond: pagestoretest.Unpaced}
	store, err := pagestore.Open(directory, options)
	require.NoError(b, err)
	checkpointPages := func(pageCount uint, getNumber func(position uint) uint) {
		for position := range pageCount {
			binary.LittleEndian.PutUint64(page, rand.Uint64())
			require.NoError(b, store.Writer().WritePage(0, uint32(getNumber(position)), page))
		}
		require.NoError(b, errors.Join(store.Writer().Commit(1, nil), pagestoretest.CheckpointLatest(b, store)))
	}
	checkpointPages(*tablePageCount, func(position uint) uint { return position })
	require.NoError(b, store.Close())
	startTime := time.Now()
	store, err = pagestore.Open(directory, options)
	require.NoError(b, err)
	openDuration := time.Since(startTime)
	for b.Loop() {
		checkpointPages(changedPageCount, func(uint) uint { return rand.UintN(*tablePageCount) })
	}
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(store.Statistics().WrittenBytes)/float64(b.N*changedPageCount), "disk-B/page")
	b.ReportMetric(openDuration.Seconds()*1000, "open-ms")
	b.ReportMetric(float64(memory.HeapAlloc)/(1<<20), "heap-MiB")
	require.NoError(b, store.Close())
}

// BenchmarkCheckpointInLargeCache measures the part of a checkpoint that does not depend on its pages.
func BenchmarkCheckpointInLargeCache(b *testing.B) {
	const cachedPageCount = 500_000
	store := pagestoretest.OpenStore(b, pagestore.Options{FileSystem: memoryfs.New(), CacheBytes: 4 << 30, CheckpointBytesPerSecond: pagestoretest.Unpaced})
	page := make([]byte, pagestore.PageSize)
	checkpointPages := func(pageCount uint32) {
		for number := range pageCount {
			require.NoError(b, store.Writer().WritePage(0, number, page))
		}
		require.NoError(b, errors.Join(store.Writer().Commit(1, nil), pagestoretest.CheckpointLatest(b, store)))
	}
	checkpointPages(cachedPageCount)
	for b.Loop() {
		checkpointPages(1)
	}
}
