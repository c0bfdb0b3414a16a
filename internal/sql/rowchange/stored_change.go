package rowchange

import (
	"slices"

	"quorate/internal/query"
	"quorate/internal/sql/sqlite"
)

// storedRows is the rowSource of two versions of a row. Each has a value for each of Layout.Columns.
type storedRows struct {
	oldRow, newRow []query.Value
	keyColumns     []sqlite.KeyColumn
}

func (*storedRows) GetDepth() int                             { return 0 }
func (*storedRows) HasGeneratedRowid() bool                   { return false }
func (s *storedRows) GetOldValue(columnIndex int) query.Value { return s.oldRow[columnIndex] }
func (s *storedRows) GetNewValue(columnIndex int) query.Value { return s.newRow[columnIndex] }
func (s *storedRows) GetKeyColumns() []sqlite.KeyColumn       { return s.keyColumns }

// NewStoredChange returns the change of table from oldRow to newRow, of which one may be nil. A row has a value for each
// of Layout.Columns, but that of a generated column is not used. The result retains both.
func (r *Recorder) NewStoredChange(table *Table, oldRow, newRow []query.Value) (*Change, error) {
	layout, err := r.GetLayout(table)
	if err != nil {
		return nil, err
	}
	source := &storedRows{oldRow: oldRow, newRow: newRow}
	change := &Change{Operation: sqlite.ActionUpdate, Table: table, source: source, recorder: r}
	if oldRow == nil {
		change.Operation = sqlite.ActionInsert
	} else if newRow == nil {
		change.Operation = sqlite.ActionDelete
	}
	if layout.RowidColumn < 0 {
		source.keyColumns, err = r.conn.GetKeyColumns(table.Name)
		return change, err
	}
	if oldRow != nil {
		change.OldRowid = oldRow[layout.RowidColumn].Integer()
	}
	if newRow != nil {
		change.NewRowid = newRow[layout.RowidColumn].Integer()
	}
	return change, nil
}

// NewDetachedLog returns a Log that records only the changes that its user passes to it.
func (r *Recorder) NewDetachedLog() *Log { return &Log{recorder: r} }

// IsSameRow reports whether two rows, which may be nil, have the same values with the same types.
func IsSameRow(left, right []query.Value) bool { return slices.EqualFunc(left, right, isSameValue) }

// ChangesUniqueKey reports whether the row may gain or lose a value of a unique key.
func (c *Change) ChangesUniqueKey(layout *Layout) bool {
	return slices.ContainsFunc(layout.UniqueKeys, func(key UniqueKey) bool { return c.changesColumns(layout, key.Columns) })
}
