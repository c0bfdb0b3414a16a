package service

import "context"

// ResumableTransaction is a Transaction of one leader that another can continue, through
// TransactionOptions.ResumedLog. A call that fails with query.ClassUnavailable has added no effect to it.
// Only nodes use this interface; a protocol adapter gets a Transaction that resumes by itself.
type ResumableTransaction interface {
	Transaction
	// ExportLog returns the statements so far with the hashes of their results, or "" if the transaction
	// cannot continue. Rollback discards the log.
	ExportLog() string
	// HasWritten reports whether a logged statement may have changed the database.
	HasWritten() bool
	// GetLockContext returns a context that ends when the row locks are lost, or nil if there are none.
	GetLockContext() context.Context
	// Suspend is Rollback, except that the generated keys stay reserved for a resumption.
	Suspend()
}

// LoggedTransaction is a ResumableTransaction of which another node can keep the log.
type LoggedTransaction interface {
	ResumableTransaction
	// AppendObservation appends what follows the query.AppendStatement of the last Run in the log, or
	// nothing if that statement was not logged. isResumable is false if ExportLog would return "".
	AppendObservation(buffer []byte) (_ []byte, isResumable bool)
}
