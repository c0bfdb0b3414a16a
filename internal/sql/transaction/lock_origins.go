package transaction

import (
	"context"
	"maps"
	"slices"
	"strings"
	"time"
)

// lockOriginsKey names the job record that lists, separated by spaces, each service.TransactionOptions.Origin whose
// transactions have recently held exclusive row locks. The next leader lets them lock their rows first.
const lockOriginsKey = "lock-origins-v1"

// lockOrigin is an element of that record. It stays for ceilingRetention after its last holder.
type lockOrigin struct {
	holderCount int
	useTime     time.Time
}

// pauseForHolders precedes the first write of e.
func (m *Manager) pauseForHolders(e *epoch, isNewLeader bool) {
	encoded, _ := e.JobRecords.FindValue(lockOriginsKey)
	origins := strings.Fields(string(encoded))
	for _, origin := range origins {
		e.lockOrigins[origin] = lockOrigin{useTime: time.Now()}
	}
	if len(origins) == 0 || !isNewLeader || m.WaitForOrigins == nil {
		return
	}
	pause, endPause := context.WithCancel(e.Context)
	m.database.RowLocks.PauseGrants(pause)
	go func() {
		defer endPause()
		m.WaitForOrigins(pause, origins)
	}()
}

// addLockHolders changes the number of holders from origin. It does not wait for the record to commit.
func (e *epoch) addLockHolders(origin string, count int) {
	if e == nil || origin == "" {
		return
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	previous, isListed := e.lockOrigins[origin]
	e.lockOrigins[origin] = lockOrigin{holderCount: previous.holderCount + count, useTime: time.Now()}
	if !isListed {
		e.requestStore()
	}
}

func (e *epoch) removeUnusedLockOrigins() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for origin, listed := range e.lockOrigins {
		if listed.holderCount == 0 && time.Since(listed.useTime) >= ceilingRetention {
			delete(e.lockOrigins, origin)
			e.requestStore()
		}
	}
}

// encodeLockOriginsLocked returns nil if there are none.
func (e *epoch) encodeLockOriginsLocked() []byte {
	return append([]byte(nil), strings.Join(slices.Sorted(maps.Keys(e.lockOrigins)), " ")...)
}
