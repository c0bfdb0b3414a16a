package transaction

import (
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

// errOutdated abandons a statement whose newly locked rows may have changed since the transaction's version.
var errOutdated = errors.New("a locked row is outdated")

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

	// epoch is nil unless the transaction began as resumable.
	epoch             *epoch
	origin            string
	hasExclusiveLocks bool
	// restoresRowids is set while a resumed transaction reserves its rowids again, and hasLostRowid if that failed.
	restoresRowids, hasLostRowid bool
	// These are database.State.DefinitionVersion of the first version and of the present one.
	firstDefinitionVersion, definitionVersion uint64

	rowids  *rowid.Reservation
	owner   rowlock.Owner
	queries []trackedQuery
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

// LockRows implements session.RowLocker.
func (c *claims) LockRows(request session.LockRequest) error {
	m, tracked := c.manager, &trackedQuery{}
	if request.Fingerprint != 0 {
		tracked = &c.queries[c.findQuery(request.Fingerprint)]
		tracked.hasSelectedRows = true
		if len(tracked.keys) < maxQueryUseCount {
			tracked.keys = append(tracked.keys, request.Keys...)
		}
		if _, shouldLock := m.predictor.predictQuery(request.Fingerprint); !shouldLock {
			return nil
		}
	}
	if c.epoch != nil && c.epoch.hasEnded() {
		if request.Mode == rowlock.ModeAdvisory {
			return nil
		}
		return writer.ErrStopped
	}
	if !c.hasExclusiveLocks && request.Mode != rowlock.ModeAdvisory {
		c.hasExclusiveLocks = true
		c.epoch.addLockHolders(c.origin, 1)
	}
	ctx := c.ctx
	grant, err := m.database.LockRows(ctx, &c.owner, request.Keys, request.Mode)
	if err == nil && request.Mode != rowlock.ModeAdvisory && c.epoch != nil && c.epoch.hasEnded() { // The table may have been reset.
		return writer.ErrStopped
	}
	tracked.hasWaited = tracked.hasWaited || grant.HasWaited
	c.isMoveOptional = request.Mode == rowlock.ModeAdvisory
	if err != nil || c.versionSequence > grant.OutdatedSequence || c.keepsVersion && c.isMoveOptional {
		return err
	}
	if m.database.Store.Sequence() <= grant.OutdatedSequence {
		if err := m.writer.WaitForPublication(ctx); err != nil {
			if ctx.Err() == nil && query.GetClass(err) != query.ClassOverloaded {
				return writer.ErrStopped
			}
			return query.NewError(query.ClassConflict, "the transaction was rolled back while it waited for a change to a locked row: %v", err)
		}
	}
	return errOutdated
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
