package pagestore

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"quorate/internal/storage/filesystem"
)

// checkpoint is a version that the manifest names.
type checkpoint struct {
	description Description
	table       *table
}

// LastCheckpoint describes the version that Open would return after a crash.
func (s *Store) LastCheckpoint() Description {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.durable.description
}

// Checkpoint atomically makes the pinned version durable, unless a later one already is. It blocks
// neither the writer nor readers. After an I/O error every later write to disk fails too.
func (s *Store) Checkpoint(ctx context.Context, version *Version) error {
	if err := s.lockDisk(ctx); err != nil {
		return err
	}
	defer s.unlockDisk()
	err := s.writeCheckpoint(ctx, version)
	if err == nil || errors.Is(err, ErrNoSpace) { // Cleaning may make room for the next attempt.
		err = errors.Join(err, s.cleanAfterCheckpoint(ctx))
	}
	if err != nil {
		return s.reportCorruption(fmt.Errorf("checkpoint index %d: %w", version.Index(), err))
	}
	select {
	case <-s.pressure: // The request is outdated. The next commit repeats it if necessary.
	default:
	}
	return nil
}

// CheckpointUnpaced is Checkpoint at the speed of the disk, for a caller that something waits for,
// such as a shutdown. It also accelerates a checkpoint in progress.
func (s *Store) CheckpointUnpaced(ctx context.Context, version *Version) error {
	s.urgentWaiterCount.Add(1)
	defer s.urgentWaiterCount.Add(-1)
	return s.Checkpoint(ctx, version)
}

func (s *Store) writeCheckpoint(ctx context.Context, version *Version) error {
	description, durableSequence := version.Description(), s.durable.table.sequence
	if version.sequence < durableSequence || version.sequence == durableSequence && s.durable.description.hasLabelOf(description) {
		return nil
	}
	startTime := time.Now()
	// Segments of an interrupted checkpoint may occupy the disk space that this one needs.
	if err := s.removeUnusedSegments(ctx); err != nil {
		return err
	}
	if err := s.flushVersions(ctx, version); err != nil {
		return err
	}
	if err := s.commitCheckpoint(ctx, checkpoint{description, version.base}); err != nil {
		return err
	}
	s.counters.checkpoints.Add(1)
	s.counters.lastCheckpointDuration.Store(int64(time.Since(startTime)))
	if s.staged.table != nil && version.sequence >= s.staged.table.sequence {
		s.dropStagedImport() // The writer has advanced without the unfinished import.
	}
	if len(s.collectDirtyPages(version.sequence)) >= s.cache.getFrameLimit(retainedSixteenths) {
		return s.flushVersionsBefore(ctx, version.sequence)
	}
	return nil
}

// commitCheckpoint syncs the segments and then replaces the manifest. The caller holds diskLock.
func (s *Store) commitCheckpoint(ctx context.Context, next checkpoint) error {
	err := s.commitFile(ctx, manifestName, func() []byte { return encodeManifest(makeManifest(next, s.sweepCursor)) })
	if err == nil {
		s.setDurable(next)
	}
	return err
}

// commitFile syncs the segments and then replaces a file that lists them. The caller holds diskLock.
func (s *Store) commitFile(ctx context.Context, name string, encode func() []byte) error {
	if err := s.segments.syncRecords(ctx); err != nil {
		return err
	}
	// The names of new segments must be durable before a file that lists them can be.
	if err := s.segments.runWrite(func() error { return s.options.FileSystem.SyncDirectory(s.directory) }); err != nil {
		return err
	}
	replaceError, classify := filesystem.ReplaceFile(s.options.FileSystem, filepath.Join(s.directory, name), encode()), s.segments.runWrite
	if errors.Is(replaceError, filesystem.ErrNotReplaced) {
		classify = s.segments.runAllocation
	}
	return classify(func() error { return replaceError })
}

func (s *Store) setDurable(durable checkpoint) {
	_, liveBytes := durable.table.getSizes()
	s.counters.liveBytes.Store(liveBytes)
	s.deltas.adaptToSize(durable.description.PageCounts)
	// Filling and reclaiming the kernel's cache takes more CPU than its few hits save (journal/decisions/batched-reads.md).
	s.usesDirectReads.Store(s.options.GetKernelCacheBytes != nil && liveBytes > s.options.CacheBytes && liveBytes/2 > s.options.GetKernelCacheBytes())
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.durable = durable
}
