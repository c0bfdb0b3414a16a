package archive

import (
	"context"
	"errors"
	"slices"
)

// Inspection is the result of Inspect.
type Inspection struct {
	// Damage wraps ErrDamaged and describes the first problem. It is nil if none was found.
	Damage error
	// CorruptNames holds the base names of the objects that exist but failed their checksum.
	CorruptNames []string
}

// Inspect checks that every object exists that a restore from checkpoint up to lastIndex reads. It also
// verifies the checksums of the objects in the damage record, and of about sampleBytes after those of the previous call.
// The error is a failure to reach the store.
func (h *History) Inspect(ctx context.Context, checkpoint *Checkpoint, lastIndex uint64, sampleBytes int) (Inspection, error) {
	pageNames := checkpoint.listObjectNames()
	missingNames, err := h.findMissingPageObjects(ctx, pageNames)
	if err != nil {
		return Inspection{}, err
	}
	segments, err := h.ListSegments(ctx, checkpoint.StartIndex+1)
	if err != nil {
		return Inspection{}, err
	}
	problems := h.findGaps(segments, checkpoint.StartIndex, lastIndex)
	if len(missingNames) > 0 {
		problems = append(problems, newMissingObjectError(h.joinName(pageDirectory, missingNames[0])))
	}
	var segmentNames []string
	for _, segment := range removeContainedSegments(segments) {
		segmentNames = append(segmentNames, segment.formatName())
	}
	recordedNames, _, err := h.ReadDamageRecord(ctx)
	if err != nil {
		return Inspection{}, err
	}
	current := sweep{history: h, recordedNames: recordedNames, problems: problems}
	if err := current.verifySample(ctx, segmentNames, pageNames, sampleBytes); err != nil || len(current.problems) == 0 {
		return Inspection{}, err
	}
	return Inspection{Damage: current.problems[0], CorruptNames: current.corruptNames}, nil
}

// listObjectNames returns the sorted names of the objects that hold the pages of c.
func (c *Checkpoint) listObjectNames() (names []string) {
	for _, stored := range c.chunks {
		names = append(names, stored.formatBaseName())
		if stored.deltaIndex != 0 {
			names = append(names, stored.formatDeltaName())
		}
	}
	slices.Sort(names)
	return names
}

// findMissingPageObjects skips the parts of the listing between sortedNames, which hold other checkpoints' objects.
func (h *History) findMissingPageObjects(ctx context.Context, sortedNames []string) (missingNames []string, _ error) {
	for startAfter := ""; len(sortedNames) > 0; {
		startAfter = max(startAfter, sortedNames[0][:len(sortedNames[0])-1])
		listed, hasMore, err := h.archive.listPage(ctx, h.joinName(pageDirectory), startAfter)
		if err != nil {
			return nil, err
		}
		if hasMore {
			startAfter = listed[len(listed)-1]
		}
		for ; len(sortedNames) > 0 && (!hasMore || sortedNames[0] <= startAfter); sortedNames = sortedNames[1:] {
			if _, found := slices.BinarySearch(listed, sortedNames[0]); !found {
				missingNames = append(missingNames, sortedNames[0])
			}
		}
	}
	return missingNames, nil
}

// findGaps returns an error for each range of the entries after startIndex, up to endIndex, that segments lack.
func (h *History) findGaps(segments []Segment, startIndex, endIndex uint64) (gaps []error) {
	nextIndex := startIndex + 1
	for _, segment := range append(removeContainedSegments(segments), Segment{FirstIndex: endIndex + 1}) {
		if segment.FirstIndex > nextIndex && nextIndex <= endIndex {
			gaps = append(gaps, h.newGapError(nextIndex, segment.FirstIndex-1))
		}
		nextIndex = segment.LastIndex + 1
	}
	return gaps
}

// FindMissingObject returns an error that wraps ErrDamaged if a listing shows that the oldest checkpoint
// cannot restore every state of the range.
func (c Coverage) FindMissingObject(ctx context.Context) error {
	position := slices.IndexFunc(c.Checkpoints, func(name CheckpointName) bool { return name.Number >= c.Head.FirstCheckpoint })
	if position < 0 {
		return nil
	}
	oldest, err := c.ReadCheckpoint(ctx, c.Checkpoints[position])
	if err != nil {
		return err
	}
	inspection, err := c.Inspect(ctx, oldest, c.Head.LastIndex, 0)
	return errors.Join(err, inspection.Damage)
}
