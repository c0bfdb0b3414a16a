package generator

import (
	"time"

	"quorate/internal/harness/workload"
)

// rollbackStepIndex selects the ROLLBACK that ends a failed interactive transaction.
const rollbackStepIndex = -1

// transactionState is the progress of one attempt of an interactive transaction.
type transactionState struct {
	// stepIndex is the round trip in flight or, during a pause, the next one.
	stepIndex int
	isPaused  bool
	resumeAt  time.Duration
	// outcome and failure hold the error that ended the attempt.
	outcome outcome
	failure error
}

// pause is the think time of one transaction. It is obsolete if that attempt has ended since.
type pause struct {
	slot     *slot
	resumeAt time.Duration
}

// isLastStep reports whether the slot's current round trip can commit its request.
func (w *worker) isLastStep(slot *slot) bool {
	kind := slot.request.operation.Kind
	return !w.variant.IsInteractive(kind) || slot.transaction.stepIndex == len(w.statements[kind])-1
}

// continueTransaction handles the response to one round trip of an interactive transaction.
func (w *worker) continueTransaction(slot *slot, now time.Duration) {
	state, response := &slot.transaction, &w.response
	switch {
	case state.stepIndex == rollbackStepIndex:
		w.endFailedTransaction(slot, now)
	case response.outcome != outcomeSuccess:
		state.outcome, state.failure = response.outcome, response.failure
		if !response.isInTransaction {
			w.endFailedTransaction(slot, now)
			return
		}
		state.stepIndex = rollbackStepIndex
		w.sendStep(slot)
	case w.isLastStep(slot):
		w.completeRequest(slot, now)
	default:
		w.startNextStep(slot, now)
	}
}

func (w *worker) startNextStep(slot *slot, now time.Duration) {
	state, operation := &slot.transaction, &slot.request.operation
	step := w.statements[operation.Kind][state.stepIndex].Step
	if step.ChangesRow() {
		w.checkChangeCount(operation.Kind, 1)
	}
	state.stepIndex++
	if !step.ReturnsValue() {
		w.sendStep(slot)
		return
	}
	w.wrongAnswers.AddError(operation.CheckStep(step, w.response.rows))
	state.isPaused, state.resumeAt = true, now+workload.PauseDuration
	w.pauses = append(w.pauses, pause{slot, state.resumeAt})
}

// resumeTransactions ends the pauses that are due, and returns the end of the next one, or never.
func (w *worker) resumeTransactions(now time.Duration) time.Duration {
	for ; len(w.pauses) > 0; w.pauses = w.pauses[1:] {
		next := w.pauses[0]
		if next.resumeAt > now {
			return next.resumeAt
		}
		if state := &next.slot.transaction; next.slot.isBusy && state.isPaused && state.resumeAt == next.resumeAt {
			state.isPaused = false
			w.sendStep(next.slot)
		}
	}
	return never
}

// endFailedTransaction requires that the connection has left the transaction.
func (w *worker) endFailedTransaction(slot *slot, now time.Duration) {
	state, request := &slot.transaction, &slot.request
	switch {
	case state.outcome == outcomeKeyReused && request.mayHaveExecuted:
		// The attempt whose outcome was unknown has committed. The audit requires its row.
		request.operation.DiscardReturnedID()
		w.completeRequest(slot, now)
	case state.outcome == outcomeConflict:
		request.conflictCount++
		w.measured.conflictCount++
		w.measured.maximumConflictCount = max(w.measured.maximumConflictCount, request.conflictCount)
		w.markIdle(slot)
		w.retryRequest(slot, state.outcome, state.failure, 0)
	default:
		w.failAttempt(slot, state.outcome, state.failure)
	}
}
