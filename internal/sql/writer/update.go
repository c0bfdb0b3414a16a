package writer

import (
	"context"
	"errors"

	"quorate/internal/query"
	"quorate/internal/sql/database"
)

// runUpdate runs a change that is not SQL. An update that returns a *query.Error has changed nothing
// that its caller can observe.
func (e *executor) runUpdate(next *write) error {
	if len(e.group) > 0 {
		return e.commitGroup()
	}
	err := next.update(e)
	if _, isRefusal := errors.AsType[*query.Error](err); err != nil && !isRefusal {
		return err
	}
	next.err = err
	e.executed = append(e.executed, e.popWrite())
	return nil
}

// UpdateRecords replaces the system records by the result of change, and returns the log index at
// which that took effect. The executor calls change with the newest records, which may be uncommitted.
func (w *Writer) UpdateRecords(ctx context.Context, change func(database.Records) database.Records) (uint64, error) {
	result, err := w.queue.submit(ctx, &write{update: func(e *executor) error {
		records := change(e.records)
		if err := e.state.WriteRecords(e.pages, records); err != nil {
			return err
		}
		e.records = records
		return e.state.Write(e.pages)
	}})
	return result.Index, err
}

// RequestVerification commits a batch with IsVerification and returns its log index.
func (w *Writer) RequestVerification(ctx context.Context) (uint64, error) {
	result, err := w.queue.submit(ctx, &write{update: func(e *executor) error {
		e.isVerification = true
		return nil
	}})
	return result.Index, err
}

// runMigration leaves its change to the first batch, for which no client need arrive.
func (e *executor) runMigration() error {
	migration := &write{}
	migration.phase.Store(phaseExecuting)
	e.queue.backlogCount.Add(1)
	e.executed = append(e.executed, migration)
	return e.options.Migrate(e.pages, &e.state, e.records, e.keys)
}
