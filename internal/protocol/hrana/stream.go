package hrana

import (
	"strings"

	"golang.org/x/sync/semaphore"

	"quorate/internal/clientsession"
	"quorate/internal/platform/memory"
	"quorate/internal/query"
)

// stream is the state that a SQLite connection would keep between statements.
type stream struct {
	portableState
	isClosed bool

	// session holds the counters while the stream is in use.
	session clientsession.Session
	// endsAtRelease says that SAVEPOINT, not BEGIN, opened the transaction.
	endsAtRelease bool

	storedSQL map[int32]string
	// storedBytes is this stream's share of storedSQLBudget, which is set with storedSQL.
	storedBytes     int64
	storedSQLBudget *semaphore.Weighted
}

func (s *stream) isAutocommit() bool { return s.session.Status() == clientsession.StatusIdle }

// getAbortReason returns nil unless the transaction was rolled back without the client's request.
func (s *stream) getAbortReason() *query.Error { return query.ConvertError(s.session.CheckUsable()) }

// isPortable reports whether portableState is the whole state of s.
func (s *stream) isPortable() bool { return s.isAutocommit() && len(s.storedSQL) == 0 }

func (s *stream) close() {
	s.session.End(false)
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
