// Package memory keeps a node within one memory limit. Fixed users, such as the page cache, get their
// share at start. Requests reserve theirs from one Budget, and fail if it is exhausted. The garbage
// collector may use whatever the others leave.
package memory

import (
	"errors"
	"math"
	"sync/atomic"
)

// ErrExhausted is the refusal of a reservation.
var ErrExhausted = errors.New("the requests in flight would exceed the node's memory; retry, send less at once, or raise --memory-mib")

// Budget counts reserved bytes against a limit. It is safe for concurrent use.
type Budget struct {
	limitBytes int64
	usedBytes  *atomic.Int64
}

var (
	// Requests is the budget of the process for sessions, request bodies and results. It is unlimited
	// until Plan.Apply.
	Requests = NewBudget(math.MaxInt64 / 2)
	// Writer is Requests plus a reserve, so that queries cannot make small writes fail.
	Writer = &Budget{limitBytes: Requests.limitBytes, usedBytes: Requests.usedBytes}
)

// NewBudget returns a Budget of limitBytes.
func NewBudget(limitBytes int64) *Budget {
	return &Budget{limitBytes: limitBytes, usedBytes: new(atomic.Int64)}
}

// TryAcquire reserves sizeBytes and reports whether they were available.
func (b *Budget) TryAcquire(sizeBytes int64) bool {
	return b.tryAdd(sizeBytes) || sizeBytes <= b.limitBytes && collectBuffers() && b.tryAdd(sizeBytes)
}

func (b *Budget) tryAdd(sizeBytes int64) bool {
	for {
		usedBytes := b.usedBytes.Load()
		if usedBytes+sizeBytes > b.limitBytes {
			return false
		}
		if b.usedBytes.CompareAndSwap(usedBytes, usedBytes+sizeBytes) {
			return true
		}
	}
}

// Acquire reserves sizeBytes even beyond the limit. It is for memory that is already in use.
func (b *Budget) Acquire(sizeBytes int64) { b.usedBytes.Add(sizeBytes) }

// Release ends a reservation.
func (b *Budget) Release(sizeBytes int64) { b.usedBytes.Add(-sizeBytes) }

// UsedBytes returns the sum of the reservations.
func (b *Budget) UsedBytes() int64 { return b.usedBytes.Load() }

// LimitBytes returns the limit.
func (b *Budget) LimitBytes() int64 { return b.limitBytes }

// IsScarce reports whether idle users should release their memory.
func (b *Budget) IsScarce() bool { return b.UsedBytes() > b.limitBytes/2 }
