package transaction

import (
	"sync"
	"sync/atomic"
	"time"

	"quorate/internal/platform/timeutil"
)

const (
	predictorSlotCount = 4096
	// predictionLifetime is how long a query is tracked after its last conflict or wait.
	predictionLifetime = 10 * time.Second
	// A query locks while its score is positive. Each transaction that leaves the rows unchanged costs 1.
	maxScore = 16
)

// queryUse is what one transaction did with a query that has no locking clause.
type queryUse struct {
	fingerprint uint64
	// The remaining fields are set only if the query was tracked and selected rows.
	hasSelectedRows, hasWaited, hasChangedRows bool
}

// lockPredictor finds the queries that are the read of a contended read-modify-write. A conflict makes
// later transactions track the rows that the same queries select. If one of those transactions changes
// such a row and also conflicts, the query starts to lock. It is safe for concurrent use.
type lockPredictor struct {
	// expiry is the monotonic time at which the last prediction expires.
	expiry atomic.Int64

	mutex sync.Mutex
	slots [predictorSlotCount]prediction
}

type prediction struct {
	fingerprint uint64
	expiry      time.Duration
	score       int
}

func (p *lockPredictor) predictQuery(fingerprint uint64) (isTracked, shouldLock bool) {
	now := timeutil.ReadMonotonicClock()
	if int64(now) >= p.expiry.Load() {
		return false, false
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	slot := &p.slots[fingerprint%predictorSlotCount]
	isTracked = slot.fingerprint == fingerprint && now < slot.expiry
	return isTracked, isTracked && slot.score > 0
}

// recordUse takes the outcome of a transaction that has ended.
func (p *lockPredictor) recordUse(use queryUse, hasConflicted bool) {
	if !hasConflicted && !use.hasSelectedRows {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	slot, now := &p.slots[use.fingerprint%predictorSlotCount], timeutil.ReadMonotonicClock()
	if slot.fingerprint != use.fingerprint || now >= slot.expiry {
		*slot = prediction{fingerprint: use.fingerprint}
	}
	switch {
	case use.hasChangedRows && hasConflicted:
		slot.score = maxScore
	case use.hasChangedRows && slot.score > 0:
		slot.score = min(slot.score+1, maxScore)
	case use.hasSelectedRows:
		slot.score = max(slot.score-1, 0)
	}
	if hasConflicted || use.hasWaited && use.hasChangedRows {
		slot.expiry = now + predictionLifetime
		p.expiry.Store(int64(slot.expiry))
	}
}
