package pgwire

import (
	"time"

	"quorate/internal/platform/codec"
	"quorate/internal/protocol/pgwire/command"
	"quorate/internal/protocol/pgwire/settings"
	"quorate/internal/protocol/pgwire/wire"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// idempotencyKeySetting is kept outside settings.Settings so that setting it does not allocate.
const idempotencyKeySetting = "quorate.idempotency_key"

var (
	errLateBlockingTimeout = sqlstate.NewError(sqlstate.ActiveTransaction,
		"%s must be set before the first statement of a transaction", settings.BlockingTimeout)
	errKeyOutsideTransaction = sqlstate.NewError(sqlstate.NoActiveTransaction,
		"%s has no effect, because its transaction ended without a statement", idempotencyKeySetting).
		WithHint("Set the key after BEGIN, or send it in one query or batch with the statements that it covers.")
	errSecondKey = sqlstate.NewError(sqlstate.ActiveTransaction, "%s cannot change after a write of its transaction", idempotencyKeySetting)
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
	case command.KindSavepoint, command.KindRelease, command.KindRollbackTo:
		return c.executeSavepointCommand(run)
	case command.KindEmpty:
		if err := c.checkValidationQuery(); err != nil {
			return err
		}
		c.output.appendEncoded(wire.EmptyQueryResponse)
		return nil
	case command.KindBegin:
		err = c.beginBlock(&run.Command)
	case command.KindCommit, command.KindRollback:
		tag, err = c.endBlock(run.Kind)
	case command.KindSet:
		if run.Name != "" {
			err = c.changeSetting(run.Name, run.Value, run.IsLocal)
		}
	case command.KindReset:
		err = c.resetSetting(run.Name, run.IsLocal)
	case command.KindDeallocate:
		err = c.deallocateStatements(run.Name)
	case command.KindCloseAll:
		c.closePortalsAfter(0)
	case command.KindDiscardAll:
		err = c.discardSession()
	}
	if err == nil {
		c.output.buffer = wire.AppendCommandComplete(c.output.buffer, tag, false, 0)
	}
	return err
}

func (c *connection) appendWarning(code sqlstate.Code, message string) {
	if !c.settings.Current.SuppressesWarnings {
		c.output.buffer = wire.AppendWarning(c.output.buffer, code, message)
	}
}

func (c *connection) beginBlock(begin *command.Command) error {
	if c.transaction.status == statusInBlock {
		c.appendWarning(sqlstate.ActiveTransaction, "there is already a transaction in progress")
	} else {
		c.transaction.beginTime = time.Now()
	}
	if c.transaction.status = statusInBlock; begin.Name == "" {
		return nil
	}
	return c.changeSetting(begin.Name, begin.Value, true)
}

// endBlock runs COMMIT or ROLLBACK. COMMIT of a failed block rolls back, which its tag shows.
func (c *connection) endBlock(kind command.Kind) (tag string, err error) {
	if c.transaction.status == statusIdle {
		c.appendWarning(sqlstate.NoActiveTransaction, "there is no transaction in progress")
	}
	if kind == command.KindCommit && c.transaction.status != statusFailed {
		return "COMMIT", c.commitTransaction()
	}
	if err = c.runQueueBeforeRollback(); err == nil {
		c.endTransaction(false)
	}
	return "ROLLBACK", err
}

// getSetting returns a string that is valid until the setting changes.
func (c *connection) getSetting(name string) (string, error) {
	if name == idempotencyKeySetting {
		return codec.AliasString(c.transaction.idempotencyKey), nil
	}
	return c.settings.GetValue(name)
}

// changeSetting retains neither string.
func (c *connection) changeSetting(name, value string, isLocal bool) error {
	if name == settings.BlockingTimeout && c.transaction.interactive != nil {
		return errLateBlockingTimeout
	}
	if name != idempotencyKeySetting {
		return c.settings.SetValue(name, value, isLocal)
	}
	if len(value) > query.MaxIdempotencyKeyBytes {
		return sqlstate.NewError(sqlstate.InvalidParameterValue, "idempotency key of %d bytes exceeds the limit of %d bytes",
			len(value), query.MaxIdempotencyKeyBytes)
	}
	if key := c.transaction.idempotencyKey; c.transaction.hasWrite && len(key) > 0 && string(key) != value {
		return errSecondKey
	}
	c.transaction.idempotencyKey, c.transaction.isKeyLocal = append(c.transaction.idempotencyKey[:0], value...), isLocal
	return nil
}

// resetSetting resets all settings if name is empty. A key that covers a write lasts until the transaction ends.
func (c *connection) resetSetting(name string, isLocal bool) error {
	if (name == "" || name == idempotencyKeySetting) && !c.transaction.hasWrite {
		c.transaction.idempotencyKey = c.transaction.idempotencyKey[:0]
	}
	if name == idempotencyKeySetting {
		return nil
	}
	return c.settings.ResetValue(name, isLocal)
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
	if c.transaction.status != statusIdle || c.transaction.hasStatements {
		return sqlstate.NewError(sqlstate.ActiveTransaction, "DISCARD ALL cannot run inside a transaction block")
	}
	if err := c.deallocateStatements(""); err != nil {
		return err
	}
	c.counters = sessionCounters{}
	return c.resetSetting("", false)
}
