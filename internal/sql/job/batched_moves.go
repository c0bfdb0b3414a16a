package job

import (
	"bytes"
	"slices"
	"strings"

	"quorate/internal/platform/codec"
	"quorate/internal/query"
	"quorate/internal/sql/database"
	"quorate/internal/sql/rowchange"
	"quorate/internal/sql/writer"
)

const (
	// The moveRecord has a key of its own, which release 0.4.0 ignores.
	movesKeyPrefix     = "moves/"
	movesFormatVersion = 4 // No release wrote an earlier version.
)

// moveRecord lets a batched statement visit each row once although other writes change keys. A row is pending,
// that is, not yet visited, if its key is after the cursor and at most the last key, unless movedKeys says
// otherwise. Both commit together with each batch, and with each write that changes them.
type moveRecord struct {
	table string
	key   tableKey // Only the collations and the directions are stored.
	// isDeletion says that no remaining row has been changed by the statement, so none need be skipped.
	isDeletion bool
	// hasTable says that the table of movedKeys exists.
	hasTable bool
	// hasBacklog says that the table lacks the moves in the backlog. Invariant: it implies hasTable.
	hasBacklog bool
	// hasUntrackedRows says that rowchange.Moves has omitted a replacement. The statement then ends with an error.
	hasUntrackedRows bool
}

func (m *moveRecord) encode() []byte {
	encoded := codec.AppendString(codec.AppendUint(nil, movesFormatVersion), m.table)
	encoded = codec.AppendUint(codec.AppendBool(encoded, m.isDeletion), uint64(len(m.key)))
	for _, part := range m.key {
		encoded = codec.AppendBool(codec.AppendString(encoded, part.collation), part.isReversed)
	}
	// A build without the backlog ignores the last field. It reads hasUntrackedRows instead, and fails the statement.
	encoded = codec.AppendBool(codec.AppendBool(encoded, m.hasUntrackedRows || m.hasBacklog), m.hasTable)
	if m.hasBacklog {
		encoded = codec.AppendBool(encoded, m.hasUntrackedRows)
	}
	return encoded
}

// decodeMoveRecord is the inverse of encode. isValid is false for an absent record or an unknown format.
func decodeMoveRecord(encoded []byte) (m moveRecord, isValid bool) {
	reader := codec.NewReader(encoded)
	if reader.ReadUint() != movesFormatVersion {
		return m, false
	}
	m.table, m.isDeletion = reader.ReadString(), reader.ReadBool()
	for range reader.ReadCount() {
		m.key = append(m.key, keyColumn{collation: reader.ReadString(), isReversed: reader.ReadBool()})
	}
	m.hasUntrackedRows, m.hasTable = reader.ReadBool(), reader.ReadBool()
	if m.hasBacklog = reader.Len() > 0; m.hasBacklog {
		m.hasUntrackedRows = reader.ReadBool()
	}
	return m, reader.Err() == nil
}

// findMoveRecord returns the record of the batched statement with id.
func findMoveRecord(records database.Records, id string) (m moveRecord, isValid bool) {
	encoded, _ := records.FindValue(movesKeyPrefix + id)
	return decodeMoveRecord(encoded)
}

// applyMoves applies moves, or appends them to the backlog. finder is nil while the statement is not running.
func (m *movedKeys) applyMoves(progress *batchedRecord, moves *rowchange.Moves, finder *keyFinder) (err error) {
	order, hadBacklog := m.key.newOrder(), m.hasBacklog
	m.hasUntrackedRows = m.hasUntrackedRows || moves.OmitsReplacements(m.table)
	var chunk []byte
	moveCount := 0
	for keys := range moves.SelectTable(m.table) {
		if len(keys.OldKey) != len(m.key) { // Another table has taken the name, so the next batch fails.
			continue
		}
		if m.hasTable { // Until then, a move takes no statement.
			moveCount++
		}
		move := rangeMove{keys, order.isBetween(keys.OldKey, progress.cursor, progress.lastKey), order.isBetween(keys.NewKey, progress.cursor, progress.lastKey)}
		if move.isInRange && finder != nil {
			finder.recordMove(keys.NewKey)
		}
		if !hadBacklog && moveCount <= maxDirectMoveCount {
			err = m.applyMove(&move)
		} else if chunk = appendMove(chunk, &move); len(chunk) >= backlogChunkBytes {
			chunk, err = chunk[:0], m.appendToBacklog(chunk)
		}
		if err != nil {
			return err
		}
	}
	if err := m.appendToBacklog(chunk); err != nil || !hadBacklog {
		return err
	}
	return m.limitBacklogGrowth(moveCount)
}

// applyMove gives the new key the state of the old one.
func (m *movedKeys) applyMove(move *rangeMove) error {
	wasListed, err := m.removeKey(!move.wasInRange, move.OldKey)
	if err != nil {
		return err
	}
	isPending := move.wasInRange != wasListed
	if isPending == move.isInRange || !isPending && m.isDeletion {
		_, err = m.removeKey(!move.isInRange, move.NewKey) // It belongs to a deleted row.
		return err
	}
	return m.addKey(isPending, move.NewKey)
}

// moveTracker implements writer.MoveTracker.
type moveTracker struct{ manager *Manager }

func (moveTracker) ListTables(records database.Records) (tables []string) {
	for _, stored := range records.SelectPrefix(movesKeyPrefix) {
		if header, isValid := decodeMoveRecord(stored.Value); isValid {
			tables = append(tables, header.table)
		}
	}
	return tables
}

func (t moveTracker) ApplyMoves(head *writer.Head, records database.Records, moves *rowchange.Moves) (changedRecords database.Records, _ error) {
	if err := checkMovesComplete(records, moves); err != nil {
		return nil, err
	}
	for _, stored := range records.SelectPrefix(batchedKeyPrefix) {
		id := strings.TrimPrefix(stored.Key, batchedKeyPrefix)
		progress, err := decodeBatchedRecord(stored.Value)
		moved := openMovedKeys(head, records, id)
		if err != nil || moved == nil || progress.keyColumns == droppedKeyColumns {
			continue
		}
		stored, _ := t.manager.keyFinders.Load(id)
		finder, _ := stored.(*keyFinder)
		if err := moved.applyMoves(&progress, moves, finder); err != nil {
			return nil, err
		}
		previous, _ := records.FindValue(movesKeyPrefix + id)
		if encoded := moved.encode(); !bytes.Equal(encoded, previous) {
			records = records.WithValue(movesKeyPrefix+id, encoded)
			changedRecords = records
		}
	}
	return changedRecords, nil
}

// checkMovesComplete refuses a write whose moves exceed the size of a rowchange.Moves, if a batched statement needs them.
func checkMovesComplete(records database.Records, moves *rowchange.Moves) error {
	if !moves.IsIncomplete() {
		return nil
	}
	for _, stored := range records.SelectPrefix(batchedKeyPrefix) {
		id := strings.TrimPrefix(stored.Key, batchedKeyPrefix)
		if moved, isValid := findMoveRecord(records, id); isValid {
			return query.NewError(query.ClassOverloaded, "not executed: a batched statement on table %[1]q cannot follow so many changed keys in one transaction; "+
				"divide the transaction, or retry after job %[2]s has ended (`quorate job cancel %[2]s` stops it)", moved.table, id)
		}
	}
	return nil
}

// setBatchedRecords stores records, and clears the writer.JobDatabase unless one of them has a table there.
func setBatchedRecords(head *writer.Head, records database.Records) error {
	hasTable := slices.ContainsFunc(records.SelectPrefix(movesKeyPrefix), func(stored database.Record) bool {
		moved, isValid := decodeMoveRecord(stored.Value)
		return moved.hasTable || !isValid
	})
	if err := head.SetJobRecords(records); err != nil || hasTable {
		return err
	}
	return head.JobDatabase().Clear()
}
