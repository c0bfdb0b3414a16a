package writer

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"quorate/internal/query"
	"quorate/internal/sql/idempotency"
	"quorate/internal/sql/readset"
	"quorate/internal/sql/rowid"
	"quorate/internal/sql/rowlock"
	"quorate/internal/sql/session"
	"quorate/internal/sql/sqlite"
	"quorate/internal/sql/syntax"
)

// Repetition says how a replay treats a logged statement. The constants travel between nodes and cannot change.
type Repetition uint8

// The kinds of repetition. All but the first belong to read committed.
const (
	// RepeatStatement runs the statement again, and compares its result.
	RepeatStatement Repetition = iota
	// RepeatIncrement is RepeatStatement for an update by key that holds only a commutative lock of its row.
	RepeatIncrement
	// RepeatInsertion applies Observation.Changes. The statement has read no row.
	RepeatInsertion
	// RepeatChanges applies Observation.Changes.
	RepeatChanges
	// RepeatSavepoint is RepeatStatement for SAVEPOINT, RELEASE or ROLLBACK TO, which usually is omitted.
	RepeatSavepoint
	// RepeatUnderLocks is RepeatStatement for a statement whose effect is no list of rows, such as a schema change.
	RepeatUnderLocks
)

// Observation is what the client of an interactive transaction saw of one statement.
type Observation struct {
	UnixMilliseconds int64
	// RowLimit is the number of rows delivered before the statement was abandoned, or 0 if it ended.
	RowLimit  uint64
	Digest    uint64
	HasFailed bool
	// CountsViolations says that Changes may add or resolve violations of deferred foreign keys.
	CountsViolations bool
	// LastInsertID is 0 unless the client received it.
	LastInsertID int64
	Rowids       rowid.Log

	Repetition Repetition
	// The next four fields are set only at read committed. Ordinal replaces the index of the statement in
	// session.Environment. Changes is a rowchange.Log, and Counters the state after it.
	Ordinal  int
	Changes  []byte
	Counters sqlite.Counters
	Locks    []rowlock.Request
	// FirstPrivateStorage, unless it is 0, lets RepeatUnderLocks apply Changes while the tables that the transaction has
	// created have the same names. It is session.Session.GetFirstPrivateStorage.
	FirstPrivateStorage uint32
	// RowHash, unless it is 0, is the rowchange.Log.ContentHash that the repetition of a statement must have, with its lowest bit set.
	RowHash uint64
	// IsOmitted marks a statement that a replay skips, because it was rolled back or its savepoint is gone. It is derived
	// from the later statements, and is not part of an exported log.
	IsOmitted bool
	// Input, which refers to Command.Base, lets the executor skip a query. It is not part of an exported log.
	Input readset.Input
}

// Command is a request or an interactive transaction.
type Command struct {
	Request     query.Request
	Environment session.Environment
	// Observations is empty for a request, and has one element per statement for a transaction.
	Observations []Observation
	// Base is the version from which the queries of a transaction have read.
	Base readset.Base
	// Conflict, if set, is the result of a transaction whose idempotency key is unused.
	Conflict error
	// Epoch, if set, is the only one in which the command may run, because it relies on its locks.
	Epoch *Epoch
	// ReportsLastInsertID says that the client has received each Observation.LastInsertID, also a value of 0.
	ReportsLastInsertID bool
	// LockOwner holds the row locks of a transaction, whose commit may add to them. It is nil for a request.
	LockOwner *rowlock.Owner
	// DependsOnPageNumbers keeps a transaction on the executor. A job allocates other pages, so it would always conflict.
	DependsOnPageNumbers bool
	// Storage, if set, holds the statements of a large transaction, which are valid while it is reachable.
	Storage any
}

// NewCommand returns the command that runs request at the time now, with a new random seed.
func NewCommand(request *query.Request, now time.Time) Command {
	return Command{Request: *request, Environment: session.NewRequestEnvironment(now)}
}

// Result is the result of a write that has committed.
type Result struct {
	// Index is the log index at which the write took effect. For a repeated write it is 0 if that is no longer known.
	Index uint64
	// Records is the input of query.Replay. It is empty for an interactive transaction.
	Records []byte
	// firstChangesetNumber is idempotency.Record.ChangesetNumber for a repeated write.
	firstChangesetNumber uint64
}

// Execute runs command and returns once the state that it read and wrote has committed. If ctx ends
// before the write is part of a batch, the write is rolled back. Execute does not retain command.
// After ErrNeedsJob the command has had no effect, and package job can run it.
func (w *Writer) Execute(ctx context.Context, command *Command) (Result, error) {
	request := &command.Request
	if length := len(request.IdempotencyKey); length > query.MaxIdempotencyKeyBytes {
		return Result{}, query.NewError(query.ClassLimit, "idempotency key has %d bytes, the limit is %d", length, query.MaxIdempotencyKeyBytes)
	}
	submitted := &write{command: *command, sizeBytes: command.estimateBytes()}
	if submitted.sizeBytes > query.MaxEncodedRequestBytes {
		if command.isTransaction() {
			return Result{}, ErrNeedsJob
		}
		return Result{}, query.NewError(query.ClassLimit, "request has about %d bytes, the limit is %d", submitted.sizeBytes, query.MaxEncodedRequestBytes)
	}
	if request.Batched || command.IsVacuum() {
		return Result{}, ErrNeedsJob
	}
	submitted.computeHashes()
	result, err := w.submitWithRowLocks(ctx, submitted, command)
	return w.resolveIndex(result), err
}

func (c *Command) estimateBytes() (sizeBytes int64) {
	for index := range c.Request.Statements {
		sizeBytes += int64(c.Request.Statements[index].EstimateBytes())
	}
	return sizeBytes
}

func (w *write) computeHashes() {
	if w.hasKey() {
		w.key, w.requestHash = idempotency.NewKey(w.command.Request.IdempotencyKey), w.command.ComputeHash()
	}
}

var hashBufferPool = sync.Pool{New: func() any { return new([]byte) }}

// ComputeHash identifies the request, and for a transaction also the results that its client saw. It
// omits the fields that may differ between retries. The result is persisted and cannot change.
func (c *Command) ComputeHash() uint64 {
	const maxPooledBytes = 64 << 10
	buffer := hashBufferPool.Get().(*[]byte)
	hashStatements := func(statements []query.Statement) uint64 {
		*buffer = query.AppendRequest((*buffer)[:0], &query.Request{
			Statements: query.RemoveTranslations(statements), Atomic: c.Request.Atomic, IdempotencyKey: c.Request.IdempotencyKey,
		})
		return xxh3.Hash(*buffer)
	}
	var hash uint64
	if c.isTransaction() && c.estimateBytes() > query.MaxEncodedRequestBytes { // Its encoding may exceed the memory.
		for statements := range slices.Chunk(c.Request.Statements, 1) {
			hash = hash*31 + hashStatements(statements)
		}
	} else {
		hash = hashStatements(c.Request.Statements)
	}
	if cap(*buffer) <= maxPooledBytes {
		hashBufferPool.Put(buffer)
	}
	for index, observed := range c.Observations {
		// A rowid that the statement did not generate may come from an earlier transaction of the client's session.
		if c.Request.Statements[index].HasCounters && len(observed.Rowids) == 0 {
			observed.LastInsertID = 0
		}
		hash = hash*31 + observed.Digest + uint64(observed.LastInsertID)
	}
	return hash
}

// IsVacuum reports whether the command consists of the statement VACUUM.
func (c *Command) IsVacuum() bool {
	statements := c.Request.Statements
	return len(statements) == 1 && len(statements[0].Parameters) == 0 && syntax.GetAnalysis(&statements[0]).IsVacuum
}

// HasFailedStatement reports whether the command is a transaction that continued after a failure.
func (c *Command) HasFailedStatement() bool {
	return slices.ContainsFunc(c.Observations, func(observed Observation) bool { return observed.HasFailed })
}

func (c *Command) isTransaction() bool { return len(c.Observations) > 0 }

// isAtomic reports whether the command is one transaction.
func (c *Command) isAtomic() bool { return c.Request.Atomic || len(c.Request.Statements) <= 1 }
