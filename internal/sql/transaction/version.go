package transaction

import (
	"cmp"

	"quorate/internal/query"
	"quorate/internal/sql/readset"
	"quorate/internal/sql/session"
	"quorate/internal/storage/pagestore"
)

// attachLocked takes over the pin of version, and repeats the logged statements on it. They lock
// their rows again unless replayLocker is nil.
func (t *Transaction) attachLocked(version *pagestore.Version, replayLocker session.RowLocker) error {
	t.connection.Detach()
	if err := t.connection.Attach(version); err != nil {
		return err
	}
	return t.replayLogLocked(replayLocker)
}

// replayLogLocked is the part of attachLocked that follows Attach.
func (t *Transaction) replayLogLocked(replayLocker session.RowLocker) error {
	connection, version := t.connection, t.connection.Version()
	checkVersion := connection.State.CheckCompatibleVersion
	if t.claims.firstDefinitionVersion == 0 { // The client's plans may name any form index of their version.
		checkVersion = connection.State.CheckSchemaVersion
	}
	if err := checkVersion(t.options.SchemaVersion); err != nil {
		return err
	}
	t.claims.versionSequence, t.claims.definitionVersion = version.Sequence(), connection.State.DefinitionVersion()
	t.claims.firstDefinitionVersion = cmp.Or(t.claims.firstDefinitionVersion, t.claims.definitionVersion)
	t.claims.rowids.SetVersion(version.Sequence())
	connection.Session.ReadOnly, connection.Session.Locker = t.options.ReadOnly, replayLocker
	t.enableSavepointsLocked()
	connection.Session.SetLimits(connection.GetLimits())
	if connection.State.SchemaVersion() != t.base.schemaVersion {
		t.forgetInputsLocked()
	}
	if len(t.log.Observations) > 0 {
		replay := &privateReplay{transaction: t, takesLocks: replayLocker != nil}
		replay.validator = readset.Validator{Changes: t.manager.database.PageChanges, Base: t.log.Base, Target: replay}
		err := connection.digester.ReplayTransaction(connection.Session, &t.log, replay)
		if connection.Session.StopTracking(); err != nil {
			t.forgetInputsLocked() // They may have different bases.
			return err
		}
	}
	t.setBaseLocked(connection.LivePages(), connection.State.SchemaVersion())
	t.recordWritesLocked()
	t.claims.rowids.TakeLog() // These rowids belong to no logged statement.
	if !t.options.ReadOnly {
		connection.Session.Locker = &t.claims
	}
	return nil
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
	latestVersion, err := t.manager.database.AcquireLatest()
	if err != nil {
		return err
	}
	oldVersion := t.connection.Version()
	oldVersion.Retain()
	err = t.attachLocked(latestVersion, nil)
	if err == nil || !canStay || query.GetClass(err) != query.ClassConflict {
		oldVersion.Release()
		return err
	}
	t.claims.keepsVersion = true
	return t.attachLocked(oldVersion, nil)
}
