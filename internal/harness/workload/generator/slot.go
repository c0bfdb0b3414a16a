package generator

import (
	"errors"
	"time"

	"quorate/internal/harness/workload"
)

// MinimumSilenceTimeout is the least time without a response after which a server is left.
const MinimumSilenceTimeout = 60 * time.Millisecond

var (
	errConnectionMoved  = errors.New("connection moved to another server")
	errServerIsDraining = errors.New("server asked to close the connection")
	errServerIsSilent   = errors.New("server answers neither requests nor the liveness probe")
)

// pool is a worker's connections that follow one router.
type pool struct {
	router *Router
	// route is the last one that takeRouteChange has seen.
	route *Route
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
	dial          *dial       // The dial in progress, or nil.
	nextDial      time.Duration
	// redialDelay grows with the dials since the connection broke.
	redialDelay time.Duration
	// fault is the last fault whose target lost this slot's connection.
	fault              *Fault
	awaitsReconnection bool
	isQueued           bool // Invariant: true exactly if the slot is in pool.idleSlots.
	isBusy             bool // Invariant: implies connection != nil and !isQueued.
	request            request
	responseDeadline   time.Duration
	transaction        transactionState
	// partialResponse holds the start of a response that needs several reads.
	partialResponse []byte
}

// closeConnection ends the attempt in flight, if any, with an unknown outcome.
func (w *worker) closeConnection(slot *slot, cause error) {
	if slot.connection != nil {
		if fault := w.run.fault.Load(); slot.fault != fault && fault.affects(slot) {
			slot.fault, slot.awaitsReconnection = fault, true
			fault.disconnection.raiseTo(w.run.GetElapsed() - fault.start)
		}
		w.poller.removeDescriptor(slot.connection.descriptor)
		w.backgroundCalls <- slot.connection.close
	}
	slot.connection, slot.partialResponse = nil, slot.partialResponse[:0]
	if slot.isBusy {
		slot.isBusy = false
		w.retryRequest(slot, outcomeUnknown, cause, 0)
	}
}

func (w *worker) replaceConnection(slot *slot, cause error) {
	w.closeConnection(slot, cause)
	w.startDial(slot, true)
}

func (w *worker) markIdle(slot *slot) {
	slot.isBusy = false
	if !slot.isQueued {
		slot.isQueued = true
		slot.pool.idleSlots.pushBack(slot)
	}
}

// takeRouteChange reports whether a route has changed since its last call.
func (w *worker) takeRouteChange() (hasChanged bool) {
	for _, p := range w.pools {
		if route := p.router.current.Load(); route != p.route {
			p.route, hasChanged = route, true
		}
	}
	return hasChanged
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
	close(w.backgroundCalls)
	w.poller.close()
}
