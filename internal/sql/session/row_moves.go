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

// maxConflictCount is the greatest number of consecutive deletions that count as the conflicts of one REPLACE.
const maxConflictCount = 16

// RowMoves lists, in their order, the updates that have changed the key of a row: its rowid, or the primary
// key of a table WITHOUT ROWID. It also lists the rows to which REPLACE has given another rowid. It omits the
// moves that a rollback to a savepoint has undone.
type RowMoves struct {
	// Tables names the tables whose moves are recorded. It needs Config.RecordsChangedRows.
	Tables []string

	// encoded holds for each move the index in Tables, the old key and the new key.
	encoded    []byte
	savepoints []moveSavepoint
	// deletedRowids holds the newest deletions of the running statement that no other change in their scope has followed.
	deletedRowids map[changeScope][]int64
	// truncatedTables names the tables with a replacement that encoded had no space for.
	truncatedTables []string
}

// RowMove is an element of RowMoves.
type RowMove struct {
	OldKey, NewKey []query.Value
}

// changeScope separates the changes of a statement from those of its triggers and foreign key actions.
type changeScope struct{ tableIndex, depth int }

type moveSavepoint struct {
	name          string
	encodedLength int
}

// IsEmpty reports whether no row has moved.
func (m *RowMoves) IsEmpty() bool { return len(m.encoded) == 0 }

// IsIncomplete reports whether the recording has stopped at maxRowMoveBytes.
func (m *RowMoves) IsIncomplete() bool { return len(m.encoded) > maxRowMoveBytes }

// OmitsReplacements reports whether a replacement in table may be missing. Replacements do not cause IsIncomplete.
func (m *RowMoves) OmitsReplacements(table string) bool {
	return slices.Contains(m.truncatedTables, table)
}

// SelectTable yields each move in table. Its keys are valid until the next is yielded.
func (m *RowMoves) SelectTable(table string) iter.Seq[RowMove] {
	return func(yield func(RowMove) bool) {
		var move RowMove
		for reader := codec.NewReader(m.encoded); reader.Len() > 0; {
			tableIndex := reader.ReadUint()
			move.OldKey, move.NewKey = query.ReadValues(&reader, move.OldKey), query.ReadValues(&reader, move.NewKey)
			if m.Tables[tableIndex] == table && !yield(move) {
				return
			}
		}
	}
}

func (m *RowMoves) observeRow(change *sqlite.RowChange) {
	tableIndex := slices.Index(m.Tables, change.Table)
	if tableIndex < 0 || m.IsIncomplete() {
		return
	}
	if change.GetKeyColumns() == nil {
		m.recordReplacement(tableIndex, change)
	}
	if change.Operation == sqlite.ActionUpdate {
		m.recordUpdate(tableIndex, change)
	}
}

// recordReplacement pairs an insertion with the last of the deletions directly before it, unless it reuses the
// rowid of one of them. SQLite reports REPLACE in that way, and likewise a trigger's DELETE and INSERT.
func (m *RowMoves) recordReplacement(tableIndex int, change *sqlite.RowChange) {
	scope := changeScope{tableIndex, change.GetDepth()}
	rowids := m.deletedRowids[scope]
	if change.Operation == sqlite.ActionDelete {
		if m.deletedRowids == nil {
			m.deletedRowids = map[changeScope][]int64{}
		}
		if len(rowids) == maxConflictCount { // The older ones belong to an earlier statement of a trigger.
			rowids = slices.Delete(rowids, 0, 1)
		}
		m.deletedRowids[scope] = append(rowids, change.OldRowid)
		return
	}
	delete(m.deletedRowids, scope)
	if change.Operation != sqlite.ActionInsert || len(rowids) == 0 || slices.Contains(rowids, change.NewRowid) {
		return
	}
	if len(m.encoded) < maxRowMoveBytes/2 {
		m.encoded = codec.AppendUint(m.encoded, uint64(tableIndex))
		m.appendKey(nil, rowids[len(rowids)-1], nil)
		m.appendKey(nil, change.NewRowid, nil)
	} else if !m.OmitsReplacements(change.Table) {
		m.truncatedTables = append(m.truncatedTables, m.Tables[tableIndex])
	}
}

// observeGeneratedRowid forgets the deletion that has freed rowid, and those before it. SQLite generates a rowid
// before it deletes the conflicts of the insertion, so none of them is one.
func (m *RowMoves) observeGeneratedRowid(table string, rowid int64) {
	for scope, rowids := range m.deletedRowids {
		if m.Tables[scope.tableIndex] == table {
			m.deletedRowids[scope] = rowids[slices.Index(rowids, rowid)+1:]
		}
	}
}

func (m *RowMoves) recordUpdate(tableIndex int, change *sqlite.RowChange) {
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
