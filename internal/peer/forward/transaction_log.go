package forward

import (
	"context"

	"quorate/internal/platform/memory"
	"quorate/internal/service"
)

// The return value of a resumable transaction's frameBegin or frameTransactionRun starts with a byte of these
// flags. The whole log follows in the first, and the statement's observation, if it has one, in the second.
const (
	flagResumable = 1 << iota
	flagHasWritten
	flagHoldsLocks
)

func getTransactionFlags(transaction service.ResumableTransaction, isResumable bool) (flags byte) {
	if isResumable {
		flags |= flagResumable
	}
	if transaction.HasWritten() {
		flags |= flagHasWritten
	}
	if transaction.GetLockContext() != nil {
		flags |= flagHoldsLocks
	}
	return flags
}

// appendLog appends the return value of frameBegin.
func appendLog(buffer []byte, transaction service.LoggedTransaction) []byte {
	log := transaction.ExportLog()
	return append(append(buffer, getTransactionFlags(transaction, log != "")), log...)
}

// appendLogEntry appends the return value of frameTransactionRun.
func appendLogEntry(buffer []byte, transaction service.LoggedTransaction) []byte {
	flagsIndex := len(buffer)
	buffer, isResumable := transaction.AppendObservation(append(buffer, 0))
	buffer[flagsIndex] = getTransactionFlags(transaction, isResumable)
	return buffer
}

// logCopy is the client's copy of a transaction's log. The zero value is that of one that cannot resume.
type logCopy struct {
	flags   byte
	encoded []byte // Its length is reserved in memory.Requests.
}

// addEntry takes a return value, and the encoded statement that it belongs to. A refused call has none.
func (l *logCopy) addEntry(statement, returnValue []byte) {
	if len(returnValue) == 0 {
		return
	}
	l.flags = returnValue[0]
	switch observation := returnValue[1:]; {
	case !l.isResumable():
		l.discardEntries()
	case len(observation) == 0:
	case memory.Requests.TryAcquire(int64(len(statement) + len(observation))):
		l.encoded = append(append(l.encoded, statement...), observation...)
	default:
		l.discardEntries()
	}
}

// hasObservation reports whether the return value of frameTransactionRun adds its statement to the log.
func hasObservation(returnValue []byte) bool { return len(returnValue) > 1 }

func (l *logCopy) isResumable() bool { return l.flags&flagResumable != 0 }

func (l *logCopy) discardEntries() {
	memory.Requests.Release(int64(len(l.encoded)))
	*l = logCopy{}
}

// ExportLog implements service.ResumableTransaction.
func (t *remoteTransaction) ExportLog() string { return string(t.log.encoded) }

// HasWritten implements service.ResumableTransaction. Without a log it must assume a write.
func (t *remoteTransaction) HasWritten() bool {
	return !t.log.isResumable() || t.log.flags&flagHasWritten != 0
}

// GetLockContext implements service.ResumableTransaction.
func (t *remoteTransaction) GetLockContext() context.Context {
	if t.log.flags&flagHoldsLocks == 0 {
		return nil
	}
	return t.connection.ctx
}
