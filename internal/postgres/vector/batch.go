package vector

import (
	"slices"

	"quorate/internal/postgres/types"
)

const (
	// A source ends a batch at about targetRowCount rows or targetBatchBytes. No batch has more than maxRowCount rows, or none.
	targetRowCount, maxRowCount = 768, 2048
	targetBatchBytes            = 256 << 10
)

// identityRows lists every row of a batch.
var identityRows = func() (rows [maxRowCount]int32) {
	for row := range rows {
		rows[row] = int32(row)
	}
	return rows
}()

func isIdentity(rows []int32) bool { return len(rows) > 0 && &rows[0] == &identityRows[0] }

// Column identifies a value of the rows that pass between operators. It is also the Expression that reads that value.
type Column struct {
	Type  *types.Type
	id    int
	class class
}

// NewColumn returns a column for the operators of x. It must precede Run.
func (x *Execution) NewColumn(t *types.Type) *Column {
	x.columnCount++
	return &Column{Type: t.GetBase(), id: x.columnCount - 1, class: classifyType(t)}
}

// addColumns returns the union of columns, which it does not change, and added.
func addColumns(columns []*Column, added ...*Column) []*Column {
	columns = slices.Clip(columns)
	for _, column := range added {
		if !slices.Contains(columns, column) {
			columns = append(columns, column)
		}
	}
	return columns
}

// columnSource decodes columns on demand.
type columnSource interface {
	// loadColumn returns nil unless the source has column.
	loadColumn(a *arena, column *Column, rows []int32) *vector
}

// batch is a sequence of rows. A column comes from the first of columns, source and parent that has it, and is NULL otherwise.
type batch struct {
	*worker
	rowCount int
	// columns is indexed by Column.id.
	columns []*vector
	source  columnSource
	parent  *batch
	// parentRows has the row of parent for each row.
	parentRows []int32
}

// consumer receives batches from several workers at once. A batch is valid until it returns.
type consumer func(b *batch)

func (w *worker) newBatch(rowCount int, source columnSource) *batch {
	b := &w.batches.allocate(1)[0]
	*b = batch{worker: w, rowCount: rowCount, source: source, columns: w.vectorLists.allocateZeros(w.execution.columnCount)}
	return b
}

func (b *batch) listRows() []int32 { return identityRows[:b.rowCount] }

// deriveBatch returns the given rows of b, which may repeat.
func (b *batch) deriveBatch(rows []int32, source columnSource) *batch {
	derived := b.newBatch(len(rows), source)
	derived.parent, derived.parentRows = b, rows
	return derived
}

// selectRows returns the given rows of b, which ascend, or nil if there are none.
func (b *batch) selectRows(rows []int32) *batch {
	switch len(rows) {
	case 0:
		return nil
	case b.rowCount:
		return b
	}
	return b.deriveBatch(rows, nil)
}

// listRowsWhere returns the rows at which the truth of a word is expected.
func (a *arena) listRowsWhere(words []int64, expected bool) []int32 {
	rows, count := a.rows.allocate(len(words)), 0
	for row, word := range words {
		rows[count] = int32(row)
		count += int(convertBool(word != 0 == expected))
	}
	return rows[:count]
}

// filterRows returns the rows that meet all conditions, or nil if there are none.
func (b *batch) filterRows(conditions []Expression) *batch {
	for index := 0; index < len(conditions) && b != nil; index++ {
		b = b.selectRows(b.listRowsWhere(conditions[index].evaluate(b).words, true))
	}
	return b
}

// findOriginRows returns the row of origin for each row of b, which is origin or derives from it.
func (b *batch) findOriginRows(origin *batch) []int32 {
	rows := b.listRows()
	for ; b != origin; b = b.parent {
		rows = gatherElements(&b.rows, b.parentRows, rows)
	}
	return rows
}

func (b *batch) getColumn(column *Column) *vector {
	if b.columns[column.id] == nil {
		b.columns[column.id] = b.loadRows(column, b.listRows())
	}
	return b.columns[column.id]
}

func (b *batch) getColumns(columns []*Column) []*vector {
	vectors := b.vectorLists.allocate(len(columns))
	for index, column := range columns {
		vectors[index] = b.getColumn(column)
	}
	return vectors
}

func (b *batch) loadRows(column *Column, rows []int32) *vector {
	a := b.arena
	for ; b != nil; b = b.parent {
		if cached := b.columns[column.id]; cached != nil {
			return cached.gather(a, rows)
		}
		if b.source != nil {
			if loaded := b.source.loadColumn(a, column, rows); loaded != nil {
				return loaded
			}
		}
		if b.parent != nil {
			rows = gatherElements(&a.rows, b.parentRows, rows)
		}
	}
	return a.newNulls(len(rows), column.class)
}
