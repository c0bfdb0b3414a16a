package session

import (
	"math"

	"quorate/internal/query"
	"quorate/internal/sql/rowchange"
)

// A statement that a transaction at read committed repeats may read rows that others have changed since. Its result need not
// show that, so the repetition must also change the same rows. The hash omits the work of schema changes, which a job may replace.

// StartRowHash precedes the repetition of source. EndRowHash must follow.
func (s *Session) StartRowHash(source *query.Statement) {
	if s.hashLog == nil {
		s.hashLog = rowchange.NewLog(s.Changes)
	}
	s.hashLog.Start(math.MaxInt)
	s.hashLog.KeepsOnlyHash, s.hashLog.IsHashing = true, !source.IsPostgres()
}

// EndRowHash returns what rowchange.Log.ContentHash was for the first run, if the repetition has changed the same rows.
func (s *Session) EndRowHash() uint64 {
	defer s.hashLog.Start(0)
	return s.hashLog.ContentHash
}

// hashStep runs a step of a statement of a PostgreSQL database.
func (s *Session) hashStep(runStep func() (int64, error)) (int64, error) {
	log := s.changeLog
	if s.hashLog != nil && s.hashLog.IsRecording() {
		log = s.hashLog
	}
	if log != nil && !log.IsHashing {
		log.IsHashing = true
		defer func() { log.IsHashing = false }()
	}
	return runStep()
}
