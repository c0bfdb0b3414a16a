package drain

import (
	"context"
	"time"

	"quorate/internal/platform/timeutil"
)

// A slow node sheds its clients with the signals of a drain, but it keeps listening and closes nothing itself,
// because a client may have no other address. A pool that picks hosts at random also returns in part. The node
// therefore asks in rounds, each of which covers only the connections that are open at its start.
const (
	sheddingPollInterval = 50 * time.Millisecond
	// The time between rounds doubles within these bounds. The upper one limits the handshakes of clients that stay.
	minRoundInterval, maxRoundInterval = 250 * time.Millisecond, 16 * time.Second
)

// IsShedding reports whether load balancers should prefer other nodes.
func (s *State) IsShedding() bool { return s.roundStartTime.Load() != 0 }

// IsAskedToLeave reports whether the client of a connection that has been in use since sinceTime should
// leave because the node sheds its clients. sinceTime is from timeutil.ReadMonotonicClock, or 0 for an unused one.
func (s *State) IsAskedToLeave(sinceTime time.Duration) bool {
	return sinceTime != 0 && int64(sinceTime) < s.roundStartTime.Load()
}

// RunShedding starts rounds while shouldShed is true, until ctx ends.
func (s *State) RunShedding(ctx context.Context, shouldShed func() bool) {
	var interval time.Duration
	for timeutil.Sleep(ctx, sheddingPollInterval) {
		interval = s.advanceShedding(timeutil.ReadMonotonicClock(), interval, shouldShed())
	}
}

// advanceShedding takes and returns the length of the current round, which is 0 without one.
func (s *State) advanceShedding(now, interval time.Duration, shouldShed bool) time.Duration {
	switch {
	case !shouldShed:
		s.roundStartTime.Store(0)
		return 0
	case now-time.Duration(s.roundStartTime.Load()) < interval:
		return interval
	}
	s.roundStartTime.Store(int64(now))
	return min(max(2*interval, minRoundInterval), maxRoundInterval)
}
