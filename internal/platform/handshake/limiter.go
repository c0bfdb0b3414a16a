// Package handshake keeps a storm of handshakes from taking the processors of established connections.
package handshake

import (
	"cmp"
	"slices"
	"sync"
	"time"
)

// Limiter bounds the handshakes that compute at once. They get the share of MaxCount that they have of all
// connections, and at least MinCount. The oldest goes first, so that some connections serve early. It is safe
// for concurrent use.
type Limiter struct {
	MinCount, MaxCount int

	mutex                                   sync.Mutex
	lastNumber                              uint64
	connectionCount, startedCount, runCount int
	waiting                                 []*Permit // Ordered by number.
}

// Permit belongs to one handshake, which holds it while it computes. Only one Acquire may be in progress.
type Permit struct {
	limiter *Limiter
	number  uint64
	granted chan struct{}
	// The mutex of limiter guards these.
	isHeld, isFinished bool
}

// StartHandshake returns a Permit that is not held, and whose Finish the caller must call. connectionCount
// includes the connections that are in a handshake.
func (l *Limiter) StartHandshake(connectionCount int) *Permit {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.lastNumber++
	l.startedCount++
	l.connectionCount = max(connectionCount, l.startedCount)
	return &Permit{limiter: l, number: l.lastNumber, granted: make(chan struct{}, 1)}
}

// RetryHandshake is StartHandshake for the next attempt of a finished handshake, whose position in the order it keeps.
func (l *Limiter) RetryHandshake(finished *Permit, connectionCount int) *Permit {
	permit := l.StartHandshake(connectionCount)
	permit.number = finished.number
	return permit
}

func (l *Limiter) grantPermitsLocked() {
	for limit := max(l.MinCount, l.MaxCount*l.startedCount/l.connectionCount, 1); l.runCount < limit && len(l.waiting) > 0; l.runCount++ {
		next := l.waiting[0]
		l.waiting, next.isHeld = l.waiting[1:], true
		next.granted <- struct{}{}
	}
}

// Acquire waits until p is held or finished. It returns false if expiry, which may be nil, delivers first.
func (p *Permit) Acquire(expiry <-chan time.Time) bool {
	if !p.joinQueue() {
		return true
	}
	select {
	case <-p.granted:
		return true
	case <-expiry:
	}
	p.limiter.mutex.Lock()
	defer p.limiter.mutex.Unlock()
	if p.leaveQueueLocked() {
		return false
	}
	<-p.granted
	return true
}

func (p *Permit) findInQueueLocked() (index int, found bool) {
	return slices.BinarySearchFunc(p.limiter.waiting, p.number, func(other *Permit, number uint64) int { return cmp.Compare(other.number, number) })
}

func (p *Permit) joinQueue() (hasJoined bool) {
	l := p.limiter
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if p.isHeld || p.isFinished {
		return false
	}
	index, _ := p.findInQueueLocked()
	l.waiting = slices.Insert(l.waiting, index, p)
	l.grantPermitsLocked()
	return true
}

func (p *Permit) leaveQueueLocked() (wasWaiting bool) {
	index, found := p.findInQueueLocked()
	if found {
		p.limiter.waiting = slices.Delete(p.limiter.waiting, index, index+1)
	}
	return found
}

// Release precedes a wait for the peer. It does nothing unless p is held.
func (p *Permit) Release() {
	l := p.limiter
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if p.isHeld {
		p.isHeld = false
		l.runCount--
		l.grantPermitsLocked()
	}
}

// Finish ends the handshake and releases p. It must be called exactly once.
func (p *Permit) Finish() {
	defer p.Release()
	p.limiter.mutex.Lock()
	defer p.limiter.mutex.Unlock()
	p.isFinished = true
	p.limiter.startedCount--
	if p.leaveQueueLocked() {
		p.granted <- struct{}{}
	}
}
