package pgwire

import (
	"quorate/internal/protocol/pgwire/command"
	"quorate/internal/sql/sqlstate"
)

// checkSplitTrigger refuses every part of a CREATE TRIGGER that the client split at its semicolons, as
// psql does. The statements of the body would otherwise run, and END would commit.
func (c *connection) checkSplitTrigger(run *execution) error {
	const hint = `In psql, write \; for each semicolon inside a trigger.`
	if run.IsPartialTrigger {
		c.isInSplitTrigger = true
		return sqlstate.NewError(sqlstate.SyntaxError, "CREATE TRIGGER arrived without the END of its body").WithHint(hint)
	}
	if !c.isInSplitTrigger {
		return nil
	}
	c.isInSplitTrigger = run.HasRowCount && !run.ChangesSchema
	if !c.isInSplitTrigger && run.Kind != command.KindCommit {
		return nil
	}
	return sqlstate.NewError(sqlstate.SyntaxError,
		"the statement was not run: it follows an incomplete CREATE TRIGGER, whose body lasts until END or ROLLBACK").WithHint(hint)
}
