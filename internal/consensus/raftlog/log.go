package raftlog

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"quorate/internal/consensus/raft"
	"quorate/internal/storage/filesystem"
)

// Log is an open log. One goroutine at a time may call Persist, Position, Restored and Close. Any
// goroutine may call the other methods.
type Log struct {
	// WaitForSpace, if set, is called when a write of Persist fails with ENOSPC. It reports whether to repeat the write.
	WaitForSpace func() bool

	directory
	segmentSize int64

	// The writer owns these fields.
	state    summary
	position Position
	active   *segmentFile
	encoder  groupEncoder
	tail     tail
	failure  error

	// mutex guards the fields below and the segments that they point to. It is never held during I/O.
	mutex sync.Mutex
	// durable has the Base.Index, LastIndex, Views and segments of the last group that was synced.
	durable summary
	// spares have consecutive numbers that follow the active segment's.
	spares   []*segmentFile
	obsolete []uint64

	// damagedNumber is the highest number of a segment in which a read has found damage. It changes under mutex.
	damagedNumber atomic.Uint64

	maintenance maintenance
}

// segmentFile is a segment that is open for writing.
type segmentFile struct {
	filesystem.File
	path           string
	number, marker uint64
	// preparedSize is the length that can be overwritten without a change to the file's metadata.
	preparedSize int64
}

// tail locates the header of the last record written.
type tail struct {
	file            *segmentFile
	offset          int64
	header, scratch [recordHeaderSize]byte
}

// ID returns the log's ID.
func (l *Log) ID() ID { return l.id }

// Position returns the durable end of the hash chain.
func (l *Log) Position() Position { return l.position }

// Restored returns a copy of the durable state.
func (l *Log) Restored() raft.Restored { return l.state.cloneRestored() }

// Persist makes writes durable as one atomic group. After an error every later call fails: a failed
// fdatasync may have dropped the dirty pages, so a retry could report success without them.
func (l *Log) Persist(writes []raft.Write) error {
	if l.failure == nil {
		if err := l.persistGroup(writes); err != nil {
			l.failure = fmt.Errorf("persist group %d: %w", l.position.Sequence+1, err)
		}
		l.encoder.releaseGroup()
	}
	return l.failure
}

func (l *Log) persistGroup(writes []raft.Write) error {
	isRotated, err := l.rotateIfFull(estimateSize(writes))
	if err != nil {
		return err
	}
	if err := l.encodeGroup(writes, isRotated); err != nil {
		return err
	}
	if err := l.retryWhileFull(l.writeGroup); err != nil {
		return err
	}
	if err := l.active.SyncData(); err != nil {
		return err
	}
	if err := l.verifyFilesInPlace(); err != nil {
		return err
	}
	previousFile := l.tail.file
	l.publishGroup(isRotated)
	if isRotated && previousFile != nil {
		return previousFile.Close()
	}
	return nil
}

func (l *Log) writeGroup() error {
	_, err := l.active.WriteAt(l.encoder.output, l.state.getActiveSegment().end)
	return err
}

// retryWhileFull repeats write, which must write all of its bytes again each time.
func (l *Log) retryWhileFull(write func() error) error {
	err := write()
	for errors.Is(err, syscall.ENOSPC) && l.WaitForSpace != nil && l.WaitForSpace() {
		err = write()
	}
	return err
}

// estimateSize ignores compression. An underestimate only makes one write extend the file.
func estimateSize(writes []raft.Write) int64 {
	const groupOverhead, entryOverhead = 256, 16
	size := groupOverhead
	for _, write := range writes {
		for _, entry := range write.Entries {
			size += len(entry.Data) + entryOverhead
		}
	}
	return int64(size)
}

// rotateIfFull switches to a spare if groupSize bytes would extend the active file, or that file is damaged. Without a spare,
// an intact file grows to segmentSize first.
func (l *Log) rotateIfFull(groupSize int64) (isRotated bool, err error) {
	end := l.segmentSize
	if l.active != nil && l.active.number > l.damagedNumber.Load() {
		if end = l.state.getActiveSegment().end; end+groupSize <= l.active.preparedSize {
			return false, nil
		}
	}
	if end >= l.segmentSize && l.countSpares() == 0 {
		if err := l.retryWhileFull(l.publishUnfinishedSpare); err != nil {
			return false, err
		}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.spares) == 0 {
		return false, nil
	}
	l.active, l.spares = l.spares[0], l.spares[1:]
	return true, nil
}

func (l *Log) encodeGroup(writes []raft.Write, isRotated bool) error {
	l.encoder.marker = l.active.marker
	l.encoder.position = Position{Sequence: l.position.Sequence + 1, Hash: l.position.Hash}
	if isRotated {
		if err := l.encoder.encodeSummary(&l.state); err != nil {
			return err
		}
		l.state.segments = append(l.state.segments, newSegment(l.active.number))
	}
	for _, write := range writes {
		if err := l.state.applyWrite(write); err != nil {
			return err
		}
		l.encoder.mergeWrite(write, &l.state)
	}
	return l.encoder.encodeMergedWrite()
}

// verifyFilesInPlace returns ErrReplaced unless a restart would find the group just written. Reading
// back the previous record detects an older copy that was written over the same inode.
func (l *Log) verifyFilesInPlace() error {
	if isInPlace, err := l.active.IsAt(l.active.path); err != nil {
		return err
	} else if !isInPlace {
		return fmt.Errorf("%w: %s", ErrReplaced, l.active.path)
	}
	if l.tail.file == nil {
		return nil
	}
	_, err := l.tail.file.ReadAt(l.tail.scratch[:], l.tail.offset)
	if errors.Is(err, io.EOF) || (err == nil && l.tail.scratch != l.tail.header) {
		return fmt.Errorf("%w: %s changed at offset %d", ErrReplaced, l.tail.file.path, l.tail.offset)
	}
	return err
}

// publishGroup makes the synced group visible to readers.
func (l *Log) publishGroup(isRotated bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	active := l.state.getActiveSegment()
	groupOffset := active.end
	for _, header := range l.encoder.headers {
		active.addRecord(header)
	}
	l.position = l.encoder.position
	l.tail.file, l.tail.offset = l.active, active.lastOffset
	copy(l.tail.header[:], l.encoder.output[active.lastOffset-groupOffset:])
	l.durable.LastIndex = l.state.LastIndex
	if isRotated || l.state.Base.Index != l.durable.Base.Index || len(l.state.Views) != len(l.durable.Views) {
		l.publishSegmentsLocked()
	}
}

func (l *Log) publishSegmentsLocked() {
	l.obsolete = append(l.obsolete, l.state.dropObsoleteSegments()...)
	l.durable.Base.Index, l.durable.LastIndex = l.state.Base.Index, l.state.LastIndex
	l.durable.segments = append(l.durable.segments[:0], l.state.segments...)
	l.durable.Views = slices.Clone(l.state.Views)
}

// Close closes the files. Every persisted group is already durable.
func (l *Log) Close() error {
	l.failure = fs.ErrClosed
	err := l.stopMaintenance()
	l.mutex.Lock()
	files := append(l.spares, l.active)
	if l.tail.file != l.active {
		files = append(files, l.tail.file)
	}
	l.spares, l.active, l.tail.file = nil, nil, nil
	l.mutex.Unlock()
	for _, file := range files {
		if file != nil {
			err = errors.Join(err, file.Close())
		}
	}
	return err
}
