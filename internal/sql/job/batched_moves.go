package job

import (
	"slices"
	"strings"

	"quorate/internal/platform/codec"
	"quorate/internal/query"
	"quorate/internal/sql/database"
	"quorate/internal/sql/session"
	"quorate/internal/sql/sqlite"
	"quorate/internal/sql/syntax"
)

const (
	// The moveRecord has a key of its own, which release 0.4.0 ignores.
	movesKeyPrefix     = "moves/"
	movesFormatVersion = 2 // Version 1 lacks hasUntrackedRows and replacedRowids.
	// maxMovedKeyBytes limits the moveRecords of all batched statements together.
	maxMovedKeyBytes = 120 << 10
)

// moveRecord lets a batched statement visit each row once although other writes change keys. A row is pending,
// that is, not yet visited, if its key is after the cursor and at most the last key, unless rows says otherwise,
// or if it is in replacedRowids. The record commits together with each batch, and with each write that changes it.
type moveRecord struct {
	table string
	key   tableKey // Only the collations and the directions are stored.
	// isDeletion says that no remaining row has been changed by the statement, so none need be skipped.
	isDeletion bool
	// isImpliedByMove says that any update of a row has the statement's whole effect. See checkImpliedByMove.
	isImpliedByMove bool
	rows            []movedRow // Sorted by key.
	// replacedRowids holds the pending rows that REPLACE has moved. Their rowids are usually close together.
	replacedRowids rowidSet
	// hasUntrackedRows says that a replacement did not fit. The statement then ends with an error.
	hasUntrackedRows bool
}

type movedRow struct {
	key       []query.Value
	isPending bool
}

func (r movedRow) appendTo(encoded []byte) []byte {
	return query.AppendRow(codec.AppendBool(encoded, r.isPending), r.key)
}

func readMovedRow(reader *codec.Reader, columnCount int) movedRow {
	row := movedRow{isPending: reader.ReadBool(), key: make([]query.Value, columnCount)}
	for index := range row.key {
		row.key[index] = query.ReadValue(reader)
	}
	return row
}

func (m *moveRecord) encode() []byte {
	encoded := codec.AppendString(codec.AppendUint(nil, movesFormatVersion), m.table)
	encoded = codec.AppendUint(codec.AppendBool(codec.AppendBool(encoded, m.isDeletion), m.isImpliedByMove), uint64(len(m.key)))
	for _, part := range m.key {
		encoded = codec.AppendBool(codec.AppendString(encoded, part.collation), part.isReversed)
	}
	encoded = m.replacedRowids.appendTo(codec.AppendBool(encoded, m.hasUntrackedRows))
	for _, row := range m.rows {
		encoded = row.appendTo(encoded)
	}
	return encoded
}

// decodeMoveHeader decodes all but moveRecord.rows. isValid is false for an absent record or an unknown format.
func decodeMoveHeader(reader *codec.Reader) (m moveRecord, isValid bool) {
	version := reader.ReadUint()
	if version == 0 || version > movesFormatVersion {
		return m, false
	}
	m.table, m.isDeletion, m.isImpliedByMove = reader.ReadString(), reader.ReadBool(), reader.ReadUint() == 1
	for range reader.ReadCount() {
		m.key = append(m.key, keyColumn{collation: reader.ReadString(), isReversed: reader.ReadBool()})
	}
	if version > 1 {
		m.hasUntrackedRows, m.replacedRowids = reader.ReadBool(), readRowidSet(reader)
	}
	return m, reader.Err() == nil
}

// findMoveRecord returns the record of the batched statement with id. It aliases records.
func findMoveRecord(records database.Records, id string) (m moveRecord, isValid bool) {
	encoded, _ := records.FindValue(movesKeyPrefix + id)
	reader := codec.NewReader(encoded)
	for m, isValid = decodeMoveHeader(&reader); isValid && reader.Len() > 0; isValid = reader.Err() == nil {
		m.rows = append(m.rows, readMovedRow(&reader, len(m.key)))
	}
	return m, isValid
}

// applyMoves gives each new key the state of the old one. It stops at an update that exceeds freeBytes.
func (m *moveRecord) applyMoves(progress *batchedRecord, moves *session.RowMoves, freeBytes int) (isChanged, isComplete bool) {
	order := m.key.newOrder()
	findRow := func(key []query.Value) (int, bool) {
		return slices.BinarySearchFunc(m.rows, key, func(row movedRow, key []query.Value) int { return order(row.key, key) })
	}
	removeRow := func(key []query.Value) (isPending bool) {
		if len(m.replacedRowids) > 0 && m.replacedRowids.removeRowid(key[0].Integer()) {
			isChanged = true
			return true
		}
		index, found := findRow(key)
		if !found {
			return order.isBetween(key, progress.cursor, progress.lastKey)
		}
		removed := m.rows[index]
		m.rows, freeBytes, isChanged = slices.Delete(m.rows, index, index+1), freeBytes+len(removed.appendTo(nil)), true
		return removed.isPending
	}
	if moves.OmitsReplacements(m.table) {
		m.hasUntrackedRows, isChanged = true, true
	}
	for move := range moves.SelectTable(m.table) {
		if len(move.OldKey) != len(m.key) { // Another table has taken the name, so the next batch fails.
			continue
		}
		isPending, newKey := removeRow(move.OldKey), move.NewKey
		removeRow(newKey) // It belongs to a deleted row.
		if isPending == order.isBetween(newKey, progress.cursor, progress.lastKey) || !isPending && m.isDeletion {
			continue
		}
		if move.IsReplacement && isPending {
			if isChanged = true; !m.replacedRowids.addRowid(newKey[0].Integer(), &freeBytes) {
				m.hasUntrackedRows = true
			}
			continue
		}
		reader := codec.NewReader(movedRow{newKey, isPending}.appendTo(nil)) // The copy outlives newKey.
		if move.IsReplacement && reader.Len() > freeBytes {
			m.hasUntrackedRows, isChanged = true, true
			continue
		}
		if freeBytes -= reader.Len(); freeBytes < 0 {
			return isChanged, false
		}
		index, _ := findRow(newKey)
		m.rows, isChanged = slices.Insert(m.rows, index, readMovedRow(&reader, len(newKey))), true
	}
	return isChanged, !moves.IsIncomplete()
}

func (m *moveRecord) hasPendingRows() bool {
	return len(m.replacedRowids) > 0 || slices.ContainsFunc(m.rows, func(row movedRow) bool { return row.isPending })
}

// findKeyBetween returns the key at offset among the moved rows after lower and up to upper, or nil.
func (m *moveRecord) findKeyBetween(lower, upper []query.Value, offset int) []query.Value {
	order := m.key.newOrder()
	first := slices.IndexFunc(m.rows, func(row movedRow) bool { return order.isBetween(row.key, lower, upper) })
	if first < 0 || first+offset >= len(m.rows) || order(m.rows[first+offset].key, upper) > 0 {
		return nil
	}
	return m.rows[first+offset].key
}

// checkImpliedByMove reports whether request only assigns columns to themselves, and the triggers of target fire
// at every update. A write that moves a row has then done the statement's work, as in the copy of a table rebuild.
func checkImpliedByMove(connection *session.Session, request *query.Request, target *table) (isImplied bool, _ error) {
	statement, err := parseBatchedStatement(request)
	if err != nil {
		return false, err
	}
	isImplied = len(statement.assignments) > 0 && !statement.isJoin
	for _, assignment := range statement.assignments {
		value := assignment.Value
		isImplied = isImplied && value.Kind == syntax.ExpressionColumn && sqlite.IsSameName(value.Token.Unquote(), assignment.Columns[0].Unquote())
	}
	sql := "SELECT sql FROM sqlite_schema WHERE type = 'trigger' AND tbl_name COLLATE NOCASE = " + syntax.QuoteString(target.name)
	err = connection.ForEachRow(sql, func(row []query.Value) error {
		tree, _ := syntax.SQLite.Parse(getText(row[0]))
		trigger, isParsed := tree.(*syntax.CreateTrigger)
		isImplied = isImplied && isParsed && (!trigger.Event.Is("UPDATE") || len(trigger.Columns) == 0 && trigger.When == nil)
		return nil
	})
	return isImplied, err
}

// moveTracker implements writer.MoveTracker.
type moveTracker struct{}

func (moveTracker) ListTables(records database.Records) (tables []string) {
	for _, stored := range records.SelectPrefix(movesKeyPrefix) {
		if header, isValid := decodeMoveHeader(new(codec.NewReader(stored.Value))); isValid {
			tables = append(tables, header.table)
		}
	}
	return tables
}

func (moveTracker) ApplyMoves(records database.Records, moves *session.RowMoves) (changedRecords database.Records, _ error) {
	for _, stored := range records.SelectPrefix(batchedKeyPrefix) {
		id := strings.TrimPrefix(stored.Key, batchedKeyPrefix)
		progress, err := decodeBatchedRecord(stored.Value)
		moved, isValid := findMoveRecord(records, id)
		if err != nil || !isValid || progress.keyColumns == droppedKeyColumns {
			continue
		}
		isChanged, isComplete := moved.applyMoves(&progress, moves, countFreeMoveBytes(records))
		if !isComplete && !moved.isImpliedByMove {
			return nil, query.NewError(query.ClassOverloaded, "not executed: a batched statement on table %[1]q cannot follow so many changed keys; "+
				"change fewer keys, or retry after job %[2]s has ended (`quorate job cancel %[2]s` stops it)", moved.table, id)
		}
		if isChanged {
			records = records.WithValue(movesKeyPrefix+id, moved.encode())
			changedRecords = records
		}
	}
	return changedRecords, nil
}

// countFreeMoveBytes returns the number of bytes by which the moveRecords in records may grow.
func countFreeMoveBytes(records database.Records) int {
	return min(maxMovedKeyBytes-len(records.SelectPrefix(movesKeyPrefix).AppendTo(nil)), database.MaxJobRecordBytes*7/8-len(records.AppendTo(nil)))
}
