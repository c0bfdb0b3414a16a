package router

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"quorate/internal/harness/require"
	"quorate/internal/query"
	"quorate/internal/service"
)

// suspendedWriter has written without locks, and its statement lasts until ctx ends.
type suspendedWriter struct{ lockHolder }

func (*suspendedWriter) GetLockContext() context.Context { return nil }

func (*suspendedWriter) Run(ctx context.Context, _ *query.Statement, results query.ResultWriter) error {
	<-ctx.Done()
	return results.EndStatement(query.Outcome{})
}

func TestSuspendedStatementIsCompletedWhileItsTransactionCanResume(t *testing.T) {
	const termStart = 100 * time.Second
	r := newRouterWithoutConsensus(t)
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		requestCompletion := func(isOptional bool) {
			if !isOptional {
				t.Error("isOptional is false for a transaction without locks")
			}
			cancel()
		}
		time.AfterFunc(termStart, func() { r.contacts.recordTerm(2) })
		open, startTime := newResumingTransaction(r, service.TransactionOptions{}, &suspendedWriter{}), time.Now()
		require.NoError(t, open.Run(service.WithCompletionRequest(ctx, requestCompletion), &query.Statement{SQL: "SELECT 1"}, &query.Collector{}))
		if termAge := time.Since(startTime) - termStart; termAge < maxMissedTermAge/2 || termAge > maxMissedTermAge*2/3 {
			t.Errorf("the statement ended %v after the leader change, expected 30 to 40 s", termAge)
		}
	})
}
