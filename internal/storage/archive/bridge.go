package archive

import (
	"cmp"
	"context"
	"slices"
	"time"
)

// bridgeDirectory holds a history's bridge: the entries after the end of its predecessor, up to its own
// StartIndex. With them, the predecessor's checkpoints restore the states before the history's first checkpoint.
const bridgeDirectory = "bridge"

// ListBridge returns the segments of the bridge, in the order of LastIndex.
func (h *History) ListBridge(ctx context.Context) ([]Segment, error) {
	return h.listSegmentsIn(ctx, bridgeDirectory, 0)
}

// PutBridgeSegment is PutSegment for entries of the bridge.
func (h *History) PutBridgeSegment(ctx context.Context, entries []Entry, meter *ChangeMeter) error {
	return h.putSegmentIn(ctx, bridgeDirectory, entries, meter, false)
}

// DeleteBridge deletes every segment of the bridge.
func (h *History) DeleteBridge(ctx context.Context) error {
	return h.deleteObjectsExcept(ctx, bridgeDirectory, func(string) bool { return false })
}

// linkPredecessor sets c.bridge, and c.predecessor if that is among earlier and no entry between the two is missing.
func (c *Coverage) linkPredecessor(ctx context.Context, earlier []Coverage) (err error) {
	hasWholeLog := c.Head.FirstCheckpoint <= 1 // Otherwise retention has deleted its start.
	if hasWholeLog && c.Head.StartIndex > 0 {
		if c.bridge, err = c.ListBridge(ctx); err != nil {
			return err
		}
	}
	position := slices.IndexFunc(earlier, func(other Coverage) bool { return other.archive == c.archive && other.IsContinuedBy(c.History) })
	if position >= 0 {
		predecessor := earlier[position]
		if hasWholeLog && predecessor.LastIndex <= c.Head.StartIndex && c.isReachableFrom(predecessor) {
			c.predecessor = &predecessor
		}
		err = cmp.Or(c.loadRecoveries(ctx), c.loadEarliestTime(ctx, predecessor.History))
	}
	if err != nil || !hasWholeLog || c.HeadError != nil || c.predecessor != nil {
		return err
	}
	return c.linkOtherArchive(ctx, earlier)
}

// isReachableFrom reports whether other can restore its last state, and the bridge leads from there to the log of c.
func (c Coverage) isReachableFrom(other Coverage) bool {
	_, isRestorable := other.FindStart()
	return isRestorable && len(c.findGaps(c.bridge, other.LastIndex, c.Head.StartIndex)) == 0
}

// isBridged reports whether target follows the end of a linked predecessor.
func (c Coverage) isBridged(target Target) bool {
	return c.predecessor != nil && (target.isLatest() || c.predecessor.endsBefore(target))
}

// skipsHistory reports whether other was written between the predecessor of c and a time that only the bridge covers. After a
// rollback, other holds writes that the bridge lacks, and nothing says when they were lost.
func (c Coverage) skipsHistory(other *History, target Target) bool {
	return !target.Time.IsZero() && c.isBridged(target) && !target.Time.After(c.Head.StartTime) && other != c.History &&
		other.Head.EndTime.After(c.predecessor.Head.EndTime) && target.Time.After(other.Head.StartTime)
}

func (c Coverage) endsBefore(target Target) bool {
	return target.Index > c.LastIndex || target.Time.Truncate(time.Millisecond).After(c.Head.EndTime)
}

// findCheckpointSource returns c, or the linked predecessor whose checkpoints a restore of target starts from.
func (c Coverage) findCheckpointSource(target Target) Coverage {
	if len(c.listUsableCheckpoints(target)) == 0 && c.isBridged(target) {
		return c.predecessor.findCheckpointSource(target)
	}
	return c
}

// listSegmentsSince is ListSegments for the log from source, a result of findCheckpointSource, to the end of c.
func (c Coverage) listSegmentsSince(ctx context.Context, source *History, minimumIndex uint64) ([]Segment, error) {
	if c.History == source {
		return c.ListSegments(ctx, minimumIndex)
	}
	earlier, err := c.predecessor.listSegmentsSince(ctx, source, minimumIndex)
	if err != nil {
		return nil, err
	}
	own, err := c.ListSegments(ctx, c.Head.StartIndex+1) // The segment at StartIndex has no data.
	segments := slices.DeleteFunc(slices.Concat(earlier, c.bridge, own), func(segment Segment) bool { return segment.LastIndex < minimumIndex })
	slices.SortStableFunc(segments, func(first, second Segment) int { return cmp.Compare(first.LastIndex, second.LastIndex) })
	return segments, err
}
