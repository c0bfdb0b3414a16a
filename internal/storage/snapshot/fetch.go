package snapshot

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"quorate/internal/storage/pagestore"
)

const (
	// A preliminary pass is the last if it takes less than shortPassDuration, or more than half as long as its
	// predecessor: then pages change almost as fast as they arrive, and the log is the cheaper way to catch up.
	shortPassDuration = 3 * time.Second
	// minFinalPassTimeout is added to the time that the final pass should need, before another source takes over.
	minFinalPassTimeout = time.Second
)

// Source is a store that Serve offers.
type Source struct {
	Address string
	// IsReserve marks a source that should be spared. It takes groups only while the others limit the transfer.
	IsReserve bool
}

// FetchOptions configures Fetch. The zero value of an optional field selects its default.
type FetchOptions struct {
	// ListSources is required. It is called repeatedly, and each new source joins the transfer.
	ListSources func() []Source
	// Dial is required. ctx limits only the call.
	Dial func(ctx context.Context, address string) (net.Conn, error)
	// MinimumIndex is the lowest acceptable index of a source's version.
	MinimumIndex uint64
	// Validate is called for each version that a source offers. After its error, that source sends no page.
	Validate func(description pagestore.Description) error
	// OnFinalPass is called with the version that will be installed, unless its source fails and a version with at
	// least the same index replaces it. Its error ends the transfer.
	OnFinalPass func(description pagestore.Description) error
	// OnProgress is called periodically, never concurrently.
	OnProgress func(progress Progress)
	// OnSourceFailure is called when a source leaves the transfer.
	OnSourceFailure func(address string, err error)
	// BytesPerSecond limits the rate from all sources together, as does the limit of each source. By default only
	// Pacer limits it.
	BytesPerSecond int64
	Pacer          *Pacer
	IdleTimeout    time.Duration
}

func (o *FetchOptions) applyDefaults() {
	o.Pacer, o.IdleTimeout = cmp.Or(o.Pacer, new(Pacer)), cmp.Or(o.IdleTimeout, DefaultIdleTimeout)
	if o.Validate == nil {
		o.Validate = func(pagestore.Description) error { return nil }
	}
	if o.OnFinalPass == nil {
		o.OnFinalPass = func(pagestore.Description) error { return nil }
	}
	if o.OnProgress == nil {
		o.OnProgress = func(Progress) {}
	}
	if o.OnSourceFailure == nil {
		o.OnSourceFailure = func(string, error) {}
	}
}

// Progress describes how far a transfer has come.
type Progress struct {
	Index      uint64 // The index of the version of the current pass.
	TotalPages int64
	// CompletedPages counts the pages that have been received, reused or found unwritten at least once, and
	// ResumedPages those of them that an earlier transfer stored.
	CompletedPages, ResumedPages int64
	// FirstPassPages counts those that the first pass has finished. Unlike CompletedPages, it waits for their verification.
	FirstPassPages               int64
	ReceivedPages, ReceivedBytes int64
	// Pass counts the passes that have begun, and Passes describes those that have ended.
	Pass    int
	Passes  []PassSummary
	Sources []SourceProgress
	// IsPaced says that the latency of clients currently limits the rate, and PacedDuration for how long it has.
	IsPaced       bool
	PacedDuration time.Duration
}

// PassSummary describes one pass over all groups.
type PassSummary struct {
	Duration      time.Duration
	ReceivedPages int64
}

// SourceProgress describes a connected source.
type SourceProgress struct {
	Address       string
	ReceivedBytes int64
}

// Fetch copies a version that Serve offers, and atomically installs it as the latest version and last
// checkpoint of store. It transfers only the pages that store lacks or has corrupt, and fails only once no source
// is left. After an error the versions of store are unchanged, and the next Fetch, also in another process, reuses
// the pages that arrived. The writer of store must be idle during the call.
func Fetch(ctx context.Context, store *pagestore.Store, options FetchOptions) (Progress, error) {
	options.applyDefaults()
	r := newReceiver(ctx, store, options)
	err := r.runPasses()
	r.stop()
	if r.importer == nil { // Sources of release 0.5.0 refuse the request for a version.
		for _, address := range r.refusingAddresses {
			if err = r.fetchCheckpoint(ctx, address); err == nil || r.importer != nil {
				break
			}
		}
	}
	if err = cmp.Or(ctx.Err(), err); err == nil {
		err = r.importer.Install(ctx)
	}
	if r.importer != nil {
		err = errors.Join(err, r.importer.Close())
	}
	if errors.Is(err, pagestore.ErrNoSpace) { // The next attempt can use the space of the old checkpoint's garbage.
		err = errors.Join(err, store.ReclaimSpace(ctx))
	}
	if err != nil {
		return r.progress, fmt.Errorf("fetch snapshot: %w", err)
	}
	return r.progress, nil
}

// runPasses leaves r.importer ready to install.
func (r *receiver) runPasses() error {
	r.connectSources()
	if err := r.runUntil(func() bool { return r.newestOffer != nil }); err != nil {
		return err
	}
	var duration time.Duration
	for previous := time.Duration(0); ; previous = duration {
		startTime := time.Now()
		if previous > 0 {
			r.refreshOffers()
		}
		if _, err := r.runPass(r.newestOffer.description, nil, time.Time{}); err != nil {
			return err
		}
		if duration = time.Since(startTime); duration < shortPassDuration || previous > 0 && duration > previous/2 {
			break
		}
	}
	for timeout := minFinalPassTimeout + duration*time.Duration(len(r.sources)); ; timeout *= 2 {
		if isComplete, err := r.runFinalPass(time.Now().Add(timeout)); isComplete || err != nil {
			return err
		}
	}
}

// runFinalPass copies one version of the fastest source. It gives up if that fails, or if deadline has passed
// and another source remains.
func (r *receiver) runFinalPass(deadline time.Time) (isComplete bool, err error) {
	var chosen *source
	if err := r.runUntil(func() bool { chosen = r.findFastestSource(); return chosen != nil }); err != nil {
		return false, err
	}
	r.finalSource = chosen
	defer func() { r.finalSource, chosen.hasFailedFinalPass = nil, true }()
	chosen.requestOffer(r.minimumIndex)
	if err := r.runUntil(func() bool { return chosen.pendingOfferCount == 0 || r.shouldReplace(chosen, deadline) }); err != nil {
		return false, err
	}
	if chosen.pendingOfferCount > 0 || chosen.hasFailed {
		return false, nil
	}
	description := chosen.offer.description
	if err := r.options.OnFinalPass(description); err != nil {
		return false, err
	}
	r.minimumIndex = description.Index
	return r.runPass(description, chosen, deadline)
}

// shouldReplace reports whether another source should take over the final pass from chosen.
func (r *receiver) shouldReplace(chosen *source, deadline time.Time) bool {
	return chosen.hasFailed || len(r.sources) > 1 && time.Now().After(deadline)
}

// findFastestSource returns the source that stored the most groups in the last pass, or nil if none has answered.
// A reserve must have stored reserveRankDivisor times as many.
func (r *receiver) findFastestSource() (fastest *source) {
	const reserveRankDivisor = 4
	computeRank := func(s *source) int {
		switch {
		case s.hasFailedFinalPass:
			return -1
		case s.IsReserve:
			return s.storedGroupCount
		}
		return reserveRankDivisor*s.storedGroupCount + 1
	}
	for _, candidate := range r.sources {
		if candidate.offer != nil && (fastest == nil || computeRank(candidate) > computeRank(fastest)) {
			fastest = candidate
		}
	}
	return fastest
}

// beginPass starts the import or its next pass.
func (r *receiver) beginPass(ctx context.Context, description pagestore.Description) (err error) {
	if r.importer != nil {
		err = r.importer.BeginPass(description)
	} else if r.importer, err = r.store.BeginImport(ctx, description); err == nil {
		r.progress.ResumedPages, r.nextSaveTime = r.importer.CountStoredPages(), time.Now().Add(minSaveInterval)
	}
	if err == nil {
		r.progress.Pass++
		r.progress.Index, r.progress.TotalPages, r.progress.CompletedPages = description.Index, description.PageCounts.Sum(), r.importer.CountStoredPages()
	}
	return err
}

// countGroup adds a stored group to the progress.
func (r *receiver) countGroup(group *pagestore.IncomingGroup, recordCount int64) {
	r.progress.ReceivedPages += recordCount
	if r.progress.Pass == 1 {
		r.progress.FirstPassPages += int64(group.PageCount)
	}
	if group.IsNew() {
		r.progress.CompletedPages += int64(group.PageCount)
	}
}

// saveProgressIfDue spends at most one part in saveTimeDivisor of the transfer on it. Later passes repeat too little to save.
func (r *receiver) saveProgressIfDue() error {
	const saveTimeDivisor = 30
	startTime := time.Now()
	if r.progress.CompletedPages == r.savedPageCount || startTime.Before(r.nextSaveTime) {
		return nil
	}
	err := r.importer.SaveProgress()
	r.savedPageCount = r.progress.CompletedPages
	r.nextSaveTime = startTime.Add(min(max(minSaveInterval, saveTimeDivisor*time.Since(startTime)), maxSaveInterval))
	return err
}
