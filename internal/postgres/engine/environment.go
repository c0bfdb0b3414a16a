package engine

import "quorate/internal/query"

// RunWithEnvironment calls run, whose SQL may call the built-in functions as that of statement does.
func (e *Executor) RunWithEnvironment(statement *query.Statement, inputs *Inputs, run func() error) error {
	defer e.endStatement()
	defer e.Violations.endStatement()
	if err := e.startStatement(statement, inputs); err != nil {
		return err
	}
	return run()
}
