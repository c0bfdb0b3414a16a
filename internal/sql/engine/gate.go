package engine

import (
	"context"
	"math"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	allWritePermits = math.MaxInt32
	// A priority lock is lost after priorityIdleTimeout without a statement, and after
	// priorityHoldTimeout in all. Both double with each conflict, up to maxPriorityDoublings times.
	priorityIdleTimeout  = 10 * time.Millisecond
	priorityHoldTimeout  = 100 * time.Millisecond
	maxPriorityDoublings = 4
)

// writeGate prevents the starvation of interactive transactions on the leader. While one holds the
// priority lock no other write is proposed, so it cannot conflict. Correctness never depends on
// the gate: every commit is validated when it is applied.
type writeGate struct {
	// writes has one permit taken for each proposed write, or all taken by the priority lock.
	writes *semaphore.Weighted
	// queue orders the transactions that need the lock. Only its first waits for writes, so an
	// ordinary write waits for at most one transaction.
	queue *semaphore.Weighted
}

func newWriteGate() *writeGate {
	return &writeGate{writes: semaphore.NewWeighted(allWritePermits), queue: semaphore.NewWeighted(1)}
}

// AdmitWrite waits until a write may be proposed. After success, the caller must call FinishWrite
// when the write has been applied or has failed.
func (e *Engine) AdmitWrite(ctx context.Context) error {
	// TryAcquire avoids ctx.Done, which allocates.
	if !e.TryAdmitWrite() {
		if err := e.gate.writes.Acquire(ctx, 1); err != nil {
			return newCanceledError(err)
		}
	}
	return nil
}

// TryAdmitWrite is AdmitWrite without the wait. It reports whether the write was admitted.
func (e *Engine) TryAdmitWrite() bool { return e.gate.writes.TryAcquire(1) }

// FinishWrite ends a write that AdmitWrite admitted.
func (e *Engine) FinishWrite() { e.gate.writes.Release(1) }

// proposeAdmitted passes command through the gate to propose.
func (e *Engine) proposeAdmitted(ctx context.Context, command []byte, propose func(command []byte) error) error {
	if err := e.AdmitWrite(ctx); err != nil {
		return err
	}
	defer e.FinishWrite()
	return propose(command)
}

// priorityLock is one acquisition of the gate. A timer releases it if its holder does not. Its
// methods do nothing on a nil receiver.
type priorityLock struct {
	idleTimeout time.Duration
	deadline    time.Time
	timer       *time.Timer
	unlockOnce  func()
}

// acquirePriority returns when all admitted writes have finished.
func (g *writeGate) acquirePriority(ctx context.Context, conflictCount int) (*priorityLock, error) {
	if err := g.queue.Acquire(ctx, 1); err != nil {
		return nil, newCanceledError(err)
	}
	if err := g.writes.Acquire(ctx, allWritePermits); err != nil {
		g.queue.Release(1)
		return nil, newCanceledError(err)
	}
	doublings := min(max(conflictCount-1, 0), maxPriorityDoublings)
	lock := &priorityLock{idleTimeout: priorityIdleTimeout << doublings, deadline: time.Now().Add(priorityHoldTimeout << doublings)}
	lock.unlockOnce = sync.OnceFunc(func() {
		g.writes.Release(allWritePermits)
		g.queue.Release(1)
	})
	lock.timer = time.AfterFunc(time.Until(lock.deadline), lock.unlockOnce)
	return lock, nil
}

// stopTimer reports whether the lock is still held. If so, it stays held until release.
func (l *priorityLock) stopTimer() bool { return l != nil && l.timer.Stop() }

func (l *priorityLock) markBusy() {
	if l.stopTimer() {
		l.timer.Reset(time.Until(l.deadline))
	}
}

func (l *priorityLock) markIdle() {
	if l.stopTimer() {
		l.timer.Reset(min(time.Until(l.deadline), l.idleTimeout))
	}
}

func (l *priorityLock) release() {
	if l != nil {
		l.timer.Stop()
		l.unlockOnce()
	}
}
