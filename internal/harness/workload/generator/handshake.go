package generator

import (
	"sync/atomic"
	"time"

	"quorate/internal/platform/handshake"
)

// newHandshakeLimiter leaves the event loops and the servers their processors. Real clients are separate
// processes on other machines, whose handshakes delay neither.
func newHandshakeLimiter(processorCount int) *handshake.Limiter {
	return &handshake.Limiter{MinCount: processorCount / 8, MaxCount: processorCount - getThreadLimit(processorCount)}
}

// handshakePermitKey is the context key by which runDial passes its permit to dialSocket.
type handshakePermitKey struct{}

// handshakePermit measures the waits for a handshake.Permit. Its methods do nothing if it is nil.
type handshakePermit struct {
	permit          *handshake.Permit
	waitNanoseconds atomic.Int64
}

func (p *handshakePermit) acquire() {
	if p != nil {
		start := time.Now()
		p.permit.Acquire(nil)
		p.waitNanoseconds.Add(int64(time.Since(start)))
	}
}

func (p *handshakePermit) release() {
	if p != nil {
		p.permit.Release()
	}
}
