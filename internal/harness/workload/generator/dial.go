package generator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sys/unix"

	"quorate/internal/platform/handshake"
)

const (
	dialTimeout = 30 * time.Second
	// moveConcurrency limits the handshakes of first connections and of those that replace a working one.
	moveConcurrency = 32
	// The bound on the random delay after a round of dials that reached no server doubles within these limits.
	minimumRedialDelay, maximumRedialDelay = 10 * time.Millisecond, 500 * time.Millisecond
)

var errNoAddress = errors.New("no server address is known")

// dial is an attempt to connect a slot. Its goroutine sets the results and then sends it to worker.dialResults.
type dial struct {
	slot *slot
	// addresses starts with that of this attempt. The others are tried if it fails.
	addresses []string
	// isRepair is set if the slot has lost its connection.
	isRepair bool
	cancel   context.CancelFunc
	// permit is first that of the attempt at the previous address, if any.
	permit *handshake.Permit

	connection *connection
	lag        time.Duration // The time for which it waited for a processor.
	err        error
}

// connectSlots opens the first connection of each slot.
func (w *worker) connectSlots() error {
	for index := range w.slots {
		if w.startDial(&w.slots[index], false); w.slots[index].dial == nil {
			return errNoAddress
		}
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
		if slot.connection != nil && w.shouldLeave(route, slot.connection.address, now) {
			w.replaceConnection(slot, errServerIsSilent)
		}
		switch d := slot.dial; {
		case d != nil:
			if w.shouldLeave(route, d.addresses[0], now) || !d.isRepair && route.isMisplaced(slot.number, d.addresses[0]) {
				d.cancel()
			}
		case now < slot.nextDial:
		case slot.connection == nil || route.isMisplaced(slot.number, slot.connection.address) && w.canMove(slot):
			w.startDial(slot, slot.connection == nil)
		}
	}
}

// shouldLeave reports whether the server at address answers neither its liveness probe nor requests.
func (w *worker) shouldLeave(route *Route, address string, now time.Duration) bool {
	return w.run.options.DriverTimeout == 0 && route.isSilent(address) && *w.getLastResponseTime(address) < now-MinimumSilenceTimeout
}

// canMove reports whether the slot may give up its connection. An ordinary driver does not abandon a request.
func (w *worker) canMove(slot *slot) bool { return w.run.options.DriverTimeout == 0 || !slot.isBusy }

func (w *worker) getLastResponseTime(address string) *time.Duration {
	if w.lastResponseTimes[address] == nil {
		w.lastResponseTimes[address] = new(-never)
	}
	return w.lastResponseTimes[address]
}

// startDial opens a connection in the background. The slot's current one serves in the meantime.
func (w *worker) startDial(slot *slot, isRepair bool) {
	if slot.dial == nil {
		w.dialFirstAddress(slot, slot.pool.router.current.Load().listAddresses(slot.number, slot.connection == nil), isRepair, nil)
	} else if isRepair && !slot.dial.isRepair {
		slot.dial.cancel() // finishDial starts the repair.
	}
}

func (w *worker) dialFirstAddress(slot *slot, addresses []string, isRepair bool, previous *handshake.Permit) {
	if len(addresses) == 0 {
		return
	}
	ctx, cancel := context.WithCancel(w.run.ctx)
	d := &dial{slot: slot, addresses: addresses, isRepair: isRepair, cancel: cancel, permit: previous}
	slot.dial = d
	w.dialCount++
	connect := func() {
		defer cancel()
		if err := w.run.runDial(ctx, d); err != nil {
			d.err = fmt.Errorf("connect to %s: %w", addresses[0], err)
		}
		w.dialResults <- d
	}
	w.backgroundCalls <- func() { go connect() }
}

func (r *Run) runDial(ctx context.Context, d *dial) (err error) {
	if d.permit == nil {
		d.permit = r.handshakes.StartHandshake(r.options.ConnectionCount)
	} else { // A separate client would not wait until every other one has been refused by the first address.
		d.permit = r.handshakes.RetryHandshake(d.permit, r.options.ConnectionCount)
	}
	permit := &handshakePermit{permit: d.permit}
	defer permit.permit.Finish()
	timeout := cmp.Or(r.options.DriverTimeout, dialTimeout)
	if !d.isRepair {
		if err := r.moveLimit.Acquire(ctx, 1); err != nil {
			return err
		}
		defer r.moveLimit.Release(1)
		timeout = dialTimeout
	}
	defer time.AfterFunc(timeout, d.cancel).Stop()
	d.connection, err = openConnection(context.WithValue(ctx, handshakePermitKey{}, permit), r.options.Protocol, d.addresses[0])
	d.lag = time.Duration(permit.waitNanoseconds.Load())
	return err
}

// finishDial installs a new connection. A request in flight on the previous one is retried, because
// its server may be a paused former leader that never answers.
func (w *worker) finishDial(d *dial) error {
	slot := d.slot
	slot.dial = nil
	w.dialCount--
	if d.err != nil {
		return w.retryDial(d)
	}
	if !w.canMove(slot) {
		d.connection.close()
		return nil
	}
	if d.err = w.poller.addDescriptor(d.connection.descriptor, slot.index, unix.EPOLLRDHUP); d.err != nil {
		d.connection.close()
		return w.retryDial(d)
	}
	if d.isRepair && slot.awaitsReconnection {
		slot.fault.reconnection.raiseTo(w.run.GetElapsed() - slot.fault.start)
		slot.fault.dialLag.raiseTo(d.lag)
	}
	w.closeConnection(slot, errConnectionMoved)
	slot.connection, slot.redialDelay, slot.awaitsReconnection = d.connection, 0, false
	slot.connection.lastResponseAt = w.getLastResponseTime(slot.connection.address)
	w.markIdle(slot)
	return nil
}

// retryDial continues after a failed dial. It returns the error if no other address is left.
func (w *worker) retryDial(d *dial) error {
	slot := d.slot
	if isRunning := !w.run.origin.IsZero(); isRunning && !d.isRepair && slot.connection == nil {
		w.startDial(slot, true)
	} else {
		w.dialFirstAddress(slot, d.addresses[1:], d.isRepair, d.permit)
	}
	if slot.dial != nil {
		return nil
	}
	slot.redialDelay = min(max(2*slot.redialDelay, minimumRedialDelay), maximumRedialDelay)
	slot.nextDial = w.run.GetElapsed() + time.Duration(w.random.Int64N(int64(slot.redialDelay)))
	return d.err
}
