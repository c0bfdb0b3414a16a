package writer

import (
	"quorate/internal/platform/scheduler"
	"quorate/internal/sql/session"
	"quorate/internal/sql/sqlite"
)

// sequenceWriter implements sequence.Writer.
type sequenceWriter struct{ epoch *Epoch }

func (w sequenceWriter) runStep(run func(*Head) error) error {
	scheduler.ReleaseWorker()
	_, runError, commitError := w.epoch.RunStep(run)
	if commitError != nil { // Whether the step has committed, the statement that waits for it has no effect.
		if failure, _ := splitError(commitError); failure != nil && isTransient(failure) {
			return failure
		}
		return ErrStopped
	}
	return runError
}

func (w sequenceWriter) LoadSequence(storage uint32) error {
	return w.runStep(func(head *Head) error {
		return head.executor.runSequenceTransaction(func(connection *session.Session) error { return connection.LoadSequence(storage) })
	})
}

// StoreSequences needs only an empty step, because each batch ends with storeSequences.
func (w sequenceWriter) StoreSequences() error {
	return w.runStep(func(*Head) error { return nil })
}

// runSequenceTransaction is Head.RunInternalTransaction, but keeps the session.
func (e *executor) runSequenceTransaction(run func(*session.Session) error) (err error) {
	if e.session == nil {
		err = e.openSession()
	}
	if err == nil {
		e.session.SetLimits(sqlite.NoLimits)
		err = e.beginTransaction(false)
	}
	if err == nil {
		if err = run(e.session); err == nil {
			err = e.commitTransaction()
		}
		if err != nil {
			e.pages.Rollback()
		}
	}
	if err != nil {
		e.closeSession()
	}
	return err
}

// storeSequences is a step of sealing a batch, whose writes must not be answered without it. Its error ends the executor.
func (e *executor) storeSequences() error {
	allocator := e.database.Sequences
	if !allocator.HasChanges() {
		return nil
	}
	if e.sequenceRows = allocator.TakeChanges(e.sequenceRows[:0]); len(e.sequenceRows) == 0 {
		return nil
	}
	budget := e.live.budget // A full disk must not refuse these few pages.
	e.live.budget = nil
	defer func() { e.live.budget = budget }()
	return e.runSequenceTransaction(func(connection *session.Session) error { return connection.StoreSequences(e.sequenceRows) })
}
