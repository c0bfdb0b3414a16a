package pagestore_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"quorate/internal/harness/require"
	"quorate/internal/storage/filesystem/memoryfs"
	"quorate/internal/storage/pagestore"
	"quorate/internal/storage/pagestoretest"
)

func (f *fixture) checkpointOnPressure(ctx context.Context) (err error) {
	for err == nil {
		select {
		case <-ctx.Done():
			return nil
		case <-f.Pressure():
			err = pagestoretest.CheckpointLatest(f.t, f.Store)
		}
	}
	return err
}

func TestWriterThatOutrunsDiskIsSlowedGradually(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const cachePageCount, pagesPerCommit, writeLatency = 4096, 4, 10 * time.Millisecond
		disk := memoryfs.New()
		f := &fixture{t: t, Store: pagestoretest.OpenStore(t, pagestore.Options{FileSystem: disk, CacheBytes: cachePageCount * pagestore.PageSize})}
		disk.SetHook(func(operation memoryfs.Operation, _ string) error {
			if operation == memoryfs.OperationWrite {
				time.Sleep(writeLatency)
			}
			return nil
		})
		ctx, cancel := context.WithCancel(t.Context())
		var checkpointer errgroup.Group
		checkpointer.Go(func() error { return f.checkpointOnPressure(ctx) })
		startTime, longestDelay := time.Now(), time.Duration(0)
		for number := uint32(0); number < 4*cachePageCount; number += pagesPerCommit {
			time.Sleep(50 * time.Microsecond)
			commitTime := time.Now()
			f.commitPages(number, pagesPerCommit)
			longestDelay = max(longestDelay, time.Since(commitTime))
		}
		cancel()
		require.NoError(t, checkpointer.Wait())
		require.NoError(t, pagestoretest.CheckpointLatest(t, f.Store))
		t.Logf("simulated time: %v in total, %v for the longest commit", time.Since(startTime), longestDelay)
		if longestDelay > 3*writeLatency {
			t.Fatalf("the longest commit took %v of simulated time, expected at most %v", longestDelay, 3*writeLatency)
		}
	})
}

func TestDirtyPagesOfALargeCacheStayWithinTheirLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limitPageCount, pagesPerCommit = 1024, 4
		f := &fixture{t: t, Store: pagestoretest.OpenStore(t, pagestore.Options{
			FileSystem: memoryfs.New(), CacheBytes: 16 * limitPageCount * pagestore.PageSize, CheckpointBytesPerSecond: 1 << 20,
		})}
		f.LimitDirtyBytes(limitPageCount * pagestore.PageSize)
		ctx, cancel := context.WithCancel(t.Context())
		var checkpointer errgroup.Group
		checkpointer.Go(func() error { return f.checkpointOnPressure(ctx) })
		var maxDirtyBytes int64
		for number := uint32(0); number < 4*limitPageCount; number += pagesPerCommit {
			time.Sleep(50 * time.Microsecond)
			f.commitPages(number, pagesPerCommit)
			maxDirtyBytes = max(maxDirtyBytes, f.Statistics().DirtyBytes)
		}
		cancel()
		require.NoError(t, checkpointer.Wait())
		if maxDirtyBytes > limitPageCount*pagestore.PageSize {
			t.Fatalf("%d bytes were dirty, expected at most %d", maxDirtyBytes, limitPageCount*pagestore.PageSize)
		}
	})
}
