package writer

import (
	"testing"
	"time"
)

// simulatedQueue finishes 40 writes in each millisecond.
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
		finishedCount += min(q.backlogCount, 40)
		q.backlogCount -= min(q.backlogCount, 40)
	}
	return refusedCount, finishedCount
}

func TestSustainedOverloadKeepsThroughputAndShortensQueue(t *testing.T) {
	var queue simulatedQueue
	queue.offerWrites(80, 3*time.Second)
	for range 10 {
		if _, finishedCount := queue.offerWrites(80, time.Second); finishedCount != 40_000 || queue.backlogCount > 4000 {
			t.Fatalf("at %v: finished %d writes with a backlog of %d, expected 40000 and at most 4000", queue.now, finishedCount, queue.backlogCount)
		}
	}
}

func TestBurstIsAdmittedBeforeAndAfterOverload(t *testing.T) {
	var queue simulatedQueue
	for range 2 {
		queue.offerWrites(10, 3*time.Second)
		if refusedCount, _ := queue.offerWrites(1000, 15*time.Millisecond); refusedCount != 0 {
			t.Fatalf("at %v: refused %d writes of a burst, expected none", queue.now, refusedCount)
		}
		queue.offerWrites(80, 5*time.Second)
	}
}
