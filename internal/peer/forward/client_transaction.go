package forward

import (
	"context"
	"sync"
	"time"

	"quorate/internal/platform/codec"
	"quorate/internal/query"
)

// cancelTimeout is how long a transaction waits for the leader to stop a canceled statement.
const cancelTimeout = 2 * time.Second

// remoteTransaction is the client's handle of a transaction on the leader.
type remoteTransaction struct {
	callPool      *sync.Pool
	options       *optionSupport
	connection    *connection
	transactionID uint64
	hasEnded      bool
}

func (t *remoteTransaction) newCall(kind frameKind) *call {
	call := newCall(t.callPool, kind)
	call.buffer = codec.AppendUint(call.buffer, t.transactionID)
	return call
}

// roundTrip leaves no call running in an open transaction. After a cancellation it reports what
// the leader did, because the statement may have completed and would then be committed. If the
// leader does not answer within cancelTimeout, it rolls back.
func (t *remoteTransaction) roundTrip(ctx context.Context, call *call, results query.ResultWriter) error {
	if t.hasEnded {
		return query.NewError(query.ClassConflict, "transaction has already ended")
	}
	err := call.roundTrip(ctx, t.connection, results)
	if !call.isPending() || call.kind == frameCommit {
		return err
	}
	call.sendCancel()
	cancelContext, cancel := context.WithTimeout(context.Background(), cancelTimeout)
	defer cancel()
	if !call.hasDeliveryFailed {
		err = call.receiveReplies(cancelContext, results)
	}
	if call.hasDeliveryFailed {
		_ = call.receiveReplies(cancelContext, nil) // The error of results takes precedence.
	}
	if call.isPending() {
		t.Rollback()
	}
	return err
}

func (t *remoteTransaction) Run(ctx context.Context, statement *query.Statement, results query.ResultWriter) (err error) {
	call := t.newCall(frameTransactionRun)
	defer call.release()
	if call.buffer, err = t.options.appendStatement(ctx, call.buffer, statement); err != nil {
		return err
	}
	return t.roundTrip(ctx, call, results)
}

func (t *remoteTransaction) Describe(ctx context.Context, sql string) (*query.Description, error) {
	call := t.newCall(frameTransactionDescribe)
	defer call.release()
	call.buffer = append(call.buffer, sql...)
	if err := t.roundTrip(ctx, call, nil); err != nil {
		return nil, err
	}
	return call.decodeDescription()
}

func (t *remoteTransaction) Commit(ctx context.Context, idempotencyKey string) error {
	call := t.newCall(frameCommit)
	defer call.release()
	call.buffer = append(call.buffer, idempotencyKey...)
	err := t.roundTrip(ctx, call, nil)
	if err != nil {
		t.Rollback() // The commit may not have reached the transaction.
	}
	t.hasEnded = true
	return err
}

func (t *remoteTransaction) Rollback() {
	if !t.hasEnded {
		t.hasEnded = true
		t.connection.writer.sendControlFrame(frameHeader{frameRollback, t.transactionID}, nil)
	}
}
