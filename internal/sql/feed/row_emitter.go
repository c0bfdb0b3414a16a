package feed

import (
	"cmp"
	"slices"

	"quorate/internal/query/change"
	"quorate/internal/sql/fileformat"
	"quorate/internal/sql/rowdiff"
)

// maxRetainedBytes limits the changes of one table that stay in memory between the passes. More are read from the pages again.
const maxRetainedBytes = 1 << 20

// rowEmitter produces the events of one batch.
type rowEmitter struct {
	handle         change.Handler
	event          change.Event
	oldRow, newRow rowBuffer
	retained       []rowdiff.Change
}

func (e *rowEmitter) emit(kind change.Kind, subject, previous *change.Table) error {
	e.event.Kind, e.event.Table, e.event.Previous, e.event.Old, e.event.New = kind, subject, previous, nil, nil
	return e.handle(&e.event)
}

// emitRow takes nil for the record that the change lacks.
func (e *rowEmitter) emitRow(t *table, rowid int64, oldRecord, newRecord []byte) error {
	event := &e.event
	event.Kind, event.Table, event.Previous, event.Old, event.New = change.KindUpdate, t.Table, nil, nil, nil
	var oldError, newError error
	if oldRecord == nil {
		event.Kind = change.KindInsert
	} else {
		event.Old, oldError = e.oldRow.formatRow(t, rowid, oldRecord)
	}
	if newRecord == nil {
		event.Kind = change.KindDelete
	} else {
		event.New, newError = e.newRow.formatRow(t, rowid, newRecord)
	}
	// Two records can hold the same values, such as one without an added column and its rewritten form.
	if err := cmp.Or(oldError, newError); err != nil || event.Kind == change.KindUpdate && slices.EqualFunc(event.Old, event.New, change.IsSameValue) {
		return err
	}
	return e.handle(event)
}

func (e *rowEmitter) emitAllRows(t *table, file *fileformat.File) error {
	return file.VisitRows(t.root, func(rowid int64, record []byte) error { return e.emitRow(t, rowid, nil, record) })
}

// emitChanges orders the changes of t so that a copy with the same unique indexes can apply them one by one: deletions, updates,
// insertions. Two updates of unique values may need each other's former value, so they become deletions and insertions.
func (e *rowEmitter) emitChanges(t *table, visitChanges func(visit func(rowdiff.Change) error) error) error {
	changesUniqueValue := func(changed rowdiff.Change) bool {
		return t.changesUniqueValue(e.oldRow.decodeRow(t, changed.Rowid, changed.Old), e.newRow.decodeRow(t, changed.Rowid, changed.New))
	}
	var retainedBytes, insertCount, updateCount, uniqueUpdateCount int
	hasUniqueFields := t.hasUniqueFields()
	defer func() { clear(e.retained) }()
	e.retained = e.retained[:0]
	err := visitChanges(func(changed rowdiff.Change) error {
		switch {
		case changed.New == nil:
			return e.emitRow(t, changed.Rowid, changed.Old, nil)
		case changed.Old == nil:
			insertCount++
		case hasUniqueFields && changesUniqueValue(changed):
			uniqueUpdateCount++
		default:
			updateCount++
		}
		if retainedBytes += len(changed.Old) + len(changed.New); retainedBytes <= maxRetainedBytes {
			e.retained = append(e.retained, changed)
		}
		return nil
	})
	if retainedBytes <= maxRetainedBytes {
		visitChanges = e.visitRetained
	}
	splitsUpdates := uniqueUpdateCount > 1
	if err == nil && updateCount+uniqueUpdateCount > 0 {
		// An update that keeps its unique values conflicts with nothing, so it may precede a deletion.
		err = visitChanges(func(changed rowdiff.Change) error {
			if changed.Old == nil || changed.New == nil {
				return nil
			} else if splitsUpdates && changesUniqueValue(changed) {
				changed.New = nil
			}
			return e.emitRow(t, changed.Rowid, changed.Old, changed.New)
		})
	}
	if err != nil || insertCount == 0 && !splitsUpdates {
		return err
	}
	return visitChanges(func(changed rowdiff.Change) error {
		if changed.New != nil && (changed.Old == nil || splitsUpdates && changesUniqueValue(changed)) {
			return e.emitRow(t, changed.Rowid, nil, changed.New)
		}
		return nil
	})
}

func (e *rowEmitter) visitRetained(visit func(rowdiff.Change) error) error {
	for _, changed := range e.retained {
		if err := visit(changed); err != nil {
			return err
		}
	}
	return nil
}

// hasUniqueFields reports whether an update can change a unique value.
func (t *table) hasUniqueFields() bool {
	for index := range t.sources {
		if t.sources[index].isUnique && t.sources[index].fieldIndex >= t.layout.keyFieldCount {
			return true
		}
	}
	return false
}
