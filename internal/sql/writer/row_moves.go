package writer

import (
	"quorate/internal/sql/database"
	"quorate/internal/sql/session"
)

// MoveTracker keeps the job records consistent with the changes of rows' keys.
type MoveTracker interface {
	// ListTables returns the value for session.RowMoves.Tables.
	ListTables(records database.Records) []string
	// ApplyMoves returns the job records that must commit together with moves, or nil if they are unchanged.
	// Its error is a *query.Error that refuses the transaction.
	ApplyMoves(records database.Records, moves *session.RowMoves) (database.Records, error)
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

// commitWithMoves commits the open transaction, together with the job records that follow from its moves.
func (e *executor) commitWithMoves() (err error) {
	var records database.Records
	if moves := &e.session.Moves; !moves.IsEmpty() {
		if records, err = e.moveTracker.ApplyMoves(e.jobRecords, moves); err != nil {
			return err
		}
	}
	if err := e.session.Commit(); err != nil || records == nil {
		return err
	}
	if err := (&Head{e}).SetJobRecords(records); err != nil {
		return storeError{err} // The transaction has committed, so it must not be sealed alone.
	}
	return nil
}
