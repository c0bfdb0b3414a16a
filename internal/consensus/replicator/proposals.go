package replicator

import (
	"context"
	"slices"
	"time"

	"quorate/internal/consensus/raft"
	"quorate/internal/consensus/replica"
	"quorate/internal/platform/timeutil"
)

const (
	// maxUncommittedBytes bounds what a large change puts between a later entry and its commit.
	maxUncommittedBytes = 4 << 20
	// maxUnsyncedBytes bounds the memory of a leader whose own disk stalls while followers commit.
	maxUnsyncedBytes   = 32 << 20
	windowPollInterval = 500 * time.Microsecond
)

// byteWindow sums the sizes of the proposed entries after an index.
type byteWindow struct {
	entries    []proposedEntry
	totalBytes int
}

type proposedEntry struct {
	index     raft.Index
	sizeBytes int
}

func (w *byteWindow) addEntry(entry proposedEntry) {
	w.entries = append(w.entries, entry)
	w.totalBytes += entry.sizeBytes
}

// countBytesAfter forgets the entries up to index.
func (w *byteWindow) countBytesAfter(index raft.Index) int {
	count := 0
	for ; count < len(w.entries) && w.entries[count].index <= index; count++ {
		w.totalBytes -= w.entries[count].sizeBytes
	}
	w.entries = slices.Delete(w.entries, 0, count)
	return w.totalBytes
}

// proposalWindow is the flow control of the proposals of term.
type proposalWindow struct {
	term                  raft.Term
	uncommitted, unsynced byteWindow
	throttle              throttle
}

// Propose appends command to the log in term, and waits while the log has no room for it. It returns
// ErrNotServing, and has appended nothing, if the node no longer leads term or ctx ends.
func (r *Replicator) Propose(ctx context.Context, term raft.Term, command []byte) error {
	for {
		var isLeader, isAppended bool
		r.update(func(core *replica.Replica) {
			state := core.State()
			isLeader = state.IsLeader && state.Term == term && !r.isStopped
			isAppended = isLeader && r.proposals.tryAppend(core, &state, command)
		})
		if isAppended {
			return nil
		}
		if !isLeader || !timeutil.Sleep(ctx, windowPollInterval) {
			return ErrNotServing
		}
	}
}

func (w *proposalWindow) tryAppend(core *replica.Replica, state *raft.State, command []byte) bool {
	if w.term != state.Term {
		*w = proposalWindow{term: state.Term, throttle: w.throttle}
	}
	if w.uncommitted.countBytesAfter(state.Commit) >= maxUncommittedBytes ||
		w.unsynced.countBytesAfter(state.DurableIndex) >= maxUnsyncedBytes || w.throttle.getAllowance() <= 0 {
		return false
	}
	position, err := core.Propose([][]byte{command})
	if err != nil { // A leadership transfer is in progress. If it fails, the term continues.
		return false
	}
	w.uncommitted.addEntry(proposedEntry{position.Index, len(command)})
	w.unsynced.addEntry(proposedEntry{position.Index, len(command)})
	w.throttle.admittedBytes += len(command)
	return true
}
