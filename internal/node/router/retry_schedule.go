package router

import (
	"context"
	"errors"
	"time"

	"quorate/internal/peer/forward"
	"quorate/internal/platform/scheduler"
	"quorate/internal/query"
)

const (
	// A held request tries again at each state change, and after a delay that doubles between
	// these bounds for the changes that only the leader sees.
	minRetryDelay = time.Millisecond
	maxRetryDelay = 50 * time.Millisecond
	// maxLostLeaderCount bounds the leaders that may leave one request unanswered, because the request
	// may be what ends their processes.
	maxLostLeaderCount = 2
)

func isUnavailable(err error) bool {
	return err != nil && query.GetClass(err) == query.ClassUnavailable
}

// retrySchedule paces and bounds the attempts of one request. The zero value precedes the first attempt.
type retrySchedule struct {
	delay           time.Duration
	lostLeader      *forward.Client
	lostLeaderCount int
}

// recordFailure takes the error of an attempt, and reports whether another may follow.
func (s *retrySchedule) recordFailure(err error) (mayRetry bool) {
	if unanswered, isUnanswered := errors.AsType[forward.UnansweredError](err); isUnanswered && unanswered.Client != s.lostLeader {
		s.lostLeader = unanswered.Client
		s.lostLeaderCount++
	}
	return s.lostLeaderCount < maxLostLeaderCount
}

// waitForRetry is heldRequests.waitForRelease with the next delay.
func (s *retrySchedule) waitForRetry(ctx context.Context, held *heldRequests, release *scheduler.Event) error {
	s.delay = min(max(2*s.delay, minRetryDelay), maxRetryDelay)
	return held.waitForRelease(ctx, release, s.delay)
}
