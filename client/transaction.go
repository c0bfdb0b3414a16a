package client

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"time"

	"quorate/client/internal/script"
)

// TransactionOptions are the parameters of Client.Begin. The zero value is valid.
type TransactionOptions struct {
	ReadOnly bool
	// BlockingTimeout applies to the commit. See Request.
	BlockingTimeout time.Duration
}

// Transaction is a strictly serializable interactive transaction. After an error of ClassConflict, which
// includes the loss of its node or of the leader, it has been rolled back and can be run again. It is not
// safe for concurrent use.
type Transaction struct {
	client     *Client
	node       *endpoint
	isReadOnly bool
	baton      string // Continues the transaction's stream in libSQL's protocol.
	// endReason is what the methods return once the transaction has ended. Until then it is nil.
	endReason *Error
}

// Begin opens a transaction, which outlives ctx. The caller must call Commit or Rollback.
func (c *Client) Begin(ctx context.Context, options TransactionOptions) (*Transaction, error) {
	if isPostgres(c.options.Database) {
		return nil, newError(ClassInvalid, "Begin needs the database quorate, but Options.Database is %q: use a PostgreSQL driver", c.options.Database)
	}
	t := &Transaction{client: c, isReadOnly: options.ReadOnly}
	sql := "BEGIN"
	if options.ReadOnly {
		sql = "BEGIN TRANSACTION READONLY"
	}
	call, err := t.buildCall(Statement{SQL: sql})
	if err != nil {
		return nil, err
	}
	call.path += "?" + formatBlockingTimeout(options.BlockingTimeout)
	call.isCheapToResend = true
	if err := c.send(ctx, &call.call); err != nil {
		return nil, err
	}
	t.node = call.node
	return t, nil
}

// Run runs statement, or a script of several without parameters. The transaction survives an ordinary
// failure of the statement, such as a constraint violation. A failed script changes nothing; if it uses
// savepoints, the transaction is rolled back.
func (t *Transaction) Run(ctx context.Context, statement Statement) (Result, error) {
	if t.endReason != nil {
		return Result{}, t.endReason
	}
	if script.EndsTransaction(statement.SQL) { // Later statements would commit one by one.
		return Result{}, newError(ClassInvalid, "COMMIT and ROLLBACK are methods of the transaction, not statements")
	}
	call, err := t.buildCall(statement)
	if err != nil {
		return Result{}, err
	}
	failure := t.client.sendAttempt(ctx, t.node, &call.call)
	switch {
	case failure == nil:
		return call.result, nil
	case call.isPartial:
		t.sendRollback()
		t.endReason = failure
		return Result{}, failure
	case call.wasAnswered:
		return Result{}, failure
	default:
		t.endReason = t.reportLostStream(failure)
		return Result{}, t.endReason
	}
}

// reportLostStream returns the error of a transaction that cannot commit because a request has failed.
func (t *Transaction) reportLostStream(failure *Error) *Error {
	if failure.isNodeFailure() {
		t.client.router.reportFailure(t.node)
		go t.sendRollback() // Only the connection may have failed, and the retry must not wait for a silent node.
	} else {
		t.sendRollback()
	}
	if failure.isTransient() || failure.isStreamExpired {
		return newError(ClassConflict, "the transaction was rolled back; run it again (%w)", failure)
	}
	return failure
}

// Commit ends the transaction. If the answer is lost, it asks the cluster for the outcome, so the
// transaction takes effect exactly once after success and never after an error, unless IsOutcomeUnknown.
func (t *Transaction) Commit(ctx context.Context) error {
	if t.endReason != nil {
		return t.endReason
	}
	t.endReason = newTransactionEndedError()
	call, err := t.buildCall(Statement{SQL: "COMMIT"})
	if err != nil {
		return err
	}
	if !t.isReadOnly {
		call.changesState, call.isCheapToResend = true, true
		t.client.keys.assignKey(&call.call)
	}
	failure := t.client.sendTrackedAttempt(ctx, t.node, &call.call)
	switch {
	case failure == nil:
		return nil
	case call.wasAnswered && !failure.isTransient():
		return failure
	case failure.Class != ClassOutcomeUnknown:
		return t.reportLostStream(failure)
	}
	rollbackError := t.reportLostStream(failure)
	hasCommitted, err := t.client.resolveCommitInCluster(ctx, call.idempotencyKey, call.retrySinceIndex, call.markedClusterID)
	if err == nil && !hasCommitted {
		return rollbackError
	}
	return err
}

// Rollback discards the transaction. It does nothing if the transaction has ended. It cannot fail: a node
// that does not receive the request rolls back after its idle timeout.
func (t *Transaction) Rollback() {
	if t.endReason == nil {
		t.endReason = newTransactionEndedError()
		t.sendRollback()
	}
}

func newTransactionEndedError() *Error { return newError(ClassInvalid, "the transaction has ended") }

// sendRollback closes the stream. Unlike ROLLBACK, that also works if the answer with the next baton was lost.
func (t *Transaction) sendRollback() {
	body, err := json.Marshal(object{"baton": t.baton, "requests": []object{{"type": "close"}}})
	if err != nil {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), maxSilenceTimeout)
	defer cancel()
	closeCall := &call{method: http.MethodPost, path: "/v3/pipeline", body: body, readResponse: discardBody}
	_ = t.client.sendAttempt(ctx, t.node, closeCall) // The idle timeout covers a failure.
}

// ResolveCommit decides the outcome of a Transaction.Commit that returned an unknown outcome, from the
// IdempotencyKey and RetrySinceIndex of that error. A transaction that has not committed never will.
func (c *Client) ResolveCommit(ctx context.Context, idempotencyKey string, retrySinceIndex uint64) (hasCommitted bool, err error) {
	return c.resolveCommitInCluster(ctx, idempotencyKey, retrySinceIndex, "")
}

// resolveCommitInCluster is ResolveCommit for a commit that was sent to clusterID, which is "" if it is not known.
func (c *Client) resolveCommitInCluster(ctx context.Context, idempotencyKey string, retrySinceIndex uint64, clusterID string) (hasCommitted bool, err error) {
	var outcome struct{ Committed *bool } // An api.CommitOutcome, unless a proxy has answered.
	readDocument := newDocumentReader(&outcome)
	err = c.send(ctx, &call{
		method: http.MethodPost, path: "/db/resolve", changesState: true, isResumed: true, isCheapToResend: true,
		idempotencyKey: idempotencyKey, retrySinceIndex: retrySinceIndex, markedClusterID: clusterID,
		readResponse: func(response *http.Response) error {
			if err := readDocument(response); err != nil || outcome.Committed != nil {
				return err
			}
			return errors.New("the response has no field committed")
		},
	})
	return err == nil && *outcome.Committed, err
}

// RunTransaction calls body in a transaction, which it commits if body returns nil. After a conflict it
// calls body again in a new transaction, for up to Options.RetryTimeout.
func (c *Client) RunTransaction(ctx context.Context, options TransactionOptions, body func(*Transaction) error) error {
	retryDeadline := time.Now().Add(c.options.RetryTimeout)
	for backoff := initialBackoff; ; backoff = min(2*backoff, maxBackoff) {
		transaction, err := c.Begin(ctx, options)
		if err != nil {
			return err
		}
		err = transaction.runAndCommit(ctx, body)
		if GetErrorClass(err) != ClassConflict || c.options.DisableRetries || time.Now().After(retryDeadline) {
			return err
		}
		sleepWithJitter(ctx, backoff)
	}
}

func (t *Transaction) runAndCommit(ctx context.Context, body func(*Transaction) error) error {
	defer t.Rollback()
	if err := body(t); err != nil {
		return err
	}
	return t.Commit(ctx)
}
