package client

import (
	"context"
	"math/rand/v2"
	"time"
)

const (
	initialBackoff = 5 * time.Millisecond
	maxBackoff     = 250 * time.Millisecond
)

// send attempts call until it succeeds, fails permanently or runs out of time.
func (c *Client) send(ctx context.Context, call *call) error {
	retryDeadline := time.Now().Add(c.options.RetryTimeout)
	backoff := initialBackoff
	mayHaveExecuted := call.isResumed
	if call.isResumed && call.markedClusterID == "" {
		call.markedClusterID = c.unresolved.findClusterID(writeMark{call.idempotencyKey, call.retrySinceIndex})
	}
	for attemptCount := 1; ; attemptCount++ {
		call.node = c.router.chooseEndpoint(call.isSpread)
		if call.prefersFollower && call.node == c.router.chooseEndpoint(false) {
			call.node = c.router.chooseEndpoint(call.isSpread)
		}
		failure := c.sendTrackedAttempt(ctx, call.node, call)
		if failure == nil {
			if call.isCheapToResend {
				c.startDiscoveryIfDue(call.node)
			}
			return nil
		}
		if failure.isNodeFailure() {
			c.router.reportFailure(call.node)
		}
		// The first attempt may have gone to a leader outside Options.URLs.
		triedEveryNode := attemptCount > len(c.router.listed)
		if c.options.DisableRetries || !failure.isTransient() || call.isConsumed.Load() ||
			(call.isLocal && triedEveryNode) || time.Now().After(retryDeadline) {
			return c.concludeFailure(call, failure, mayHaveExecuted)
		}
		mayHaveExecuted = mayHaveExecuted || failure.Class == ClassOutcomeUnknown
		if triedEveryNode || failure.Class == ClassOverloaded {
			sleepWithJitter(ctx, backoff)
			backoff = min(2*backoff, maxBackoff)
		}
		if ctx.Err() != nil {
			return c.concludeFailure(call, newError(ClassCanceled, "%w; last attempt: %v", ctx.Err(), failure.Message), mayHaveExecuted)
		}
	}
}

// sleep returns early once ctx ends.
func sleep(ctx context.Context, duration time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
}

func sleepWithJitter(ctx context.Context, backoff time.Duration) {
	sleep(ctx, backoff/2+rand.N(backoff/2))
}

// concludeFailure returns the error of the whole call. A refusal of the last attempt says nothing
// about an earlier attempt whose outcome is unknown.
func (c *Client) concludeFailure(call *call, failure *Error, mayHaveExecuted bool) *Error {
	if mayHaveExecuted && failure.Class != ClassOutcomeUnknown {
		failure.Class = ClassOutcomeUnknown
		failure.Message = "outcome unknown, because an earlier attempt was not confirmed: " + failure.Message
	}
	if failure.Class == ClassOutcomeUnknown {
		failure.IdempotencyKey, failure.RetrySinceIndex = call.idempotencyKey, call.retrySinceIndex
		if call.markedClusterID != "" {
			c.unresolved.recordClusterID(writeMark{call.idempotencyKey, call.retrySinceIndex}, call.markedClusterID)
		}
	}
	return failure
}
