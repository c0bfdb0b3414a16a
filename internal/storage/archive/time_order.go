package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"quorate/internal/storage/changeset"
)

// Each leader stamps its changes with its own clock, so the times in a log need not ascend. A time selects a
// state only if the changes before it are a prefix of the log.

// getChangeTime returns the time of the change that ends with e, if any.
func (e Entry) getChangeTime() (_ time.Time, found bool) {
	if len(e.Data) == 0 {
		return time.Time{}, false
	}
	header, _, err := changeset.SplitEntry(e.Data)
	return time.UnixMilli(header.UnixMilliseconds), err == nil && header.IsFinal
}

// CutAtTimeReversal returns the longest prefix of entries whose times ascend, so that the names of segments show a reversal.
func CutAtTimeReversal(entries []Entry) []Entry {
	var latestTime time.Time
	for offset, entry := range entries {
		if changeTime, found := entry.getChangeTime(); found && changeTime.Before(latestTime) {
			return entries[:offset]
		} else if found {
			latestTime = changeTime
		}
	}
	return entries
}

func (t Target) includesTime(changeTime time.Time) bool {
	return changeTime.UnixMilli() < t.Time.UnixMilli()
}

// readChangeTimes returns the index and time of the changes in segment. For a damaged one, it returns those in its name.
func (h *History) readChangeTimes(ctx context.Context, segment Segment) (changes []Change, _ error) {
	entries, err := h.ReadSegment(ctx, segment)
	if errors.Is(err, ErrDamaged) {
		return slices.DeleteFunc([]Change{segment.Largest}, func(change Change) bool { return change.Index == 0 }), nil
	}
	for _, entry := range entries {
		if changeTime, found := entry.getChangeTime(); found {
			changes = append(changes, Change{Index: entry.Index, Time: changeTime})
		}
	}
	return changes, err
}

func selectSegmentsWithChanges(segments []Segment) []Segment {
	return slices.DeleteFunc(removeContainedSegments(segments), func(segment Segment) bool { return segment.LatestTime.UnixMilli() == 0 })
}

// findFirstExcludedIndex returns the index of the first change in segments that is not before target.Time, or 0.
// It returns an error if a later change is before that time.
func (h *History) findFirstExcludedIndex(ctx context.Context, segments []Segment, target Target) (firstExcluded uint64, _ error) {
	segments = selectSegmentsWithChanges(segments)
	first := slices.IndexFunc(segments, func(segment Segment) bool { return !target.includesTime(segment.LatestTime) })
	if first < 0 {
		return 0, nil
	}
	offsets, lastEarlier := []int{first}, first
	for offset := first + 1; offset < len(segments); offset++ {
		segment := segments[offset]
		if segment.LatestTime.Before(segments[offset-1].LatestTime) {
			offsets = append(offsets, offset-1, offset)
		}
		if target.includesTime(segment.LatestTime) || segment.Largest.Index > 0 && target.includesTime(segment.Largest.Time) {
			lastEarlier = offset
		}
	}
	offsets = append(offsets, lastEarlier, min(lastEarlier+1, len(segments)-1))
	slices.Sort(offsets)
	var lastIncluded uint64
	err := fetchInOrder(ctx, slices.Compact(offsets), func(ctx context.Context, offset int) ([]Change, error) {
		return h.readChangeTimes(ctx, segments[offset])
	}, func(_ int, changes []Change) error {
		for _, change := range changes {
			if target.includesTime(change.Time) {
				lastIncluded = max(lastIncluded, change.Index)
			} else if firstExcluded == 0 {
				firstExcluded = change.Index
			}
		}
		return nil
	})
	if err == nil && 0 < firstExcluded && firstExcluded < lastIncluded {
		err = fmt.Errorf("the leaders' clocks disagree around %s; --index %d ends before the first change with a later time, "+
			"and --index %d with the last change that has an earlier one", target, firstExcluded-1, lastIncluded)
	}
	return firstExcluded, err
}

// loadEarliestTime sets c.earliestTime if the writer of c has raised Head.StartTime to follow predecessor.
func (c *Coverage) loadEarliestTime(ctx context.Context, predecessor *History) (err error) {
	if c.Head.StartTime.After(predecessor.Head.EndTime) && c.Head.StartTime.Sub(predecessor.Head.StartTime) > time.Millisecond {
		return nil
	}
	if c.timeJumps, err = c.ReadTimeJumps(ctx); err != nil {
		return err
	}
	if c.predecessorJumps, err = predecessor.ReadTimeJumps(ctx); err != nil {
		return err
	}
	times := []time.Time{c.Head.EndTime}
	for _, name := range c.Checkpoints {
		times = append(times, name.EndTime)
	}
	segments, err := c.ListSegments(ctx, 0)
	if err != nil {
		return err
	}
	segments = selectSegmentsWithChanges(segments)
	err = fetchInOrder(ctx, slices.Concat(c.bridge, segments[:min(len(segments), 1)]), c.readChangeTimes, func(_ Segment, changes []Change) error {
		for _, change := range changes {
			times = append(times, change.Time)
		}
		return nil
	})
	c.earliestTime = slices.MinFunc(times, time.Time.Compare)
	return err
}

// hasReplacedBefore reports whether c, by its own clock, continued predecessor before target.Time.
func (c Coverage) hasReplacedBefore(predecessor Coverage, target Target) bool {
	return predecessor.IsContinuedBy(c.History) && !c.earliestTime.IsZero() && target.includesTime(c.earliestTime) && !c.hasSkippedTime(target.Time)
}

// hasSkippedTime reports whether the clock of c was set forward past instant, which that of its predecessor had shown.
func (c Coverage) hasSkippedTime(instant time.Time) bool {
	// A predecessor that was ahead by less than minClockError may have recorded no jump.
	const minClockError = time.Hour
	containsInstant := func(jump TimeJump) bool { return instant.After(jump.From) && instant.Before(jump.To) }
	return c.Head.StartTime.Sub(c.earliestTime) > minClockError &&
		slices.ContainsFunc(c.timeJumps, containsInstant) && !slices.ContainsFunc(c.predecessorJumps, containsInstant)
}
