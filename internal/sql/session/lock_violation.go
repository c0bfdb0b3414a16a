package session

import (
	"quorate/internal/query"
	"quorate/internal/sql/rowchange"
	"quorate/internal/sql/rowlock"
	"quorate/internal/sql/sqlite"
	"quorate/internal/sql/syntax"
)

// As in PostgreSQL, a statement that violates a key first waits for the transactions that are removing the cause, and then
// runs again. Those hold locks that nothing else needs, so that FOR UPDATE neither delays such a statement nor waits for them.

// getFreedValueKey returns the lock that is held exclusively while a row gives up the unique value with valueKey.
func getFreedValueKey(valueKey rowlock.Key) rowlock.Key {
	return rowchange.ExtendRowKey(valueKey, query.NewInteger(1))
}

// getFormerParentKey returns the lock that is shared while rows stop referring to the unique value with valueKey.
func getFormerParentKey(valueKey rowlock.Key) rowlock.Key {
	return rowchange.ExtendRowKey(valueKey, query.NewInteger(2))
}

// addViolationCauses follows a step of a statement of a PostgreSQL database that has failed with err.
func (s *Session) addViolationCauses(err error) {
	const codePrimaryKey, codeTrigger, codeUnique = 1555, 1811, 2067 // SQLite reports RESTRICT as the failure of a trigger.
	if s.IsLocked == nil || !s.RecordsValueKeys || query.GetClass(err) != query.ClassSQL || s.WasInterrupted() {
		return
	}
	switch query.ConvertError(err).SQLiteCode {
	case codePrimaryKey, codeUnique:
		if table, row := s.postgres.executor.Violations.GetFailedRow(); row != nil {
			_ = s.Changes.VisitValuesOfRow(s.Changes.GetTable(table), row, func(key rowlock.Key) { // After an error it fails without a wait.
				s.addConflictingRow(rowlock.Request{Key: getFreedValueKey(key), Mode: rowlock.ModeShared})
			})
		}
	case sqlite.CodeConstraintForeignKey, codeTrigger:
		for _, key := range s.locks.freedValues {
			s.addConflictingRow(rowlock.Request{Key: getFormerParentKey(key), Mode: rowlock.ModeExclusive})
		}
	}
}

func (s *Session) addConflictingRow(request rowlock.Request) {
	if len(s.locks.conflictingRows) < maxConflictingRowCount {
		s.locks.conflictingRows = append(s.locks.conflictingRows, request)
	}
}

// ListChildTableLocks returns the locks that keep others from referring to any unique value that the statements since
// ClearChangedRows have freed. They replace the locks of those values.
func (s *Session) ListChildTableLocks() (requests []rowlock.Request, err error) {
	for index := 0; index < len(s.locks.freeingTables) && err == nil; index++ {
		err = s.ForEachRow(`SELECT DISTINCT child.name FROM sqlite_schema AS child, pragma_foreign_key_list(child.name) AS reference
			WHERE child.type = 'table' AND reference."table" = `+syntax.QuoteString(s.locks.freeingTables[index].Name)+" COLLATE NOCASE", func(row []query.Value) error {
			requests = append(requests, rowlock.Request{Key: s.Changes.GetTable(string(row[0].Bytes())).GetLockKey(), Mode: rowlock.ModeShared})
			return nil
		})
	}
	return requests, err
}
