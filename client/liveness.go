package client

import (
	"context"
	"errors"
	"fmt"
	"time"
)

// A statement may run for hours, so an attempt has no timeout. Instead, its node must keep answering:
// other requests, or else a liveness probe. journal/decisions/client-routing.md explains the values.
const (
	minProbeDelay     = 20 * time.Millisecond
	maxProbeDelay     = time.Second
	minSilenceTimeout = 60 * time.Millisecond
	maxSilenceTimeout = 2 * time.Second
	// probeRoundTripCount allows for the TCP and TLS handshakes of a probe's connection.
	probeRoundTripCount = 3
	// ageDivisor makes both times grow with the age of the attempt, which is the work that a resend repeats.
	ageDivisor = 4
	// maxCheapBodyBytes is the size above which an upload can itself delay a probe.
	maxCheapBodyBytes = 1 << 20
)

// getProbeDelay returns how long an attempt of the given age waits before the next probe.
func (e *endpoint) getProbeDelay(age time.Duration) time.Duration {
	return min(max(e.getResponseBound(), minProbeDelay, age/ageDivisor), maxProbeDelay)
}

// getSilenceTimeout returns how long an attempt of the given age waits for the answer to a probe. It doubles
// with each silent attempt of the call, so a call also succeeds where every node, or the client, is slow.
func (e *endpoint) getSilenceTimeout(age time.Duration, silentAttemptCount int) time.Duration {
	const maxDoublingCount = 6
	timeout := max(probeRoundTripCount*e.getResponseBound(), minSilenceTimeout, age/ageDivisor)
	return min(timeout<<min(silentAttemptCount, maxDoublingCount), maxSilenceTimeout)
}

// watchLiveness cancels an attempt whose node is paused or cut off. It leaves a consumed call alone,
// because no other node could take it over.
func (c *Client) watchLiveness(ctx context.Context, node *endpoint, watched *call, cancel context.CancelCauseFunc) {
	for startTime := time.Now(); ctx.Err() == nil && !watched.isConsumed.Load(); {
		timeout := maxSilenceTimeout
		if watched.isCheapToResend && c.router.hasAlternative(node) {
			timeout = node.getSilenceTimeout(time.Since(startTime), int(watched.silentAttemptCount.Load()))
		}
		if c.staysSilent(ctx, node, timeout) && !watched.isConsumed.Load() {
			watched.silentAttemptCount.Add(1)
			cancel(fmt.Errorf("no answer to a liveness probe within %v", timeout))
		}
		sleep(ctx, node.getProbeDelay(time.Since(startTime)))
	}
}

// staysSilent reports whether node answers neither a probe nor any other request within timeout.
// Concurrent calls share one probe, which outlives them so that a late answer raises later timeouts.
func (c *Client) staysSilent(ctx context.Context, node *endpoint, timeout time.Duration) bool {
	responseCount, expired := node.responseCount.Load(), time.After(timeout)
	for {
		probe := c.livenessProbes.DoChan(node.url, func() (any, error) { return nil, c.sendProbe(node, "/livez", discardBody) })
		select {
		case <-ctx.Done():
			return false
		case <-expired:
			return node.responseCount.Load() == responseCount
		case result := <-probe:
			// A node that refuses the probe's connection may be finishing its requests before it exits.
			if !errors.Is(result.Err, context.DeadlineExceeded) {
				return false
			}
		}
	}
}
