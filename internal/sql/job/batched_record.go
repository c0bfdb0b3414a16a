package job

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"quorate/api"
	"quorate/internal/platform/codec"
	"quorate/internal/platform/timeutil"
	"quorate/internal/query"
	"quorate/internal/sql/database"
	"quorate/internal/sql/writer"
)

const (
	batchedKeyPrefix     = "batched/"
	batchedFormatVersion = 1
	// droppedKeyColumns equals the key of no table, so a leader of release 0.3.0 fails the statement too.
	droppedKeyColumns = "dropped"
	// These limits keep the records of batched statements within three quarters of database.MaxJobRecordBytes.
	maxBatchedCount        = 8
	maxBatchedRequestBytes = 64 << 10
	maxBatchedKeyBytes     = 8 << 10
)

var errLeaderChanged = errors.New("the leader changed")

// batchedRecord is the replicated state of a batched statement. Each batch commits together with it.
type batchedRecord struct {
	request   query.Request
	startedAt time.Time
	// keyColumns is empty until the first batch, and droppedKeyColumns once the table has been dropped.
	// lastKey is the greatest key at the first batch.
	keyColumns string
	lastKey    []query.Value
	// schemaRowid is that of the table at the first batch.
	schemaRowid int64
	// cursor is the upper key of the last batch.
	cursor                                           []query.Value
	changedRowCount, visitedRowCount, estimatedCount int64
}

func (r *batchedRecord) encode() []byte {
	encoded := codec.AppendBytes(codec.AppendUint(nil, batchedFormatVersion), query.AppendRequest(nil, &r.request))
	encoded = query.AppendValues(query.AppendValues(codec.AppendString(encoded, r.keyColumns), r.lastKey), r.cursor)
	for _, field := range []int64{r.startedAt.UnixMilli(), r.changedRowCount, r.visitedRowCount, r.estimatedCount, r.schemaRowid} {
		encoded = codec.AppendInt(encoded, field)
	}
	return encoded
}

// decodeBatchedRecord returns a record that aliases encoded.
func decodeBatchedRecord(encoded []byte) (r batchedRecord, err error) {
	reader := codec.NewReader(encoded)
	if version := reader.ReadUint(); version != batchedFormatVersion {
		reader.Fail("batched job has format version %d, expected %d", version, batchedFormatVersion)
	}
	request := reader.ReadBytes()
	r.keyColumns, r.lastKey, r.cursor = reader.ReadString(), query.ReadValues(&reader, nil), query.ReadValues(&reader, nil)
	r.startedAt = time.UnixMilli(reader.ReadInt())
	r.changedRowCount, r.visitedRowCount, r.estimatedCount = reader.ReadInt(), reader.ReadInt(), reader.ReadInt()
	r.schemaRowid = reader.ReadInt()
	if err := reader.Finish(); err != nil {
		return r, err
	}
	err = query.DecodeRequest(request, &r.request)
	return r, err
}

// markDroppedTargets makes the batched statements on the dropped tables fail at their next batch. No
// comparison of schemas could, because a new table can have the same name, definition, root and rowid.
func markDroppedTargets(head *writer.Head, schemaRowids []int64) error {
	for _, stored := range head.JobRecords().SelectPrefix(batchedKeyPrefix) {
		record, err := decodeBatchedRecord(stored.Value)
		if err != nil || record.keyColumns == "" || !slices.Contains(schemaRowids, record.schemaRowid) {
			continue
		}
		record.keyColumns = droppedKeyColumns
		if err := head.SetJobRecords(head.JobRecords().WithValue(stored.Key, record.encode())); err != nil {
			return err
		}
	}
	return nil
}

// executeBatched starts the job for command, or finds it by its idempotency key, and waits for it.
// The job continues if ctx ends.
func (m *Manager) executeBatched(ctx context.Context, e *epoch, command *writer.Command) (writer.Result, error) {
	encoded := (&batchedRecord{request: command.Request, startedAt: time.UnixMilli(command.Environment.UnixMilliseconds)}).encode()
	if len(encoded) > maxBatchedRequestBytes {
		return writer.Result{}, query.NewError(query.ClassLimit, "batched statement has %d bytes, the limit is %d", len(encoded), maxBatchedRequestBytes)
	}
	if err := checkRowStatementSyntax(&command.Request); err != nil {
		return writer.Result{}, err
	}
	var j *job
	var records []byte
	answer := writer.NewAnswer(command)
	report, runError, commitError := e.RunStep(func(head *writer.Head) (err error) {
		if j, err = m.findBatchedJob(e, &command.Request); j != nil || err != nil {
			return err
		}
		if j, records, err = m.retryPausedJob(e, head, &command.Request); j != nil || records != nil || err != nil {
			return err
		}
		var isAnswered bool
		if records, isAnswered, err = answer.Find(head); isAnswered || err != nil {
			return err
		}
		if err = checkRepetition(e, head, &command.Request); err == nil {
			j, err = m.createBatchedJob(e, head, encoded)
		}
		return err
	})
	if err := cmp.Or(commitError, runError); err != nil || j == nil {
		return e.NewResult(answer, report, records), err
	}
	return j.waitForBatchedResult(ctx)
}

func (j *job) waitForBatchedResult(ctx context.Context) (writer.Result, error) {
	select {
	case <-j.done:
		return j.result, j.err
	case <-ctx.Done():
		return writer.Result{}, newContinuingError(j.id, ctx.Err())
	}
}

// waitForBatchedKey returns the result of the batched statement that holds the key of request, and resumes it if it is
// paused. Without such a job, which may have ended or not have resumed yet, it returns the zero values after a delay.
func (m *Manager) waitForBatchedKey(ctx context.Context, request *query.Request) (result writer.Result, _ error) {
	id := api.GetJobID(request.IdempotencyKey)
	e, err := m.getEpoch()
	if err != nil {
		return result, newContinuingError(id, errLeaderChanged)
	}
	var j *job
	report, runError, commitError := e.RunStep(func(head *writer.Head) (err error) {
		if j, err = m.findBatchedJob(e, request); j == nil && err == nil {
			j, result.Records, err = m.retryPausedJob(e, head, request)
		}
		return err
	})
	switch result.Index = report.Index; {
	case commitError != nil:
		return writer.Result{}, newContinuingError(id, errLeaderChanged)
	case j != nil:
		return j.waitForBatchedResult(ctx)
	case runError == nil && result.Records == nil && !timeutil.Sleep(ctx, pollInterval):
		return writer.Result{}, newContinuingError(id, ctx.Err())
	}
	return result, runError
}

func listBatchedRequests(records database.Records) (requests []query.Request) {
	for _, stored := range records.SelectPrefix(batchedKeyPrefix) {
		if record, err := decodeBatchedRecord(stored.Value); err == nil {
			requests = append(requests, record.request)
		}
	}
	return requests
}

func newContinuingError(id string, cause error) error {
	return query.NewError(query.ClassOutcomeUnknown,
		"outcome unknown: the batched statement continues as job %[1]s, which `quorate job cancel %[1]s` stops (%[2]v)", id, cause)
}

// isSameStatement compares the identities of two requests, apart from their keys.
func isSameStatement(left, right *query.Request) bool {
	encode := func(request *query.Request) []byte {
		return query.AppendRequest(nil, &query.Request{Statements: query.RemoveTranslations(request.Statements)})
	}
	return bytes.Equal(encode(left), encode(right))
}

// findBatchedJob must run in a step.
func (m *Manager) findBatchedJob(e *epoch, request *query.Request) (*job, error) {
	found := m.findJobs(func(j *job) bool {
		return j.epoch == e && j.batchedRequest != nil && !j.hasEnded.Load() && j.batchedRequest.IdempotencyKey == request.IdempotencyKey
	})
	if len(found) == 0 || request.IdempotencyKey == "" {
		return nil, nil
	}
	if !isSameStatement(found[0].batchedRequest, request) {
		return nil, writer.KeyReuseError{Key: found[0].batchedRequest.IdempotencyKey}
	}
	return found[0], nil
}

func (m *Manager) createBatchedJob(e *epoch, head *writer.Head, encoded []byte) (*job, error) {
	if count := len(head.JobRecords().SelectPrefix(batchedKeyPrefix)); count >= maxBatchedCount {
		return nil, query.NewError(query.ClassOverloaded, "not executed: %d batched statements are running or paused; retry after a delay", count)
	}
	record, err := decodeBatchedRecord(encoded) // The job outlives the memory of the request.
	if err != nil {
		return nil, err
	}
	id := newStatus(api.JobBatched, &record.request).ID
	if _, isUsed := head.JobRecords().FindValue(batchedKeyPrefix + id); isUsed {
		return nil, query.NewError(query.ClassOverloaded, "not executed: another batched statement has the job ID %s", id)
	}
	if err := setBatchedRecords(head, removeOrphanedRecords(head.JobRecords()).WithValue(batchedKeyPrefix+id, encoded)); err != nil {
		return nil, err
	}
	return m.startBatchedJob(e, id, &batchedRun{record: record}), nil
}

// resumeBatchedJobs leaves a record of an unknown format to a leader that can read it.
func (m *Manager) resumeBatchedJobs(e *epoch) {
	for _, stored := range e.JobRecords.SelectPrefix(batchedKeyPrefix) {
		id := stored.Key[len(batchedKeyPrefix):]
		record, err := decodeBatchedRecord(stored.Value)
		switch pause, isPaused := findPauseRecord(e.JobRecords, id); {
		case err != nil:
		case isPaused:
			e.paused.add(id, &record, pause)
		default:
			m.startBatchedJob(e, id, &batchedRun{record: record, isResumed: true})
		}
	}
}

func newBatchedStatus(id string, record *batchedRecord) api.Job {
	status := newStatus(api.JobBatched, &record.request)
	status.ID, status.StartedAt = id, record.startedAt
	return status
}

func (m *Manager) startBatchedJob(e *epoch, id string, run *batchedRun) *job {
	j := m.addJob(context.Background(), e, newBatchedStatus(id, &run.record))
	run.job, j.batchedRequest = j, new(run.record.request)
	m.keyFinders.Store(id, &run.finder)
	go func() {
		defer m.removeJob(j)
		defer m.keyFinders.CompareAndDelete(id, &run.finder)
		j.result, j.err = run.runToEnd()
	}()
	return j
}
