package rowlock

import (
	"slices"
	"time"
)

const (
	// A wait is long from minLongWaitAge on. From maxWaitAge on its holder may have stopped, and delaying others would not help.
	minLongWaitAge, maxWaitAge = 100 * time.Millisecond, 500 * time.Millisecond
	// ContentionInterval is how long a result of CountCongestedWaits is reused.
	ContentionInterval = time.Millisecond
)

// contention is the state of Table.CountCongestedWaits.
type contention struct {
	startTimes     map[*waiter]time.Time
	congestedCount int
	countTime      time.Time
}

// isChained reports whether w waits for a holder that is waiting itself.
func (w *waiter) isChained() bool {
	isWaiting := func(holder *Owner) bool { return holder != nil && holder != w.owner && holder.waiting != nil }
	return isWaiting(w.lock.holder) || slices.ContainsFunc(w.lock.sharers, isWaiting)
}

// CountCongestedWaits returns the number of waits that show too many concurrent transactions, and the number of all waits.
// The former are the chained waits, and one long wait for each lock, so that the queue of one busy row counts once.
func (t *Table) CountCongestedWaits() (congestedCount, totalCount int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	c := &t.contention
	if len(c.startTimes) == 0 {
		return 0, 0
	}
	if now := time.Now(); now.Sub(c.countTime) >= ContentionInterval {
		c.congestedCount, c.countTime = 0, now
		slowLocks := map[*lock]bool{}
		for queued, startTime := range c.startTimes {
			switch age := now.Sub(startTime); {
			case queued.isAnswered || age >= maxWaitAge:
			case queued.isChained():
				c.congestedCount++
			case age >= minLongWaitAge:
				slowLocks[queued.lock] = true
			}
		}
		c.congestedCount += len(slowLocks)
	}
	return c.congestedCount, len(c.startTimes)
}
