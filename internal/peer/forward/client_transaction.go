package forward

import (
	"context"
	"time"

	"quorate/internal/platform/codec"
	"quorate/internal/query"
	"quorate/internal/service"
)

// cancelTimeout is how long a transaction waits for the leader to stop a canceled statement.
const cancelTimeout = 2 * time.Second

// errStatementNotLogged makes the caller resume the transaction and repeat the statement.
var errStatementNotLogged = query.NewError(query.ClassUnavailable, "the leader did not confirm the end of a stopped statement")

// remoteTransaction is the client's handle of a transaction on the leader.
type remoteTransaction struct {
	client        *Client
	connection    *connection
	transactionID uint64
	hasEnded      bool
	log           logCopy
	// statement is the encoding of the running statement.
	statement []byte
}

func (t *remoteTransaction) newCall(kind frameKind) *call {
	call := newCall(&t.client.callPool, kind)
	call.buffer = codec.AppendUint(call.buffer, t.transactionID)
	return call
}

// roundTrip leaves no call running in an open transaction. After a cancellation it reports what
// the leader did, because the statement may have completed and would then be committed. If the
// leader does not answer within cancelTimeout, it suspends the transaction if that can resume, and else rolls back.
func (t *remoteTransaction) roundTrip(ctx context.Context, call *call, results query.ResultWriter) error {
	if t.hasEnded {
		return query.NewError(query.ClassConflict, "transaction has already ended")
	}
	return t.finishCall(ctx, call, results, call.roundTrip(ctx, t.connection, results))
}

// finishCall is the part of roundTrip that follows call.roundTrip, which has returned err.
func (t *remoteTransaction) finishCall(ctx context.Context, call *call, results query.ResultWriter, err error) error {
	isConnectionLost := query.GetClass(err) == query.ClassUnavailable && !call.hasDeliveryFailed
	if isConnectionLost || !call.isPending() {
		return err
	}
	call.sendCancel()
	if call.kind == frameCommit {
		answerContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), cancellationTimeout)
		defer cancel()
		return call.receiveReplies(answerContext, nil)
	}
	cancelContext, cancel := context.WithTimeout(context.Background(), cancelTimeout)
	defer cancel()
	if !call.hasDeliveryFailed {
		err = call.receiveReplies(cancelContext, results)
	}
	if call.hasDeliveryFailed {
		_ = call.receiveReplies(cancelContext, nil) // The error of results takes precedence.
	}
	switch {
	case !call.isPending():
	case t.log.isResumable():
		t.sendRollback(true)
		return errStatementNotLogged
	default:
		t.Rollback()
	}
	return err
}

func (t *remoteTransaction) Run(ctx context.Context, statement *query.Statement, results query.ResultWriter) (err error) {
	call := t.newCall(frameTransactionRun)
	defer call.release()
	start := len(call.buffer)
	call.buffer = query.AppendStatement(call.buffer, statement)
	if !t.log.isResumable() {
		return t.roundTrip(ctx, call, results)
	}
	t.statement = append(t.statement, call.buffer[start:]...)
	err = t.roundTrip(ctx, call, results)
	return t.logStatement(call, call.buffer, err)
}

// logStatement takes the return value and the error of the call that has run t.statement.
func (t *remoteTransaction) logStatement(call *call, returnValue []byte, err error) error {
	if call.isAnswered && t.log.isResumable() {
		t.log.addEntry(t.statement, returnValue)
		if call.hasDeliveryFailed && t.log.isResumable() && !hasObservation(returnValue) {
			err = errStatementNotLogged // The leader stopped after the rows that results has received.
		}
	}
	t.statement = recycleBuffer(t.statement, ioBufferBytes)
	return err
}

func (t *remoteTransaction) Describe(ctx context.Context, statement *query.Statement) (*query.Description, error) {
	call := t.newCall(frameTransactionDescribe)
	defer call.release()
	call.buffer = appendDescribed(call.buffer, statement)
	if err := t.roundTrip(ctx, call, nil); err != nil {
		return nil, err
	}
	return call.decodeDescription()
}

// Commit keeps the log until Rollback or Suspend.
func (t *remoteTransaction) Commit(ctx context.Context, idempotencyKey string) error {
	if !t.HasWritten() && t.GetLockContext() == nil { // The leader has nothing to confirm.
		t.Rollback()
		return nil
	}
	call := newCall(&t.client.callPool, frameCommit)
	defer call.release()
	if index := service.GetRetrySinceIndex(ctx); index > 0 {
		call.buffer = codec.AppendUint(codec.AppendUint(call.buffer, retrySinceMarker), index)
	}
	call.buffer = append(codec.AppendUint(call.buffer, t.transactionID), idempotencyKey...)
	err := t.roundTrip(ctx, call, nil)
	if err != nil {
		t.sendRollback(t.log.isResumable()) // The commit may not have reached the transaction.
	}
	t.hasEnded = true
	return err
}

func (t *remoteTransaction) Rollback() {
	t.sendRollback(false)
	t.log.discardEntries()
}

func (t *remoteTransaction) Suspend() {
	t.sendRollback(t.log.isResumable())
	t.log.discardEntries()
}

func (t *remoteTransaction) sendRollback(suspends bool) {
	if t.hasEnded {
		return
	}
	var payload []byte
	if suspends {
		payload = codec.AppendBool(nil, true)
	}
	t.hasEnded = true
	t.connection.writer.sendControlFrame(frameHeader{frameRollback, t.transactionID}, payload)
}
