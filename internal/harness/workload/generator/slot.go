package generator

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"

	"quorate/internal/harness/workload"
)

const (
	// maximumRedialDelay bounds the random delay after a dial that reached no server.
	maximumRedialDelay = 500 * time.Millisecond
	// MinimumSilenceTimeout is the least time without a response after which a server is left.
	MinimumSilenceTimeout = 60 * time.Millisecond
)

var (
	errConnectionMoved = errors.New("connection moved to another server")
	errServerIsSilent  = errors.New("server answers neither requests nor the liveness probe")
)

// pool is a worker's connections that follow one router.
type pool struct {
	router *Router
	// idleSlots is used in rotation, so that every connection carries traffic. It may also hold
	// slots that have lost their connection.
	idleSlots queue[*slot]
}

// slot is one of the run's logical connections. It outlives the sockets that serve it.
type slot struct {
	// index is the position in worker.slots, and number the position among the run's slots of its router.
	index, number int
	pool          *pool
	connection    *connection // Nil after a failure, until a dial succeeds.
	isDialing     bool
	nextDial      time.Duration
	isQueued      bool // Invariant: true exactly if the slot is in pool.idleSlots.
	isBusy        bool // Invariant: implies connection != nil and !isQueued.
	request       request
	transaction   transactionState
	// partialResponse holds the start of a response that needs several reads.
	partialResponse []byte
}

type dialResult struct {
	slot       *slot
	route      *route
	connection *connection
	err        error
}

// connectSlots opens the first connection of each slot.
func (w *worker) connectSlots() error {
	for index := range w.slots {
		w.startDial(&w.slots[index])
	}
	for w.dialCount > 0 {
		if err := w.finishDial(<-w.dialResults); err != nil {
			return err
		}
	}
	return nil
}

// repairSlots dials for each slot whose connection is broken, is silent or belongs elsewhere.
func (w *worker) repairSlots(now time.Duration) {
	for index := range w.slots {
		slot := &w.slots[index]
		route := slot.pool.router.current.Load()
		if slot.connection != nil && route.isSilent(slot.connection.address) &&
			*slot.connection.lastResponseAt < now-MinimumSilenceTimeout {
			w.closeConnection(slot, errServerIsSilent)
		}
		if now >= slot.nextDial && (slot.connection == nil || route.isMisplaced(slot.number, slot.connection.address)) {
			w.startDial(slot)
		}
	}
}

// startDial opens a connection in the background. The slot's current one serves in the meantime.
func (w *worker) startDial(slot *slot) {
	if slot.isDialing {
		return
	}
	slot.isDialing = true
	w.dialCount++
	route := slot.pool.router.current.Load()
	addresses := route.listAddresses(slot.number, slot.connection == nil)
	go func() {
		connection, err := w.run.openConnection(route.ctx, addresses)
		w.dialResults <- dialResult{slot, route, connection, err}
	}()
}

// finishDial installs a new connection. A request in flight on the previous one is retried, because
// its server may be a paused former leader that never answers.
func (w *worker) finishDial(result dialResult) error {
	slot := result.slot
	slot.isDialing = false
	w.dialCount--
	if result.err != nil && result.route.ctx.Err() != nil {
		w.startDial(slot)
		return nil
	}
	if result.err == nil {
		if result.err = w.poller.addDescriptor(result.connection.descriptor, slot.index, unix.EPOLLRDHUP); result.err != nil {
			result.connection.close()
		}
	}
	if result.err != nil {
		slot.nextDial = w.run.GetElapsed() + time.Duration(w.random.Int64N(int64(maximumRedialDelay)))
		return result.err
	}
	w.closeConnection(slot, errConnectionMoved)
	slot.connection = result.connection
	address := slot.connection.address
	if w.lastResponseTimes[address] == nil {
		w.lastResponseTimes[address] = new(-never)
	}
	slot.connection.lastResponseAt = w.lastResponseTimes[address]
	w.markIdle(slot)
	return nil
}

// closeConnection ends the attempt in flight, if any, with an unknown outcome.
func (w *worker) closeConnection(slot *slot, cause error) {
	if slot.connection != nil {
		slot.connection.close()
	}
	slot.connection, slot.partialResponse = nil, slot.partialResponse[:0]
	if slot.isBusy {
		slot.isBusy = false
		w.retryRequest(slot, outcomeUnknown, cause, 0)
	}
}

func (w *worker) replaceConnection(slot *slot, cause error) {
	w.closeConnection(slot, cause)
	w.startDial(slot)
}

func (w *worker) markIdle(slot *slot) {
	slot.isBusy = false
	if !slot.isQueued {
		slot.isQueued = true
		slot.pool.idleSlots.pushBack(slot)
	}
}

// getPool returns the pool that carries requests of the given kind.
func (w *worker) getPool(kind workload.Kind) *pool {
	if kind.IsWrite() {
		return w.pools[len(w.pools)-1]
	}
	return w.pools[0]
}

// hasIdleSlot reports whether the front of idleSlots can take a request.
func (p *pool) hasIdleSlot() bool {
	for p.idleSlots.length > 0 && p.idleSlots.getFront().connection == nil {
		p.idleSlots.popFront().isQueued = false
	}
	return p.idleSlots.length > 0
}

// close requires that the loop is not running and that the run's context has ended.
func (w *worker) close() {
	for range w.dialCount {
		if result := <-w.dialResults; result.err == nil {
			result.connection.close()
		}
	}
	for _, slot := range w.slots {
		if slot.connection != nil {
			slot.connection.close()
		}
	}
	w.poller.close()
}
