package archive

import (
	"context"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/klauspost/compress/zstd"

	"quorate/internal/platform/codec"
	"quorate/internal/storage/objectstore"
)

// These constructors fail only for invalid options.
var (
	zstdEncoder, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false), zstd.WithEncoderConcurrency(1))
	zstdDecoder, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(objectstore.MaxObjectBytes))
)

// Entry is a committed log entry.
type Entry struct {
	Index, Term uint64
	// Data is a part of a changeset, or empty for an entry of another kind.
	Data []byte
	// Fingerprint is a hash of the content of the entry, whatever its kind.
	Fingerprint uint64
}

// Matches reports whether other, an entry with the same index, has the same term and content.
func (e Entry) Matches(other Entry) bool {
	return e.Term == other.Term && e.Fingerprint == other.Fingerprint
}

// Segment describes an object that holds consecutive entries. All fields are in its name, so that a
// listing is enough to find a time or a large change.
type Segment struct {
	FirstIndex, LastIndex uint64
	// LatestTime is the highest time of the changes that end in the segment, and Largest the largest of them.
	LatestTime time.Time
	Largest    Change
	// FirstOperation is the first change that may belong to an Operation, without its size. Its Index is 0 without one.
	FirstOperation Change
	// directory is the full name of the one in which a listing found the segment, in archive.
	directory string
	archive   *Archive
}

func formatIndex(index uint64) string { return fmt.Sprintf("%016d", index) }

// parseNumbers returns the count numbers that hyphens separate in name, or nil.
func parseNumbers(name string, count int) []uint64 {
	numbers := make([]uint64, 0, count)
	for field := range strings.SplitSeq(name, "-") {
		number, err := strconv.ParseUint(field, 10, 63)
		if err != nil {
			return nil
		}
		numbers = append(numbers, number)
	}
	if len(numbers) != count {
		return nil
	}
	return numbers
}

const segmentFieldCount = 8

func (s Segment) formatName() string {
	return fmt.Sprintf("%s-%d-%d-%d-%d-%d-%d-%d", formatIndex(s.LastIndex), s.FirstIndex, max(s.LatestTime.UnixMilli(), 0),
		s.Largest.Index, max(s.Largest.Time.UnixMilli(), 0), s.Largest.PageCount,
		s.FirstOperation.Index, max(s.FirstOperation.Time.UnixMilli(), 0))
}

// ListSegments returns the segments that end at minimumIndex or later, in the order of LastIndex.
// Segments of different leaders can overlap.
func (h *History) ListSegments(ctx context.Context, minimumIndex uint64) ([]Segment, error) {
	return h.listSegmentsIn(ctx, logDirectory, minimumIndex)
}

func (h *History) listSegmentsIn(ctx context.Context, directory string, minimumIndex uint64) ([]Segment, error) {
	directory = h.joinName(directory)
	names, err := h.listSegmentNames(ctx, directory, minimumIndex)
	var segments []Segment
	for _, name := range names {
		if fields := parseNumbers(name, segmentFieldCount); fields != nil && 0 < fields[1] && fields[1] <= fields[0] {
			segments = append(segments, Segment{
				LastIndex: fields[0], FirstIndex: fields[1], LatestTime: time.UnixMilli(int64(fields[2])),
				Largest:        Change{Index: fields[3], Time: time.UnixMilli(int64(fields[4])), PageCount: fields[5]},
				FirstOperation: Change{Index: fields[6], Time: time.UnixMilli(int64(fields[7]))},
				directory:      directory, archive: h.archive,
			})
		}
	}
	return segments, err
}

// removeContainedSegments drops each of segments, a result of ListSegments, whose entries another one holds.
func removeContainedSegments(segments []Segment) []Segment {
	var kept []Segment
	for _, segment := range slices.Backward(segments) {
		if len(kept) == 0 || segment.FirstIndex < kept[len(kept)-1].FirstIndex {
			kept = append(kept, segment)
		}
	}
	slices.Reverse(kept)
	return kept
}

// PutSegment stores entries, which are consecutive and not empty. meter has seen the entries before them.
// hasJob says that a long operation ran while they were logged.
func (h *History) PutSegment(ctx context.Context, entries []Entry, meter *ChangeMeter, hasJob bool) error {
	return h.putSegmentIn(ctx, logDirectory, entries, meter, hasJob)
}

func (h *History) putSegmentIn(ctx context.Context, directory string, entries []Entry, meter *ChangeMeter, hasJob bool) error {
	segment := Segment{FirstIndex: entries[0].Index, LastIndex: entries[len(entries)-1].Index}
	changes, err := meter.measureChanges(entries)
	if err != nil {
		return err
	}
	for _, change := range changes {
		if change.Time.After(segment.LatestTime) {
			segment.LatestTime = change.Time
		}
		if (hasJob || change.isOperation()) && segment.FirstOperation.Index == 0 {
			segment.FirstOperation = change
		}
		if change.PageCount > segment.Largest.PageCount {
			segment.Largest = change
		}
	}
	return h.archive.putObject(ctx, h.joinName(directory, segment.formatName()), zstdEncoder.EncodeAll(EncodeEntries(entries), nil))
}

// EncodeEntries omits the indexes of entries, which are consecutive.
func EncodeEntries(entries []Entry) (content []byte) {
	for _, entry := range entries {
		content = codec.AppendBytes(appendUints(content, entry.Term, entry.Fingerprint), entry.Data)
	}
	return content
}

// DecodeEntries reads a result of EncodeEntries.
func DecodeEntries(reader *codec.Reader, firstIndex, lastIndex uint64) (entries []Entry) {
	for index := firstIndex; index <= lastIndex && reader.Err() == nil; index++ {
		entries = append(entries, Entry{Index: index, Term: reader.ReadUint(), Fingerprint: reader.ReadUint(), Data: reader.ReadBytes()})
	}
	return entries
}

// ReadSegment returns the entries of segment.
func (h *History) ReadSegment(ctx context.Context, segment Segment) ([]Entry, error) {
	var entries []Entry
	err := segment.archive.readObject(ctx, path.Join(segment.directory, segment.formatName()), func(reader *codec.Reader) {
		content, err := zstdDecoder.DecodeAll(reader.ReadFixed(reader.Len()), nil)
		if err != nil {
			reader.Fail("%v", err)
			return
		}
		*reader = codec.NewReader(content)
		entries = DecodeEntries(reader, segment.FirstIndex, segment.LastIndex)
	})
	return entries, err
}

func (h *History) newGapError(firstIndex, lastIndex uint64) error {
	return newDamageError("log entries %d to %d are missing from %s", firstIndex, lastIndex, h.joinName(logDirectory))
}
