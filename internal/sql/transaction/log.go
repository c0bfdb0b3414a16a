package transaction

import (
	"sync"
	"unsafe"

	"quorate/internal/platform/codec"
	"quorate/internal/query"
	"quorate/internal/sql/rowlock"
	"quorate/internal/sql/writer"
)

const (
	// maxBufferedLogBytes is the size from which the statements and changed rows of a log go to its spool.
	maxBufferedLogBytes = 16 << 20
	// The memory of a logged statement besides its encoding, of each of its parameters, and of a logged lock.
	loggedStatementBytes = int(unsafe.Sizeof(query.Statement{}) + unsafe.Sizeof(writer.Observation{}))
	loggedParameterBytes = int(unsafe.Sizeof(query.Value{}))
	loggedLockBytes      = int(unsafe.Sizeof(rowlock.Request{}))
)

// logSlices holds the arrays of a log between transactions. Growing them would take 2% of a transaction of 30 statements.
type logSlices struct {
	statements   []query.Statement
	observations []writer.Observation
}

var logSlicesPool = sync.Pool{New: func() any { return new(logSlices) }}

func (t *Transaction) startLog() {
	t.logSlices = logSlicesPool.Get().(*logSlices)
	t.log.Request.Statements, t.log.Observations = t.logSlices.statements, t.logSlices.observations
}

// recycleLogLocked is discardLogLocked at the end of a call, for a log that nothing else uses.
func (t *Transaction) recycleLogLocked() {
	const maxPooledCount = 128
	if statements, observations := t.log.Request.Statements, t.log.Observations; t.logSlices != nil && cap(statements) <= maxPooledCount {
		clear(statements)
		clear(observations)
		*t.logSlices = logSlices{statements[:0], observations[:0]}
		logSlicesPool.Put(t.logSlices)
	}
	t.logSlices = nil
	t.discardLogLocked()
}

// getSpool creates no file yet.
func (t *Transaction) getSpool() *spool {
	if t.spool == nil {
		t.spool = newSpool(t.manager.database.TemporaryDirectory)
		t.log.Storage = t.spool
	}
	return t.spool
}

// lazySpool is the rowchange.Spool of a transaction.
type lazySpool struct{ transaction *Transaction }

func (s lazySpool) WriteAt(source []byte, offset int64) (int, error) {
	return s.transaction.getSpool().WriteAt(source, offset)
}

func (s lazySpool) GetPrefix(length int) []byte { return s.transaction.spool.GetPrefix(length) }

// appendToLog copies statement, and retains observed. areChangesSpooled says that observed.Changes is the result of
// spool.GetPrefix. The client's node can resume the transaction while its copy of the log fits in a request.
func (t *Transaction) appendToLog(statement *query.Statement, observed writer.Observation, areChangesSpooled bool) (err error) {
	encoded := query.AppendStatement(make([]byte, 0, statement.EstimateBytes()), statement)
	contentBytes := int64(len(encoded) + len(observed.Changes))
	memoryBytes := observed.Rowids.EstimateBytes() + int64(len(observed.Locks)*loggedLockBytes+len(statement.Parameters)*loggedParameterBytes+loggedStatementBytes)
	if t.encodedBytes += contentBytes + int64(len(observed.Locks)*loggedLockBytes); t.options.ReadOnly && t.encodedBytes > maxReadOnlyLogBytes {
		t.discardLogLocked()
		return nil
	}
	if areChangesSpooled {
		t.spool.keepRecord(observed.Changes)
	}
	if t.encodedBytes <= maxBufferedLogBytes && !areChangesSpooled {
		memoryBytes += contentBytes
	} else if encoded, err = t.getSpool().addRecord(encoded); err == nil && !areChangesSpooled {
		observed.Changes, err = t.spool.addRecord(observed.Changes)
	}
	if err == nil {
		err = t.reserveLogBytes(memoryBytes)
	}
	if err != nil {
		return err
	}
	t.hasLoggedLastRun = true
	t.options.IsResumable = t.options.IsResumable && t.encodedBytes+int64(len(t.log.Observations))*minObservationBytes <= query.MaxRequestBytes && !areChangesSpooled
	var logged query.Statement
	reader := codec.NewReader(encoded)
	query.ReadStatement(&reader, &logged)
	t.log.Request.Statements = append(t.log.Request.Statements, logged)
	t.log.Observations = append(t.log.Observations, observed)
	return nil
}

// minObservationBytes covers the encoding of the fixed fields of an observation.
const minObservationBytes = 128

func (t *Transaction) reserveLogBytes(size int64) error {
	if !t.manager.database.SessionMemory.TryAcquire(size) {
		return query.NewError(query.ClassOverloaded, "open transactions have exhausted their shared memory")
	}
	t.logBytes += size
	return nil
}

func (t *Transaction) discardLogLocked() {
	t.options.IsResumable, t.log.Request.Statements, t.log.Observations = false, nil, nil
	if t.spool != nil {
		t.spool.close()
	}
}
