package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

// A time selects a state if the cluster's clock showed it during only one state. The clock shows the times of each period.
// It is also taken to have passed through an outage between two periods, unless another period contradicts that.

// maxRivalOutage is the longest outage that competes with a period for a time. A longer one is taken for the correction of a clock.
const maxRivalOutage = time.Hour

// outage lies between two periods whose entries follow each other.
type outage struct {
	source *timeIndex
	before period
	// afterOffset selects the next period among those of source.
	afterOffset int
}

func (o outage) getAfter() period { return o.source.periods[o.afterOffset] }

// timeSelection is the state of one call of selectTime.
type timeSelection struct {
	target  Target
	instant time.Time
	indexes []*timeIndex
	// isInFlight has the last change of each state that removeStatesInFlight has removed.
	isInFlight map[uint64]bool
}

// selectTime is SelectHistory for a Target with a Time. coverages can belong to two archives.
func selectTime(ctx context.Context, coverages []Coverage, target Target) (Coverage, error) {
	s := timeSelection{target: target, instant: time.UnixMilli(target.Time.UnixMilli()), isInFlight: map[uint64]bool{}}
	for _, coverage := range coverages {
		index, err := coverage.loadTimeIndex(ctx)
		if err != nil {
			return Coverage{}, err
		}
		s.indexes = append(s.indexes, index)
	}
	states, err := s.findStates(ctx)
	if err == nil {
		states, err = s.removeStatesInFlight(ctx, states)
	}
	if err == nil {
		err = s.checkAgreement(ctx, states)
	}
	if err != nil && !errors.Is(err, errUnknownState) {
		return Coverage{}, err
	}
	for _, state := range slices.Backward(states) {
		if selected := state.source.findOwner(state.highIndex); err == nil && selected.mayCover(state.highIndex) {
			if s.isContested(state) {
				return Coverage{}, newAmbiguityError(coverages, target)
			}
			if err := cmp.Or(s.checkPresentTime(state), state.checkInferredOrder(ctx, s.instant), s.checkOtherArchive(ctx, state)); err != nil {
				return Coverage{}, err
			}
			selected.selectedIndex = &state.highIndex
			return selected, state.checkLosses(ctx, s.instant)
		}
	}
	problems := []error{newCoverageError(coverages, target)}
	for _, coverage := range coverages {
		problems = append(problems, coverage.HeadError)
	}
	return Coverage{}, errors.Join(problems...)
}

func (s *timeSelection) isWithin(after, until time.Time) bool {
	return s.instant.After(after) && !s.instant.After(until)
}

// findStates returns the state of each period and outage that has the time.
func (s *timeSelection) findStates(ctx context.Context) (states []stateRange, _ error) {
	var unknownSources []*Archive
	for _, index := range s.indexes {
		for _, current := range index.periods {
			if !s.isWithin(current.firstTime, current.lastTime) {
				continue
			}
			if state, err := index.findStateInPeriod(ctx, current, s.instant); err == nil {
				states = append(states, state)
			} else if errors.Is(err, errUnknownState) {
				unknownSources = append(unknownSources, index.archive)
			} else {
				return nil, err
			}
		}
	}
	// The other archive may have what one lacks. In the same archive, the clock has shown the time twice.
	states = slices.DeleteFunc(states, func(state stateRange) bool { return slices.Contains(unknownSources, state.source.archive) })
	outages, err := s.findOutages(ctx)
	if err != nil || len(unknownSources) > 0 && len(states) == 0 {
		return nil, err
	}
	if s.isBetweenHistories(states) {
		return nil, nil
	}
	isInPeriod := len(states) > 0
	for _, current := range outages {
		after := current.getAfter()
		if isInPeriod && after.firstTime.Sub(current.before.lastTime) > maxRivalOutage {
			continue
		}
		state := stateRange{source: current.source, lowIndex: current.before.lastIndex, highIndex: after.firstIndex, lastChangeTime: current.before.lastTime}
		followsStep := after.followsStep || current.source.Origin.FollowsStep && after.firstIndex <= current.source.Head.StartIndex
		if !isInPeriod && (followsStep || s.isContradicted(current)) && !s.isContested(state) {
			return nil, fmt.Errorf("the leaders' clocks disagree around %s: they went from %s to %s at --index %d of history %s; use --index",
				s.target, FormatTime(current.before.lastTime), FormatTime(after.firstTime), after.firstIndex, current.source.ID)
		}
		if current.source.hasEntries(state.lowIndex, state.highIndex) {
			states = append(states, state)
		}
	}
	return states, nil
}

// isBetweenHistories reports whether the time also falls into a short interval after which a history of the same archive as
// one of states began with an unknown state.
func (s *timeSelection) isBetweenHistories(states []stateRange) bool {
	for offset := 1; offset < len(s.indexes); offset++ {
		earlier, later := s.indexes[offset-1], s.indexes[offset]
		if later.predecessor != nil || earlier.archive != later.archive || len(earlier.periods) == 0 || len(later.periods) == 0 {
			continue
		}
		endTime, startTime := earlier.periods[len(earlier.periods)-1].lastTime, later.periods[0].firstTime
		if s.isWithin(endTime, startTime) && startTime.Sub(endTime) <= maxRivalOutage && later.Head.FirstCheckpoint <= 1 &&
			slices.ContainsFunc(states, func(state stateRange) bool { return state.source.archive == later.archive }) {
			return true
		}
	}
	return false
}

// findOutages returns the outages that have the time.
func (s *timeSelection) findOutages(ctx context.Context) (outages []outage, _ error) {
	for _, index := range s.indexes {
		before, err := s.findEndOfPredecessor(ctx, index)
		if err != nil {
			return nil, err
		}
		for offset := range index.periods {
			if before != nil && s.isWithin(before.lastTime, index.periods[offset].firstTime) {
				outages = append(outages, outage{index, *before, offset})
			}
			before = &index.periods[offset]
		}
	}
	return outages, nil
}

// findEndOfPredecessor returns the last period of the predecessor of index, or nil.
func (s *timeSelection) findEndOfPredecessor(ctx context.Context, index *timeIndex) (_ *period, err error) {
	if index.predecessor == nil {
		return nil, nil
	}
	var earlier *timeIndex
	if offset := slices.IndexFunc(s.indexes, func(other *timeIndex) bool { return other.History == index.predecessor.History }); offset >= 0 {
		earlier = s.indexes[offset]
	} else if earlier, err = index.predecessor.loadTimeIndex(ctx); err != nil { // --history excludes it.
		return nil, err
	}
	if len(earlier.periods) == 0 {
		return nil, nil
	}
	last := earlier.periods[len(earlier.periods)-1]
	last.lastIndex = max(last.lastIndex, earlier.LastIndex)
	return &last, nil
}

// isContradicted reports whether an earlier period ends after the start of current, or a later one begins before its end. One of
// the two clocks around current may then have been wrong.
func (s *timeSelection) isContradicted(current outage) bool {
	isLater := false
	for _, index := range s.indexes {
		if index.archive != current.source.archive || index.IsConcurrentWith(current.source.History) {
			continue
		}
		for offset, other := range index.periods {
			isLater = isLater || index == current.source && offset == current.afterOffset
			if isLater && current.getAfter().firstTime.Sub(other.firstTime) > maxClockStep ||
				!isLater && other.lastTime.Sub(current.before.lastTime) > maxClockStep {
				return true
			}
		}
	}
	return false
}

// removeStatesInFlight removes each state that only adds changes that were in flight at the end of another one's history.
func (s *timeSelection) removeStatesInFlight(ctx context.Context, states []stateRange) (kept []stateRange, _ error) {
	for _, state := range states {
		isInFlight := false
		for _, final := range kept {
			if final.source == state.source || final.highIndex != final.source.LastIndex || state.lowIndex <= final.highIndex {
				continue
			}
			nextIndex, err := final.source.skipChangesInFlight(ctx, state.source.segments)
			if err != nil && !errors.Is(err, ErrDamaged) {
				return nil, err
			}
			isInFlight = isInFlight || state.lowIndex < nextIndex
		}
		if s.isInFlight[state.lowIndex] = isInFlight; !isInFlight {
			kept = append(kept, state)
		}
	}
	return kept, nil
}

// checkAgreement returns an error unless all states are the same.
func (s *timeSelection) checkAgreement(ctx context.Context, states []stateRange) error {
	for offset := 1; offset < len(states); offset++ {
		isSame, err := states[offset-1].isSameAs(ctx, states[offset])
		if err != nil {
			return err
		}
		if !isSame {
			var choices strings.Builder
			for _, state := range states {
				fmt.Fprintf(&choices, "\n  --index %d of history %s", state.highIndex, state.source.findOwner(state.highIndex).ID)
			}
			return fmt.Errorf("the clocks of the leaders or of several histories disagree around %s; choose a state with --index and --history:%s", s.target, &choices)
		}
	}
	return nil
}

func (r stateRange) isSameAs(ctx context.Context, other stateRange) (bool, error) {
	sharedIndex := max(r.lowIndex, other.lowIndex)
	if sharedIndex > min(r.highIndex, other.highIndex) {
		return false, nil
	}
	if r.source.archive == other.source.archive {
		return r.source.descendsFrom(other.source.History) || other.source.descendsFrom(r.source.History), nil
	}
	entry, err := r.source.readEntry(ctx, sharedIndex)
	otherEntry, otherError := other.source.readEntry(ctx, sharedIndex)
	if err = errors.Join(err, otherError); errors.Is(err, ErrDamaged) {
		return false, nil
	}
	return entry.Matches(otherEntry), err
}

// checkPresentTime refuses state if the clock was later set back, and has not reached the time again.
func (s *timeSelection) checkPresentTime(state stateRange) error {
	for _, last := range slices.Backward(s.indexes) {
		if last.archive != state.source.archive || last.IsConcurrentWith(state.source.History) || len(last.periods) == 0 {
			continue
		}
		if endTime := last.periods[len(last.periods)-1].lastTime; s.instant.Sub(endTime) > maxClockStep {
			return fmt.Errorf("the leaders' clocks disagree around %s: an earlier clock showed it at --index %d of history %s, but history %s ends at %s",
				s.target, state.highIndex, state.source.ID, last.ID, FormatTime(endTime))
		}
		break
	}
	return nil
}

// checkOtherArchive refuses state if the other archive has a later change before the time, which a rollback has lost.
func (s *timeSelection) checkOtherArchive(ctx context.Context, state stateRange) error {
	for _, other := range s.indexes {
		for _, current := range other.periods {
			if other.archive == state.source.archive || !current.firstTime.Before(s.instant) || !current.lastTime.After(state.lastChangeTime) {
				continue
			}
			change, _, err := other.findChangesAround(ctx, other.segments, current, s.instant)
			if err != nil {
				return err
			}
			if change.Index > state.lowIndex && change.Time.After(state.lastChangeTime) && !s.isInFlight[change.Index] {
				return fmt.Errorf("the two archives disagree on %s: only one has the change at --index %d of history %s", s.target, change.Index, other.ID)
			}
		}
	}
	return nil
}

// isContested reports whether another history may be the one that the operator means: that of a cluster that ran at the same
// time, or one with writes that a rollback lost at an unknown point of the bridge.
func (s *timeSelection) isContested(state stateRange) bool {
	own := state.source
	isAfterStart := slices.ContainsFunc(own.periods, func(current period) bool {
		return current.lastIndex >= own.Head.StartIndex && current.firstTime.UnixMilli() <= own.Head.StartTime.UnixMilli() && s.isWithin(own.Head.StartTime, current.lastTime)
	})
	isInBridge := own.predecessor != nil && state.lowIndex <= own.Head.StartIndex && !isAfterStart
	return slices.ContainsFunc(s.indexes, func(other *timeIndex) bool {
		if other == own || other.archive != own.archive {
			return false
		}
		return other.IsConcurrentWith(own.History) && s.instant.After(other.Head.StartTime) ||
			isInBridge && !own.descendsFrom(other.History) && other.HasEndedBefore(own.History) && !other.HasEndedBefore(own.predecessor.History)
	})
}
