package archive

import (
	"context"
	"errors"
	"slices"
)

const membersName = "members"

// PutMembers records the incarnations of the cluster that writes the history. A copy of a disk runs under another
// incarnation, so the list distinguishes a cluster from its clones until it has a Cursor.
func (h *History) PutMembers(ctx context.Context, incarnations []string) error {
	return h.archive.putStrings(ctx, h.joinName(membersName), incarnations)
}

// HasMember reports whether PutMembers has recorded incarnation. It is false if the list is missing or damaged.
func (h *History) HasMember(ctx context.Context, incarnation string) (bool, error) {
	incarnations, _, err := h.archive.readStrings(ctx, h.joinName(membersName))
	return slices.Contains(incarnations, incarnation), err
}

// ListPredecessors returns those of histories, a result of ListHistories, that h continues directly or
// indirectly, newest first.
func (h *History) ListPredecessors(histories []*History) (predecessors []*History) {
	successor := h
	for _, history := range slices.Backward(histories) {
		if history.IsContinuedBy(successor) {
			predecessors, successor = append(predecessors, history), history
		}
	}
	return predecessors
}

// HasAdvancedSince reports whether h has had a writer since earlier, a result of ListHistories, was read.
// It compares no clocks of different hosts.
func (h *History) HasAdvancedSince(earlier []*History) bool {
	return slices.ContainsFunc(earlier, func(previous *History) bool {
		return previous.ID == h.ID && previous.HeadError == nil && h.HeadError == nil && !h.Head.EndTime.Equal(previous.Head.EndTime)
	})
}

// overlapChecker compares the entries that several segments hold. Only two clusters that wrote to one
// history can make them differ.
type overlapChecker struct {
	history *History
	// lowestLaterIndex holds, for each segment, the lowest FirstIndex of the segments after it.
	lowestLaterIndex map[Segment]uint64
	// repeated holds, without their data, the entries that a later segment may repeat.
	repeated map[uint64]Entry
}

// newOverlapChecker takes a result of ListSegments.
func (h *History) newOverlapChecker(segments []Segment) *overlapChecker {
	checker := &overlapChecker{history: h, lowestLaterIndex: map[Segment]uint64{}, repeated: map[uint64]Entry{}}
	lowestIndex := ^uint64(0)
	for _, segment := range slices.Backward(segments) {
		if lowestIndex <= segment.LastIndex {
			checker.lowestLaterIndex[segment] = lowestIndex
		}
		lowestIndex = min(lowestIndex, segment.FirstIndex)
	}
	return checker
}

// checkSegment must receive the segments in their order.
func (c *overlapChecker) checkSegment(segment Segment, entries []Entry) error {
	lowestLaterIndex, isOverlapped := c.lowestLaterIndex[segment]
	for _, entry := range entries {
		if earlier, found := c.repeated[entry.Index]; found && !earlier.Matches(entry) {
			return newDamageError("two clusters wrote different entries with index %d to %s", entry.Index, c.history.joinName(logDirectory))
		}
		if isOverlapped && entry.Index >= lowestLaterIndex {
			entry.Data = nil
			c.repeated[entry.Index] = entry
		}
	}
	return nil
}

// compareOverlaps reads those of segments, a result of ListSegments, that share entries, and compares the
// entries up to lastIndex.
func (h *History) compareOverlaps(ctx context.Context, segments []Segment, lastIndex uint64) error {
	checker := h.newOverlapChecker(segments)
	var overlapping []Segment
	for position, segment := range segments {
		_, isOverlapped := checker.lowestLaterIndex[segment]
		if segment.FirstIndex <= lastIndex && (isOverlapped || position > 0 && segment.FirstIndex <= segments[position-1].LastIndex) {
			overlapping = append(overlapping, segment)
		}
	}
	return fetchInOrder(ctx, overlapping, func(ctx context.Context, segment Segment) ([]Entry, error) {
		entries, err := h.ReadSegment(ctx, segment)
		if errors.Is(err, ErrDamaged) { // The replay reports it if no other segment has its entries.
			return nil, nil
		}
		return slices.DeleteFunc(entries, func(entry Entry) bool { return entry.Index > lastIndex }), err
	}, checker.checkSegment)
}
