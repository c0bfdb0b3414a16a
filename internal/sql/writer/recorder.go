package writer

import (
	"quorate/internal/platform/memory"
	"quorate/internal/query"
)

// maxReusedRecordBytes limits the buffer that a limitedRecorder keeps between commands.
const maxReusedRecordBytes = 1 << 20

var errResultLimit = query.NewError(query.ClassLimit, "results of a write exceed the limit of %d bytes", query.MaxWriteResultBytes)

// limitedRecorder records the results of one command, up to query.MaxWriteResultBytes of rows.
type limitedRecorder struct {
	query.Recorder
	// chunk is the unused rest of the allocation that the latest clones share.
	chunk []byte
}

func (r *limitedRecorder) reset() {
	r.Buffer = r.Buffer[:0]
	if cap(r.Buffer) > maxReusedRecordBytes {
		r.Buffer = nil
	}
}

func (r *limitedRecorder) truncate(length int) { r.Buffer = r.Buffer[:length] }

// WriteRow implements query.ResultWriter.
func (r *limitedRecorder) WriteRow(row []query.Value) error {
	rowBytes := query.EstimateValueBytes(row)
	if len(r.Buffer)+rowBytes > query.MaxWriteResultBytes {
		return errResultLimit
	}
	const outcomeBytes = 1 << 10 // Otherwise the outcome could cause an unreserved copy.
	grown, err := memory.GrowBuffer(r.Buffer, rowBytes+outcomeBytes)
	if err != nil {
		return query.NewError(query.ClassOverloaded, "%v", err)
	}
	r.Buffer = grown
	return r.Recorder.WriteRow(row)
}

func (r *limitedRecorder) recordOutcome(outcome query.Outcome) {
	_ = r.EndStatement(outcome) // A Recorder never fails.
}

// cloneRecords returns the records and resets r. One allocation serves many small results.
func (r *limitedRecorder) cloneRecords() []byte {
	const chunkBytes = 4 << 10
	records := r.Buffer
	r.reset()
	if cap(records) > maxReusedRecordBytes {
		return records
	}
	if len(records) > len(r.chunk) {
		r.chunk = make([]byte, max(len(records), chunkBytes))
	}
	clone := append(r.chunk[:0:len(records)], records...)
	r.chunk = r.chunk[len(records):]
	return clone
}
