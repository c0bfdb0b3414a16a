package snapshot

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"quorate/internal/storage/pagestore"
)

const (
	// tickInterval is the precision of the receiver's timeouts.
	tickInterval     = 10 * time.Millisecond
	progressInterval = 100 * time.Millisecond
	// refreshInterval is how long a source answers from one version in a preliminary pass, at most.
	refreshInterval = time.Second
	redialDelay     = 5 * time.Second
	// A crash loses the groups since the last save.
	minSaveInterval, maxSaveInterval = time.Second, 10 * time.Second
	// storeWorkerCount is the number of groups that the receiver verifies and writes at once.
	storeWorkerCount = 8
)

var errNoSource = errors.New("no source is left")

// receiver is the receiving side of one transfer. The goroutine of Fetch owns its mutable fields and those of
// its sources and tasks. The other goroutines send it their results as events.
type receiver struct {
	ctx     context.Context
	cancel  context.CancelFunc
	workers sync.WaitGroup
	events  chan func() error
	ticker  *time.Ticker
	// storeSlots holds one element for each reply that has been read and is not yet stored or dropped.
	storeSlots chan struct{}

	store          *pagestore.Store
	options        FetchOptions
	limiter        *transferLimiter
	importer       *pagestore.Import // It is nil until a source has made an offer.
	progress       Progress
	savedPageCount int64 // The value of progress.CompletedPages at the last save.

	sources []*source // Those that are connected or connecting.
	// failures holds the last failure of each address.
	failures map[string]sourceFailure
	// refusingAddresses lists the sources that refused their first request.
	refusingAddresses []string
	minimumIndex      uint64
	newestOffer       *offer
	pass              *pass   // It is nil between passes.
	finalSource       *source // It keeps its version while it is set.

	nextSaveTime, nextRefreshTime, nextProgressTime time.Time
}

type sourceFailure struct {
	err        error
	redialTime time.Time
}

func newReceiver(ctx context.Context, store *pagestore.Store, options FetchOptions) *receiver {
	r := &receiver{
		events: make(chan func() error, 2*storeWorkerCount), ticker: time.NewTicker(tickInterval), storeSlots: make(chan struct{}, storeWorkerCount),
		store: store, options: options, limiter: options.Pacer.beginFetch(options.BytesPerSecond),
		failures: map[string]sourceFailure{}, minimumIndex: options.MinimumIndex, nextRefreshTime: time.Now().Add(refreshInterval),
	}
	r.ctx, r.cancel = context.WithCancel(ctx)
	return r
}

// stop closes the connections and waits for all goroutines.
func (r *receiver) stop() {
	r.cancel()
	r.ticker.Stop()
	r.workers.Wait()
	r.options.Pacer.endFetch()
}

// sendEvent makes the goroutine of Fetch call handle, unless the receiver stops. An error ends the transfer.
func (r *receiver) sendEvent(handle func() error) { _ = sendValue(r.ctx, r.events, handle) }

// runUntil handles events and assigns groups until isDone returns true.
func (r *receiver) runUntil(isDone func() bool) (err error) {
	for err == nil && !isDone() {
		if len(r.sources) == 0 && (r.pass == nil || r.pass.storingCount == 0) {
			return r.describeFailures()
		}
		var inspected <-chan *task
		if r.pass != nil {
			r.assignTasks()
			inspected = r.pass.getInspectedTasks()
		}
		select {
		case <-r.ctx.Done():
			return r.ctx.Err()
		case handle := <-r.events:
			err = handle()
		case next := <-inspected:
			r.pass.queue = append(r.pass.queue, next)
		case <-r.ticker.C:
			err = r.runPeriodicWork()
		}
	}
	return err
}

func (r *receiver) runPeriodicWork() error {
	now := time.Now()
	if r.importer != nil && now.After(r.nextRefreshTime) {
		r.connectSources()
		r.refreshOffers()
	}
	if r.importer != nil && now.After(r.nextProgressTime) {
		r.nextProgressTime = now.Add(progressInterval)
		if r.reportProgress(); r.progress.IsPaced {
			r.progress.PacedDuration += progressInterval
		}
	}
	return r.saveProgressIfDue()
}

func (r *receiver) reportProgress() {
	r.progress.Sources, r.progress.IsPaced = nil, r.options.Pacer.isLimiting()
	for _, connected := range r.sources {
		if connected.offer != nil {
			r.progress.Sources = append(r.progress.Sources, SourceProgress{connected.Address, connected.receivedBytes})
		}
	}
	r.options.OnProgress(r.progress)
}

// connectSources dials the listed sources that have no connection and no recent failure.
func (r *receiver) connectSources() {
	for _, listed := range r.options.ListSources() {
		if position := slices.IndexFunc(r.sources, func(s *source) bool { return s.Address == listed.Address }); position >= 0 {
			r.sources[position].IsReserve = listed.IsReserve
		} else if !time.Now().Before(r.failures[listed.Address].redialTime) {
			r.sources = append(r.sources, r.startSource(listed))
		}
	}
}

// refreshOffers moves the sources to their latest versions. It also keeps idle connections from timing out.
func (r *receiver) refreshOffers() {
	r.nextRefreshTime = time.Now().Add(refreshInterval)
	for _, connected := range r.sources {
		if connected != r.finalSource && connected.pendingOfferCount == 0 {
			connected.requestOffer(r.minimumIndex)
		}
	}
}

// handleOffer takes the answer to the oldest request of s.
func (r *receiver) handleOffer(s *source, received *offer) {
	if s.hasFailed {
		return
	}
	err := verifyIndex(received.description, s.inFlight[0].minimumIndex)
	if err == nil && received.description.Index < r.minimumIndex { // The final pass has raised it since the request.
		s.completeRequest()
		s.pendingOfferCount--
		s.requestOffer(r.minimumIndex)
		return
	}
	if err == nil {
		err = r.options.Validate(received.description)
	}
	if err != nil {
		r.removeSource(s, err)
		return
	}
	s.completeRequest()
	s.offer = received
	s.pendingOfferCount--
	r.limiter.lowerCeiling(received.bytesPerSecond)
	r.options.Pacer.adoptThresholds(received.thresholds)
	if r.newestOffer == nil || received.description.Index >= r.newestOffer.description.Index {
		r.newestOffer = received
	}
}

// removeSource closes s and returns its groups to the queue.
func (r *receiver) removeSource(s *source, err error) {
	if s.hasFailed {
		return
	}
	s.hasFailed = true
	s.cancel()
	r.sources = slices.DeleteFunc(r.sources, func(other *source) bool { return other == s })
	r.failures[s.Address] = sourceFailure{err, time.Now().Add(redialDelay)}
	if s.offer == nil && errors.Is(err, ErrRefused) && !slices.Contains(r.refusingAddresses, s.Address) {
		r.refusingAddresses = append(r.refusingAddresses, s.Address)
	} else {
		r.options.OnSourceFailure(s.Address, err)
	}
	for _, unanswered := range s.inFlight {
		if unanswered.task != nil {
			unanswered.task.removeHolder(s)
		}
	}
}

func (r *receiver) describeFailures() error {
	err := errNoSource
	for address, failure := range r.failures {
		err = fmt.Errorf("%w; %s: %w", err, address, failure.err)
	}
	return err
}
