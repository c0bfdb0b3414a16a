// Package writer executes writes on the newest version of a database, one at a time, and seals their
// changes into batches. Its user replicates each batch and then finishes it, which answers the clients.
package writer

import (
	"cmp"
	"sync/atomic"
	"time"

	"quorate/internal/platform/inflight"
	"quorate/internal/platform/scheduler"
	"quorate/internal/query"
	"quorate/internal/sql/database"
	"quorate/internal/sql/idempotency"
	"quorate/internal/sql/sqlite"
	"quorate/internal/storage/diskspace"
	"quorate/internal/storage/pagestore"
)

// Defaults of Options.
const (
	DefaultLongWriteThreshold   = 20 * time.Millisecond
	DefaultBlockingTimeout      = time.Second
	DefaultIdempotencyRetention = 15 * time.Minute
)

// ratedWritesPerSecond converts Options.IdempotencyRetention to a number of keys.
const ratedWritesPerSecond = 8000

// ErrStopped is the result of a write that was not part of any batch when the Writer stopped.
var ErrStopped = query.NewError(query.ClassUnavailable, "not executed: the node is not the serving leader")

// Options configures New. A zero field selects its default.
type Options struct {
	// BlockingTimeout is the default of query.Request.BlockingTimeout. It may be query.NoTimeout.
	BlockingTimeout time.Duration
	// LongWriteThreshold is the time after which a write that delays others becomes a job. It may be query.NoTimeout.
	LongWriteThreshold time.Duration
	// IdempotencyRetention is how long a key is retained at ratedWritesPerSecond.
	IdempotencyRetention time.Duration
	// The next three fields are set only by tests.
	IdempotencyBlockBytes          uint64
	MaxBatchWrites, ShortPollCount int
	// Migrate is the first write to a database whose state is legacy.
	Migrate Migration
	// Changesets, if set, gives a repeated command the log index of its first run.
	Changesets ChangesetIndex
	// GetBatchWindow, if set, widens the replication pipeline for a long round trip.
	GetBatchWindow func() inflight.Window
	// GrowthBudget, if set, refuses the writes for which a voter lacks disk space.
	GrowthBudget *diskspace.GrowthBudget
}

// Migration converts the system spaces of pages, whose state and records are given, and loads keys.
type Migration func(pages *pagestore.Writer, state *database.State, records database.Records, keys *idempotency.Table) error

// GetKeyLayout returns the layout of the idempotency keys.
func (o *Options) GetKeyLayout() idempotency.Layout {
	return idempotency.Layout{
		Keys:       idempotency.Region{Space: database.IdempotencySpace},
		Results:    idempotency.Region{Space: database.SystemSpace, DirectoryPage: database.ResultsPage},
		BlockBytes: cmp.Or(o.IdempotencyBlockBytes, idempotency.DefaultBlockBytes),
		KeyCount:   uint64(cmp.Or(o.IdempotencyRetention, DefaultIdempotencyRetention).Seconds() * ratedWritesPerSecond),
	}
}

// Writer accepts writes from any goroutine. One goroutine at a time may call LoadKeys, Start, Stop and
// Close. From Start to Stop, the Writer is the only user of the store's pagestore.Writer.
type Writer struct {
	// BatchSealed is notified after each change of the channel that Start returns.
	BatchSealed scheduler.Signal
	Statistics  Statistics
	RowFeed     RowFeed

	database     *database.Database
	options      Options
	keys         *idempotency.Table
	queue        writeQueue
	onDrop       func(head *Head, schemaRowids []int64) error
	observeEpoch func(*Epoch)
	startJobs    func(*Head, *Epoch) SealObserver
	moveTracker  MoveTracker
	// observeSlowWrite is nil without SetSlowWriteObserver.
	observeSlowWrite func(command *Command, needsJob bool)
	// listPendingRequests is nil without SetPendingRequestSource.
	listPendingRequests func(database.Records) []query.Request
	// committedIndex is the log index of the last finished batch, or of the version at Start.
	committedIndex atomic.Uint64
	spareMemory    atomic.Pointer[sqlite.SpareMemory]
	longWrite      atomic.Pointer[string]
	executor       *executor // It is nil unless the Writer has started.
}

// New returns a Writer that refuses writes until Start.
func New(target *database.Database, options Options) (*Writer, error) {
	options.BlockingTimeout = cmp.Or(options.BlockingTimeout, DefaultBlockingTimeout)
	options.LongWriteThreshold = cmp.Or(options.LongWriteThreshold, DefaultLongWriteThreshold)
	options.MaxBatchWrites, options.ShortPollCount = cmp.Or(options.MaxBatchWrites, maxBatchWrites), cmp.Or(options.ShortPollCount, maxShortPollCount)
	keys, err := idempotency.NewTable(target.Store.Writer(), options.GetKeyLayout())
	if err != nil {
		return nil, err
	}
	return &Writer{database: target, options: options, keys: keys, queue: newWriteQueue(target)}, nil
}

// GetCommittedIndex returns a log index that has committed. It is recent while the Writer runs.
func (w *Writer) GetCommittedIndex() uint64 { return w.committedIndex.Load() }

// LoadKeys indexes the idempotency keys that have been published since its last call, so that Start
// need not. isReplaced says that a snapshot was installed meanwhile. The Writer must be stopped.
func (w *Writer) LoadKeys(isReplaced bool) error {
	if isReplaced {
		w.keys.Unload()
	}
	if w.database.Catalog().IsLegacy {
		return nil
	}
	version := w.database.Store.Acquire()
	defer version.Release()
	return w.keys.Load(version)
}

// Start executes writes on top of the latest version, and returns the sealed batches in order. The
// channel is closed after Stop, or after a local failure, which Stop then returns.
// onDrop receives session.Session.DroppedSchemaRowids after each schema change, and commits together with it.
func (w *Writer) Start(onDrop func(head *Head, schemaRowids []int64) error) (*Epoch, <-chan *Batch, error) {
	if err := w.LoadKeys(false); err != nil {
		return nil, nil, err
	}
	w.committedIndex.Store(w.database.Store.Writer().Head().Index())
	started, err := newExecutor(w)
	if err != nil {
		return nil, nil, err
	}
	w.executor, w.onDrop = started, onDrop
	w.database.PageChanges.StartRecording(started.sealedSequence)
	w.RowFeed.reset()
	w.queue.open()
	epoch := started.startEpoch()
	go started.run()
	return epoch, started.batches, nil
}

// Stop interrupts the running write and fails those that are in no batch. The caller must finish the
// batches, and call Discard once it no longer reads their changes.
func (w *Writer) Stop() error {
	stopped := w.executor
	w.executor = nil
	stopped.isStopping.Store(true)
	w.queue.wake()
	// The executor may be waiting for a disk that hangs, so no client waits for it without need.
	for _, queued := range w.queue.close() {
		w.queue.reject(queued, ErrStopped)
	}
	stopped.pages.SuspendThrottle(true)
	<-stopped.done
	stopped.pages.SuspendThrottle(false)
	w.database.RowLocks.Reset()
	return stopped.failure
}

// Discard undoes the batches that were not published.
func (w *Writer) Discard() error {
	if err := w.database.Store.Writer().DiscardUnpublished(); err != nil {
		return err
	}
	return w.LoadKeys(false)
}

// Close releases the memory of a stopped Writer.
func (w *Writer) Close() error {
	w.spareMemory.Swap(nil).Release()
	w.queue.preexecutor.close()
	return w.keys.Close()
}
