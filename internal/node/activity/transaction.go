package activity

import (
	"context"
	"sync"
	"sync/atomic"

	"quorate/api"
	"quorate/internal/platform/timeutil"
	"quorate/internal/query"
	"quorate/internal/service"
)

var (
	beginStatements  = []query.Statement{{SQL: "BEGIN"}}
	commitStatements = []query.Statement{{SQL: "COMMIT"}}

	errTransactionCanceled = query.NewError(query.ClassCanceled, "the transaction was canceled by an administrator and rolled back")
	errTransactionEnded    = query.NewError(query.ClassInvalid, "the transaction has ended")
)

// transaction keeps one entry from Begin to its end.
type transaction struct {
	inner      service.Transaction
	isCanceled atomic.Bool

	// mutex is held during each call, so that a cancellation can roll back between two.
	mutex     sync.Mutex
	entry     *entry // nil once the transaction has ended.
	statement [1]query.Statement
}

// Begin implements service.Database.
func (r *Registry) Begin(ctx context.Context, options service.TransactionOptions) (service.Transaction, error) {
	t := &transaction{entry: r.addEntry()}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.entry.shard.mutex.Lock()
	t.entry.transaction = t
	t.entry.shard.mutex.Unlock()
	err := t.trackCallLocked(ctx, api.WaitExecution, beginStatements, nil, func(ctx context.Context) (err error) {
		t.inner, err = r.Node.Begin(ctx, options)
		return err
	})
	if err != nil {
		t.inner = nil
		t.endLocked()
		return nil, err
	}
	return t, nil
}

func (t *transaction) checkOpenLocked() error {
	switch {
	case t.isCanceled.Load():
		return errTransactionCanceled
	case t.entry == nil:
		return errTransactionEnded
	}
	return nil
}

// trackCallLocked runs call as statements. results is nil for a call that delivers none.
func (t *transaction) trackCallLocked(
	ctx context.Context, waitingFor string, statements []query.Statement, results query.ResultWriter, call func(context.Context) error,
) error {
	if err := t.checkOpenLocked(); err != nil {
		return err
	}
	e := t.entry
	e.callStartTime = timeutil.ReadMonotonicClock()
	err := call(e.beginCall(ctx, waitingFor, statements, results))
	if results == nil && err == nil {
		e.outcomes = append(e.outcomes, statementOutcome{})
	}
	e.endCall(err)
	return err
}

func (t *transaction) Run(ctx context.Context, statement *query.Statement, results query.ResultWriter) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.statement[0].SQL, t.statement[0].Settings = statement.SQL, statement.Settings
	return t.trackCallLocked(ctx, api.WaitExecution, t.statement[:], results, func(ctx context.Context) error {
		return t.inner.Run(ctx, statement, t.entry)
	})
}

func (t *transaction) Describe(ctx context.Context, statement *query.Statement) (*query.Description, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if err := t.checkOpenLocked(); err != nil {
		return nil, err
	}
	return t.inner.Describe(ctx, statement)
}

func (t *transaction) Commit(ctx context.Context, idempotencyKey string) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	defer t.endLocked()
	return t.trackCallLocked(ctx, api.WaitCommit, commitStatements, nil, func(ctx context.Context) error {
		return t.inner.Commit(ctx, idempotencyKey)
	})
}

func (t *transaction) Rollback() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.endLocked()
}

func (t *transaction) endLocked() {
	if t.entry == nil {
		return
	}
	if t.inner != nil {
		t.inner.Rollback()
	}
	t.entry.remove()
	t.entry = nil
}

// cancelTransaction may be called from any goroutine. The rollback follows the call in progress.
func (t *transaction) cancelTransaction() {
	if !t.isCanceled.Swap(true) {
		go t.Rollback()
	}
}
