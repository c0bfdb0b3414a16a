package job

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"quorate/internal/platform/codec"
	"quorate/internal/query"
	"quorate/internal/sql/rowchange"
	"quorate/internal/sql/session"
	"quorate/internal/sql/syntax"
)

// maxReplayBytes limits the changes that a rowMerge holds in memory before it applies them.
const maxReplayBytes = 1 << 20

func cloneValues(values []query.Value) []query.Value {
	reader := codec.NewReader(query.AppendValues(nil, values))
	return query.ReadValues(&reader, nil)
}

// listCapturedKeys returns the distinct keys of capture in the order of the table.
func listCapturedKeys(capture *rowchange.Capture, key tableKey) (keys [][]query.Value) {
	encoded, keyCount := capture.TakeKeys()
	values := make([]query.Value, keyCount*len(key))
	reader := codec.NewReader(encoded)
	for index := range values {
		values[index] = query.ReadValue(&reader)
	}
	keys, order := slices.Collect(slices.Chunk(values, len(key))), key.newOrder()
	slices.SortFunc(keys, order)
	return slices.CompactFunc(keys, func(left, right []query.Value) bool { return order(left, right) == 0 })
}

// replayChanges gives the written tables of the workspace the net changes of the captured rows between m.current and
// m.next. It returns the keys of the rows for which the command must run again.
func (m *rowMerge) replayChanges(captures map[string]*rowchange.Capture) (repeatedKeys [][]query.Value, err error) {
	m.isReplaying, m.connection.RecordsValueKeys = true, false
	defer func() { m.isReplaying, m.connection.RecordsValueKeys = false, m.recordsValueKeys }()
	if err := m.connection.Begin(); err != nil {
		return nil, err
	}
	for _, name := range slices.Sorted(maps.Keys(captures)) {
		replay := tableReplay{rowMerge: m, table: m.connection.Changes.GetTable(name), canUndo: m.canUndoRows()}
		if err := replay.run(captures[name]); err != nil {
			return nil, err
		}
		repeatedKeys = append(repeatedKeys, replay.repeatedKeys...)
	}
	if err := m.copySequenceRows(captures); err != nil {
		return nil, err
	}
	if m.connection.TransactionTraits()&schemaTraits != 0 {
		return nil, errUnsupported
	}
	return repeatedKeys, m.connection.Commit()
}

// tableReplay is the part of rowMerge.replayChanges for one table.
type tableReplay struct {
	*rowMerge
	table   *rowchange.Table
	canUndo bool
	// oldRows and newRows read the two versions.
	oldRows, newRows *keyedReader
	log              *rowchange.Log
	// insertedKeys holds the rows that are inserted last, when no other row still has one of their unique values.
	insertedKeys, repeatedKeys [][]query.Value
}

func (r *tableReplay) run(capture *rowchange.Capture) (err error) {
	if r.oldRows, err = r.current.getTable(r.table.Name); err != nil {
		return err
	}
	if r.newRows, err = r.next.getTable(r.table.Name); err != nil {
		return err
	}
	r.log = r.connection.Changes.NewDetachedLog()
	r.log.Start(query.MaxRequestBytes)
	for _, key := range listCapturedKeys(capture, r.newRows.key) {
		if err := r.replayRow(key); err != nil {
			return err
		}
	}
	for _, key := range r.insertedKeys {
		row, err := r.newRows.readRow(key)
		if err == nil {
			err = r.logChange(nil, row)
		}
		if err != nil {
			return err
		}
	}
	return r.applyLog()
}

func (r *tableReplay) replayRow(key []query.Value) error {
	oldRow, oldError := r.oldRows.readRow(key)
	newRow, newError := r.newRows.readRow(key)
	if err := cmp.Or(oldError, newError); err != nil || rowchange.IsSameRow(oldRow, newRow) {
		return err
	}
	change, err := r.connection.Changes.NewStoredChange(r.table, oldRow, newRow)
	if err != nil {
		return err
	}
	name, isOwn := r.table.Name, r.footprint.HasRow(change)
	switch {
	case r.scope.frozenTables[name]:
		r.scope.changedTables = r.scope.searchedTables
		return errConflict
	case isOwn && (!r.canUndo || oldRow == nil) || r.footprint.BreaksReference(change):
		return errConflict
	case isOwn:
		if oldRow, err = r.undoRow(change, key); err != nil {
			return err
		}
	}
	if newRow != nil && r.scope.isTarget(name) && (isOwn || !r.scope.isReadCommitted) {
		r.repeatedKeys = append(r.repeatedKeys, cloneValues(r.newRows.getKey(newRow)))
	}
	if !r.writtenTables[name] {
		return nil
	}
	if oldRow != nil && newRow != nil {
		if change, err = r.connection.Changes.NewStoredChange(r.table, oldRow, newRow); err != nil {
			return err
		}
		if !change.ChangesUniqueKey(r.newRows.layout) {
			return r.logChange(oldRow, newRow)
		}
	}
	if newRow != nil {
		r.insertedKeys = append(r.insertedKeys, key)
	}
	return r.logChange(oldRow, nil)
}

// undoRow forgets that the command has changed the row of change, and returns the row as the workspace has it.
func (r *tableReplay) undoRow(change *rowchange.Change, key []query.Value) (_ []query.Value, err error) {
	r.footprint.RemoveRow(change)
	r.directChangeCount--
	r.rowCountChange--
	if r.ownTable == nil {
		if r.ownTable, err = newKeyedReader(r.connection, r.table.Name); err != nil {
			return nil, err
		}
	}
	return r.ownTable.readRow(key)
}

func (r *tableReplay) logChange(oldRow, newRow []query.Value) error {
	if rowchange.IsSameRow(oldRow, newRow) {
		return nil
	}
	change, err := r.connection.Changes.NewStoredChange(r.table, oldRow, newRow)
	if err != nil {
		return err
	}
	if r.log.RecordChange(change); r.log.Length() < maxReplayBytes {
		return nil
	}
	return r.applyLog()
}

func (r *tableReplay) applyLog() error {
	encoded, isComplete := r.log.Bytes()
	if !isComplete {
		return errUnsupported
	}
	defer r.log.Truncate(0)
	r.connection.ClearChangedRows()
	err := r.connection.ApplyChanges(&r.command.Request.Statements[0], &r.command.Environment, encoded)
	if query.GetClass(err) == query.ClassConflict { // Both have stored the same unique value.
		return errConflict
	}
	return err
}

func (m *rowMerge) readSequenceRows(connection *session.Session) ([]sequenceRow, error) {
	if m.schema.sequenceRoot == 0 {
		return nil, nil
	}
	return readSequenceRows(connection)
}

// getSequenceKey returns 0 if index is negative, and for a value that SQLite has not written.
func getSequenceKey(rows []sequenceRow, index int) (key int64) {
	if index >= 0 {
		key, _ = strconv.ParseInt(rows[index].seq, 10, 64)
	}
	return key
}

func (m *rowMerge) recordRaisedKeys(rowsBefore, rowsAfter []sequenceRow) {
	_, changedNames := (&sequenceMerge{baseRows: rowsBefore, finalRows: rowsAfter}).listEdits()
	for index, row := range rowsAfter {
		if changedNames[row.name] {
			m.raisedKeys[row.name] = max(m.raisedKeys[row.name], getSequenceKey(rowsAfter, index))
		}
	}
}

// copySequenceRows gives the workspace the rowid.SequenceTable of m.next, with the values that the command has raised.
func (m *rowMerge) copySequenceRows(captures map[string]*rowchange.Capture) error {
	oldRows, oldError := m.readSequenceRows(m.current.connection.Session)
	newRows, newError := m.readSequenceRows(m.next.connection.Session)
	ownRows, ownError := m.readSequenceRows(m.connection)
	if err := cmp.Or(oldError, newError, ownError); err != nil {
		return err
	}
	isChanged := map[string]bool{}
	for table := range captures {
		isChanged[syntax.QuoteString(table)] = true
	}
	for _, name := range slices.Sorted(maps.Keys(m.raisedKeys)) {
		hasName := func(row sequenceRow) bool { return row.name == name }
		oldIndex, newIndex := slices.IndexFunc(oldRows, hasName), slices.IndexFunc(newRows, hasName)
		oldKey, newKey := getSequenceKey(oldRows, oldIndex), getSequenceKey(newRows, newIndex)
		if newKey < oldKey || newKey > oldKey && !isChanged[name] {
			return fmt.Errorf("%w: a client has set the sequence of %s", errUnsupported, name)
		}
		if newIndex < 0 {
			added := sequenceRow{rowid: 1, name: name}
			if newIndex = len(newRows); newIndex > 0 {
				added.rowid += newRows[newIndex-1].rowid
			}
			newRows = append(newRows, added)
		}
		newRows[newIndex].seq = strconv.FormatInt(max(newKey, m.raisedKeys[name]), 10)
	}
	for _, edit := range listSequenceEdits(ownRows, newRows) {
		if err := m.connection.Execute(edit); err != nil {
			return err
		}
	}
	return nil
}
