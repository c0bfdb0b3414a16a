// Package raftlog stores the Raft state in checksummed segment files, with one write and one fdatasync
// per group of changes. docs/internals/log-format.md describes the format and the recovery rules.
package raftlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"

	"quorate/internal/storage/filesystem"
)

var (
	// ErrCorrupt means that state which was once durable can no longer be read.
	ErrCorrupt = errors.New("corrupt log")
	// ErrUnavailable means that a requested index is compacted or not yet stored.
	ErrUnavailable = errors.New("entry is not stored")
	// ErrReplaced means that the log was deleted, moved or overwritten under the running process.
	ErrReplaced = errors.New("log was deleted or replaced while in use")
	// ErrUnsupportedVersion means that a file has a format version that this build cannot read.
	ErrUnsupportedVersion = errors.New("unsupported format version")
)

// These constants are persisted and cannot change.
const (
	segmentMagic      = "QRTLOG\r\n"
	formatVersion     = 1
	segmentHeaderSize = 40
	recordHeaderSize  = 56
	segmentSuffix     = ".log"

	flagCompressed = 1 << 0 // The payload is an S2 block.
	flagSummary    = 1 << 1 // The payload is a summary, not a raft.Write.
	flagGroupEnd   = 1 << 2 // The record is the last of its group.
)

var byteOrder = binary.LittleEndian

// ID distinguishes the files of one log from those of any other. The zero value names none.
type ID uint64

// Position is a point in the hash chain that every group of writes extends.
type Position struct {
	Sequence, Hash uint64
}

// directory locates and validates the segment files of one log.
type directory struct {
	fileSystem filesystem.FileSystem
	path       string
	id         ID
}

func (d directory) getSegmentPath(number uint64) string {
	return filepath.Join(d.path, fmt.Sprintf("%016d%s", number, segmentSuffix))
}

// listSegments returns the numbers of the segment files in ascending order.
func (d directory) listSegments() ([]uint64, error) {
	names, err := d.fileSystem.List(d.path)
	var numbers []uint64
	for _, name := range names {
		digits, isSegment := strings.CutSuffix(name, segmentSuffix)
		if number, err := strconv.ParseUint(digits, 10, 64); isSegment && len(digits) == 16 && err == nil {
			numbers = append(numbers, number)
		}
	}
	return numbers, err
}

// computeMarker returns the value that starts each record of a segment. It differs between segments, so
// the former content of a recycled file is invalid. No client knows it, so entry data cannot imitate a
// record.
func (d directory) computeMarker(number uint64) uint64 {
	var encoded [8]byte
	byteOrder.PutUint64(encoded[:], number)
	return xxh3.HashSeed(encoded[:], uint64(d.id))
}

type segmentHeader struct {
	id     ID
	number uint64
}

func (h segmentHeader) encode() []byte {
	buffer := byteOrder.AppendUint64([]byte(segmentMagic), formatVersion)
	buffer = byteOrder.AppendUint64(buffer, uint64(h.id))
	buffer = byteOrder.AppendUint64(buffer, h.number)
	return byteOrder.AppendUint64(buffer, xxh3.Hash(buffer))
}

func decodeSegmentHeader(data []byte) (segmentHeader, error) {
	if len(data) < segmentHeaderSize || string(data[:8]) != segmentMagic || byteOrder.Uint64(data[32:]) != xxh3.Hash(data[:32]) {
		return segmentHeader{}, fmt.Errorf("%w: invalid segment header", ErrCorrupt)
	}
	if version := byteOrder.Uint64(data[8:]); version != formatVersion {
		return segmentHeader{}, fmt.Errorf("%w: log segment has version %d, this build reads version %d",
			ErrUnsupportedVersion, version, formatVersion)
	}
	return segmentHeader{id: ID(byteOrder.Uint64(data[16:])), number: byteOrder.Uint64(data[24:])}, nil
}

// recordHeader has its own checksum, so that a record is recognizable after damage to an earlier one.
type recordHeader struct {
	// All records of a group share position.Sequence. position.Hash covers previousHash and the payload.
	position     Position
	previousHash uint64
	firstIndex   uint64 // 0 if the record holds no entry.
	length       uint32 // Of the stored payload.
	flags        uint32
}

func (h recordHeader) encodeInto(buffer []byte, marker uint64) {
	byteOrder.PutUint64(buffer, marker)
	byteOrder.PutUint64(buffer[8:], h.position.Sequence)
	byteOrder.PutUint64(buffer[16:], h.position.Hash)
	byteOrder.PutUint64(buffer[24:], h.previousHash)
	byteOrder.PutUint64(buffer[32:], h.firstIndex)
	byteOrder.PutUint32(buffer[40:], h.length)
	byteOrder.PutUint32(buffer[44:], h.flags)
	byteOrder.PutUint64(buffer[48:], xxh3.Hash(buffer[:48]))
}

func decodeRecordHeader(data []byte, marker uint64) (header recordHeader, isValid bool) {
	if len(data) < recordHeaderSize || byteOrder.Uint64(data) != marker || byteOrder.Uint64(data[48:]) != xxh3.Hash(data[:48]) {
		return recordHeader{}, false
	}
	return recordHeader{
		position:     Position{Sequence: byteOrder.Uint64(data[8:]), Hash: byteOrder.Uint64(data[16:])},
		previousHash: byteOrder.Uint64(data[24:]),
		firstIndex:   byteOrder.Uint64(data[32:]),
		length:       byteOrder.Uint32(data[40:]),
		flags:        byteOrder.Uint32(data[44:]),
	}, true
}

type record struct {
	recordHeader
	payload []byte
}

func (r record) getSize() int { return recordHeaderSize + len(r.payload) }

// decodeRecord verifies both checksums of the record at the start of data. The result aliases data.
func decodeRecord(data []byte, marker uint64) (decoded record, isValid bool) {
	header, isValid := decodeRecordHeader(data, marker)
	if !isValid || int(header.length) > len(data)-recordHeaderSize {
		return record{}, false
	}
	payload := data[recordHeaderSize:][:header.length]
	return record{header, payload}, xxh3.HashSeed(payload, header.previousHash) == header.position.Hash
}
