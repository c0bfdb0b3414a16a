package session

// statementSavepoint undoes a failed call of Session.Run. SQLite keeps the earlier changes of a statement
// after OR FAIL and after an error for which it has opened no statement journal. The savepoint is always the
// innermost one, so a client may use the same name.
const statementSavepoint = "quorate_statement"

// savepointCommand holds the arguments of sqlite.ActionSavepoint. operation is BEGIN, RELEASE or ROLLBACK.
type savepointCommand struct{ operation, name string }

// recordSavepointCommand follows the success of a client's command.
func (s *Session) recordSavepointCommand(command savepointCommand) {
	s.transaction.rebuilds.applySavepointCommand(command)
	switch command.operation {
	case "BEGIN":
		s.Changes.SetSavepoint(command.name)
	case "RELEASE":
		s.Changes.ReleaseSavepoint(command.name)
	default:
		s.Changes.RollBackTo(command.name)
	}
}

// adjustSavepoint precedes statement. A client's own savepoint command keeps the changes so far.
func (r *scriptRun) adjustSavepoint(statement *preparedStatement) error {
	if statement.traits&traitSavepoint != 0 {
		if err := r.endSavepoint(false); err != nil || statement.traits&traitRollsBackToSavepoint == 0 {
			return err
		}
		return r.session.prepareRollbackToSavepoint()
	}
	if !r.undoesFailure || r.hasSavepoint || statement.traits&(TraitWrites|TraitChangesSchema) == 0 {
		return nil
	}
	err := r.session.executeKeepingCounters("SAVEPOINT " + statementSavepoint)
	if r.hasSavepoint = err == nil; r.hasSavepoint {
		r.session.Changes.SetSavepoint(statementSavepoint)
	}
	return err
}

// endSavepoint releases the savepoint, if there is one. No statement may be in use.
func (r *scriptRun) endSavepoint(hasFailed bool) error {
	s := r.session
	if !r.hasSavepoint || s.WasInterrupted() || !s.InTransaction() {
		return nil
	}
	r.hasSavepoint = false
	defer s.Changes.ReleaseSavepoint(statementSavepoint)
	if hasFailed {
		s.Changes.RollBackTo(statementSavepoint)
		if err := s.prepareRollbackToSavepoint(); err != nil {
			return err
		}
		if err := s.executeKeepingCounters("ROLLBACK TO " + statementSavepoint); err != nil {
			return err
		}
		if err := s.discardUndoneState(); err != nil {
			return err
		}
	}
	return s.executeKeepingCounters("RELEASE " + statementSavepoint)
}

// executeKeepingCounters hides the writes with which virtual tables flush their buffers during sql.
func (s *Session) executeKeepingCounters(sql string) error {
	counters := s.Counters()
	s.host.isTrusted = true
	err := s.Execute(sql)
	s.host.isTrusted = false
	s.SetCounters(counters)
	return err
}

// prepareRollbackToSavepoint precedes ROLLBACK TO. SQLite does not report it to a virtual table that was created
// after the last savepoint. That table would later flush its buffers to the restored shadow tables of the same name.
func (s *Session) prepareRollbackToSavepoint() error {
	if s.transaction.traits&TraitChangesSchema == 0 || s.keepsLegacyBehavior() {
		return nil
	}
	return s.executeKeepingCounters(flushVirtualTablesSQL)
}

// discardUndoneState follows ROLLBACK TO. SQLite does not reload the schema by itself once EditSchema has
// reset it, and FTS5 keeps a changed setting until it is reconnected.
func (s *Session) discardUndoneState() error {
	s.retired.isLoaded = false
	if s.transaction.traits&(TraitChangesSchema|TraitConfiguresVirtualTable) == 0 || s.keepsLegacyBehavior() {
		return nil
	}
	s.forgetSchema()
	return s.executeKeepingCounters(flushVirtualTablesSQL + "; " + reloadSchemaSQL)
}
