package combiner

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestConcurrentRequestsShareBatchesAndAreProcessedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callerCount, requestsPerCaller = 500, 10
		var batchCount, runningCount atomic.Int32
		combiner := New(func(counters []*int) {
			batchCount.Add(1)
			if actual := runningCount.Add(1); actual > maxRunningCount || len(counters) > maxBatchLength {
				t.Errorf("%d batches are running, and one has %d requests", actual, len(counters))
			}
			defer runningCount.Add(-1)
			time.Sleep(3 * time.Millisecond)
			for _, counter := range counters {
				*counter++
			}
		})
		var callers sync.WaitGroup
		for range callerCount {
			callers.Go(func() {
				counter := 0
				for expected := 1; expected <= requestsPerCaller; expected++ {
					if combiner.ProcessRequest(&counter); counter != expected {
						t.Errorf("counter = %d, expected %d", counter, expected)
					}
				}
			})
		}
		callers.Wait()
		if actual := batchCount.Load(); actual > callerCount {
			t.Errorf("%d batches, expected at most %d", actual, callerCount)
		}
	})
}

func TestBlockedBatchesReleaseTheirCallers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		combiner, startTime := New(func([]int) { <-t.Context().Done() }), time.Now()
		for request := range maxRunningCount + 3 {
			combiner.ProcessRequest(request)
		}
		if actual, expected := time.Since(startTime), (maxRunningCount+1)*batchTimeout; actual != expected {
			t.Errorf("the requests took %v, expected %v", actual, expected)
		}
	})
}
