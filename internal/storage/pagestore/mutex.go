package pagestore

import (
	"sync"
	"sync/atomic"
	"time"

	"quorate/internal/platform/timeutil"
)

// maxSpinTime exceeds nearly every critical section of Store.mutex.
const maxSpinTime = 10 * time.Microsecond

// spinningMutex is a mutex for short critical sections. A sync.Mutex spins only on an otherwise idle
// processor and, once a waiter has waited 1 ms, passes ownership to goroutines that are not running. Under
// load every acquisition then takes a scheduling delay (journal/disk-reads.md). Here only a running
// goroutine can acquire it.
type spinningMutex struct {
	owner       sync.Mutex // Only TryLock acquires it.
	waiterCount atomic.Int32
	released    chan struct{} // Its capacity is 1.
}

func newSpinningMutex() spinningMutex { return spinningMutex{released: make(chan struct{}, 1)} }

func (m *spinningMutex) Lock() {
	if m.owner.TryLock() || m.spin() {
		return
	}
	m.waiterCount.Add(1)
	for !m.owner.TryLock() && !m.spin() {
		<-m.released
	}
	m.waiterCount.Add(-1)
}

func (m *spinningMutex) spin() (isLocked bool) {
	for deadline := timeutil.ReadMonotonicClock() + maxSpinTime; !isLocked && timeutil.ReadMonotonicClock() < deadline; {
		isLocked = m.owner.TryLock()
	}
	return isLocked
}

func (m *spinningMutex) Unlock() {
	m.owner.Unlock()
	if m.waiterCount.Load() > 0 {
		select {
		case m.released <- struct{}{}:
		default:
		}
	}
}
