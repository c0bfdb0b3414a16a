package pagestore

import (
	"sync/atomic"
	"time"
)

// Statistics holds current sizes and totals since Open. Cache hits are not counted, because a
// counter would be a shared write on the read path.
type Statistics struct {
	CacheBytes         int64 // Memory of the cache that has been touched.
	DirtyBytes         int64 // Cached pages that are not on disk.
	DiskBytes          int64 // Size of all segments.
	LiveBytes          int64 // Part of DiskBytes that the last checkpoint refers to.
	PinnedVersionCount int

	PageMisses     int64 // Page reads that the cache could not answer.
	CorruptReads   int64
	FlushedPages   int64
	WrittenBytes   int64 // Bytes appended to segments.
	RelocatedBytes int64 // Part of WrittenBytes that segment cleaning copied.
	WriterStalls   int64 // Times that the writer waited for the disk because the cache was dirty.
	Checkpoints    int64

	LastCheckpointDuration time.Duration
}

type counters struct {
	// recentWaits has a set bit for each recent miss that waited for the device. It changes under Store.mutex.
	recentWaits atomic.Uint32

	diskBytes, liveBytes                           atomic.Int64
	pageMisses, corruptReads, writerStalls         atomic.Int64
	flushedPages, writtenBytes, relocatedBytes     atomic.Int64
	checkpoints, lastCheckpointDuration            atomic.Int64
	writerReads, writerDeviceReads, writerReadTime atomic.Int64
	writerWaitCount                                atomic.Int32 // Goroutines of the writer that wait for the disk.
	isWaitingForSpace                              atomic.Bool
}

// Statistics returns the current statistics.
func (s *Store) Statistics() Statistics {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return Statistics{
		CacheBytes:             int64(s.cache.touchedCount.Load()) * PageSize,
		DirtyBytes:             s.cache.dirtyCount.Load() * PageSize,
		DiskBytes:              s.counters.diskBytes.Load(),
		LiveBytes:              s.counters.liveBytes.Load(),
		PinnedVersionCount:     len(s.versions) - 1,
		PageMisses:             s.counters.pageMisses.Load(),
		CorruptReads:           s.counters.corruptReads.Load(),
		FlushedPages:           s.counters.flushedPages.Load(),
		WrittenBytes:           s.counters.writtenBytes.Load(),
		RelocatedBytes:         s.counters.relocatedBytes.Load(),
		WriterStalls:           s.counters.writerStalls.Load(),
		Checkpoints:            s.counters.checkpoints.Load(),
		LastCheckpointDuration: time.Duration(s.counters.lastCheckpointDuration.Load()),
	}
}

// IsWaitingForSpace reports whether the writer repeats a spill through Writer.WaitForSpace. It takes no lock.
func (s *Store) IsWaitingForSpace() bool { return s.counters.isWaitingForSpace.Load() }

// GetWriterWait reports whether the writer waits for the disk. progress changes with each new wait and
// each finished write. It takes no lock.
func (s *Store) GetWriterWait() (progress int64, isWaiting bool) {
	return s.counters.writerStalls.Load() + s.counters.writtenBytes.Load() + s.counters.writerReads.Load(), s.counters.writerWaitCount.Load() > 0
}
