package vector

import (
	"sync"
	"sync/atomic"

	"quorate/internal/platform/memory"
	"quorate/internal/platform/scheduler"
	"quorate/internal/query"
)

// ErrMemoryExhausted means that the query needs more memory than it may have, although it has moved what it can to files.
var ErrMemoryExhausted = query.NewError(query.ClassOverloaded, "%v", memory.ErrExhausted)

// maxBudgetBytes keeps the arithmetic on an unlimited budget from overflowing.
const maxBudgetBytes = 1 << 46

// account charges the memory of an Execution to the node's budget. It is safe for concurrent use.
type account struct {
	budget    *memory.Budget
	usedBytes atomic.Int64
	// The use of the budget by all requests may reach ceilingBytes. What can move to a file stays in memory only up to
	// optionalCeilingBytes, or while the account has less than guaranteedBytes.
	ceilingBytes, optionalCeilingBytes, guaranteedBytes int

	// buffers has the results of allocate, by their address. The pool keeps up to maxIdleBytes after their use.
	buffers      sync.Map
	maxIdleBytes int
}

// divideBudget sets the limits of x, and returns the number of its workers. A partition's worth of memory for each worker
// is a quarter of the budget, and the last eighth is left to other requests.
func (x *Execution) divideBudget(budget *memory.Budget) (workerCount int) {
	const budgetBytesPerWorker, maxPartitionBytes = 32 << 20, 1 << 30
	limitBytes, m := int(min(budget.LimitBytes(), maxBudgetBytes)), &x.memory
	m.budget, m.ceilingBytes, m.optionalCeilingBytes, m.guaranteedBytes = budget, limitBytes/8*7, limitBytes/2, limitBytes/32
	m.maxIdleBytes = limitBytes / 8
	workerCount = max(min(scheduler.GetProcessorCount(), limitBytes/budgetBytesPerWorker), 1)
	x.partitionBytes = min(limitBytes/4/workerCount, maxPartitionBytes)
	return workerCount
}

func (m *account) tryReserveUpTo(byteCount, ceilingBytes int) bool {
	if int(m.budget.UsedBytes())+byteCount > ceilingBytes || !m.budget.TryAcquire(int64(byteCount)) {
		return false
	}
	m.usedBytes.Add(int64(byteCount))
	return true
}

// tryReserve is for memory without which the query is only slower.
func (m *account) tryReserve(byteCount int) bool {
	if int(m.usedBytes.Load())+byteCount <= m.guaranteedBytes {
		return m.ReserveHeap(byteCount) == nil
	}
	return m.tryReserveUpTo(byteCount, m.optionalCeilingBytes)
}

func (m *account) reserve(byteCount int) { requireSuccess(m.ReserveHeap(byteCount)) }

func (m *account) release(byteCount int) {
	m.usedBytes.Add(-int64(byteCount))
	m.budget.Release(int64(byteCount))
}

// ReserveHeap implements builtin.Memory.
func (m *account) ReserveHeap(byteCount int) error {
	if !m.tryReserveUpTo(byteCount, m.ceilingBytes) {
		return ErrMemoryExhausted
	}
	return nil
}

// ReleaseHeap implements builtin.Memory.
func (m *account) ReleaseHeap(byteCount int) { m.release(byteCount) }

// reservation follows the size of one structure.
type reservation struct{ byteCount int }

func (r *reservation) resize(m *account, byteCount int) {
	if byteCount > r.byteCount {
		m.reserve(byteCount - r.byteCount)
	} else if byteCount < r.byteCount {
		m.release(r.byteCount - byteCount)
	}
	r.byteCount = byteCount
}
