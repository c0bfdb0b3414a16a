package transaction

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"quorate/internal/query"
	"quorate/internal/service"
	"quorate/internal/sql/database"
	"quorate/internal/sql/rowid"
	"quorate/internal/sql/rowlock"
	"quorate/internal/sql/session"
	"quorate/internal/sql/writer"
)

var (
	errTransactionEnded          = query.NewError(query.ClassInvalid, "the transaction has ended")
	errStatementEndedTransaction = query.NewError(query.ClassInvalid, "the transaction was rolled back when a statement failed")
)

// Transaction is an interactive transaction. Only Rollback may be called concurrently with another method.
type Transaction struct {
	manager *Manager
	// id is the same in each resumption.
	id rowid.WriteID
	// firstEpoch is the latest one at Begin, or nil. selectedRestoreID is FinishedRestoreID of the version that was last selected.
	firstEpoch        *epoch
	selectedRestoreID uint64

	mutex sync.Mutex
	// options.IsResumable is cleared when the log is discarded.
	options service.TransactionOptions
	// endReason is what the methods return once the transaction has ended. Until then it is nil.
	endReason error
	idleTimer *time.Timer
	// connection or suspended may hold the private copy. See connectLocked.
	connection *pooledConnection
	suspended  database.SuspendedTransaction

	claims        claims
	readCommitted readCommitted
	// kept holds the rowids after a failure, unless isEndedByOrigin says that no resumption can follow.
	kept            *keptRowids
	isEndedByOrigin bool

	log       writer.Command
	logSlices *logSlices
	// base is the version of log.Base. inputArena holds the pages of the latest inputs, and inputBytes, which is
	// reserved like logBytes, estimates the large ones.
	base       inputBase
	inputArena []uint32
	inputBytes int64
	// deferredQueries holds the indexes of the logged queries that a resumption skips until it has locked its rows.
	deferredQueries map[int]bool
	// logBytes estimates the memory of log, and is reserved in Database.SessionMemory. encodedBytes includes the spool.
	logBytes, encodedBytes       int64
	spool                        *spool // It is nil for most transactions.
	hasWritten, hasLoggedLastRun bool
	// isStateful says that the log has a statement with session.TraitStateful.
	isStateful bool
	results    protectedResults
	// schemaVersion, if not 0, identifies a schema that the transaction may have changed.
	schemaVersion uint64
}

// Begin opens a transaction on the latest version. It may wait for admission. The transaction outlives ctx.
func (m *Manager) Begin(ctx context.Context, options service.TransactionOptions) (*Transaction, error) {
	if options.ResumedLog == "" { // A resumed transaction may hold locks.
		if err := m.admission.waitForAdmission(ctx); err != nil {
			return nil, err
		}
	}
	t := &Transaction{manager: m, options: options, claims: claims{manager: m, ctx: ctx, origin: options.Origin, owner: new(rowlock.Owner), rowids: m.database.Rowids.NewReservation()}}
	t.log.Environment = session.NewEnvironment(time.Now().Add(-options.Age))
	t.log.Request = query.Request{Atomic: true, BlockingTimeout: options.BlockingTimeout, SchemaVersion: options.SchemaVersion}
	t.log.ReportsLastInsertID = options.ReportsLastInsertID
	t.startLog()
	if t.firstEpoch = m.epoch.Load(); options.IsResumable {
		if t.claims.epoch = t.firstEpoch; t.claims.epoch.hasEnded() {
			return nil, writer.ErrStopped
		}
	}
	if options.Isolation == service.IsolationReadCommitted {
		if err := t.startReadCommitted(); err != nil {
			return nil, err
		}
	}
	var imported importedLog
	if t.options.ResumedLog = ""; options.ResumedLog != "" {
		var err error
		if imported, err = t.importLog(options.ResumedLog); err != nil {
			return nil, err
		}
	}
	t.id = t.log.Environment.Seed
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if err := m.add(t); err != nil {
		t.releaseClaimsLocked(err)
		return nil, err
	}
	t.idleTimer = time.AfterFunc(m.options.IdleTimeout, func() { t.abort(m.NewIdleError()) })
	err := t.selectLatestVersionLocked()
	if err == nil && options.ResumedLog != "" {
		err = t.resumeLocked(imported)
	}
	if err != nil {
		return nil, t.endLocked(err)
	}
	t.disconnectLocked()
	if current := t.readCommitted.epoch; current != nil { // A resumption has taken its locks first.
		if err := m.publishLockLeadership(ctx, current); err != nil {
			return nil, t.endLocked(err)
		}
	}
	return t, nil
}

// lockForCall starts a method. After success the caller must call unlockAfterCall.
func (t *Transaction) lockForCall(ctx context.Context) error {
	t.mutex.Lock()
	t.hasLoggedLastRun = false
	if reason := t.endReason; reason != nil {
		t.mutex.Unlock()
		return reason
	}
	t.claims.ctx = ctx
	t.idleTimer.Stop()
	return nil
}

func (t *Transaction) unlockAfterCall() {
	t.readCommitted.isConfirmed = false
	if t.endReason == nil {
		t.disconnectLocked()
		t.idleTimer.Reset(t.manager.options.IdleTimeout)
	}
	t.mutex.Unlock()
}

// endLocked releases the resources of the transaction, unless it has ended, and returns reason.
func (t *Transaction) endLocked(reason error) error {
	if t.endReason != nil {
		return reason
	}
	t.closeLocked(reason)
	t.base.release()
	t.releaseClaimsLocked(reason)
	if query.GetClass(reason) != query.ClassUnavailable || !t.options.IsResumable {
		t.discardLogLocked()
	}
	return reason
}

// closeLocked is endLocked, except that it keeps t.claims, t.base and the log.
func (t *Transaction) closeLocked(reason error) {
	t.endReason = reason
	t.idleTimer.Stop()
	if t.isAttached() {
		t.claims.recordChangedRows(t.connection.Session.ChangedRows.Keys)
	} else {
		t.claims.recordChangedRows(t.suspended.ChangedRows())
	}
	t.discardCopyLocked()
	t.disconnectLocked()
	t.unsubscribeLocked()
	t.manager.remove(t)
	t.manager.database.SessionMemory.Release(t.logBytes + t.inputBytes)
	t.logBytes, t.inputBytes = 0, 0
}

func (t *Transaction) abort(reason error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.endReason == nil {
		_ = t.endLocked(reason)
	}
}

// Rollback discards the transaction, which must not resume afterwards. It has no effect on a commit.
func (t *Transaction) Rollback() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isEndedByOrigin = true; t.endReason == nil {
		t.endByOriginLocked()
	} else if t.kept != nil {
		t.manager.releaseKeptRowids(t.kept)
	}
}

// Describe compiles the first statement of sql against the schema that the transaction sees.
func (t *Transaction) Describe(ctx context.Context, statement *query.Statement) (*query.Description, error) {
	if err := t.lockForCall(ctx); err != nil {
		return nil, err
	}
	defer t.unlockAfterCall()
	description, err := t.describeLocked(statement)
	if err != nil {
		return nil, err
	}
	description.SchemaVersion = t.connection.State.DefinitionVersion()
	if t.connection.Session.TransactionTraits()&session.TraitStateful != 0 {
		if t.schemaVersion == 0 {
			t.schemaVersion = rand.Uint64() | 1<<63
		}
		description.SchemaVersion = t.schemaVersion
	}
	return description, nil
}

func (t *Transaction) describeLocked(statement *query.Statement) (*query.Description, error) {
	if t.readCommitted.isActive && t.hasOutdatedSchema() {
		if err := t.moveToLatestLocked(); err != nil {
			return nil, err
		}
	}
	if err := t.connectLocked(); err != nil {
		return nil, err
	}
	t.connection.Session.SetLimits(t.connection.GetLimits())
	description, err := t.connection.Session.DescribeStatement(statement)
	if t.handleRefusalLocked() {
		return t.describeLocked(statement)
	}
	if t.connection.Session.IsBroken() {
		return nil, t.endLocked(err)
	}
	return description, err
}

// HasWritten reports whether the transaction may have changed the database.
func (t *Transaction) HasWritten() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.hasWritten
}

// recordTraitsLocked follows a change of the attached private copy that is in the log.
func (t *Transaction) recordTraitsLocked() {
	connection := t.connection.Session
	// At read committed, a statement that only draws from a sequence leaves no change to apply.
	hadWritten := t.hasWritten && t.options.Isolation == service.IsolationReadCommitted
	t.hasWritten, t.isStateful = hadWritten || connection.TransactionTraits()&session.TraitWrites != 0, connection.TransactionTraits()&session.TraitStateful != 0
	t.log.DependsOnPageNumbers = connection.HasReadNewRootPages()
}

// Commit ends the transaction. If it may have written, Commit waits until the writer has repeated it
// and the result has committed.
func (t *Transaction) Commit(ctx context.Context, idempotencyKey string) error {
	if err := t.lockForCall(ctx); err != nil {
		return err
	}
	if !t.hasWritten {
		defer t.unlockAfterCall()
		return t.commitWithoutWritesLocked()
	}
	if t.spool != nil {
		if err := t.spool.verifyRecords(); err != nil {
			defer t.unlockAfterCall()
			return t.endLocked(err)
		}
	}
	if err := t.validateBesideWriterLocked(); err != nil && query.GetClass(err) == query.ClassConflict {
		t.log.Conflict = err // An earlier commit under idempotencyKey may have caused it.
	} else if err != nil {
		t.forgetInputsLocked()
	}
	if !t.hasExpensiveInputLocked() {
		t.base.release()
		t.log.Base.Pages = nil
	}
	log := t.log
	t.closeLocked(errTransactionEnded)
	t.unlockAfterCall()
	log.Request.IdempotencyKey, log.LockOwner = idempotencyKey, t.claims.owner
	log.Request.RetrySinceIndex = service.GetRetrySinceIndex(ctx)
	_, err := t.manager.jobs.Execute(ctx, &log)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.base.release()
	t.releaseClaimsLocked(err)
	if err == nil { // After a failure a job may still use the log, or another leader resume it.
		t.recycleLogLocked()
		return nil
	}
	if statements := log.Request.Statements; t.options.Isolation == service.IsolationReadCommitted {
		if index := slices.IndexFunc(statements, func(statement query.Statement) bool { return statement.IsPostgres() }); index >= 0 {
			return explainDeadlock(err, &statements[index]) // The check of a deferred key can wait.
		}
	}
	return err
}

// commitWithoutWritesLocked succeeds only if the locks that the client has relied on at read committed have lasted until now.
func (t *Transaction) commitWithoutWritesLocked() error {
	if t.readCommitted.isActive && t.claims.hasExclusiveLocks {
		if err := t.confirmLocked(); err != nil {
			return t.endLocked(err)
		}
		if err := t.manager.publishLockUse(t.claims.ctx, t.readCommitted.epoch); err != nil {
			return t.endLocked(err)
		}
		t.releaseLocksLocked(nil)
	}
	t.endByOriginLocked()
	return nil
}

// endByOriginLocked ends an open transaction whose log will not be needed again.
func (t *Transaction) endByOriginLocked() {
	t.isEndedByOrigin = true
	t.closeLocked(errTransactionEnded)
	t.base.release()
	t.releaseClaimsLocked(errTransactionEnded)
	t.recycleLogLocked()
}
