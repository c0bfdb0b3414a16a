// Package combiner joins the disk reads of concurrent requests into batches. Notifying a virtual device and
// sleeping until its interrupt take several times the CPU of the rest of a read, and the reads of one batch
// share them (journal/decisions/batched-reads.md).
package combiner

import (
	"context"
	"sync"
	"time"

	"quorate/internal/platform/scheduler"
)

const (
	// maxRunningCount keeps one slow batch from delaying the later ones.
	maxRunningCount = 4
	// batchTimeout releases the callers of a batch that a disk has blocked.
	batchTimeout = 250 * time.Millisecond
	// maxBatchLength spreads a backlog over several processors.
	maxBatchLength = 64
)

type batch[Request any] struct {
	requests []Request
	timeout  *time.Timer
	done     scheduler.Event
}

// Combiner passes the requests of concurrent callers to one call of a function. It is safe for concurrent use.
type Combiner[Request any] struct {
	processBatch func([]Request)
	permits      chan struct{} // It holds one element for each running batch.

	mutex sync.Mutex
	open  *batch[Request] // The batch that accepts requests, or nil.
}

// New returns a Combiner whose calls of processBatch may be concurrent.
func New[Request any](processBatch func([]Request)) *Combiner[Request] {
	return &Combiner[Request]{processBatch: processBatch, permits: make(chan struct{}, maxRunningCount)}
}

// ProcessRequest returns once a batch with request has been processed or, possibly before or during that, after
// batchTimeout. A task waits without occupying its worker. A batch accepts requests until it starts, so
// batches grow with the load.
func (c *Combiner[Request]) ProcessRequest(request Request) {
	c.mutex.Lock()
	if c.open == nil || len(c.open.requests) == maxBatchLength {
		c.openBatchLocked()
	}
	joined := c.open
	joined.requests = append(joined.requests, request)
	c.mutex.Unlock()
	_ = joined.done.Wait(context.Background()) // It fails only if its context ends.
}

func (c *Combiner[Request]) openBatchLocked() {
	opened := new(batch[Request])
	c.open, opened.timeout = opened, time.AfterFunc(batchTimeout, opened.done.Set)
	go c.runBatch(opened)
}

func (c *Combiner[Request]) runBatch(started *batch[Request]) {
	c.permits <- struct{}{}
	c.closeBatch(started)
	c.processBatch(started.requests)
	<-c.permits
	started.timeout.Stop()
	started.done.Set()
}

func (c *Combiner[Request]) closeBatch(started *batch[Request]) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.open == started {
		c.open = nil
	}
}
