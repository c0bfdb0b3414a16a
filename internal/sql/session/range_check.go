package session

import (
	"strings"

	"quorate/internal/query"
	"quorate/internal/sql/rowchange"
	"quorate/internal/sql/sqlite"
	"quorate/internal/sql/sqlstate"
	"quorate/internal/sql/translate"
	"quorate/internal/sql/types"
)

// rangeCheck implements translate.ChecksRangesMarker.
type rangeCheck struct {
	// typesByTable is nil unless a statement with the marker is running.
	typesByTable map[string][]types.Type
	// failure describes the first value that is out of range.
	failure error
}

// RecordChange implements rowchange.Consumer.
func (c *rangeCheck) RecordChange(change *rowchange.Change) {
	if c.typesByTable == nil || change.Operation == sqlite.ActionDelete {
		return
	}
	for index, columnType := range c.typesByTable[change.Table.Name] {
		if columnType.Kind == types.Any || c.failure != nil {
			continue
		}
		value := change.GetValue(rowchange.New, index)
		if !columnType.Kind.IsComparable(value) {
			continue
		}
		if _, err := columnType.FitValue(value); err != nil && !keepsValue(change, index, value) {
			c.failure = err
		}
	}
}

// keepsValue reports whether the column at index held number before change.
func keepsValue(change *rowchange.Change, index int, number query.Value) bool {
	if change.Operation != sqlite.ActionUpdate {
		return false
	}
	old := change.GetValue(rowchange.Old, index)
	return old.Kind() == number.Kind() && string(types.FormatValue(old)) == string(types.FormatValue(number))
}

// loadRangeTypes bypasses the catalog's cache, which hides the types of untyped tables.
func (s *Session) loadRangeTypes(writes []tableWrite, skipsUntypedTables bool) (map[string][]types.Type, error) {
	typesByTable := map[string][]types.Type{}
	for _, write := range writes {
		if typesByTable[write.table] != nil {
			continue
		}
		loaded, err := s.catalog.Schema.LoadRelation(write.table)
		if err != nil {
			return nil, err
		}
		if loaded.Relation != nil && (!skipsUntypedTables || loaded.IsTyped()) {
			typesByTable[write.table] = loaded.ListRangeTypes()
		}
	}
	return typesByTable, nil
}

// startRangeCheck precedes each statement, whose text is sql.
func (s *Session) startRangeCheck(statement *preparedStatement, sql string) (err error) {
	if statement.rangeTypes == nil && strings.HasPrefix(sql, translate.ChecksRangesMarker) {
		s.Changes.Subscribe(&s.ranges)
		statement.rangeTypes, err = s.loadRangeTypes(statement.writes, strings.HasPrefix(sql, translate.ChecksTypedRangesMarker))
	}
	s.ranges.typesByTable, s.ranges.failure = statement.rangeTypes, nil
	return err
}

// finishRangeCheck returns the error of statement, whose changes then must not commit. The PostgreSQL
// protocol ensures that itself. A libSQL client could continue, so its transaction ends here.
func (s *Session) finishRangeCheck(statement *preparedStatement) error {
	if s.ranges.failure == nil {
		return nil
	}
	if statement.typedPlan != nil && s.mode == ModeSpeculative {
		statement.Reset()
		if err := s.Rollback(); err != nil {
			return err
		}
	}
	message, code := sqlstate.EncodeFunctionError(s.ranges.failure)
	return &query.Error{Class: query.ClassSQL, SQLiteCode: code, Message: message}
}
