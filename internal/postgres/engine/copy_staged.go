package engine

import (
	"quorate/internal/postgres/catalog"
	"quorate/internal/query"
	"quorate/internal/sql/staged"
)

// writeCopyPlan implements query.LoadDescribe.
func (e *Executor) writeCopyPlan(table *catalog.Relation, columns []*catalog.Column, isRowByRow bool, results query.ResultWriter) error {
	plan, err := e.planCopy(table, columns, isRowByRow)
	if err != nil {
		return err
	}
	if err = results.BeginRows(copyColumns); err == nil {
		err = results.WriteRow([]query.Value{query.NewBlob(staged.Encode(plan))})
	}
	if err != nil {
		return DeliveryError{err}
	}
	return nil
}

// openLoad attaches the staged records if it can, and makes source read the other rows.
func (e *Executor) openLoad(source *copySource, columns []*catalog.Column, isRowByRow bool) (attachedCount int64, _ error) {
	load, err := staged.OpenLoad(e.connection, e.statement.Load, source.table.GetSource())
	if err != nil {
		return 0, err
	}
	fields, _ := e.listCopyFields(columns)
	keys, err := e.findSerialKeys(source.table, columns)
	if err != nil {
		return 0, err
	}
	if load.RowCount > 0 && load.PlanHash != (CopyPlan{Fields: fields, HasSerialKey: keys != nil}).ComputeHash() {
		return 0, staged.ErrTargetChanged
	}
	source.load = load
	if isRowByRow || e.checksChangedRows(source.table) || !load.CanAttach() {
		return 0, nil
	}
	if err := e.requestAccess(AccessTransaction, "COPY FROM"); err != nil {
		return 0, err
	}
	// A transaction that has written to the empty table must end first.
	if err := e.connection.ExcludeWrites(source.table.GetSource()); err != nil {
		return 0, err
	}
	if source.keys = keys; keys != nil {
		if isDrawn, err := keys.drawRange(load.LastRowid-load.RowCount+1, load.LastRowid); !isDrawn {
			return 0, err
		}
	}
	if isAttached, err := load.Attach(); !isAttached {
		return 0, err
	}
	if keys != nil {
		keys.next = keys.end
	}
	source.lineNumber += load.RowCount
	return load.RowCount, nil
}

// readStagedRow is parseRow for the records and chunks of s.load.
func (s *copySource) readStagedRow() (_ []query.Value, found bool, _ error) {
	record, err := s.load.ReadRecord()
	if err != nil {
		return nil, false, err
	}
	if record != nil {
		s.lineNumber, s.row = s.lineNumber+1, s.row[:0]
		for _, column := range s.columns {
			s.row = append(s.row, s.load.GetColumn(record, column.Number-1))
		}
		return s.row, true, nil
	}
	for {
		if s.reader != nil {
			if row, found, err := s.parseRow(); found || err != nil {
				return row, found, err
			}
		}
		chunk, err := s.load.ReadChunk()
		if chunk == nil || err != nil {
			return nil, false, err
		}
		if err := s.startChunk(chunk[1:], chunk[0] != 0); err != nil {
			return nil, false, err
		}
	}
}
