package hrana

import (
	"strings"

	"golang.org/x/sync/semaphore"

	"quorate/internal/platform/memory"
	"quorate/internal/query"
	"quorate/internal/service"
)

// stream is the state that a SQLite connection would keep between statements. The zero value is a new stream.
type stream struct {
	portableState
	isClosed bool

	// transaction is nil in autocommit mode.
	transaction service.Transaction
	// abortReason is set if transaction was rolled back without the client's request. Statements then fail
	// until COMMIT or ROLLBACK, because they would otherwise commit one by one.
	abortReason *query.Error
	// savepoints lists the open savepoints if SAVEPOINT, not BEGIN, opened transaction.
	savepoints []string

	storedSQL map[int32]string
	// storedBytes is this stream's share of storedSQLBudget, which is set with storedSQL.
	storedBytes     int64
	storedSQLBudget *semaphore.Weighted
}

// isPortable reports whether portableState is the whole state of s.
func (s *stream) isPortable() bool { return s.transaction == nil && len(s.storedSQL) == 0 }

// endTransaction returns to autocommit mode. It rolls back a transaction that has not ended.
func (s *stream) endTransaction() {
	if s.transaction != nil {
		s.transaction.Rollback()
	}
	s.transaction, s.abortReason, s.savepoints = nil, nil, nil
}

func (s *stream) close() {
	s.endTransaction()
	if s.storedBytes > 0 {
		s.releaseStoredBytes(s.storedBytes)
	}
	*s = stream{isClosed: true}
}

func (s *stream) storeSQL(source *sqlSource, budget *semaphore.Weighted) *query.Error {
	size := int64(len(source.text) + storedSQLOverheadBytes)
	switch _, isUsed := s.storedSQL[source.id]; {
	case isUsed:
		return query.NewError(query.ClassInvalid, "the sql_id %d is already in use", source.id)
	case s.storedBytes+size > maxStreamStoredSQLBytes:
		return query.NewError(query.ClassLimit, "the stored SQL of the stream would exceed %d bytes", maxStreamStoredSQLBytes)
	case !budget.TryAcquire(size):
		return query.NewError(query.ClassOverloaded, "the stored SQL of the node would exceed %d bytes", maxNodeStoredSQLBytes)
	case !memory.Requests.TryAcquire(size):
		budget.Release(size)
		return query.NewError(query.ClassOverloaded, "%v", memory.ErrExhausted)
	case s.storedSQL == nil:
		s.storedSQL, s.storedSQLBudget = make(map[int32]string), budget
	}
	s.storedSQL[source.id] = strings.Clone(source.text)
	s.storedBytes += size
	return nil
}

func (s *stream) closeSQL(id int32) {
	if text, found := s.storedSQL[id]; found {
		delete(s.storedSQL, id)
		s.releaseStoredBytes(int64(len(text) + storedSQLOverheadBytes))
	}
}

func (s *stream) releaseStoredBytes(size int64) {
	s.storedBytes -= size
	s.storedSQLBudget.Release(size)
	memory.Requests.Release(size)
}
