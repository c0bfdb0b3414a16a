package scheduler

import (
	"sync/atomic"

	"golang.org/x/sys/cpu"
)

// taskQueue holds ready tasks in the order of their arrival.
type taskQueue struct {
	mutex  Mutex
	length atomic.Int32
	head   int // The index of the oldest element of ring.
	ring   []*task
	_      cpu.CacheLinePad
}

func (q *taskQueue) pushTask(t *task) {
	q.mutex.Lock()
	length := int(q.length.Load())
	if length == len(q.ring) {
		grown := make([]*task, max(2*length, 64))
		copy(grown[copy(grown, q.ring[q.head:]):], q.ring[:q.head])
		q.ring, q.head = grown, 0
	}
	q.ring[(q.head+length)&(len(q.ring)-1)] = t
	q.length.Add(1)
	q.mutex.Unlock()
}

// popTask returns nil if q is empty.
func (q *taskQueue) popTask() (t *task) {
	if q.length.Load() == 0 {
		return nil
	}
	q.mutex.Lock()
	if q.length.Load() > 0 {
		t, q.ring[q.head] = q.ring[q.head], nil
		q.head = (q.head + 1) & (len(q.ring) - 1)
		q.length.Add(-1)
	}
	q.mutex.Unlock()
	return t
}
