package clientsession

import (
	"context"
	"time"

	"quorate/internal/postgres/settings"
	"quorate/internal/query"
	"quorate/internal/service"
	"quorate/internal/sql/sqlstate"
)

// Policy holds the rules in which the protocols differ.
type Policy struct {
	// followsSQLite keeps a transaction usable after most errors, and sends each savepoint at once. Savepoint
	// names then ignore case.
	followsSQLite bool
	// reportsCounters says that the client receives each generated rowid, so a commit must reproduce it.
	reportsCounters bool
}

// The policies of PostgreSQL's protocol, and of the protocols that behave like a SQLite connection.
var (
	PostgresPolicy = Policy{}
	SQLitePolicy   = Policy{followsSQLite: true, reportsCounters: true}
)

// Status is the state of the transaction as the client sees it.
type Status uint8

// The states.
const (
	// StatusIdle means outside BEGIN. In PostgreSQL's protocol, the statements before a Sync form an implicit transaction.
	StatusIdle Status = iota
	StatusInBlock
	// StatusFailed means that statements fail until the block ends, so that they do not commit one by one.
	StatusFailed
)

var errInFailedTransaction = query.NewSQLError(sqlstate.InFailedTransaction,
	"current transaction is aborted, commands ignored until end of transaction block")

// Config holds the constant parts of a Session.
type Config struct {
	Policy   Policy
	Database service.Database
	// Settings is nil in a protocol without SET.
	Settings *settings.Settings
	// ID is the query.Statement.SessionID.
	ID uint64
	// LockHolder is nil in a session without advisory locks.
	LockHolder service.LockHolder
	// TemporaryDirectory, if set, receives the rows of cursors that memory cannot hold.
	TemporaryDirectory string
	// InterruptWait, if set, ends the adapter's wait between BeginWait and EndWait. Any goroutine may call it.
	InterruptWait func()
}

// Session is the state of one client. It is not safe for concurrent use. Without cursors, it may be copied between calls.
type Session struct {
	Config
	Counters Counters
	// Traits covers the statements of the current transaction that have run or are queued.
	Traits Traits

	status Status
	// failure is the error of each statement in StatusFailed.
	failure error
	// beginTime is the time of BEGIN or of the first call of an implicit transaction. It is zero before both.
	beginTime time.Time
	isolation service.Isolation
	// failedModes is the result of ListModes at the time of a block's failure, which undoes the settings. It is nil otherwise.
	failedModes []query.SettingChange
	// transaction is nil unless the session is open.
	transaction service.Transaction
	// endCallbacks holds the arguments of OnTransactionEnd.
	endCallbacks []func()

	savepoints savepoints
	key        idempotencyKey
	effects    effects
	cursors    cursorSet
	locks      advisoryLocks

	// The arguments of the running call, which would otherwise be allocated.
	recorder  outcomeRecorder
	request   query.Request
	statement [1]query.Statement
}

// Traits summarizes statements.
type Traits struct{ HasStatements, HasWrite, ChangesSchema bool }

// Status returns the state that the client sees.
func (s *Session) Status() Status { return s.status }

// RestoreStatus undoes the BeginBlock or End that an adapter has called ahead of a statement that then failed.
func (s *Session) RestoreStatus(status Status) { s.status = status }

// IsOpen reports whether s has a service.Transaction.
func (s *Session) IsOpen() bool { return s.transaction != nil }

// IsBetweenTransactions reports whether closing the connection would roll nothing back.
func (s *Session) IsBetweenTransactions() bool { return s.status == StatusIdle && !s.HoldsResources() }

// HoldsResources reports whether s occupies a connection to the database, on any node.
func (s *Session) HoldsResources() bool {
	return s.transaction != nil || s.cursors.independentCount > 0
}

// CheckUsable returns the error of a statement in a failed block, or nil.
func (s *Session) CheckUsable() error {
	if s.status == StatusFailed {
		return s.failure
	}
	return nil
}

// BeginBlock handles BEGIN. The statements of an implicit transaction become part of the block.
func (s *Session) BeginBlock() {
	if s.status == StatusIdle {
		if !s.Traits.HasStatements {
			s.selectIsolation()
		}
		s.status = StatusInBlock
		s.startClock()
	}
}

func (s *Session) startClock() {
	if s.beginTime.IsZero() {
		s.beginTime = time.Now()
	}
}

func (s *Session) selectIsolation() {
	if s.Settings != nil {
		s.isolation = s.Settings.Current.Isolation
	}
}

// AddStatement takes a statement that the adapter is about to run or queue.
func (s *Session) AddStatement(isWrite, changesSchema bool) {
	if s.status == StatusIdle && !s.Traits.HasStatements {
		s.selectIsolation()
	}
	s.Traits = Traits{HasStatements: true, HasWrite: s.Traits.HasWrite || isWrite, ChangesSchema: s.Traits.ChangesSchema || changesSchema}
}

// Open begins the service.Transaction. It sets the options that follow from the state of s.
func (s *Session) Open(ctx context.Context, options service.TransactionOptions) error {
	options.Isolation, options.ReportsLastInsertID = s.isolation, s.Policy.reportsCounters
	if s.status != StatusIdle {
		options.Age = time.Since(s.beginTime)
	}
	transaction, err := s.Database.Begin(ctx, options)
	if err == nil {
		s.transaction, s.Counters.current = transaction, counterSet{}
	}
	return err
}

// Commit commits the transaction if s is open. It then is not, whatever the outcome. The client's
// transaction lasts until End.
func (s *Session) Commit(ctx context.Context, idempotencyKey string) error {
	if err := s.CheckUsable(); err != nil || s.transaction == nil {
		return err
	}
	defer s.Release()
	s.BufferActiveCursor()
	if idempotencyKey != "" && s.effects.hasDrawnValue { // If an earlier attempt has committed, its rows have other values.
		s.DiscardSequenceValues()
	}
	return s.transaction.Commit(ctx, idempotencyKey)
}

// Release rolls back the service.Transaction, if s is open, without a change that the client sees.
func (s *Session) Release() {
	s.cursors.stopActiveCursor()
	if s.transaction != nil {
		s.transaction.Rollback()
		s.transaction = nil
	}
	s.savepoints.sentCount = 0
	callbacks := s.endCallbacks
	s.endCallbacks = nil
	for _, callback := range callbacks {
		callback()
	}
}

// OnTransactionEnd calls callback once, after the service.Transaction has committed or rolled back.
func (s *Session) OnTransactionEnd(callback func()) {
	s.endCallbacks = append(s.endCallbacks, callback)
}

// End discards whatever has not been committed, and returns to StatusIdle.
func (s *Session) End(isCommitted bool) {
	s.Release()
	s.releaseTransactionLocks(0)
	if s.Settings != nil {
		s.Settings.EndTransaction(isCommitted)
	}
	s.status, s.failure, s.beginTime, s.Traits = StatusIdle, nil, time.Time{}, Traits{}
	s.savepoints, s.key, s.failedModes = savepoints{}, idempotencyKey{value: s.key.value[:0]}, nil
	s.effects.settingChanges, s.effects.hasDrawnValue = nil, false
}

// Fail applies PostgreSQL's rule for any error: an implicit transaction ends, and a block accepts only its end or
// ROLLBACK TO.
func (s *Session) Fail(ctx context.Context) {
	if s.status != StatusIdle {
		s.failedModes = s.ListModes()
	}
	switch {
	case s.status == StatusIdle:
		s.End(false)
	case s.savepoints.Len() == 0:
		s.Abort(errInFailedTransaction)
		s.Settings.EndTransaction(false)
	default:
		s.status, s.failure = StatusFailed, errInFailedTransaction
		innermost := s.savepoints.Get(s.savepoints.Len() - 1)
		s.Settings.Current = innermost.settings
		s.releaseSavepointLocks(ctx)
		s.releaseTransactionLocks(innermost.lockCount)
	}
	s.effects.settingChanges = nil
}

// Abort rolls the block back. Its later statements and its COMMIT fail with reason.
func (s *Session) Abort(reason error) {
	s.Release()
	s.releaseTransactionLocks(0)
	s.status, s.failure = StatusFailed, reason
}
