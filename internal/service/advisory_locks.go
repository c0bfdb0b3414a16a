package service

import "context"

// AdvisoryLock is one mode of one of PostgreSQL's advisory locks.
type AdvisoryLock struct {
	Database string
	Key      int64
	// IsPair says that Key holds two 32-bit keys, which do not conflict with a 64-bit one.
	IsPair, IsShared bool
}

// AdvisoryLocks grants locks that survive a leader change.
type AdvisoryLocks interface {
	// NewLockHolder returns the holder for one connection. holderID is unique in the cluster, and not 0. If the holder's
	// node has lost contact with the cluster, so that others may get its locks, any goroutine calls reportLoss.
	NewLockHolder(holderID uint64, reportLoss func()) LockHolder
}

// LockHolder holds a set of advisory locks, which do not conflict with each other. It is not safe for concurrent use.
// While the set is not empty, its writes must have the holder's ID as Client.LockHolderID.
type LockHolder interface {
	// Acquire adds a lock that is not in the set. Without waits, it returns false instead of waiting.
	Acquire(ctx context.Context, lock AdvisoryLock, waits bool) (isGranted bool, err error)
	// Release removes locks. If no leader is reachable, they are released as soon as one is.
	Release(locks ...AdvisoryLock)
}
