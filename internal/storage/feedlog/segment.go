package feedlog

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/klauspost/compress/s2"
	"github.com/zeebo/xxh3"

	"quorate/internal/platform/codec"
	"quorate/internal/query/change"
)

// These constants are persisted and cannot change. docs/internals/feed-format.md has the layout.
const (
	segmentMagic      = "QRTFED\r\n\x01"
	recordHeaderBytes = 4 + 8
)

// ErrCorrupt is wrapped by the error for a segment that fails verification.
var ErrCorrupt = errors.New("corrupt segment of the change feed")

// Segment describes the batches after index After, up to and including index Last. Peers exchange it as JSON.
type Segment struct {
	// Name is unique, and stays the same while the segment grows.
	Name        string
	After, Last uint64
	// Timeline is the ID of a timeline whose history includes Last.
	Timeline uint64
	// SizeBytes ends at the end of a batch.
	SizeBytes int64
}

// record is a batch, a part of one, or without events only the news that no batch precedes its index.
type record struct {
	index            uint64
	unixMilliseconds int64
	isLast           bool
	events           []byte
}

// appendTo uses scratch, and returns it for the next call.
func (r *record) appendTo(buffer, scratch []byte) (_, _ []byte) {
	scratch = append(codec.AppendBool(codec.AppendInt(codec.AppendUint(scratch[:0], r.index), r.unixMilliseconds), r.isLast), r.events...)
	start := len(buffer) + recordHeaderBytes
	buffer = slices.Grow(buffer, recordHeaderBytes+s2.MaxEncodedLen(len(scratch)))
	compressed := s2.Encode(buffer[start:cap(buffer)], scratch)
	buffer = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(buffer, uint32(len(compressed))), xxh3.Hash(compressed))
	return buffer[:start+len(compressed)], scratch
}

// SegmentReader decodes one segment from its start.
type SegmentReader struct {
	// limited hides the bytes after endBytes, which the writer may still replace.
	limited               io.LimitedReader
	source                *bufio.Reader
	endBytes              int64
	offset                int64
	decoder               change.Decoder
	compressed, plaintext []byte
}

// NewSegmentReader reads the bytes of a segment from source, which may grow.
func NewSegmentReader(source io.Reader) *SegmentReader {
	r := &SegmentReader{limited: io.LimitedReader{R: source}}
	r.source = bufio.NewReaderSize(&r.limited, 1<<20)
	return r
}

func (r *SegmentReader) extendTo(endBytes int64) {
	r.limited.N += endBytes - r.endBytes
	r.endBytes = endBytes
}

func (r *SegmentReader) readBytes(length int) ([]byte, error) {
	r.compressed = slices.Grow(r.compressed[:0], length)[:length]
	_, err := io.ReadFull(r.source, r.compressed)
	if r.offset += int64(length); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		err = fmt.Errorf("%w: it ends before offset %d", ErrCorrupt, r.offset)
	}
	return r.compressed, err
}

// readRecord returns a record that is valid until the next call.
func (r *SegmentReader) readRecord() (decoded record, _ error) {
	if r.offset == 0 {
		if magic, err := r.readBytes(len(segmentMagic)); err != nil {
			return decoded, err
		} else if string(magic) != segmentMagic {
			return decoded, fmt.Errorf("%w: it starts with %q, expected %q", ErrCorrupt, magic, segmentMagic)
		}
	}
	header, err := r.readBytes(recordHeaderBytes)
	if err != nil {
		return decoded, err
	}
	length, checksum := binary.LittleEndian.Uint32(header), binary.LittleEndian.Uint64(header[4:])
	if int64(length) > r.endBytes-r.offset {
		return decoded, fmt.Errorf("%w: a record at offset %d has %d bytes", ErrCorrupt, r.offset, length)
	}
	compressed, err := r.readBytes(int(length))
	if err != nil {
		return decoded, err
	}
	if xxh3.Hash(compressed) != checksum {
		return decoded, fmt.Errorf("%w: the record before offset %d has an invalid checksum", ErrCorrupt, r.offset)
	}
	if r.plaintext, err = s2.Decode(r.plaintext[:cap(r.plaintext)], compressed); err != nil {
		return decoded, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	reader := codec.NewReader(r.plaintext)
	decoded = record{index: reader.ReadUint(), unixMilliseconds: reader.ReadInt(), isLast: reader.ReadBool()}
	decoded.events = reader.ReadFixed(reader.Len())
	return decoded, reader.Err()
}

// ReadBatches continues to the offset endBytes, a value of Segment.SizeBytes, and passes the batches above afterIndex to handle.
func (r *SegmentReader) ReadBatches(endBytes int64, afterIndex uint64, handle change.Handler) error {
	r.extendTo(endBytes)
	for hasBegun := false; r.offset < endBytes; {
		current, err := r.readRecord()
		if err != nil {
			return err
		}
		event, handleEvent := change.Event{Index: current.index, UnixMilliseconds: current.unixMilliseconds}, handle
		if current.index <= afterIndex { // It can still extend the dictionary.
			handleEvent = func(*change.Event) error { return nil }
		}
		if !hasBegun && len(current.events) > 0 {
			hasBegun, event.Kind = true, change.KindBegin
			err = handleEvent(&event)
		}
		if err == nil {
			err = r.decoder.DecodeEvents(current.events, &event, handleEvent)
		}
		if err == nil && hasBegun && current.isLast {
			hasBegun = false
			err = handleEvent(&change.Event{Kind: change.KindCommit, Index: current.index, UnixMilliseconds: current.unixMilliseconds})
		}
		if err != nil {
			return err
		}
	}
	return nil
}
