package pagestore_test

import (
	"context"
	"errors"
	"syscall"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/storage/filesystem/memoryfs"
	"quorate/internal/storage/pagestore"
	"quorate/internal/storage/pagestoretest"
)

// fixture is a store with the smallest cache, its disk and the model of its pages.
type fixture struct {
	*pagestore.Store
	t                testing.TB
	disk             *memoryfs.FileSystem
	pages            pagestoretest.Model
	index            uint64
	corruptionErrors []error
	// pageLoss is the result of Options.CheckPageLoss.
	pageLoss error
}

func newFixture(t testing.TB) *fixture {
	f := &fixture{t: t, disk: memoryfs.New()}
	f.reopenStore()
	return f
}

func (f *fixture) reopenStore() {
	f.disk.CloseFiles()
	options := pagestoretest.MakeOptions(f.disk)
	options.OnCorrupt = func(err error) { f.corruptionErrors = append(f.corruptionErrors, err) }
	options.CheckPageLoss = func(pagestore.PageID) error { return f.pageLoss }
	f.Store = pagestoretest.OpenStore(f.t, options)
}

// commitPages gives new content to consecutive pages of space 0.
func (f *fixture) commitPages(firstNumber, pageCount uint32) {
	f.index++
	require.NoError(f.t, f.pages.WritePages(f.Writer(), 0, firstNumber, pageCount, f.index<<32+1))
	require.NoError(f.t, f.Writer().Commit(f.index, nil))
}

func (f *fixture) checkpointPages(firstNumber, pageCount uint32) {
	f.commitPages(firstNumber, pageCount)
	require.NoError(f.t, pagestoretest.CheckpointLatest(f.t, f.Store))
}

// crashScenario creates a store and runs spills, checkpoints, cleaning and an import on it.
type crashScenario struct {
	t            *testing.T
	source       *fixture
	models       map[uint64]pagestoretest.Model // By index.
	durableIndex uint64                         // The last index whose checkpoint returned.
	statistics   pagestore.Statistics
}

const (
	crashImportIndex = 9
	crashLastIndex   = 10
)

func newCrashScenario(t *testing.T) *crashScenario {
	source := newFixture(t)
	source.index = crashImportIndex - 1
	source.checkpointPages(230, 50)
	return &crashScenario{t: t, source: source, models: map[uint64]pagestoretest.Model{}}
}

func (c *crashScenario) runOperations(disk *memoryfs.FileSystem) error {
	c.durableIndex = 0
	store, err := pagestore.Open(pagestoretest.Directory, pagestoretest.MakeOptions(disk))
	var pages pagestoretest.Model
	for index := uint64(1); err == nil && index <= crashLastIndex; index++ {
		if index == crashImportIndex {
			pages, c.models[index] = c.source.pages.Clone(), c.source.pages
			err = copyCheckpoint(c.t, c.source.Store, store)
		} else {
			err = c.checkpointIndex(store, &pages, index)
		}
		if err == nil {
			c.durableIndex, c.statistics = index, store.Statistics()
		}
	}
	return err
}

func (c *crashScenario) checkpointIndex(store *pagestore.Store, pages *pagestoretest.Model, index uint64) error {
	// Each range is shorter than the last, which leaves a few live pages in old segments.
	if err := pages.WritePages(store.Writer(), 0, 0, uint32(66-2*index), index<<32); err != nil {
		return err
	}
	require.NoError(c.t, store.Writer().Commit(index, nil))
	c.models[index] = pages.Clone()
	return pagestoretest.CheckpointLatest(c.t, store)
}

// verifyRecovery checks that disk holds the last completed checkpoint or the one in progress, and
// that the recovered store can write another.
func (c *crashScenario) verifyRecovery(disk *memoryfs.FileSystem, operationNumber int) {
	recovered := &fixture{t: c.t, disk: disk}
	recovered.reopenStore()
	index := recovered.LastCheckpoint().Index
	expected := c.models[index]
	if err := errors.Join(recovered.Damage(), expected.VerifyLatest(recovered.Store)); err != nil || index-c.durableIndex > 1 {
		c.t.Fatalf("operation %d: recovered index %d with error %v, expected index %d or the next",
			operationNumber, index, err, c.durableIndex)
	}
	recovered.pages = expected.Clone()
	recovered.checkpointPages(0, 1)
	disk.Crash(index)
	recovered.reopenStore()
	require.NoError(c.t, errors.Join(recovered.pages.VerifyLatest(recovered.Store), recovered.VerifyUsage()))
}

func TestCrashAtEveryOperationRecoversWholeCheckpoint(t *testing.T) {
	require.LongRun(t)
	scenario, disk := newCrashScenario(t), memoryfs.New()
	disk.SetHook(func(operation memoryfs.Operation, _ string) error {
		if operation == memoryfs.OperationRead {
			return nil
		}
		scenario.verifyRecovery(disk.Clone(), disk.OperationCount()) // The process is killed.
		for variant := range 4 {
			image := disk.Clone()
			image.Crash(uint64(4*disk.OperationCount() + variant))
			scenario.verifyRecovery(image, disk.OperationCount())
		}
		return nil
	})
	require.NoError(t, scenario.runOperations(disk))
	if actual := scenario.statistics; actual.WriterStalls == 0 || actual.RelocatedBytes == 0 || actual.DiskBytes == actual.WrittenBytes {
		t.Fatalf("statistics = %+v, expected the scenario to spill, clean and delete", actual)
	}
	t.Logf("%d crash points", disk.OperationCount())
}

func TestErrorAtEveryOperationIsReportedAndLosesNoCheckpoint(t *testing.T) {
	require.LongRun(t)
	scenario, referenceDisk := newCrashScenario(t), memoryfs.New()
	require.NoError(t, scenario.runOperations(referenceDisk))
	for number := 1; number <= referenceDisk.OperationCount(); number++ {
		disk := memoryfs.New()
		disk.FailAt(number, syscall.EIO)
		require.ErrorIs(t, scenario.runOperations(disk), syscall.EIO)
		disk.MarkPagesClean()
		scenario.verifyRecovery(disk, number)
	}
}

func TestCheckpointIsNotRetriedAfterFailedWrite(t *testing.T) {
	f := newFixture(t)
	f.checkpointPages(0, 5)
	f.commitPages(0, 5)
	f.disk.FailAt(2, syscall.EIO) // The fdatasync of the segment.
	for range 2 {
		require.ErrorIs(t, pagestoretest.CheckpointLatest(t, f.Store), pagestore.ErrWriteFailed)
	}
	require.NoError(t, f.pages.VerifyLatest(f.Store))
}

func TestRollbackAfterFailedSpillKeepsLatestVersion(t *testing.T) {
	for number := 1; number <= 8; number++ {
		f := newFixture(t)
		f.commitPages(0, 20)
		f.disk.FailFrom(number, syscall.ENOSPC)
		require.ErrorIs(t, new(pagestoretest.Model).WritePages(f.Writer(), 0, 0, 500, 1), syscall.ENOSPC)
		f.Writer().Rollback()
		require.NoError(t, errors.Join(f.pages.VerifyPages(f.Writer()), f.pages.VerifyLatest(f.Store)))
	}
}

func TestCanceledCheckpointCanBeRepeated(t *testing.T) {
	f := newFixture(t)
	f.commitPages(0, 40)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, f.Checkpoint(ctx, f.Acquire()), context.Canceled)
	f.checkpointPages(3, 1)
	f.disk.Crash(1)
	f.reopenStore()
	require.NoError(t, f.pages.VerifyLatest(f.Store))
}
