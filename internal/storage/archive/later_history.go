package archive

import (
	"context"
	"fmt"
	"slices"
)

// linkLaterHistories sets the laterHistories of each of coverages.
func linkLaterHistories(coverages []Coverage) {
	for offset, coverage := range coverages {
		for _, other := range coverages {
			isSuccessor := coverage.IsContinuedBy(other.History) && other.earliestTime.IsZero() // Otherwise hasReplacedBefore decides.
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
		if !target.Time.IsZero() {
			if isIncluded, err = later.hasIncludedChange(ctx, target, c.LastIndex+1); err != nil {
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

// hasIncludedChange reports whether a change at firstIndex or later precedes target.Time.
func (c Coverage) hasIncludedChange(ctx context.Context, target Target, firstIndex uint64) (bool, error) {
	segments, err := c.ListSegments(ctx, firstIndex)
	if err != nil {
		return false, err
	}
	segments = slices.Concat(selectSegmentsWithChanges(slices.Clone(c.bridge)), selectSegmentsWithChanges(segments))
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
