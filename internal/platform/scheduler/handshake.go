package scheduler

import (
	"os"
	"time"

	"quorate/internal/platform/handshake"
	"quorate/internal/platform/timeutil"
)

var handshakeLimiter = handshake.Limiter{MaxCount: processorCount / 4}

// RunHandshake calls run, which must not wait for anything but c. Only a few handshakes compute at once.
// The deadlines of c also end the waits for that.
func (c *Conn) RunHandshake(run func() error) error {
	permit := handshakeLimiter.StartHandshake(int(c.openCount.Load()))
	defer permit.Finish()
	if !c.input.acquirePermit(permit) {
		return c.wrapError("handshake", os.ErrDeadlineExceeded)
	}
	c.handshakePermit.Store(permit)
	defer c.handshakePermit.Store(nil)
	return run()
}

// acquirePermit returns false if d expires first.
func (d *direction) acquirePermit(permit *handshake.Permit) (isHeld bool) {
	for !isHeld && !d.isExpired() {
		var expiry <-chan time.Time
		if deadline := time.Duration(d.deadline.Load()); deadline != 0 {
			expiry = time.After(deadline - timeutil.ReadMonotonicClock())
		}
		isHeld = permit.Acquire(expiry)
	}
	return isHeld
}
