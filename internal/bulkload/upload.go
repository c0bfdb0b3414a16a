// Package bulkload is the part of a bulk load that runs on the client's node: it converts the input on several cores,
// and stages the result on the leader. Package staged describes the steps.
package bulkload

import (
	"context"
	cryptorand "crypto/rand"
	"encoding/binary"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"quorate/internal/platform/memory"
	"quorate/internal/platform/scheduler"
	"quorate/internal/platform/timeutil"
	"quorate/internal/query"
	"quorate/internal/service"
	"quorate/internal/sql/staged"
)

const (
	// ChunkBytes is the preferred size of a Chunk.
	ChunkBytes = 1 << 20
	// MaxDirectBytes is the input up to which one statement is faster than an Upload.
	MaxDirectBytes = 4 << 20

	maxConvertingCount, maxSendingCount = 8, 4
	// uploadBytes is reserved for the chunks in flight and their conversions.
	uploadBytes = 2 * (maxConvertingCount + maxSendingCount) * ChunkBytes
	// renewalInterval is a fraction of the time for which a new leader keeps the staged rows.
	renewalInterval          = 5 * time.Second
	discardTimeout           = 30 * time.Second
	retryTimeout, retryDelay = time.Minute, 250 * time.Millisecond
)

// Chunk is some whole rows of the input.
type Chunk struct {
	Data []byte
	// IsFirst marks the start of the input, which may have a header.
	IsFirst bool
	// FirstRowNumber counts from 1. The caller of Upload.Add may leave it 0, and it is then set in an InvalidChunkError.
	FirstRowNumber int64
}

// Format converts chunks. It must be safe for concurrent use.
type Format interface {
	// AppendRecords returns false if a row must pass through SQLite, and an error if one is invalid.
	AppendRecords(rows *staged.RowBuffer, chunk Chunk) (isConverted bool, _ error)
	// EncodeChunk returns what the statement with query.LoadInsert reads.
	EncodeChunk(chunk Chunk) ([]byte, error)
}

// InvalidChunkError is an error of a Format.
type InvalidChunkError struct {
	Chunk Chunk
	Cause error
}

// Error returns the message of the cause.
func (e *InvalidChunkError) Error() string { return e.Cause.Error() }

// Unwrap returns the cause.
func (e *InvalidChunkError) Unwrap() error { return e.Cause }

// Config holds the parameters of Begin.
type Config struct {
	Database service.Database
	// Statement is the one that will insert the rows. The steps have its text, for the lists of jobs and statements.
	Statement query.Statement
	Target    staged.Target
	// PlanHash becomes that of the manifest.
	PlanHash uint64
	Format   Format
}

// Upload stages the rows of one load. It is not safe for concurrent use.
type Upload struct {
	Config
	id uint64
	// ctx ends with the first error of group, which converts and sends. stop ends it too.
	ctx         context.Context
	stop        context.CancelFunc
	group       *errgroup.Group
	conversions chan *conversion
	// takesRecords is cleared at the first chunk that cannot follow the records so far.
	takesRecords atomic.Bool
	inputHash    *xxh3.Hasher
	// lastRowid belongs to sendBlocks.
	lastRowid int64
	// leaseContext ends at Discard.
	leaseContext context.Context
	endLease     context.CancelFunc
	isStopped    bool
}

// conversion is the work for one chunk. Its other fields are valid once done is closed.
type conversion struct {
	chunk       Chunk
	done        chan struct{}
	rows        staged.RowBuffer
	isConverted bool
	encoded     []byte
	err         error
}

// Begin creates the hidden tables. After success the caller must call Discard, once the rows are inserted or unwanted.
func Begin(ctx context.Context, config Config) (*Upload, error) {
	if !memory.Requests.TryAcquire(uploadBytes) {
		return nil, query.NewError(query.ClassOverloaded, "%v", memory.ErrExhausted)
	}
	u := &Upload{Config: config, id: rand.Uint64(), inputHash: xxh3.New(), conversions: make(chan *conversion, min(scheduler.GetProcessorCount(), maxConvertingCount))}
	u.takesRecords.Store(config.Target.TakesRecords)
	u.leaseContext, u.endLease = context.WithCancel(context.WithoutCancel(ctx))
	ctx, u.stop = context.WithCancel(ctx)
	u.group, u.ctx = errgroup.WithContext(ctx)
	if _, err := u.runStep(ctx, query.LoadBegin, staged.Encode(config.Target)); err != nil {
		u.Discard()
		return nil, err
	}
	u.group.SetLimit(1 + maxSendingCount)
	u.group.Go(u.sendBlocks)
	go u.renewLease()
	return u, nil
}

// runStep repeats the step for as long as the leader would keep the staged rows, because the router gives up sooner.
func (u *Upload) runStep(ctx context.Context, action query.LoadAction, payload []byte) ([]byte, error) {
	statement := u.Statement
	statement.Parameters, statement.Load = nil, query.Load{Action: action, ID: u.id, Payload: payload}
	for deadline := (time.Time{}); ; {
		var results query.Collector
		// The key lets the router repeat the step after an unknown outcome. The leader does not store it.
		request, startTime := &query.Request{Statements: []query.Statement{statement}, IdempotencyKey: cryptorand.Text()}, time.Now()
		_, err := u.Database.Execute(ctx, request, &results)
		if err == nil {
			return GetPayload(&results)
		}
		if deadline.IsZero() || time.Since(startTime) > retryTimeout {
			deadline = time.Now().Add(retryTimeout)
		}
		// Without a first step, nothing is lost by reporting an outage at once.
		class := query.GetClass(err)
		isTransient := class == query.ClassOutcomeUnknown || class == query.ClassUnavailable || class == query.ClassOverloaded
		if isTransient && action != query.LoadBegin && action != query.LoadDiscard && time.Now().Before(deadline) && timeutil.Sleep(ctx, retryDelay) {
			continue
		}
		if class == query.ClassOutcomeUnknown { // No step has an effect that a client can see.
			return nil, query.NewError(query.ClassUnavailable, "not executed: the load was interrupted (%v)", err)
		}
		return nil, err
	}
}

// Describe runs statement with query.LoadDescribe outside a transaction, and returns the plan.
func Describe(ctx context.Context, database service.Database, statement query.Statement) ([]byte, error) {
	var results query.Collector
	statement.Load.Action, statement.Analysis.MayWrite = query.LoadDescribe, false
	if err := database.Query(ctx, &query.Request{Statements: []query.Statement{statement}}, &results); err != nil {
		return nil, err
	}
	return GetPayload(&results)
}

// GetPayload returns the result of a step or of query.LoadDescribe.
func GetPayload(results *query.Collector) ([]byte, error) {
	if result := results.Results[0]; result.Error != nil {
		return nil, result.Error
	}
	return results.Results[0].Rows[0][0].Bytes(), nil
}

func (u *Upload) renewLease() {
	for timeutil.Sleep(u.leaseContext, renewalInterval) {
		_, _ = u.runStep(u.leaseContext, query.LoadRenew, nil) // If the rows expire, their next use fails.
	}
}

// Add retains chunk.Data. It waits while enough chunks are in flight, and returns the failure of any earlier one.
func (u *Upload) Add(chunk Chunk) error {
	_, _ = u.inputHash.Write(chunk.Data) // It cannot fail.
	next := &conversion{chunk: chunk, done: make(chan struct{})}
	select {
	case u.conversions <- next:
		go u.convertChunk(next)
		return nil
	case <-u.ctx.Done():
		return u.waitForBlocks()
	}
}

func (u *Upload) convertChunk(c *conversion) {
	defer close(c.done)
	defer func() {
		if cause := recover(); cause != nil {
			c.err = query.NewError(query.ClassInvalid, "internal error in the conversion of a row: %v", cause)
		}
	}()
	if u.takesRecords.Load() {
		c.rows.Content = make([]byte, 0, len(c.chunk.Data)+len(c.chunk.Data)/8)
		c.isConverted, c.err = u.Format.AppendRecords(&c.rows, c.chunk)
	} else {
		c.encoded, c.err = u.Format.EncodeChunk(c.chunk)
	}
}

// sendBlocks takes the conversions in the order of the input.
func (u *Upload) sendBlocks() error {
	var position int64
	for {
		var next *conversion
		select {
		case next = <-u.conversions:
		case <-u.ctx.Done():
			return query.NewError(query.ClassCanceled, "statement canceled: %v", u.ctx.Err())
		}
		if next == nil {
			return nil
		}
		<-next.done
		block, rows := staged.Block{Position: position, Content: next.rows.Content}, &next.rows
		isAscending := position == 0 || rows.RowCount == 0 || !rows.HasRowids || rows.FirstRowid > u.lastRowid
		switch {
		case u.takesRecords.Load() && next.err != nil:
			next.chunk.FirstRowNumber = position + 1
		case u.takesRecords.Load() && next.isConverted && isAscending:
			if position += rows.RowCount; rows.HasRowids {
				u.lastRowid = rows.LastRowid
			} else if rows.RowCount > 0 {
				u.lastRowid = u.Target.LastRowid + position
			}
		default:
			if u.takesRecords.Store(false); next.encoded == nil {
				next.encoded, next.err = u.Format.EncodeChunk(next.chunk)
			}
			block.IsChunk, block.Content, position = true, next.encoded, position+1
		}
		if next.err != nil {
			return &InvalidChunkError{Chunk: next.chunk, Cause: next.err}
		}
		u.group.Go(func() error {
			_, err := u.runStep(u.ctx, query.LoadAppend, block.AppendTo(nil))
			return err
		})
	}
}

// waitForBlocks ends the input.
func (u *Upload) waitForBlocks() error {
	if !u.isStopped {
		u.isStopped = true
		close(u.conversions)
		defer memory.Requests.Release(uploadBytes)
	}
	return u.group.Wait()
}

// Finish returns the field Load of the statement that inserts the rows, and a hash of the input for its identity.
func (u *Upload) Finish(ctx context.Context) (_ query.Load, inputHash []byte, _ error) {
	if err := u.waitForBlocks(); err != nil {
		return query.Load{}, nil, err
	}
	payload, err := u.runStep(ctx, query.LoadFinish, staged.Encode(u.Target))
	if err != nil {
		return query.Load{}, nil, err
	}
	manifest, err := staged.Decode[staged.Manifest](payload)
	manifest.PlanHash, manifest.LastRowid = u.PlanHash, u.lastRowid
	return query.Load{Action: query.LoadInsert, ID: u.id, Payload: staged.Encode(manifest)}, binary.BigEndian.AppendUint64(nil, u.inputHash.Sum64()), err
}

// Discard removes the hidden tables. If that fails, they expire.
func (u *Upload) Discard() {
	u.stop()
	_ = u.waitForBlocks() // The caller has received any error that matters.
	u.endLease()
	ctx, cancel := context.WithTimeout(context.WithoutCancel(u.leaseContext), discardTimeout)
	defer cancel()
	_, _ = u.runStep(ctx, query.LoadDiscard, nil)
}
