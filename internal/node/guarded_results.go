package node

import (
	"sync"

	"quorate/internal/consensus/raft"
	"quorate/internal/sql/query"
)

// guardedResults passes results on only if the node still led term when the first one appeared.
type guardedResults struct {
	query.ResultWriter
	node            *Node
	term            raft.Term // 0 if a remote leader makes the check.
	hasStarted      bool
	hasWriterFailed bool
}

var guardedResultsPool = sync.Pool{New: func() any { return new(guardedResults) }}

func (g *guardedResults) start() error {
	if !g.hasStarted && g.term != 0 {
		if err := g.node.checkTerm(g.term); err != nil {
			return err
		}
	}
	g.hasStarted = true
	return nil
}

func (g *guardedResults) BeginRows(columns []query.Column) error {
	if err := g.start(); err != nil {
		return err
	}
	return g.recordWriterError(g.ResultWriter.BeginRows(columns))
}

func (g *guardedResults) WriteRow(row []query.Value) error {
	return g.recordWriterError(g.ResultWriter.WriteRow(row))
}

func (g *guardedResults) EndStatement(outcome query.Outcome) error {
	if err := g.start(); err != nil {
		return err
	}
	return g.recordWriterError(g.ResultWriter.EndStatement(outcome))
}

func (g *guardedResults) recordWriterError(err error) error {
	g.hasWriterFailed = g.hasWriterFailed || err != nil
	return err
}
