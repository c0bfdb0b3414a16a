package session

// blockSavepoint undoes a block of PL/pgSQL. It is always inside statementSavepoint and those of the client.
const blockSavepoint = "quorate_block"

// SetSavepoint implements engine.SavepointConnection.
func (c *postgresConnection) SetSavepoint() error {
	s := c.session
	c.run.binder.source = c.source
	if err := c.run.checkPermitted(&preparedStatement{findings: findings{traits: traitSavepoint}}); err != nil {
		return err
	}
	if err := s.executeKeepingCounters("SAVEPOINT " + blockSavepoint); err != nil {
		return err
	}
	s.Changes.SetSavepoint(blockSavepoint)
	return nil
}

// EndSavepoint implements engine.SavepointConnection.
func (c *postgresConnection) EndSavepoint(rollsBack bool) (err error) {
	s := c.session
	if s.WasInterrupted() || !s.InTransaction() { // The whole statement fails.
		return nil
	}
	defer s.Changes.ReleaseSavepoint(blockSavepoint)
	if rollsBack {
		s.Changes.RollBackTo(blockSavepoint)
		if err = s.prepareRollbackToSavepoint(); err == nil {
			err = s.executeKeepingCounters("ROLLBACK TO " + blockSavepoint)
		}
		if err == nil {
			err = s.discardUndoneState()
		}
	}
	if err == nil {
		err = s.executeKeepingCounters("RELEASE " + blockSavepoint)
	}
	if err != nil && !s.WasInterrupted() {
		s.MarkBroken(err) // The changes of the block must not commit.
	}
	return err
}
