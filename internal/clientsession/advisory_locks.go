package clientsession

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"quorate/internal/query"
	"quorate/internal/service"
)

// advisoryLocks counts how often a session has taken each lock. Config.LockHolder has each once.
type advisoryLocks struct {
	// counts has no zero element.
	counts map[service.AdvisoryLock]lockCounts
	// transactionLocks has those that end with the transaction, in the order of their first use in it.
	transactionLocks []service.AdvisoryLock
}

type lockCounts struct {
	sessionCount    int
	isInTransaction bool
}

// HoldsAdvisoryLocks reports whether the writes of s need its ID as service.Client.LockHolderID.
func (s *Session) HoldsAdvisoryLocks() bool { return len(s.locks.counts) > 0 }

// acquireAdvisoryLock takes lock until the end of the transaction, or else until releaseAdvisoryLock has been called
// as often. Without waits, it returns false instead of waiting.
func (s *Session) acquireAdvisoryLock(ctx context.Context, lock service.AdvisoryLock, endsWithTransaction, waits bool) (bool, error) {
	counts, isHeld := s.locks.counts[lock]
	if !isHeld {
		if waits && s.transaction != nil {
			defer startKeepAlive(ctx, s.transaction)()
		}
		if isGranted, err := s.LockHolder.Acquire(ctx, lock, waits); !isGranted {
			return false, err
		}
	}
	if !endsWithTransaction {
		counts.sessionCount++
	} else if !counts.isInTransaction {
		counts.isInTransaction, s.locks.transactionLocks = true, append(s.locks.transactionLocks, lock)
	}
	if s.locks.counts == nil {
		s.locks.counts = map[service.AdvisoryLock]lockCounts{}
	}
	s.locks.counts[lock] = counts
	return true, nil
}

// startKeepAlive keeps transaction from being rolled back as idle. The caller must not use it until stop has returned.
func startKeepAlive(ctx context.Context, transaction service.Transaction) (stop func()) {
	const interval = 10 * time.Second
	stopped := make(chan struct{})
	var group sync.WaitGroup
	group.Go(func() {
		for {
			select {
			case <-stopped:
				return
			case <-time.After(interval):
				_, _ = transaction.Describe(ctx, &query.Statement{SQL: "SELECT 1"}) // The next statement reports a failure.
			}
		}
	})
	return func() { close(stopped); group.Wait() }
}

func (s *Session) releaseAdvisoryLock(lock service.AdvisoryLock) {
	if s.locks.counts[lock].sessionCount > 0 {
		s.lowerLockCounts([]service.AdvisoryLock{lock}, func(_ service.AdvisoryLock, counts *lockCounts) { counts.sessionCount-- })
	}
}

// ReleaseSessionLocks releases all advisory locks but those of the transaction. It must precede the end of a connection.
func (s *Session) ReleaseSessionLocks() { s.lowerSessionCounts(nil) }

func (s *Session) lowerSessionCounts(maxCounts map[service.AdvisoryLock]int) {
	s.lowerLockCounts(slices.Collect(maps.Keys(s.locks.counts)), func(lock service.AdvisoryLock, counts *lockCounts) {
		counts.sessionCount = min(counts.sessionCount, max(maxCounts[lock], 0))
	})
}

// releaseTransactionLock takes a lock that no savepoint has seen.
func (s *Session) releaseTransactionLock(lock service.AdvisoryLock) {
	locks := s.locks.transactionLocks
	index := slices.Index(locks, lock)
	s.locks.transactionLocks = append(slices.Delete(locks, index, index+1), lock)
	s.releaseTransactionLocks(len(locks) - 1)
}

// releaseTransactionLocks keeps the first keptCount.
func (s *Session) releaseTransactionLocks(keptCount int) {
	if len(s.locks.transactionLocks) > keptCount {
		s.lowerLockCounts(s.locks.transactionLocks[keptCount:], func(_ service.AdvisoryLock, counts *lockCounts) { counts.isInTransaction = false })
		s.locks.transactionLocks = s.locks.transactionLocks[:keptCount]
	}
}

func (s *Session) lowerLockCounts(locks []service.AdvisoryLock, lower func(service.AdvisoryLock, *lockCounts)) {
	var released []service.AdvisoryLock
	for _, lock := range locks {
		counts := s.locks.counts[lock]
		lower(lock, &counts)
		if s.locks.counts[lock] = counts; counts == (lockCounts{}) {
			delete(s.locks.counts, lock)
			released = append(released, lock)
		}
	}
	if len(released) > 0 {
		s.LockHolder.Release(released...)
	}
}
