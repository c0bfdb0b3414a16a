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
}

func (w *worker) scheduleNextArrival() {
	if options := &w.run.options; options.Rate > 0 {
		rate := options.Rate * float64(len(w.slots)) / float64(options.ConnectionCount)
		w.nextArrival += time.Duration(w.random.ExpFloat64() / rate * float64(time.Second))
	}
}

func (w *worker) hasUnissuedRequests() bool {
	return w.nextArrival < time.Duration(w.run.endTime.Load())
}

// sendDueRequests sends retries and new requests while connections are free. It returns the time at
// which another request is due, which is never if that request would have to wait for a connection.
func (w *worker) sendDueRequests() (nextDue, now time.Duration) {
	for {
		nextDue, now = never, w.readClock()
		if w.run.options.Rate == 0 {
			w.nextArrival = now
		}
		hasIdleSlot := w.hasIdleSlot()
		if w.isBlocked {
			w.unblockedAt = now
		}
		w.isBlocked = !hasIdleSlot || w.outstandingCount == len(w.slots)
		if hasIdleSlot && w.retries.length > 0 {
			if nextDue = w.retries.getFront().retryAt; nextDue <= now {
				w.sendRequest(w.retries.popFront())
				continue
			}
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
		operation: w.source.IssueOperation(w.source.DrawKind()), scheduledAt: w.nextArrival, deadline: now + w.run.options.Timeout,
	})
	w.scheduleNextArrival()
}

func (w *worker) sendRequest(request request) {
	slot := w.idleSlots.popFront()
	slot.isQueued, slot.isBusy, slot.request = false, true, request
	if _, err := slot.connection.stream.Write(w.run.options.Protocol.appendRequest(w.buffer[:0], &slot.request.operation)); err != nil {
		w.replaceConnection(slot, err)
	}
}

func (w *worker) receiveResponse(slot *slot) {
	if slot.connection == nil {
		return
	}
	if err := w.readResponse(slot); err == nil {
		w.markIdle(slot)
		w.handleResponse(&slot.request)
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
		if !slot.isBusy {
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

func (w *worker) handleResponse(request *request) {
	response, operation := &w.response, &request.operation
	switch response.outcome {
	case outcomeNotExecuted, outcomeUnknown:
		w.retryRequest(*request, response.outcome, response.failure, refusalDelay)
		return
	case outcomeWrong:
		w.wrongAnswers.AddError(fmt.Errorf("%s: %w", operation.Kind, response.failure))
		w.failRequest(request)
		return
	}
	now := w.readClock()
	w.outstandingCount--
	w.measured.addLatency(operation.Kind, now-request.scheduledAt)
	if !operation.Kind.IsWrite() {
		w.wrongAnswers.AddError(operation.CheckAnswer(response.rows))
		return
	}
	operation.RecordAcknowledgement()
	w.measured.writeStall = max(w.measured.writeStall, w.run.stalls.recordWrite(now))
	if expected := w.changeCounts[operation.Kind]; response.changeCount != expected {
		w.wrongAnswers.AddError(fmt.Errorf("%s: %d statements reported one changed row, expected %d",
			operation.Kind, response.changeCount, expected))
	}
}

// retryRequest queues another attempt, unless the request has timed out or could be duplicated.
func (w *worker) retryRequest(request request, outcome outcome, cause error, delay time.Duration) {
	w.attemptErrors.AddError(cause)
	request.mayHaveExecuted = request.mayHaveExecuted || outcome == outcomeUnknown
	request.retryAt = w.readClock() + delay
	canDuplicate := request.mayHaveExecuted && request.operation.Kind.IsWrite() &&
		w.run.options.Protocol.getDialect() == workload.DialectPostgres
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
	w.recordFailure(request.operation.Kind, request.scheduledAt)
}

func (w *worker) recordFailure(kind workload.Kind, scheduledAt time.Duration) {
	now := w.readClock()
	w.measured.failureCount++
	w.measured.addLatency(kind, max(now-scheduledAt, w.run.options.Timeout))
	if kind.IsWrite() {
		w.measured.writeStall = max(w.measured.writeStall, w.run.stalls.getOpenGap(now))
	}
}

// expireRequests fails the requests that have waited too long for an answer or a connection.
func (w *worker) expireRequests(now time.Duration) {
	for index := range w.slots {
		if slot := &w.slots[index]; slot.isBusy && slot.request.deadline <= now {
			w.replaceConnection(slot, errTimeout)
		}
	}
	for w.retries.length > 0 && w.retries.getFront().deadline <= now {
		w.failRequest(new(w.retries.popFront()))
	}
	for w.run.options.Rate > 0 && w.hasUnissuedRequests() && w.nextArrival+w.run.options.Timeout <= now {
		w.recordFailure(w.source.DrawKind(), w.nextArrival)
		w.scheduleNextArrival()
	}
}
