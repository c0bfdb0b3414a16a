package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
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

// latestIndex selects the latest state.
const latestIndex = math.MaxUint64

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
	// selectedIndex is set by SelectHistory for a Target with a Time.
	selectedIndex *uint64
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

// listUsableCheckpoints returns the checkpoints from which a restore of index can start.
func (c Coverage) listUsableCheckpoints(index uint64) []CheckpointName {
	return slices.DeleteFunc(slices.Clone(c.Checkpoints), func(name CheckpointName) bool { return name.EndIndex > index })
}

// mayCover is also true if damage leaves it open.
func (c Coverage) mayCover(index uint64) bool {
	if index == latestIndex || c.HeadError == nil && index > c.LastIndex {
		return index == latestIndex
	}
	hasLostFirst := c.Head.FirstCheckpoint > 0 && (len(c.Checkpoints) == 0 || c.Checkpoints[0].Number > c.Head.FirstCheckpoint)
	return hasLostFirst || c.isBridged(index) || len(c.listUsableCheckpoints(index)) > 0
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
	sortHistories(histories)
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
func SelectHistory(ctx context.Context, coverages []Coverage, target Target) (Coverage, error) {
	if !target.Time.IsZero() {
		return selectTime(ctx, coverages, target)
	}
	index := cmp.Or(target.Index, latestIndex)
	candidates := slices.DeleteFunc(slices.Clone(coverages), func(coverage Coverage) bool {
		isSuperseded := index == latestIndex && slices.ContainsFunc(coverages, func(other Coverage) bool { return coverage.IsContinuedBy(other.History) })
		return isSuperseded || !coverage.mayCover(index)
	})
	if len(candidates) == 0 {
		return Coverage{}, newCoverageError(coverages, target)
	}
	// A cluster that stopped just before the target may be the one that the operator means.
	if len(candidates) > 1 || slices.ContainsFunc(coverages, func(other Coverage) bool { return other.IsConcurrentWith(candidates[0].History) }) {
		return Coverage{}, newAmbiguityError(coverages, target)
	}
	return candidates[0], nil
}

func describeCoverages(coverages []Coverage) string {
	var descriptions strings.Builder
	for _, coverage := range coverages {
		fmt.Fprintf(&descriptions, "\n  %s", coverage)
	}
	return descriptions.String()
}

func newCoverageError(coverages []Coverage, target Target) error {
	descriptions := describeCoverages(coverages)
	if slices.ContainsFunc(coverages, func(coverage Coverage) bool { return len(coverage.bridge) > 0 && coverage.predecessor == nil }) {
		descriptions += "\nIf the cluster had another archive before, pass that as --previous-archive-url."
	}
	return fmt.Errorf("the archive does not cover %s:%s", target, descriptions)
}

func newAmbiguityError(coverages []Coverage, target Target) error {
	return fmt.Errorf("several histories could hold %s; choose one with --history:%s", target, describeCoverages(coverages))
}
