package generator

import (
	"sync"
	"time"
)

// handshakePermits leaves the event loops their processors. Real clients are separate processes, whose
// handshakes wait only for a processor and never delay another client's loop.
var handshakePermits = make(chan struct{}, max(countProcessors()-GetDefaultThreadCount(), 1))

// handshakePermitKey is the context key by which openConnection passes its permit to dialSocket.
type handshakePermitKey struct{}

// handshakePermit is held by a handshake while it computes. It is safe for concurrent use.
type handshakePermit struct {
	mutex              sync.Mutex
	isHeld, isFinished bool
	waitTime           time.Duration
}

func (p *handshakePermit) acquire() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if start := time.Now(); !p.isHeld && !p.isFinished {
		handshakePermits <- struct{}{}
		p.isHeld, p.waitTime = true, p.waitTime+time.Since(start)
	}
}

// release returns the total time that acquire has waited. If isFinal is set, later calls of acquire do nothing.
func (p *handshakePermit) release(isFinal bool) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isHeld {
		<-handshakePermits
	}
	p.isHeld, p.isFinished = false, p.isFinished || isFinal
	return p.waitTime
}
