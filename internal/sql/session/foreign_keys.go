package session

import (
	"fmt"

	"quorate/internal/query"
	"quorate/internal/sql/sqlite"
	"quorate/internal/sql/syntax"
)

// foreignKeyState tracks the suspension of foreign keys in one transaction. A migration that
// rebuilds a table needs them off: otherwise DROP TABLE runs the ON DELETE actions. The transaction
// then commits only if it has added no violation.
type foreignKeyState struct {
	isDisabledByPragma bool
	// initial is nil until foreign keys are suspended. Only a restored database starts with violations.
	initial *foreignKeyReport
}

// foreignKeyReport is the result of checking each table that has a foreign key.
type foreignKeyReport struct {
	tableNames          []string
	violationCounts     map[string]int64
	totalViolationCount int64
	// mismatches holds the error of each table that cannot be checked, because a parent key is not unique.
	mismatches map[string]error
}

const listChildTablesSQL = `SELECT name FROM sqlite_schema AS child
	WHERE type = 'table' AND sql LIKE '%REFERENCES%' AND EXISTS (SELECT 1 FROM pragma_foreign_key_list(child.name))`

func (s *Session) checkForeignKeys() (*foreignKeyReport, error) {
	report := &foreignKeyReport{violationCounts: map[string]int64{}, mismatches: map[string]error{}}
	err := s.ForEachRow(listChildTablesSQL, func(row []query.Value) error {
		report.tableNames = append(report.tableNames, string(row[0].Bytes()))
		return nil
	})
	if err != nil {
		return nil, err
	}
	for _, name := range report.tableNames {
		violationCount, err := s.QueryInteger("SELECT count(*) FROM pragma_foreign_key_check(" + syntax.QuoteString(name) + ")")
		switch {
		case err == nil:
			report.violationCounts[name] = violationCount
			report.totalViolationCount += violationCount
		case query.GetClass(err) == query.ClassSQL:
			report.mismatches[name] = err
		default:
			return nil, err
		}
	}
	return report, nil
}

// adjustForeignKeys sets the enforcement of foreign keys for statement.
func (s *Session) adjustForeignKeys(statement *preparedStatement) (err error) {
	state := &s.transaction.foreignKeys
	if statement.traits&(traitDisablesForeignKeys|traitEnablesForeignKeys) != 0 {
		state.isDisabledByPragma = statement.traits&traitDisablesForeignKeys != 0
	}
	isSuspended := state.isDisabledByPragma
	if !isSuspended && statement.droppedTable != "" {
		isSuspended, err = s.isReferenced(statement.droppedTable)
	}
	if err == nil && isSuspended && state.initial == nil {
		state.initial, err = s.checkForeignKeys()
	}
	if err != nil {
		return err
	}
	s.Configure(sqlite.SettingForeignKeys, !isSuspended)
	return nil
}

// HasUncheckedForeignKeys reports whether the last transaction suspended foreign keys while one had a mismatch.
func (s *Session) HasUncheckedForeignKeys() bool {
	initial := s.transaction.foreignKeys.initial
	return initial != nil && len(initial.mismatches) > 0
}

// isReferenced reports whether another table has a foreign key to table.
func (s *Session) isReferenced(table string) (bool, error) {
	referenceCount, err := s.QueryInteger(fmt.Sprintf(`SELECT count(*)
		FROM sqlite_schema AS child, pragma_foreign_key_list(child.name) AS reference
		WHERE child.type = 'table' AND child.name <> %[1]s AND reference."table" = %[1]s COLLATE NOCASE`, syntax.QuoteString(table)))
	return referenceCount > 0, err
}

// checkSuspendedForeignKeys compares totals, because the transaction may have renamed tables.
func (s *Session) checkSuspendedForeignKeys() error {
	initial := s.transaction.foreignKeys.initial
	if initial == nil {
		return nil
	}
	final, err := s.checkForeignKeys()
	if err != nil {
		return err
	}
	for _, name := range final.tableNames {
		if len(final.mismatches) > len(initial.mismatches) && final.mismatches[name] != nil && initial.mismatches[name] == nil {
			return final.mismatches[name]
		}
		if final.totalViolationCount > initial.totalViolationCount && final.violationCounts[name] > initial.violationCounts[name] {
			return &query.Error{Class: query.ClassSQL, SQLiteCode: sqlite.CodeConstraintForeignKey, Message: fmt.Sprintf(
				"FOREIGN KEY constraint failed: rows of %s would have no parent; put a table rebuild inside BEGIN ... COMMIT", name)}
		}
	}
	return nil
}
