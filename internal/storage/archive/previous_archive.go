package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
)

// SelectHistoryWithPrevious is ListCoverage and SelectHistory for a cluster that wrote to previous before a. The
// checkpoints of previous then restore the states before the first checkpoint in a.
func (a *Archive) SelectHistoryWithPrevious(ctx context.Context, previous *Archive, prefix string, target Target) (Coverage, error) {
	coverages, err := listCoverage(ctx, prefix, previous, a)
	if err != nil {
		return Coverage{}, err
	}
	if !target.Time.IsZero() {
		return selectTime(ctx, coverages, target)
	}
	byArchive := map[*Archive][]Coverage{}
	for _, coverage := range coverages {
		byArchive[coverage.archive] = append(byArchive[coverage.archive], coverage)
	}
	index := cmp.Or(target.Index, latestIndex)
	mayCover := func(coverage Coverage) bool { return coverage.mayCover(index) }
	if !slices.ContainsFunc(byArchive[a], mayCover) && slices.ContainsFunc(byArchive[previous], mayCover) {
		return SelectHistory(ctx, byArchive[previous], target)
	}
	selected, err := SelectHistory(ctx, byArchive[a], target)
	if err != nil || index != latestIndex {
		return selected, err
	}
	for _, other := range byArchive[previous] {
		if other.ID.ClusterID == selected.ID.ClusterID && other.LastIndex > selected.LastIndex {
			return Coverage{}, fmt.Errorf("the two archives disagree on %s: one ends at index %d, and the other at index %d; "+
				"use --index, or pass only one of them as --archive-url", target, selected.LastIndex, other.LastIndex)
		}
	}
	return selected, nil
}

// linkOtherArchive sets c.predecessor to the newest of earlier that is in another archive and whose last entry c holds.
func (c *Coverage) linkOtherArchive(ctx context.Context, earlier []Coverage) error {
	for _, other := range slices.Backward(earlier) {
		if other.archive == c.archive || other.ID.ClusterID != c.ID.ClusterID || other.HeadError != nil || !c.isReachableFrom(other) {
			continue
		}
		last, lastError := other.readEntry(ctx, other.LastIndex)
		own, ownError := c.readEntry(ctx, other.LastIndex)
		if err := cmp.Or(lastError, ownError); err == nil && last.Matches(own) {
			c.predecessor = &other
			return nil
		} else if err != nil && !errors.Is(err, ErrDamaged) {
			return err
		}
	}
	return nil
}

// readEntry returns an error that wraps ErrDamaged if neither the bridge nor the log holds index.
func (c Coverage) readEntry(ctx context.Context, index uint64) (Entry, error) {
	segments, err := c.ListSegments(ctx, index)
	if err != nil {
		return Entry{}, err
	}
	for _, segment := range slices.Concat(c.bridge, segments) {
		if segment.FirstIndex <= index && index <= segment.LastIndex {
			entries, err := c.ReadSegment(ctx, segment)
			if err != nil {
				return Entry{}, err
			}
			return entries[index-segment.FirstIndex], nil
		}
	}
	return Entry{}, c.newGapError(index, index)
}
