// Package logqueue separates the goroutines that log from the destination of the log. A destination that blocks
// or fails costs log lines, which are counted, and never delays a caller.
package logqueue

import (
	"bytes"
	"io"
	"sync"
	"time"
)

const (
	// Ordinary lines may fill the queue up to ordinaryLimitBytes. The rest is reserved for priority lines.
	ordinaryLimitBytes = 4 << 20
	priorityLimitBytes = 8 << 20
)

type queuedLine struct {
	content  []byte
	queuedAt time.Time
	// written, if set, is closed when the write of content has ended.
	written chan struct{}
}

// Queue writes lines to a destination in order, one write for each. It is safe for concurrent use.
type Queue struct {
	destination io.Writer

	mutex sync.Mutex
	// lines begins with the line that is being written. A goroutine runs writeLines exactly while it is not empty.
	lines        []queuedLine
	queuedBytes  int
	droppedCount uint64
	// unreportedCount is the part of droppedCount that the log does not mention yet.
	unreportedCount uint64
	reportDrops     func(lineCount uint64)
}

// New returns an empty Queue. It needs no Close.
func New(destination io.Writer) *Queue { return &Queue{destination: destination} }

// Write queues or drops one priority line. It never fails.
func (q *Queue) Write(line []byte) (int, error) {
	return limitedWriter{q, priorityLimitBytes}.Write(line)
}

// limitedWriter drops a line that would fill queue beyond limitBytes.
type limitedWriter struct {
	queue      *Queue
	limitBytes int
}

func (w limitedWriter) Write(line []byte) (int, error) {
	q := w.queue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.queuedBytes+len(line) > w.limitBytes && len(q.lines) > 0 {
		q.countDropLocked()
		return len(line), nil
	}
	q.lines = append(q.lines, queuedLine{content: bytes.Clone(line), queuedAt: time.Now()})
	q.queuedBytes += len(line)
	if len(q.lines) == 1 {
		go q.writeLines(q.lines[0].content)
	}
	return len(line), nil
}

func (q *Queue) countDropLocked() {
	q.droppedCount++
	q.unreportedCount++
}

func (q *Queue) writeLines(content []byte) {
	for hasMore := true; hasMore; {
		_, err := q.destination.Write(content)
		if err == nil {
			q.reportDropsIfDrained()
		}
		content, hasMore = q.finishLine(err != nil)
	}
}

// reportDropsIfDrained waits until the backlog is gone, so that one outage causes one report.
func (q *Queue) reportDropsIfDrained() {
	q.mutex.Lock()
	lineCount, reportDrops := q.unreportedCount, q.reportDrops
	isDue := lineCount > 0 && reportDrops != nil && (len(q.lines) == 1 || q.queuedBytes < ordinaryLimitBytes/2)
	if isDue {
		q.unreportedCount = 0
	}
	q.mutex.Unlock()
	if isDue {
		reportDrops(lineCount)
	}
}

// finishLine removes the first line and returns the content of the next.
func (q *Queue) finishLine(hasFailed bool) (content []byte, hasMore bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if hasFailed {
		q.countDropLocked()
	}
	if written := q.lines[0].written; written != nil {
		close(written)
	}
	q.queuedBytes -= len(q.lines[0].content)
	q.lines[0] = queuedLine{}
	if q.lines = q.lines[1:]; len(q.lines) == 0 {
		return nil, false
	}
	return q.lines[0].content, true
}

// Flush waits until the lines so far have been written, or the oldest of them has been queued for timeout.
// It therefore returns at once while the destination is stalled.
func (q *Queue) Flush(timeout time.Duration) {
	q.mutex.Lock()
	if len(q.lines) == 0 {
		q.mutex.Unlock()
		return
	}
	last := &q.lines[len(q.lines)-1]
	if last.written == nil {
		last.written = make(chan struct{})
	}
	written, deadline := last.written, q.lines[0].queuedAt.Add(timeout)
	q.mutex.Unlock()
	select {
	case <-written:
	case <-time.After(time.Until(deadline)):
	}
}

// DroppedCount returns the number of lines that overflowed the queue or whose write failed.
func (q *Queue) DroppedCount() uint64 {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.droppedCount
}
