package generator

// queue is a first-in, first-out ring of fixed capacity.
type queue[T any] struct {
	items        []T
	head, length int
}

func newQueue[T any](capacity int) queue[T] { return queue[T]{items: make([]T, capacity)} }

func (q *queue[T]) pushBack(item T) {
	if q.length == len(q.items) {
		panic("push to a full queue")
	}
	q.items[(q.head+q.length)%len(q.items)] = item
	q.length++
}

func (q *queue[T]) getFront() T { return q.items[q.head] }

func (q *queue[T]) popFront() T {
	item := q.getFront()
	q.head, q.length = (q.head+1)%len(q.items), q.length-1
	return item
}
