package job

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"quorate/api"
	"quorate/internal/platform/codec"
	"quorate/internal/query"
	"quorate/internal/sql/database"
	"quorate/internal/sql/sqlstate"
	"quorate/internal/sql/syntax"
	"quorate/internal/sql/writer"
	"quorate/internal/storage/diskspace"
)

// The pauseRecord has a key of its own. A leader of release 0.5.0 ignores it, and so resumes the statement.
const (
	pauseKeyPrefix     = "paused/"
	pauseFormatVersion = 1
	// maxPauseMessageBytes keeps the records of batched statements within database.MaxJobRecordBytes.
	maxPauseMessageBytes = 1024
)

// permanentError is the failure of a batched statement that cannot be resumed.
type permanentError struct{ failure *query.Error }

func (e permanentError) Error() string { return e.failure.Error() }
func (e permanentError) Unwrap() error { return e.failure }

// newJobCancellation returns the cause with which CancelJob ends the context of a job.
func newJobCancellation(id string) error {
	return permanentError{query.NewError(query.ClassCanceled, "statement canceled: job %s was canceled", id)}
}

// pauseRecord says that a batched statement has failed after it had changed rows. It keeps its cursor and follows moved
// rows until it is resumed or canceled.
type pauseRecord struct {
	failure *query.Error
	// needsOperator keeps a retry from resuming a statement that may crash leaders, since nodes retry by themselves.
	needsOperator bool
}

func (p pauseRecord) encode() []byte {
	stored := query.Error{Class: p.failure.Class, SQLiteCode: p.failure.SQLiteCode, Code: p.failure.Code, Message: p.failure.Message}
	stored.Message = strings.ToValidUTF8(stored.Message[:min(len(stored.Message), maxPauseMessageBytes)], "")
	return query.AppendError(codec.AppendBool(codec.AppendUint(nil, pauseFormatVersion), p.needsOperator), &stored)
}

// findPauseRecord returns false unless the batched statement with id is paused.
func findPauseRecord(records database.Records, id string) (p pauseRecord, found bool) {
	encoded, _ := records.FindValue(pauseKeyPrefix + id)
	reader := codec.NewReader(encoded)
	if reader.ReadUint() != pauseFormatVersion {
		return p, false
	}
	p.needsOperator, p.failure = reader.ReadBool(), query.ReadError(&reader)
	return p, reader.Err() == nil && p.failure != nil
}

// explainFailure returns the error for the client of the statement of record, which cause has stopped.
func explainFailure(cause *query.Error, id string, record *batchedRecord, isPaused bool) *query.Error {
	failure := *cause
	failure.Message += fmt.Sprintf(" (earlier batches have changed %d rows, which stay changed", record.changedRowCount)
	switch {
	case isPaused:
		failure.Message += fmt.Sprintf("; job %[1]s is paused: continue it with `quorate job resume %[1]s`, or end it with `quorate job cancel %[1]s`)", id)
	default:
		failure.Message += fmt.Sprintf("; job %s has ended)", id)
	}
	if record.changedRowCount > 0 {
		failure.Reason = query.ReasonPartiallyExecuted
	}
	return &failure
}

// runToEnd runs the batches, and then either pauses the statement or stores its result under its idempotency key.
func (r *batchedRun) runToEnd() (writer.Result, error) {
	outcome := query.Outcome{}
	var pause *pauseRecord
	if err := r.runRecovering(r.runBatches); err != nil {
		cause, found := errors.AsType[*query.Error](err)
		if !found {
			cause = query.NewError(query.ClassLimit, "%v", err)
		}
		_, isPermanent := errors.AsType[permanentError](errors.Join(err, context.Cause(r.ctx)))
		if !isPermanent && r.record.changedRowCount > 0 {
			pause = &pauseRecord{failure: cause, needsOperator: errors.Is(err, errRepeatedStops)}
		}
		outcome.Error = explainFailure(cause, r.id, &r.record, pause != nil)
	} else if outcome.RowsAffected = r.record.changedRowCount; r.record.request.Statements[0].IsPostgres() {
		if outcome.Tag = "UPDATE"; r.statement.isDeletion() {
			outcome.Tag = "DELETE"
		}
	}
	result := newOutcome(outcome)
	report, runError, commitError := r.epoch.RunStep(func(head *writer.Head) error {
		r.hasEnded.Store(true)
		if pause == nil {
			return endBatchedStatement(head, r.id, &r.record, result)
		}
		r.epoch.paused.add(r.id, &r.record, *pause)
		return head.SetJobRecords(head.JobRecords().WithValue(pauseKeyPrefix+r.id, pause.encode()))
	})
	if commitError != nil && !errors.Is(context.Cause(r.epoch.Context), writer.ErrRestored) {
		commitError = newContinuingError(r.id, errLeaderChanged)
	}
	if commitError == nil && runError == nil && r.record.isRefusal(result) {
		return writer.Result{}, result.Failure
	}
	return writer.Result{Index: report.Index, Records: result.Records}, cmp.Or(commitError, runError)
}

// isRefusal reports whether a full disk has kept the statement from changing any row. As for any write, that is not the
// result of its idempotency key, so a retry may succeed.
func (r *batchedRecord) isRefusal(result writer.Outcome) bool {
	return r.changedRowCount == 0 && result.Failure != nil && diskspace.IsFullError(result.Failure)
}

// endBatchedStatement replaces the records of the statement by its result.
func endBatchedStatement(head *writer.Head, id string, record *batchedRecord, result writer.Outcome) error {
	if err := setBatchedRecords(head, removeOrphanedRecords(head.JobRecords().WithValue(batchedKeyPrefix+id, nil))); err != nil {
		return err
	}
	if record.isRefusal(result) {
		return nil
	}
	command := writer.Command{Request: record.request}
	command.Request.SchemaVersion, command.Request.RetrySinceIndex = 0, 0 // They were checked at the start.
	answer := writer.NewAnswer(&command)
	_, isKeyUsed, err := answer.Find(head)
	if isKeyUsed { // Another request took the key meanwhile.
		return nil
	}
	if err == nil {
		_, err = answer.Store(head, result)
	}
	return err
}

// pausedJobs lists the paused statements of one epoch. It is safe for concurrent use.
type pausedJobs struct {
	mutex    sync.Mutex
	statuses []api.Job
}

// add omits the text of the error, which can quote values.
func (p *pausedJobs) add(id string, record *batchedRecord, pause pauseRecord) {
	status := newBatchedStatus(id, record)
	status.Phase = fmt.Sprintf("paused after error %s", sqlstate.ConvertError(pause.failure).Code)
	status.RowsAffected, status.Progress = record.changedRowCount, min(float64(record.visitedRowCount)/float64(max(record.estimatedCount, 1)), 0.99)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.statuses = append(p.statuses, status)
}

func (p *pausedJobs) remove(id string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.statuses = slices.DeleteFunc(p.statuses, func(status api.Job) bool { return status.ID == id })
}

func (p *pausedJobs) list() []api.Job {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Clone(p.statuses)
}

// CountPausedJobs returns 0 unless the node leads.
func (m *Manager) CountPausedJobs() int {
	e, err := m.getEpoch()
	if err != nil {
		return 0
	}
	return len(e.paused.list())
}

// findPausedRecord returns nil unless the batched statement with id is paused.
func findPausedRecord(head *writer.Head, id string) (*batchedRecord, pauseRecord) {
	pause, isPaused := findPauseRecord(head.JobRecords(), id)
	encoded, _ := head.JobRecords().FindValue(batchedKeyPrefix + id)
	if record, err := decodeBatchedRecord(encoded); isPaused && err == nil {
		return &record, pause
	}
	return nil, pause
}

// restartPausedJob must run in a step.
func (m *Manager) restartPausedJob(e *epoch, head *writer.Head, id string, record *batchedRecord) (*job, error) {
	records := head.JobRecords().WithValue(pauseKeyPrefix+id, nil).WithValue(resumptionKeyPrefix+id, nil)
	if err := head.SetJobRecords(records.WithValue(batchedKeyPrefix+id, record.encode())); err != nil {
		return nil, err
	}
	e.paused.remove(id)
	return m.startBatchedJob(e, id, &batchedRun{record: *record}), nil
}

// retryPausedJob continues the paused statement that has the idempotency key of request, with the timeouts of request. It
// returns either that job, or the result of a statement that stays paused, or neither if there is no such statement.
func (m *Manager) retryPausedJob(e *epoch, head *writer.Head, request *query.Request) (j *job, records []byte, err error) {
	id := api.GetJobID(request.IdempotencyKey)
	record, pause := findPausedRecord(head, id)
	switch {
	case record == nil || request.IdempotencyKey == "":
		return nil, nil, nil
	case record.request.IdempotencyKey != request.IdempotencyKey || !isSameStatement(&record.request, request):
		return nil, nil, writer.KeyReuseError{Key: record.request.IdempotencyKey}
	case pause.needsOperator:
		return nil, newOutcome(query.Outcome{Error: explainFailure(pause.failure, id, record, true)}).Records, nil
	}
	record.request.StatementTimeout, record.request.BlockingTimeout = request.StatementTimeout, request.BlockingTimeout
	record.request.Statements[0].LockTimeout = request.Statements[0].LockTimeout
	j, err = m.restartPausedJob(e, head, id, record)
	return j, nil, err
}

// ResumeJob continues the paused job with id, and returns without waiting for its end. A running job stays as it is.
func (m *Manager) ResumeJob(id string) error {
	e, err := m.getEpoch()
	if err != nil {
		return err
	}
	_, runError, commitError := e.RunStep(func(head *writer.Head) (err error) {
		if record, _ := findPausedRecord(head, id); record != nil {
			_, err = m.restartPausedJob(e, head, id, record)
		} else if _, isRunning := head.JobRecords().FindValue(batchedKeyPrefix + id); !isRunning {
			err = query.NewError(query.ClassInvalid, "no paused job has the ID %q", id)
		}
		return err
	})
	return cmp.Or(commitError, runError)
}

// endPausedJob must run in a step.
func endPausedJob(e *epoch, head *writer.Head, id string, record *batchedRecord) error {
	e.paused.remove(id)
	failure := explainFailure(query.ConvertError(newJobCancellation(id)), id, record, false)
	return endBatchedStatement(head, id, record, newOutcome(query.Outcome{Error: failure}))
}

// cancelPausedJob reports whether the job with id was paused.
func cancelPausedJob(e *epoch, id string) (wasPaused bool, _ error) {
	_, runError, commitError := e.RunStep(func(head *writer.Head) error {
		record, _ := findPausedRecord(head, id)
		if wasPaused = record != nil; !wasPaused {
			return nil
		}
		return endPausedJob(e, head, id, record)
	})
	return wasPaused, cmp.Or(commitError, runError)
}

// checkRepetition refuses an UPDATE that equals an unfinished one under another key, whose rows it would change twice.
// A DELETE changes no row twice, so it replaces a paused one. It must run in a step.
func checkRepetition(e *epoch, head *writer.Head, request *query.Request) error {
	for _, stored := range head.JobRecords().SelectPrefix(batchedKeyPrefix) {
		id := stored.Key[len(batchedKeyPrefix):]
		record, err := decodeBatchedRecord(stored.Value)
		if err != nil || !isSameStatement(&record.request, request) {
			continue
		}
		moved, _ := findMoveRecord(head.JobRecords(), id)
		_, isPaused := findPauseRecord(head.JobRecords(), id)
		switch isDeletion := moved.isDeletion || syntax.GetAnalysis(&request.Statements[0]).Verb == query.VerbDelete; {
		case isDeletion && isPaused:
			err = endPausedJob(e, head, id, &record)
		case isPaused:
			err = newPausedUpdateError(id)
		case !isDeletion:
			err = query.NewError(query.ClassInvalid, "not executed: the same batched statement is running as job %s; wait for its end", id)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkPausedUpdates refuses a new UPDATE while another UPDATE of its table is paused. The new one may be a corrected
// form of the other, which checkRepetition does not recognize.
func (r *batchedRun) checkPausedUpdates(records database.Records) error {
	for _, stored := range records.SelectPrefix(pauseKeyPrefix) {
		id := stored.Key[len(pauseKeyPrefix):]
		if moved, found := findMoveRecord(records, id); found && moved.table == r.target.name && !moved.isDeletion && !r.statement.isDeletion() {
			return newPausedUpdateError(id)
		}
	}
	return nil
}

func newPausedUpdateError(id string) error {
	return query.NewError(query.ClassInvalid, "not executed: a batched UPDATE of this table is half done as job %[1]s; "+
		"continue it with `quorate job resume %[1]s`, or end it with `quorate job cancel %[1]s` to start again", id)
}
