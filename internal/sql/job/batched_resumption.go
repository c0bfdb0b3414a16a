package job

import (
	"slices"
	"strings"
	"time"

	"quorate/internal/platform/codec"
	"quorate/internal/query"
	"quorate/internal/sql/database"
	"quorate/internal/sql/writer"
)

const (
	// The resumptionRecord has a key of its own, which release 0.3.0 ignores.
	resumptionKeyPrefix     = "resumption/"
	resumptionFormatVersion = 1
	// maxResumptionCount bounds the leaders that one row can crash, after the first.
	maxResumptionCount = 2
	// resumptionDelay precedes each resumption after the first, so that a series of short epochs counts once.
	resumptionDelay = time.Second
)

var errRepeatedStops = query.NewError(query.ClassLimit,
	"the batched statement was not resumed, because %d leaders in turn stopped at the same rows", maxResumptionCount+1)

// resumptionRecord counts the epochs that have resumed a batched statement without getting past the batch in
// which an earlier epoch ended. Batches start small in each epoch, so a committed one does not show that.
type resumptionRecord struct {
	count int64
	// visitedRowLimit is at least what batchedRecord.visitedRowCount would have been after that batch.
	visitedRowLimit int64
}

func (r resumptionRecord) encode() []byte {
	return codec.AppendInt(codec.AppendInt(codec.AppendUint(nil, resumptionFormatVersion), r.count), r.visitedRowLimit)
}

// decodeResumptionRecord returns the zero value for an absent record, and for one of an unknown format.
func decodeResumptionRecord(encoded []byte) resumptionRecord {
	reader := codec.NewReader(encoded)
	if reader.ReadUint() != resumptionFormatVersion {
		return resumptionRecord{}
	}
	return resumptionRecord{count: reader.ReadInt(), visitedRowLimit: reader.ReadInt()}
}

// advanceTo returns the record after visitedRowCount rows, when the next batch has at most nextRowCount.
func (r resumptionRecord) advanceTo(visitedRowCount int64, nextRowCount int) resumptionRecord {
	if r.count > 0 && visitedRowCount < r.visitedRowLimit {
		return r
	}
	return resumptionRecord{visitedRowLimit: visitedRowCount + int64(nextRowCount)}
}

// countResumption commits the attempt of this epoch before any of the statement runs.
func (r *batchedRun) countResumption() error {
	encoded, _ := r.epoch.JobRecords.FindValue(resumptionKeyPrefix + r.id)
	r.resumption = decodeResumptionRecord(encoded).advanceTo(r.record.visitedRowCount, minBatchRowCount)
	if r.resumption.count >= maxResumptionCount {
		return errRepeatedStops
	}
	if err := r.sleep(time.Duration(r.resumption.count) * resumptionDelay); err != nil {
		return err
	}
	r.resumption.count++
	return r.runStep(func(head *writer.Head) error { return head.SetJobRecords(r.addResumption(head.JobRecords())) })
}

// forgetStops precedes a wait for something else than the rows, since an epoch that ends then has not stopped at them.
func (r *batchedRun) forgetStops() error {
	if r.resumption.count == 0 {
		return nil
	}
	r.resumption.count = 0
	return r.runStep(func(head *writer.Head) error { return head.SetJobRecords(r.addResumption(head.JobRecords())) })
}

func (r *batchedRun) addResumption(records database.Records) database.Records {
	return records.WithValue(resumptionKeyPrefix+r.id, r.resumption.encode())
}

// removeOrphanedRecords removes the records of statements that have ended, also under a leader of an earlier release.
func removeOrphanedRecords(records database.Records) database.Records {
	for _, stored := range slices.Concat(records.SelectPrefix(resumptionKeyPrefix), records.SelectPrefix(movesKeyPrefix), records.SelectPrefix(pauseKeyPrefix)) {
		_, id, _ := strings.Cut(stored.Key, "/")
		if _, isRunning := records.FindValue(batchedKeyPrefix + id); !isRunning {
			records = records.WithValue(stored.Key, nil)
		}
	}
	return records
}
