package scheduler

import (
	"sync/atomic"

	"golang.org/x/sys/cpu"
)

const minRingLength = 64

// taskRing stores the task with each position at that position modulo its length, which is a power of two.
type taskRing []atomic.Pointer[task]

func (r taskRing) getSlot(position uint64) *atomic.Pointer[task] {
	return &r[position&uint64(len(r)-1)]
}

// taskQueue holds ready tasks in the order of their arrival, at the positions from head to tail. Removal
// takes no lock, so a worker that loses its processor stops no other.
type taskQueue struct {
	ring atomic.Pointer[taskRing]
	_    cpu.CacheLinePad
	head atomic.Uint64
	_    cpu.CacheLinePad
	tail atomic.Uint64
	_    cpu.CacheLinePad

	pushMutex Mutex
	fullTail  uint64 // The ring has room before this position. Guarded by pushMutex.
	_         cpu.CacheLinePad
}

func (q *taskQueue) initialize() {
	q.pushMutex = NewMutex()
	q.ring.Store(new(make(taskRing, minRingLength)))
}

func (q *taskQueue) countTasks() int32 {
	head := q.head.Load()
	return int32(q.tail.Load() - head)
}

func (q *taskQueue) pushTask(t *task) {
	q.pushMutex.Lock()
	tail := q.tail.Load()
	if tail == q.fullTail {
		q.makeRoomLocked(tail)
	}
	q.ring.Load().getSlot(tail).Store(t)
	q.tail.Store(tail + 1)
	q.pushMutex.Unlock()
}

func (q *taskQueue) makeRoomLocked(tail uint64) {
	head, ring := q.head.Load(), *q.ring.Load()
	if tail-head == uint64(len(ring)) {
		grown := make(taskRing, 2*len(ring))
		for position := head; position < tail; position++ {
			grown.getSlot(position).Store(ring.getSlot(position).Load())
		}
		q.ring.Store(&grown)
		ring = grown
	}
	q.fullTail = head + uint64(len(ring))
}

// popTask returns nil if q is empty.
func (q *taskQueue) popTask() *task {
	for {
		head := q.head.Load()
		if head == q.tail.Load() {
			return nil
		}
		// The slot is reused only after head has passed it, and then the swap fails.
		if t := q.ring.Load().getSlot(head).Load(); q.head.CompareAndSwap(head, head+1) {
			return t
		}
	}
}
