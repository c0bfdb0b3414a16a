package rowchange

import (
	"quorate/internal/platform/codec"
	"quorate/internal/query"
	"quorate/internal/sql/sqlite"
)

// Table identifies a table until the schema changes. A consumer may retain it.
type Table struct {
	Name string
	// NameHash is the same in every connection and process.
	NameHash uint64

	// layout is nil until it is needed, and lacks the foreign keys unless isComplete is set.
	layout     *Layout
	primaryKey *UniqueKey
	isComplete bool
}

// Side selects the content of a row before or after a change.
type Side bool

// The sides. An insertion has no old side, and a deletion no new one.
const (
	Old Side = false
	New Side = true
)

// Change describes a row that is about to be inserted, updated or deleted. It and the values that it returns are
// valid only during the call of Consumer.RecordChange.
type Change struct {
	// Operation is sqlite.ActionInsert, sqlite.ActionUpdate or sqlite.ActionDelete.
	Operation sqlite.Action
	Table     *Table
	// Both rowids are 0 in a table WITHOUT ROWID.
	OldRowid, NewRowid int64

	source   rowSource
	recorder *Recorder
}

// rowSource is a *sqlite.RowChange or a *storedRows.
type rowSource interface {
	GetDepth() int
	GetOldValue(columnIndex int) query.Value
	GetNewValue(columnIndex int) query.Value
	GetKeyColumns() []sqlite.KeyColumn
	HasGeneratedRowid() bool
}

// HasSide reports whether the row exists on side.
func (c *Change) HasSide(side Side) bool {
	if side == Old {
		return c.Operation != sqlite.ActionInsert
	}
	return c.Operation != sqlite.ActionDelete
}

// GetDepth returns 0 for a direct change, and otherwise the nesting depth of the trigger or foreign key action.
func (c *Change) GetDepth() int { return c.source.GetDepth() }

// GetValue returns a column of the row, or NULL if SQLite cannot supply it.
func (c *Change) GetValue(side Side, columnIndex int) query.Value {
	if side == Old {
		return c.source.GetOldValue(columnIndex)
	}
	return c.source.GetNewValue(columnIndex)
}

// GetRowid returns OldRowid or NewRowid.
func (c *Change) GetRowid(side Side) int64 {
	if side == Old {
		return c.OldRowid
	}
	return c.NewRowid
}

// HasRowid reports whether the key of the row is its rowid, as opposed to the primary key of a table WITHOUT ROWID.
func (c *Change) HasRowid() bool { return c.source.GetKeyColumns() == nil }

// CountKeyValues returns the number of values in the key of the row.
func (c *Change) CountKeyValues() int { return max(len(c.source.GetKeyColumns()), 1) }

// GetKeyValue returns the value at index in the key of the row.
func (c *Change) GetKeyValue(side Side, index int) query.Value {
	if columns := c.source.GetKeyColumns(); columns != nil {
		return c.GetValue(side, columns[index].Index)
	}
	return query.NewInteger(c.GetRowid(side))
}

// AppendKey appends the key of the row in the encoding that query.ReadValues reads.
func (c *Change) AppendKey(buffer []byte, side Side) []byte {
	count := c.CountKeyValues()
	buffer = codec.AppendUint(buffer, uint64(count))
	for index := range count {
		buffer = query.AppendValue(buffer, c.GetKeyValue(side, index))
	}
	return buffer
}
