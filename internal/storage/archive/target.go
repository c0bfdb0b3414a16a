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
	// Checkpoints is empty until the first one is complete. Without a predecessor, no state can be restored then.
	Checkpoints []CheckpointName
	LastIndex   uint64
	// Recoveries holds the periods of the bridge that no Target with a Time can select.
	Recoveries []Recovery

	// predecessor, if set, holds the states before this history, and bridge the entries between the two.
	predecessor *Coverage
	bridge      []Segment
	// earliestTime, if not zero, is the first time of a history whose clock was behind that of its predecessor.
	earliestTime time.Time
	// timeJumps and predecessorJumps are set only with earliestTime.
	timeJumps, predecessorJumps TimeJumps
	// laterHistories hold entries after LastIndex. One that --history excludes is omitted.
	laterHistories []Coverage
}

// String describes the range for a message.
func (c Coverage) String() string {
	first, found := c.FindStart()
	if !found {
		return fmt.Sprintf("history %s has no complete checkpoint", c.ID)
	}
	endTime := FormatTime(c.Head.EndTime)
	if c.HeadError != nil {
		endTime = "an unknown time"
	}
	return fmt.Sprintf("history %s covers %s to %s (indexes %d to %d)",
		c.ID, FormatTime(first.EndTime.Add(time.Millisecond)), endTime, first.EndIndex, c.LastIndex)
}

// FindStart returns the index of the first state that can be restored, and the time just before it.
func (c Coverage) FindStart() (start CheckpointName, found bool) {
	switch {
	case c.predecessor != nil:
		return CheckpointName{EndIndex: min(c.predecessor.LastIndex+1, c.Head.StartIndex), EndTime: c.predecessor.Head.EndTime}, true
	case len(c.Checkpoints) > 0:
		return c.Checkpoints[0], true
	}
	return start, false
}

// listUsableCheckpoints returns the checkpoints from which a restore of target can start. One that was written before the
// leader's clock was set has a time before the start of its history.
func (c Coverage) listUsableCheckpoints(target Target) []CheckpointName {
	if !target.Time.IsZero() && !target.includesTime(c.Head.StartTime) && c.Head.EndTime.After(c.Head.StartTime) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(c.Checkpoints), func(name CheckpointName) bool { return !target.canStartFrom(name) })
}

// mayCover is also true if damage leaves it open.
func (c Coverage) mayCover(target Target) bool {
	if c.HeadError == nil && c.endsBefore(target) {
		return false
	}
	hasLostFirst := c.Head.FirstCheckpoint > 0 && (len(c.Checkpoints) == 0 || c.Checkpoints[0].Number > c.Head.FirstCheckpoint)
	return target.isLatest() || hasLostFirst || c.isBridged(target) || len(c.listUsableCheckpoints(target)) > 0
}

// ListCoverage describes the histories whose names start with prefix, oldest first. There is at least one.
// A complete name selects only that history.
func (a *Archive) ListCoverage(ctx context.Context, prefix string) ([]Coverage, error) {
	return listCoverage(ctx, prefix, a)
}

func listCoverage(ctx context.Context, prefix string, archives ...*Archive) ([]Coverage, error) {
	var histories []*History
	for position, source := range archives {
		listed, err := source.ListHistories(ctx)
		if err == nil && len(listed) == 0 {
			err = errors.New("the archive holds no history; check --archive-url")
		}
		if err != nil && position < len(archives)-1 {
			return nil, fmt.Errorf("read --previous-archive-url: %w", err)
		} else if err != nil {
			return nil, err
		}
		histories = append(histories, listed...)
	}
	slices.SortStableFunc(histories, func(first, second *History) int { return first.Head.StartTime.Compare(second.Head.StartTime) })
	isCompleteName := slices.ContainsFunc(histories, func(history *History) bool { return history.ID.String() == prefix })
	var coverages []Coverage
	for _, history := range histories {
		coverage, err := history.readCoverage(ctx)
		if err != nil {
			return nil, err
		}
		if err := coverage.linkPredecessor(ctx, coverages); err != nil {
			return nil, err
		}
		coverages = append(coverages, coverage)
	}
	coverages = slices.DeleteFunc(coverages, func(coverage Coverage) bool {
		return !strings.HasPrefix(coverage.ID.String(), prefix) || isCompleteName && coverage.ID.String() != prefix
	})
	if len(coverages) == 0 {
		return nil, fmt.Errorf("no history's name starts with %q; `quorate archive list` shows them", prefix)
	}
	linkLaterHistories(coverages)
	return coverages, nil
}

func (h *History) readCoverage(ctx context.Context) (coverage Coverage, err error) {
	coverage = Coverage{History: h, LastIndex: h.Head.LastIndex}
	if coverage.Checkpoints, err = h.ListCheckpoints(ctx); err != nil {
		return coverage, err
	}
	segments, err := h.ListSegments(ctx, h.Head.LastIndex)
	if len(segments) > 0 {
		coverage.LastIndex = segments[len(segments)-1].LastIndex
	}
	return coverage, err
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
		if slices.ContainsFunc(coverages, func(coverage Coverage) bool { return len(coverage.bridge) > 0 && coverage.predecessor == nil }) {
			descriptions.WriteString("\nIf the cluster had another archive before, pass that as --previous-archive-url.")
		}
		return Coverage{}, fmt.Errorf("the archive does not cover %s:%s", target, &descriptions)
	case 1:
		// A cluster that stopped just before the target may be the one that the operator means.
		if !slices.ContainsFunc(coverages, func(other Coverage) bool {
			return other.IsConcurrentWith(candidates[0].History) && (target.Time.IsZero() || target.Time.After(other.Head.StartTime)) ||
				other.hasReplacedBefore(candidates[0], target) || candidates[0].skipsHistory(other.History, target)
		}) {
			return candidates[0], nil
		}
	}
	return Coverage{}, fmt.Errorf("several histories could hold %s; choose one with --history:%s", target, &descriptions)
}
