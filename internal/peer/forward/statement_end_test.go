package forward

import (
	"context"
	"strings"
	"testing"
	"time"

	"quorate/internal/query"
	"quorate/internal/service"
)

// lateTransaction completes each statement after its cancellation, with an outcome that fills a chunk.
type lateTransaction struct{ service.Transaction }

func (lateTransaction) Run(ctx context.Context, _ *query.Statement, results query.ResultWriter) error {
	<-ctx.Done()
	return results.EndStatement(query.Outcome{Error: query.NewError(query.ClassSQL, "%s", strings.Repeat("x", chunkBytes))})
}

func TestCompletedStatementIsNotReportedAsCanceled(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Nanosecond)
	defer cancel()
	w := newWorker(&server{ctx: ctx})
	w.prepareCall(frameHeader{kind: frameTransactionRun}, query.AppendStatement(nil, &query.Statement{}), &servedTransaction{open: lateTransaction{}})
	if err := w.runCall(); err != nil || len(w.results.recorder.Buffer) < chunkBytes {
		t.Errorf("runCall = %v with %d bytes of records, expected the outcome", err, len(w.results.recorder.Buffer))
	}
}
