package job

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"quorate/internal/query"
	"quorate/internal/sql/database"
	"quorate/internal/sql/fileformat"
	"quorate/internal/sql/session"
	"quorate/internal/sql/writer"
	"quorate/internal/storage/diskspace"
)

// A batch has at least minBatchRowCount rows unless that takes longer than writer.Options.LongWriteThreshold.
// Otherwise a statement with a high fixed cost, such as a subquery, would run once for each row.
const minBatchRowCount = 16

// maxBatchMoveCount limits the moved rows that a batch skips, and those that it visits outside its ranges.
const maxBatchMoveCount = 2048

// maxExclusionCount limits the moved rows that one statement of a batch skips.
const maxExclusionCount = 32

// maxKeyStatementCount limits the moved rows that a batch visits by one statement each, until the cursor is at the last key.
const maxKeyStatementCount = 64

// batchedRun runs a batched statement for one epoch.
type batchedRun struct {
	*job
	record     batchedRecord
	resumption resumptionRecord
	isResumed  bool
	statement  *batchedStatement
	connection *database.Connection
	// target is the table as of schemaVersion.
	target        *table
	schemaVersion uint64
	rowCount      int  // The size of the next batch.
	isTracking    bool // Whether startTracking has succeeded.
	// hasUntrackedRows is that of the moveRecord as of the last batch.
	hasUntrackedRows bool
}

func (r *batchedRun) runToEnd() (writer.Result, error) {
	var outcome query.Outcome
	if err := r.runRecovering(r.runBatches); err != nil {
		outcome.Error = query.NewError(query.ClassLimit, "%v", err)
		if failure, found := errors.AsType[*query.Error](err); found {
			*outcome.Error = *failure
		}
		outcome.Error.Message += fmt.Sprintf(" (earlier batches have changed %d rows, which stay changed)", r.record.changedRowCount)
	} else {
		outcome.RowsAffected = r.record.changedRowCount
	}
	command := writer.Command{Request: r.record.request}
	command.Request.SchemaVersion, command.Request.RetrySinceIndex = 0, 0 // They were checked at the start.
	answer, result := writer.NewAnswer(&command), newOutcome(outcome)
	report, runError, commitError := r.epoch.RunStep(func(head *writer.Head) error {
		if err := setBatchedRecords(head, removeOrphanedResumptions(head.JobRecords().WithValue(batchedKeyPrefix+r.id, nil))); err != nil {
			return err
		}
		_, isKeyUsed, err := answer.Find(head)
		if isKeyUsed { // Another request took the key meanwhile.
			return nil
		}
		if err == nil {
			_, err = answer.Store(head, result)
		}
		return err
	})
	if commitError != nil && !errors.Is(context.Cause(r.epoch.Context), writer.ErrRestored) {
		commitError = newContinuingError(r.id, errLeaderChanged)
	}
	return writer.Result{Index: report.Index, Records: result.Records}, cmp.Or(commitError, runError)
}

// newOutcome returns the result of a request whose only statement has no rows.
func newOutcome(outcome query.Outcome) writer.Outcome {
	var recorder query.Recorder
	_ = recorder.EndStatement(outcome) // A Recorder never fails.
	return writer.Outcome{Records: recorder.Buffer, Failure: outcome.Error}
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
	if r.statement, err = parseBatchedStatement(&r.record.request); err != nil {
		return err
	}
	r.connection, r.rowCount = r.newConnection(session.ModeRead), minBatchRowCount
	defer r.connection.Close()
	r.rows = r.epoch.NewRowClaim(&writer.Command{Request: r.record.request})
	defer r.rows.Release()
	for isLast := false; !isLast && err == nil; {
		r.reportRowCount(r.record.changedRowCount)
		r.reportProgress(phaseChanging, int(r.record.visitedRowCount), int(r.record.estimatedCount))
		isLast, err = r.runBatch()
		if writer.IsRowLocked(err) {
			// Only the client's own lock timeout is worth leaving the statement half done.
			if err = r.waitForRows(); query.GetClass(err) == query.ClassSQL && r.record.request.GetLockTimeout() == 0 {
				err = nil
			}
		}
		if errors.Is(err, writer.ErrNeedsJob) {
			r.rowCount = max(r.rowCount/4, 1)
		}
		if errors.Is(err, errConflict) || errors.Is(err, diskspace.ErrNeedsTransfer) || query.GetClass(err) == query.ClassOverloaded {
			err = r.sleep(pollInterval)
		}
	}
	if err == nil && r.hasUntrackedRows {
		return query.NewError(query.ClassLimit, "REPLACE gave new rowids to more rows of table %q in one transaction than a batched statement can follow, "+
			"so some of them may not have been visited exactly once; all other rows were", r.target.name)
	}
	return err
}

// runBatch changes nothing if it fails.
func (r *batchedRun) runBatch() (isLast bool, err error) {
	next := r.record
	if isLast, err = r.planBatch(&next); err != nil {
		return false, err
	}
	if !r.isTracking {
		return false, r.runStep(func(head *writer.Head) error { return r.startTracking(head, next) })
	}
	hadBacklog := false
	err = r.runPacedStep(func(head *writer.Head) (err error) {
		if hadBacklog, err = r.reduceBacklog(head); !hadBacklog {
			isLast, err = r.commitBatch(head, next, isLast)
		}
		return err
	})
	if err != nil {
		return false, err
	}
	r.rows.Release()
	if hadBacklog {
		return false, nil
	}
	minRowCount := r.rowCount
	if r.pacer.report.ExecutionTime < maxStepTime {
		minRowCount *= 2
	}
	r.rowCount = max(r.pacer.scaleRowCount(r.rowCount), min(minRowCount, minBatchRowCount))
	return isLast, nil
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

// startTracking loads or creates the moveRecord. A new statement reads its last key again in the same step,
// because a row may have moved since planned was.
func (r *batchedRun) startTracking(head *writer.Head, planned batchedRecord) error {
	if head.SchemaVersion() != r.schemaVersion {
		return errConflict
	}
	records := head.JobRecords()
	if r.record.keyColumns == "" {
		results, err := r.runInStep(head, []query.Statement{r.newLastKeyQuery()}, nil)
		if err != nil {
			return err
		}
		if planned.lastKey, err = r.getFirstKey(results[0].Rows); err != nil {
			return err
		}
		planned.cursor, planned.visitedRowCount = nil, 0
		r.record, records = planned, records.WithValue(batchedKeyPrefix+r.id, planned.encode())
	}
	moved, isStored := findMoveRecord(records, r.id)
	if !isStored {
		moved = moveRecord{table: r.target.name, key: r.target.key, isDeletion: len(r.statement.assignments) == 0}
	}
	r.isTracking = true
	return head.SetJobRecords(records.WithValue(movesKeyPrefix+r.id, moved.encode()))
}

// listStatements returns the batch for pendingKeys, and for the keys after the cursor up to upperKey except skippedKeys,
// which are sorted.
func (r *batchedRun) listStatements(upperKey []query.Value, pendingKeys, skippedKeys [][]query.Value) (statements []query.Statement) {
	key, lowerKey := r.target.key, r.record.cursor
	if len(lowerKey) == 0 { // The bounds must not hide a missing or surplus parameter.
		statements = append(statements, r.statement.addCondition("0"))
	}
	if key.isRowid() && len(pendingKeys) > 0 {
		statements = append(statements, r.statement.restrictToRowids(key[0].name, pendingKeys))
	} else {
		for _, pendingKey := range pendingKeys {
			statements = append(statements, r.statement.restrictToRange(keyRange{{key, "=", pendingKey}}))
		}
	}
	if len(upperKey) == 0 {
		return statements
	}
	var exclusions keyRange
	appendRanges := func(endKey []query.Value) {
		for _, keys := range key.listRanges(lowerKey, endKey) {
			statements = append(statements, r.statement.restrictToRange(slices.Concat(keys, exclusions)))
		}
		lowerKey, exclusions = endKey, nil
	}
	order := key.newOrder()
	for _, skippedKey := range skippedKeys {
		if !order.isBetween(skippedKey, lowerKey, upperKey) { // A leader of release 0.4.0 has passed it.
			continue
		}
		if exclusions = append(exclusions, keyBound{key, "<>", skippedKey}); len(exclusions) == maxExclusionCount {
			appendRanges(skippedKey)
		}
	}
	appendRanges(upperKey)
	return statements
}

// runInStep commits statements and update, which may be nil, as one transaction.
func (r *batchedRun) runInStep(head *writer.Head, statements []query.Statement, update writer.JobUpdate) ([]query.Result, error) {
	request := query.Request{Statements: statements, Atomic: true, StatementTimeout: r.record.request.StatementTimeout, BlockingTimeout: r.record.request.BlockingTimeout}
	outcome, err := head.Run(new(writer.NewCommand(&request, r.record.startedAt)),
		writer.RunOptions{IsUnlimited: r.rowCount == 1, CheckCanceled: r.checkCanceled, Rows: r.rows, UpdateJobs: update})
	if outcome.Failure != nil {
		return nil, outcome.Failure
	}
	var collector query.Collector
	_ = query.Replay(outcome.Records, &collector) // The writer has just encoded them.
	return collector.Results, err
}

// commitBatch runs the batch that ends at next.cursor, or earlier if that would skip too many rows. isLast says that
// next.cursor is the last key, and isFinished that no pending row remains.
func (r *batchedRun) commitBatch(head *writer.Head, next batchedRecord, isLast bool) (isFinished bool, _ error) {
	if head.SchemaVersion() != r.schemaVersion {
		return false, errConflict
	}
	encoded, _ := head.JobRecords().FindValue(batchedKeyPrefix + r.id)
	if stored, _ := decodeBatchedRecord(encoded); stored.keyColumns == droppedKeyColumns {
		return false, newReplacedTableError(r.target.name)
	}
	moved := openMovedKeys(head, head.JobRecords(), r.id)
	skippedKeys, isTruncated, err := moved.listKeys(false, next.cursor, min(r.rowCount+maxExclusionCount, maxBatchMoveCount))
	if err == nil && isTruncated {
		isLast, r.rowCount = false, min(r.rowCount, len(skippedKeys))
		next.visitedRowCount = r.record.visitedRowCount + int64(r.rowCount)
		next.cursor, err = r.getFirstKey(skippedKeys[len(skippedKeys)-1:])
		if err == nil && !r.target.key.newOrder().isBetween(next.cursor, r.record.cursor, next.lastKey) {
			next.cursor = r.record.cursor // A leader of release 0.4.0 has passed all of skippedKeys.
		}
	}
	if err != nil {
		return false, err
	}
	maxPendingCount := maxKeyStatementCount
	if isLast || r.target.key.isRowid() {
		maxPendingCount = maxBatchMoveCount
	}
	pendingKeys, _, err := moved.listKeys(true, nil, min(r.rowCount, maxPendingCount))
	if err != nil {
		return false, err
	}
	results, err := r.runInStep(head, r.listStatements(next.cursor, pendingKeys, skippedKeys), func() (database.Records, error) {
		if err := moved.removeKeys(false, skippedKeys); err != nil {
			return nil, err
		}
		return head.JobRecords().WithValue(batchedKeyPrefix+r.id, next.encode()).WithValue(movesKeyPrefix+r.id, moved.encode()), moved.removeKeys(true, pendingKeys)
	})
	if err != nil {
		return false, err
	}
	for _, result := range results {
		next.changedRowCount += result.RowsAffected
	}
	r.record, r.resumption = next, r.resumption.advanceTo(next.visitedRowCount, maxGrowthFactor*r.rowCount)
	if err := head.SetJobRecords(r.addResumption(head.JobRecords()).WithValue(batchedKeyPrefix+r.id, next.encode())); err != nil || !isLast {
		return false, err
	}
	r.rowCount = min(r.rowCount, maxBatchMoveCount)      // The batches that remain for moved rows must not double it each.
	moved = openMovedKeys(head, head.JobRecords(), r.id) // A trigger of the batch may have replaced rows.
	r.hasUntrackedRows = moved.hasUntrackedRows
	pendingKeys, _, err = moved.listKeys(true, nil, 1)
	return len(pendingKeys) == 0 && !moved.hasBacklog, err
}

func newReplacedTableError(name string) error {
	return newBatchingError("table %q was dropped, renamed or rebuilt after the statement started", name)
}

// planBatch advances next.cursor, which stays empty if the table is. It reads the batch's pages, so that
// the writer does not wait for the disk. Any sequence of cursors divides the keys, so the version may be old.
func (r *batchedRun) planBatch(next *batchedRecord) (isLast bool, err error) {
	defer r.connection.Detach()
	if err := r.connection.Attach(r.manager.database.Store.Acquire()); err != nil {
		return false, err
	}
	if err := r.refreshTarget(); err != nil {
		return false, err
	}
	if next.keyColumns == "" {
		if err := r.measureTable(next); err != nil {
			return false, err
		}
	}
	if len(next.lastKey) == 0 {
		return true, nil
	}
	upperKey, err := r.findUpperKey(next)
	if err != nil {
		return false, err
	}
	if isLast = upperKey == nil; isLast {
		upperKey = next.lastKey
	}
	next.cursor, next.visitedRowCount = upperKey, next.visitedRowCount+int64(r.rowCount)
	return isLast, nil
}

// findUpperKey returns the key that is r.rowCount rows after next.cursor, or nil if fewer rows remain.
func (r *batchedRun) findUpperKey(next *batchedRecord) ([]query.Value, error) {
	offset := int64(r.rowCount - 1)
	for _, keys := range r.target.key.listRanges(next.cursor, next.lastKey) {
		condition, parameters := keys.formatCondition(r.target.name, nil)
		upperKey, err := r.selectKey(r.newKeyQuery(fmt.Sprintf("WHERE %s ORDER BY %s LIMIT 1 OFFSET $%d", condition, next.keyColumns, len(parameters)+1),
			append(parameters, query.NewInteger(offset))))
		if upperKey != nil || err != nil {
			return upperKey, err
		}
		rows, err := runStatement(r.connection.Session, query.Statement{
			SQL: fmt.Sprintf("SELECT count(*) FROM %s NOT INDEXED WHERE %s", r.target.quoteName(), condition), Parameters: parameters,
		})
		if err != nil {
			return nil, err
		}
		offset -= rows[0][0].Integer()
	}
	return nil, nil
}

func (r *batchedRun) refreshTarget() (err error) {
	if r.connection.State.SchemaVersion() == r.schemaVersion {
		return nil
	}
	name := r.statement.write.Table.Name.Unquote()
	r.target, err = describeTable(r.connection.Session, name)
	switch {
	case errors.Is(err, errUnsupported):
		return newBatchingError("there is no ordinary table named %q", name)
	case err != nil:
		return err
	case r.record.keyColumns != "" && r.record.schemaRowid != r.target.schemaRowid, r.record.keyColumns == droppedKeyColumns:
		return newReplacedTableError(name)
	case r.record.keyColumns != "" && r.record.keyColumns != r.target.key.formatOrder():
		return newBatchingError("the key of table %q has changed", name)
	}
	// The bounds of a batch are stored keys, which the translation of a typed statement would convert or refuse.
	translated, err := r.connection.Session.Translate(&r.record.request.Statements[0])
	if err != nil {
		return err
	}
	if r.statement, err = parseBatchedStatement(&query.Request{Statements: []query.Statement{translated}}); err != nil {
		return err
	}
	if err := r.statement.checkSources(r.connection.Session); err != nil {
		return err
	}
	r.schemaVersion = r.connection.State.SchemaVersion()
	return r.statement.checkAssignments(r.connection.Session, r.target)
}

func (r *batchedRun) measureTable(next *batchedRecord) error {
	next.keyColumns, next.schemaRowid = r.target.key.formatOrder(), r.target.schemaRowid
	file, err := fileformat.Open(r.connection.LivePages())
	if err != nil {
		return err
	}
	size, err := file.EstimateTreeSize(r.target.root)
	if err != nil {
		return err
	}
	next.estimatedCount = int64(size.RowCount)
	next.lastKey, err = r.selectKey(r.newLastKeyQuery())
	return err
}

func (r *batchedRun) newKeyQuery(clauses string, parameters []query.Value) query.Statement {
	columns := r.target.key.formatColumns("%[1]s", 0)
	return query.Statement{SQL: fmt.Sprintf("SELECT %s FROM %s %s", columns, r.target.quoteName(), clauses), Parameters: parameters}
}

func (r *batchedRun) newLastKeyQuery() query.Statement {
	return r.newKeyQuery("ORDER BY "+r.target.key.formatReverseOrder()+" LIMIT 1", nil)
}

// selectKey returns the first key that keyQuery selects, or nil.
func (r *batchedRun) selectKey(keyQuery query.Statement) ([]query.Value, error) {
	rows, err := runStatement(r.connection.Session, keyQuery)
	if err != nil {
		return nil, err
	}
	return r.getFirstKey(rows)
}

func (r *batchedRun) getFirstKey(rows [][]query.Value) ([]query.Value, error) {
	if len(rows) == 0 {
		return nil, nil
	}
	if size := len(r.target.key.formatOrder()) + len(query.AppendValues(nil, rows[0])); size > maxBatchedKeyBytes {
		return nil, newBatchingError("a key of table %q has %d bytes, the limit is %d", r.target.name, size, maxBatchedKeyBytes)
	}
	return rows[0], nil
}
