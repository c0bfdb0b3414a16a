package raftlog

import (
	"errors"
	"fmt"
	"io"
	"io/fs"

	"quorate/internal/consensus/raft"
	"quorate/internal/storage/filesystem"
)

// chunkSize is the spacing of the sparse index. Its 16 bytes per chunk are 0.05% of the log.
const chunkSize = 32 << 10

// readStepSize is the most that a read puts in the device's queue, where each fdatasync waits for it.
const readStepSize = 128 << 10

// segment describes the complete groups in one file.
type segment struct {
	number uint64
	// firstIndex is the lowest index written to the file, or 0. The live entry with a given index is in
	// the newest segment whose firstIndex does not exceed it.
	firstIndex raft.Index
	// The last record starts at lastOffset, ends at end and has the hash lastHash.
	lastOffset, end int64
	lastHash        uint64
	// chunks is the sparse index, ascending in both fields. For a segment sealed before this process
	// started, it is nil until the first read.
	chunks []chunk
}

// chunk is the run of records from offset to the next chunk or the end of the segment.
type chunk struct {
	firstIndex raft.Index
	offset     int64
}

func newSegment(number uint64) *segment { return &segment{number: number, end: segmentHeaderSize} }

func (s *segment) addRecord(header recordHeader) {
	s.lastOffset, s.lastHash = s.end, header.position.Hash
	s.end += recordHeaderSize + int64(header.length)
	first := raft.Index(header.firstIndex)
	if first == 0 {
		return
	}
	count := len(s.chunks)
	for count > 0 && s.chunks[count-1].firstIndex >= first {
		count--
	}
	if count == 0 || s.lastOffset-s.chunks[count-1].offset >= chunkSize {
		s.chunks = append(s.chunks[:count], chunk{firstIndex: first, offset: s.lastOffset})
	}
	s.firstIndex = s.chunks[0].firstIndex
}

// readRange returns the bytes of a segment file from offset to end, or fewer if the file is shorter or
// missing.
func (d directory) readRange(number uint64, offset, end int64) ([]byte, error) {
	file, err := d.fileSystem.Open(d.getSegmentPath(number), filesystem.ReadOnly)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	file.AdviseRandomReads()
	data, length := make([]byte, end-offset), 0
	for err == nil && length < len(data) {
		var byteCount int
		byteCount, err = file.ReadAt(data[length:min(length+readStepSize, len(data))], offset+int64(length))
		length += byteCount
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return data[:length], err
}

// scanRecords calls visit for each record from offset to end. It returns ErrCorrupt at the first one
// that is invalid, breaks the hash chain, or that visit rejects.
func (d directory) scanRecords(number uint64, offset, end int64, visit func(record) error) error {
	data, err := d.readRange(number, offset, end)
	if err != nil {
		return err
	}
	marker := d.computeMarker(number)
	var previousHash uint64
	for consumed := int64(0); offset+consumed < end; {
		current, isValid := decodeRecord(data[consumed:], marker)
		if !isValid || (consumed > 0 && current.previousHash != previousHash) {
			return d.newCorruptionError(number, "has no valid record at offset %d", offset+consumed)
		}
		if err := visit(current); err != nil {
			return d.newCorruptionError(number, "at offset %d: %v", offset+consumed, err)
		}
		consumed, previousHash = consumed+int64(current.getSize()), current.position.Hash
	}
	return nil
}

func (d directory) newCorruptionError(number uint64, format string, arguments ...any) error {
	return fmt.Errorf("%w: %s %s", ErrCorrupt, d.getSegmentPath(number), fmt.Sprintf(format, arguments...))
}
