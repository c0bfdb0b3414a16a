package vector

import (
	"slices"

	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
)

// Expand repeats each row of Input for each row of a set-returning function, whose Arguments read Input.
type Expand struct {
	Input         Operator
	Function      *builtin.Function
	Arguments     []Expression
	ArgumentTypes []*types.Type
	// Columns are those of the function, followed by one that numbers the rows of each call from 1.
	Columns []*Column
	// KeepsRows passes a row for which the function has none, with NULL in Columns.
	KeepsRows bool
}

func (e *Expand) hasColumn(column *Column) bool {
	return slices.Contains(e.Columns, column) || e.Input.hasColumn(column)
}

func (e *Expand) run(x *Execution, r request, consume consumer) {
	input := r.restrictTo(e.Input, nil)
	input.columns = ListColumns(input.columns, e.Arguments...)
	for _, filter := range r.filters {
		if e.Input.hasColumn(filter.column) {
			input.filters = append(input.filters, filter)
		}
	}
	e.Input.run(x, input, func(b *batch) { e.expandBatch(b, consume) })
}

func (e *Expand) expandBatch(b *batch, consume consumer) {
	arguments, call := b.vectorLists.allocate(len(e.Arguments)), make([]query.Value, 1+len(e.Arguments))
	for index, argument := range e.Arguments {
		arguments[index] = argument.evaluate(b).convertToValues(b.arena)
	}
	if call[0] = query.NewInteger(int64(e.Function.OID)); e.Function.NeedsTypes {
		for _, argumentType := range e.ArgumentTypes {
			call = append(call, query.NewInteger(int64(argumentType.OID)))
		}
	}
	output := expansion{Expand: e, input: b, consume: consume, mark: b.getMark()}
	var packed []byte
	var reservation builtin.Reservation
	defer reservation.Release()
	for row := range b.rowCount {
		for index, argument := range arguments {
			call[1+index] = argument.values[row]
		}
		packed = types.AppendRow(packed[:0], call)
		readRow, err := b.call.DispatchRows(packed, &reservation)
		requireSuccess(err)
		for number := int64(1); ; number++ {
			values, err := readRow()
			if requireSuccess(err); values == nil {
				if number == 1 && e.KeepsRows {
					output.addRow(row, nil, query.Value{})
				}
				break
			}
			output.addRow(row, values, query.NewInteger(number))
		}
		if row%rowsPerProgressCheck == rowsPerProgressCheck-1 {
			b.checkProgress()
		}
	}
	output.flush()
}

// expansion collects the next batch that derives from input, in the arena after mark.
type expansion struct {
	*Expand
	input   *batch
	consume consumer
	mark    arenaMark
	// rows is nil between batches.
	rows      []int32
	values    [][]query.Value
	byteCount int
}

// addRow takes nil for a row of nulls.
func (e *expansion) addRow(row int, values []query.Value, number query.Value) {
	a := e.input.arena
	if e.rows == nil {
		e.rows, e.values = a.rows.allocate(targetRowCount)[:0], e.values[:0]
		for range e.Columns {
			e.values = append(e.values, a.values.allocateZeros(targetRowCount))
		}
	}
	for index, value := range values[:min(len(values), len(e.Columns)-1)] {
		e.values[index][len(e.rows)], e.byteCount = a.copyValue(value), e.byteCount+len(value.Bytes())
	}
	e.values[len(e.Columns)-1][len(e.rows)] = number
	if e.rows = append(e.rows, int32(row)); len(e.rows) == targetRowCount || e.byteCount >= targetBatchBytes {
		e.flush()
	}
}

func (e *expansion) flush() {
	if e.rows == nil {
		return
	}
	b := e.input.deriveBatch(e.rows, nil)
	for index, column := range e.Columns {
		b.columns[column.id] = b.newVector(vector{values: e.values[index][:b.rowCount]}).convertToWords(b.arena, column.class)
	}
	e.consume(b)
	e.input.release(e.mark)
	e.rows, e.byteCount = nil, 0
	e.input.checkProgress()
}
