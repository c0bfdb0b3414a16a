package job

import (
	"cmp"
	"fmt"
	"slices"

	"quorate/internal/query"
	"quorate/internal/sql/database"
	"quorate/internal/sql/fileformat"
	"quorate/internal/sql/writer"
)

// maxBatchMoveCount limits the moved rows that a batch skips, and those that it visits outside its ranges.
const maxBatchMoveCount = 2048

// maxExclusionCount limits the moved rows that one statement of a batch skips.
const maxExclusionCount = 32

// maxKeyStatementCount limits the moved rows that a batch visits by one statement each, until the cursor is at the last key.
const maxKeyStatementCount = 64

// batchPlan is the next batch, which ends at next.cursor.
type batchPlan struct {
	next batchedRecord
	// isLast says that next.cursor is the last key.
	isLast bool
	// If usesKeys is set, the batch visits only keys, and the rows that have moved since they were found.
	usesKeys bool
	keys     [][]query.Value
}

// planBatch leaves the cursor empty if the table is. It reads the batch's pages, so that the writer does not wait for the disk.
func (r *batchedRun) planBatch() (plan batchPlan, err error) {
	plan.next = r.record
	next, f := &plan.next, &r.finder
	defer r.connection.Detach()
	if err := r.attachVersion(); err != nil {
		return plan, err
	}
	if next.keyColumns == "" {
		if err := r.measureTable(next); err != nil {
			return plan, err
		}
	}
	order := r.target.key.newOrder()
	if plan.isLast = len(next.lastKey) == 0 || len(next.cursor) > 0 && order(next.cursor, next.lastKey) >= 0; plan.isLast || !r.isTracking {
		return plan, nil
	}
	if !f.isDisabled && !f.hasKeysAfter(next.cursor, order) {
		if err := r.findKeys(next); err != nil {
			return plan, err
		}
	}
	upperKey, visitedCount := f.endKey, int64(r.rowCount)
	if plan.usesKeys = !f.isDisabled; plan.usesKeys {
		r.rowCount = min(r.rowCount, maxListedKeyCount)
		if plan.keys = f.keys[:min(r.rowCount, len(f.keys))]; len(plan.keys) < len(f.keys) {
			upperKey = plan.keys[len(plan.keys)-1]
		}
		visitedCount = int64(float64(max(len(plan.keys), 1)) * f.rowsPerKey)
		r.loadBatchPages(r.statement, plan.keys, r.newCommand)
	} else if upperKey, err = r.findUpperKey(next, r.rowCount); err != nil {
		return plan, err
	}
	if upperKey == nil {
		upperKey = next.lastKey
	}
	next.cursor, next.visitedRowCount = upperKey, next.visitedRowCount+visitedCount
	plan.isLast = order(upperKey, next.lastKey) == 0
	return plan, r.checkKeySize(upperKey)
}

// attachVersion chooses the version for planBatch. Any sequence of cursors divides the keys, so it may be old, unless
// the finder is about to search it. The finder must then learn of every later move.
func (r *batchedRun) attachVersion() (err error) {
	f, version := &r.finder, r.manager.database.Store.Acquire()
	if r.isTracking && !f.isDisabled && !f.hasKeysAfter(r.record.cursor, r.target.key.newOrder()) {
		version.Release()
		version = nil
		err = r.runStep(func(head *writer.Head) error {
			version, f.endKey, f.movedKeys, f.hasLostMoves = head.AcquireVersion(), nil, nil, false
			return nil
		})
	}
	if version != nil {
		err = cmp.Or(r.connection.Attach(version), err)
	}
	if err != nil {
		return err
	}
	return r.refreshTarget()
}

func (r *batchedRun) newReplacedTableError() error {
	return permanentError{newBatchingError("table %q was dropped, renamed or rebuilt after the statement started", r.target.visibleName)}
}

func (r *batchedRun) refreshTarget() error {
	if r.connection.State.SchemaVersion() == r.schemaVersion {
		return nil
	}
	statement, err := prepareRowStatement(r.connection.Session, &r.record.request)
	if err != nil {
		if r.record.keyColumns == droppedKeyColumns && query.GetClass(err) != query.ClassOverloaded {
			return permanentError{query.ConvertError(err)}
		}
		return err
	}
	r.statement, r.target = statement, statement.getTarget()
	switch {
	case r.record.keyColumns != "" && r.record.schemaRowid != r.target.schemaRowid, r.record.keyColumns == droppedKeyColumns:
		return r.newReplacedTableError()
	case r.record.keyColumns != "" && r.record.keyColumns != r.target.key.formatOrder():
		return newBatchingError("the key of table %q has changed", r.target.visibleName)
	}
	r.schemaVersion = r.connection.State.SchemaVersion()
	return nil
}

func (r *batchedRun) measureTable(next *batchedRecord) error {
	next.keyColumns, next.schemaRowid = r.target.key.formatOrder(), r.target.schemaRowid
	file, err := fileformat.Open(r.connection.LivePages())
	if err != nil {
		return err
	}
	size, err := file.EstimateTreeSize(r.target.root)
	next.estimatedCount = int64(size.RowCount)
	return err
}

// queryRow returns a copy of the first row of a query of the target's rows, or nil.
func (r *batchedRun) queryRow(columns, clauses string, parameters []query.Value) ([]query.Value, error) {
	statement, err := r.connection.Session.Prepare(fmt.Sprintf("SELECT %s FROM %s %s", columns, r.target.quoteName(), clauses))
	if err != nil {
		return nil, err
	}
	defer statement.Close()
	if err := bindValues(statement, parameters); err != nil {
		return nil, err
	}
	row, err := statement.Step()
	if row == nil {
		return nil, err
	}
	return cloneValues(row), nil
}

// findUpperKey returns the key that is rowCount rows after next.cursor, or nil if fewer rows remain.
func (r *batchedRun) findUpperKey(next *batchedRecord, rowCount int) ([]query.Value, error) {
	offset, columns := int64(rowCount-1), r.target.key.formatColumns("%[1]s", 0)
	for _, keys := range r.target.key.listRanges(next.cursor, next.lastKey) {
		condition, parameters := keys.formatCondition(r.target.name, nil)
		upperKey, err := r.queryRow(columns, fmt.Sprintf("WHERE %s ORDER BY %s LIMIT 1 OFFSET $%d", condition, next.keyColumns, len(parameters)+1),
			append(parameters, query.NewInteger(offset)))
		if upperKey != nil || err != nil {
			return upperKey, err
		}
		count, err := r.queryRow("count(*)", "NOT INDEXED WHERE "+condition, parameters)
		if err != nil {
			return nil, err
		}
		offset -= count[0].Integer()
	}
	return nil, nil
}

func (r *batchedRun) checkKeySize(key []query.Value) error {
	if size := len(r.target.key.formatOrder()) + len(query.AppendValues(nil, key)); size > maxBatchedKeyBytes {
		return newBatchingError("a key of table %q has %d bytes, the limit is %d", r.target.visibleName, size, maxBatchedKeyBytes)
	}
	return nil
}

// readLastKey returns nil if the table is empty in head.
func (r *batchedRun) readLastKey(head *writer.Head) ([]query.Value, error) {
	defer r.connection.Detach()
	if err := r.connection.Attach(head.AcquireVersion()); err != nil {
		return nil, err
	}
	lastKey, err := r.queryRow(r.target.key.formatColumns("%[1]s", 0), "ORDER BY "+r.target.key.formatReverseOrder()+" LIMIT 1", nil)
	return lastKey, cmp.Or(err, r.checkKeySize(lastKey))
}

// startTracking loads or creates the moveRecord. A new statement reads its last key in the same step, so that no row
// moves beyond that unnoticed.
func (r *batchedRun) startTracking(head *writer.Head, planned batchedRecord) (err error) {
	if head.SchemaVersion() != r.schemaVersion {
		return errConflict
	}
	records := head.JobRecords()
	if r.record.keyColumns == "" {
		if err := r.checkPausedUpdates(records); err != nil {
			return err
		}
		if planned.lastKey, err = r.readLastKey(head); err != nil {
			return err
		}
		r.record, records = planned, records.WithValue(batchedKeyPrefix+r.id, planned.encode())
	}
	moved, isStored := findMoveRecord(records, r.id)
	if !isStored {
		moved = moveRecord{table: r.target.name, key: r.target.key, isDeletion: r.statement.isDeletion()}
	}
	r.isTracking = true
	return head.SetJobRecords(records.WithValue(movesKeyPrefix+r.id, moved.encode()))
}

// listStatements returns the batch for pendingKeys, and for the keys of plan except skippedKeys, which are sorted.
func (r *batchedRun) listStatements(plan *batchPlan, pendingKeys, skippedKeys [][]query.Value) (statements []query.Statement) {
	key, lowerKey, upperKey := r.target.key, r.record.cursor, plan.next.cursor
	if len(lowerKey) == 0 { // The bounds must not hide a missing or surplus parameter.
		statements = append(statements, r.statement.restrictToNothing())
	}
	statements = append(statements, restrictToKeys(r.statement, pendingKeys)...)
	order := key.newOrder()
	if plan.usesKeys {
		return append(statements, restrictToKeys(r.statement, r.finder.listBatchKeys(plan.keys, lowerKey, upperKey, skippedKeys, order))...)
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

// newCommand returns one transaction that runs at the time of the start.
func (r *batchedRun) newCommand(statements []query.Statement) *writer.Command {
	request := query.Request{Statements: statements, Atomic: true, StatementTimeout: r.record.request.StatementTimeout, BlockingTimeout: r.record.request.BlockingTimeout}
	return new(writer.NewCommand(&request, r.record.startedAt))
}

// runInStep commits statements and update, and returns the number of rows that they have changed.
func (r *batchedRun) runInStep(head *writer.Head, statements []query.Statement, update writer.JobUpdate) (int64, error) {
	if len(statements) == 0 {
		return 0, head.UpdateJobs(update)
	}
	return countAffectedRows(head.Run(r.newCommand(statements),
		writer.RunOptions{IsUnlimited: r.rowCount == 1, CheckCanceled: r.checkCanceled, Rows: r.rows, UpdateJobs: update}))
}

// countAffectedRows also returns the failure of outcome as an error.
func countAffectedRows(outcome writer.Outcome, err error) (rowCount int64, _ error) {
	if outcome.Failure != nil {
		return 0, outcome.Failure
	}
	for _, result := range decodeOutcomes(outcome) {
		rowCount += result.RowsAffected
	}
	return rowCount, err
}

// listSkippedKeys returns the visited rows that have moved into the batch. It shortens the batch if they are too many.
func (r *batchedRun) listSkippedKeys(moved *movedKeys, plan *batchPlan) ([][]query.Value, error) {
	next := &plan.next
	skippedKeys, isTruncated, err := moved.listKeys(false, next.cursor, min(r.rowCount+maxExclusionCount, maxBatchMoveCount))
	if err != nil || !isTruncated {
		return skippedKeys, err
	}
	plan.isLast, r.rowCount = false, min(r.rowCount, len(skippedKeys))
	next.visitedRowCount, next.cursor = r.record.visitedRowCount+int64(r.rowCount), skippedKeys[len(skippedKeys)-1]
	if !r.target.key.newOrder().isBetween(next.cursor, r.record.cursor, next.lastKey) {
		next.cursor = r.record.cursor // A leader of release 0.4.0 has passed all of skippedKeys.
	}
	return skippedKeys, r.checkKeySize(next.cursor)
}

// commitBatch runs plan, or a part of it. isFinished says that no pending row remains.
func (r *batchedRun) commitBatch(head *writer.Head, plan batchPlan) (isFinished bool, _ error) {
	if head.SchemaVersion() != r.schemaVersion {
		return false, errConflict
	}
	if plan.usesKeys && r.finder.hasLostMoves {
		r.finder.endKey, r.finder.isDisabled = nil, true // Rows that move so often could keep every search from being used.
		return false, errConflict
	}
	encoded, _ := head.JobRecords().FindValue(batchedKeyPrefix + r.id)
	if stored, _ := decodeBatchedRecord(encoded); stored.keyColumns == droppedKeyColumns {
		return false, r.newReplacedTableError()
	}
	next, moved := &plan.next, openMovedKeys(head, head.JobRecords(), r.id)
	skippedKeys, err := r.listSkippedKeys(moved, &plan)
	if err != nil {
		return false, err
	}
	maxPendingCount := maxKeyStatementCount
	if plan.isLast || r.target.key.isRowid() {
		maxPendingCount = maxBatchMoveCount
	}
	pendingKeys, _, err := moved.listKeys(true, nil, min(r.rowCount, maxPendingCount))
	if err != nil {
		return false, err
	}
	changedCount, err := r.runInStep(head, r.listStatements(&plan, pendingKeys, skippedKeys), func() (database.Records, error) {
		if err := moved.removeKeys(false, skippedKeys); err != nil {
			return nil, err
		}
		return head.JobRecords().WithValue(batchedKeyPrefix+r.id, next.encode()).WithValue(movesKeyPrefix+r.id, moved.encode()), moved.removeKeys(true, pendingKeys)
	})
	if err != nil {
		return false, err
	}
	next.changedRowCount += changedCount
	r.record, r.resumption = *next, r.resumption.advanceTo(next.visitedRowCount, maxGrowthFactor*r.rowCount)
	if err := head.SetJobRecords(r.addResumption(head.JobRecords()).WithValue(batchedKeyPrefix+r.id, next.encode())); err != nil || !plan.isLast {
		return false, err
	}
	r.rowCount = min(r.rowCount, maxBatchMoveCount)      // The batches that remain for moved rows must not double it each.
	moved = openMovedKeys(head, head.JobRecords(), r.id) // A trigger of the batch may have replaced rows.
	r.hasUntrackedRows = moved.hasUntrackedRows
	pendingKeys, _, err = moved.listKeys(true, nil, 1)
	return len(pendingKeys) == 0 && !moved.hasBacklog, err
}
