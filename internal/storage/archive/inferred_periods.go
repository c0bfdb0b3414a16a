package archive

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"quorate/internal/platform/codec"
)

// Before cluster version 6, a history has no PeriodTable. Its periods are inferred from the names of the segments, and from the
// jumps of the head's end time that releases since 0.5.0 record. Any other interval without changes counts as idle time.

const (
	timeJumpsName    = "time-jumps"
	minTimeJump      = 2 * maxClockStep
	maxTimeJumpCount = 1000
)

// unknownElapsed lets any step forward continue a period.
const unknownElapsed = time.Duration(math.MaxInt64)

type timeJump struct{ from, to time.Time }

// timeJumps holds forward steps, oldest first.
type timeJumps []timeJump

// readTimeJumps returns nothing if the object is missing or damaged.
func (h *History) readTimeJumps(ctx context.Context) (jumps timeJumps, _ error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	err := h.archive.readObject(ctx, h.joinName(timeJumpsName), func(reader *codec.Reader) {
		for reader.Len() > 0 && reader.Err() == nil {
			jumps = append(jumps, timeJump{time.UnixMilli(reader.ReadInt()), time.UnixMilli(reader.ReadInt())})
		}
	})
	if errors.Is(err, ErrDamaged) {
		return nil, nil
	}
	return jumps, err
}

// RecordTimeJump precedes a head that ends at to, in a history without a PeriodTable whose head ends at from.
func (h *History) RecordTimeJump(ctx context.Context, from, to time.Time) error {
	if to.Sub(from) <= minTimeJump {
		return nil
	}
	jumps, err := h.readTimeJumps(ctx)
	if err != nil {
		return err
	}
	var content []byte
	for _, jump := range append(jumps[max(len(jumps)+1-maxTimeJumpCount, 0):], timeJump{from, to}) {
		content = codec.AppendInt(codec.AppendInt(content, jump.from.UnixMilli()), jump.to.UnixMilli())
	}
	return h.archive.putObject(ctx, h.joinName(timeJumpsName), content)
}

// countBack returns the time that precedes end by duration and the jumps in between.
func (j timeJumps) countBack(end time.Time, duration time.Duration) time.Time {
	start := end.Add(-duration)
	for _, jump := range slices.Backward(j) {
		if jump.to.After(end) {
			jump.to = end
		}
		if jump.to.After(start) && jump.to.After(jump.from) {
			start, end = start.Add(jump.from.Sub(jump.to)), jump.from
		}
	}
	return start
}

type periodInference struct {
	periods periodList
	jumps   timeJumps
}

// findJump returns a jump that lies between the last period and next.
func (i *periodInference) findJump(next period) (_ timeJump, found bool) {
	for _, jump := range i.jumps {
		if count := len(i.periods); count > 0 && jump.to.Sub(jump.from) > minTimeJump &&
			jump.from.Sub(i.periods[count-1].lastTime) >= -maxClockStep && next.firstTime.Sub(jump.to) >= -maxClockStep {
			return jump, true
		}
	}
	return timeJump{}, false
}

func (i *periodInference) add(next period) {
	for jump, found := i.findJump(next); found; jump, found = i.findJump(next) {
		last := &i.periods[len(i.periods)-1]
		last.extend(newPeriod(last.lastIndex, last.lastIndex, jump.from))
		i.periods = append(i.periods, newPeriod(last.lastIndex, last.lastIndex, jump.to))
	}
	i.periods = i.periods.add(next, unknownElapsed)
}

// addSegment reads segment only with mustRead, or if its name shows that a period ends.
func (i *periodInference) addSegment(ctx context.Context, history *History, segment Segment, mustRead bool, lastIndex uint64) error {
	named := period{firstIndex: segment.FirstIndex - 1, lastIndex: segment.LastIndex, firstTime: segment.LatestTime, lastTime: segment.LatestTime}
	_, followsJump := i.findJump(named)
	if segment.Largest.Index > 0 {
		named.firstTime = segment.Largest.Time
	}
	if !mustRead && !followsJump && segment.LastIndex <= lastIndex && i.periods.isContinuedBy(named, unknownElapsed) {
		i.add(named)
		return nil
	}
	changes, err := history.readChangeTimes(ctx, segment)
	for _, change := range changes {
		if change.Index <= lastIndex && (len(i.periods) == 0 || change.Index > i.periods[len(i.periods)-1].lastIndex) {
			i.add(newChangePeriod(change))
		}
	}
	return err
}

// inferPeriods continues the periods of the bridge with those of segments, the history's own log, up to end.
func (c Coverage) inferPeriods(ctx context.Context, bridged periodList, segments []Segment, end period) (periodList, error) {
	jumps, err := c.readTimeJumps(ctx)
	if err != nil {
		return nil, err
	}
	inference, startIndex := periodInference{periods: bridged, jumps: jumps}, c.Head.StartIndex
	if c.HeadError == nil {
		inference.periods = bridged.add(newPeriod(startIndex, startIndex, c.Head.StartTime), 0)
	}
	// The writer raised a start time that preceded the end of the predecessor, and not the time of the checkpoint.
	if len(c.Checkpoints) > 0 && (c.HeadError != nil || c.Checkpoints[0].EndIndex == startIndex) {
		inference.add(newPeriod(c.Checkpoints[0].EndIndex, c.Checkpoints[0].EndIndex, c.Checkpoints[0].EndTime))
	}
	segments = selectSegmentsWithChanges(segments)
	for offset, segment := range segments {
		if segment.FirstIndex > end.firstIndex {
			break
		}
		next := Segment{FirstIndex: segment.LastIndex + 1, LatestTime: end.lastTime}
		if offset+1 < len(segments) {
			next = segments[offset+1]
		}
		// Before release 0.5.0, a segment did not end at a reversal.
		mayHoldReversal := segment.LatestTime.Sub(next.LatestTime) > maxClockStep || next.FirstIndex <= segment.LastIndex
		if err := inference.addSegment(ctx, c.History, segment, offset == 0 || mayHoldReversal, end.firstIndex); err != nil {
			return nil, err
		}
	}
	if c.HeadError == nil {
		inference.add(end)
	}
	return inference.periods, nil
}
