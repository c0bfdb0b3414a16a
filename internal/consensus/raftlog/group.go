package raftlog

import (
	"fmt"
	"slices"

	"github.com/klauspost/compress/s2"
	"github.com/zeebo/xxh3"

	"quorate/internal/consensus/raft"
)

const (
	// recordDataSize is the entry data after which a group continues in another record. It bounds what a
	// reader decodes to reach one entry.
	recordDataSize = 256 << 10
	// minCompressedSize is the smallest payload that is compressed (journal/decisions/log-commit-path.md).
	minCompressedSize = 512
	// maxReusedBufferSize keeps one large group from holding memory after it is written.
	maxReusedBufferSize = 4 << 20
)

// groupEncoder builds the records of one group. Its buffers are reused from group to group.
type groupEncoder struct {
	marker   uint64
	position Position
	// merged has the effect of the writes added so far, so that they are compressed together.
	merged  raft.Write
	payload []byte
	output  []byte
	headers []recordHeader
}

// releaseGroup drops the references to the group's entries and any oversized buffer.
func (e *groupEncoder) releaseGroup() {
	if cap(e.output) > maxReusedBufferSize {
		*e = groupEncoder{}
		return
	}
	clear(e.merged.Entries)
	e.merged, e.output, e.headers = raft.Write{Entries: e.merged.Entries[:0]}, e.output[:0], e.headers[:0]
}

// mergeWrite adds a write that state has just accepted.
func (e *groupEncoder) mergeWrite(write raft.Write, state *summary) {
	merged := &e.merged
	if write.HardState != nil {
		merged.HardState = write.HardState
	}
	keptCount := len(merged.Entries)
	if write.Reset != nil {
		merged.Reset, merged.Compact, keptCount = write.Reset, nil, 0
	}
	for len(write.Entries) > 0 && keptCount > 0 && merged.Entries[keptCount-1].Index >= write.Entries[0].Index {
		keptCount--
	}
	merged.Entries = slices.Replace(merged.Entries, keptCount, len(merged.Entries), write.Entries...)
	if write.Compact != nil && write.Compact.Index == state.Base.Index {
		merged.Compact = write.Compact
	}
	merged.Commit = state.Commit
}

func (e *groupEncoder) encodeSummary(state *summary) error {
	e.payload = appendSummary(e.payload[:0], state)
	return e.encodeRecord(0, flagSummary)
}

// encodeMergedWrite ends the group.
func (e *groupEncoder) encodeMergedWrite() error {
	part := raft.Write{HardState: e.merged.HardState, Reset: e.merged.Reset}
	for remaining := e.merged.Entries; ; part = (raft.Write{}) {
		var firstIndex raft.Index
		var flags uint32
		count := 0
		for size := 0; count < len(remaining) && (count == 0 || size+len(remaining[count].Data) <= recordDataSize); count++ {
			firstIndex, size = remaining[0].Index, size+len(remaining[count].Data)
		}
		if part.Entries, remaining = remaining[:count], remaining[count:]; len(remaining) == 0 {
			part.Compact, part.Commit, flags = e.merged.Compact, e.merged.Commit, flagGroupEnd
		}
		e.payload = appendWrite(e.payload[:0], part)
		if err := e.encodeRecord(firstIndex, flags); err != nil || len(remaining) == 0 {
			return err
		}
	}
}

// encodeRecord appends e.payload to the output as one record.
func (e *groupEncoder) encodeRecord(firstIndex raft.Index, flags uint32) error {
	if len(e.payload) > maxPayloadSize {
		return fmt.Errorf("record at index %d has %d bytes, the limit is %d", firstIndex, len(e.payload), maxPayloadSize)
	}
	headerOffset := len(e.output)
	payloadOffset := headerOffset + recordHeaderSize
	e.output = slices.Grow(e.output, recordHeaderSize+s2.MaxEncodedLen(len(e.payload)))
	stored := e.output[payloadOffset:cap(e.output)]
	if len(e.payload) >= minCompressedSize {
		stored, flags = s2.Encode(stored, e.payload), flags|flagCompressed
	} else {
		stored = stored[:copy(stored, e.payload)]
	}
	e.output = e.output[:payloadOffset+len(stored)]
	header := recordHeader{previousHash: e.position.Hash, firstIndex: uint64(firstIndex), length: uint32(len(stored)), flags: flags}
	e.position.Hash = xxh3.HashSeed(stored, e.position.Hash)
	header.position = e.position
	header.encodeInto(e.output[headerOffset:], e.marker)
	e.headers = append(e.headers, header)
	return nil
}
