package transaction

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"quorate/internal/query"
	"quorate/internal/sql/database"
	"quorate/internal/sql/rowid"
	"quorate/internal/sql/rowlock"
	"quorate/internal/sql/session"
	"quorate/internal/sql/writer"
)

// maxQueryUseCount bounds the queries that one transaction reports to the lockPredictor, and the rows of each.
const maxQueryUseCount = 32

var (
	// errMustWait abandons a statement, which must run again after claims.completeRequest.
	errMustWait = errors.New("a row is locked or outdated")
	// errOutdated says that a newly locked row may have changed since the transaction's version.
	errOutdated = errors.New("a locked row is outdated")
)

// claims holds what a transaction keeps from others until its commit has been published. It implements
// session.RowLocker.
type claims struct {
	manager *Manager
	// ctx and versionSequence belong to the running statement.
	ctx             context.Context
	versionSequence uint64
	// keepsVersion says that the transaction has failed to move to a later version.
	keepsVersion bool
	// isMoveOptional says that the last errOutdated was for an advisory lock.
	isMoveOptional bool
	// pending is the request of the last errMustWait.
	pending pendingRequest
	// skipsAdvisoryLocks is set for the rest of a call once it has waited for one, which it may not have received.
	skipsAdvisoryLocks bool

	// epoch is nil unless the transaction began as resumable.
	epoch             *epoch
	origin            string
	hasExclusiveLocks bool
	// restoresRowids is set while a resumed transaction reserves its rowids again, and hasLostRowid if that failed.
	restoresRowids, hasLostRowid bool
	// These are database.State.DefinitionVersion of the first version and of the present one.
	firstDefinitionVersion, definitionVersion uint64

	rowids  *rowid.Reservation
	owner   *rowlock.Owner
	queries []trackedQuery
}

// pendingRequest is a copy of a session.LockRequest.
type pendingRequest struct {
	// requests is empty once they have been granted.
	requests []rowlock.Request
	mode     rowlock.Mode
	grant    rowlock.Grant
	// queryIndex is the index of the request's query in claims.queries, or -1.
	queryIndex int
}

// setSessionID writes only before the first lock of a session's statement, when no other goroutine knows the owner.
func (c *claims) setSessionID(statement *query.Statement) {
	if c.owner.SessionID == 0 && statement.SessionID != 0 && !c.hasExclusiveLocks {
		c.owner.SessionID = statement.SessionID
	}
}

func (c *claims) setVersion(sequence uint64) {
	c.versionSequence = sequence
	c.rowids.SetVersion(sequence)
}

type trackedQuery struct {
	queryUse
	keys []rowlock.Key
}

// chooseRowid implements session.Config.ChooseRowid.
func (c *claims) chooseRowid(table string, candidate, logged int64) int64 {
	if c.restoresRowids && logged != 0 && !c.rowids.RestoreRowid(table, candidate, logged, database.AreCompatibleVersions(c.definitionVersion, c.firstDefinitionVersion)) {
		c.hasLostRowid = true
	}
	return c.rowids.ChooseForTransaction(table, candidate, logged)
}

// protectRowids returns once the rowids of the running statement would stay reserved under another leader.
func (c *claims) protectRowids() error {
	if c.epoch == nil {
		return nil
	}
	return c.epoch.protectRowids(c.ctx, c.rowids)
}

func (c *claims) findQuery(fingerprint uint64) int {
	return slices.IndexFunc(c.queries, func(tracked trackedQuery) bool { return tracked.fingerprint == fingerprint })
}

// TracksQuery implements session.RowLocker.
func (c *claims) TracksQuery(fingerprint uint64) bool {
	if c.findQuery(fingerprint) < 0 {
		if len(c.queries) == maxQueryUseCount {
			return false
		}
		c.queries = append(c.queries, trackedQuery{queryUse: queryUse{fingerprint: fingerprint}})
	}
	isTracked, _ := c.manager.predictor.predictQuery(fingerprint)
	return isTracked && !c.keepsVersion
}

// LockRows implements session.RowLocker. It returns errMustWait unless the rows are free and unchanged.
func (c *claims) LockRows(request session.LockRequest) error {
	pending := &c.pending
	*pending = pendingRequest{requests: pending.requests[:0], mode: request.Mode, queryIndex: -1}
	if request.IsTable {
		if err := c.manager.trackValues(c.ctx, c.manager.epoch.Load()); err != nil {
			return err
		}
	}
	if request.Fingerprint != 0 {
		pending.queryIndex = c.findQuery(request.Fingerprint)
		tracked := &c.queries[pending.queryIndex]
		tracked.hasSelectedRows = true
		if len(tracked.keys) < maxQueryUseCount {
			tracked.keys = append(tracked.keys, request.Keys...)
		}
		if _, shouldLock := c.manager.predictor.predictQuery(request.Fingerprint); !shouldLock {
			return nil
		}
	}
	if request.Mode == rowlock.ModeAdvisory && (c.skipsAdvisoryLocks || c.hasLostEpoch()) {
		return nil
	}
	if request.Mode != rowlock.ModeAdvisory {
		if err := c.startHolding(); err != nil {
			return err
		}
	}
	for _, key := range request.Keys {
		pending.requests = append(pending.requests, rowlock.Request{Key: key, Mode: request.Mode})
	}
	grant, isGranted, err := c.manager.database.RowLocks.TryAcquire(c.owner, pending.requests)
	if err == nil && !isGranted && request.FailsIfLocked {
		return rowlock.ErrNoWait
	}
	if err != nil || !isGranted {
		return cmp.Or(err, errMustWait)
	}
	if pending.requests, pending.grant = pending.requests[:0], grant; c.needsLaterVersion() {
		return errMustWait
	}
	return c.checkEpoch()
}

func (c *claims) hasLostEpoch() bool { return c.epoch != nil && c.epoch.hasEnded() }

// checkEpoch follows a grant, which may be from a table that has been reset.
func (c *claims) checkEpoch() error {
	if c.pending.mode != rowlock.ModeAdvisory && c.hasLostEpoch() {
		return writer.ErrStopped
	}
	return nil
}

// startHolding precedes a request for a lock that cannot be revoked.
func (c *claims) startHolding() error {
	if c.hasLostEpoch() {
		return writer.ErrStopped
	}
	if !c.hasExclusiveLocks {
		c.hasExclusiveLocks = true
		c.epoch.addLockHolders(c.origin, 1)
	}
	return nil
}

func (c *claims) needsLaterVersion() bool {
	c.isMoveOptional = c.pending.mode == rowlock.ModeAdvisory
	return c.versionSequence <= c.pending.grant.OutdatedSequence && (!c.keepsVersion || !c.isMoveOptional)
}

// completeRequest waits for the pending locks. It returns errOutdated once the latest version has the changes to
// their rows that the transaction's version may lack.
func (c *claims) completeRequest() (err error) {
	pending := &c.pending
	if len(pending.requests) > 0 {
		keys := make([]rowlock.Key, len(pending.requests))
		for index, request := range pending.requests {
			keys[index] = request.Key
		}
		pending.grant, err = c.manager.database.LockRows(c.ctx, c.owner, keys, pending.mode)
		if pending.queryIndex >= 0 && pending.grant.HasWaited {
			c.queries[pending.queryIndex].hasWaited = true
		}
		c.skipsAdvisoryLocks = pending.mode == rowlock.ModeAdvisory && !c.owner.IsRelocking
	}
	if err = cmp.Or(err, c.checkEpoch()); err != nil || !c.needsLaterVersion() {
		return err
	}
	return cmp.Or(c.waitForVersionAfter(pending.grant.OutdatedSequence), errOutdated)
}

// waitForVersionAfter returns once the latest version has every change that the one with outdatedSequence may lack.
func (c *claims) waitForVersionAfter(outdatedSequence uint64) error {
	if c.manager.database.Store.Sequence() > outdatedSequence {
		return nil
	}
	err := c.manager.writer.WaitForPublication(c.ctx)
	switch {
	case err == nil:
		return nil
	case c.ctx.Err() == nil && query.GetClass(err) != query.ClassOverloaded:
		return writer.ErrStopped
	default:
		return query.NewError(query.ClassConflict, "the transaction was rolled back while it waited for a change to a locked row: %v", err)
	}
}

// recordChangedRows takes the rows that the transaction has updated or deleted.
func (c *claims) recordChangedRows(changedRows []rowlock.Key) {
	for index := range c.queries {
		tracked := &c.queries[index]
		tracked.hasChangedRows = slices.ContainsFunc(tracked.keys, func(key rowlock.Key) bool { return slices.Contains(changedRows, key) })
	}
}

// release follows Transaction.releaseLocksLocked.
func (c *claims) release(outcome error) {
	if c.hasExclusiveLocks {
		c.epoch.addLockHolders(c.origin, -1)
	}
	c.rowids.Release()
	hasConflicted := outcome != nil && query.GetClass(outcome) == query.ClassConflict
	for _, tracked := range c.queries {
		c.manager.predictor.recordUse(tracked.queryUse, hasConflicted)
	}
}
