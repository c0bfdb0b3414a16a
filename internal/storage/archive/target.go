package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

// Target selects a state. At most one field is set, and the zero Target is the latest state.
type Target struct {
	// Time selects the state before the first change whose time, in whole milliseconds, is not earlier.
	Time time.Time
	// Index selects the state after the changes up to that log index.
	Index uint64
}

// String describes the target for a message.
func (t Target) String() string {
	switch {
	case t.Index > 0:
		return fmt.Sprintf("index %d", t.Index)
	case !t.Time.IsZero():
		return FormatTime(t.Time)
	}
	return "the latest state"
}

func (t Target) isLatest() bool { return t.Index == 0 && t.Time.IsZero() }

func (t Target) canStartFrom(checkpoint CheckpointName) bool {
	return (t.Index == 0 || checkpoint.EndIndex <= t.Index) && (t.Time.IsZero() || checkpoint.EndTime.UnixMilli() < t.Time.UnixMilli())
}

// Coverage is the range of states that a history can restore.
type Coverage struct {
	*History
	// Checkpoints is empty until the first one is complete. No state can be restored then.
	Checkpoints []CheckpointName
	LastIndex   uint64
}

// String describes the range for a message.
func (c Coverage) String() string {
	if len(c.Checkpoints) == 0 {
		return fmt.Sprintf("history %s has no complete checkpoint", c.ID)
	}
	first, endTime := c.Checkpoints[0], FormatTime(c.Head.EndTime)
	if c.HeadError != nil {
		endTime = "an unknown time"
	}
	return fmt.Sprintf("history %s covers %s to %s (indexes %d to %d)",
		c.ID, FormatTime(first.EndTime.Add(time.Millisecond)), endTime, first.EndIndex, c.LastIndex)
}

// mayCover is also true if damage leaves it open.
func (c Coverage) mayCover(target Target) bool {
	if c.HeadError == nil && (target.Index > c.LastIndex || target.Time.Truncate(time.Millisecond).After(c.Head.EndTime)) {
		return false
	}
	hasLostFirst := c.Head.FirstCheckpoint > 0 && (len(c.Checkpoints) == 0 || c.Checkpoints[0].Number > c.Head.FirstCheckpoint)
	return target.isLatest() || hasLostFirst || slices.ContainsFunc(c.Checkpoints, target.canStartFrom)
}

// ListCoverage describes the histories whose names start with prefix, oldest first. There is at least one.
// A complete name selects only that history.
func (a *Archive) ListCoverage(ctx context.Context, prefix string) ([]Coverage, error) {
	histories, err := a.ListHistories(ctx)
	if err != nil {
		return nil, err
	}
	if len(histories) == 0 {
		return nil, errors.New("the archive holds no history; check --archive-url")
	}
	if position := slices.IndexFunc(histories, func(history *History) bool { return history.ID.String() == prefix }); position >= 0 {
		histories = histories[position : position+1]
	}
	var coverages []Coverage
	for _, history := range histories {
		if !strings.HasPrefix(history.ID.String(), prefix) {
			continue
		}
		coverage := Coverage{History: history, LastIndex: history.Head.LastIndex}
		coverage.Checkpoints, err = history.ListCheckpoints(ctx)
		if err != nil {
			return nil, err
		}
		segments, err := history.ListSegments(ctx, history.Head.LastIndex)
		if err != nil {
			return nil, err
		}
		if len(segments) > 0 {
			coverage.LastIndex = segments[len(segments)-1].LastIndex
		}
		coverages = append(coverages, coverage)
	}
	if len(coverages) == 0 {
		return nil, fmt.Errorf("no history's name starts with %q; `quorate archive list` shows them", prefix)
	}
	return coverages, nil
}

// SelectHistory returns the one of coverages, a result of ListCoverage, that holds target. It does not
// choose between histories that could hold different states for it.
func SelectHistory(coverages []Coverage, target Target) (Coverage, error) {
	var candidates []Coverage
	var descriptions strings.Builder
	for _, coverage := range coverages {
		fmt.Fprintf(&descriptions, "\n  %s", coverage)
		isSuperseded := target.isLatest() && slices.ContainsFunc(coverages, func(other Coverage) bool { return coverage.IsContinuedBy(other.History) })
		if !isSuperseded && coverage.mayCover(target) {
			candidates = append(candidates, coverage)
		}
	}
	switch len(candidates) {
	case 0:
		return Coverage{}, fmt.Errorf("the archive does not cover %s:%s", target, &descriptions)
	case 1:
		// A cluster that stopped just before the target may be the one that the operator means.
		if !slices.ContainsFunc(coverages, func(other Coverage) bool {
			return other.IsConcurrentWith(candidates[0].History) && (target.Time.IsZero() || target.Time.After(other.Head.StartTime))
		}) {
			return candidates[0], nil
		}
	}
	return Coverage{}, fmt.Errorf("several histories could hold %s; choose one with --history:%s", target, &descriptions)
}
