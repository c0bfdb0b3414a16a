package pgwire

import (
	"cmp"
	"time"

	"quorate/internal/platform/memory"
	"quorate/internal/sql/sqlstate"
)

// commitWithMixedTimeouts is runQueue for a write whose statements have different timeouts. Only an
// interactive transaction enforces each of them. If it conflicts before the client has received a result,
// the queue runs again as one request, which cannot conflict.
func (c *connection) commitWithMixedTimeouts() error {
	c.queue.detachResponses(&c.output)
	outputLength, flushCount, counters := len(c.output.buffer), c.output.flushCount, c.session.Counters
	c.output.heldMemory = new(memory.Reservation)
	defer c.output.heldMemory.Resize(0)
	failedIndex, err := c.runExecutionsInteractively()
	c.output.heldMemory = nil
	hasFailedStatement := err != nil
	if !hasFailedStatement {
		err = c.commitInteractiveTransaction()
	}
	switch {
	case err != nil && c.output.flushCount == flushCount && c.needsRepetition(err):
		c.session.Release()
		c.output.buffer, c.session.Counters = c.output.buffer[:outputLength], counters
		return c.runQueueAsRequest(c.getRepetitionTimeout())
	case hasFailedStatement:
		c.discardQueue(failedIndex)
	default:
		c.queue.clearExecutions()
		_ = c.session.ApplySettingChanges() // The executing node has validated them.
		c.endTransaction(err == nil)
	}
	return err
}

// needsRepetition reports whether err is a conflict, or the idempotency key has been used. An earlier attempt may
// have run as a request, and only the same request receives its stored result.
func (c *connection) needsRepetition(err error) bool {
	if c.session.IsFinalRefusal(err) {
		err = cmp.Or(c.checkKeyUnused(), err)
	}
	code := sqlstate.ConvertError(err).Code
	return code == sqlstate.SerializationFailure || code == sqlstate.IdempotencyKeyUsed
}

// getRepetitionTimeout returns the statement timeout of a request that replaces the commit of the queue.
// It is unlimited if the commit is, and otherwise the longest timeout that was set.
func (c *connection) getRepetitionTimeout() time.Duration {
	timeout := c.settings.Current.StatementTimeout
	for index := 0; timeout > 0 && index < len(c.queue.executions); index++ {
		timeout = max(timeout, c.queue.executions[index].settings.StatementTimeout)
	}
	return timeout
}
