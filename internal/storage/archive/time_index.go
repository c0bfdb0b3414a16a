package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"
)

// timeIndex maps the times of one history to its states.
type timeIndex struct {
	Coverage
	// segments holds the bridge and the log, and periods their periods.
	segments []Segment
	periods  periodList
	// inferredIndex ends the inferred periods. It is 0 without any.
	inferredIndex uint64
}

// stateRange is a state of a history, which every index from lowIndex to highIndex has.
type stateRange struct {
	source              *timeIndex
	lowIndex, highIndex uint64
	// lastChangeTime is that of the change at lowIndex, if that is known.
	lastChangeTime time.Time
}

// errUnknownState means that the archive lacks the entries that would decide which state a time has.
var errUnknownState = errors.New("the state at that time is unknown")

func (c Coverage) loadTimeIndex(ctx context.Context) (*timeIndex, error) {
	table, err := c.ReadPeriodTable(ctx)
	if err != nil {
		return nil, err
	}
	own, err := c.ListSegments(ctx, c.Head.StartIndex+1) // The segment at StartIndex has no data.
	if err != nil {
		return nil, err
	}
	index := &timeIndex{Coverage: c, segments: slices.Concat(c.bridge, own)}
	if err := index.addBridgePeriods(ctx); err != nil {
		return nil, err
	}
	switch {
	case table == nil:
		index.inferredIndex = c.LastIndex
		index.periods, err = c.inferPeriods(ctx, index.periods, own, c.getEnd(own))
		return index, err
	case table.hasEarlierPart:
		index.inferredIndex = table.periods[0].firstIndex
		index.periods, err = c.inferPeriods(ctx, index.periods, own, table.periods[0])
	default:
		index.periods = index.periods.add(table.periods[0], 0)
	}
	index.periods = append(index.periods, table.periods[1:]...)
	return index, err
}

// getEnd returns the end of a history without a table. segments, its log, can follow the head.
func (c Coverage) getEnd(segments []Segment) period {
	endTime := c.Head.EndTime
	for _, segment := range segments {
		if segment.LastIndex > c.Head.LastIndex && segment.LatestTime.After(endTime) {
			endTime = segment.LatestTime
		}
	}
	return newPeriod(c.LastIndex, c.LastIndex, endTime)
}

// addBridgePeriods reads the whole bridge, because several leaders and histories can have written it.
func (t *timeIndex) addBridgePeriods(ctx context.Context) error {
	var lastIndex uint64
	if t.predecessor != nil {
		lastIndex = t.predecessor.LastIndex
	}
	return fetchInOrder(ctx, selectSegmentsWithChanges(t.bridge), t.readChangeTimes, func(_ Segment, changes []Change) error {
		for _, change := range changes {
			if change.Index > lastIndex {
				t.periods, lastIndex = t.periods.add(newChangePeriod(change), 0), change.Index
			}
		}
		return nil
	})
}

// findStateInPeriod returns the state before the first change of within that is not earlier than instant.
func (t *timeIndex) findStateInPeriod(ctx context.Context, within period, instant time.Time) (stateRange, error) {
	lastIncluded, firstExcluded, err := t.findChangesAround(ctx, t.segments, within, instant)
	state := stateRange{source: t, lowIndex: max(within.firstIndex, lastIncluded.Index), highIndex: within.lastIndex, lastChangeTime: lastIncluded.Time}
	if firstExcluded > 0 {
		state.highIndex = firstExcluded - 1
	}
	// The first state of a history can hold changes that are later than its start time.
	mayHoldLaterChanges := lastIncluded.Index == 0 && within == t.periods[0] && within.firstIndex > 0 && t.predecessor == nil
	if err != nil || !mayHoldLaterChanges && t.hasEntries(state.lowIndex, state.highIndex) {
		return state, err
	}
	for _, name := range t.Checkpoints {
		isInPeriod := name.EndIndex >= state.lowIndex && name.EndTime.After(within.firstTime.Add(-maxClockStep))
		if isInPeriod && name.EndTime.Before(instant) && name.EndIndex <= state.highIndex && t.hasEntries(name.EndIndex, state.highIndex) {
			state.lowIndex = name.EndIndex
			return state, nil
		}
	}
	return state, t.explainMissingEntries(state)
}

// checkInferredOrder refuses a state among the inferred periods, whose limits can be wrong, unless the changes before instant are
// a prefix of all of them.
func (r stateRange) checkInferredOrder(ctx context.Context, instant time.Time) error {
	if r.lowIndex >= r.source.inferredIndex {
		return nil
	}
	_, _, err := r.source.findChangesAround(ctx, r.source.segments, period{lastIndex: r.source.inferredIndex}, instant)
	return err
}

// hasEntries reports whether the history has the entries after afterIndex, up to lastIndex.
func (t *timeIndex) hasEntries(afterIndex, lastIndex uint64) bool {
	return len(t.findGapsAfter(afterIndex, lastIndex)) == 0
}

func (t *timeIndex) findGapsAfter(afterIndex, lastIndex uint64) []error {
	return t.findGaps(slices.DeleteFunc(slices.Clone(t.segments), func(segment Segment) bool { return segment.LastIndex <= afterIndex }), afterIndex, lastIndex)
}

// explainMissingEntries distinguishes damage from a state that precedes the first checkpoint.
func (t *timeIndex) explainMissingEntries(state stateRange) error {
	if gaps := t.findGapsAfter(state.lowIndex, state.highIndex); len(gaps) > 0 && len(t.Checkpoints) > 0 && t.Checkpoints[0].EndIndex <= state.lowIndex {
		return fmt.Errorf("%w; --index %d restores what precedes them, and in a replica of the bucket they may yet arrive", gaps[0], state.lowIndex)
	}
	return errUnknownState
}
