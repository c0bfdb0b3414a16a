package generator

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"
)

// maximumRedialDelay bounds the random delay after a dial that reached no server.
const maximumRedialDelay = 500 * time.Millisecond

var errConnectionMoved = errors.New("connection moved to another server")

// slot is one of the run's logical connections. It outlives the sockets that serve it.
type slot struct {
	// index is the position in worker.slots, and number the position among all slots of the run.
	index, number int
	connection    *connection // Nil after a failure, until a dial succeeds.
	isDialing     bool
	nextDial      time.Duration
	isQueued      bool // Invariant: true exactly if the slot is in worker.idleSlots.
	isBusy        bool // Invariant: implies connection != nil and !isQueued.
	request       request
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

// repairSlots dials for each slot whose connection is broken or belongs elsewhere.
func (w *worker) repairSlots(now time.Duration) {
	route := w.run.options.Router.current.Load()
	for index := range w.slots {
		slot := &w.slots[index]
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
	route := w.run.options.Router.current.Load()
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
		w.retryRequest(slot.request, outcomeUnknown, cause, 0)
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
		w.idleSlots.pushBack(slot)
	}
}

// hasIdleSlot reports whether the front of idleSlots can take a request.
func (w *worker) hasIdleSlot() bool {
	for w.idleSlots.length > 0 && w.idleSlots.getFront().connection == nil {
		w.idleSlots.popFront().isQueued = false
	}
	return w.idleSlots.length > 0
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
