package router

import (
	"sync"

	"quorate/internal/query"
)

// trackedResults records whether a request has produced results, after which it must not run again,
// and whether their consumer has failed.
type trackedResults struct {
	query.ResultWriter
	hasStarted      bool
	hasWriterFailed bool
}

var trackedResultsPool = sync.Pool{New: func() any { return new(trackedResults) }}

func (t *trackedResults) BeginRows(columns []query.Column) error {
	return t.recordWrite(t.ResultWriter.BeginRows(columns))
}

func (t *trackedResults) WriteRow(row []query.Value) error {
	return t.recordWrite(t.ResultWriter.WriteRow(row))
}

func (t *trackedResults) EndStatement(outcome query.Outcome) error {
	return t.recordWrite(t.ResultWriter.EndStatement(outcome))
}

func (t *trackedResults) recordWrite(err error) error {
	t.hasStarted = true
	t.hasWriterFailed = t.hasWriterFailed || err != nil
	return err
}
