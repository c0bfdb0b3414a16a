package function

import (
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

const rowidCheck = "SELECT CASE WHEN last_insert_rowid() = 0 THEN " + Prefix + "fit('" +
	"last_insert_rowid() is not known, because no earlier INSERT of this request or transaction has stored a rowid" +
	sqlstate.HintSeparator + "Use INSERT ... RETURNING.', '" + ErrorPrefix + string(sqlstate.ObjectNotInPrerequisiteState) + "') END"

// RequireInsertedRowid makes statement fail unless an earlier one has set last_insert_rowid(). It is for a request
// or transaction that starts with 0 in place of an unknown value.
func RequireInsertedRowid(statement *query.Statement) {
	if statement.Precondition == "" {
		statement.Precondition = rowidCheck
	} else {
		statement.Precondition = rowidCheck + ", (" + statement.Precondition + ")"
	}
}
