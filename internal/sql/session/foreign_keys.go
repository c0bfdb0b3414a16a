package session

import (
	"fmt"
	"maps"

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
	// beforeIndexDrop has the mismatches before the first DROP INDEX, if that preceded the suspension.
	beforeIndexDrop *foreignKeyReport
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

func (s *Session) countViolations(table string) (int64, error) {
	return s.QueryInteger("SELECT count(*) FROM pragma_foreign_key_check(" + syntax.QuoteString(table) + ")")
}

// findMismatch fails like countViolations, but reads no row.
func (s *Session) findMismatch(table string) (int64, error) {
	_, err := s.describeColumns("PRAGMA foreign_key_check(" + syntax.QuoteString(table) + ")")
	return 0, err
}

func (s *Session) checkForeignKeys(checkTable func(name string) (violationCount int64, err error)) (*foreignKeyReport, error) {
	report := &foreignKeyReport{violationCounts: map[string]int64{}, mismatches: map[string]error{}}
	err := s.ForEachRow(listChildTablesSQL, func(row []query.Value) error {
		report.tableNames = append(report.tableNames, string(row[0].Bytes()))
		return nil
	})
	if err != nil {
		return nil, err
	}
	for _, name := range report.tableNames {
		violationCount, err := checkTable(name)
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
	} else if !isSuspended && statement.droppedVirtualTable != "" && !s.keepsLegacyBehavior() {
		isSuspended, err = s.hasReferencedShadowTable(statement.droppedVirtualTable)
	}
	switch {
	case err != nil:
	case isSuspended && state.initial == nil:
		state.initial, err = s.computeInitialReport()
	case isSuspended || s.keepsLegacyBehavior():
	case statement.droppedTable != "": // The actions would fire the table's triggers. No violation can remain.
		isSuspended, err = s.hasDeleteActionOnItself(statement.droppedTable)
	case statement.traits&traitDropsIndex != 0 && state.initial == nil && state.beforeIndexDrop == nil:
		state.beforeIndexDrop, err = s.checkForeignKeys(s.findMismatch)
	}
	if err != nil {
		return err
	}
	s.Configure(sqlite.SettingForeignKeys, !isSuspended)
	return nil
}

// restoreForeignKeys ends the suspension for one DROP TABLE, before the next statement is compiled.
func (s *Session) restoreForeignKeys() {
	s.Configure(sqlite.SettingForeignKeys, !s.transaction.foreignKeys.isDisabledByPragma)
}

// computeInitialReport returns the violations and mismatches that certainly precede the transaction.
func (s *Session) computeInitialReport() (*foreignKeyReport, error) {
	checkTable := s.countViolations
	if s.HasDeferredViolations() && !s.keepsLegacyBehavior() { // They cannot be distinguished from older ones.
		checkTable = s.findMismatch
	}
	report, err := s.checkForeignKeys(checkTable)
	if earlier := s.transaction.foreignKeys.beforeIndexDrop; err == nil && earlier != nil {
		maps.DeleteFunc(report.mismatches, func(name string, _ error) bool { return earlier.mismatches[name] == nil })
	}
	return report, err
}

func (s *Session) hasDeleteActionOnItself(table string) (bool, error) {
	actionCount, err := s.QueryInteger(fmt.Sprintf(
		`SELECT count(*) FROM pragma_foreign_key_list(%[1]s) WHERE "table" = %[1]s COLLATE NOCASE AND on_delete <> 'NO ACTION'`, syntax.QuoteString(table)))
	return actionCount > 0, err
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

// hasReferencedShadowTable reports whether a table has a foreign key to a shadow table of virtualTable.
func (s *Session) hasReferencedShadowTable(virtualTable string) (isReferenced bool, err error) {
	err = s.loadShadowTables()
	for name, shadow := range s.shadowTables {
		if shadow.virtualTable == virtualTable && !isReferenced && err == nil {
			isReferenced, err = s.isReferenced(name)
		}
	}
	return isReferenced, err
}

// checkSuspendedForeignKeys compares totals, because the transaction may have renamed tables.
func (s *Session) checkSuspendedForeignKeys() error {
	initial := s.transaction.foreignKeys.initial
	if initial == nil {
		return nil
	}
	final, err := s.checkForeignKeys(s.countViolations)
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
