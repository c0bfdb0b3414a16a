package archive

import (
	"context"
	"slices"
	"time"
)

// Cutoff is the moment in a history before which its states have expired. Nothing has expired before the zero Cutoff.
type Cutoff struct{ expired period }

// Follows reports whether checkpoint was complete before c.
func (c Cutoff) Follows(checkpoint CheckpointName) bool {
	hasExpiredTime := checkpoint.EndTime.Before(c.expired.lastTime) && checkpoint.EndTime.After(c.expired.firstTime.Add(-maxClockStep))
	return checkpoint.EndIndex < c.expired.firstIndex || checkpoint.EndIndex <= c.expired.lastIndex && hasExpiredTime
}

// Clone returns a copy of t that later calls of t do not change.
func (t *PeriodTable) Clone() *PeriodTable {
	copied := *t
	copied.periods = slices.Clone(t.periods)
	return &copied
}

// FindCutoff counts retention back from the end of the history. It counts the time between two periods only up to maxOutage,
// because a longer outage looks like a clock that is ahead.
func (t *PeriodTable) FindCutoff(ctx context.Context, retention, maxOutage time.Duration) (Cutoff, error) {
	for offset, current := range slices.Backward(t.periods) {
		if offset+1 < len(t.periods) {
			if outage := t.periods[offset+1].firstTime.Sub(current.lastTime); 0 < outage && outage <= maxOutage {
				retention -= outage
			}
		}
		if length := current.lastTime.Sub(current.firstTime); length < retention {
			retention -= length
			continue
		}
		current.lastTime = current.lastTime.Add(-retention)
		return Cutoff{current}, nil
	}
	if !t.hasEarlierPart {
		return Cutoff{}, nil
	}
	jumps, err := t.history.readTimeJumps(ctx)
	first := t.periods[0]
	return Cutoff{period{lastIndex: first.firstIndex, firstTime: t.history.Head.StartTime, lastTime: jumps.countBack(first.firstTime, retention)}}, err
}
