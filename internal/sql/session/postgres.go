package session

import (
	"errors"
	"strings"

	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/engine"
	"quorate/internal/postgres/scan"
	"quorate/internal/query"
	"quorate/internal/query/change"
	"quorate/internal/sql/rowid"
	"quorate/internal/sql/rowlock"
	"quorate/internal/sql/sequence"
	"quorate/internal/sql/sqlite"
	"quorate/internal/sql/syntax"
)

var errReservedObject = query.NewError(query.ClassInvalid,
	"the tables and functions of PostgreSQL databases are not available in database %s: connect to the database that owns them", query.DefaultDatabase)

// PostgresConfig holds what the statements of PostgreSQL databases need from outside the SQLite file.
type PostgresConfig struct {
	Sequences *sequence.Allocator
	// IsNewCluster reports whether the cluster started with the database postgres.
	IsNewCluster func() bool
	// GetReplicationState is nil unless the session reads a version of the store.
	GetReplicationState func() (index uint64, slots []change.Slot, err error)
	// ReportHost is nil if all queries run in SQLite.
	ReportHost engine.ReportHost
	// IsWriter marks the session of the goroutine that seals batches.
	IsWriter bool
}

// postgresState is what a session needs for the statements of PostgreSQL databases.
type postgresState struct {
	config PostgresConfig
	// executor is nil until the first such statement.
	executor   *engine.Executor
	connection postgresConnection
	// storeSequence is compiled on demand.
	storeSequence *sqlite.Statement
}

// recordReservedName notes that a statement uses what only package engine may. Any user can see those tables in
// sqlite_schema, and ANALYZE and REINDEX may visit them.
func (f *findings) recordReservedName(action sqlite.Action, first, second string) {
	const actionReindex = 27
	isReserved := func(name string) bool {
		return catalog.IsReservedName(name) || builtin.IsRuntimeName(strings.ToLower(name))
	}
	switch action {
	case sqlite.ActionAnalyze, actionReindex, sqlite.ActionPragma, sqlite.ActionSavepoint:
	case sqlite.ActionFunction:
		f.usesReservedName = f.usesReservedName || isReserved(second)
	case sqlite.ActionRead, sqlite.ActionUpdate:
		f.usesReservedName = f.usesReservedName || isReserved(first)
	default:
		f.usesReservedName = f.usesReservedName || isReserved(first) || catalog.IsReservedName(second)
	}
}

// usesReservedName also searches the text of a definition, because the authorizer receives neither a new name nor the
// tables that a foreign key, a view, a trigger or a virtual table will use.
func (r *scriptRun) usesReservedName(statement *preparedStatement) bool {
	return statement.usesReservedName || statement.traits&TraitChangesSchema != 0 && strings.Contains(strings.ToLower(r.binder.source.SQL), catalog.StoragePrefix)
}

func (s *Session) getExecutor() *engine.Executor {
	state := &s.postgres
	if state.executor == nil {
		state.connection.session = s
		state.executor = engine.NewExecutor(&state.connection)
		state.executor.Reports.Host = state.config.ReportHost
		if s.mode != ModeRead {
			state.executor.Subscribe(s.Changes)
		}
	}
	return state.executor
}

func (p *postgresState) forgetSchema() {
	if p.executor != nil {
		p.executor.ForgetSchema()
	}
	if p.storeSequence != nil {
		p.storeSequence.Close()
		p.storeSequence = nil
	}
}

func (p *postgresState) beginTransaction() {
	if p.executor != nil {
		p.executor.BeginTransaction()
	}
}

func (p *postgresState) checkDeferredKeys() error {
	if p.executor == nil {
		return nil
	}
	return p.executor.CheckDeferredKeys()
}

// FireDeferredTriggers must follow the last statement of a transaction that will commit. environment has an ordinal of its own.
func (s *Session) FireDeferredTriggers(environment Environment) error {
	if s.postgres.executor == nil || s.postgres.executor.FindFinalStatement() == nil {
		return nil
	}
	counters := s.Counters()
	defer s.SetCounters(counters)
	outcome, err := s.Run(s.postgres.executor.FindFinalStatement(), new(environment), &query.Recorder{})
	if outcome.Error != nil {
		return outcome.Error
	}
	return err
}

func (s *Session) getPostgresInputs() engine.Inputs {
	environment, config := s.host.getEnvironment(), &s.postgres.config
	inputs := engine.Inputs{
		UnixMicroseconds: 1000*environment.UnixMilliseconds + int64(environment.ExtraMicroseconds), Logged: environment.Rowids,
		ID: sequence.StatementID{Seed: environment.Seed, Ordinal: environment.Ordinal},
	}
	switch {
	case s.ReadOnly:
	case config.IsWriter:
		inputs.Sequences, inputs.Role = config.Sequences, engine.RoleWriter
	case s.IsShared:
		inputs.Role = engine.RolePreview
	default:
		inputs.Sequences = config.Sequences
	}
	return inputs
}

// runPostgres is runStatements for a PostgreSQL database.
func (r *scriptRun) runPostgres() (failure error) {
	s := r.session
	defer s.RecoverPanic(&failure)
	executor, inputs, connection := s.getExecutor(), s.getPostgresInputs(), &s.postgres.connection
	connection.run, connection.source = *r, r.binder.source
	connection.run.isLowered = true
	s.SetEnvironment(executor.GetEnvironment())
	defer func() {
		s.SetEnvironment(nil)
		r.hasSavepoint = connection.run.hasSavepoint
		connection.closeIdleQueries()
		*connection = postgresConnection{session: s}
	}()
	r.outcome, failure = executor.Run(connection.source, &inputs, r.results)
	if s.lastRunTraits&TraitChangesSchema != 0 {
		s.forgetSchema()
	}
	if delivery, found := errors.AsType[engine.DeliveryError](failure); found {
		r.deliveryError, failure = delivery.Cause, nil
	}
	return failure
}

// DescribeStatement compiles statement, in either dialect, without running it. It does not set the SchemaVersion.
func (s *Session) DescribeStatement(statement *query.Statement) (_ *query.Description, failure error) {
	if !statement.IsPostgres() {
		columns, _, err := s.Describe(statement.SQL)
		return &query.Description{Columns: columns}, err
	}
	defer s.RecoverPanic(&failure)
	s.host.setEnvironment(nil)
	inputs := s.getPostgresInputs()
	return s.getExecutor().Describe(statement, &inputs)
}

// NormalizeStatement returns the text of statement without its literals, by the rules of its dialect.
func NormalizeStatement(statement *query.Statement) []byte {
	if statement.IsPostgres() {
		return scan.AppendNormalized(nil, statement.SQL)
	}
	return syntax.AppendNormalized(nil, statement.SQL)
}

// ListPostgresDefinitions implements engine.Executor.ListDefinitions.
func (s *Session) ListPostgresDefinitions(statements []query.Statement) []string {
	return s.getExecutor().ListDefinitions(statements)
}

// AppendSequenceValues adds the values that the last Run of source has drawn from sequences to log. A repetition of the
// statement needs the result in Environment.Rowids.
func (s *Session) AppendSequenceValues(log rowid.Log, source *query.Statement) rowid.Log {
	if !source.IsPostgres() || s.postgres.executor == nil {
		return log
	}
	return append(log, s.postgres.executor.GetSequenceLog()...)
}

// LoadSequence passes the stored row of a sequence, if there is one, to the allocator.
func (s *Session) LoadSequence(storage uint32) error {
	connection := postgresConnection{session: s}
	if exists, err := connection.HasTable(catalog.SequenceTableName); !exists {
		return err
	}
	return connection.ForEachRow(engine.LoadSequenceSQL, []query.Value{query.NewInteger(int64(storage))}, func(row []query.Value) error {
		s.postgres.config.Sequences.AddCounter(engine.DecodeSequence(row))
		return nil
	})
}

// StoreSequences writes rows in the open transaction.
func (s *Session) StoreSequences(rows []sequence.Row) (err error) {
	state := &s.postgres
	if state.storeSequence == nil {
		if state.storeSequence, err = s.Prepare(engine.StoreSequenceSQL); err != nil {
			return err
		}
	}
	for index := 0; index < len(rows) && err == nil; index++ {
		values := engine.EncodeSequence(rows[index])
		if err = bindValues(state.storeSequence, values[:]); err == nil {
			err = state.storeSequence.Execute()
		}
	}
	return err
}

func bindValues(statement *sqlite.Statement, values []query.Value) (err error) {
	for index := 0; index < len(values) && err == nil; index++ {
		err = statement.Bind(index, &values[index])
	}
	return err
}

// LockValue implements engine.Connection.
func (c *postgresConnection) LockValue(name string, hash uint64) error {
	s := c.session
	key := s.Changes.GetTable(name).GetLockKey()&rowlock.TableMask | rowlock.Key(hash)&^rowlock.TableMask
	if s.ChangedRows.AddOther(rowlock.Request{Key: key, Mode: rowlock.ModeExclusive}); s.Locker == nil {
		return nil
	}
	if err := s.Locker.LockRows(LockRequest{Keys: []rowlock.Key{key}, Mode: rowlock.ModeExclusive}); err != nil {
		return engine.DeliveryError{Cause: err}
	}
	return nil
}
