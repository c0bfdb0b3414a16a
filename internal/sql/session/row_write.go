package session

import (
	"quorate/internal/postgres/engine"
	"quorate/internal/query"
)

// DescribePostgresRowWrite implements engine.Executor.DescribeRowWrite.
func (s *Session) DescribePostgresRowWrite(statement *query.Statement) (_ *engine.RowWrite, failure error) {
	defer s.RecoverPanic(&failure)
	s.host.setEnvironment(nil)
	return s.getExecutor().DescribeRowWrite(statement, new(s.getPostgresInputs()))
}

// ListPostgresExpiries implements engine.Executor.ListExpiries.
func (s *Session) ListPostgresExpiries() (_ []engine.Expiry, failure error) {
	defer s.RecoverPanic(&failure)
	return s.getExecutor().ListExpiries()
}
