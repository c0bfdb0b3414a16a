package pgwire

import (
	"slices"
	"strings"

	"quorate/internal/clientsession"
	"quorate/internal/postgres/settings"
	"quorate/internal/protocol/pgwire/plan"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

const (
	// maxQueueBytes limits the memory of the statements, parameters and responses before a Sync.
	maxQueueBytes = 2 * query.MaxRequestBytes
	// valueOverheadBytes is the size of a decoded parameter without its text.
	valueOverheadBytes = 40
	// maxRetainedCount is the capacity up to which scratch slices are kept between requests.
	maxRetainedCount = 32
)

// descriptionMode says whether a RowDescription precedes the rows of an execution.
type descriptionMode uint8

const (
	describeNothing descriptionMode = iota
	// describeRowsOnly is the mode of a simple query.
	describeRowsOnly
	// describeAlways answers a Describe message, with NoData if there are no columns.
	describeAlways
)

// execution is one Execute message, or one statement of a simple query.
type execution struct {
	binding
	description descriptionMode
	// portal is set only if rowLimit is not 0.
	portal   *portal
	rowLimit int64
	// isBatched is set if the setting quorate.batched applies.
	isBatched bool
	// settings are those under which the client sent the statement.
	settings *settings.Snapshot
	// currentPlan is set before a translated statement runs.
	currentPlan *plan.Plan
	// copy is set for COPY.
	copy *copyState

	// status is the transaction status at which the statement was queued.
	status clientsession.Status
	// outputOffset is where its results belong among the responses to other messages.
	outputOffset int
}

func (run *execution) getAnalysis() *query.Analysis {
	if run.Postgres != nil {
		return &run.Postgres.Analysis
	}
	return &run.currentPlan.Analysis
}

// statementChange records a Parse or Close that followed executionCount queued executions.
type statementChange struct {
	name           string
	previous       *statement
	executionCount int
}

// queue holds the SQL statements of the current transaction that have not run yet. Later messages
// are handled as if those statements had succeeded. If one fails, the responses and effects of the
// later messages are undone, so the client sees what PostgreSQL would have sent.
//
// Invariants: the output is not flushed while executions are waiting to run, and the queue is
// empty between messages while an interactive transaction is open.
type queue struct {
	executions []execution
	hasWrite   bool
	// hasMixedTimeouts says that the executions differ in their statement timeouts.
	hasMixedTimeouts bool
	// mayChangeSettings says that the next command must wait for the results of the executions.
	mayChangeSettings bool
	// locksRows says that an execution for a PostgreSQL database has a locking clause.
	locksRows bool
	// isRollingBack says that the executions must not commit.
	isRollingBack bool
	// settings are those under which the last execution was queued.
	settings  *settings.Snapshot
	byteCount int
	changes   []statementChange
	// responses holds, while the queue runs, the output that followed the first execution.
	responses []byte
}

func (q *queue) isEmpty() bool { return len(q.executions) == 0 }

func (c *connection) enqueueExecution(run *execution) {
	run.status, run.outputOffset = c.session.Status(), len(c.output.buffer)
	if !c.queue.isEmpty() && c.queue.settings.StatementTimeout != c.settings.Current.StatementTimeout {
		c.queue.hasMixedTimeouts = true
	}
	c.queue.executions = append(c.queue.executions, *run)
	c.queue.settings = c.settings.Current
	c.queue.hasWrite = c.queue.hasWrite || run.IsWrite
	c.queue.hasMixedTimeouts = c.queue.hasMixedTimeouts || run.Postgres != nil && run.Postgres.Validates // It needs the same execution.
	c.queue.locksRows = c.queue.locksRows || run.Postgres != nil && run.LocksRows
	c.queue.mayChangeSettings = run.Postgres != nil && run.Postgres.MayChangeSettings
	c.queue.byteCount += run.EstimateBytes() + len(run.parameterData) + valueOverheadBytes*run.ParameterCount
}

// replaceStatement changes the statement table in a way that discardQueue can undo.
func (c *connection) replaceStatement(name string, replacement *statement) {
	previous := c.statements.replaceStatement(name, replacement)
	if c.queue.isEmpty() {
		return
	}
	c.queue.changes = append(c.queue.changes, statementChange{strings.Clone(name), previous, len(c.queue.executions)})
	if c.queue.byteCount += len(name) + valueOverheadBytes; previous != nil {
		c.queue.byteCount += previous.EstimateBytes()
	}
}

// checkQueueSize bounds the memory of the queue and of the output.
func (c *connection) checkQueueSize() error {
	if c.queue.isEmpty() {
		return c.output.flushIfFull()
	}
	if c.queue.byteCount+len(c.output.buffer)+len(c.portals.arena) <= maxQueueBytes {
		return nil
	}
	statementCount := len(c.queue.executions)
	c.queue.detachResponses(&c.output)
	c.discardQueue(0)
	return sqlstate.NewError(sqlstate.ProgramLimitExceeded, "the %d statements before Sync exceed the memory limit of %d bytes",
		statementCount, maxQueueBytes)
}

// getReadyLength returns the length of the output that does not depend on a queued statement.
func (q *queue) getReadyLength(out *output) int {
	if q.isEmpty() {
		return len(out.buffer)
	}
	return q.executions[0].outputOffset
}

// detachResponses moves the output that follows the first execution to q.responses.
func (q *queue) detachResponses(out *output) {
	readyLength := q.getReadyLength(out)
	q.responses = append(q.responses, out.buffer[readyLength:]...)
	out.buffer = out.buffer[:readyLength]
}

// restoreResponses appends the output that belongs between the results of the execution at index
// and those of the next.
func (q *queue) restoreResponses(out *output, index int) {
	base, end := q.executions[0].outputOffset, len(q.responses)
	if index+1 < len(q.executions) {
		end = q.executions[index+1].outputOffset - base
	}
	out.buffer = append(out.buffer, q.responses[q.executions[index].outputOffset-base:end]...)
}

// discardQueue undoes the messages that followed the execution at failedIndex. Their other effects,
// on settings and portals, end with the transaction.
func (c *connection) discardQueue(failedIndex int) {
	for _, change := range slices.Backward(c.queue.changes) {
		if change.executionCount > failedIndex {
			c.statements.replaceStatement(change.name, change.previous)
		}
	}
	c.session.RestoreStatus(c.queue.executions[failedIndex].status)
	c.queue.clearExecutions()
}

func (q *queue) clearExecutions() {
	q.executions = resetSlice(q.executions, maxRetainedCount)
	q.changes = resetSlice(q.changes, maxRetainedCount)
	q.responses = resetSlice(q.responses, maxRetainedArenaBytes)
	q.hasWrite, q.hasMixedTimeouts, q.mayChangeSettings, q.locksRows, q.isRollingBack, q.byteCount = false, false, false, false, false, 0
}
