package writer

import (
	"context"
	"testing"
	"testing/synctest"

	"quorate/internal/query"
)

func TestWriteThatWasCanceledWhileExecutingIsNotBlocked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		canceled := &write{}
		canceled.phase.Store(phaseExecuting)
		e := &executor{Writer: &Writer{}, taken: []*write{canceled}}
		e.observer.violatedLock = NewTableLock(nil, nil)
		e.queue.backlogCount.Add(1)
		results := make(chan error, 1)
		go func() { results <- e.queue.cancel(t.Context(), canceled, context.Canceled) }()
		synctest.Wait()
		e.blockWrite()
		synctest.Wait()
		if len(results) == 0 {
			canceled.done.Set()
			t.Fatal("the caller of a canceled write waits for the table lock")
		}
		if err := <-results; err != nil || query.GetClass(canceled.err) != query.ClassCanceled {
			t.Errorf("cancel returned %v and the write has the error %v, expected a cancellation", err, canceled.err)
		}
		if waitingCount, backlogCount := e.queue.waitingCount.Load(), e.queue.backlogCount.Load(); waitingCount != 0 || backlogCount != 0 || len(e.blocked) != 0 {
			t.Errorf("%d waiting, %d unfinished and %d blocked writes remain", waitingCount, backlogCount, len(e.blocked))
		}
	})
}
