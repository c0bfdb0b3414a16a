package forward

import (
	"context"
	"sync/atomic"

	"quorate/internal/query"
)

// resultStream is the query.ResultWriter of a served call. It sends records in chunks and waits
// while the client has a full window of them. The last partial chunk stays in recorder.
type resultStream struct {
	writer   *frameWriter
	ctx      context.Context
	callID   uint64
	recorder query.Recorder
	// unconsumedBytes counts the records that were sent and that the client has not credited.
	unconsumedBytes atomic.Int64
	credited        chan struct{}
	// keepsOutcome leaves the outcome for the response. A statement of a transaction has taken effect by then, so
	// a cancellation must not make it fail.
	keepsOutcome bool
}

func (r *resultStream) reset(ctx context.Context, header frameHeader) {
	r.ctx, r.callID, r.keepsOutcome = ctx, header.callID, header.kind == frameTransactionRun || header.kind == frameBeginAndRun
	r.unconsumedBytes.Store(0)
}

func (r *resultStream) addCredit(byteCount int64) {
	r.unconsumedBytes.Add(-byteCount)
	sendSignal(r.credited)
}

func (r *resultStream) BeginRows(columns []query.Column) error {
	return r.sendFullChunk(r.recorder.BeginRows(columns))
}

func (r *resultStream) WriteRow(row []query.Value) error {
	return r.sendFullChunk(r.recorder.WriteRow(row))
}

func (r *resultStream) EndStatement(outcome query.Outcome) error {
	err := r.recorder.EndStatement(outcome)
	if r.keepsOutcome {
		return err
	}
	return r.sendFullChunk(err)
}

func (r *resultStream) sendFullChunk(recordingErr error) error {
	chunk := r.recorder.Buffer
	if recordingErr != nil || len(chunk) < chunkBytes {
		return recordingErr
	}
	r.recorder.Buffer = chunk[:0]
	if len(chunk) > maxPayloadBytes {
		return query.NewError(query.ClassLimit, "row of about %d bytes exceeds the forwarding limit of %d; query the leader",
			len(chunk), maxPayloadBytes)
	}
	for r.unconsumedBytes.Load() >= windowBytes {
		select {
		case <-r.credited:
		case <-r.ctx.Done():
			return r.ctx.Err()
		}
	}
	if err := r.ctx.Err(); err != nil {
		return err
	}
	r.unconsumedBytes.Add(int64(len(chunk)))
	_, err := r.writer.sendFrame(r.ctx, frameHeader{frameRecords, r.callID}, chunk)
	return err
}
