package raftlog

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"quorate/internal/consensus/raft"
	"quorate/internal/storage/filesystem"
)

// DefaultSegmentSize is the default of Config.SegmentSize.
const DefaultSegmentSize = 8 << 20

// Config describes a log to Load.
type Config struct {
	FileSystem  filesystem.FileSystem
	Directory   string
	SegmentSize int64
	// ExpectedID is the log's ID, if the caller knows it.
	ExpectedID ID
	// VerifyAll checks every record. Otherwise an older segment is checked when it is first read, and at
	// both ends now if it may hold an uncommitted entry.
	VerifyAll bool
}

// Recovery is what Load found. Nothing on disk changes before Open, so the caller can first record that
// the log is damaged: a crash during the repair must not leave a shorter log that looks intact.
type Recovery struct {
	// Damage wraps ErrCorrupt if durable state was lost. A torn tail is not damage. If it is not nil,
	// Open continues in a new segment and preserves the existing files; the caller may set it for that.
	Damage error
	// Position is the end of the last readable group. Its Sequence is 0 if there is none.
	Position Position
	// HasTornTail reports that an incomplete group follows Position.
	HasTornTail bool

	directory
	segmentSize int64
	numbers     []uint64 // Of all segment files, ascending.
	state       summary
	hashes      []uint64 // Of the groups up to Position, since the one before the newest segment.
	lastGroup   []byte
	orphans     []orphan
}

// Load reads a log without changing it. A missing directory is an empty log.
func Load(config Config) (*Recovery, error) {
	recovery := &Recovery{
		directory:   directory{fileSystem: config.FileSystem, path: config.Directory, id: config.ExpectedID},
		segmentSize: cmp.Or(config.SegmentSize, DefaultSegmentSize),
	}
	var err error
	if recovery.numbers, err = recovery.listSegments(); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if err := recovery.selectID(); err != nil {
		return nil, err
	}
	if err := recovery.loadNewestSegment(); err != nil {
		return nil, err
	}
	return recovery, recovery.verifySealedSegments(config.VerifyAll)
}

// ID returns the ID of the log that was found.
func (r *Recovery) ID() ID { return r.id }

// Restored returns the readable state.
func (r *Recovery) Restored() raft.Restored { return r.state.cloneRestored() }

// FindHash returns the chain's hash at sequence, unless that is after Position or before the newest
// segment.
func (r *Recovery) FindHash(sequence uint64) (hash uint64, isFound bool) {
	if sequence > r.Position.Sequence || r.Position.Sequence-sequence >= uint64(len(r.hashes)) {
		return 0, false
	}
	return r.hashes[uint64(len(r.hashes))-1-(r.Position.Sequence-sequence)], true
}

// recordDamage keeps the first ErrCorrupt in r.Damage and returns any other error.
func (r *Recovery) recordDamage(err error) error {
	if !errors.Is(err, ErrCorrupt) {
		return err
	}
	r.Damage = cmp.Or(r.Damage, err)
	return nil
}

// selectID prefers the expected ID, and otherwise takes that of the newest valid header.
func (r *Recovery) selectID() error {
	var newestID ID
	for _, number := range slices.Backward(r.numbers) {
		header, err := r.readHeader(number)
		if err != nil || (header.id == r.id && r.id != 0) {
			return err
		}
		newestID = cmp.Or(newestID, header.id)
	}
	r.id = cmp.Or(newestID, r.id)
	return nil
}

// readHeader returns the zero header if the file has no valid one.
func (d directory) readHeader(number uint64) (segmentHeader, error) {
	data, err := d.readRange(number, 0, segmentHeaderSize)
	if err != nil {
		return segmentHeader{}, err
	}
	header, err := decodeSegmentHeader(data)
	if errors.Is(err, ErrUnsupportedVersion) {
		return header, fmt.Errorf("%s: %w", d.getSegmentPath(number), err)
	}
	return header, nil
}

func (d directory) verifyHeader(number uint64) error {
	header, err := d.readHeader(number)
	if err == nil && header != (segmentHeader{id: d.id, number: number}) {
		return d.newCorruptionError(number, "is missing, has an invalid header or belongs to another log")
	}
	return err
}

// verifySealedSegments truncates the state to the entries before the first unreadable one.
func (r *Recovery) verifySealedSegments(verifyAll bool) error {
	readableIndex := r.state.LastIndex
	for live, lastIndex := range r.state.iterateLiveSegments {
		// The loss of committed entries leaves the state whole, and a database replaces them.
		if live == r.state.getActiveSegment() || lastIndex <= r.state.Commit {
			continue
		}
		if err := r.recordDamage(r.verifySegmentEnds(live)); err != nil {
			return err
		}
	}
	if !verifyAll && r.Damage == nil {
		return nil
	}
	for live := range r.state.iterateLiveSegments {
		prefix, lastIndex, err := r.findReadablePrefix(live)
		if err == nil {
			continue
		}
		if err := r.recordDamage(err); err != nil {
			return err
		}
		live.lastOffset, live.end, live.lastHash = prefix.lastOffset, prefix.end, prefix.lastHash
		readableIndex = min(readableIndex, max(lastIndex, r.state.Base.Index))
	}
	r.state.truncateAfter(readableIndex)
	return nil
}

// verifySegmentEnds detects a missing, foreign, truncated or outdated file with two short reads.
func (d directory) verifySegmentEnds(sealed *segment) error {
	if err := d.verifyHeader(sealed.number); err != nil {
		return err
	}
	data, err := d.readRange(sealed.number, sealed.lastOffset, sealed.lastOffset+recordHeaderSize)
	header, isValid := decodeRecordHeader(data, d.computeMarker(sealed.number))
	if err == nil && (!isValid || header.position.Hash != sealed.lastHash) {
		return d.newCorruptionError(sealed.number, "lacks its last record at offset %d", sealed.lastOffset)
	}
	return err
}

// findReadablePrefix verifies every record of live. With ErrCorrupt it returns the valid records before
// the damage, and the index up to which their entries are known to be the live ones: an unreadable
// record may have replaced the others, in which case their terms differ from the summary's.
func (r *Recovery) findReadablePrefix(live *segment) (prefix *segment, lastIndex raft.Index, err error) {
	prefix, lastIndex = newSegment(live.number), live.firstIndex-1
	if err := r.verifyHeader(live.number); err != nil {
		return prefix, lastIndex, err
	}
	err = r.scanRecords(live.number, segmentHeaderSize, live.end, func(current record) error {
		if current.firstIndex != 0 {
			write, err := current.decodeWrite()
			if err != nil {
				return err
			}
			lastIndex = min(lastIndex, raft.Index(current.firstIndex)-1)
			for _, entry := range write.Entries {
				if entry.Index == lastIndex+1 && r.state.matchesTerm(entry) {
					lastIndex++
				}
			}
		}
		prefix.addRecord(current.recordHeader)
		return nil
	})
	if err == nil && prefix.lastHash != live.lastHash {
		err = r.newCorruptionError(live.number, "belongs to another history of this log")
	}
	if prefix.firstIndex != live.firstIndex {
		lastIndex = live.firstIndex - 1
	}
	return prefix, lastIndex, err
}

// matchesTerm reports whether entry is compacted, or has the term that s records for its index.
func (s *summary) matchesTerm(entry raft.Entry) bool {
	for _, start := range slices.Backward(s.Terms) {
		if start.Index <= entry.Index {
			return start.Term == entry.Term
		}
	}
	return true
}
