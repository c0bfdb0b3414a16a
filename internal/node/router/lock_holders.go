package router

import (
	"context"
	"sync"

	"quorate/internal/consensus/raft"
)

// heldLocks stands for the row locks that a transaction of this node's client has on the leader of term.
type heldLocks struct {
	term raft.Term
	// startRelocking makes the transaction resume, also if it has not noticed the end of term.
	startRelocking context.CancelFunc
	// released is closed once the transaction has ended or has locked its rows again.
	released chan struct{}
}

// heldLockSet is a set of *heldLocks. It is safe for concurrent use.
type heldLockSet struct{ elements sync.Map }

func (s *heldLockSet) addLocks(term raft.Term, startRelocking context.CancelFunc) *heldLocks {
	held := &heldLocks{term: term, startRelocking: startRelocking, released: make(chan struct{})}
	s.elements.Store(held, nil)
	return held
}

// removeLocks does nothing if held is nil or has been removed.
func (s *heldLockSet) removeLocks(held *heldLocks) {
	if _, found := s.elements.LoadAndDelete(held); found {
		close(held.released)
	}
}

// RelockRows returns once no transaction of this node's clients has row locks from before term.
func (r *Router) RelockRows(ctx context.Context, term raft.Term) error {
	var outdated []*heldLocks
	for element := range r.heldLocks.elements.Range {
		if held := element.(*heldLocks); held.term < term {
			held.startRelocking()
			outdated = append(outdated, held)
		}
	}
	for _, held := range outdated {
		select {
		case <-held.released:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}
