package changefeed

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/replica"
	"quorate/internal/node/statemachine"
	"quorate/internal/sql/database"
)

const (
	// maxQueuedStepCount bounds the versions that stay pinned while a large batch is decoded. At the rated load it lasts two seconds.
	maxQueuedStepCount = 4096
	// minVoterCountWithoutLeader is the size from which the followers' copies suffice, so that the leader decodes only for its own clients.
	minVoterCountWithoutLeader = 5
)

// capture implements statemachine.Observer. It decodes on its own goroutine.
type capture struct {
	service *Service
	hasWork chan struct{}

	// catchUpIndex is that of the last step with IsCatchUp.
	catchUpIndex atomic.Uint64
	// delegatedTerm is a term in which this node leads and leaves the decoding to its followers, or 0.
	delegatedTerm atomic.Uint64

	mutex sync.Mutex // Guards the next five fields.
	// queue keeps its first step until that is decoded.
	queue        []statemachine.Publication
	appliedIndex uint64
	syncRequests []syncRequest
	isObserving  bool
	isStopped    bool

	// recorder belongs to run.
	recorder *recorder
}

// syncRequest is due once the steps up to index are decoded.
type syncRequest struct {
	index uint64
	done  chan struct{}
}

func (c *capture) isLeaderWithPeers() bool {
	state := c.service.config.Replicator.State()
	return state.IsLeader && len(state.CommittedView.Members) > 1
}

// getDelegatedTerm returns the term of a leader that may stop decoding, or 0. It must have applied the entries of earlier terms, which
// their leader may not have decoded, and the followers that keep up with it must be a majority by themselves.
func getDelegatedTerm(status *replica.Status) uint64 {
	followerCount, members := 0, status.LatestView.Members
	for _, member := range status.Members {
		if member.IsReachable && member.IsCaughtUp && member.Role == membership.RoleVoter && status.IsLeader && member.Incarnation != status.Leader.Incarnation() {
			followerCount++
		}
	}
	if !status.HasAppliedEarlierTerms() || status.LatestView.IsJoint() || members.CountSlots() < minVoterCountWithoutLeader || followerCount < members.QuorumSize() {
		return 0
	}
	return uint64(status.Term)
}

// NeedsChangesets implements statemachine.Observer. A voter decodes even during a replay, because it can be the only survivor of
// the majority that has committed an entry.
func (c *capture) NeedsChangesets(records database.Records, isReplaying bool) bool {
	if !hasSlots(records) {
		return false
	}
	state := c.service.config.Replicator.State()
	if isReplaying {
		return state.LatestView.Members.HasVoter(c.service.config.Self)
	}
	return !state.IsLeader || c.delegatedTerm.Load() != uint64(state.Term) || c.service.streamCount.Load() > 0
}

// IsBehind implements statemachine.Observer. A follower that waits delays no commit. A leader skips steps instead, unless it is alone.
func (c *capture) IsBehind() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.queue) >= maxQueuedStepCount && !c.isLeaderWithPeers()
}

// Observe implements statemachine.Observer.
func (c *capture) Observe(step statemachine.Publication) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.appliedIndex, c.isObserving = step.Index, step.IsObserved; step.IsCatchUp {
		c.catchUpIndex.Store(step.Index)
	}
	if !step.IsObserved || step.Index == step.PreviousIndex || c.isStopped || len(c.queue) >= maxQueuedStepCount && c.isLeaderWithPeers() {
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
	c.recorder.closeWriter()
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
		c.recorder.Sync(ctx)
		close(request.done)
		return true
	case len(queue) == 0:
		if !isObserving && c.recorder.writer != nil {
			c.recorder.closeWriter()
			c.recorder.decoder.Reset()
		}
		return false
	}
	c.recorder.recordStep(ctx, &queue[0])
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.queue[0], c.queue = statemachine.Publication{}, c.queue[1:]
	return true
}
