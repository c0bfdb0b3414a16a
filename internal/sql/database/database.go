// Package database lays out a SQLite database and its system records in a page store, and opens
// connections to the store's versions.
package database

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"

	"quorate/internal/platform/memory"
	"quorate/internal/query"
	"quorate/internal/sql/readset"
	"quorate/internal/sql/rowid"
	"quorate/internal/sql/rowlock"
	"quorate/internal/sql/sequence"
	"quorate/internal/sql/session"
	"quorate/internal/sql/sqlite"
	"quorate/internal/storage/pagestore"
)

// Options configures New. A zero field selects its default.
type Options struct {
	// TemporaryDirectory receives unlinked files for large sorts, rollback journals and restores.
	TemporaryDirectory string
	// SessionMemory limits the memory of all queries and transactions. The default is memory.Requests.
	SessionMemory *memory.Budget
	// BaseGrowthBytes limits the new and temporary data of a statement on an empty database. The default is 1 GiB.
	BaseGrowthBytes int64
}

// CountObjectsSQL yields 0 for an empty database.
const CountObjectsSQL = "SELECT count(*) FROM sqlite_schema WHERE name NOT GLOB 'sqlite_*'"

// ErrClosed ends the work that runs during or after Database.Close.
var ErrClosed = query.NewError(query.ClassUnavailable, "the database is closed")

// ErrMemoryExhausted refuses work for which Options.SessionMemory has no room.
var ErrMemoryExhausted = query.NewError(query.ClassOverloaded, "%v", memory.ErrExhausted)

// Database is what the readers, the transactions and the writer of one node share. It is safe for
// concurrent use.
type Database struct {
	Options
	Store     *pagestore.Store
	Rowids    *rowid.Allocator
	RowLocks  *rowlock.Table
	Sequences *sequence.Allocator
	// PageChanges is maintained by the writer while it runs.
	PageChanges *readset.ChangeIndex
	// Definitions serves all sessions on Store.
	Definitions session.DefinitionCache

	isClosed          atomic.Bool
	maxPublishedIndex atomic.Uint64
	catalog           atomic.Pointer[Catalog]
	redirection       atomic.Pointer[Redirection] // The last result of LoadRedirection.
}

// Catalog is the decoded system state of a published version. It is immutable.
type Catalog struct {
	State
	Records Records
	// IsLoaded is false while a corrupt store has kept the records from loading, so that missing users
	// are not mistaken for no users.
	IsLoaded bool
}

// New returns the Database in store. Its catalog is empty until RefreshCatalog succeeds.
func New(store *pagestore.Store, options Options) *Database {
	options.SessionMemory = cmp.Or(options.SessionMemory, memory.Requests)
	options.BaseGrowthBytes = cmp.Or(options.BaseGrowthBytes, 1<<30)
	d := &Database{Options: options, Store: store, Sequences: &sequence.Allocator{}, PageChanges: readset.NewChangeIndex()}
	d.Rowids, d.RowLocks = rowid.NewAllocator(store.Sequence), rowlock.NewTable(rowlock.DefaultTimeout, options.SessionMemory)
	d.catalog.Store(&Catalog{})
	return d
}

// Catalog returns the catalog as of the last RefreshCatalog.
func (d *Database) Catalog() *Catalog { return d.catalog.Load() }

// RefreshCatalog must follow each publication of a version, on the goroutine that published it.
func (d *Database) RefreshCatalog() error {
	version := d.Store.Acquire()
	defer version.Release()
	var state State
	page := statePagePool.Get().(*[pagestore.PageSize]byte)
	defer statePagePool.Put(page)
	if err := state.Read(version, page); err != nil {
		return err
	}
	if previous := d.Catalog(); previous.IsLoaded && previous.State == state && !state.IsLegacy {
		return nil
	}
	records, err := state.ReadRecords(version)
	if err == nil {
		d.catalog.Store(&Catalog{State: state, Records: records, IsLoaded: true})
	}
	return err
}

// GetSizeBytes returns the size of the database, plus that of any restore in progress.
func (d *Database) GetSizeBytes() int64 {
	version := d.Store.Acquire()
	defer version.Release()
	return (int64(version.PageCount(0)) + int64(version.PageCount(1))) * pagestore.PageSize
}

// GetLimits returns the limits of a statement on a database of pageCount pages.
func (d *Database) GetLimits(pageCount uint32) sqlite.Limits {
	return sqlite.Limits{GrowthBytes: d.BaseGrowthBytes + 2*int64(pageCount)*pagestore.PageSize}
}

// Close makes CheckCanceled fail. It does not close the store.
func (d *Database) Close() { d.isClosed.Store(true) }

// IsClosed reports whether Close has been called.
func (d *Database) IsClosed() bool { return d.isClosed.Load() }

// CheckCanceled returns the reason to stop work on behalf of ctx, if there is one.
func (d *Database) CheckCanceled(ctx context.Context) *query.Error {
	if d.IsClosed() {
		return ErrClosed
	}
	if err := ctx.Err(); err != nil {
		return NewCanceledError(err)
	}
	return nil
}

// LockRows is RowLocks.Acquire, whose every error is a *query.Error.
func (d *Database) LockRows(ctx context.Context, owner *rowlock.Owner, keys []rowlock.Key, mode rowlock.Mode) (rowlock.Grant, error) {
	grant, err := d.RowLocks.Acquire(ctx, owner, keys, mode)
	if err != nil && errors.Is(err, ctx.Err()) {
		return grant, NewCanceledError(err)
	}
	return grant, err
}

// NewCanceledError returns the error of a statement whose context ended with cause.
func NewCanceledError(cause error) *query.Error {
	return query.NewError(query.ClassCanceled, "statement canceled: %v", cause)
}
