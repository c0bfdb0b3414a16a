package transaction

import (
	"cmp"
	"errors"
	"slices"

	"quorate/internal/query"
	"quorate/internal/sql/database"
	"quorate/internal/sql/readset"
	"quorate/internal/sql/session"
	"quorate/internal/sql/writer"
	"quorate/internal/storage/pagestore"
)

// A transaction's private copy of the database is the result of its log on the version t.base. It is in one of
// three states:
//
//	attached    t.connection holds it, during a call or because it cannot be suspended
//	suspended   t.suspended holds it, and the connection serves other transactions
//	discarded   neither does, and the next call replays the log

func (t *Transaction) isAttached() bool { return t.connection != nil && t.connection.Version() != nil }

func (t *Transaction) hasCopy() bool { return t.isAttached() || !t.suspended.IsEmpty() }

func (t *Transaction) hasOutdatedSchema() bool {
	return t.base.schemaVersion != t.manager.database.Catalog().SchemaVersion()
}

// connectLocked attaches the private copy. An error that ends the transaction is that of t.endReason.
func (t *Transaction) connectLocked() error {
	if t.isAttached() {
		return nil
	}
	var err error
	if t.suspended.IsEmpty() && t.readCommitted.copySequence != 0 { // The log depends on rows that the base lacks.
		err = t.attachLatestLocked(nil)
	} else if t.suspended.IsEmpty() {
		t.base.version.Retain()
		err = t.attachLocked(t.base.version, nil)
	} else if err = t.acquireConnectionLocked(t.base.schemaVersion); err == nil {
		err = t.connection.Resume(&t.suspended)
		t.manager.connections.finishOpening(t.connection)
		if err == nil {
			t.configureSessionLocked(t.getLocker())
		} else {
			t.discardCopyLocked()
		}
	}
	if err == nil || query.GetClass(err) == query.ClassCanceled || query.GetClass(err) == query.ClassOverloaded {
		return err
	}
	return t.endLocked(err)
}

func (t *Transaction) acquireConnectionLocked(schemaVersion uint64) (err error) {
	if t.connection == nil {
		if t.connection, err = t.manager.connections.acquire(t.claims.ctx, schemaVersion); err == nil {
			t.connection.claims = &t.claims
		}
	}
	return err
}

// disconnectLocked returns the connection to the pool, unless the private copy cannot leave it.
func (t *Transaction) disconnectLocked() {
	connection := t.connection
	if connection == nil {
		return
	}
	if connection.Version() != nil {
		if !connection.Session.CanSuspend() {
			return
		}
		_ = connection.Suspend(&t.suspended) // After a failure the next call replays the log.
	}
	t.connection = nil
	t.manager.connections.release(connection)
}

// discardCopyLocked undoes every change that is not in the log.
func (t *Transaction) discardCopyLocked() {
	if t.connection != nil {
		t.connection.Detach()
	}
	t.suspended.Release()
}

// getLocker returns nil for a read-only transaction.
func (t *Transaction) getLocker() session.RowLocker {
	if t.options.ReadOnly {
		return nil
	}
	return &t.claims
}

func (t *Transaction) configureSessionLocked(locker session.RowLocker) {
	connection := t.connection
	connection.Session.ReadOnly, connection.Session.Locker = t.options.ReadOnly, locker
	connection.Session.IsLocked, connection.Session.RecordsValueKeys = nil, false
	connection.reports.IsDisabled = !t.options.ReadOnly && !t.readCommitted.isActive
	if connection.Session.ChangeLog() != nil {
		connection.Session.StartChangeLog(0)
	}
	connection.Session.SetLimits(connection.GetLimits())
}

// attachLocked takes over the pin of version, and repeats the logged statements on it. They lock their rows again
// unless replayLocker is nil. After an error the private copy is discarded, and the transaction keeps its version.
func (t *Transaction) attachLocked(version *pagestore.Version, replayLocker session.RowLocker) error {
	t.discardCopyLocked()
	if err := t.acquireConnectionLocked(t.manager.database.Catalog().SchemaVersion()); err != nil {
		version.Release()
		return err
	}
	connection := t.connection
	attach := connection.Attach
	if t.readCommitted.usesWriteSet {
		attach = connection.AttachWithWriteSet
	}
	version.Retain()
	defer version.Release()
	err := attach(version)
	t.manager.connections.finishOpening(connection) // The replay may take any time.
	if err == nil {
		if err = t.replayLogLocked(replayLocker); t.handleRefusalLocked() {
			version.Retain()
			return t.attachLocked(version, replayLocker)
		}
	}
	if err != nil {
		t.discardCopyLocked()
		t.forgetInputsLocked() // They may have different bases.
		t.claims.setVersion(t.base.version.Sequence())
	}
	return err
}

// adoptStateLocked precedes the use of a version with state.
func (t *Transaction) adoptStateLocked(state *database.State, sequence uint64) error {
	checkVersion := state.CheckCompatibleVersion
	if t.claims.firstDefinitionVersion == 0 { // The client's plans may name any form index of their version.
		checkVersion = state.CheckSchemaVersion
	}
	if err := checkVersion(t.options.SchemaVersion); err != nil {
		return err
	}
	t.claims.definitionVersion = state.DefinitionVersion()
	t.claims.firstDefinitionVersion = cmp.Or(t.claims.firstDefinitionVersion, t.claims.definitionVersion)
	t.claims.setVersion(sequence)
	return nil
}

// selectLatestVersionLocked gives a transaction without a private copy the latest version.
func (t *Transaction) selectLatestVersionLocked() error {
	version, err := t.manager.database.AcquireLatest()
	if err != nil {
		return err
	}
	defer version.Release()
	pages, state, err := t.manager.database.OpenLivePages(version)
	if err == nil {
		err = t.adoptStateLocked(&state, version.Sequence())
	}
	if err == nil {
		t.setBaseLocked(pages, state.SchemaVersion())
		t.selectedRestoreID = state.FinishedRestoreID
	}
	return err
}

// replayLogLocked is the part of attachLocked that follows Attach.
func (t *Transaction) replayLogLocked(replayLocker session.RowLocker) error {
	connection := t.connection
	if err := t.adoptStateLocked(&connection.State, connection.Version().Sequence()); err != nil {
		return err
	}
	if len(t.log.Observations) > 0 {
		if connection.State.SchemaVersion() != t.base.schemaVersion {
			t.forgetInputsLocked()
		}
		t.configureSessionLocked(replayLocker)
		t.enableSavepointsLocked()
		t.manager.ReplayedStatementCount.Add(int64(len(t.log.Observations)))
		replay := &privateReplay{transaction: t, takesLocks: replayLocker != nil}
		replay.validator = readset.Validator{Changes: t.manager.database.PageChanges, Base: t.log.Base, Target: replay}
		err := connection.digester.ReplayTransaction(connection.Session, &t.log, replay)
		if connection.Session.StopTracking(); err != nil {
			return err
		}
		t.recordTraitsLocked()
		t.claims.rowids.TakeLog() // These rowids belong to no logged statement.
	}
	t.setBaseLocked(connection.LivePages(), connection.State.SchemaVersion())
	t.configureSessionLocked(t.getLocker())
	return nil
}

// enableSavepointsLocked makes the logged statements from the first failed one on run in savepoints. A failed
// statement has no effect. The first one of a transaction is undone by a replay of the log, so a transaction
// without a failure pays nothing.
func (t *Transaction) enableSavepointsLocked() {
	index := slices.IndexFunc(t.log.Observations, func(observed writer.Observation) bool { return observed.HasFailed })
	t.log.Environment.UndoesFailures, t.log.Environment.FirstFailureOrdinal = index >= 0, max(index, 0)
}

func (t *Transaction) attachLatestLocked(replayLocker session.RowLocker) error {
	version, err := t.manager.database.AcquireLatest()
	if err != nil {
		return err
	}
	return t.attachLocked(version, replayLocker)
}

// moveToLatestVersionLocked follows errOutdated. It fails if a result that the client has seen is
// different there, unless the transaction can still commit on its old version because it has only read.
func (t *Transaction) moveToLatestVersionLocked() error {
	canStay := t.claims.isMoveOptional && !t.hasWritten
	err := t.attachLatestLocked(nil)
	if err == nil || !canStay || query.GetClass(err) != query.ClassConflict {
		return err
	}
	t.claims.keepsVersion = true
	return nil
}

// waitForLocksLocked follows errMustWait. A waiting transaction occupies no connection.
func (t *Transaction) waitForLocksLocked() error {
	t.disconnectLocked()
	err := t.claims.completeRequest()
	if errors.Is(err, errOutdated) {
		if err = t.moveToLatestVersionLocked(); err != nil {
			return t.endLocked(err)
		}
	}
	if err != nil && endsTransaction(err) {
		return t.endLocked(err)
	}
	return err
}

// endsTransaction reports whether err, which is not nil, leaves no way to continue on this leader.
func endsTransaction(err error) bool {
	class := query.GetClass(err)
	return class == query.ClassConflict || class == query.ClassUnavailable
}
