package snapshot

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"quorate/internal/storage/pagestore"
)

const (
	// inspectorCount is the number of groups whose local pages the receiver reads and verifies at once.
	inspectorCount = 8
	// Verifying a local page costs about as much processor time as the transfer of verifiedPageWorkBytes.
	verifiedPageWorkBytes = 1536
	// maxQueuedTaskCount bounds the inspected groups that wait for a source.
	maxQueuedTaskCount = 32
	// A source that has nothing else to do repeats up to maxRepeatedCount requests of other sources at a time, once
	// they are minOverdueAge older than twice its own latency.
	maxRepeatedCount = 4
	minOverdueAge    = 20 * time.Millisecond
)

// pass is the queue of one pass over all groups.
type pass struct {
	// onlySource is nil in a preliminary pass.
	onlySource *source
	inspected  chan *task
	queue      []*task
	// remainingPages counts the pages that are not stored, and storingCount the groups that a worker has.
	remainingPages int64
	storingCount   int
	hasEnded       bool
}

// task is one group of a pass. Until it is claimed, it is in the queue or has a holder.
type task struct {
	*pagestore.IncomingGroup
	pass *pass
	// holders are the sources that have an unanswered request for it. The last one got it at requestTime.
	holders     []*source
	requestTime time.Time
	// incompleteSources have answered that one of its pages is unreadable.
	incompleteSources []*source
	history           groupHistory
	// isClaimed says that an answer is being stored or has been.
	isClaimed bool
}

func (t *task) isNeeded() bool { return !t.isClaimed && !t.pass.hasEnded }

func (t *task) removeHolder(s *source) {
	t.holders = slices.DeleteFunc(t.holders, func(holder *source) bool { return holder == s })
	if len(t.holders) == 0 && t.isNeeded() {
		t.pass.queue = append(t.pass.queue, t)
	}
}

// getInspectedTasks returns nil while the queue needs no further task.
func (p *pass) getInspectedTasks() <-chan *task {
	if len(p.queue) >= maxQueuedTaskCount || p.hasEnded {
		return nil
	}
	return p.inspected
}

// runPass stores every group of description. If onlySource is set, it asks only that source, and gives up under
// the conditions of shouldReplace.
func (r *receiver) runPass(description pagestore.Description, onlySource *source, deadline time.Time) (isComplete bool, err error) {
	startTime, previousPageCount := time.Now(), r.progress.ReceivedPages
	if err := r.beginPass(r.ctx, description); err != nil {
		return false, err
	}
	for _, connected := range r.sources {
		if onlySource == nil {
			connected.storedGroupCount = 0
		}
	}
	p := &pass{onlySource: onlySource, inspected: make(chan *task, inspectorCount), remainingPages: description.PageCounts.Sum()}
	r.pass = p
	stopInspectors := r.startInspectors(p)
	err = r.runUntil(func() bool {
		return p.remainingPages == 0 || onlySource != nil && r.shouldReplace(onlySource, deadline)
	})
	p.hasEnded = true
	stopInspectors()
	if err == nil {
		err = r.runUntil(func() bool { return p.storingCount == 0 })
	}
	r.pass = nil
	r.progress.Passes = append(slices.Clip(r.progress.Passes), PassSummary{time.Since(startTime), r.progress.ReceivedPages - previousPageCount})
	r.reportProgress()
	return p.remainingPages == 0, err
}

// startInspectors sends a task for each group of the import's pass to p.inspected.
func (r *receiver) startInspectors(p *pass) (stop func()) {
	ctx, cancel := context.WithCancel(r.ctx)
	var inspectors sync.WaitGroup
	allGroups, groups := r.importer.Groups(), make(chan pagestore.Group, inspectorCount)
	var interval time.Duration
	if r.progress.Pass == 1 {
		interval = r.options.Pacer.getSpreadInterval(p.remainingPages)
	}
	if interval > 0 {
		r.importer.LimitDeviceQueue(queueLimitDuration)
	}
	inspectors.Go(func() {
		defer close(groups)
		for group := range allGroups {
			if r.limiter.waitForGroup(ctx, interval) != nil || sendValue(ctx, groups, group) != nil {
				return
			}
		}
	})
	for range inspectorCount {
		inspectors.Go(func() {
			for group := range groups {
				next := &task{IncomingGroup: r.importer.InspectGroup(group), pass: p}
				if sendValue(ctx, p.inspected, next) != nil || r.limiter.waitForWork(ctx, next.VerifiedCount*verifiedPageWorkBytes) != nil {
					return
				}
			}
		})
	}
	return func() {
		cancel()
		inspectors.Wait()
	}
}

// assignTasks fills the windows of the sources from the queue. If that is empty, it repeats overdue requests.
func (r *receiver) assignTasks() {
	p := r.pass
	for len(p.queue) > 0 && !p.hasEnded {
		chosen := r.findLeastBusySource(p.queue[0])
		if chosen == nil {
			break
		}
		chosen.requestGroup(p.queue[0])
		p.queue = p.queue[1:]
	}
	if len(p.queue) > 0 || p.onlySource != nil {
		return
	}
	for _, idle := range r.sources {
		for idle.offer != nil && len(idle.inFlight) < maxRepeatedCount {
			overdue := r.findOverdueTask(idle)
			if overdue == nil {
				break
			}
			idle.requestGroup(overdue)
		}
	}
}

// hasUntriedSource reports whether a source other than excluded may have the pages of t that others cannot read.
func (r *receiver) hasUntriedSource(t *task, excluded *source) bool {
	return t.pass.onlySource == nil && slices.ContainsFunc(r.sources, func(s *source) bool { return s != excluded && !slices.Contains(t.incompleteSources, s) })
}

// findLeastBusySource returns nil if no source may take t now.
func (r *receiver) findLeastBusySource(t *task) (chosen *source) {
	needsUntriedSource := len(t.incompleteSources) > 0 && r.hasUntriedSource(t, nil)
	usesReserve := needsUntriedSource || !r.limiter.isReceiverBusy() || !slices.ContainsFunc(r.sources, func(s *source) bool { return !s.IsReserve })
	for _, candidate := range r.sources {
		if needsUntriedSource && slices.Contains(t.incompleteSources, candidate) {
			continue
		}
		isEligible := candidate == r.pass.onlySource || r.pass.onlySource == nil && candidate.offer != nil && (usesReserve || !candidate.IsReserve)
		if isEligible && len(candidate.inFlight) < candidate.window &&
			(chosen == nil || len(candidate.inFlight)*chosen.window < len(chosen.inFlight)*candidate.window) {
			chosen = candidate
		}
	}
	return chosen
}

// findOverdueTask returns a task that idle would probably have answered by now, or nil. It prefers the one that its
// holder will answer last.
func (r *receiver) findOverdueTask(idle *source) *task {
	dueTime := time.Now().Add(-2*idle.latency - minOverdueAge)
	for _, holder := range r.sources {
		for _, unanswered := range slices.Backward(holder.inFlight) {
			if t := unanswered.task; t != nil && t.isNeeded() && t.requestTime.Before(dueTime) &&
				!slices.Contains(t.holders, idle) && !slices.Contains(t.incompleteSources, idle) {
				return t
			}
		}
	}
	return nil
}

// handlePages takes the answer to the oldest request of s, for which its reader has taken a store slot.
func (r *receiver) handlePages(s *source, reply *message) {
	releaseReply := func() {
		reply.release()
		<-r.storeSlots
	}
	if s.hasFailed {
		releaseReply()
		return
	}
	t, history := s.inFlight[0].task, s.inFlight[0].history
	s.completeRequest()
	s.receivedBytes += int64(len(reply.content))
	r.progress.ReceivedBytes += int64(len(reply.content))
	if !t.isNeeded() {
		t.removeHolder(s)
		releaseReply()
		return
	}
	t.isClaimed = true
	t.pass.storingCount++
	isLastSource := !r.hasUntriedSource(t, s)
	r.workers.Go(func() {
		recordCount, sourceErr := history.verifyAnswer(t.IncomingGroup, reply, isLastSource)
		var storeErr error
		if sourceErr == nil {
			storeErr = r.importer.StoreGroup(t.IncomingGroup)
		}
		releaseReply()
		r.sendEvent(func() error {
			t.pass.storingCount--
			switch t.isClaimed = sourceErr == nil; {
			case errors.Is(sourceErr, errUnverifiedDamage):
				t.history = groupHistory{needsVerification: true}
			case errors.Is(sourceErr, errUnreadablePage):
				if t.history, t.incompleteSources = history, append(t.incompleteSources, s); isLastSource {
					r.removeSource(s, sourceErr)
				}
			case sourceErr != nil:
				r.removeSource(s, sourceErr)
			case storeErr == nil:
				t.pass.remainingPages -= int64(t.PageCount)
				s.storedGroupCount++
				r.countGroup(t.IncomingGroup, recordCount)
			}
			t.removeHolder(s)
			return storeErr
		})
	})
}
