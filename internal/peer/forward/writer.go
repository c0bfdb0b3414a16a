package forward

import (
	"context"
	"net"
	"sync"

	"quorate/internal/platform/scheduler"
)

// maxQueuedBytes is the amount of unwritten frames at which senders wait.
const maxQueuedBytes = 1 << 20

// runTask is replaced only by tests with a simulated clock, which the workers do not share.
var runTask = scheduler.Run

// frameWriter coalesces the frames of many goroutines into one write for each batch.
type frameWriter struct {
	conn net.Conn
	wake scheduler.Signal

	mutex  sync.Mutex
	queued []byte
	// startedBatch is the number of batches handed to conn. It is constant once isClosed is set.
	startedBatch uint64
	// dequeued exists while a sender waits for room, and is closed when queued is emptied.
	dequeued chan struct{}
	isClosed bool
}

func newFrameWriter(conn net.Conn) *frameWriter {
	return &frameWriter{conn: conn}
}

// sendFrame waits for room, queues a frame and returns the number of its batch. After an error the
// frame is never sent.
func (w *frameWriter) sendFrame(ctx context.Context, header frameHeader, payload []byte) (uint64, error) {
	w.mutex.Lock()
	for len(w.queued) >= maxQueuedBytes {
		if w.dequeued == nil {
			w.dequeued = make(chan struct{})
		}
		dequeued := w.dequeued
		w.mutex.Unlock()
		select {
		case <-dequeued:
		case <-ctx.Done():
			return 0, ctx.Err()
		}
		w.mutex.Lock()
	}
	return w.enqueueAndUnlock(header, payload)
}

// sendControlFrame queues a frame without waiting. Each call causes a bounded number of them, and
// none matters once the connection is closed.
func (w *frameWriter) sendControlFrame(header frameHeader, payload []byte) {
	w.mutex.Lock()
	_, _ = w.enqueueAndUnlock(header, payload)
}

func (w *frameWriter) enqueueAndUnlock(header frameHeader, payload []byte) (uint64, error) {
	if w.isClosed {
		w.mutex.Unlock()
		return 0, net.ErrClosed
	}
	isFirst, batch := len(w.queued) == 0, w.startedBatch+1
	w.queued = appendFrame(w.queued, header, payload)
	w.mutex.Unlock()
	if isFirst {
		w.wake.Notify()
	}
	return batch, nil
}

func (w *frameWriter) dequeueLocked(replacement []byte) []byte {
	if w.dequeued != nil {
		close(w.dequeued)
	}
	frames := w.queued
	w.queued, w.dequeued = replacement, nil
	return frames
}

// run writes until the writer is closed. A failed write closes it. The task has the priority of the
// senders, so those that are ready add their frames first.
func (w *frameWriter) run() { runTask(scheduler.PriorityClient, w.writeBatches) }

func (w *frameWriter) writeBatches() {
	defer w.close()
	w.scheduleHeartbeat()
	var batch []byte
	for w.wake.Wait(context.Background()) == nil {
		w.mutex.Lock()
		if w.isClosed {
			w.mutex.Unlock()
			return
		}
		batch = w.dequeueLocked(batch)
		w.startedBatch++
		w.mutex.Unlock()
		if _, err := w.conn.Write(batch); err != nil {
			return
		}
		batch = recycleBuffer(batch, 2*maxQueuedBytes)
	}
}

// hasStarted reports whether any byte of batch may have been written. It is final after close.
func (w *frameWriter) hasStarted(batch uint64) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return batch <= w.startedBatch
}

// close discards the queued frames and closes the connection.
func (w *frameWriter) close() {
	w.mutex.Lock()
	w.isClosed = true
	w.dequeueLocked(nil)
	w.mutex.Unlock()
	w.wake.Notify()
	w.conn.Close()
}

func sendSignal(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}
