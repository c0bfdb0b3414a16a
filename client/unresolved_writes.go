package client

import (
	"cmp"
	"sync"
)

// minUnresolvedWriteCount is the number of latest writes that an unresolvedWrites retains at least.
const minUnresolvedWriteCount = 10_000

// writeMark is the part of an Error with which a caller resends or resolves a write. It names no cluster.
type writeMark struct {
	idempotencyKey  string
	retrySinceIndex uint64
}

// unresolvedWrites holds the cluster IDs of writes that returned an unknown outcome. It is safe for concurrent use.
type unresolvedWrites struct {
	mutex             sync.Mutex
	current, previous map[writeMark]string
}

func (u *unresolvedWrites) recordClusterID(mark writeMark, clusterID string) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.current == nil || len(u.current) >= minUnresolvedWriteCount {
		u.current, u.previous = map[writeMark]string{}, u.current
	}
	u.current[mark] = clusterID
}

// findClusterID returns "" if mark is not retained.
func (u *unresolvedWrites) findClusterID(mark writeMark) string {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return cmp.Or(u.current[mark], u.previous[mark])
}
