package engine

import "quorate/internal/query"

// RunWithEnvironment calls run, whose SQL may call the built-in functions as that of statement does.
func (e *Executor) RunWithEnvironment(statement *query.Statement, inputs *Inputs, run func() error) error {
	defer e.endStatement()
	defer e.Violations.endStatement()
	if err := e.startStatement(statement, inputs); err != nil {
		return err
	}
	e.Violations.watchesNotifications = inputs.Role == RoleWriter
	if err := run(); err != nil {
		return err
	}
	if err := e.checkChangedRows(true); err != nil || !e.Violations.hasPendingNotifications {
		return err
	}
	return e.movePendingNotifications()
}
