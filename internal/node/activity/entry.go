package activity

import (
	"context"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"quorate/api"
	"quorate/internal/node/traffic"
	"quorate/internal/platform/timeutil"
	"quorate/internal/query"
	"quorate/internal/service"
	"quorate/internal/sql/syntax"
)

const (
	shardCount = 16
	// maxRetainedOutcomeCount keeps an unusually large request from enlarging a reused entry.
	maxRetainedOutcomeCount = 64
)

var entryPool = sync.Pool{New: func() any { return new(entry) }}

type shard struct {
	mutex      sync.Mutex
	entries    []*entry // Invariant: entries[index].index == index.
	nextNumber uint64   // Congruent to the shard's index modulo shardCount.
	statistics statisticsTable
}

type statementOutcome struct {
	rowCount  int64
	hasFailed bool
	// errorClass replaces the error, whose message is outside every memory budget.
	errorClass query.Class
}

// entry is one request, or one interactive transaction with its successive calls.
type entry struct {
	registry *Registry
	shard    *shard

	// Guarded by shard.mutex. The calling goroutine, which writes them, may read them without it.
	index         int
	number        uint64
	startTime     time.Duration
	client        service.Client
	statements    []query.Statement // The caller's memory. It is nil between calls.
	waitingFor    string            // Empty while the entry is not listed.
	transaction   *transaction      // nil for a request.
	lastStatement string            // Normalized.

	// Used only by the calling goroutine, except for isSending.
	query.ResultWriter
	isSending     atomic.Bool
	ownsContext   bool
	callStartTime time.Duration
	rowCount      int64
	outcomes      []statementOutcome
}

func (r *Registry) addEntry() *entry {
	e, s := entryPool.Get().(*entry), &r.shards[rand.N(shardCount)]
	e.registry, e.shard, e.startTime = r, s, timeutil.ReadMonotonicClock()
	e.callStartTime = e.startTime
	s.mutex.Lock()
	defer s.mutex.Unlock()
	e.index, e.number = len(s.entries), s.nextNumber
	s.entries = append(s.entries, e)
	s.nextNumber += shardCount
	return e
}

func (e *entry) remove() {
	s := e.shard
	s.mutex.Lock()
	lastIndex := len(s.entries) - 1
	s.entries[lastIndex].index = e.index
	s.entries[e.index] = s.entries[lastIndex]
	s.entries[lastIndex] = nil
	s.entries = s.entries[:lastIndex]
	s.mutex.Unlock()
	if cap(e.outcomes) <= maxRetainedOutcomeCount {
		*e = entry{outcomes: e.outcomes}
		entryPool.Put(e)
	}
}

// beginCall returns the context of the call, which e.client.Cancel ends.
func (e *entry) beginCall(ctx context.Context, waitingFor string, statements []query.Statement, results query.ResultWriter) context.Context {
	client := service.GetClient(ctx)
	e.ResultWriter, e.ownsContext = results, client.Cancel == nil
	if e.ownsContext {
		ctx, client.Cancel = context.WithCancel(ctx)
	}
	e.shard.mutex.Lock()
	defer e.shard.mutex.Unlock()
	e.client, e.statements, e.waitingFor = client, statements, waitingFor
	if e.transaction != nil && e.transaction.isCanceled.Load() {
		client.Cancel()
	}
	return ctx
}

// endCall records the call, whose request-level error is err.
func (e *entry) endCall(err error) {
	duration := timeutil.ReadMonotonicClock() - e.callStartTime
	if threshold := e.registry.options.SlowThreshold; threshold > 0 && duration >= threshold {
		e.registry.logSlowCall(e, duration, err)
	}
	if recordCall := e.registry.options.RecordCall; recordCall != nil {
		recordCall(traffic.Call{
			Latency: duration, IsWrite: e.waitingFor == api.WaitCommit, IsInTransaction: e.transaction != nil, HasFailed: err != nil,
			HasFailedStatement: slices.ContainsFunc(e.outcomes, func(outcome statementOutcome) bool { return outcome.hasFailed }),
		})
	}
	if e.ownsContext {
		e.client.Cancel()
	}
	for index := range e.statements {
		rowCount, hasFailed := e.rowCount, true
		if index < len(e.outcomes) {
			rowCount, hasFailed = e.outcomes[index].rowCount, e.outcomes[index].hasFailed
		} else if err == nil {
			break // An atomic request ends at its first failure.
		}
		e.shard.mutex.Lock()
		totals := e.shard.statistics.getTotals(&e.statements[index])
		addCall(totals, duration.Seconds()/float64(len(e.statements)), rowCount, hasFailed)
		e.lastStatement = totals.SQL
		e.shard.mutex.Unlock()
	}
	clear(e.outcomes)
	e.ResultWriter, e.outcomes, e.rowCount = nil, e.outcomes[:0], 0
	e.shard.mutex.Lock()
	defer e.shard.mutex.Unlock()
	e.client.Cancel, e.statements, e.waitingFor = nil, nil, ""
	if e.transaction != nil {
		e.waitingFor = api.WaitTransaction
	}
}

// WriteRow implements query.ResultWriter.
func (e *entry) WriteRow(row []query.Value) error {
	e.rowCount++
	e.isSending.Store(true)
	defer e.isSending.Store(false)
	return e.ResultWriter.WriteRow(row)
}

// EndStatement implements query.ResultWriter.
func (e *entry) EndStatement(outcome query.Outcome) error {
	ended := statementOutcome{rowCount: max(e.rowCount, outcome.RowsAffected)}
	if outcome.Error != nil {
		ended.hasFailed, ended.errorClass = true, outcome.Error.Class
	}
	e.outcomes = append(e.outcomes, ended)
	e.rowCount = 0
	return e.ResultWriter.EndStatement(outcome)
}

func (e *entry) formatID() string {
	return e.registry.options.NodeID + "-" + strconv.FormatUint(e.number, 36)
}

// describeQuery needs shard.mutex, except on the calling goroutine.
func (e *entry) describeQuery(startTime time.Duration) api.Query {
	age := timeutil.ReadMonotonicClock() - startTime
	described := api.Query{
		ID: e.formatID(), NodeID: e.registry.options.NodeID, Protocol: e.client.Protocol, User: e.client.User,
		ClientAddress: e.client.Address, StartTime: time.Now().Add(-age).UTC(), Seconds: age.Seconds(), SQL: e.lastStatement,
	}
	if e.statements != nil {
		described.SQL = joinStatements(e.statements, AppendNormalized)
	}
	return described
}

func joinStatements(statements []query.Statement, appendSQL func([]byte, *query.Statement) []byte) string {
	var text []byte
	for index := range statements {
		if index > 0 {
			text = append(text, "; "...)
		}
		if len(text) > syntax.MaxNormalizedBytes {
			return string(text) + "..."
		}
		text = appendSQL(text, &statements[index])
	}
	return string(text)
}
