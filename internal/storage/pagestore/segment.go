package pagestore

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"

	"golang.org/x/time/rate"

	"quorate/internal/storage/filesystem"
)

const (
	segmentSuffix = ".segment"
	// writeStepBytes is the most data that the store has in the device's queue, and therefore the most
	// that an fdatasync of another file waits for.
	writeStepBytes = 256 << 10
	// urgentQueueBytes replaces it while the writer waits for the flush, which then encodes while the device writes.
	urgentQueueBytes = 1 << 20
	// removalStepBytes is the most space that one call frees. Freeing a whole segment at once stalls the
	// log's syncs for several milliseconds (journal/decisions/background-work.md).
	removalStepBytes = 2 << 20
	// Freeing 9 GB at once stalled them for 9 s, so even an urgent checkpoint frees only a few segments more than it fills.
	unpacedRemovalCount = 4
)

// segmentID names a segment file. IDs start at 1 and are not reused while the store is open.
type segmentID uint32

func (id segmentID) fileName() string { return fmt.Sprintf("%08d%s", id, segmentSuffix) }

func parseSegmentName(name string) (id segmentID, isSegment bool) {
	number, err := strconv.ParseUint(strings.TrimSuffix(name, segmentSuffix), 10, 32)
	return segmentID(number), err == nil && segmentID(number).fileName() == name
}

// segment is an append-only file of records.
type segment struct {
	id                segmentID
	file              filesystem.File
	usesDirectReads   *atomic.Bool   // That of the store.
	uncachedReadCount *atomic.Uint64 // That of the store.
	size              int64          // Guarded by Store.diskLock.
}

// segmentSet owns the segment files and appends records in small, paced steps. Its user holds
// Store.diskLock.
type segmentSet struct {
	store   *Store
	byID    map[segmentID]*segment
	lastID  segmentID
	active  *segment // The segment being appended to, or nil. Every other segment of a table is synced.
	buffer  []byte   // Records that follow the end of the active segment's file.
	limiter *rate.Limiter
	// writtenBytesAtRemoval is counters.writtenBytes at the last removeUnusedSegments.
	writtenBytesAtRemoval int64
	// failure is the first write error. It is permanent, because the kernel may have dropped data
	// that an earlier write had accepted.
	failure error
}

func newSegmentSet(store *Store) *segmentSet {
	return &segmentSet{
		store:   store,
		byID:    map[segmentID]*segment{},
		limiter: rate.NewLimiter(rate.Limit(store.options.CheckpointBytesPerSecond), writeStepBytes),
	}
}

func (s *segmentSet) getPath(id segmentID) string {
	return filepath.Join(s.store.directory, id.fileName())
}

func (s *segmentSet) openSegment(id segmentID, mode filesystem.OpenMode) (*segment, error) {
	file, err := s.store.options.FileSystem.Open(s.getPath(id), mode)
	if err != nil {
		return nil, err
	}
	file.AdviseRandomReads() // The store knows which records follow a page, and the kernel does not.
	size, err := file.Size()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	s.byID[id], s.lastID = &segment{
		id: id, file: file, size: size, usesDirectReads: &s.store.usesDirectReads, uncachedReadCount: &s.store.uncachedReadCount,
	}, max(s.lastID, id)
	s.store.counters.diskBytes.Add(size)
	return s.byID[id], nil
}

// runWrite runs write unless an earlier write has failed.
func (s *segmentSet) runWrite(write func() error) error {
	if s.failure == nil {
		if err := write(); err != nil {
			s.failure = fmt.Errorf("%w: %w", ErrWriteFailed, err)
		}
	}
	return s.failure
}

// runAllocation is runWrite for a call that loses no earlier data when it fails. A full disk is then
// no permanent failure: the error wraps ErrNoSpace, and the caller can try again.
func (s *segmentSet) runAllocation(allocate func() error) error {
	if s.failure != nil {
		return s.failure
	}
	err := allocate()
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		return fmt.Errorf("%w: %w", ErrNoSpace, err)
	}
	return s.runWrite(func() error { return err })
}

// waitForBudget waits until the rate limit allows byteCount more bytes.
func (s *segmentSet) waitForBudget(ctx context.Context, byteCount int) error {
	if s.store.isUrgent() || s.store.isFlushLate() {
		return ctx.Err()
	}
	return s.limiter.WaitN(ctx, byteCount)
}

// appendRecord buffers record. It can be read after the next writeBuffer.
func (s *segmentSet) appendRecord(ctx context.Context, hash Hash, record []byte) (entry, error) {
	bufferedBytes := int64(len(s.buffer) + len(record))
	var err error
	if s.active == nil || s.active.size+bufferedBytes > s.store.options.SegmentBytes {
		err = s.startSegment(ctx)
	} else if bufferedBytes > writeStepBytes {
		err = s.writeBuffer(ctx)
	}
	if err != nil {
		return entry{}, err
	}
	stored := makeEntry(hash, s.active.id, s.active.size+int64(len(s.buffer)), len(record))
	s.buffer = append(s.buffer, record...)
	return stored, nil
}

// makeReadable writes the buffer if it holds the record of stored.
func (s *segmentSet) makeReadable(ctx context.Context, stored entry) error {
	if s.active == nil || stored.segmentID() != s.active.id || stored.offset() < s.active.size {
		return nil
	}
	return s.writeBuffer(ctx)
}

func (s *segmentSet) startSegment(ctx context.Context) (err error) {
	if err = s.syncRecords(ctx); err == nil {
		s.active, err = s.createSegment()
	}
	return err
}

func (s *segmentSet) createSegment() (created *segment, err error) {
	err = s.runAllocation(func() (err error) {
		if s.lastID >= maxSegmentID {
			return fmt.Errorf("start segment: all %d segment IDs have been used", maxSegmentID)
		}
		created, err = s.openSegment(s.lastID+1, filesystem.CreateEmpty)
		return err
	})
	return created, err
}

// writeBuffer writes the buffered records, and waits until the device has received them or, if the flush is urgent,
// all but the last urgentQueueBytes of the segment.
func (s *segmentSet) writeBuffer(ctx context.Context) error {
	if len(s.buffer) == 0 {
		return s.failure
	}
	if err := s.waitForBudget(ctx, len(s.buffer)); err != nil {
		return err
	}
	offset, length := s.active.size, int64(len(s.buffer))
	err := s.runAllocation(func() error {
		_, err := s.active.file.WriteAt(s.buffer, offset)
		return err
	})
	if err != nil {
		return err
	}
	s.active.size, s.buffer = offset+length, s.buffer[:0]
	s.store.counters.diskBytes.Add(length)
	s.store.counters.writtenBytes.Add(length)
	if s.store.isUrgent() {
		filesystem.StartWriteBack(s.active.file, offset, length)
		if offset -= urgentQueueBytes; offset < 0 {
			return nil
		}
	}
	return s.runWrite(func() error { return s.active.file.WriteBack(offset, length) })
}

// syncRecords makes the content of every segment durable, but not its directory entry.
func (s *segmentSet) syncRecords(ctx context.Context) error {
	if err := s.writeBuffer(ctx); err != nil || s.active == nil {
		return err
	}
	return s.runWrite(s.active.file.SyncData)
}

// shrinkSegment frees all but the first removalStepBytes of an unused segment, in steps that are paced like
// write steps. It ignores I/O errors, because it only spreads the work of the deletion that follows.
func (s *segmentSet) shrinkSegment(ctx context.Context, unused *segment) {
	file, err := s.store.options.FileSystem.Open(s.getPath(unused.id), filesystem.ReadWrite)
	if err != nil {
		return
	}
	defer file.Close()
	for unused.size > removalStepBytes && s.waitForBudget(ctx, writeStepBytes) == nil && file.Truncate(unused.size-removalStepBytes) == nil {
		unused.size -= removalStepBytes
		s.store.counters.diskBytes.Add(-removalStepBytes)
	}
}

// removeSegment deletes a segment.
func (s *segmentSet) removeSegment(ctx context.Context, unused *segment) error {
	// After a failure, the manifest on disk may be one that lists the segment.
	if unused.size > removalStepBytes && s.failure == nil {
		s.shrinkSegment(ctx, unused)
	}
	if err := s.waitForBudget(ctx, int(min(unused.size, writeStepBytes))); err != nil {
		return err
	}
	return s.runWrite(func() error {
		delete(s.byID, unused.id)
		s.store.counters.diskBytes.Add(-unused.size)
		return errors.Join(unused.file.Close(), s.store.options.FileSystem.Remove(s.getPath(unused.id)))
	})
}

func (s *segmentSet) close() error {
	var err error
	for _, opened := range s.byID {
		err = errors.Join(err, opened.file.Close())
		s.store.counters.diskBytes.Add(-opened.size)
	}
	clear(s.byID)
	s.failure = ErrClosed
	return err
}
