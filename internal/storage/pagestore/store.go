// Package pagestore is a multi-version page store with one writer, lock-free cached reads and atomic
// checkpoints. It knows nothing of the content of its pages.
//
// A Version is an immutable page table on disk, its base, overlaid by the cache frames that were
// written since. A flush gives a version a base of its own, after which it needs no memory. That one
// operation serves checkpoints, versions that stay pinned for long, and transactions that exceed the
// cache. docs/internals/storage-format.md describes the files.
package pagestore

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/cpu"

	"quorate/internal/platform/scheduler"
)

const (
	// PageSize is the size of a page in bytes.
	PageSize = 4096
	// SpaceCount is the number of page spaces.
	SpaceCount = 4
	// MaxMetadataBytes limits the metadata of a version.
	MaxMetadataBytes = 1 << 20
)

// Space identifies an array of pages that are numbered from 0. It must be less than SpaceCount.
type Space uint8

var (
	// ErrCorrupt is wrapped by every error about stored data that fails verification.
	ErrCorrupt = errors.New("corrupt page store")
	// ErrUnknownFormat is wrapped by the error of Open for a format version that it cannot read.
	ErrUnknownFormat = errors.New("unknown page store format version")
	// ErrWriteFailed is wrapped by the error of a failed disk write and of every write after it.
	ErrWriteFailed = errors.New("page store write failed")
	// ErrNoSpace is the one kind of ErrWriteFailed after which a later write can succeed.
	ErrNoSpace = fmt.Errorf("%w for lack of disk space", ErrWriteFailed)
	// ErrClosed is returned by operations that write to disk after Close.
	ErrClosed = errors.New("page store is closed")
)

// Store is a page store in one directory. Its methods are safe for concurrent use.
type Store struct {
	options   Options
	directory string
	damage    error
	cache     *cache
	deltas    deltaCache
	writer    *Writer
	pressure  chan struct{}
	// substitutes maps a Hash to the *[PageSize]byte of a page whose record is unreadable.
	substitutes sync.Map

	_        cpu.CacheLinePad
	latest   atomic.Pointer[Version] // The store holds one pin of it.
	sequence atomic.Uint64           // The sequence of latest.
	_        cpu.CacheLinePad

	// mutex guards changes to the cache, the fields of this group and the mutable fields of versions.
	// It is never held during I/O.
	mutex scheduler.Mutex
	// versions holds the pinned versions by ascending sequence and, last, the writer's pending one.
	// Invariant: the sequences of their bases do not decrease.
	versions []*Version
	// unpublished holds the sealed changes after latest, oldest first, and one pin of the result of each.
	unpublished []*Change
	scans       scanDetector
	durable     checkpoint // Changes only while diskLock is held too.

	// diskLock is a semaphore that serializes all disk writes and guards the fields of this group.
	diskLock    chan struct{}
	segments    *segmentSet
	tables      []*table // Every table that may still be in use.
	staged      stagedImport
	sweepCursor pageKey // The key at which cleaning continues.
	// pinnedVictims holds the segments that cleaning has evacuated for lack of space, until they are deleted.
	pinnedVictims []segmentID
	// Flushes reuse the memory of these.
	dirtyPages   []dirtyPage
	encodedPages [flushBatchPages]encodedBlock

	urgentWaiterCount atomic.Int32 // Callers that wait for or hold diskLock and suspend pacing.
	usesDirectReads   atomic.Bool  // Whether batches of reads bypass the kernel's cache.
	// uncachedReadCount counts the reads of single records that the kernel's cache may not have served.
	uncachedReadCount atomic.Uint64
	isSpaceLow        atomic.Bool
	hasErasedDeltas   atomic.Bool // Whether Scrub has found one that the next checkpoint should replace.
	throttle          flushThrottle
	counters          counters
}

// Writer returns the single writer.
func (s *Store) Writer() *Writer { return s.writer }

// Acquire pins and returns the latest version. The caller must release it.
func (s *Store) Acquire() *Version {
	for {
		if version := s.latest.Load(); version.tryRetain() {
			return version
		}
	}
}

// Sequence returns the sequence of the latest version.
func (s *Store) Sequence() uint64 { return s.sequence.Load() }

// Pressure returns a channel that receives a value when half of the cache is dirty. The receiver
// should checkpoint the latest version; otherwise the writer eventually stalls to write the pages.
func (s *Store) Pressure() <-chan struct{} { return s.pressure }

// Damage returns the reason for which Open set the previous files aside and started empty, or nil.
func (s *Store) Damage() error { return s.damage }

// Close waits for a running checkpoint or import and closes the files. It writes no checkpoint.
// Reads of uncached pages fail afterwards.
func (s *Store) Close() error {
	unlock, err := s.lockDiskUrgently(context.Background())
	if err != nil {
		return err
	}
	defer unlock()
	return s.segments.close()
}

func (s *Store) lockDisk(ctx context.Context) error {
	select {
	case s.diskLock <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s *Store) unlockDisk() { <-s.diskLock }

// lockDiskUrgently takes diskLock and suspends pacing, also for the current holder, until unlock.
func (s *Store) lockDiskUrgently(ctx context.Context) (unlock func(), err error) {
	s.urgentWaiterCount.Add(1)
	if err := s.lockDisk(ctx); err != nil {
		s.urgentWaiterCount.Add(-1)
		return nil, err
	}
	return func() {
		s.urgentWaiterCount.Add(-1)
		s.unlockDisk()
	}, nil
}

// isUrgent reports whether pacing must be suspended because it would soon stall the writer.
func (s *Store) isUrgent() bool {
	return s.urgentWaiterCount.Load() > 0 || s.cache.hasBacklogBeyond(unpacedSixteenths)
}

// isFlushLate reports whether dirty pages displace their previous contents, so that any delay turns deltas
// into full records. See encodeFromCache.
func (s *Store) isFlushLate() bool {
	return s.deltas.isEnabled.Load() && s.cache.isDirtyBeyond(lateSixteenths)
}

// IsDamage reports whether err means that stored data is corrupt or unreadable.
func IsDamage(err error) bool {
	return errors.Is(err, ErrCorrupt) || errors.Is(err, syscall.EIO) && !errors.Is(err, ErrWriteFailed)
}

// reportCorruption passes err to Options.OnCorrupt if it is damage, and returns it.
func (s *Store) reportCorruption(err error) error {
	if errors.Is(err, ErrCorrupt) {
		s.counters.corruptReads.Add(1)
	}
	if IsDamage(err) && !errors.Is(err, ErrPageLost) {
		s.options.OnCorrupt(err)
	}
	return err
}
