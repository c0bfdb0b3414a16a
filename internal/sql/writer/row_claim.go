package writer

import (
	"context"
	"errors"
	"time"

	"quorate/internal/sql/rowlock"
)

// minLockedAttemptCount is the number of attempts that a write gets however long its waits take together.
const minLockedAttemptCount = 8

// minPriorityWaitCount is the first wait at which a write gets priority if its earlier ones took rowlock.LeaseDuration.
const minPriorityWaitCount = 3

// RowClaim holds the row locks of a command between its attempts.
type RowClaim struct {
	writer *Writer
	// blocked holds the command, the owner of its locks, and the rows that its last attempt has changed.
	blocked       write
	ownLocks      rowlock.Owner
	waitCount     int
	firstWaitTime time.Time
	longestWait   time.Duration
	endPriority   func() (isOvertaken bool) // It is nil unless the claim has priority.
}

// NewRowClaim returns a claim without locks of its own. The caller must call Release.
func (e *Epoch) NewRowClaim(command *Command) *RowClaim { return e.writer.newRowClaim(command) }

func (w *Writer) newRowClaim(command *Command) *RowClaim {
	claim := &RowClaim{writer: w, blocked: write{command: *command}}
	if claim.blocked.locks.owner = command.LockOwner; command.LockOwner == nil {
		claim.blocked.locks.owner = &claim.ownLocks
	}
	if statements := command.Request.Statements; len(statements) > 0 {
		claim.ownLocks.SessionID = statements[0].SessionID
	}
	return claim
}

// IsRowLocked reports whether err says that a step has had no effect, and may be repeated after RowClaim.Wait.
func IsRowLocked(err error) bool { return errors.Is(err, errRowLocked) }

// getOwner returns nil, which ignores the locks, if c is nil.
func (c *RowClaim) getOwner() *rowlock.Owner {
	if c == nil {
		return nil
	}
	return c.blocked.locks.owner
}

// Wait locks the rows that the last attempt has changed, or the other key that has blocked it. It must not run in a step.
//
// A write can need other locked rows at each attempt. It then gets priority over new lockers, for twice its longest wait.
// Once its waits together have lasted for the lock timeout, it ignores the revocable locks, which must cause no failure.
// It then fails if new lockers have overtaken its priority, because it could otherwise wait forever.
func (c *RowClaim) Wait(ctx context.Context) error {
	database, request, owner := c.writer.database, &c.blocked.command.Request, c.blocked.locks.owner
	owner.Timeout = request.GetLockTimeout()
	lockTimeout := database.RowLocks.GetTimeout(owner)
	if owner.Timeout <= 0 && len(request.Statements) > 0 && request.Statements[0].IsPostgres() && !request.Batched {
		owner.Timeout = rowlock.UnlimitedTimeout
	}
	startTime := time.Now()
	if c.waitCount++; c.waitCount == 1 {
		c.firstWaitTime, c.longestWait = startTime, 0
	}
	if c.waitCount+1 >= minLockedAttemptCount || c.waitCount >= minPriorityWaitCount && startTime.Sub(c.firstWaitTime) >= rowlock.LeaseDuration {
		endPrevious := c.endPriority
		c.endPriority = database.RowLocks.PrioritizeOwner(owner, c.blocked.locks.refusal.keys, max(2*c.longestWait, rowlock.LeaseDuration))
		if isOvertaken := endPrevious != nil && endPrevious(); isOvertaken && owner.IgnoresRevocableLocks {
			owner.IgnoresRevocableLocks, c.waitCount = false, 0
			c.releasePriority()
			return rowlock.NewStarvationError(lockTimeout)
		}
	}
	if request.StatementTimeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, request.StatementTimeout)
		defer cancel()
	}
	keys, mode := c.blocked.locks.refusal.keys, rowlock.ModeWrite
	if blocker := c.blocked.locks.refusal.blocker; blocker != nil {
		if keys = []rowlock.Key{blocker.Key}; blocker.Mode != rowlock.ModeExclusive {
			mode = blocker.Mode
		}
	}
	_, err := database.LockRows(ctx, owner, keys, mode)
	c.longestWait = max(c.longestWait, time.Since(startTime))
	owner.IgnoresRevocableLocks = c.waitCount+1 >= minLockedAttemptCount && time.Since(c.firstWaitTime) >= lockTimeout
	if err != nil { // A batched statement waits again, but priority does not help against one holder.
		owner.IgnoresRevocableLocks, c.waitCount = false, 0
		c.releasePriority()
	}
	return err
}

func (c *RowClaim) releasePriority() {
	if c.endPriority != nil {
		c.endPriority()
		c.endPriority = nil
	}
}

// Release frees the locks, unless a transaction owns them. The claim can then serve another attempt at its command.
func (c *RowClaim) Release() {
	c.writer.database.RowLocks.Release(&c.ownLocks, 0)
	c.releasePriority()
	c.blocked.locks.refusal, c.waitCount, c.ownLocks.IgnoresRevocableLocks = lockRefusal{}, 0, false
}

// AdmitChanges precedes a change of rows through WritePage. It retains changes. See IsRowLocked for its error.
func (h *Head) AdmitChanges(claim *RowClaim, changes rowlock.ChangeSet) error {
	if h.executor.database.RowLocks.AdmitChanges(claim.getOwner(), &changes, h.executor.sealedSequence) {
		return nil
	}
	claim.blocked.locks.refusal = lockRefusal{keys: changes.Keys, blocker: changes.Blocker}
	return errRowLocked
}
