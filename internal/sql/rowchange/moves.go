package rowchange

import (
	"bytes"
	"iter"
	"slices"

	"quorate/internal/platform/codec"
	"quorate/internal/query"
	"quorate/internal/sql/sqlite"
)

// maxMoveBytes limits the memory of one Moves. It holds more than a million changes of a rowid.
const maxMoveBytes = 16 << 20

// maxConflictCount is the greatest number of consecutive deletions that count as the conflicts of one REPLACE.
const maxConflictCount = 16

// Moves lists, in their order, the updates that have changed the key of a row: its rowid, or the primary
// key of a table WITHOUT ROWID. It also lists the rows to which REPLACE has given another rowid. It omits the
// moves that a rollback to a savepoint has undone.
type Moves struct {
	// Tables names the tables whose moves are recorded.
	Tables []string

	// encoded holds for each move the index in Tables, the old key and the new key.
	encoded []byte
	// deletedRowids holds the newest deletions of the running statement that no other change in their scope has followed.
	deletedRowids map[changeScope][]int64
	// truncatedTables names the tables with a replacement that encoded had no space for.
	truncatedTables []string
}

// Move is an element of Moves.
type Move struct {
	OldKey, NewKey []query.Value
}

// changeScope separates the changes of a statement from those of its triggers and foreign key actions.
type changeScope struct{ tableIndex, depth int }

// IsEmpty reports whether no row has moved.
func (m *Moves) IsEmpty() bool { return len(m.encoded) == 0 }

// IsIncomplete reports whether the recording has stopped at maxMoveBytes.
func (m *Moves) IsIncomplete() bool { return len(m.encoded) > maxMoveBytes }

// OmitsReplacements reports whether a replacement in table may be missing. Replacements do not cause IsIncomplete.
func (m *Moves) OmitsReplacements(table string) bool {
	return slices.Contains(m.truncatedTables, table)
}

// SelectTable yields each move in table. Its keys are valid until the next is yielded.
func (m *Moves) SelectTable(table string) iter.Seq[Move] {
	return func(yield func(Move) bool) {
		var move Move
		for reader := codec.NewReader(m.encoded); reader.Len() > 0; {
			tableIndex := reader.ReadUint()
			move.OldKey, move.NewKey = query.ReadValues(&reader, move.OldKey), query.ReadValues(&reader, move.NewKey)
			if m.Tables[tableIndex] == table && !yield(move) {
				return
			}
		}
	}
}

// RecordChange implements Consumer.
func (m *Moves) RecordChange(change *Change) {
	tableIndex := slices.Index(m.Tables, change.Table.Name)
	if tableIndex < 0 || m.IsIncomplete() {
		return
	}
	if change.HasRowid() {
		m.recordReplacement(tableIndex, change)
	}
	if change.Operation == sqlite.ActionUpdate {
		m.recordUpdate(tableIndex, change)
	}
}

// recordReplacement pairs an insertion with the last of the deletions directly before it, unless it reuses the
// rowid of one of them. SQLite reports REPLACE in that way, and likewise a trigger's DELETE and INSERT.
func (m *Moves) recordReplacement(tableIndex int, change *Change) {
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
	if len(m.encoded) < maxMoveBytes/2 {
		m.encoded = codec.AppendUint(m.encoded, uint64(tableIndex))
		m.encoded = query.AppendValue(codec.AppendUint(m.encoded, 1), query.NewInteger(rowids[len(rowids)-1]))
		m.encoded = change.AppendKey(m.encoded, New)
	} else if !m.OmitsReplacements(change.Table.Name) {
		m.truncatedTables = append(m.truncatedTables, m.Tables[tableIndex])
	}
}

// RecordGeneratedRowid forgets the deletion that has freed rowid, and those before it. SQLite generates a rowid
// before it deletes the conflicts of the insertion, so none of them is one.
func (m *Moves) RecordGeneratedRowid(table string, rowid int64) {
	for scope, rowids := range m.deletedRowids {
		if m.Tables[scope.tableIndex] == table {
			m.deletedRowids[scope] = rowids[slices.Index(rowids, rowid)+1:]
		}
	}
}

func (m *Moves) recordUpdate(tableIndex int, change *Change) {
	start := len(m.encoded)
	m.encoded = codec.AppendUint(m.encoded, uint64(tableIndex))
	oldStart := len(m.encoded)
	m.encoded = change.AppendKey(m.encoded, Old)
	newStart := len(m.encoded)
	if m.encoded = change.AppendKey(m.encoded, New); bytes.Equal(m.encoded[oldStart:newStart], m.encoded[newStart:]) {
		m.encoded = m.encoded[:start]
	}
}

// StartStatement precedes each statement, so that no deletion is paired with the insertion of another.
func (m *Moves) StartStatement() { clear(m.deletedRowids) }

// Length implements Undoable.
func (m *Moves) Length() int { return len(m.encoded) }

// Truncate implements Undoable.
func (m *Moves) Truncate(length int) {
	if m.encoded = m.encoded[:length]; length == 0 {
		*m = Moves{Tables: m.Tables}
	}
}
