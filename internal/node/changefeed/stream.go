package changefeed

import (
	"context"
	"errors"
	"io"
	"math"
	"sync/atomic"
	"time"

	"quorate/internal/platform/timeutil"
	"quorate/internal/query"
	"quorate/internal/query/change"
	"quorate/internal/service"
	"quorate/internal/sql/feed"
	"quorate/internal/storage/feedlog"
	"quorate/internal/storage/filesystem"
)

const (
	// readSpacing lets one read and one write to the socket carry several batches.
	readSpacing = 2 * time.Millisecond
	// pollInterval is the longest wait for the log, after which a stream checks its node and reports its progress.
	pollInterval = 100 * time.Millisecond
	// A stream confirms stored batches after confirmationInterval, and a range without any after idleConfirmationInterval. Each
	// confirmation is a write that begins such a range.
	confirmationInterval, idleConfirmationInterval = time.Second, 30 * time.Second
	// eventsPerProgress keeps a stream from falling silent while it omits a large batch.
	eventsPerProgress = 16384
	// gapTimeout is how long a stream waits for changes that only a silent or a lagging member can have.
	gapTimeout = 5 * time.Second
)

// stream implements service.ChangeStream.
type stream struct {
	service     *Service
	slot        change.Slot
	hasSnapshot bool
	// timelineID is that of the cluster at the start of the stream.
	timelineID uint64
	// readIndex is covered by the events so far. deliveredIndex is that of the last batch with an event, or the start.
	readIndex, deliveredIndex atomic.Uint64
	storedIndex               atomic.Uint64

	// segment is open in file, unless that is nil.
	segment feedlog.Segment
	file    filesystem.File
	reader  *feedlog.SegmentReader
	// hasBegun says that the consumer has the start of the current batch.
	hasBegun   bool
	eventCount int
}

// OpenChanges implements service.Changes.
func (s *Service) OpenChanges(ctx context.Context, request service.ChangeRequest) (service.ChangeStream, error) {
	slot, err := s.FindSlot(ctx, request.SlotName)
	if err != nil {
		return nil, err
	}
	start := request.After
	switch {
	case slot.ConfirmedIndex == 0:
		return nil, query.NewError(query.ClassInvalid, "the creation of slot %s was interrupted: create it again", slot.Name)
	case request.AfterIndex > slot.ConfirmedIndex:
		start = change.Position{SlotID: slot.ID, Timeline: slot.Timeline, Index: request.AfterIndex}
	case start == change.Position{}:
		start = s.GetPosition(&slot, slot.ConfirmedIndex)
	}
	if err := s.checkPosition(&slot, start); err != nil {
		return nil, err
	} else if start.Index < slot.ConfirmedIndex {
		return nil, NewPositionError("position %s precedes the confirmed position of slot %s, %s", start, slot.Name, s.GetPosition(&slot, slot.ConfirmedIndex))
	}
	// The consumer's later indexes belong to the current timeline. Its next connection must find that out.
	timeline := s.getView().GetTimeline().ID
	if slot.Plugin != "" && slot.Timeline != timeline {
		update := change.Slot{Name: slot.Name, ID: slot.ID, ConfirmedIndex: start.Index, Timeline: timeline}
		if _, err := s.calls.changeSlot(ctx, slotChange{Slot: update, SetsTimeline: true}); err != nil {
			return nil, err
		}
	}
	opened := &stream{service: s, slot: slot, hasSnapshot: request.HasSnapshot, timelineID: timeline}
	opened.deliveredIndex.Store(start.Index)
	opened.readIndex.Store(max(start.Index, slot.ScannedIndex))
	return opened, nil
}

// Slot implements service.ChangeStream.
func (t *stream) Slot() change.Slot { return t.slot }

// ReportStored implements service.ChangeStream.
func (t *stream) ReportStored(index uint64) {
	t.storedIndex.Store(max(t.storedIndex.Load(), min(index, t.readIndex.Load())))
}

// Run implements service.ChangeStream.
func (t *stream) Run(ctx context.Context, handle change.Handler) error {
	t.service.streamCount.Add(1)
	defer t.service.streamCount.Add(-1)
	defer t.closeSegment()
	ctx, cancel := context.WithCancelCause(ctx)
	isConfirmed := make(chan struct{})
	go func() {
		defer close(isConfirmed)
		cancel(t.confirmRegularly(ctx))
	}()
	defer func() { cancel(nil); <-isConfirmed }()
	handleUnlessCanceled := func(event *change.Event) error {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		return handle(event)
	}
	if t.hasSnapshot {
		if err := t.sendSnapshot(handleUnlessCanceled); err != nil {
			return err
		}
	}
	return t.followLog(ctx, handleUnlessCanceled)
}

func (t *stream) sendSnapshot(handle change.Handler) error {
	local := t.service.config.Machine.Database
	version, err := local.AcquireLatest()
	if err != nil {
		return err
	}
	defer version.Release()
	index := version.Index()
	t.deliveredIndex.Store(index)
	t.readIndex.Store(index)
	return t.service.config.Router.ClassifyReadError(feed.ReadSnapshot(local, version, index, &t.slot, handle))
}

func (t *stream) followLog(ctx context.Context, handle change.Handler) error {
	s, timer := t.service, time.NewTimer(pollInterval)
	defer timer.Stop()
	for progressTime := time.Now(); ; {
		pendingIndex, readIndex := s.capture.getPendingIndex(), t.readIndex.Load()
		segment, isFound, changed := s.log.FindSegment(readIndex, s.isUsable)
		var err error
		switch {
		case t.slot.Plugin != "" && s.getView().GetTimeline().ID != t.timelineID: // An LSN names no timeline, so OpenChanges must record it first.
			err = query.NewError(query.ClassUnavailable, "the cluster has had a cold start; connect again")
		case isFound:
			err, progressTime = t.readSegment(segment, handle), time.Now()
		case readIndex >= pendingIndex:
			progressTime = time.Now()
		case time.Since(progressTime) > gapTimeout:
			err = query.NewError(query.ClassUnavailable, "no reachable member has the changes after log index %d yet", readIndex)
		default:
			err = s.fillGap(ctx, readIndex)
		}
		if err == nil {
			err = handle(&change.Event{Kind: change.KindProgress, Index: t.readIndex.Load()})
		}
		if err != nil {
			return err
		}
		if isFound {
			timeutil.Sleep(ctx, readSpacing)
			continue
		}
		timer.Reset(pollInterval)
		select {
		case <-changed:
		case <-timer.C:
		case <-ctx.Done():
		}
	}
}

// readSegment continues to the end of segment.
func (t *stream) readSegment(segment feedlog.Segment, handle change.Handler) (err error) {
	if t.file == nil || t.segment.Name != segment.Name {
		t.closeSegment()
		if t.file, err = t.service.log.OpenSegment(segment.Name); err != nil {
			return query.NewError(query.ClassUnavailable, "%v", err)
		}
		t.segment, t.reader = segment, feedlog.NewSegmentReader(io.NewSectionReader(t.file, 0, math.MaxInt64))
	}
	var handlerError error
	err = t.reader.ReadBatches(segment.SizeBytes, t.readIndex.Load(), func(event *change.Event) error {
		handlerError = t.filterEvent(event, handle)
		if t.eventCount++; t.eventCount%eventsPerProgress == 0 && handlerError == nil {
			handlerError = handle(&change.Event{Kind: change.KindProgress, Index: t.readIndex.Load()})
		}
		return handlerError
	})
	if err == nil {
		t.readIndex.Store(segment.Last)
	} else if handlerError == nil { // The next stream takes the range from a peer.
		t.service.config.Logger.Warn("removing an unreadable segment of the change feed", "segment", segment.Name, "error", err)
		err = errors.Join(err, t.service.log.RemoveSegments(func(candidate feedlog.Segment) bool { return candidate.Name == segment.Name }))
		err = query.NewError(query.ClassUnavailable, "%v", err)
	}
	return err
}

// filterEvent omits the tables of other slots, and the batches that have only those.
func (t *stream) filterEvent(event *change.Event, handle change.Handler) error {
	switch {
	case event.Kind == change.KindCommit:
		hasBegun := t.hasBegun
		if t.hasBegun = false; hasBegun {
			t.deliveredIndex.Store(event.Index)
		}
		if t.readIndex.Store(event.Index); !hasBegun {
			return nil
		}
	case event.Kind == change.KindBegin || !t.slot.Selects(event.Table):
		return nil
	case !t.hasBegun:
		t.hasBegun = true
		if err := handle(&change.Event{Kind: change.KindBegin, Index: event.Index, UnixMilliseconds: event.UnixMilliseconds}); err != nil {
			return err
		}
	}
	return handle(event)
}

func (t *stream) closeSegment() {
	if t.file != nil {
		t.file.Close()
		t.file = nil
	}
}

// confirmRegularly advances the slot, and returns why the stream must end.
func (t *stream) confirmRegularly(ctx context.Context) error {
	s := t.service
	defer func() {
		finalContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), confirmationInterval)
		defer cancel()
		t.confirmProgress(finalContext, false)
	}()
	for idleTime, ticks := time.Now(), time.Tick(confirmationInterval); ; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-s.stopped:
			return query.NewError(query.ClassUnavailable, "the node is stopping")
		case <-ticks:
		}
		if slot, _ := findSlot(s.getRecords(), t.slot.Name); !s.config.Replicator.State().IsCaughtUp || s.config.Machine.IsRewound() {
			return query.NewError(query.ClassUnavailable, "the node is behind, or has lost contact with the cluster")
		} else if slot.ID != t.slot.ID {
			return NewPositionError("slot %s has been dropped", t.slot.Name)
		}
		isIdleDue := time.Since(idleTime) >= idleConfirmationInterval
		if t.confirmProgress(ctx, isIdleDue); isIdleDue {
			idleTime = time.Now()
		}
	}
}

// confirmProgress ignores a failure, because the next call repeats the change.
func (t *stream) confirmProgress(ctx context.Context, includesIdleRange bool) {
	readIndex := t.readIndex.Load() // It comes first, so that no batch lies between it and deliveredIndex.
	deliveredIndex, storedIndex := t.deliveredIndex.Load(), t.storedIndex.Load()
	current, _ := findSlot(t.service.getRecords(), t.slot.Name)
	update := change.Slot{Name: t.slot.Name, ID: t.slot.ID, ConfirmedIndex: min(storedIndex, deliveredIndex)}
	if includesIdleRange {
		if update.ConfirmedIndex = storedIndex; max(current.ConfirmedIndex, storedIndex) >= deliveredIndex {
			update.ScannedIndex = readIndex
		}
	}
	if current.ID == t.slot.ID && (update.ConfirmedIndex > current.ConfirmedIndex || update.ScannedIndex > current.GetFloorIndex()) {
		_, _ = t.service.calls.changeSlot(ctx, slotChange{Slot: update})
	}
}
