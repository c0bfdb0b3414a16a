package database

import (
	"errors"

	"quorate/internal/query"
	"quorate/internal/sql/rowvm"
	"quorate/internal/sql/session"
	"quorate/internal/sql/sqlite"
	"quorate/internal/storage/pagestore"
)

// A connection may keep maxIdleSessionBytes between uses, and smallSessionBytes while memory is scarce.
const maxIdleSessionBytes, smallSessionBytes = 12 << 20, 2 << 20

// Connection is a session that moves from version to version of the store. It pins a version only
// between Attach and Detach. In session.ModeRead it keeps each cached page until a version changes it.
// It is not safe for concurrent use.
type Connection struct {
	// Session and State are valid after a successful Attach.
	Session *session.Session
	State   State
	// Config may be amended before the first Attach.
	Config session.Config
	// ReloadsSchema keeps Session across a schema change. Its user must hold no prepared statement.
	ReloadsSchema bool

	database *Database
	pages    overlayPages
	journal  *sqlite.TemporaryFile
	sequence uint64 // The sequence of the version that Session has cached, or 0.
	// hasLoadedSchema says that the last Attach has opened the session or reloaded its schema.
	hasLoadedSchema bool
	writeSetUse
	page [pagestore.PageSize]byte
}

// NewConnection returns a detached Connection. See session.Config for the parameters.
func (d *Database) NewConnection(mode session.Mode, poll, checkCanceled func() *query.Error) *Connection {
	c := &Connection{
		database: d, pages: overlayPages{changed: d.NewPrivatePages()},
		journal: sqlite.NewTemporaryFile(d.TemporaryDirectory),
	}
	c.Config = session.Config{
		Mode: mode, Pages: &c.pages, Poll: poll, CheckCanceled: checkCanceled, Journal: c.journal,
		TemporaryDirectory: d.TemporaryDirectory, MemoryBudget: d.SessionMemory, Postgres: session.PostgresConfig{Sequences: d.Sequences, IsNewCluster: c.State.IsNewCluster}, CheckPageUse: c.checkPageUse, Definitions: &d.Definitions,
	}
	c.Config.Postgres.GetReplicationState = c.getReplicationState
	return c
}

// checkPageUse implements session.Config.CheckPageUse. In a version, reserved pages are free.
func (c *Connection) checkPageUse() *query.Error {
	switch err := RefuseDetachedTrees(c.pages.version); {
	case errors.Is(err, ErrDetachedTrees):
		return ErrPagesOfJob
	case err != nil:
		return query.NewError(query.ClassUnavailable, "not executed: read the job records: %v", err)
	}
	return nil
}

// Version returns the attached version.
func (c *Connection) Version() *pagestore.Version { return c.pages.version }

// LivePages returns the file of the attached version, without private changes.
func (c *Connection) LivePages() *LivePages { return &c.pages.LivePages }

// IsPrivatePage reports, between statements, whether the open transaction has changed a page.
func (c *Connection) IsPrivatePage(number uint32) bool {
	return c.Session.GetDirtyPage(number) != nil || c.pages.changed.Contains(number)
}

// ObserveReads calls onRead whenever the session reads a page that it has not cached.
func (c *Connection) ObserveReads(onRead func()) { c.pages.onRead = onRead }

// InterceptMisses calls onMiss, unless it is nil, before the session reads a page from the disk. A
// *query.Error from it fails the statement instead, and may roll back the transaction.
func (c *Connection) InterceptMisses(onMiss func(pagestore.PageID) error) { c.pages.onMiss = onMiss }

// Attach takes over the caller's pin of version, and begins a transaction.
// The caller must call Detach even after an error.
func (c *Connection) Attach(version *pagestore.Version) error { return c.attach(version, nil) }

// attach takes over writeSet, which may be nil.
func (c *Connection) attach(version *pagestore.Version, writeSet *rowvm.WriteSet) error {
	c.pages.version, c.hasLoadedSchema = version, false
	if c.Session == nil || version.Sequence() != c.sequence {
		if err := c.refresh(version); err != nil {
			c.Close()
			return err
		}
	}
	c.Session.SetSchemaVersion(c.State.SchemaVersion())
	c.Session.SetLimits(sqlite.NoLimits)
	c.Session.SetCounters(sqlite.Counters{})
	if writeSet != nil {
		c.startInterpreter(writeSet)
	} else if c.Session.InTransaction() { // A reader keeps its transaction for as long as its version.
		return nil
	}
	return c.Session.Begin()
}

func (c *Connection) refresh(version *pagestore.Version) (err error) {
	oldSchemaVersion, oldRedirectionID, oldSequence := c.State.SchemaVersion(), c.State.redirectionID, c.sequence
	if err := c.State.Read(version, &c.page); err != nil {
		return err
	}
	c.sequence = version.Sequence()
	if c.pages.LivePages, err = c.database.locateLivePages(version, &c.State); err != nil {
		return err
	}
	c.pages.pageCount = version.PageCount(c.pages.space)
	if c.Session != nil && c.State.SchemaVersion() == oldSchemaVersion {
		return c.invalidatePages(oldSequence, oldRedirectionID)
	}
	c.hasLoadedSchema, c.interpreter = true, nil
	if c.Session != nil && c.ReloadsSchema && c.reloadSchema() == nil {
		return nil
	}
	c.Close()
	if c.Session, err = session.Open(c.Config); err == nil && c.ReloadsSchema {
		c.Session.RecordSchema(c.State.SchemaVersion())
	}
	return err
}

// reloadSchema discards every cached page, because a restore may have replaced the file.
func (c *Connection) reloadSchema() error {
	if err := c.Session.ReportFileChange(); err != nil {
		return err
	}
	if c.Config.Mode == session.ModeRead {
		c.Session.DiscardAllPages()
	}
	if c.Session.TryToUpdateSchema(c.State.SchemaVersion()) {
		return nil
	}
	err := c.Session.ReloadSchema()
	if err == nil {
		c.Session.RecordSchema(c.State.SchemaVersion())
	}
	return err
}

// invalidatePages removes from the session's cache at least the pages that changed after oldSequence.
func (c *Connection) invalidatePages(oldSequence, oldRedirectionID uint64) error {
	if err := c.Session.ReportFileChange(); err != nil || c.Config.Mode != session.ModeRead {
		return err
	}
	if c.State.redirectionID != oldRedirectionID || !c.pages.visitChangedPages(oldSequence, c.Session.DiscardPage) {
		c.Session.DiscardAllPages()
	}
	return nil
}

// Detach discards any changes and releases the version, if one is attached.
func (c *Connection) Detach() {
	if c.pages.version == nil {
		return
	}
	if c.writeSet != nil {
		c.discardWriteSet()
	}
	if s := c.Session; s != nil {
		isReusable := !s.IsBroken() && c.isSmallEnoughToKeep()
		if c.Config.Mode == session.ModeSpeculative {
			isReusable = isReusable && !c.pages.hasNewWrites && s.TransactionTraits()&session.TraitStateful == 0 && s.Rollback() == nil
		}
		if !isReusable {
			c.Close()
		}
	}
	if !c.pages.changed.IsEmpty() { // They belong to a resumed transaction.
		c.pages.changed.Reset()
		c.sequence = 0
	}
	c.pages.version.Release()
	c.pages.version = nil
}

// isSmallEnoughToKeep does not count the memory that the next session would need for the same schema.
func (c *Connection) isSmallEnoughToKeep() bool {
	sizeBytes := c.Session.MemoryBytes()
	if sizeBytes <= smallSessionBytes {
		return true
	}
	sizeBytes -= c.Session.EstimateSchemaBytes()
	return sizeBytes <= smallSessionBytes || sizeBytes <= maxIdleSessionBytes && !c.database.SessionMemory.IsScarce()
}

// Close discards the session. The next Attach opens another.
func (c *Connection) Close() {
	if c.Session != nil {
		c.Session.Close()
		c.Session = nil
		c.pages.changed.Reset()
		c.pages.hasNewWrites = false
		c.journal.Reset()
	}
}

// GetLimits returns the limits of a statement on the attached version.
func (c *Connection) GetLimits() sqlite.Limits { return c.database.GetLimits(c.pages.pageCount) }
