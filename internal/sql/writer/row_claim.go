package writer

import (
	"context"
	"errors"

	"quorate/internal/sql/rowlock"
)

// RowClaim gives a command that runs in steps the row locking of Writer.Execute.
type RowClaim struct {
	writer *Writer
	// blocked holds the command, the owner of its locks, and the rows that its last attempt has changed.
	blocked   write
	ownLocks  rowlock.Owner
	waitCount int
}

// NewRowClaim returns a claim without locks of its own. The caller must call Release.
func (e *Epoch) NewRowClaim(command *Command) *RowClaim {
	claim := &RowClaim{writer: e.writer, blocked: write{command: *command}}
	if claim.blocked.locks.owner = command.LockOwner; command.LockOwner == nil {
		claim.blocked.locks.owner = &claim.ownLocks
	}
	return claim
}

// IsRowLocked reports whether err says that a step has had no effect, and may be repeated after RowClaim.Wait.
func IsRowLocked(err error) bool { return errors.Is(err, errRowLocked) }

// getOwner returns nil if the next attempt ignores the locks.
func (c *RowClaim) getOwner() *rowlock.Owner {
	if c == nil || c.waitCount+1 >= maxLockedAttempts {
		return nil
	}
	return c.blocked.locks.owner
}

// Wait locks the rows that the last attempt has changed. It must not run in a step.
func (c *RowClaim) Wait(ctx context.Context) error {
	err := c.writer.waitForRows(ctx, c.blocked.locks.owner, &c.blocked)
	if err == nil {
		c.waitCount++
	}
	return err
}

// Release frees the locks, unless a transaction owns them. The claim can then serve another attempt at its command.
func (c *RowClaim) Release() {
	c.writer.database.RowLocks.Release(&c.ownLocks, 0)
	c.blocked.locks.keys, c.waitCount = nil, 0
}

// AdmitChanges precedes a change of the rows with keys through WritePage. It retains keys. See IsRowLocked for its error.
func (h *Head) AdmitChanges(claim *RowClaim, keys []rowlock.Key) error {
	if h.executor.database.RowLocks.AdmitChanges(claim.getOwner(), keys, h.executor.sealedSequence) {
		return nil
	}
	claim.blocked.locks.keys = keys
	return errRowLocked
}
