package job

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"quorate/api"
	"quorate/internal/query"
	"quorate/internal/sql/session"
	"quorate/internal/sql/sqlstate"
	"quorate/internal/sql/writer"
	"quorate/internal/storage/diskspace"
)

const (
	// A search counts the rows beyond those that it keeps for at most maxCountTime. An expiry that depends on its reserved share
	// counts them all, because that share follows the growth of the count.
	maxCountTime = time.Second
	// failureRetryInterval is the time after which the rows whose deletion has failed are tried again.
	failureRetryInterval = time.Minute
	// maxFailingRowCount limits the memory of those rows. Further ones are tried in each round.
	maxFailingRowCount = 1 << 20
	// maxRefusalCount limits the batches of one table that may fail in a round, because each disturbs the writer.
	maxRefusalCount = 64
	// longDeletionLockTimeout limits the wait of a deletion that is too long for a step.
	longDeletionLockTimeout = time.Second
)

var errSearchComplete = errors.New("the search has found enough expired rows")

// expiringTable is the state of one retentionPolicy.
type expiringTable struct {
	retentionPolicy
	status api.Retention
	rate   expiryRate
	// keys holds the rows of the round. hasMoreKeys says that the search has left some to the next.
	keys        [][]query.Value
	hasMoreKeys bool
	rowCount    int // The size of the next batch.
	// Searches and counts each take at most a tenth of the time, unless rows remain to be deleted.
	nextSearchTime, nextCountTime time.Time
	// failingKeys holds the encoded keys that searches skip until retryTime.
	failingKeys map[string]bool
	failureCode query.Code
	retryTime   time.Time
}

// searchRows sets t.keys to at most maxKeyCount expired rows of the attached version.
func (t *expiringTable) searchRows(k *retentionKeeper, maxKeyCount int) {
	startTime := time.Now()
	if t.keys, t.hasMoreKeys = nil, false; t.statement == nil || startTime.Before(t.nextSearchTime) {
		return
	}
	if startTime.After(t.retryTime) {
		t.failingKeys = nil
	}
	var encoded []byte
	var countStartTime time.Time
	foundCount, counts := int64(0), startTime.After(t.nextCountTime)
	keyQuery, _ := t.statement.selectKeys(nil)
	err := queryKeys(k.connection.Session, t.statement, keyQuery, session.NewRequestEnvironment(k.now), func(key []query.Value) error {
		if foundCount++; t.hasMoreKeys {
			if foundCount%progressInterval == 0 && time.Since(countStartTime) > maxCountTime && !k.share.dependsOnReservation() {
				return errSearchComplete
			}
			return nil
		}
		if encoded = query.AppendValues(encoded[:0], key); t.failingKeys[string(encoded)] {
			return nil
		}
		if t.hasMoreKeys = len(t.keys) == maxKeyCount; !t.hasMoreKeys {
			t.keys = append(t.keys, cloneValues(key))
		} else if countStartTime = time.Now(); !counts {
			return errSearchComplete
		}
		return nil
	})
	if t.hasMoreKeys && counts {
		t.nextCountTime = time.Now().Add(searchPauseFactor * time.Since(countStartTime))
	} else if !t.hasMoreKeys {
		t.nextSearchTime = startTime.Add(searchPauseFactor * time.Since(startTime))
	}
	if err == nil {
		t.rate.recordCount(k.now, foundCount+t.status.DeletedRows)
	}
	t.recordSearch(k.now, foundCount, counts, err)
	t.status.SearchSeconds = time.Since(startTime).Seconds()
}

func (t *expiringTable) recordSearch(now time.Time, foundCount int64, hasCounted bool, err error) {
	status := &t.status
	switch {
	case err != nil && !errors.Is(err, errSearchComplete):
		t.setError(fmt.Sprintf("the search for expired rows has failed with error %s", sqlstate.ConvertError(err).Code))
		return
	case err == nil || hasCounted || foundCount > status.BacklogRows:
		status.BacklogRows, status.HasLargerBacklog, status.CheckedAt = foundCount, err != nil, now
	}
	t.reportFailingRows()
}

func (t *expiringTable) reportFailingRows() {
	if t.status.FailingRows = len(t.failingKeys); len(t.failingKeys) == 0 {
		t.setError("")
	} else {
		t.setError(fmt.Sprintf("the deletion of some rows has failed with error %s", t.failureCode))
	}
}

// skipRow keeps a row whose deletion has failed from blocking the others.
func (t *expiringTable) skipRow(key []query.Value, err error) {
	if t.failingKeys == nil {
		t.failingKeys, t.retryTime = map[string]bool{}, time.Now().Add(failureRetryInterval)
	}
	if t.failureCode = sqlstate.ConvertError(err).Code; len(t.failingKeys) < maxFailingRowCount {
		t.failingKeys[string(query.AppendValues(nil, key))] = true
	}
	t.reportFailingRows()
}

func (k *retentionKeeper) newCommand(statements []query.Statement) *writer.Command {
	return new(writer.NewCommand(&query.Request{Statements: statements, Atomic: true}, k.now))
}

// deleteRows deletes table.keys, except the rows that are locked or that fail. It returns only errors that concern all tables.
func (k *retentionKeeper) deleteRows(table *expiringTable, pace *expiryPace) error {
	defer func() { pace.doneCount, table.keys = pace.doneCount+len(table.keys), nil }()
	// After a failure the batches shrink until they have found its row.
	for maxCount, refusalCount := maxListedKeyCount, 0; len(table.keys) > 0 && refusalCount < maxRefusalCount; {
		pace.adjustShare(time.Now(), &k.share.reserved)
		pause := time.Until(pace.getDueTime())
		if pause > 0 {
			k.share.lastEndTime = time.Time{}
		}
		if err := k.sleep(pause); err != nil {
			return err
		}
		keys := table.keys[:min(pace.limitRowCount(table.rowCount), maxCount, len(table.keys))]
		err := k.deleteBatch(table, keys)
		switch {
		case k.checkCanceled() != nil:
			return k.checkCanceled()
		case errors.Is(err, errConflict) || errors.Is(err, writer.ErrTableLocked):
			return nil
		case err == nil:
			maxCount = min(2*maxCount, maxListedKeyCount)
		case len(keys) > 1:
			maxCount, refusalCount = max(len(keys)/4, 1), refusalCount+1
			continue
		case writer.IsRowLocked(err) || sqlstate.ConvertError(err).Code == sqlstate.LockNotAvailable:
			refusalCount++
		case isTemporaryRefusal(err):
			table.setError(err.Error())
			return nil
		default:
			refusalCount++
			table.skipRow(keys[0], err)
		}
		table.keys, pace.doneCount = table.keys[len(keys):], pace.doneCount+len(keys)
	}
	return nil
}

// isTemporaryRefusal reports whether err says nothing about the rows of a batch.
func isTemporaryRefusal(err error) bool {
	class := query.GetClass(err)
	return class == query.ClassOverloaded || class == query.ClassUnavailable || diskspace.IsFullError(query.ConvertError(err))
}

// deleteBatch may return before the deletion has committed. The status counts only committed deletions, which reads see.
func (k *retentionKeeper) deleteBatch(table *expiringTable, keys [][]query.Value) (err error) {
	var deletedCount int64
	recordDeletion := func() {
		status := &table.status
		status.DeletedRows, status.BacklogRows = status.DeletedRows+deletedCount, max(status.BacklogRows-int64(len(keys)), 0)
		k.publishStatuses()
	}
	keys = slices.SortedFunc(slices.Values(keys), table.statement.getTarget().key.newOrder())
	k.loadBatchPages(table.statement, keys, k.newCommand)
	command := k.newCommand(restrictToKeys(table.statement, keys))
	err = k.runSharedStep(0, func(head *writer.Head) (err error) {
		if head.SchemaVersion() != k.schemaVersion { // The retention may have ended.
			return errConflict
		}
		deletedCount, err = countAffectedRows(head.Run(command, writer.RunOptions{CheckCanceled: k.checkCanceled, Rows: k.rows}))
		return err
	})
	switch {
	case err == nil:
		k.share.runAfterCommit(recordDeletion)
		if rowCount := k.scaleBatchSize(len(keys)); len(keys) == table.rowCount || rowCount < len(keys) {
			table.rowCount = min(rowCount, maxListedKeyCount)
		}
	case errors.Is(err, writer.ErrNeedsJob) && len(keys) == 1: // Its triggers or foreign keys change many rows.
		if deletedCount, err = k.deleteAsLongWrite(command); err == nil {
			recordDeletion()
		}
	}
	return err
}

func (k *retentionKeeper) deleteAsLongWrite(command *writer.Command) (int64, error) {
	command.Request.SchemaVersion, command.Request.Statements[0].LockTimeout = k.schemaVersion, longDeletionLockTimeout
	result, err := k.manager.runJob(k.ctx, command, new(longWriteReport))
	if err != nil {
		return 0, err
	}
	outcome := decodeOutcomes(writer.Outcome{Records: result.Records})[0].Outcome
	if outcome.Error != nil {
		return 0, outcome.Error
	}
	return outcome.RowsAffected, nil
}
