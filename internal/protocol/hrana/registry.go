package hrana

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"quorate/internal/query"
	"quorate/internal/service"
)

// registry holds the resident streams between HTTP requests.
type registry struct {
	incarnation string
	idleTimeout time.Duration

	mutex   sync.Mutex
	entries map[string]*registryEntry // Keyed by baton. Whoever deletes an entry owns its stream.
	// entriesByUsedBaton has the elements of entries whose usedBaton is set.
	entriesByUsedBaton map[string]*registryEntry
	// runningCalls has the owner of each baton whose call is running.
	runningCalls map[string]*runningCall
}

type registryEntry struct {
	streamOwner
	baton string
	// usedBaton is the resident baton that baton replaces, or "".
	usedBaton string
	// stored is closed once stream and idleTimer are set. A cursor sends its baton before that.
	stored    chan struct{}
	stream    stream
	idleTimer *time.Timer
}

type runningCall struct {
	streamOwner
	isAbandoned bool
}

type streamOwner struct {
	userName string
	// verifierDigest distinguishes a user from a later one of the same name.
	verifierDigest uint64
}

func (e *streamOwner) isOwnedBy(userName string, verifierDigest uint64) bool {
	return e.userName == userName && (e.verifierDigest == verifierDigest || e.verifierDigest == 0 || verifierDigest == 0)
}

func newRegistry(incarnation string) *registry {
	return &registry{
		incarnation: incarnation, idleTimeout: streamIdleTimeout, runningCalls: make(map[string]*runningCall),
		entries: make(map[string]*registryEntry), entriesByUsedBaton: make(map[string]*registryEntry),
	}
}

// reserveBaton returns an entry with a new baton. The caller must call storeStream.
func (r *registry) reserveBaton(ctx context.Context, usedBaton, userName string) *registryEntry {
	entry := &registryEntry{
		baton:       newResidentBaton(r.incarnation),
		streamOwner: streamOwner{strings.Clone(userName), service.GetClient(ctx).VerifierDigest}, stored: make(chan struct{}),
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.entries[entry.baton] = entry
	if findBatonOwner(usedBaton) != "" {
		entry.usedBaton = strings.Clone(usedBaton)
		r.entriesByUsedBaton[entry.usedBaton] = entry
	}
	return entry
}

// storeStream takes ownership of idle.
func (r *registry) storeStream(entry *registryEntry, idle *stream) {
	entry.stream = *idle
	entry.idleTimer = time.AfterFunc(r.idleTimeout, func() { r.closeEntry(entry) })
	close(entry.stored)
}

// takeStream invalidates baton and returns its stream. Another user's attempt leaves the baton valid.
func (r *registry) takeStream(ctx context.Context, baton, userName string) (stream, error) {
	r.mutex.Lock()
	entry := r.entries[baton]
	r.mutex.Unlock()
	if entry == nil || !entry.isOwnedBy(userName, service.GetClient(ctx).VerifierDigest) {
		return stream{}, errStreamExpired
	}
	select {
	case <-entry.stored:
	case <-ctx.Done():
		return stream{}, query.NewError(query.ClassCanceled, "wait for the cursor of the stream: %v", ctx.Err())
	}
	if !r.deleteEntry(entry) {
		return stream{}, errStreamExpired
	}
	entry.idleTimer.Stop()
	return entry.stream, nil
}

// trackCall follows takeStream. finishCall ends the stream if its client has meanwhile closed it under baton.
func (r *registry) trackCall(ctx context.Context, baton, userName string) (finishCall func()) {
	baton = strings.Clone(baton)
	call := &runningCall{streamOwner: streamOwner{userName, service.GetClient(ctx).VerifierDigest}}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.runningCalls[baton] = call
	return func() {
		r.mutex.Lock()
		delete(r.runningCalls, baton)
		r.mutex.Unlock()
		if call.isAbandoned {
			r.closeAbandonedStream(context.WithoutCancel(ctx), baton, userName)
		}
	}
}

// closeAbandonedStream ends the stream of a client that has not received the successor of usedBaton.
func (r *registry) closeAbandonedStream(ctx context.Context, usedBaton, userName string) {
	r.mutex.Lock()
	entry := r.entriesByUsedBaton[usedBaton]
	if call := r.runningCalls[usedBaton]; call != nil && call.isOwnedBy(userName, service.GetClient(ctx).VerifierDigest) {
		call.isAbandoned = true
	}
	r.mutex.Unlock()
	if entry == nil {
		return
	}
	if abandoned, err := r.takeStream(ctx, entry.baton, userName); err == nil {
		abandoned.close()
	}
}

func (r *registry) deleteEntry(entry *registryEntry) (wasPresent bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	_, wasPresent = r.entries[entry.baton]
	delete(r.entries, entry.baton)
	delete(r.entriesByUsedBaton, entry.usedBaton)
	return wasPresent
}

func (r *registry) closeEntry(entry *registryEntry) {
	if r.deleteEntry(entry) {
		entry.stream.close()
	}
}

func (r *registry) closeAll() {
	r.mutex.Lock()
	entries := slices.Collect(maps.Values(r.entries))
	r.mutex.Unlock()
	for _, entry := range entries {
		select {
		case <-entry.stored:
			entry.idleTimer.Stop()
			r.closeEntry(entry)
		default: // A cursor is still running. Its stream ends with the idle timeout.
		}
	}
}
