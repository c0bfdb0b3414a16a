package replicator

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"quorate/internal/consensus/raft"
	"quorate/internal/consensus/replica"
	"quorate/internal/platform/eventloop"
	"quorate/internal/sql/query"
)

const (
	// The backlog is every proposal that the state machine has not yet taken.
	maxBacklogCount = 16384
	maxBacklogBytes = 256 << 20
	// maxUncommittedBatches is the depth of the replication pipeline. Proposals that arrive while
	// it is full share one message and one fsync.
	maxUncommittedBatches = 2
	// maxUnsyncedCount bounds the memory of a leader whose own disk stalls while followers commit.
	maxUnsyncedCount = 65536
	// abandonTimeout is how long a former leader waits to learn the fate of its entries.
	abandonTimeout = 2 * time.Second
)

// ErrIndexOutOfRange is the error of ProposeWithin for a command that was not appended.
var ErrIndexOutOfRange = errors.New("the next log index is outside the permitted range")

// Proposal is a command whose proposer waits for the result.
type Proposal struct {
	command  []byte
	position raft.Position
	done     eventloop.Event
	records  []byte
	err      error
	// minIndex and maxIndex bound position.Index.
	minIndex, maxIndex raft.Index
}

// Finish hands the result to the proposer. It must be called exactly once.
func (p *Proposal) Finish(records []byte, err error) {
	p.records, p.err = records, err
	p.done.Set()
}

// proposalQueue is guarded by the replicator's mutex, except for the fields below its own mutex.
type proposalQueue struct {
	appended   []*Proposal  // In the order of their positions.
	batchEnds  []raft.Index // The last index of each uncommitted batch of this term.
	commands   [][]byte     // Scratch space.
	orphanedAt time.Time    // When appended first began with an entry of a term that the node does not lead.
	throttle   throttle

	mutex        sync.Mutex
	waiting      []*Proposal
	backlogCount int
	backlogBytes int
}

// Propose replicates command and waits until the state machine has applied it. It returns the log
// index and the encoded results.
func (r *Replicator) Propose(ctx context.Context, command []byte) (raft.Index, []byte, error) {
	return r.ProposeWithin(ctx, command, 0, math.MaxUint64)
}

// ProposeWithin is Propose for a command that may only be appended from minIndex to maxIndex.
func (r *Replicator) ProposeWithin(ctx context.Context, command []byte, minIndex, maxIndex raft.Index) (raft.Index, []byte, error) {
	proposal := &Proposal{command: command, minIndex: minIndex, maxIndex: maxIndex}
	proposal.done.Initialize()
	isFirst, err := r.proposals.enqueue(proposal)
	if err != nil {
		return 0, nil, err
	}
	if isFirst {
		r.Update(func(*replica.Replica) {})
	}
	if err := proposal.done.Wait(ctx); err != nil {
		return 0, nil, query.NewError(query.ClassOutcomeUnknown, "outcome unknown: the write was proposed, then %v", err)
	}
	return proposal.position.Index, proposal.records, proposal.err
}

// TakeCommitted returns the next committed entries, about maxBytes of them, and for each entry the
// local proposal that waits for it, or nil.
func (r *Replicator) TakeCommitted(maxBytes int) (entries []raft.Entry, proposals []*Proposal) {
	r.Update(func(core *replica.Replica) {
		entries = core.TakeCommitted(maxBytes)
		proposals = r.proposals.matchEntries(entries)
	})
	return entries, proposals
}

// InstallSnapshot tells the replica that the database now holds the state as of base.
func (r *Replicator) InstallSnapshot(base raft.Base) (err error) {
	r.Update(func(core *replica.Replica) {
		r.proposals.abandon("a snapshot replaced the entry")
		err = core.InstallSnapshot(base)
		core.SetDatabaseUsable(err == nil)
	})
	return err
}

func (q *proposalQueue) enqueue(proposal *Proposal) (isFirst bool, err error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.backlogCount >= maxBacklogCount || q.backlogBytes+len(proposal.command) > maxBacklogBytes {
		return false, query.NewError(query.ClassOverloaded,
			"not executed: %d writes of %d bytes are already queued; retry after a delay", q.backlogCount, q.backlogBytes)
	}
	q.backlogCount++
	q.backlogBytes += len(proposal.command)
	q.waiting = append(q.waiting, proposal)
	return len(q.waiting) == 1, nil
}

func (q *proposalQueue) takeWaiting(maxCount int) []*Proposal {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	count := min(maxCount, len(q.waiting))
	batch := q.waiting[:count:count]
	q.waiting = q.waiting[count:]
	return batch
}

// release removes proposals from the backlog and clears the slice, whose array may outlive them.
func (q *proposalQueue) release(proposals []*Proposal) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.backlogCount -= len(proposals)
	for _, proposal := range proposals {
		q.backlogBytes -= len(proposal.command)
	}
	clear(proposals)
}

func (q *proposalQueue) fail(proposals []*Proposal, err error) {
	for _, proposal := range proposals {
		proposal.Finish(nil, err)
	}
	q.release(proposals)
}

// advance appends the waiting proposals to the log if the pipeline has room.
func (q *proposalQueue) advance(core *replica.Replica, state *raft.State) {
	if !state.IsServing {
		q.batchEnds = q.batchEnds[:0]
		q.fail(q.takeWaiting(math.MaxInt), ErrNotServing)
		return
	}
	q.batchEnds = slices.DeleteFunc(q.batchEnds, func(end raft.Index) bool { return end <= state.Commit })
	if len(q.batchEnds) >= maxUncommittedBatches || state.LastIndex > state.DurableIndex+maxUnsyncedCount {
		return
	}
	batch := q.refuseOutOfRange(q.takeWaiting(q.throttle.getAllowance()), state.LastIndex+1)
	if len(batch) == 0 {
		return
	}
	for _, proposal := range batch {
		q.commands = append(q.commands, proposal.command)
	}
	position, err := core.Propose(q.commands)
	q.commands = slices.Delete(q.commands, 0, len(q.commands))
	if err != nil {
		q.fail(batch, ErrNotServing)
		return
	}
	for _, proposal := range batch {
		proposal.position = position
		position.Index++
	}
	q.throttle.admittedCount += len(batch)
	q.appended = append(q.appended, batch...)
	q.batchEnds = append(q.batchEnds, position.Index-1)
	clear(batch)
}

// refuseOutOfRange returns the proposals of batch that may be appended in order from nextIndex on,
// and fails the others.
func (q *proposalQueue) refuseOutOfRange(batch []*Proposal, nextIndex raft.Index) []*Proposal {
	return slices.DeleteFunc(batch, func(proposal *Proposal) bool {
		if nextIndex < proposal.minIndex || nextIndex > proposal.maxIndex {
			q.fail([]*Proposal{proposal}, ErrIndexOutOfRange)
			return true
		}
		nextIndex++
		return false
	})
}

// matchEntries pairs committed entries with their proposals. A proposal can never commit once
// another entry has committed at its index, or an entry of a later term has committed before it.
func (q *proposalQueue) matchEntries(entries []raft.Entry) []*Proposal {
	proposals := make([]*Proposal, len(entries))
	resolvedCount := 0
	for offset, entry := range entries {
		for ; resolvedCount < len(q.appended); resolvedCount++ {
			proposal := q.appended[resolvedCount]
			if proposal.position == (raft.Position{Index: entry.Index, Term: entry.Term}) {
				proposals[offset] = proposal
			} else if proposal.position.Term < entry.Term || proposal.position.Index <= entry.Index {
				proposal.Finish(nil, ErrNotServing)
			} else {
				break
			}
		}
	}
	q.release(q.appended[:resolvedCount])
	q.appended = q.appended[resolvedCount:]
	return proposals
}

func (q *proposalQueue) abandon(reason string) {
	q.fail(q.appended, query.NewError(query.ClassOutcomeUnknown, "outcome unknown: the write was proposed, then %s", reason))
	q.appended = nil
}

func (q *proposalQueue) tick(now time.Time, state *raft.State) {
	q.throttle.tick(state.ShouldThrottle)
	switch {
	case len(q.appended) == 0 || state.IsLeader && state.Term == q.appended[0].position.Term:
		q.orphanedAt = time.Time{}
	case q.orphanedAt.IsZero():
		q.orphanedAt = now
	case now.Sub(q.orphanedAt) > abandonTimeout:
		q.abandon("the node lost its leadership")
	}
}
