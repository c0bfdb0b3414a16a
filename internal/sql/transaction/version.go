package transaction

import (
	"quorate/internal/query"
	"quorate/internal/storage/pagestore"
)

// attachLocked takes over the pin of version, and repeats the logged statements on it.
func (t *Transaction) attachLocked(version *pagestore.Version) error {
	connection := t.connection
	connection.Detach()
	if err := connection.Attach(version); err != nil {
		return err
	}
	if err := connection.State.CheckSchemaVersion(t.options.SchemaVersion); err != nil {
		return err
	}
	t.claims.versionSequence = version.Sequence()
	t.claims.rowids.SetVersion(version.Sequence())
	connection.Session.ReadOnly, connection.Session.Locker = t.options.ReadOnly, nil
	connection.Session.SetLimits(connection.GetLimits())
	if err := t.connection.digester.ReplayTransaction(connection.Session, &t.log); err != nil {
		return err
	}
	t.claims.rowids.TakeLog() // These rowids belong to no logged statement.
	if !t.options.ReadOnly {
		connection.Session.Locker = &t.claims
	}
	return nil
}

// moveToLatestVersionLocked follows errOutdated. It fails if a result that the client has seen is
// different there, unless the transaction can still commit on its old version because it has only read.
func (t *Transaction) moveToLatestVersionLocked() error {
	canStay := t.claims.isMoveOptional && !t.hasWrittenLocked()
	latestVersion, err := t.manager.database.AcquireLatest()
	if err != nil {
		return err
	}
	oldVersion := t.connection.Version()
	oldVersion.Retain()
	err = t.attachLocked(latestVersion)
	if err == nil || !canStay || query.GetClass(err) != query.ClassConflict {
		oldVersion.Release()
		return err
	}
	t.claims.keepsVersion = true
	return t.attachLocked(oldVersion)
}
