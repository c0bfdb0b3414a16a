package job

import (
	"cmp"
	"errors"

	"quorate/internal/query"
	"quorate/internal/sql/database"
	"quorate/internal/sql/session"
	"quorate/internal/sql/writer"
	"quorate/internal/storage/diskspace"
)

// A batch has at least minBatchRowCount rows unless that takes longer than writer.Options.LongWriteThreshold.
// Otherwise a statement with a high fixed cost, such as a subquery, would run once for each row.
const minBatchRowCount = 16

// batchedRun runs a batched statement until it ends, is paused, or the epoch ends.
type batchedRun struct {
	*job
	record     batchedRecord
	resumption resumptionRecord
	// isResumed says that an earlier epoch has ended during the statement.
	isResumed  bool
	connection *database.Connection
	// statement and target belong to schemaVersion.
	statement     rowStatement
	target        *table
	schemaVersion uint64
	finder        keyFinder
	rowCount      int  // The size of the next batch.
	isTracking    bool // Whether startTracking has succeeded.
	// hasUntrackedRows is that of the moveRecord as of the last batch.
	hasUntrackedRows bool
}

// newOutcome returns the result of a request whose only statement has no rows.
func newOutcome(outcome query.Outcome) writer.Outcome {
	var recorder query.Recorder
	_ = recorder.EndStatement(outcome) // A Recorder never fails.
	return writer.Outcome{Records: recorder.Buffer, Failure: outcome.Error}
}

func (r *batchedRun) openConnection() {
	poll := func() *query.Error { return cmp.Or(r.checkCanceled(), r.finder.checkDeadline()) }
	r.connection, r.rowCount = r.manager.database.NewConnection(session.ModeRead, poll, r.checkCanceled), minBatchRowCount
}

func (r *batchedRun) runBatches() (err error) {
	// After one step, the published version has every write that preceded the statement.
	if r.isResumed {
		r.drainBacklog()
		err = r.countResumption()
	} else {
		err = r.runStep(func(*writer.Head) error { return nil })
	}
	if err != nil {
		return err
	}
	r.openConnection()
	defer r.connection.Close()
	r.rows = r.epoch.NewRowClaim(&writer.Command{Request: r.record.request})
	defer r.rows.Release()
	for isFinished := false; !isFinished && err == nil; {
		r.reportRowCount(r.record.changedRowCount)
		r.reportProgress(phaseChanging, int(r.record.visitedRowCount), int(r.record.estimatedCount))
		if isFinished, err = r.runBatch(); err != nil {
			err = r.handleRefusal(err)
		}
	}
	if err == nil && r.hasUntrackedRows {
		return permanentError{query.NewError(query.ClassLimit, "REPLACE gave new rowids to more rows of table %q in one transaction than a batched "+
			"statement can follow, so some of them may not have been visited exactly once; all other rows were", r.target.visibleName)}
	}
	return err
}

// handleRefusal returns nil if the batch that has failed with err may be tried again.
func (r *batchedRun) handleRefusal(err error) error {
	switch {
	case writer.IsRowLocked(err):
		if err = r.forgetStops(); err == nil {
			err = r.waitForRows()
		}
		// Only the client's own lock timeout is worth leaving the statement half done.
		if query.GetClass(err) == query.ClassSQL && r.record.request.GetLockTimeout() == 0 {
			return nil
		}
		if query.GetClass(err) != query.ClassOverloaded {
			return err
		}
	case errors.Is(err, writer.ErrNeedsJob):
		r.rowCount = max(r.rowCount/4, 1)
	case errors.Is(err, writer.ErrTableLocked), errors.Is(err, diskspace.ErrNeedsTransfer):
		if err := r.forgetStops(); err != nil {
			return err
		}
	case !errors.Is(err, errConflict) && query.GetClass(err) != query.ClassOverloaded:
		return err
	}
	return r.sleep(pollInterval)
}

// runBatch changes nothing if it fails.
func (r *batchedRun) runBatch() (isFinished bool, _ error) {
	plan, err := r.planBatch()
	if err != nil {
		return false, err
	}
	if !r.isTracking {
		return false, r.runStep(func(head *writer.Head) error { return r.startTracking(head, plan.next) })
	}
	hadBacklog := false
	err = r.runSharedStep(0, func(head *writer.Head) (err error) {
		if hadBacklog, err = r.reduceBacklog(head); !hadBacklog {
			isFinished, err = r.commitBatch(head, plan)
		}
		return err
	})
	if err != nil {
		return false, err
	}
	r.rows.Release()
	if !hadBacklog && (!plan.usesKeys || len(plan.keys) == r.rowCount) { // The time of a shorter batch says little.
		r.rowCount = r.scaleBatchSize(r.rowCount)
	}
	return isFinished, nil
}

// reduceBacklog applies a part of the backlog, if there is one.
func (r *batchedRun) reduceBacklog(head *writer.Head) (hadBacklog bool, _ error) {
	moved := openMovedKeys(head, head.JobRecords(), r.id)
	if moved == nil || !moved.hasBacklog {
		return false, nil
	}
	return true, head.UpdateJobs(func() (database.Records, error) {
		err := moved.applyBacklog(maxBatchMoveCount)
		return head.JobRecords().WithValue(movesKeyPrefix+r.id, moved.encode()), err
	})
}

// drainBacklog precedes countResumption, because an epoch that ends during the backlog has not stopped at a row.
// It leaves any error to runBatch.
func (r *batchedRun) drainBacklog() {
	moved, _ := findMoveRecord(r.epoch.JobRecords, r.id)
	var err error
	for hadBacklog := moved.hasBacklog; err == nil && hadBacklog; {
		err = r.runPacedStep(func(head *writer.Head) (err error) {
			hadBacklog, err = r.reduceBacklog(head)
			return err
		})
	}
}
