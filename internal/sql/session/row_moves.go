package session

import (
	"bytes"
	"iter"
	"slices"

	"quorate/internal/platform/codec"
	"quorate/internal/query"
	"quorate/internal/sql/sqlite"
)

// maxRowMoveBytes limits the memory of one RowMoves. It holds more than a million changes of a rowid.
const maxRowMoveBytes = 16 << 20

// RowMoves lists, in their order, the updates that have changed the key of a row: its rowid, or the primary
// key of a table WITHOUT ROWID. It omits those that a rollback to a savepoint has undone.
type RowMoves struct {
	// Tables names the tables whose moves are recorded. It needs Config.RecordsChangedRows.
	Tables []string

	// encoded holds for each move the index in Tables, the old key and the new key.
	encoded    []byte
	savepoints []moveSavepoint
}

type moveSavepoint struct {
	name          string
	encodedLength int
}

// IsEmpty reports whether no row has moved.
func (m *RowMoves) IsEmpty() bool { return len(m.encoded) == 0 }

// IsIncomplete reports whether the recording has stopped at maxRowMoveBytes.
func (m *RowMoves) IsIncomplete() bool { return len(m.encoded) > maxRowMoveBytes }

// SelectTable yields the old and the new key of each move in table. They are valid until the next is yielded.
func (m *RowMoves) SelectTable(table string) iter.Seq2[[]query.Value, []query.Value] {
	return func(yield func(oldKey, newKey []query.Value) bool) {
		var oldKey, newKey []query.Value
		for reader := codec.NewReader(m.encoded); reader.Len() > 0; {
			tableIndex := reader.ReadUint()
			oldKey, newKey = query.ReadValues(&reader, oldKey), query.ReadValues(&reader, newKey)
			if m.Tables[tableIndex] == table && !yield(oldKey, newKey) {
				return
			}
		}
	}
}

func (m *RowMoves) observeRow(change *sqlite.RowChange) {
	tableIndex := slices.Index(m.Tables, change.Table)
	if tableIndex < 0 || change.Operation != sqlite.ActionUpdate || m.IsIncomplete() {
		return
	}
	columns, start := change.GetKeyColumns(), len(m.encoded)
	m.encoded = codec.AppendUint(m.encoded, uint64(tableIndex))
	if bytes.Equal(m.appendKey(columns, change.OldRowid, change.GetOldValue), m.appendKey(columns, change.NewRowid, change.GetNewValue)) {
		m.encoded = m.encoded[:start]
	}
}

// appendKey returns the bytes that it has appended.
func (m *RowMoves) appendKey(columns []sqlite.KeyColumn, rowid int64, getValue func(columnIndex int) query.Value) []byte {
	start := len(m.encoded)
	m.encoded = codec.AppendUint(m.encoded, uint64(max(len(columns), 1)))
	if columns == nil {
		m.encoded = query.AppendValue(m.encoded, query.NewInteger(rowid))
	}
	for _, column := range columns {
		m.encoded = query.AppendValue(m.encoded, getValue(column.Index))
	}
	return m.encoded[start:]
}

// savepointCommand holds the arguments of sqlite.ActionSavepoint. operation is BEGIN, RELEASE or ROLLBACK.
type savepointCommand struct{ operation, name string }

// applySavepointCommand follows the success of command.
func (m *RowMoves) applySavepointCommand(command savepointCommand) {
	if len(m.Tables) == 0 {
		return
	}
	if command.operation == "BEGIN" {
		m.savepoints = append(m.savepoints, moveSavepoint{command.name, len(m.encoded)})
		return
	}
	for index, savepoint := range slices.Backward(m.savepoints) {
		if !sqlite.IsSameName(savepoint.name, command.name) {
			continue
		}
		if m.savepoints = m.savepoints[:index]; command.operation == "ROLLBACK" {
			m.savepoints, m.encoded = append(m.savepoints, savepoint), m.encoded[:savepoint.encodedLength]
		}
		return
	}
}
