package forward

import (
	"context"

	"quorate/internal/platform/codec"
	"quorate/internal/query"
	"quorate/internal/service"
)

// retrySinceMarker is no transaction ID. From cluster version 4 on, it and a query.Request.RetrySinceIndex may
// precede the payload of frameCommit.
const retrySinceMarker = 0

// markedTransaction is a transaction whose frameCommit has a retrySinceMarker.
type markedTransaction struct {
	service.Transaction
	retrySinceIndex uint64
}

func (t markedTransaction) Commit(ctx context.Context, idempotencyKey string) error {
	return t.Transaction.Commit(service.WithRetrySinceIndex(ctx, t.retrySinceIndex), idempotencyKey)
}

// servedTransaction gives one worker at a time the use of a transaction.
type servedTransaction struct {
	transactionID uint64
	// open is nil before Begin succeeds and after Commit. While isBusy, it belongs to the worker.
	open service.Transaction
	// logged is open if the client keeps a copy of its log, and otherwise nil.
	logged service.LoggedTransaction
	// server.mutex guards the flags. isAbandoned defers a rollback until the worker has finished.
	isBusy, isAbandoned, mayResume bool
}

// acquireTransactionLocked returns the transaction that a call begins or names, or nil if it has none.
func (s *server) acquireTransactionLocked(header frameHeader, payload *codec.Reader) (*servedTransaction, *query.Error) {
	if header.kind == frameBegin || header.kind == frameBeginAndRun {
		if s.transactions[header.callID] != nil {
			return nil, query.NewError(query.ClassInvalid, "transaction %d is already open", header.callID)
		}
		s.transactions[header.callID] = &servedTransaction{transactionID: header.callID, isBusy: true}
		return s.transactions[header.callID], nil
	}
	if !header.kind.needsTransaction() {
		return nil, nil
	}
	transactionID, retrySinceIndex := payload.ReadUint(), uint64(0)
	if header.kind == frameCommit && transactionID == retrySinceMarker {
		retrySinceIndex, transactionID = payload.ReadUint(), payload.ReadUint()
	}
	transaction := s.transactions[transactionID]
	if transaction == nil || transaction.isBusy {
		return nil, query.NewError(query.ClassInvalid, "transaction %d is not open or is running another statement", transactionID)
	}
	if retrySinceIndex > 0 {
		transaction.open = markedTransaction{transaction.open, retrySinceIndex}
	}
	transaction.isBusy = true
	return transaction, nil
}

func (s *server) releaseTransactionLocked(transaction *servedTransaction) {
	transaction.isBusy = false
	if transaction.open == nil {
		delete(s.transactions, transaction.transactionID)
	} else if transaction.isAbandoned {
		s.abandonTransactionLocked(transaction.transactionID, transaction.mayResume)
	}
}

// abandonTransactionLocked rolls back or suspends a transaction as soon as no worker uses it.
func (s *server) abandonTransactionLocked(transactionID uint64, mayResume bool) {
	transaction := s.transactions[transactionID]
	if transaction == nil {
		return
	}
	transaction.isAbandoned, transaction.mayResume = true, mayResume
	if transaction.isBusy {
		return
	}
	delete(s.transactions, transactionID)
	if mayResume && transaction.logged != nil {
		s.goroutines.Go(transaction.logged.Suspend)
	} else {
		s.goroutines.Go(transaction.open.Rollback)
	}
}
