package scheduler

import (
	"os"
	"time"

	"quorate/internal/platform/timeutil"
)

// handshakePermits keeps a reconnection storm from taking the processors of established connections.
var handshakePermits = make(chan struct{}, max(processorCount/4, 1))

// RunHandshake calls handshake, which must not wait for anything but c. Only a few handshakes compute at once.
// The deadlines of c also end the waits for that.
func (c *Conn) RunHandshake(handshake func() error) error {
	if !c.acquireHandshakePermit(&c.input) {
		return c.wrapError("handshake", os.ErrDeadlineExceeded)
	}
	defer c.releaseHandshakePermit()
	return handshake()
}

// acquireHandshakePermit returns false if d expires first.
func (c *Conn) acquireHandshakePermit(d *direction) bool {
	for !d.isExpired() {
		var expiry <-chan time.Time
		if deadline := time.Duration(d.deadline.Load()); deadline != 0 {
			expiry = time.After(deadline - timeutil.ReadMonotonicClock())
		}
		select {
		case handshakePermits <- struct{}{}:
			c.hasHandshakePermit.Store(true)
			return true
		case <-expiry:
		}
	}
	return false
}

// releaseHandshakePermit reports whether c held a permit.
func (c *Conn) releaseHandshakePermit() bool {
	if !c.hasHandshakePermit.Load() {
		return false
	}
	c.hasHandshakePermit.Store(false)
	<-handshakePermits
	return true
}
