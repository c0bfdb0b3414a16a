package archive

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/zeebo/xxh3"

	"quorate/internal/platform/codec"
)

const (
	sweepCursorName = "sweep-cursor"
	// maxSampledObjects bounds the requests with which Inspect samples each of the pages and the log.
	maxSampledObjects = 128
)

// sweep verifies checksums in a cyclic order, which a stored cursor carries across calls and leaders.
type sweep struct {
	history *History
	// recordedNames, from the damage record, are verified in addition to the sample.
	recordedNames []string
	problems      []error
	corruptNames  []string
	// sampledBytes counts the content of the sample so far.
	sampledBytes int
}

// verifySample spends at most about half of sampleBytes on segmentNames, and the remainder on pageNames.
func (s *sweep) verifySample(ctx context.Context, segmentNames, pageNames []string, sampleBytes int) error {
	cursors, _, err := s.history.archive.readStrings(ctx, s.history.joinName(sweepCursorName))
	if err != nil {
		return err
	}
	cursors = append(cursors, "", "")
	segmentCursor, err := s.verifyObjects(ctx, logDirectory, segmentNames, cursors[0], sampleBytes/2)
	if err != nil {
		return err
	}
	pageCursor, err := s.verifyObjects(ctx, pageDirectory, pageNames, cursors[1], max(sampleBytes, s.sampledBytes+sampleBytes/2))
	if err != nil || segmentCursor == cursors[0] && pageCursor == cursors[1] {
		return err
	}
	return s.history.archive.putStrings(ctx, s.history.joinName(sweepCursorName), []string{segmentCursor, pageCursor})
}

// verifyObjects reads the names after cursor until sampledBytes reaches limitBytes. It returns the last of them,
// or cursor if it has read all.
func (s *sweep) verifyObjects(ctx context.Context, directory string, names []string, cursor string, limitBytes int) (string, error) {
	// In the order of the names themselves, new objects could keep the sweep from ever returning to old ones.
	firstHash := xxh3.HashString(cursor) + 1
	names = slices.SortedFunc(slices.Values(names), func(first, second string) int {
		return cmp.Compare(xxh3.HashString(first)-firstHash, xxh3.HashString(second)-firstHash)
	})
	sampledCount := 0
	for _, name := range names {
		isSampled := s.sampledBytes < limitBytes && sampledCount < maxSampledObjects
		if !isSampled && !slices.Contains(s.recordedNames, name) {
			continue
		}
		sizeBytes := 0
		err := s.history.archive.readAndRepairObject(ctx, s.history.joinName(directory, name), true, func(reader *codec.Reader) {
			sizeBytes = len(reader.ReadFixed(reader.Len()))
		})
		if errors.Is(err, ErrDamaged) {
			s.problems, s.corruptNames = append(s.problems, err), append(s.corruptNames, name)
		} else if err != nil {
			return cursor, err
		}
		if isSampled {
			sampledCount, s.sampledBytes = sampledCount+1, s.sampledBytes+sizeBytes
		}
	}
	if sampledCount == 0 || sampledCount == len(names) {
		return cursor, nil
	}
	return names[sampledCount-1], nil
}
