package writer

import (
	"strings"

	"quorate/internal/sql/syntax"
	"quorate/internal/sql/types"
)

// formIndexStatementPrefix starts the statement with which a node creates a form index.
const formIndexStatementPrefix = "CREATE INDEX IF NOT EXISTS `" + types.FormIndexPrefix

// keepsDefinitions reports whether c can change the schema only in ways that no client has asked for: by a
// form index, or by the sequence table that the first retirement of a key creates.
func (c *Command) keepsDefinitions() bool {
	for index := range c.Request.Statements {
		if c.Request.Statements[index].IsPostgres() { // No translation names the tables that it can change.
			continue
		}
		for part := range syntax.SQLite.SummarizeAll(c.Request.Statements[index].SQL) {
			if !part.Keyword.IsAny("SELECT", "WITH", "INSERT", "REPLACE", "UPDATE", "DELETE", "SAVEPOINT", "RELEASE", "ROLLBACK") &&
				!strings.HasPrefix(part.Text, formIndexStatementPrefix) {
				return false
			}
		}
	}
	return true
}

// changeSchemaVersion follows a schema change by command.
func (e *executor) changeSchemaVersion(command *Command) {
	if command.keepsDefinitions() {
		e.state.RecordCompatibleChange()
	} else {
		e.state.ChangeSchemaVersion()
	}
}

// RecordSchemaChange is ChangeSchemaVersion for a change that command has made.
func (h *Head) RecordSchemaChange(command *Command) error {
	e := h.executor
	e.closeSession()
	e.changeSchemaVersion(command)
	return wrapStoreError(e.state.Write(e.pages))
}

// checkSchemaVersion lets a transaction commit after a compatible change. A request is planned again instead,
// so that it uses a new form index.
func (e *executor) checkSchemaVersion(command *Command) error {
	if len(command.Observations) > 0 {
		return e.state.CheckCompatibleVersion(command.Request.SchemaVersion)
	}
	return e.state.CheckSchemaVersion(command.Request.SchemaVersion)
}
