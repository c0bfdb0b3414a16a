package feedlog

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"

	"quorate/internal/query/change"
	"quorate/internal/storage/filesystem"
)

const (
	// A segment ends with the batch that takes it beyond segmentBytes. A reader starts at the beginning of one.
	segmentBytes = 4 << 20
	// recordEventBytes is the size at which the events of a large batch are written.
	recordEventBytes = 256 << 10
)

// ErrBatchTooLarge is the error for a batch that exceeds Writer.GetMaxBatchBytes.
var ErrBatchTooLarge = errors.New("the changes of one batch exceed the retention of the change feed")

// Writer appends consecutive batches. After an error it must be closed. It is not safe for concurrent use.
type Writer struct {
	// GetMaxBatchBytes, if set, limits the stored size of a batch of several records.
	GetMaxBatchBytes func() int64

	log      *Log
	timeline uint64
	// lastIndex is covered, and recordedIndex is the last index in a record.
	lastIndex, recordedIndex uint64
	// segment is nil between two segments.
	segment         *storedSegment
	file            filesystem.File
	sizeBytes       int64
	encoder         change.Encoder
	pending         record
	buffer, scratch []byte
}

// NewWriter starts a range after afterIndex. timeline is that of Segment.
func (l *Log) NewWriter(afterIndex, timeline uint64) *Writer {
	return &Writer{log: l, timeline: timeline, lastIndex: afterIndex, recordedIndex: afterIndex}
}

// LastIndex returns the end of the range.
func (w *Writer) LastIndex() uint64 { return w.lastIndex }

// Timeline returns the argument of NewWriter.
func (w *Writer) Timeline() uint64 { return w.timeline }

// WriteEvent is a change.Handler. A batch becomes visible at its KindCommit, and durable at the next Sync or Close.
func (w *Writer) WriteEvent(event *change.Event) error {
	if w.segment == nil {
		if err := w.createSegment(); err != nil {
			return err
		}
	}
	switch event.Kind {
	case change.KindBegin:
		w.pending = record{index: event.Index, unixMilliseconds: event.UnixMilliseconds, events: w.pending.events[:0]}
		return nil
	case change.KindProgress:
		return w.publishIndex(event.Index)
	case change.KindCommit:
		if hasRecords := w.sizeBytes > max(w.segment.SizeBytes, int64(len(segmentMagic))); !hasRecords && len(w.pending.events) == 0 {
			return w.publishIndex(event.Index)
		}
		return w.finishBatch()
	}
	if w.pending.events = w.encoder.AppendEvent(w.pending.events, event); len(w.pending.events) < recordEventBytes {
		return nil
	}
	return w.writePending()
}

// CanImport reports whether segment continues the range, and is large enough to stay a file of its own.
func (w *Writer) CanImport(segment Segment) bool {
	return segment.After == w.lastIndex && segment.SizeBytes >= segmentBytes
}

// ImportSegment verifies and stores the bytes of another node's segment, for which CanImport holds, without decoding its events.
func (w *Writer) ImportSegment(segment Segment, source io.Reader) error {
	if err := w.Close(); err != nil {
		return err
	}
	if err := w.createSegment(); err != nil {
		return err
	}
	reader := NewSegmentReader(io.TeeReader(source, io.NewOffsetWriter(w.file, 0)))
	var last record
	for reader.extendTo(segment.SizeBytes); reader.offset < segment.SizeBytes; {
		var err error
		if last, err = reader.readRecord(); err != nil {
			return err
		}
	}
	if !last.isLast || last.index <= segment.After || last.index > segment.Last {
		return fmt.Errorf("%w: segment %s has no complete batch at its end, between the indexes %d and %d", ErrCorrupt, segment.Name, segment.After, segment.Last)
	}
	w.sizeBytes, w.recordedIndex = segment.SizeBytes, last.index
	return cmp.Or(w.publishIndex(segment.Last), w.Close())
}

func (w *Writer) createSegment() (err error) {
	l := w.log
	created := &storedSegment{suffix: openSuffix, Segment: Segment{
		Name: fmt.Sprintf(nameFormat, w.lastIndex, w.timeline, rand.Uint64()), After: w.lastIndex, Last: w.lastIndex, Timeline: w.timeline,
	}}
	if err := l.fileSystem.MakeDirectory(l.directory); err != nil {
		return err
	}
	if w.file, err = l.fileSystem.Open(l.getPath(created), filesystem.OpenOrCreate); err != nil {
		return err
	}
	w.segment, w.sizeBytes, w.encoder, w.recordedIndex = created, int64(len(segmentMagic)), change.Encoder{}, w.lastIndex
	l.mutex.Lock()
	position, _ := slices.BinarySearchFunc(l.segments, created.After, func(stored *storedSegment, after uint64) int { return cmp.Compare(stored.After, after) })
	l.segments = slices.Insert(l.segments, position, created)
	l.mutex.Unlock()
	_, err = w.file.WriteAt([]byte(segmentMagic), 0)
	return err
}

func (w *Writer) writePending() error {
	w.buffer, w.scratch = w.pending.appendTo(w.buffer[:0], w.scratch)
	w.pending.events = w.pending.events[:0]
	if w.GetMaxBatchBytes != nil && !w.pending.isLast && w.sizeBytes+int64(len(w.buffer))-w.segment.SizeBytes > w.GetMaxBatchBytes() {
		return ErrBatchTooLarge
	}
	byteCount, err := w.file.WriteAt(w.buffer, w.sizeBytes)
	if w.sizeBytes += int64(byteCount); cap(w.buffer) > 4*recordEventBytes {
		w.buffer, w.scratch, w.pending.events = nil, nil, nil
	}
	return err
}

func (w *Writer) finishBatch() error {
	w.pending.isLast = true
	if err := w.writePending(); err != nil {
		return err
	}
	w.recordedIndex = w.pending.index
	if err := w.publishIndex(w.pending.index); err != nil || w.sizeBytes < segmentBytes {
		return err
	}
	return w.Close()
}

func (w *Writer) publishIndex(index uint64) error {
	if index < w.lastIndex {
		panic(fmt.Sprintf("publish index %d of the change feed: the range already ends at %d", index, w.lastIndex))
	}
	l := w.log
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if w.segment.isRemoved {
		return fmt.Errorf("segment %s of the change feed was removed", w.segment.Name)
	}
	if w.lastIndex, w.segment.Last = index, index; w.recordedIndex > w.segment.After {
		w.segment.SizeBytes = w.sizeBytes
	}
	if l.changed != nil {
		close(l.changed)
		l.changed = nil
	}
	return nil
}

// recordProgress stores the end of the range, if no batch is at that index. It follows a complete batch.
func (w *Writer) recordProgress() error {
	if w.recordedIndex == w.lastIndex {
		return nil
	}
	w.pending = record{index: w.lastIndex, isLast: true}
	if err := w.writePending(); err != nil {
		return err
	}
	w.recordedIndex = w.lastIndex
	return w.publishIndex(w.lastIndex)
}

// Sync makes the range durable. It must not be called inside a batch.
func (w *Writer) Sync() error {
	if w.segment == nil {
		return nil
	}
	if err := w.recordProgress(); err != nil {
		return err
	}
	return errors.Join(w.file.SyncData(), w.log.fileSystem.SyncDirectory(w.log.directory))
}

// Close discards an unfinished batch, and makes the range durable. A further event begins a new segment.
func (w *Writer) Close() error {
	if w.segment == nil {
		return nil
	}
	w.sizeBytes = max(w.segment.SizeBytes, int64(len(segmentMagic)))
	err := cmp.Or(w.recordProgress(), w.log.sealSegment(w.segment, w.file))
	if err != nil { // Its state on the disk is unknown.
		name := w.segment.Name
		err = errors.Join(err, w.log.RemoveSegments(func(segment Segment) bool { return segment.Name == name }))
	}
	w.segment = nil
	return errors.Join(err, w.file.Close())
}
