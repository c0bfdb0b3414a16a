package pgwire

import (
	"cmp"

	"quorate/internal/clientsession"
	"quorate/internal/protocol/pgwire/command"
	"quorate/internal/protocol/pgwire/wire"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

func (c *connection) executeSessionCommand(run *execution) (err error) {
	tag := run.Tag
	switch run.Kind {
	case command.KindCall:
		return c.executeCalls(run)
	case command.KindTriggerPart:
		return c.executeTriggerPart(run)
	case command.KindShowAll:
		return c.executeShowAll(run)
	case command.KindExecute:
		return c.executePrepared(run)
	case command.KindFetch:
		return c.executeFetch(run)
	case command.KindCopyFrom:
		return c.executeCopyFrom(run)
	case command.KindEmpty:
		if err := c.checkValidationQuery(); err != nil {
			return err
		}
		c.output.appendEncoded(wire.EmptyQueryResponse)
		return nil
	case command.KindSavepoint, command.KindRelease, command.KindRollbackTo:
		err = c.executeSavepointCommand(run)
	case command.KindBegin:
		err = c.beginBlock(run.Changes)
	case command.KindCommit, command.KindRollback:
		tag, err = c.endBlock(&run.Command)
	case command.KindSet:
		if err = c.changeSettings(run.Changes); err == nil {
			err = c.checkRoleChange(run.Changes)
		}
	case command.KindListen:
		err = c.executeListen(run.Name)
	case command.KindUnlisten:
		err = c.executeUnlisten(run.Name)
	case command.KindDiscardTemporary:
		err = c.discardTemporaryObjects()
	case command.KindPrepare:
		err = c.executePrepare(run)
	case command.KindDeallocate:
		err = c.deallocateStatements(run.Name)
	case command.KindDeclare:
		err = c.declareCursor(run)
	case command.KindClose:
		err = c.closeCursors(run.Name)
	case command.KindDiscardSequences:
		err = c.runQueueInteractively()
		c.session.DiscardSequenceValues()
	case command.KindDiscardAll:
		err = c.discardSession()
	}
	if err == nil {
		c.output.buffer = wire.AppendCommandComplete(c.output.buffer, tag, false, 0)
	}
	return err
}

func (c *connection) appendWarning(code sqlstate.Code, message string) {
	if c.settings.Current.ReportsSeverity("WARNING") {
		c.output.buffer = wire.AppendNotice(c.output.buffer, query.Notice{Severity: "WARNING", Code: string(code), Message: message})
	}
}

func (c *connection) changeSettings(changes []query.SettingChange) error {
	for _, change := range changes {
		if err := c.session.ChangeSetting(change); err != nil {
			return err
		}
	}
	return nil
}

func (c *connection) beginBlock(modes []query.SettingChange) error {
	if c.session.Status() == clientsession.StatusInBlock {
		c.appendWarning(sqlstate.ActiveTransaction, "there is already a transaction in progress")
	}
	c.session.BeginBlock()
	return c.changeSettings(modes)
}

// endBlock runs COMMIT or ROLLBACK. COMMIT of a failed block rolls back, which its tag shows.
func (c *connection) endBlock(end *command.Command) (tag string, err error) {
	status := c.session.Status()
	var modes []query.SettingChange
	switch {
	case end.Chains && status == clientsession.StatusIdle:
		return "", query.NewSQLError(sqlstate.NoActiveTransaction, "%s AND CHAIN can only be used in transaction blocks", end.Tag)
	case end.Chains:
		modes = c.session.ListModes()
	case status == clientsession.StatusIdle:
		c.appendWarning(sqlstate.NoActiveTransaction, "there is no transaction in progress")
	}
	if tag = "ROLLBACK"; end.Kind == command.KindCommit && status != clientsession.StatusFailed {
		if tag, err = "COMMIT", c.subscribeToChannels(); err == nil {
			err = c.commitTransaction()
		} else {
			c.session.RestoreStatus(clientsession.StatusIdle) // COMMIT ends the block even if it fails.
		}
		if err == nil {
			err = c.maintainTemporarySchema()
		}
	} else if err = c.runQueueBeforeRollback(); err == nil {
		c.endTransaction(false)
	}
	if err == nil && end.Chains {
		err = c.beginBlock(modes)
	}
	return tag, err
}

// deallocateStatements closes all named statements if name is empty.
func (c *connection) deallocateStatements(name string) error {
	if name != "" {
		_, err := c.statements.getStatement(name)
		c.replaceStatement(name, nil)
		return err
	}
	for candidate := range c.statements.byName {
		if candidate != "" {
			c.replaceStatement(candidate, nil)
		}
	}
	return nil
}

func (c *connection) discardSession() error {
	if err := c.session.Discard(); err != nil {
		return err
	}
	c.closePortalsAfter(0)
	return cmp.Or(c.deallocateStatements(""), c.discardPostgresState())
}
