// Package replicator runs a deterministic replica against a real clock, disk and network.
//
// The task or goroutine that has an input (a message, a proposal, a finished fsync)
// locks the replica, steps it and sends its output, so a request crosses no goroutine boundary
// that it does not need. Nothing waits for the disk or the network while it holds the lock.
package replicator

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"quorate/internal/consensus/placement"
	"quorate/internal/consensus/raft"
	"quorate/internal/consensus/replica"
	"quorate/internal/platform/latency"
	"quorate/internal/platform/scheduler"
	"quorate/internal/platform/timeutil"
	"quorate/internal/platform/vmgeneration"
)

const tickInterval = 5 * time.Millisecond

// Network sends messages without blocking. Send queues a message and Flush writes the queues.
type Network interface {
	Send(address string, message raft.Message)
	Flush()
}

// Disk makes writes durable, including the continuity token, before Persist returns.
type Disk interface {
	Persist(writes []raft.Write) error
}

// State is the part of the replica's state that decides where a request goes. It is immutable.
type State struct {
	// State has zeros in the indexes, which change with every request.
	raft.State
	// CanExecute is true on a serving leader that has applied every entry of earlier terms.
	CanExecute bool
	// Changed is closed when another State replaces this one.
	Changed chan struct{}
}

type writeBatch struct {
	writes   []raft.Write
	sequence uint64
}

// Replicator is safe for concurrent use.
type Replicator struct {
	network Network
	disk    Disk
	// generation is that of the virtual machine in which replica's state is valid.
	generation vmgeneration.Generation

	state        atomic.Pointer[State]
	assessment   atomic.Pointer[placement.Assessment]
	writeBatches chan writeBatch // Holds at most the one batch that isPersisting accounts for.
	committed    scheduler.Signal

	mutex        scheduler.Mutex
	replica      *replica.Replica
	isPersisting bool
	isStopped    bool
	signalIndex  raft.Index // The commit index at the last signal on committed.
	reads        readQueue
	proposals    proposalWindow
}

// New returns a Replicator that owns core. It makes no progress until Run is called.
func New(core *replica.Replica, network Network, disk Disk) *Replicator {
	r := &Replicator{
		network: network, disk: disk, replica: core, generation: vmgeneration.GetInitial(),
		writeBatches: make(chan writeBatch, 1), mutex: scheduler.NewMutex(),
	}
	r.reads.next.Store(new(readBatch))
	r.reads.spacingTimer = time.AfterFunc(math.MaxInt64, func() { r.update(func(*replica.Replica) { r.reads.isTimerSet = false }) })
	r.reads.spacingTimer.Stop()
	r.state.Store(&State{Changed: make(chan struct{})})
	r.publishStateLocked(core.State())
	r.assessment.Store(core.Placement.GetAssessment())
	return r
}

// State returns the current routing state with one atomic load.
func (r *Replicator) State() *State { return r.state.Load() }

// Committed returns a signal that is notified when TakeCommitted may have entries.
func (r *Replicator) Committed() *scheduler.Signal { return &r.committed }

// Run drives the clock and the disk until ctx ends or the replica or the disk fails. It then
// fails every waiting request.
func (r *Replicator) Run(ctx context.Context) error {
	defer r.update(func(*replica.Replica) { r.isStopped = true })
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return r.runClock(ctx) })
	group.Go(func() error { return r.runDisk(ctx) })
	return group.Wait()
}

func (r *Replicator) runClock(ctx context.Context) (err error) {
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for err == nil {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		}
		if r.generation.HasChanged() {
			return vmgeneration.ErrChanged
		}
		r.update(func(core *replica.Replica) {
			now := time.Now()
			core.Tick(now)
			r.assessment.Store(core.Placement.GetAssessment())
			state := core.State()
			r.proposals.throttle.tick(state.ShouldThrottle)
			r.signalCommitLocked(state.Commit)
			err = core.Err()
		})
	}
	return err
}

func (r *Replicator) runDisk(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case batch := <-r.writeBatches:
			startTime := timeutil.ReadMonotonicClock()
			if err := r.disk.Persist(batch.writes); err != nil {
				return err
			}
			latency.LogSync.RecordSince(startTime)
			r.update(func(core *replica.Replica) {
				r.isPersisting = false
				core.ReportDurable(batch.sequence)
			})
		}
	}
}

// update calls change with exclusive access to the replica and then carries out its output.
func (r *Replicator) update(change func(core *replica.Replica)) {
	if r.updateWithoutFlush(change) {
		r.network.Flush()
	}
}

func (r *Replicator) updateWithoutFlush(change func(core *replica.Replica)) (hasSent bool) {
	r.mutex.Lock()
	// The input of change precedes this check, so no message answers one that arrived after a restore.
	r.isStopped = r.isStopped || r.generation.HasChanged()
	change(r.replica)
	var storage [4]*readBatch
	finishedReads, hasSent := r.advanceLocked(storage[:0])
	r.mutex.Unlock()
	for _, batch := range finishedReads {
		batch.done.Set()
	}
	return hasSent
}

// advanceLocked appends to finishedReads the batches that the caller must wake, outside the lock.
func (r *Replicator) advanceLocked(finishedReads []*readBatch) (_ []*readBatch, hasSent bool) {
	state := r.replica.State()
	if r.isStopped {
		state.Leader, state.IsLeader, state.IsServing, state.IsReady = nil, false, false, false
	}
	r.publishStateLocked(state)
	if r.isStopped {
		return r.reads.refuseAll(finishedReads), false
	}
	finishedReads = r.reads.collectResults(r.replica, finishedReads)
	finishedReads = r.reads.startBatch(r.replica, finishedReads)
	// A follower for which no read waits applies on ticks, in larger and cheaper batches.
	if state.IsLeader || len(r.reads.pending) > 0 {
		r.signalCommitLocked(state.Commit)
	}
	if !r.isPersisting {
		if writes, sequence := r.replica.TakeWrites(nil); len(writes) > 0 {
			r.isPersisting = true
			r.writeBatches <- writeBatch{writes, sequence}
		}
	}
	envelopes := r.replica.TakeMessages()
	for index := range envelopes {
		r.network.Send(envelopes[index].Address, envelopes[index].Message)
	}
	// A sole voter is its own quorum, so TakeMessages has confirmed the round that it started.
	return r.reads.collectResults(r.replica, finishedReads), len(envelopes) > 0
}

func (r *Replicator) signalCommitLocked(commit raft.Index) {
	if commit == r.signalIndex {
		return
	}
	r.signalIndex = commit
	r.committed.Notify()
}

func (r *Replicator) publishStateLocked(state raft.State) {
	canExecute := state.HasAppliedEarlierTerms()
	state.BaseIndex, state.Applied, state.Commit, state.DurableIndex, state.LastIndex = 0, 0, 0, 0, 0
	if previous := r.state.Load(); previous.State != state || previous.CanExecute != canExecute {
		r.state.Store(&State{State: state, CanExecute: canExecute, Changed: make(chan struct{})})
		close(previous.Changed)
	}
}
