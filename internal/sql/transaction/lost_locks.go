package transaction

import (
	"context"
	"encoding/binary"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"quorate/internal/platform/codec"
	"quorate/internal/service"
	"quorate/internal/sql/rowid"
)

// maxLostHolderCount keeps the record of lockLeadershipKey below 20 KiB. Beyond it no holder can resume under the next leader.
const maxLostHolderCount = 2048

// lostHolders lists the transactions at read committed whose locks a leader has released without their origins. Such an
// origin may still resume its transaction under the next leader, which does not know who has used the rows meanwhile. The
// list therefore commits before, or together with, everything that those later users commit.
type lostHolders struct {
	// lossTimes is keyed by getHolderID. epoch.mutex guards it.
	lossTimes map[uint64]time.Time
	// lossCount counts its additions, and publishedLossCount those that are known to have committed. sealedLossCount
	// belongs to the executor.
	lossCount, publishedLossCount atomic.Uint64
	sealedLossCount               uint64
}

func getHolderID(id rowid.WriteID) uint64 { return binary.LittleEndian.Uint64(id[:]) }

// newLockRelease returns the function that releases the locks of t, which has ended without a commit and without its origin.
func (t *Transaction) newLockRelease() func() {
	locks, owner, e, id := t.manager.database.RowLocks, t.claims.owner, t.claims.epoch, t.id
	isListed := t.options.Isolation == service.IsolationReadCommitted
	return func() {
		if isListed {
			e.mutex.Lock()
			e.lossTimes[getHolderID(id)] = time.Now()
			e.mutex.Unlock()
			e.lossCount.Add(1)
		}
		locks.Release(owner, 0)
	}
}

// removeLostHolders forgets those that are too old to resume.
func (e *epoch) removeLostHolders(resumptionTimeout time.Duration) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	count := len(e.lossTimes)
	if maps.DeleteFunc(e.lossTimes, func(_ uint64, lossTime time.Time) bool { return time.Since(lossTime) > resumptionTimeout }); len(e.lossTimes) < count {
		e.requestStore()
	}
}

// encodeLockLeadership returns the record of lockLeadershipKey, or nil if no holder may resume under the next leader.
func (e *epoch) encodeLockLeadership() []byte {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if !e.hasReadCommittedHolders.Load() || len(e.lossTimes) > maxLostHolderCount {
		return nil
	}
	encoded := codec.AppendUint(nil, e.leadershipID)
	for _, id := range slices.Sorted(maps.Keys(e.lossTimes)) {
		encoded = codec.AppendUint(encoded, id)
	}
	return encoded
}

// publishLockUse precedes the commit of a holder that has not written. It returns once a former holder of the same locks
// can no longer resume, neither under this leader nor under the next.
func (m *Manager) publishLockUse(ctx context.Context, e *epoch) error {
	lossCount := e.lossCount.Load()
	if lossCount == e.publishedLossCount.Load() && m.database.Store.Sequence() > e.startSequence {
		return nil
	}
	if err := m.waitForPublication(ctx); err != nil {
		return err
	}
	e.publishedLossCount.Store(lossCount)
	return nil
}
