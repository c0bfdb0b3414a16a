package raftlog

import (
	"bytes"
	"cmp"
	"slices"

	"quorate/internal/consensus/raft"
	"quorate/internal/storage/filesystem"
)

// orphan is a valid record header that the hash chain does not reach.
type orphan struct {
	number    uint64
	offset    int
	sequence  uint64
	hardState *raft.HardState // nil unless the payload is readable and has one.
}

// loadNewestSegment replays the newest segment that has a complete group. The files after it are spares.
func (r *Recovery) loadNewestSegment() error {
	for position, number := range slices.Backward(r.numbers) {
		if err := r.recordDamage(r.verifyHeader(number)); err != nil {
			return err
		}
		data, err := filesystem.ReadFile(r.fileSystem, r.getSegmentPath(number))
		if err != nil {
			return err
		}
		end := r.replaySegment(number, data)
		r.orphans = append(r.findOrphans(number, data, end), r.orphans...)
		if r.Position.Sequence > 0 {
			r.HasTornTail = len(r.orphans) > 0 || r.startsNextGroup(number, data[end:])
			break
		}
		if number > 1 && (position == 0 || r.numbers[position-1] != number-1) {
			r.Damage = cmp.Or(r.Damage, r.newCorruptionError(number-1, "is missing"))
		}
	}
	r.examineOrphans()
	return nil
}

// examineOrphans tells a torn tail from corruption. A group is written only once its predecessor is
// durable, so a record of a later group proves that the unreadable one was complete.
func (r *Recovery) examineOrphans() {
	for _, found := range r.orphans {
		if found.sequence > r.Position.Sequence+1 && r.Damage == nil {
			r.Damage = r.newCorruptionError(found.number, "has group %d at offset %d, but group %d is unreadable",
				found.sequence, found.offset, r.Position.Sequence+1)
		}
	}
	for _, found := range r.orphans {
		if r.Damage != nil && found.hardState != nil && found.sequence > r.Position.Sequence {
			r.state.HardState = *found.hardState
		}
	}
}

// startsNextGroup reports whether data starts with a recognizable part of the next record header.
func (r *Recovery) startsNextGroup(number uint64, data []byte) bool {
	return len(data) >= 16 &&
		(byteOrder.Uint64(data) == r.computeMarker(number) || byteOrder.Uint64(data[8:]) == r.Position.Sequence+1)
}

// replaySegment applies the complete groups in data and returns the offset after the last one.
func (r *Recovery) replaySegment(number uint64, data []byte) int {
	marker := r.computeMarker(number)
	end := min(segmentHeaderSize, len(data))
	var group []record
	var expected Position
	for offset := end; ; {
		current, isValid := decodeRecord(data[offset:], marker)
		isFirst := offset == segmentHeaderSize
		if !isValid || isFirst != (current.flags&flagSummary != 0) ||
			(!isFirst && expected != Position{current.position.Sequence, current.previousHash}) {
			return end
		}
		group, expected, offset = append(group, current), current.position, offset+current.getSize()
		if current.flags&flagGroupEnd == 0 {
			continue
		}
		if err := r.replayGroup(number, group); err != nil {
			r.Damage = cmp.Or(r.Damage, r.newCorruptionError(number, "at offset %d: %v", end, err))
			r.state, r.Position, r.hashes = summary{}, Position{}, nil
			return r.replaySegment(number, data[:end])
		}
		r.Position, r.hashes, r.lastGroup = expected, append(r.hashes, expected.Hash), data[end:offset]
		group, end = group[:0], offset
		expected.Sequence++
	}
}

func (r *Recovery) replayGroup(number uint64, group []record) error {
	for _, current := range group {
		if current.flags&flagSummary != 0 {
			state, err := current.decodeSummary()
			if err != nil {
				return err
			}
			state.segments = append(state.segments, newSegment(number))
			r.state, r.hashes = state, []uint64{current.previousHash}
		} else {
			write, err := current.decodeWrite()
			if err != nil {
				return err
			}
			if err := r.state.applyWrite(write); err != nil {
				return err
			}
		}
		r.state.getActiveSegment().addRecord(current.recordHeader)
	}
	return nil
}

func (d directory) findOrphans(number uint64, data []byte, offset int) []orphan {
	marker := d.computeMarker(number)
	pattern := byteOrder.AppendUint64(nil, marker)
	var orphans []orphan
	for ; ; offset++ {
		distance := bytes.Index(data[offset:], pattern)
		if distance < 0 {
			return orphans
		}
		offset += distance
		if header, isValid := decodeRecordHeader(data[offset:], marker); isValid {
			orphans = append(orphans, orphan{number, offset, header.position.Sequence, extractHardState(data[offset:], marker)})
		}
	}
}

func extractHardState(data []byte, marker uint64) *raft.HardState {
	current, isValid := decodeRecord(data, marker)
	if !isValid {
		return nil
	}
	if current.flags&flagSummary != 0 {
		if state, err := current.decodeSummary(); err == nil {
			return &state.HardState
		}
	} else if write, err := current.decodeWrite(); err == nil {
		return write.HardState
	}
	return nil
}
