package generator

import (
	"errors"
	"fmt"
	"time"

	"golang.org/x/sys/unix"

	"quorate/internal/harness/workload"
)

const (
	maximumResponseBytes = 64 << 10
	// refusalDelay precedes the retry of a request that a server answered with an error.
	refusalDelay = 5 * time.Millisecond
)

var (
	errTimeout            = errors.New("no response within the timeout")
	errUnsolicitedInput   = errors.New("server wrote to an idle connection")
	errResponseIsTooLarge = fmt.Errorf("response exceeds %d bytes", maximumResponseBytes)
)

// request is an operation and the state of its attempts.
type request struct {
	operation workload.Operation
	// scheduledAt is the start of the request's latency.
	scheduledAt, deadline, retryAt time.Duration
	mayHaveExecuted                bool
	conflictCount                  int64
	// fault is set if an attempt used a slot that it affects.
	fault *Fault
}

func (w *worker) scheduleNextArrival() {
	w.nextKind = w.source.DrawKind()
	if options := &w.run.options; options.Rate > 0 {
		rate := options.Rate * float64(len(w.slots)) / float64(options.ConnectionCount)
		w.nextArrival += time.Duration(w.random.ExpFloat64() / rate * float64(time.Second))
	}
}

func (w *worker) hasUnissuedRequests() bool {
	return w.nextArrival < time.Duration(w.run.endTime.Load())
}

// sendDueRequests continues paused transactions, and sends retries and new requests while
// connections are free. It returns the time at which something else is due, which is never if that
// would have to wait for a connection.
func (w *worker) sendDueRequests() (nextDue, now time.Duration) {
	for {
		now = w.readClock()
		nextDue = w.resumeTransactions(now)
		if w.run.options.Rate == 0 {
			w.nextArrival = now
		}
		if w.isBlocked {
			w.unblockedAt = now
		}
		w.isBlocked = !w.getPool(w.nextKind).hasIdleSlot() || w.outstandingCount == len(w.slots)
		if w.retries.length > 0 && w.getPool(w.retries.getFront().operation.Kind).hasIdleSlot() {
			retryAt := w.retries.getFront().retryAt
			if retryAt <= now {
				w.sendRequest(w.retries.popFront())
				continue
			}
			nextDue = min(nextDue, retryAt)
		}
		if w.isBlocked || !w.hasUnissuedRequests() {
			return nextDue, now
		}
		if w.nextArrival > now {
			return min(nextDue, w.nextArrival), now
		}
		w.issueRequest(now)
	}
}

func (w *worker) issueRequest(now time.Duration) {
	w.measured.lag.AddDuration(now - max(w.nextArrival, w.unblockedAt))
	w.outstandingCount++
	w.sendRequest(request{
		operation: w.source.IssueOperation(w.nextKind), scheduledAt: w.nextArrival, deadline: now + w.run.options.Timeout,
	})
	w.scheduleNextArrival()
}

func (w *worker) sendRequest(request request) {
	slot := w.getPool(request.operation.Kind).idleSlots.popFront()
	slot.isQueued, slot.isBusy, slot.request, slot.transaction = false, true, request, transactionState{}
	w.sendStep(slot)
}

// sendStep starts the current round trip of the slot's request.
func (w *worker) sendStep(slot *slot) {
	if timeout := w.run.options.DriverTimeout; timeout > 0 {
		slot.responseDeadline = min(slot.request.deadline, w.run.GetElapsed()+timeout)
	} else {
		slot.responseDeadline = slot.request.deadline
	}
	message := w.run.options.Protocol.appendRequest(w.buffer[:0], &slot.request.operation, slot.transaction.stepIndex)
	if _, err := slot.connection.stream.Write(message); err != nil {
		w.replaceConnection(slot, err)
	}
}

func (w *worker) receiveResponse(slot *slot) {
	if slot.connection == nil {
		return
	}
	if err := w.readResponse(slot); err == nil {
		used := slot.connection
		used.isDraining = used.isDraining || w.response.isDraining
		if w.handleResponse(slot, w.readClock()); used.isDraining && !slot.isBusy { // A pool closes it on release.
			w.replaceConnection(slot, errServerIsDraining)
		}
	} else if !errors.Is(err, unix.EAGAIN) {
		w.replaceConnection(slot, err)
	}
}

// readResponse fills w.response. It returns EAGAIN if the rest of the response has not arrived.
func (w *worker) readResponse(slot *slot) error {
	length := copy(w.buffer, slot.partialResponse)
	slot.partialResponse = slot.partialResponse[:0]
	for length < len(w.buffer) {
		byteCount, err := slot.connection.stream.Read(w.buffer[length:])
		if byteCount == 0 && err != nil {
			slot.partialResponse = append(slot.partialResponse, w.buffer[:length]...)
			return err
		}
		if !slot.isBusy || slot.transaction.isPaused {
			return errUnsolicitedInput
		}
		length += byteCount
		w.response.reset()
		if isComplete, err := w.run.options.Protocol.parseResponse(w.buffer[:length], &w.response); isComplete || err != nil {
			return err
		}
	}
	return errResponseIsTooLarge
}

func (w *worker) handleResponse(slot *slot, now time.Duration) {
	*slot.connection.lastResponseAt = now
	response, operation := &w.response, &slot.request.operation
	switch {
	case w.variant.IsInteractive(operation.Kind):
		w.continueTransaction(slot, now)
	case response.outcome != outcomeSuccess:
		w.failAttempt(slot, response.outcome, response.failure)
	case operation.Kind.IsWrite():
		w.checkChangeCount(operation.Kind, len(w.statements[operation.Kind]))
		w.completeRequest(slot, now)
	default:
		w.wrongAnswers.AddError(operation.CheckAnswer(response.rows))
		w.completeRequest(slot, now)
	}
}

func (w *worker) checkChangeCount(kind workload.Kind, expected int) {
	if actual := w.response.changeCount; actual != expected {
		w.wrongAnswers.AddError(fmt.Errorf("%s: %d statements reported one changed row, expected %d", kind, actual, expected))
	}
}

// completeRequest records the success of the slot's request and frees the slot.
func (w *worker) completeRequest(slot *slot, now time.Duration) {
	w.markIdle(slot)
	w.outstandingCount--
	operation := &slot.request.operation
	w.measured.addLatency(operation.Kind, now-slot.request.scheduledAt)
	w.attributeRequest(slot).recordRequest(&slot.request, now)
	if operation.Kind.IsWrite() {
		operation.RecordAcknowledgement()
		w.measured.acknowledgedWriteCount++
		stall := w.run.stalls.recordWrite(now)
		w.measured.writeStall = max(w.measured.writeStall, stall)
		w.run.fault.Load().recordStall(stall, now)
	}
}

// attributeRequest returns the current fault, and marks the slot's request if that fault affects the slot.
func (w *worker) attributeRequest(slot *slot) *Fault {
	fault := w.run.fault.Load()
	if fault.affects(slot) {
		slot.request.fault = fault
	}
	return fault
}

// failAttempt handles an error response and frees the slot.
func (w *worker) failAttempt(slot *slot, outcome outcome, cause error) {
	w.markIdle(slot)
	if outcome != outcomeWrong && outcome != outcomeKeyReused {
		w.retryRequest(slot, outcome, cause, refusalDelay)
		return
	}
	w.wrongAnswers.AddError(fmt.Errorf("%s: %w", slot.request.operation.Kind, cause))
	w.failRequest(&slot.request)
}

// retryRequest queues another attempt of the slot's request, unless it has timed out or could be duplicated.
func (w *worker) retryRequest(slot *slot, outcome outcome, cause error, delay time.Duration) {
	w.attemptErrors.AddError(cause)
	w.attributeRequest(slot)
	request := slot.request
	request.mayHaveExecuted = request.mayHaveExecuted || outcome == outcomeUnknown && w.isLastStep(slot)
	request.retryAt = w.readClock() + delay
	canDuplicate := request.mayHaveExecuted && request.operation.Kind.IsWrite() && !w.variant.Dialect.IsQuorate()
	if canDuplicate || request.retryAt >= request.deadline {
		w.failRequest(&request)
		return
	}
	w.measured.retryCount++
	w.retries.pushBack(request)
}

func (w *worker) failRequest(request *request) {
	w.outstandingCount--
	if request.operation.Kind.IsWrite() && !request.mayHaveExecuted {
		request.operation.RecordRefusal()
	}
	w.recordFailure(request)
}

func (w *worker) recordFailure(request *request) {
	now, kind := w.readClock(), request.operation.Kind
	w.run.fault.Load().recordRequest(request, now)
	w.measured.failureCount++
	w.measured.addLatency(kind, max(now-request.scheduledAt, w.run.options.Timeout))
	if kind.IsWrite() {
		w.measured.writeStall = max(w.measured.writeStall, w.run.stalls.getOpenGap(now))
	}
}

// expireRequests fails the requests that have waited too long for an answer or a connection.
func (w *worker) expireRequests(now time.Duration) {
	for index := range w.slots {
		if slot := &w.slots[index]; slot.isBusy && slot.responseDeadline <= now {
			w.replaceConnection(slot, errTimeout)
		}
	}
	for w.retries.length > 0 && w.retries.getFront().deadline <= now {
		w.failRequest(new(w.retries.popFront()))
	}
	for w.run.options.Rate > 0 && w.hasUnissuedRequests() && w.nextArrival+w.run.options.Timeout <= now {
		w.recordFailure(&request{operation: workload.Operation{Kind: w.nextKind}, scheduledAt: w.nextArrival})
		w.scheduleNextArrival()
	}
}
