package session

import (
	"slices"
	"strconv"
	"strings"

	"quorate/internal/platform/codec"
	"quorate/internal/query"
	"quorate/internal/sql/rowchange"
	"quorate/internal/sql/sqlite"
	"quorate/internal/sql/syntax"
	"quorate/internal/sql/translate"
)

// appliedStatementPrefix keeps the statements of ApplyChanges, which have no triggers, apart from the clients' in the cache.
const appliedStatementPrefix = "\x00"

// rowApplication is the state of Session.ApplyChanges.
type rowApplication struct {
	change rowchange.LoggedChange
	// layout is nil unless a change is being applied.
	layout *rowchange.Layout
	// generatedRowid is what the next call of Config.ChooseRowid receives as the logged value, or 0.
	generatedRowid int64
	// isPostgres also means that no client sees a generated rowid, so it is enough that the logged one is free.
	isPostgres bool
	// isCommitted marks the changes of other transactions, whose rowids need no reservation.
	isCommitted bool
	// countsViolations marks a call of ApplyViolatingChanges.
	countsViolations bool
	// matchCount counts the changes of the running statement that equal change in their table and their old row.
	matchCount int
	sql        []byte
	source     query.Statement
}

// RecordChange implements rowchange.Consumer.
func (a *rowApplication) RecordChange(change *rowchange.Change) {
	switch {
	case a.layout == nil || change.Table.Name != a.change.Table:
	case change.HasSide(rowchange.Old) && change.HashOldRow(a.layout) != a.change.OldRowHash:
	case a.change.HasGeneratedRowid && change.NewRowid != a.change.NewValues[slices.Index(a.change.Columns, a.layout.RowidColumn)].Integer():
	default:
		a.matchCount++
	}
}

// StartChangeLog makes the session log the changes of the next statements, up to about maxBytes. With 0 it logs none.
// It needs Config.RecordsChangedRows.
func (s *Session) StartChangeLog(maxBytes int) {
	if s.changeLog == nil {
		s.changeLog = rowchange.NewLog(s.Changes)
	}
	s.changeLog.Start(maxBytes)
}

// isLoggingChanges reports whether the session runs a statement of a transaction at read committed.
func (s *Session) isLoggingChanges() bool {
	return s.mode == ModeSpeculative && s.changeLog != nil && s.changeLog.IsRecording()
}

// LoadDefinitions precedes the tracked run of source, so that its reads include only its own. An error recurs in that run.
func (s *Session) LoadDefinitions(source *query.Statement) {
	if source.IsPostgres() && !s.getExecutor().HasCatalog() {
		_, _ = s.DescribeStatement(source)
	}
}

// ChangeLog is nil before StartChangeLog.
func (s *Session) ChangeLog() *rowchange.Log { return s.changeLog }

func (a *rowApplication) newConflict(reason string) *query.Error {
	subject := "table " + strconv.Quote(a.change.Table)
	if a.isPostgres { // The clients of a PostgreSQL database do not know that name.
		subject = "a table"
	}
	return query.NewError(query.ClassConflict, "could not serialize access: the changes to %s cannot be applied, because %s", subject, reason)
}

// ApplyChanges repeats the changes that source has made in another session, which encoded holds as a rowchange.Log.
// No trigger or foreign key acts, because the log has their changes too. It fails with query.ClassConflict unless each row
// is as source found it. After any error the transaction must be rolled back.
func (s *Session) ApplyChanges(source *query.Statement, environment *Environment, encoded []byte) (failure error) {
	if len(encoded) == 0 {
		return nil
	}
	defer s.RecoverPanic(&failure)
	s.host.setEnvironment(environment)
	s.lastRunTraits, s.application.isPostgres = 0, source.IsPostgres()
	applyAll := func() error {
		_, err := s.applyAllChanges(source, encoded)
		return err
	}
	if !source.IsPostgres() {
		return applyAll()
	}
	executor, inputs := s.getExecutor(), s.getPostgresInputs() // Indexes and constraints can call its functions.
	s.SetEnvironment(executor.GetEnvironment())
	defer s.SetEnvironment(nil)
	return executor.RunWithEnvironment(source, &inputs, func() error {
		if s.application.countsViolations {
			executor.RecordViolations()
		}
		return applyAll()
	})
}

func (s *Session) applyAllChanges(source *query.Statement, encoded []byte) (changeCount int64, _ error) {
	s.application.change.Table = ""
	s.Changes.Subscribe(&s.application)
	s.Moves.StartStatement()
	runWithFlags := s.RunWithoutActions
	if s.application.countsViolations {
		runWithFlags = s.RunCountingViolations
	}
	err := runWithFlags(func() (err error) {
		for reader := codec.NewReader(encoded); reader.Len() > 0 && err == nil; changeCount++ {
			if s.application.change.Read(&reader); reader.Err() != nil {
				return query.NewError(query.ClassInvalid, "decode the changed rows of a transaction: %v", reader.Err())
			}
			err = s.applyChange(source)
		}
		return err
	})
	return changeCount, err
}

// ApplyCommittedChanges is ApplyChanges for the changes of another transaction in the database of source.
func (s *Session) ApplyCommittedChanges(source *query.Statement, environment *Environment, encoded []byte) error {
	s.application.isCommitted = true
	defer func() { s.application.isCommitted = false }()
	return s.ApplyChanges(source, environment, encoded)
}

// ApplyViolatingChanges is ApplyChanges for a statement that has added or resolved violations of deferred foreign keys,
// which the session then counts. No foreign key may have changed a row in that statement.
func (s *Session) ApplyViolatingChanges(source *query.Statement, environment *Environment, encoded []byte) error {
	s.application.countsViolations = true
	defer func() { s.application.countsViolations = false }()
	return s.ApplyChanges(source, environment, encoded)
}

func (s *Session) applyChange(source *query.Statement) error {
	a := &s.application
	a.change.HasGeneratedRowid = a.change.HasGeneratedRowid && !a.isCommitted
	layout, err := s.Changes.GetLayout(s.Changes.GetTable(a.change.Table))
	if err != nil && s.WasInterrupted() {
		return err
	}
	if err != nil || layout.Hash != a.change.LayoutHash {
		return a.newConflict("its definition has changed")
	}
	a.sql = append(a.sql[:0], appliedStatementPrefix...)
	if !source.IsPostgres() && strings.Contains(getMarkers(source.SQL), translate.RetiresKeysMarker) {
		a.sql = append(a.sql, translate.RetiresKeysMarker...)
	}
	if a.countsViolations { // The cache must keep its program apart.
		a.sql = append(a.sql, ' ')
	}
	a.buildStatement(layout)
	statement, err := s.prepareApplication(codec.AliasString(a.sql))
	if err == nil {
		statement.keyUse.isAnalyzed = statement.keyUse.isAnalyzed || source.IsPostgres() // No key of its tables is retired.
		run := scriptRun{session: s, binder: binder{source: &a.source}, isLowered: true, isApplication: true}
		a.layout, a.matchCount = layout, 0
		err = run.runStatement(statement, a.source.SQL)
		a.layout, a.generatedRowid = nil, 0
		statement.release()
	}
	switch {
	case err != nil && query.GetClass(err) == query.ClassSQL && !s.WasInterrupted():
		return a.newConflict("of a concurrent write: " + err.Error())
	case err == nil && a.matchCount != 1:
		return a.newConflict("a concurrent write has changed one of the rows")
	}
	return err
}

// prepareApplication does not retain key, which is appliedStatementPrefix and the text of the statement.
func (s *Session) prepareApplication(key string) (*preparedStatement, error) {
	statement, shouldCache := s.cache.find(key)
	if statement != nil {
		return statement, nil
	}
	statement, err := s.compileUncached(strings.Clone(key[len(appliedStatementPrefix):]))
	if err == nil && (shouldCache || s.cachesFirstUse(key)) {
		s.cache.add(key, statement, s.getMaxCacheCost())
	}
	return statement, err
}

func (a *rowApplication) appendName(prefix, name, suffix string) {
	if a.sql = append(a.sql, prefix...); strings.Contains(name, "`") {
		a.sql = append(a.sql, syntax.QuoteWithBackticks(name)...)
	} else {
		a.sql = append(append(append(a.sql, '`'), name...), '`')
	}
	a.sql = append(a.sql, suffix...)
}

func (a *rowApplication) appendColumns(layout *rowchange.Layout, columns []int, first, separator, suffix string) {
	for _, column := range columns {
		a.appendName(first, layout.Columns[column].Name, suffix)
		first = separator
	}
}

// buildStatement appends the statement for a.change to a.sql, and sets a.source.
func (a *rowApplication) buildStatement(layout *rowchange.Layout) {
	change := &a.change
	a.source.Parameters = append(append(a.source.Parameters[:0], change.NewValues...), change.OldKey...)
	switch change.Operation {
	case sqlite.ActionInsert:
		a.appendName("INSERT OR ABORT INTO ", change.Table, "")
		a.appendColumns(layout, change.Columns, "(", ",", "")
		a.sql = append(a.sql, ") VALUES (?"...)
		for range change.Columns[1:] {
			a.sql = append(a.sql, ",?"...)
		}
		a.sql = append(a.sql, ')')
	case sqlite.ActionUpdate:
		a.appendName("UPDATE OR ABORT ", change.Table, "")
		a.appendColumns(layout, change.Columns, " SET ", ",", "=?")
		a.appendColumns(layout, layout.RowKey, " WHERE ", " AND ", "=?")
	default:
		a.appendName("DELETE FROM ", change.Table, "")
		a.appendColumns(layout, layout.RowKey, " WHERE ", " AND ", "=?")
	}
	if change.HasGeneratedRowid { // The allocator must see that the reserved rowid is used.
		rowid := &a.source.Parameters[slices.Index(change.Columns, layout.RowidColumn)]
		a.generatedRowid, *rowid = rowid.Integer(), query.Value{}
	}
	a.source.SQL = codec.AliasString(a.sql[len(appliedStatementPrefix):])
}

// takeLoggedRowid returns the rowid that an earlier run has generated for the next row of table, or 0.
func (s *Session) takeLoggedRowid(table string) (rowid int64) {
	if s.application.layout == nil {
		return s.host.loggedRowids.ReadRowid(table)
	}
	rowid, s.application.generatedRowid = s.application.generatedRowid, 0
	return rowid
}
