package procedural

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/lower"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// rowWriter runs a lower.RowWrite.
type rowWriter struct {
	*Runner
	*lower.RowWrite
	*writeState
}

// writeState is what the rowWriters of one action share.
type writeState struct {
	inputs   *lower.Inputs
	output   []byte
	rowCount int64
	// writtenRowids holds the rows that ON CONFLICT DO UPDATE or MERGE may not change again.
	writtenRowids map[int64]bool
}

// readOriginalRows returns the packed stored rows of a DELETE whose actions may delete or change them first.
func (w *rowWriter) readOriginalRows() (packed []byte, err error) {
	if !w.HasSelfAction || w.Event != catalog.EventDelete {
		return nil, nil
	}
	for rest := w.inputs.Buffers[w.RowStep]; len(rest) > 0 && err == nil; {
		var row []query.Value
		row, rest = types.CutRow(nil, rest)
		if row, err = w.queryRow(w.SelectSQL, nil, row[0]); err == nil {
			packed, err = appendRow(packed, row...)
		}
	}
	return packed, err
}

// fillRow returns a copy of a stored row, or nulls for nil.
func (w *rowWriter) fillRow(row []query.Value) []query.Value {
	filled := make([]query.Value, 1+len(w.Table.Columns))
	copy(filled, row)
	return filled
}

// fireBefore returns the row to write, which is the former one for a deletion, or nil if a trigger skips the write.
func (w *rowWriter) fireBefore(triggers []*catalog.Trigger, event catalog.TriggerEvent, former, current []query.Value) ([]query.Value, error) {
	writeCount := w.writeCount
	for _, trigger := range triggers {
		if !trigger.IsBefore || !trigger.IsRowLevel {
			continue
		}
		call := firing{trigger, w.Table, event, former, current}
		if isMet, err := w.meetsCondition(call); err != nil {
			return nil, err
		} else if !isMet {
			continue
		}
		returned, err := w.fireTrigger(call, nil)
		if returned == nil {
			return nil, err
		}
		if current != nil {
			current = returned
		}
	}
	if former != nil && w.writeCount != writeCount {
		if stored, err := w.queryRow(w.SelectSQL, nil, former[0]); err != nil {
			return nil, err
		} else if !slices.EqualFunc(stored, former, areIdentical) {
			return nil, query.NewSQLError("27000", "tuple to be %sd was already modified by an operation triggered by the current command", strings.ToLower(eventNames[event])).
				WithHint("Consider using an AFTER trigger instead of a BEFORE trigger to propagate changes to other rows.")
		}
	}
	if current == nil {
		return former, nil
	}
	return current, nil
}

func (w *rowWriter) queueAfter(triggers []*catalog.Trigger, event catalog.TriggerEvent, former, current []query.Value) error {
	for _, trigger := range triggers {
		call := firing{trigger, w.Table, event, former, current}
		if trigger.FormerTable != "" || trigger.CurrentTable != "" {
			if err := w.queueFiring(call); err != nil {
				return err
			}
			last := &w.queue[len(w.queue)-1]
			last.isSkipped, last.isTransition = true, true
		}
		if trigger.IsBefore || !trigger.IsRowLevel {
			continue
		}
		isMet, err := w.meetsCondition(call)
		if isMet {
			err = w.queueFiring(call)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// queryRow returns a copy of the only row of sql. Without one it returns written if sql has changed a row, or else nil.
func (w *rowWriter) queryRow(sql string, written []query.Value, arguments ...query.Value) (row []query.Value, err error) {
	changedRowCount, err := w.Host.RunSQL(sql, arguments, false, func(values []query.Value) error {
		row = copyRow(values)
		return nil
	})
	switch {
	case err != nil:
		return nil, w.explainNullKey(err)
	case row == nil && changedRowCount > 0:
		return written, nil
	}
	return row, nil
}

// explainNullKey adds the names of the table and the column to the error for a NULL in the rowid.
func (w *rowWriter) explainNullKey(err error) error {
	failure, isFailure := errors.AsType[*query.Error](err)
	if !isFailure || failure.Code != sqlstate.NotNullViolation || failure.SchemaName != "" || w.Table.RowidColumn == 0 {
		return err
	}
	explained := *failure
	explained.SchemaName = w.Host.GetScope().FindSchemaByOID(w.Table.Schema).Name
	explained.TableName, explained.ColumnName = w.Table.Name, w.Table.GetColumn(w.Table.RowidColumn).Name
	return &explained
}

// writeRow returns the stored rows before and after the write. Both are nil if nothing has changed.
func (w *rowWriter) writeRow(input []query.Value) (former, current []query.Value, err error) {
	switch w.Event {
	case catalog.EventInsert:
		return w.insertRow(input)
	case catalog.EventUpdate:
		return w.updateRow(w.Triggers, input[0], w.Columns, input[1:])
	}
	former, err = w.deleteRow(input[0])
	return former, nil, err
}

func (w *rowWriter) insertRow(values []query.Value) (former, current []query.Value, err error) {
	proposed := w.fillRow(nil)
	for position, number := range w.Columns {
		proposed[number] = values[position]
	}
	if proposed, err = w.fireBefore(w.Triggers, catalog.EventInsert, nil, proposed); proposed == nil {
		return nil, nil, err
	}
	for position, number := range w.Columns {
		values[position] = proposed[number]
	}
	current, err = w.queryRow(w.InsertSQL, proposed, values[:len(w.Columns)]...)
	switch {
	case err != nil:
		return nil, nil, err
	case current != nil:
		err = w.queueAfter(w.Triggers, catalog.EventInsert, nil, current)
	case w.FindConflict != nil:
		former, current, err = w.updateConflictingRow(proposed)
	}
	if w.FindConflict != nil && current != nil {
		w.writtenRowids[current[0].Integer()] = true
	}
	return former, current, err
}

func (w *rowWriter) updateConflictingRow(proposed []query.Value) (former, current []query.Value, err error) {
	w.inputs.Row = proposed
	packed, _, err := w.runStep(w.FindConflict, w.inputs)
	found, _ := types.CutRow(nil, packed)
	switch {
	case err != nil:
		return nil, nil, err
	case found == nil:
		return nil, nil, query.NewSQLError(sqlstate.FeatureNotSupported, "a conflict in several partial indexes is not supported together with triggers")
	case w.writtenRowids[found[0].Integer()]:
		return nil, nil, newSecondUpdateError()
	case found[1].Integer() == 0:
		return nil, nil, nil
	}
	return w.updateRow(w.UpdateTriggers, found[0], w.UpdatedColumns, found[2:])
}

func newSecondUpdateError() error {
	return query.NewSQLError(sqlstate.CardinalityViolation, "ON CONFLICT DO UPDATE command cannot affect row a second time")
}

// TrackRow implements builtin.TrackRow. Two upserts never overlap, since no function inside one can write.
func (r *Runner) TrackRow(upsertNumber, rowid int64, isWritten bool) error {
	if r.upsertNumber != upsertNumber {
		r.upsertNumber, r.upsertedRowids = upsertNumber, map[int64]bool{}
	}
	if r.upsertedRowids[rowid] {
		return newSecondUpdateError()
	}
	if isWritten {
		r.upsertedRowids[rowid] = true
	}
	return nil
}

func areIdentical(left, right query.Value) bool {
	return left.Kind() == right.Kind() && left.Integer() == right.Integer() && bytes.Equal(left.Bytes(), right.Bytes())
}

func (w *rowWriter) updateRow(triggers []*catalog.Trigger, rowid query.Value, assigned []int, values []query.Value) (former, current []query.Value, err error) {
	if former, err = w.queryRow(w.SelectSQL, nil, rowid); former == nil {
		return nil, nil, err
	}
	proposed := w.fillRow(former)
	for position, number := range assigned {
		proposed[number] = values[position]
	}
	w.copyGeneratedValues(proposed, w.fillRow(nil)) // They are computed after the triggers.
	if proposed, err = w.fireBefore(triggers, catalog.EventUpdate, former, proposed); proposed == nil {
		return nil, nil, err
	}
	proposed = slices.Clone(proposed) // A trigger may have returned OLD.
	w.copyGeneratedValues(proposed, former)
	var numbers []int
	arguments, isChanged := []query.Value{rowid}, func(number int) bool { return !areIdentical(former[number], proposed[number]) }
	for index := range w.Table.Columns {
		if column := &w.Table.Columns[index]; !column.IsDropped && column.Generated == nil && (slices.Contains(assigned, column.Number) || isChanged(column.Number)) {
			numbers, arguments = append(numbers, column.Number), append(arguments, proposed[column.Number])
		}
	}
	for _, key := range w.TriggeredKeys {
		if slices.ContainsFunc(key.ForeignKey.Columns, isChanged) {
			return nil, nil, query.NewSQLError(sqlstate.FeatureNotSupported, `an ON UPDATE action of foreign key "%s" that fires triggers is not supported`, key.Name)
		}
	}
	if current, err = w.queryRow(w.FormatUpdate(numbers), proposed, arguments...); current == nil {
		return nil, nil, err
	}
	if err := w.runInexactActions(former, current); err != nil {
		return nil, nil, err
	}
	return former, current, w.queueAfter(triggers, catalog.EventUpdate, former, current)
}

func (w *rowWriter) copyGeneratedValues(target, source []query.Value) {
	for index := range w.Table.Columns {
		if w.Table.Columns[index].Generated != nil {
			target[1+index] = source[1+index]
		}
	}
}

func (w *rowWriter) deleteRow(rowid query.Value) (former []query.Value, err error) {
	key := rowKey{w.Table.OID, rowid.Integer()}
	if slices.Contains(w.deletions, key) { // The row references itself, directly or not.
		return nil, nil
	}
	if former, err = w.queryRow(w.SelectSQL, nil, rowid); former == nil {
		return nil, err
	}
	if former, err = w.fireBefore(w.Triggers, catalog.EventDelete, former, nil); former == nil {
		return nil, err
	}
	if len(w.deletions) == maxCallDepth {
		return nil, query.NewSQLError(sqlstate.StatementTooComplex, "stack depth limit exceeded")
	}
	w.deletions = append(w.deletions, key)
	for index := 0; index < len(w.TriggeredKeys) && err == nil; index++ {
		_, err = w.runKeyAction(w.TriggeredKeys[index], former, true) // SQLite's own action would fire no trigger.
	}
	if w.deletions = w.deletions[:len(w.deletions)-1]; err != nil {
		return nil, err
	}
	if former, err = w.queryRow(w.DeleteSQL, former, rowid); former == nil {
		return nil, err
	}
	return former, w.queueAfter(w.Triggers, catalog.EventDelete, former, nil)
}

// InsertRows inserts rows of values for columns one at a time, as COPY must if the table has triggers, or defaults that
// call functions. readRow returns nil after the last row.
func (r *Runner) InsertRows(table *catalog.Relation, columns []*catalog.Column, readRow func() ([]query.Value, error)) (rowCount int64, err error) {
	scope, f := r.Host.GetScope(), r.newHelperFrame(table)
	arguments, names, parameters := make(variableStack, len(columns)), make([]string, len(columns)), make([]string, len(columns))
	for index, column := range columns {
		names[index], parameters[index] = types.QuoteIdentifier(column.Name), "$"+strconv.Itoa(index+1)
		arguments[index] = variable{name: parameters[index], declared: ir.Typed{Type: scope.GetType(column.Type), Modifier: column.Modifier}}
	}
	insert := &fragment{fmt.Sprintf("INSERT INTO %s (%s) OVERRIDING SYSTEM VALUE VALUES (%s)",
		scope.QualifyName(table.Schema, table.Name), strings.Join(names, ", "), strings.Join(parameters, ", "))}
	for f.keepsQueue = true; ; {
		row, err := readRow()
		if err != nil {
			return 0, err
		} else if row == nil {
			return rowCount, r.FireTriggers()
		}
		for index := range arguments {
			arguments[index].value = row[index]
		}
		set, err := f.runCached(insert, insert.sql, arguments, conversion{})
		if rowCount += set.rowCount; err != nil {
			return 0, err
		}
	}
}
