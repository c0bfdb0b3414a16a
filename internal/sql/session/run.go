package session

import (
	"errors"

	"quorate/internal/query"
	"quorate/internal/sql/sqlite"
)

var (
	errReadOnly = &query.Error{
		Class: query.ClassSQL, SQLiteCode: sqlite.CodeReadOnly, Message: "attempt to write a readonly database",
	}
	errUnbalancedControl = query.NewError(query.ClassInvalid,
		"BEGIN and COMMIT must be paired inside one SQL string: use an atomic request or an interactive transaction")
)

// Run runs the statements in source.SQL and passes the rows of the last one to results. It does not
// call results.EndStatement. A nil environment stands for the present time and a random seed.
// The error is a local failure or comes from results.
func (s *Session) Run(source *query.Statement, environment *Environment, results query.ResultWriter) (query.Outcome, error) {
	s.host.setEnvironment(environment)
	s.host.appliesSettings, s.host.refusal = !s.IsShared && !s.ReadOnly, nil
	s.host.checkPageUse = s.checkPageUse
	defer func() { s.host.checkPageUse = nil }()
	s.ResetRandomness()
	s.lastRunTraits = 0
	s.ApplyCounters(source)
	run := scriptRun{session: s, script: s.NewScript(source.SQL), binder: binder{source: source}, results: results, reportsCounters: source.HasCounters}
	run.undoesFailure = environment != nil && environment.UndoesFailures && environment.Ordinal >= environment.FirstFailureOrdinal
	runStatements := run.runStatements
	if source.IsPostgres() {
		runStatements = run.runPostgres
	} else if source.Load.Action != query.LoadNone {
		runStatements = run.runLoad
	}
	err := s.explainError(runStatements())
	if source.Load.Action == query.LoadInsert && s.transaction.traits&TraitChangesSchema != 0 { // It may have exchanged root pages.
		s.lastRunTraits |= TraitChangesSchema
		s.forgetSchema()
	}
	if savepointError := run.endSavepoint(err != nil); savepointError != nil {
		s.MarkBroken(savepointError) // The changes of the statement must not commit.
		err = savepointError
	}
	run.script.Close()
	if err == nil {
		return run.outcome, run.deliveryError
	}
	if statementError, found := errors.AsType[*query.Error](err); found {
		return query.Outcome{Error: statementError, Effects: run.outcome.Effects}, nil
	}
	return query.Outcome{}, err
}

// scriptRun is the state of one call of Run.
type scriptRun struct {
	session       *Session
	script        sqlite.Script
	binder        binder
	results       query.ResultWriter
	isInsideBegin bool
	// isLowered marks the steps of a statement of a PostgreSQL database.
	isLowered bool
	// isApplication marks the statements of Session.ApplyChanges, which together stand for one.
	isApplication bool
	// lockingBinder is binder before it has bound a statement for which Session.collectsLocks is true.
	lockingBinder binder
	// reportsCounters gives outcome the final counters even if the last statement is a query.
	reportsCounters bool
	outcome         query.Outcome
	deliveryError   error
	// undoesFailure asks for statementSavepoint, and hasSavepoint says that it is open.
	undoesFailure, hasSavepoint bool
}

func (r *scriptRun) runStatements() (failure error) {
	s := r.session
	defer s.RecoverPanic(&failure)
	if precondition := r.binder.source.Precondition; precondition != "" {
		if err := s.checkPrecondition(precondition); err != nil {
			return err
		}
	}
	for offset := 0; ; {
		statement, err := s.prepare(&r.script, r.binder.source, offset)
		if err != nil && r.binder.source.EnforcesTypes {
			statement, err = s.prepareTranslatable(r.binder.source.SQL[offset:], err)
		}
		if statement == nil {
			return err
		}
		sql := r.binder.source.SQL[offset:][:statement.textLength]
		if statement.traits&TraitChangesSchema != 0 {
			s.transaction.rebuilds.recordDeclaredTyping(sql)
		}
		if r.binder.source.EnforcesTypes {
			err = r.runWithTypes(statement, sql)
		} else {
			err = r.runStatement(statement, sql)
		}
		statement.release()
		if s.transaction.traits&TraitStateful != 0 && statement.traits&(TraitStateful|traitSavepoint|traitEnablesForeignKeys) != 0 {
			s.forgetSchema()
		}
		if err == nil && statement.traits&traitSavepoint != 0 {
			s.recordSavepointCommand(statement.savepoint)
		}
		if err == nil && statement.traits&traitRollsBackToSavepoint != 0 {
			err = s.discardUndoneState()
		}
		if err != nil || r.deliveryError != nil || statement.isLast {
			return err
		}
		offset += statement.textLength
	}
}

// ApplyCounters implements query.Statement.HasCounters. Run calls it.
func (s *Session) ApplyCounters(source *query.Statement) {
	if source.HasCounters {
		counters := s.Counters()
		counters.LastInsertID, counters.Changes = source.Counters.LastInsertID, source.Counters.ChangeCount
		counters.HasLastInsertID, counters.HasChanges = true, true
		s.SetCounters(counters)
	}
}

func (r *scriptRun) runStatement(statement *preparedStatement, sql string) error {
	s := r.session
	if err := r.checkPermitted(statement); err != nil {
		return err
	}
	if err := r.lockSelectedRows(statement, sql); err != nil || r.deliveryError != nil {
		return err
	}
	if !r.isApplication {
		s.Moves.StartStatement()
	}
	s.lastRunTraits |= statement.traits
	s.transaction.traits |= statement.traits
	s.transaction.unusedPragma = statement.scopedPragma
	if statement.readsRootPages && statement.traits&TraitChangesSchema == 0 && s.transaction.traits&TraitChangesSchema != 0 {
		s.transaction.hasReadNewRootPages = true
	}
	if err := r.adjustSavepoint(statement); err != nil {
		return err
	}
	if s.transaction.traits&TraitStateful != 0 && !r.isApplication { // An application runs without foreign keys.
		defer s.restoreForeignKeys()
		if err := s.adjustForeignKeys(statement); err != nil {
			return err
		}
	}
	if statement.action != nil {
		if err := statement.action(); err != nil {
			return err
		}
	}
	if s.recordsChangedRows && statement.traits&(TraitWrites|TraitChangesSchema) == TraitWrites {
		if err := s.loadShadowTables(); err != nil {
			return err
		}
	}
	if err := s.startRangeCheck(statement, sql); err != nil {
		return err
	}
	highestKeys, err := s.prepareKeys(statement, sql)
	if err != nil {
		return err
	}
	if err := r.binder.bind(statement); err != nil {
		return err
	}
	if err := r.executeAndRecordRename(statement, sql); err != nil || statement.traits&(TraitWrites|traitCommit) == 0 {
		return err
	}
	if r.deliveryError == nil {
		if err := s.retireKeys(statement, highestKeys); err != nil {
			return err
		}
	}
	counters := s.Counters()
	if statement.isLast || r.reportsCounters {
		r.outcome = query.Outcome{RowsAffected: counters.Changes, LastInsertID: counters.LastInsertID}
	}
	return nil
}

func (r *scriptRun) checkPermitted(statement *preparedStatement) error {
	s, traits := r.session, statement.traits
	if traits&(traitBegin|traitCommit) != 0 {
		if r.isInsideBegin == (traits&traitBegin != 0) {
			return errUnbalancedControl
		}
		r.isInsideBegin = !r.isInsideBegin
	}
	switch {
	case !r.isLowered && r.usesReservedName(statement):
		return errReservedObject
	case statement.usesStagedTable:
		return errStagedTable
	case r.binder.source.DeniesSchemaChange && traits&traitsBeyondRows != 0:
		return ErrSchemaChangeDenied
	case r.isInsideBegin && statement.isLast:
		return errUnbalancedControl
	case s.ReadOnly && traits&(TraitWrites|TraitStateful) != 0:
		return errReadOnly
	case s.mode == ModeRead && traits&traitSavepoint != 0: // It would leave a transaction open.
		return errReadOnly
	case s.IsShared && traits&(TraitStateful|traitSavepoint) != 0:
		return ErrNeedsIsolation
	case s.isJournalOff && traits&traitSavepoint != 0:
		return ErrNeedsJournal
	}
	return nil
}

// executeStatement also collects the findings of the statements that virtual tables compile meanwhile.
func (r *scriptRun) executeStatement(statement *preparedStatement) error {
	s := r.session
	s.host.findings = statement.findings
	err := r.deliverRows(statement)
	s.transaction.hasReadNewRootPages = s.transaction.hasReadNewRootPages || s.host.findings.readsPageCounts
	// FTS5 keeps a changed setting in memory even after a rollback.
	if len(s.host.findings.settingsTables) > len(statement.settingsTables) {
		s.transaction.traits |= TraitStateful | TraitConfiguresVirtualTable
		if s.IsShared && !s.IsBroken() {
			return ErrNeedsIsolation
		}
	}
	return err
}

func (r *scriptRun) deliverRows(statement *preparedStatement) error {
	if r.session.collectsLocks(statement) {
		return r.deliverLockedRows(statement)
	}
	row, err := statement.Step()
	if err == nil { // The first step makes all changes.
		err = r.session.finishRangeCheck(statement)
	}
	if statement.isLast && len(statement.columns) > 0 && err == nil {
		r.deliveryError = r.lockReturnedRows(statement)
		if r.deliveryError == nil {
			r.deliveryError = r.results.BeginRows(statement.columns)
		}
	}
	for row != nil && r.deliveryError == nil {
		if statement.isLast {
			if statement.typedPlan != nil {
				statement.typedPlan.ConvertRow(row)
			}
			if r.deliveryError = r.results.WriteRow(row); r.deliveryError != nil {
				break
			}
		}
		row, err = statement.Step()
	}
	return err
}
