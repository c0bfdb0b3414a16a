package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"quorate/internal/storage/changeset"
)

// Times within a period can decrease by up to maxClockStep, and by any amount within an inferred one. A time selects a state
// only if the changes before it are a prefix of the period.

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

// readChangeTimes returns the index and time of the changes in segment. For a damaged one, it returns those in its name.
func (h *History) readChangeTimes(ctx context.Context, segment Segment) ([]Change, error) {
	entries, err := h.ReadSegment(ctx, segment)
	if errors.Is(err, ErrDamaged) {
		return slices.DeleteFunc([]Change{segment.Largest}, func(change Change) bool { return change.Index == 0 }), nil
	}
	return listChangeTimes(entries), err
}

func listChangeTimes(entries []Entry) (changes []Change) {
	for _, entry := range entries {
		if changeTime, found := entry.getChangeTime(); found {
			changes = append(changes, Change{Index: entry.Index, Time: changeTime})
		}
	}
	return changes
}

func selectSegmentsWithChanges(segments []Segment) []Segment {
	return slices.DeleteFunc(removeContainedSegments(segments), func(segment Segment) bool { return segment.LatestTime.UnixMilli() == 0 })
}

// findChangesAround returns the last change of within that is before instant, and the index of the first one that is not. Each
// is zero if there is none. It returns an error if they are in the other order.
func (h *History) findChangesAround(ctx context.Context, segments []Segment, within period, instant time.Time) (lastIncluded Change, firstExcluded uint64, _ error) {
	segments = slices.DeleteFunc(selectSegmentsWithChanges(segments), func(segment Segment) bool {
		return segment.LastIndex <= within.firstIndex || segment.FirstIndex > within.lastIndex
	})
	first := slices.IndexFunc(segments, func(segment Segment) bool { return !segment.LatestTime.Before(instant) })
	if first < 0 {
		first = len(segments)
	}
	offsets, lastEarlier := []int{first - 1, first}, first
	for offset := first + 1; offset < len(segments); offset++ {
		segment := segments[offset]
		if segment.LatestTime.Before(segments[offset-1].LatestTime) {
			offsets = append(offsets, offset-1, offset)
		}
		if segment.LatestTime.Before(instant) || segment.Largest.Index > 0 && segment.Largest.Time.Before(instant) {
			lastEarlier = offset
		}
	}
	offsets = slices.DeleteFunc(append(offsets, lastEarlier, lastEarlier+1), func(offset int) bool { return offset < 0 || offset >= len(segments) })
	slices.Sort(offsets)
	err := fetchInOrder(ctx, slices.Compact(offsets), func(ctx context.Context, offset int) ([]Change, error) {
		if offset != first {
			return h.readChangeTimes(ctx, segments[offset])
		}
		entries, err := h.ReadSegment(ctx, segments[offset])
		return listChangeTimes(entries), err
	}, func(_ int, changes []Change) error {
		for _, change := range changes {
			switch {
			case change.Index <= within.firstIndex || change.Index > within.lastIndex:
			case change.Time.Before(instant) && change.Index > lastIncluded.Index:
				lastIncluded = change
			case !change.Time.Before(instant) && firstExcluded == 0:
				firstExcluded = change.Index
			}
		}
		return nil
	})
	if err == nil && 0 < firstExcluded && firstExcluded < lastIncluded.Index {
		err = fmt.Errorf("the leaders' clocks disagree around %s; --index %d ends before the first change with a later time, "+
			"and --index %d with the last change that has an earlier one", FormatTime(instant), firstExcluded-1, lastIncluded.Index)
	}
	return lastIncluded, firstExcluded, err
}

// skipChangesInFlight returns the index in laterSegments after the changes that the last leader of c had stamped, but
// not committed, at Head.EndTime. No state up to that time holds them. With an error, it returns the index that it reached.
func (c Coverage) skipChangesInFlight(ctx context.Context, laterSegments []Segment) (nextIndex uint64, _ error) {
	nextIndex = c.LastIndex + 1
	last, err := c.readEntry(ctx, c.LastIndex)
	if err != nil {
		return nextIndex, err
	}
	minimumTime := c.Head.EndTime.Add(-maxClockStep)
	if changeTime, found := last.getChangeTime(); found && changeTime.After(minimumTime) {
		minimumTime = changeTime
	}
	for _, segment := range laterSegments {
		if nextIndex < segment.FirstIndex || segment.LastIndex < nextIndex {
			continue
		}
		entries, err := c.ReadSegment(ctx, segment)
		if err != nil {
			return nextIndex, err
		}
		for _, entry := range entries[nextIndex-segment.FirstIndex:] {
			changeTime, found := entry.getChangeTime()
			if entry.Term != last.Term || found && (changeTime.Before(minimumTime) || changeTime.After(c.Head.EndTime)) {
				return nextIndex, nil
			} else if found {
				minimumTime = changeTime
			}
			nextIndex++
		}
	}
	return nextIndex, nil
}
