package query

import (
	"slices"
	"strings"
)

// Result is the whole result of one statement.
type Result struct {
	Columns []Column
	Rows    [][]Value
	Outcome
}

// Collector is a ResultWriter that keeps a copy of every result in memory.
type Collector struct {
	Results []Result
	current Result
}

// BeginRows implements ResultWriter.
func (c *Collector) BeginRows(columns []Column) error {
	c.current.Columns = columns
	return nil
}

// WriteRow implements ResultWriter.
func (c *Collector) WriteRow(row []Value) error {
	row = slices.Clone(row)
	for index := range row {
		row[index].content = strings.Clone(row[index].content)
	}
	c.current.Rows = append(c.current.Rows, row)
	return nil
}

// EndStatement implements ResultWriter.
func (c *Collector) EndStatement(outcome Outcome) error {
	c.current.Outcome = outcome
	c.Results = append(c.Results, c.current)
	c.current = Result{}
	return nil
}
