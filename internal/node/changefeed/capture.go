package changefeed

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"quorate/internal/node/statemachine"
	"quorate/internal/query/change"
	"quorate/internal/sql/database"
	"quorate/internal/sql/feed"
	"quorate/internal/storage/feedlog"
)

const (
	// maxQueuedStepCount bounds the versions that stay pinned while a large batch is decoded. At the rated load it lasts two seconds.
	maxQueuedStepCount = 4096
	// minMemberCountWithoutLeader is the size from which the followers' copies suffice, so that the leader decodes only for its own clients.
	minMemberCountWithoutLeader = 5
)

// capture implements statemachine.Observer. It decodes on its own goroutine.
type capture struct {
	service *Service
	hasWork chan struct{}

	mutex sync.Mutex // Guards the next five fields.
	// queue keeps its first step until that is decoded.
	queue        []statemachine.Publication
	appliedIndex uint64
	syncRequests []syncRequest
	isObserving  bool
	isStopped    bool

	// The other fields belong to run. writer is nil between two ranges.
	decoder  *feed.Decoder
	writer   *feedlog.Writer
	slots    slotCache
	warnings rate.Sometimes
}

// syncRequest is due once the steps up to index are decoded.
type syncRequest struct {
	index uint64
	done  chan struct{}
}

func (c *capture) isLeaderWithPeers(memberCount int) bool {
	state := c.service.config.Replicator.State()
	return state.IsLeader && len(state.CommittedView.Members) >= memberCount
}

// NeedsChangesets implements statemachine.Observer.
func (c *capture) NeedsChangesets(records database.Records) bool {
	return len(records.SelectPrefix(database.SlotPrefix)) > 0 && (c.service.streamCount.Load() > 0 || !c.isLeaderWithPeers(minMemberCountWithoutLeader))
}

// IsBehind implements statemachine.Observer. A follower that waits delays no commit. A leader skips steps instead, unless it is alone.
func (c *capture) IsBehind() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.queue) >= maxQueuedStepCount && !c.isLeaderWithPeers(2)
}

// Observe implements statemachine.Observer.
func (c *capture) Observe(step statemachine.Publication) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.appliedIndex, c.isObserving = step.Index, step.IsObserved
	if !step.IsObserved || step.Index == step.PreviousIndex || c.isStopped || len(c.queue) >= maxQueuedStepCount && c.isLeaderWithPeers(2) {
		releaseVersions(step)
		return
	}
	c.queue = append(c.queue, step)
	c.wake()
}

func releaseVersions(step statemachine.Publication) {
	if step.After != nil {
		step.Before.Release()
		step.After.Release()
	}
}

func (c *capture) wake() {
	select {
	case c.hasWork <- struct{}{}:
	default:
	}
}

// getPendingIndex returns the index after which this node may still decode changes. Before it, the log has all that it will get without peers.
func (c *capture) getPendingIndex() uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.queue) > 0 {
		return c.queue[0].PreviousIndex
	}
	return c.appliedIndex
}

// Sync implements statemachine.Observer.
func (c *capture) Sync(ctx context.Context) {
	c.mutex.Lock()
	request, isStopped := syncRequest{index: c.appliedIndex, done: make(chan struct{})}, c.isStopped
	c.syncRequests = append(c.syncRequests, request)
	c.mutex.Unlock()
	if c.wake(); !isStopped {
		select {
		case <-request.done:
		case <-ctx.Done():
		}
	}
}

func (c *capture) run(ctx context.Context) {
	c.warnings.Interval = time.Minute
	defer c.stop()
	for idleTicks := time.Tick(maintenanceInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-c.hasWork:
		case <-idleTicks:
		}
		for ctx.Err() == nil && c.decodeNextStep(ctx) {
		}
	}
}

func (c *capture) stop() {
	c.closeWriter()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, step := range c.queue {
		releaseVersions(step)
	}
	c.queue, c.isStopped = nil, true
}

// decodeNextStep also answers a request to sync. It reports whether it has done either.
func (c *capture) decodeNextStep(ctx context.Context) bool {
	c.mutex.Lock()
	queue, isObserving := c.queue, c.isObserving
	var request syncRequest
	if len(c.syncRequests) > 0 && (len(queue) == 0 || queue[0].Index > c.syncRequests[0].index) {
		request, c.syncRequests = c.syncRequests[0], c.syncRequests[1:]
	}
	c.mutex.Unlock()
	switch {
	case request.done != nil:
		if c.writer != nil {
			c.handleFailure(c.writer.Sync())
		}
		close(request.done)
		return true
	case len(queue) == 0:
		if !isObserving && c.writer != nil {
			c.closeWriter()
			c.decoder.Reset()
		}
		return false
	}
	c.handleFailure(c.decodeStep(ctx, &queue[0]))
	releaseVersions(queue[0])
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.queue[0], c.queue = statemachine.Publication{}, c.queue[1:]
	return true
}

func (c *capture) decodeStep(ctx context.Context, step *statemachine.Publication) error {
	if c.writer != nil && (c.writer.LastIndex() != step.PreviousIndex || c.writer.Timeline() != step.Timeline) {
		c.closeWriter()
	}
	if c.writer == nil {
		c.writer = c.service.log.NewWriter(step.PreviousIndex, step.Timeline)
		c.writer.GetMaxBatchBytes = c.service.getRetentionLimit
	}
	if step.After == nil {
		return c.writer.WriteEvent(&change.Event{Kind: change.KindProgress, Index: step.Index})
	}
	return c.decoder.Decode(&feed.Step{
		Index: step.Index, UnixMilliseconds: step.UnixMilliseconds, Before: step.Before, After: step.After, Targets: step.Targets,
		Slots: c.slots.decodeSlots(step.Records),
	}, func(event *change.Event) error {
		if err := ctx.Err(); err != nil {
			return err
		}
		return c.writer.WriteEvent(event)
	})
}

// handleFailure leaves a gap, which a peer may be able to fill.
func (c *capture) handleFailure(err error) {
	if err == nil {
		return
	}
	if lastIndex := c.writer.LastIndex(); !errors.Is(err, context.Canceled) {
		c.warnings.Do(func() {
			c.service.config.Logger.Warn("this node's change feed has a gap", "after_index", lastIndex, "error", err)
		})
	}
	c.closeWriter()
}

func (c *capture) closeWriter() {
	if c.writer == nil {
		return
	}
	if err := c.writer.Close(); err != nil {
		c.warnings.Do(func() { c.service.config.Logger.Warn("storing the change feed failed", "error", err) })
	}
	c.writer = nil
}
