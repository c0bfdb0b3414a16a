package vector

import (
	"slices"

	"quorate/internal/query"
)

// Filter passes the rows that meet all Conditions, which it tests in order.
type Filter struct {
	Input      Operator
	Conditions []Expression
}

func (f *Filter) hasColumn(column *Column) bool { return f.Input.hasColumn(column) }

func (f *Filter) run(x *Execution, r request, consume consumer) {
	f.Input.run(x, request{ListColumns(r.columns, f.Conditions...), r.filters}, func(b *batch) {
		if b = b.filterRows(f.Conditions); b != nil {
			consume(b)
		}
	})
}

// Project adds Columns, whose Values read the columns of Input. It computes only those that are needed.
type Project struct {
	Input   Operator
	Columns []*Column
	Values  []Expression
}

func (p *Project) hasColumn(column *Column) bool {
	return slices.Contains(p.Columns, column) || p.Input.hasColumn(column)
}

func (p *Project) run(x *Execution, r request, consume consumer) {
	var input request
	var computed []int
	for _, column := range r.columns {
		if index := slices.Index(p.Columns, column); index >= 0 {
			input.columns, computed = ListColumns(input.columns, p.Values[index]), append(computed, index)
		} else {
			input.columns = addColumns(input.columns, column)
		}
	}
	for _, filter := range r.filters {
		if index := slices.Index(p.Columns, filter.column); index < 0 {
			input.filters = append(input.filters, filter)
		} else if origin, isColumn := p.Values[index].(*Column); isColumn && origin.Type.Collation == filter.column.Type.Collation {
			input.filters = append(input.filters, keyFilter{origin, filter.keys})
		}
	}
	p.Input.run(x, input, func(b *batch) {
		for _, index := range computed {
			b.columns[p.Columns[index].id] = p.Values[index].evaluate(b)
		}
		consume(b)
	})
}

// Append passes the rows of each of Inputs, which all have Columns.
type Append struct {
	Inputs  []Operator
	Columns []*Column
}

func (a *Append) hasColumn(column *Column) bool { return slices.Contains(a.Columns, column) }

func (a *Append) run(x *Execution, r request, consume consumer) {
	for _, input := range a.Inputs {
		input.run(x, r, consume)
	}
}

// Values produces constant rows.
type Values struct {
	Columns []*Column
	Rows    [][]query.Value
}

func (v *Values) hasColumn(column *Column) bool { return slices.Contains(v.Columns, column) }

func (v *Values) run(x *Execution, _ request, consume consumer) {
	chunks := slices.Collect(slices.Chunk(v.Rows, targetRowCount))
	x.runTasks(len(chunks), func(w *worker, index int) {
		b := w.newBatch(len(chunks[index]), nil)
		for field, column := range v.Columns {
			values := w.newValues(b.rowCount)
			for row := range values.values {
				values.values[row] = chunks[index][row][field]
			}
			b.columns[column.id] = values.convertToWords(w.arena, column.class)
		}
		consume(b)
	})
}

// SharedRows computes Columns of Input once for several operators of one Execution.
type SharedRows struct {
	Input   Operator
	Columns []*Column
	rows    *spool
}

// SharedScan reads Shared, with a column of its own for each of that.
type SharedScan struct {
	Shared  *SharedRows
	Columns []*Column
}

func (s *SharedScan) hasColumn(column *Column) bool { return slices.Contains(s.Columns, column) }

func (s *SharedScan) run(x *Execution, _ request, consume consumer) {
	if s.Shared.rows == nil {
		s.Shared.rows = x.spoolInOrder(s.Shared.Input, s.Shared.Columns)
	}
	renamed := *s.Shared.rows
	renamed.columns = s.Columns
	renamed.emitAll(consume)
}

// spoolInOrder runs input, and stores its columns unpartitioned.
func (x *Execution) spoolInOrder(input Operator, columns []*Column) *spool {
	s := x.newSpool(columns, unpartitioned)
	input.run(x, request{columns: addColumns(nil, columns...)}, func(b *batch) { s.writeRows(b, b.getColumns(columns), nil) })
	s.finish()
	return s
}
