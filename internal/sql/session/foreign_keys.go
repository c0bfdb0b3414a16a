package session

import (
	"fmt"

	"quorate/internal/sql/query"
	"quorate/internal/sql/sqlite"
	"quorate/internal/sql/syntax"
)

// foreignKeyState tracks the suspension of foreign keys in one transaction. A migration that
// rebuilds a table needs them off: otherwise DROP TABLE runs the ON DELETE actions. The transaction
// then commits only if it has added no violation.
type foreignKeyState struct {
	isDisabledByPragma bool
	wasSuspended       bool
	// initialViolationCount is positive only if a restored database had violations.
	initialViolationCount int64
}

const countViolationsSQL = "SELECT count(*) FROM pragma_foreign_key_check"

// adjustForeignKeys sets the enforcement of foreign keys for statement.
func (s *Session) adjustForeignKeys(statement *preparedStatement) (err error) {
	state := &s.transaction.foreignKeys
	if statement.traits&(traitDisablesForeignKeys|traitEnablesForeignKeys) != 0 {
		state.isDisabledByPragma = statement.traits&traitDisablesForeignKeys != 0
	}
	isSuspended := state.isDisabledByPragma
	if !isSuspended && statement.droppedTable != "" {
		if isSuspended, err = s.isReferenced(statement.droppedTable); err != nil {
			return err
		}
	}
	if isSuspended && !state.wasSuspended {
		if state.initialViolationCount, err = s.QueryInteger(countViolationsSQL); err != nil {
			return err
		}
		state.wasSuspended = true
	}
	s.Configure(sqlite.SettingForeignKeys, !isSuspended)
	return nil
}

// isReferenced reports whether another table has a foreign key to table.
func (s *Session) isReferenced(table string) (bool, error) {
	referenceCount, err := s.QueryInteger(fmt.Sprintf(`SELECT count(*)
		FROM sqlite_schema AS child, pragma_foreign_key_list(child.name) AS reference
		WHERE child.type = 'table' AND child.name <> %[1]s AND reference."table" = %[1]s COLLATE NOCASE`, syntax.QuoteString(table)))
	return referenceCount > 0, err
}

func (s *Session) checkSuspendedForeignKeys() error {
	state := &s.transaction.foreignKeys
	if !state.wasSuspended {
		return nil
	}
	violationCount, err := s.QueryInteger(countViolationsSQL)
	if err == nil && violationCount > state.initialViolationCount {
		return &query.Error{Class: query.ClassSQL, SQLiteCode: sqlite.CodeConstraintForeignKey, Message: "FOREIGN KEY constraint failed"}
	}
	return err
}
