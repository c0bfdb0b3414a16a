package rowchange

import (
	"github.com/zeebo/xxh3"

	"quorate/internal/platform/codec"
	"quorate/internal/query"
	"quorate/internal/sql/rowid"
	"quorate/internal/sql/sqlite"
)

// Log holds changes with their values, so that another connection can repeat them without their statements. Its
// encoding travels between nodes, as part of a transaction's log. Each change consists of:
//
//	operation      varint: operationInsert and so on
//	table          string: empty if it equals the previous one; otherwise followed by Layout.Hash as a varint
//	old row        unless it is an insertion: the values of Layout.RowKey, and HashRow as a varint
//	new values     a count, and for each the index in Layout.Columns and the value
//
// An update lists only the columns that it changes, or else one that it does not.
type Log struct {
	recorder *Recorder
	// maxBytes is 0 while nothing is recorded.
	maxBytes  int
	encoded   []byte
	lastTable *Table
	// changeCount is valid until Truncate.
	changeCount  int
	isIncomplete bool
	// spool, if set, holds the first spooledBytes of the encoding, and encoded the rest.
	spool        Spool
	spooledBytes int

	// IsHashing adds the next changes to ContentHash, which depends on neither their order nor the names of their tables.
	// A rollback to a savepoint does not change it. Start resets both.
	IsHashing   bool
	ContentHash uint64
	// KeepsOnlyHash makes the log discard each change. Start resets it.
	KeepsOnlyHash bool
}

// Spool stores the encoding of one Log outside the memory.
type Spool interface {
	// WriteAt does not leave gaps.
	WriteAt(source []byte, offset int64) (int, error)
	// GetPrefix returns the first length bytes without a copy.
	GetPrefix(length int) []byte
}

// The operations of a Log.
const (
	operationInsert = iota
	operationInsertWithGeneratedRowid
	operationUpdate
	operationDelete
)

// NewLog returns a Log that has subscribed to recorder and records nothing.
func NewLog(recorder *Recorder) *Log {
	log := &Log{recorder: recorder}
	recorder.Subscribe(log)
	return log
}

// Start empties the log and records up to about maxBytes of changes. With 0 it records none.
func (l *Log) Start(maxBytes int) {
	const maxRetainedBytes = 64 << 10
	if cap(l.encoded) > maxRetainedBytes {
		l.encoded = nil
	}
	*l = Log{recorder: l.recorder, maxBytes: maxBytes, encoded: l.encoded[:0]}
}

// Restart is Start with the same limit and spool.
func (l *Log) Restart() {
	spool := l.spool
	l.Start(l.maxBytes)
	l.spool = spool
}

// SetSpool follows Start. The changes beyond its limit then go to spool, and do not make the log incomplete.
func (l *Log) SetSpool(spool Spool) { l.spool = spool }

// IsSpooled reports whether the result of Bytes belongs to the spool.
func (l *Log) IsSpooled() bool { return l.spooledBytes > 0 }

func (l *Log) flushToSpool() {
	_, err := l.spool.WriteAt(l.encoded, int64(l.spooledBytes))
	l.encoded, l.spooledBytes, l.isIncomplete = l.encoded[:0], l.spooledBytes+len(l.encoded), l.isIncomplete || err != nil
}

// IsRecording reports whether the last call of Start had a positive limit.
func (l *Log) IsRecording() bool { return l.maxBytes > 0 }

// Bytes returns the encoding, which is valid until the next change. It lacks changes unless isComplete is set.
func (l *Log) Bytes() (encoded []byte, isComplete bool) {
	if !l.IsSpooled() {
		return l.encoded, !l.isIncomplete
	}
	if l.flushToSpool(); l.isIncomplete {
		return nil, false
	}
	return l.spool.GetPrefix(l.spooledBytes), true
}

// ChangeCount returns the number of changes since Start.
func (l *Log) ChangeCount() int { return l.changeCount }

// MarkIncomplete follows a change that the log cannot repeat.
func (l *Log) MarkIncomplete() { l.isIncomplete = true }

// Length implements Undoable.
func (l *Log) Length() int { return l.spooledBytes + len(l.encoded) }

// Truncate implements Undoable.
func (l *Log) Truncate(length int) {
	l.spooledBytes = min(l.spooledBytes, length)
	l.encoded, l.lastTable = l.encoded[:min(length-l.spooledBytes, len(l.encoded))], nil
}

// RecordChange implements Consumer. It ignores rowid.SequenceTable, which the repetition of the others maintains.
func (l *Log) RecordChange(change *Change) {
	if !l.IsRecording() || l.isIncomplete || change.Table.Name == rowid.SequenceTable {
		return
	}
	if l.spool != nil && len(l.encoded) > l.maxBytes {
		l.flushToSpool()
	}
	layout, err := l.recorder.GetLayout(change.Table)
	if l.isIncomplete = l.isIncomplete || err != nil || len(l.encoded) > l.maxBytes || layout.Columns[layout.RowKey[0]].Name == ""; l.isIncomplete {
		return
	}
	l.changeCount++
	l.encoded = codec.AppendUint(l.encoded, getOperation(change))
	if change.Table == l.lastTable {
		l.encoded = codec.AppendString(l.encoded, "")
	} else {
		l.encoded, l.lastTable = codec.AppendUint(codec.AppendString(l.encoded, change.Table.Name), layout.Hash), change.Table
		l.isIncomplete = change.Table.Name == ""
	}
	contentOffset := len(l.encoded)
	if change.HasSide(Old) {
		l.encoded = codec.AppendUint(change.AppendKey(l.encoded, Old), change.HashOldRow(layout))
	}
	if l.appendNewValues(change, layout); l.IsHashing {
		l.ContentHash += xxh3.Hash(l.encoded[contentOffset:])
	}
	if l.KeepsOnlyHash {
		l.encoded = l.encoded[:0]
	}
}

func getOperation(change *Change) uint64 {
	switch {
	case change.Operation == sqlite.ActionUpdate:
		return operationUpdate
	case change.Operation == sqlite.ActionDelete:
		return operationDelete
	case change.source.HasGeneratedRowid():
		return operationInsertWithGeneratedRowid
	default:
		return operationInsert
	}
}

func (l *Log) appendNewValues(change *Change, layout *Layout) {
	columns, unchanged := make([]int, 0, 32), layout.RowKey[0]
	for index := 0; index < len(layout.Columns) && change.HasSide(New); index++ {
		switch {
		case layout.Columns[index].IsGenerated:
		case change.changesColumns(layout, []int{index}):
			columns = append(columns, index)
		case index != layout.RowidColumn:
			unchanged = index
		}
	}
	if change.Operation == sqlite.ActionUpdate && len(columns) == 0 {
		columns = append(columns, unchanged)
	}
	l.encoded = codec.AppendUint(l.encoded, uint64(len(columns)))
	for _, index := range columns {
		l.encoded = query.AppendValue(codec.AppendUint(l.encoded, uint64(index)), change.getColumn(layout, New, index))
	}
}

// HashOldRow identifies the content of an updated or deleted row.
func (c *Change) HashOldRow(layout *Layout) (hash uint64) {
	for index, column := range layout.Columns {
		if !column.IsGenerated {
			value := c.getColumn(layout, Old, index)
			hash = mixBits(hash+uint64(value.Kind())) ^ hashValue(value)
		}
	}
	return hash
}

// LoggedChange is an element of a Log. Its strings and values alias the encoding.
type LoggedChange struct {
	// Operation is sqlite.ActionInsert, sqlite.ActionUpdate or sqlite.ActionDelete.
	Operation         sqlite.Action
	HasGeneratedRowid bool
	Table             string
	LayoutHash        uint64
	// OldKey is empty, and OldRowHash 0, for an insertion.
	OldKey     []query.Value
	OldRowHash uint64
	// Columns holds the index in Layout.Columns of each of NewValues.
	Columns   []int
	NewValues []query.Value
}

// Read replaces c, which holds the previous change of the log or is zero for the first, by the next one.
func (c *LoggedChange) Read(reader *codec.Reader) {
	operation := reader.ReadUint()
	if operation > operationDelete {
		reader.Fail("row change has operation %d", operation)
		return
	}
	c.Operation = [...]sqlite.Action{sqlite.ActionInsert, sqlite.ActionInsert, sqlite.ActionUpdate, sqlite.ActionDelete}[operation]
	c.HasGeneratedRowid = operation == operationInsertWithGeneratedRowid
	if name := reader.ReadBytes(); len(name) > 0 {
		c.Table, c.LayoutHash = codec.AliasString(name), reader.ReadUint()
	}
	if c.OldKey, c.OldRowHash = c.OldKey[:0], 0; c.Operation != sqlite.ActionInsert {
		c.OldKey = query.ReadValues(reader, c.OldKey)
		c.OldRowHash = reader.ReadUint()
	}
	c.Columns, c.NewValues = c.Columns[:0], c.NewValues[:0]
	for count := reader.ReadCount(); count > 0 && reader.Err() == nil; count-- {
		c.Columns = append(c.Columns, int(uint16(reader.ReadUint())))
		c.NewValues = append(c.NewValues, query.ReadValue(reader))
	}
}
