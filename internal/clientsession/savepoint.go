package clientsession

import (
	"context"
	"strings"
	"time"

	"quorate/internal/postgres/settings"
	"quorate/internal/query"
	"quorate/internal/service"
	"quorate/internal/sql/sqlstate"
)

// The limits under PostgresPolicy. Otherwise the size of the transaction's log bounds the savepoints.
const (
	maxSavepointCount     = 10000
	maxSavepointNameBytes = 256
)

type savepoint struct {
	// sql creates the savepoint in the engine.
	sql      string
	settings *settings.Snapshot
	// lockCount is the number of advisory locks that the transaction had.
	lockCount int
	// marker is the adapter's state.
	marker uint64
}

type savepoints struct {
	SavepointStack[savepoint]
	// sentCount is the number of leading savepoints that the service.Transaction has.
	sentCount int
}

// HasSavepoints reports whether the transaction has any.
func (s *Session) HasSavepoints() bool { return s.savepoints.Len() > 0 }

// FindSavepoint returns the index of the innermost savepoint with the given name, or -1.
func (s *Session) FindSavepoint(name string) int {
	return s.savepoints.Find(name, s.Policy.followsSQLite)
}

// CreateSavepoint handles SAVEPOINT, whose text in SQLite's dialect is sql. RollBackTo returns marker. Under
// PostgresPolicy it does not call the node, because SAVEPOINT has no retryable failure in PostgreSQL and drivers rely
// on that.
func (s *Session) CreateSavepoint(ctx context.Context, name, sql string, marker uint64) error {
	if s.Policy.followsSQLite {
		err := s.RunInternal(ctx, &query.Statement{SQL: sql}, nil)
		if err == nil {
			s.savepoints.Push(name, savepoint{marker: marker})
			s.savepoints.sentCount++
		}
		return err
	}
	if s.savepoints.Len() >= maxSavepointCount || len(name) > maxSavepointNameBytes {
		return query.NewSQLError(sqlstate.ProgramLimitExceeded, "savepoint %.64q exceeds the limit of %d savepoints with names of %d bytes",
			name, maxSavepointCount, maxSavepointNameBytes)
	}
	s.savepoints.Push(name, savepoint{sql: strings.Clone(sql), settings: s.Settings.Current, lockCount: len(s.locks.transactionLocks), marker: marker})
	return nil
}

func (s *Session) sendSavepoints(ctx context.Context) error {
	for p := &s.savepoints; p.sentCount < p.Len(); p.sentCount++ {
		if _, err := s.sendStatement(ctx, &query.Statement{SQL: p.Get(p.sentCount).sql}, nil, true); err != nil {
			return err
		}
	}
	return nil
}

// IsSavepointLocal reports whether ReleaseSavepoint and RollBackTo for the savepoint at index need no transaction,
// because no statement has run in one since. In query.DefaultDatabase they always do: an idempotency key identifies
// a transaction by its statements, and release 0.5.0 has sent these.
func (s *Session) IsSavepointLocal(index int) bool {
	return index >= s.savepoints.sentCount && s.Settings != nil && s.Settings.IsPostgres()
}

func (s *Session) sendSavepointCommand(ctx context.Context, index int, statement *query.Statement) error {
	switch {
	case s.IsSavepointLocal(index):
		return nil
	case s.transaction == nil:
		return s.failure
	}
	s.BufferActiveCursor()
	err := s.sendSavepoints(ctx)
	if err == nil {
		_, err = s.sendStatement(ctx, statement, nil, true)
	}
	return err
}

// releaseSavepointLocks follows an error. As in PostgreSQL, the locks since the innermost savepoint do not last until ROLLBACK TO.
func (s *Session) releaseSavepointLocks(ctx context.Context) {
	const releaseTimeout = time.Second
	p := &s.savepoints
	if s.transaction == nil || p.sentCount < p.Len() || s.isolation != service.IsolationReadCommitted || !s.Settings.IsPostgres() {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), releaseTimeout) // A cancellation may be the error.
	defer cancel()
	s.BufferActiveCursor()
	_, _ = s.sendStatement(ctx, &query.Statement{SQL: "ROLLBACK TO " + p.Get(p.Len()-1).sql}, nil, true) // The client's own command repeats it.
}

// ReleaseSavepoint handles statement, the RELEASE of the savepoint at index. s must be open unless IsSavepointLocal.
func (s *Session) ReleaseSavepoint(ctx context.Context, index int, statement *query.Statement) error {
	if err := s.sendSavepointCommand(ctx, index, statement); err != nil {
		return err
	}
	former := s.savepoints.Get(index).settings
	s.savepoints.Release(index)
	s.savepoints.sentCount = min(s.savepoints.sentCount, index)
	if former != nil && s.Settings.IsPostgres() && s.Settings.Current.IsReadOnly && !former.IsReadOnly { // The mode ends with its subtransaction.
		return s.Settings.SetValue(settings.TransactionReadOnly, "off", true)
	}
	return nil
}

// RollBackTo is ReleaseSavepoint for ROLLBACK TO. It returns the marker of CreateSavepoint.
func (s *Session) RollBackTo(ctx context.Context, index int, statement *query.Statement) (marker uint64, err error) {
	if err := s.sendSavepointCommand(ctx, index, statement); err != nil {
		return 0, err
	}
	restored := s.savepoints.RollBackTo(index)
	s.releaseTransactionLocks(restored.lockCount)
	s.savepoints.sentCount, s.status, s.failure = min(s.savepoints.sentCount, index+1), StatusInBlock, nil
	if s.Settings != nil {
		s.Settings.Current, s.failedModes = restored.settings, nil
	}
	return restored.marker, nil
}
