package archive

import (
	"cmp"
	"context"
	"slices"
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
		err = c.loadRecoveries(ctx)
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

// isBridged reports whether index follows the end of a linked predecessor.
func (c Coverage) isBridged(index uint64) bool {
	return c.predecessor != nil && index > c.predecessor.LastIndex
}

// descendsFrom reports whether ancestor is c or one of its linked predecessors.
func (c Coverage) descendsFrom(ancestor *History) bool {
	return c.History == ancestor || c.predecessor != nil && c.predecessor.descendsFrom(ancestor)
}

// findOwner returns c, or the linked predecessor that ends at index or later if c has no checkpoint for it.
func (c Coverage) findOwner(index uint64) Coverage {
	if len(c.listUsableCheckpoints(index)) == 0 && c.predecessor != nil && !c.isBridged(index) {
		return c.predecessor.findOwner(index)
	}
	return c
}

// findCheckpointSource returns c, or the linked predecessor whose checkpoints a restore of index starts from.
func (c Coverage) findCheckpointSource(index uint64) Coverage {
	if len(c.listUsableCheckpoints(index)) == 0 && c.isBridged(index) {
		return c.predecessor.findCheckpointSource(index)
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
