package vector

import (
	"slices"

	"quorate/internal/postgres/numeric"
	"quorate/internal/query"
	"quorate/internal/sql/btree"
	"quorate/internal/sql/fileformat"
)

// RowidField stands for the rowid among the fields of a table.
const RowidField = -1

const (
	// leavesPerRead is the number of pages that a worker holds.
	leavesPerRead = 32
	// A scan has about tasksPerWorker tasks for each worker, unless they would have more than maxLeavesPerTask leaves.
	tasksPerWorker, maxLeavesPerTask = 8, 256
)

// Scan reads the rows of Table that meet all Conditions, in the order of their rowids.
type Scan struct {
	Table      *Table
	Conditions []Expression

	columns []*Column
	fields  []int
}

// AddColumn makes column a field of the table, or RowidField.
func (s *Scan) AddColumn(column *Column, field int) {
	s.columns, s.fields = append(s.columns, column), append(s.fields, field)
}

func (s *Scan) hasColumn(column *Column) bool { return slices.Contains(s.columns, column) }

func (s *Scan) getField(column *Column) int { return s.fields[slices.Index(s.columns, column)] }

// tableReader is the columnSource of one worker's part of a scan.
type tableReader struct {
	*btree.RowBatch
	scan   *Scan
	memory reservation
}

func (s *Scan) newReader(w *worker, columns []*Column) *tableReader {
	fieldCount := 0
	for _, column := range columns {
		fieldCount = max(fieldCount, s.getField(column)+1)
	}
	reader := &tableReader{RowBatch: &w.tableRows, scan: s}
	reader.Reset(s.Table.tree, s.Table.Defaults[:fieldCount])
	reader.IgnoresRowids = len(columns) == 0
	return reader
}

func (s *Scan) run(x *Execution, r request, consume consumer) {
	columns, readers := ListColumns(r.columns, s.Conditions...), make([]*tableReader, len(x.workers))
	filters := prepareFilters(x, r.filters, s.Table.RowCount)
	for _, filter := range filters {
		columns = addColumns(columns, filter.column)
	}
	states := make([][]filterState, len(x.workers))
	startTask := func(w *worker) (*tableReader, consumer) {
		if readers[w.index] == nil {
			readers[w.index], states[w.index] = s.newReader(w, columns), newFilterStates(filters)
		}
		return readers[w.index], func(b *batch) {
			if b = applyFilters(b, states[w.index], true).filterRows(s.Conditions); b != nil {
				if b = applyFilters(b, states[w.index], false); b != nil {
					consume(b)
				}
			}
		}
	}
	var held reservation
	if rowids, isFound := s.searchIndexes(x, filters, &held); isFound {
		s.fetchRows(x, rowids, startTask)
		free(&x.memory, rowids)
	} else {
		s.scanLeaves(x, startTask)
	}
	held.resize(&x.memory, 0)
	for _, reader := range readers {
		if reader != nil {
			reader.memory.resize(&x.memory, 0)
		}
	}
}

func (s *Scan) scanLeaves(x *Execution, startTask func(*worker) (*tableReader, consumer)) {
	tree, rowids, taskCount := s.Table.tree, s.findRowidRange(), tasksPerWorker*len(x.workers)
	level, err := tree.ReadRootLevel()
	if err == nil {
		level, err = tree.Descend(level, rowids, max(taskCount, int(s.Table.LeafCount)/(4*maxLeavesPerTask)))
	}
	requireSuccess(err)
	pagesPerTask := 1
	if level.Height == 0 {
		pagesPerTask = min(max(len(level.Pages)/taskCount, leavesPerRead), maxLeavesPerTask)
	}
	chunks := slices.Collect(slices.Chunk(level.Pages, pagesPerTask))
	x.runTasks(len(chunks), func(w *worker, index int) {
		reader, consume := startTask(w)
		leaves, err := tree.Descend(btree.Level{Pages: chunks[index], Height: level.Height}, rowids, 1<<31)
		requireSuccess(err)
		if len(leaves.Pages) > leavesPerRead {
			x.storage.PrefetchPages(leaves.Pages)
		}
		for numbers := range slices.Chunk(leaves.Pages, leavesPerRead) {
			requireSuccess(x.storage.ReadPages(numbers, reader.ReplacePages(len(numbers)), len(chunks)*len(leaves.Pages)))
			reader.emitLeaves(w, len(numbers), consume)
		}
	})
}

func (r *tableReader) emitLeaves(w *worker, leafCount int, consume consumer) {
	const maxCellCount = len(fileformat.Page{}) / 4
	for leaf, cell := 0, 0; leaf < leafCount; {
		var err error
		if cell, err = r.AddLeafRows(leaf, cell); cell == 0 {
			leaf++
		}
		requireSuccess(err)
		if len(r.Rowids) > maxRowCount-maxCellCount || r.CountRecordBytes() >= targetBatchBytes || leaf == leafCount {
			r.emitRows(w, consume)
		}
	}
}

func (r *tableReader) emitRows(w *worker, consume consumer) {
	if r.memory.resize(&w.execution.memory, r.SizeBytes()); len(r.Rowids) > 0 {
		mark := w.getMark()
		consume(w.newBatch(len(r.Rowids), r))
		w.release(mark)
		r.RemoveRows()
	}
	w.checkProgress()
}

// fetchRows takes rowids in ascending order.
func (s *Scan) fetchRows(x *Execution, rowids []int64, startTask func(*worker) (*tableReader, consumer)) {
	const minRowsPerTask, maxRowsPerTask, rowsPerBatch = 64, 8192, 256
	chunks := slices.Collect(slices.Chunk(rowids, min(max(len(rowids)/(tasksPerWorker*len(x.workers)), minRowsPerTask), maxRowsPerTask)))
	cursors, tree := make([]*btree.Cursor, len(x.workers)), x.openTree(s.Table.tree.Root, min(len(rowids), int(s.Table.LeafCount)))
	x.runTasks(len(chunks), func(w *worker, index int) {
		reader, consume := startTask(w)
		if cursors[w.index] == nil {
			cursors[w.index] = btree.NewCursor(tree)
		}
		for _, rowid := range chunks[index] {
			_, err := reader.AddRow(cursors[w.index], rowid)
			if requireSuccess(err); len(reader.Rowids) == rowsPerBatch || reader.CountRecordBytes() >= targetBatchBytes {
				reader.emitRows(w, consume)
			}
		}
		reader.emitRows(w, consume)
	})
}

func (r *tableReader) loadColumn(a *arena, column *Column, rows []int32) *vector {
	index := slices.Index(r.scan.columns, column)
	if index < 0 {
		return nil
	}
	field := r.scan.fields[index]
	switch {
	case field == RowidField:
		return a.newVector(vector{words: gatherElements(&a.words, r.Rowids, rows)})
	case column.class == classInteger:
		return r.loadIntegers(a, field, rows)
	case column.class == classDecimal:
		if v := r.loadDecimals(a, field, rows); v != nil {
			return v
		}
	}
	v := a.newValues(len(rows))
	for index, row := range rows {
		if text := r.GetText(field, row); text != nil {
			v.values[index] = query.NewTextBytes(text)
		} else {
			v.values[index] = r.GetValue(field, row)
		}
	}
	return v
}

func (r *tableReader) loadIntegers(a *arena, field int, rows []int32) *vector {
	v := a.newWords(len(rows), classInteger)
	for index, otherCount := 0, r.ReadIntegers(field, rows, v.words); otherCount > 0; index++ {
		if v.words[index] != 0 {
			continue
		}
		if kind := r.GetValue(field, rows[index]).Kind(); kind == query.KindNull {
			v.setNull(a, index)
			otherCount--
		} else if kind != query.KindInteger {
			failWith("field %d of row %d is stored as %s, expected an integer", field, r.Rowids[rows[index]], kind)
		}
	}
	return v
}

// loadDecimals returns nil if a value has no compact form.
func (r *tableReader) loadDecimals(a *arena, field int, rows []int32) *vector {
	v := a.newWords(len(rows), classDecimal)
	for index, row := range rows {
		if text := r.GetText(field, row); text != nil {
			word, fits := numeric.DecodeCompact(text)
			if v.words[index] = int64(word); !fits {
				return nil
			}
		} else if isNullValue(r.GetValue(field, row)) {
			v.setNull(a, index)
		} else {
			return nil
		}
	}
	return v
}
