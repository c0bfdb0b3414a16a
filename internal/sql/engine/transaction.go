package engine

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"quorate/internal/node/service"
	"quorate/internal/sql/query"
	"quorate/internal/sql/session"
)

var errTransactionEnded = query.NewError(query.ClassInvalid, "the transaction has ended")

// Transaction is an interactive transaction. Its statements run on a private copy of one version.
// Its commit command repeats them at its position in the log, and takes effect only if every result
// is the one that the client saw. Only Rollback may be called concurrently with another method.
type Transaction struct {
	engine  *Engine
	options service.TransactionOptions

	mutex sync.Mutex
	// endReason is what the methods return once the transaction has ended. Until then it is nil.
	endReason error
	view      *view
	ctx       context.Context // The context of the running method.
	idleTimer *time.Timer
	priority  *priorityLock // It stays set after the lock is lost: there is no second acquisition.

	log sqlCommand
	// logBytes estimates the size of log. It is reserved in Engine.sessionMemory.
	logBytes int64
	digester resultDigester
	// schemaVersion, if not 0, identifies a schema that the transaction may have changed.
	schemaVersion uint64
}

// Begin opens a transaction on the latest version. The transaction outlives ctx.
func (e *Engine) Begin(ctx context.Context, options service.TransactionOptions) (*Transaction, error) {
	t := &Transaction{engine: e, options: options, ctx: ctx}
	t.log.environment, t.log.request.Atomic = session.NewEnvironment(time.Now()), true
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if err := e.transactions.add(t); err != nil {
		return nil, err
	}
	timeout := e.options.TransactionIdleTimeout
	t.idleTimer = time.AfterFunc(timeout, func() {
		t.abort(query.NewError(query.ClassConflict, "the transaction was rolled back after being idle for %v", timeout))
	})
	if err := t.view.attach(e.store.Acquire()); err != nil {
		return nil, t.endLocked(err)
	}
	t.view.session.ReadOnly = options.ReadOnly
	return t, nil
}

func (t *Transaction) checkCanceled() *query.Error { return t.engine.checkCanceled(t.ctx) }

// lockForCall starts a method. After success the caller must call unlockAfterCall.
func (t *Transaction) lockForCall(ctx context.Context) error {
	t.mutex.Lock()
	if reason := t.endReason; reason != nil {
		t.mutex.Unlock()
		return reason
	}
	t.ctx = ctx
	t.idleTimer.Stop()
	t.priority.markBusy()
	return nil
}

func (t *Transaction) unlockAfterCall() {
	if t.endReason == nil {
		t.idleTimer.Reset(t.engine.options.TransactionIdleTimeout)
		t.priority.markIdle()
	}
	t.mutex.Unlock()
}

// endLocked releases the resources of an open transaction and returns reason.
func (t *Transaction) endLocked(reason error) error {
	t.endReason = reason
	t.idleTimer.Stop()
	t.priority.release()
	t.view.detach()
	t.engine.transactions.remove(t)
	t.engine.sessionMemory.Release(t.logBytes)
	t.log = sqlCommand{}
	return reason
}

func (t *Transaction) abort(reason error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.endReason == nil {
		_ = t.endLocked(reason)
	}
}

// Rollback discards the transaction. It does nothing if the transaction has ended.
func (t *Transaction) Rollback() { t.abort(errTransactionEnded) }

// Describe compiles the first statement of sql against the schema that the transaction sees.
func (t *Transaction) Describe(ctx context.Context, sql string) (*query.Description, error) {
	if err := t.lockForCall(ctx); err != nil {
		return nil, err
	}
	defer t.unlockAfterCall()
	columns, _, err := t.describeLocked(sql)
	if err != nil {
		return nil, err
	}
	description := &query.Description{Columns: columns, SchemaVersion: t.view.state.schemaEpoch}
	if t.view.session.TransactionTraits()&session.TraitStateful != 0 {
		if t.schemaVersion == 0 {
			t.schemaVersion = rand.Uint64() | 1<<63
		}
		description.SchemaVersion = t.schemaVersion
	}
	return description, nil
}

func (t *Transaction) describeLocked(sql string) ([]query.Column, session.Traits, error) {
	t.view.session.SetLimits(t.view.getReadLimits())
	columns, traits, err := t.view.session.Describe(sql)
	if t.view.session.IsBroken() {
		return nil, 0, t.endLocked(err)
	}
	return columns, traits, err
}

// Commit ends the transaction. If it may have written, Commit calls propose, which must replicate
// command, wait until it is applied and return its Result.Error.
func (t *Transaction) Commit(ctx context.Context, idempotencyKey string, propose func(command []byte) error) error {
	if err := t.lockForCall(ctx); err != nil {
		return err
	}
	log, priority := t.log, t.priority
	hasWritten := t.view.session.TransactionTraits()&session.TraitWrites != 0
	t.priority = nil
	defer priority.release()
	_ = t.endLocked(errTransactionEnded)
	t.unlockAfterCall()
	if !hasWritten {
		return nil
	}
	log.request.IdempotencyKey = idempotencyKey
	command, err := encodeSQLCommand(log.environment, log.observations, log.request)
	if err != nil {
		return err
	}
	if priority.stopTimer() {
		return propose(command)
	}
	return t.engine.proposeAdmitted(ctx, command, propose)
}
