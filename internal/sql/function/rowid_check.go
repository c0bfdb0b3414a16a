package function

import (
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
	"quorate/internal/sql/syntax"
)

const rowidCheck = "SELECT CASE WHEN last_insert_rowid() = 0 THEN " + Prefix + "fit('" +
	"last_insert_rowid() is not known, because no earlier INSERT of this request or transaction has stored a rowid" +
	sqlstate.HintSeparator + "Use INSERT ... RETURNING.', '" + ErrorPrefix + string(sqlstate.ObjectNotInPrerequisiteState) + "') END"

// RequireInsertedRowid makes statement fail unless an earlier one has set last_insert_rowid(). It is for a request
// or transaction that starts with 0 in place of an unknown value. A statement that tests changes() is exempt,
// because that is how SQLite's applications avoid the call after an INSERT that stored nothing.
func RequireInsertedRowid(statement *query.Statement) {
	if testsChangeCount(statement.SQL) {
		return
	}
	if statement.Precondition == "" {
		statement.Precondition = rowidCheck
	} else {
		statement.Precondition = rowidCheck + ", (" + statement.Precondition + ")"
	}
}

// testsChangeCount reports whether sql calls changes() other than as a whole element of a list.
func testsChangeCount(sql string) bool {
	tokens := syntax.Tokenize(sql)
	for index := 1; index+2 < len(tokens); index++ {
		if !tokens[index].Is("changes") || tokens[index+1].Text != "(" {
			continue
		}
		startsElement := tokens[index-1].IsAny("SELECT", ",") || tokens[index-1].Text == "(" && index > 1 && tokens[index-2].Is("VALUES")
		if endsElement := index+3 == len(tokens) || tokens[index+3].IsAny(",", ")", "AS", "FROM", "WHERE"); !startsElement || !endsElement {
			return true
		}
	}
	return false
}
