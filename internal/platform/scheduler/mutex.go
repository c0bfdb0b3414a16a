package scheduler

import (
	"sync"
	"sync/atomic"
	"time"

	"quorate/internal/platform/timeutil"
)

// maxLockSpinTime exceeds nearly every critical section of a Mutex.
const maxLockSpinTime = 50 * time.Microsecond

// maxLockPollTime follows maxLockSpinTime while the workers poll.
const maxLockPollTime = time.Millisecond

// Mutex is a mutex for short critical sections. A sync.Mutex spins only on an otherwise idle
// processor and, once a waiter has waited 1 ms, passes ownership to goroutines that are not running. Under
// load every acquisition then takes a scheduling delay (journal/decisions/disk-reads.md). Here only a running
// goroutine can acquire it.
type Mutex struct {
	owner       sync.Mutex // Only TryLock acquires it.
	waiterCount atomic.Int32
	released    chan struct{} // Its capacity is 1.
}

// NewMutex returns an unlocked Mutex.
func NewMutex() Mutex { return Mutex{released: make(chan struct{}, 1)} }

// Lock implements sync.Locker.
func (m *Mutex) Lock() {
	if m.owner.TryLock() || m.spinForLock() || m.pollForLock() {
		return
	}
	m.waiterCount.Add(1)
	for !m.owner.TryLock() && !m.spinForLock() {
		<-m.released
	}
	m.waiterCount.Add(-1)
}

func (m *Mutex) spinForLock() (isLocked bool) {
	for deadline := timeutil.ReadMonotonicClock() + maxLockSpinTime; !isLocked && timeutil.ReadMonotonicClock() < deadline; {
		isLocked = m.owner.TryLock()
	}
	return isLocked
}

// pollForLock outlasts an owner that has briefly lost its processor, because a waiter that sleeps needs a thread to wake.
func (m *Mutex) pollForLock() bool {
	startTime := timeutil.ReadMonotonicClock()
	for sharedPool.isPolling() && timeutil.ReadMonotonicClock()-startTime < maxLockPollTime {
		if yieldProcessor(); m.owner.TryLock() {
			return true
		}
	}
	return false
}

// Unlock implements sync.Locker.
func (m *Mutex) Unlock() {
	m.owner.Unlock()
	if m.waiterCount.Load() > 0 {
		select {
		case m.released <- struct{}{}:
		default:
		}
	}
}
