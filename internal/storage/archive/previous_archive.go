package archive

import (
	"cmp"
	"context"
	"errors"
	"slices"
)

// SelectHistoryWithPrevious is ListCoverage and SelectHistory for a cluster that wrote to previous before a. The
// checkpoints of previous then restore the states before the first checkpoint in a.
func (a *Archive) SelectHistoryWithPrevious(ctx context.Context, previous *Archive, prefix string, target Target) (Coverage, error) {
	coverages, err := listCoverage(ctx, prefix, previous, a)
	if err != nil {
		return Coverage{}, err
	}
	byArchive := map[*Archive][]Coverage{}
	for _, coverage := range coverages {
		byArchive[coverage.archive] = append(byArchive[coverage.archive], coverage)
	}
	mayCover := func(coverage Coverage) bool { return coverage.mayCover(target) }
	if !slices.ContainsFunc(byArchive[a], mayCover) && slices.ContainsFunc(byArchive[previous], mayCover) {
		return SelectHistory(byArchive[previous], target)
	}
	return SelectHistory(byArchive[a], target)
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
