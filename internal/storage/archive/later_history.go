package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"
)

// maxCommitDelay is the longest period from the time of a change to its commit that does not count as a clock error.
const maxCommitDelay = 5 * time.Second

// linkLaterHistories sets the laterHistories of each of coverages.
func linkLaterHistories(coverages []Coverage) {
	var histories []*History
	for _, coverage := range coverages {
		histories = append(histories, coverage.History)
	}
	for _, other := range coverages {
		predecessors := other.ListPredecessors(histories)
		for offset, coverage := range coverages {
			isSuccessor := coverage.IsContinuedBy(other.History) || slices.Contains(predecessors, coverage.History)
			isInOtherArchive := other.archive != coverage.archive && other.ID.ClusterID == coverage.ID.ClusterID
			if other.LastIndex > coverage.LastIndex && (isSuccessor || isInOtherArchive) {
				coverages[offset].laterHistories = append(coverages[offset].laterHistories, other)
			}
		}
	}
}

// checkLaterHistories refuses a target that includes an entry after c.LastIndex.
func (c Coverage) checkLaterHistories(ctx context.Context, target Target) (err error) {
	for _, later := range c.laterHistories {
		isIncluded := target.isLatest()
		if !target.Time.IsZero() && !later.hasSkippedTime(target.Time) {
			if isIncluded, err = later.hasIncludedChange(ctx, target, c); err != nil {
				return err
			}
		}
		if isIncluded && later.archive != c.archive {
			return fmt.Errorf("the two archives disagree on %s: one ends at index %d, and the other at index %d; "+
				"use --index, or pass only one of them as --archive-url", target, c.LastIndex, later.LastIndex)
		} else if isIncluded {
			return fmt.Errorf("the leaders' clocks disagree around %s; use --index, or choose a history with --history:\n  %s\n  %s", target, c, later)
		}
	}
	return nil
}

// hasIncludedChange reports whether a change that was made after the end of former precedes target.Time.
func (c Coverage) hasIncludedChange(ctx context.Context, target Target, former Coverage) (bool, error) {
	segments, err := c.ListSegments(ctx, former.LastIndex+1)
	if err != nil {
		return false, err
	}
	segments = slices.Concat(selectSegmentsWithChanges(slices.Clone(c.bridge)), selectSegmentsWithChanges(segments))
	firstIndex, err := former.skipChangesInFlight(ctx, segments)
	if err != nil && !errors.Is(err, ErrDamaged) {
		return false, err
	}
	segments = slices.DeleteFunc(segments, func(segment Segment) bool { return segment.LastIndex < firstIndex })
	isIncluded := func(change Change) bool { return change.Index >= firstIndex && target.includesTime(change.Time) }
	for offset, segment := range segments {
		changes := []Change{segment.Largest}
		if offset == 0 || segment.LatestTime.Before(segments[offset-1].LatestTime) {
			if changes, err = c.readChangeTimes(ctx, segment); err != nil {
				return false, err
			}
		}
		if slices.ContainsFunc(changes, isIncluded) {
			return true, nil
		}
	}
	return false, nil
}

// skipChangesInFlight returns the index in laterSegments after the changes that the last leader of c had stamped, but
// not committed, at Head.EndTime. No state up to that time holds them. With an error, it returns the index that it reached.
func (c Coverage) skipChangesInFlight(ctx context.Context, laterSegments []Segment) (nextIndex uint64, _ error) {
	nextIndex = c.LastIndex + 1
	last, err := c.readEntry(ctx, c.LastIndex)
	if err != nil {
		return nextIndex, err
	}
	minimumTime := c.Head.EndTime.Add(-maxCommitDelay)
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
