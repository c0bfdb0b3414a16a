package writer

import (
	"quorate/internal/sql/database"
	"quorate/internal/sql/rowchange"
)

// MoveTracker keeps the job records consistent with the changes of rows' keys.
type MoveTracker interface {
	// ListTables returns the value for rowchange.Moves.Tables.
	ListTables(records database.Records) []string
	// ApplyMoves is the JobUpdate that must commit together with moves. Its error refuses the transaction.
	ApplyMoves(head *Head, records database.Records, moves *rowchange.Moves) (database.Records, error)
}

// SetMoveTracker must precede Start.
func (w *Writer) SetMoveTracker(tracker MoveTracker) { w.moveTracker = tracker }

// ListTrackedTables returns MoveTracker.ListTables for the present job records.
func (h *Head) ListTrackedTables() []string {
	e := h.executor
	if e.trackedTables == nil && e.moveTracker != nil {
		e.trackedTables = append([]string{}, e.moveTracker.ListTables(e.jobRecords)...)
	}
	return e.trackedTables
}

// applyMoves is the JobUpdate of the open transaction.
func (e *executor) applyMoves() (changedRecords database.Records, err error) {
	if update := e.running.options.UpdateJobs; update != nil {
		changedRecords, err = update()
	}
	if err != nil || e.session.Moves.IsEmpty() {
		return changedRecords, err
	}
	records := e.jobRecords
	if changedRecords != nil {
		records = changedRecords
	}
	if records, err = e.moveTracker.ApplyMoves(&Head{e}, records, &e.session.Moves); records == nil {
		return changedRecords, err
	}
	return records, err
}

// commitWithMoves commits the open transaction, together with the state of the jobs that follows from its moves.
func (e *executor) commitWithMoves() error {
	records, err := e.jobDatabase.runUpdate(e.applyMoves)
	if err != nil {
		return err
	}
	if err := e.session.Commit(); err != nil || records == nil {
		return err
	}
	if err := (&Head{e}).SetJobRecords(records); err != nil {
		return storeError{err} // The transaction has committed, so it must not be sealed alone.
	}
	return nil
}
