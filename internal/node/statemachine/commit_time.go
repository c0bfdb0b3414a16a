package statemachine

import (
	"context"
	"time"

	"quorate/internal/node/clusterclock"
	"quorate/internal/platform/timeutil"
	"quorate/internal/storage/changeset"
)

// clockQuorumTimeout bounds the wait of a term's first commit for the clocks of the other voters.
const clockQuorumTimeout = 250 * time.Millisecond

// GetClock returns the clock that stamps the commits.
func (m *Machine) GetClock() *clusterclock.Clock { return &m.local.clock }

// WaitForClockQuorum waits only on a leader that has just started, as in a cold start.
func (m *Machine) WaitForClockQuorum(ctx context.Context) {
	if !m.local.hasClockPoller.Load() || m.GetClusterVersion() < changeset.Format060 {
		return
	}
	for deadline := time.Now().Add(clockQuorumTimeout); !m.GetClock().HasQuorum() && time.Now().Before(deadline) && ctx.Err() == nil; {
		timeutil.Sleep(ctx, time.Millisecond)
	}
}

// stampCommit returns the time of the next changeset.
func (m *Machine) stampCommit(ctx context.Context, isFirstOfTerm bool) (unixMilliseconds int64) {
	if isFirstOfTerm {
		m.WaitForClockQuorum(ctx)
	}
	return m.GetClock().StampCommit()
}

// ExpectClockUpdates states that the caller will update the clock with the samples of the other voters.
func (m *Machine) ExpectClockUpdates() { m.local.hasClockPoller.Store(true) }
