package writer

import (
	"testing"
	"time"
)

// simulatedQueue finishes 8 writes in each millisecond.
type simulatedQueue struct {
	admissionControl
	now          time.Duration
	backlogCount int64
}

func (q *simulatedQueue) offerWrites(countPerMillisecond int, duration time.Duration) (refusedCount, finishedCount int64) {
	for endTime := q.now + duration; q.now < endTime; q.now += time.Millisecond {
		for range countPerMillisecond {
			if q.admitWrite(q.now, q.backlogCount) {
				q.backlogCount++
			} else {
				refusedCount++
			}
		}
		finishedCount += min(q.backlogCount, 8)
		q.backlogCount -= min(q.backlogCount, 8)
	}
	return refusedCount, finishedCount
}

func TestSustainedOverloadKeepsThroughputAndShortensQueue(t *testing.T) {
	var queue simulatedQueue
	queue.offerWrites(16, 3*time.Second)
	for range 10 {
		if _, finishedCount := queue.offerWrites(16, time.Second); finishedCount != 8000 || queue.backlogCount > 4000 {
			t.Fatalf("at %v: finished %d writes with a backlog of %d, expected 8000 and at most 4000", queue.now, finishedCount, queue.backlogCount)
		}
	}
}

func TestBurstIsAdmittedBeforeAndAfterOverload(t *testing.T) {
	var queue simulatedQueue
	for range 2 {
		queue.offerWrites(2, 3*time.Second)
		if refusedCount, _ := queue.offerWrites(1000, 15*time.Millisecond); refusedCount != 0 {
			t.Fatalf("at %v: refused %d writes of a burst, expected none", queue.now, refusedCount)
		}
		queue.offerWrites(16, 5*time.Second)
	}
}
