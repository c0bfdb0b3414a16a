package replicator

import (
	"context"
	"errors"
	"syscall"
	"testing"
	"time"

	"quorate/internal/consensus/raft"
	"quorate/internal/sql/query"
)

func expectClass(t *testing.T, err error, expected query.Class) {
	t.Helper()
	if actual, found := errors.AsType[*query.Error](err); !found || actual.Class != expected {
		t.Fatalf("error = %v, expected one of class %d", err, expected)
	}
}

func TestEachProposalReceivesItsOwnResults(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		var proposals []func() error
		for command := range byte(20) {
			proposals = append(proposals, c.startProposal(t.Context(), command))
		}
		c.applyCommitted()
		expectError(t, proposals[0](), errPending)
		c.runFor(100 * time.Millisecond)
		c.applyCommitted()
		for _, getResult := range proposals {
			expectError(t, getResult(), nil)
		}
	})
}

func TestOnlyProposalsOutsideTheLogAreReportedAsNotExecuted(t *testing.T) {
	for name, interrupt := range map[string]func(*testCluster){
		"lost quorum": func(*testCluster) { time.Sleep(2*time.Second + abandonTimeout) },
		"shutdown":    func(c *testCluster) { c.stop() },
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, c *testCluster) {
				appended := c.startProposal(t.Context(), 0)
				var waiting func() error
				for range maxUncommittedBatches {
					waiting = c.startProposal(t.Context(), 1)
				}
				read := c.startRead()
				interrupt(c)
				expectClass(t, appended(), query.ClassOutcomeUnknown)
				expectError(t, waiting(), ErrNotServing)
				expectError(t, read(), ErrNotServing)
				expectError(t, c.startProposal(t.Context(), 2)(), ErrNotServing)
			})
		})
	}
}

func TestCanceledProposalHasAnUnknownOutcome(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		ctx, cancel := context.WithCancel(t.Context())
		proposal := c.startProposal(ctx, 1)
		cancel()
		expectClass(t, proposal(), query.ClassOutcomeUnknown)
	})
}

func TestDiskFailureStopsTheLeader(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		c.diskError = syscall.ENOSPC
		expectClass(t, c.startProposal(t.Context(), 1)(), query.ClassOutcomeUnknown)
		expectError(t, c.startRead()(), ErrNotServing)
	})
}

func TestCommittedEntryDecidesTheOutcomeOfAProposal(t *testing.T) {
	for name, test := range map[string]struct {
		entry     raft.Entry
		isMatched bool
		expected  error
	}{
		"its own entry":                    {raft.Entry{Index: 10, Term: 3}, true, nil},
		"an earlier index of its term":     {raft.Entry{Index: 9, Term: 3}, false, nil},
		"an earlier index and term":        {raft.Entry{Index: 9, Term: 2}, false, nil},
		"a later term at an earlier index": {raft.Entry{Index: 9, Term: 4}, false, ErrNotServing},
		"a later term at its index":        {raft.Entry{Index: 10, Term: 4}, false, ErrNotServing},
		"an earlier term at its index":     {raft.Entry{Index: 10, Term: 2}, false, ErrNotServing},
	} {
		t.Run(name, func(t *testing.T) {
			proposal := &Proposal{position: raft.Position{Index: 10, Term: 3}}
			proposal.done.Initialize()
			queue := proposalQueue{appended: []*Proposal{proposal}, backlogCount: 1}
			if isMatched := queue.matchEntries([]raft.Entry{test.entry})[0] == proposal; isMatched != test.isMatched {
				t.Errorf("isMatched = %t, expected %t", isMatched, test.isMatched)
			}
			expectError(t, proposal.err, test.expected)
			if isResolved := test.isMatched || test.expected != nil; isResolved != (queue.backlogCount == 0) {
				t.Errorf("backlogCount = %d with isResolved = %t", queue.backlogCount, isResolved)
			}
		})
	}
}

func TestFullBacklogRefusesProposalsUntilItDrains(t *testing.T) {
	for commandBytes, capacity := range map[int]int{1: maxBacklogCount, 1 << 20: maxBacklogBytes >> 20} {
		var queue proposalQueue
		command := make([]byte, commandBytes)
		enqueueCommand := func() error {
			proposal := &Proposal{command: command}
			proposal.done.Initialize()
			_, err := queue.enqueue(proposal)
			return err
		}
		for range capacity {
			expectError(t, enqueueCommand(), nil)
		}
		expectClass(t, enqueueCommand(), query.ClassOverloaded)
		queue.fail(queue.takeWaiting(1), ErrNotServing)
		expectError(t, enqueueCommand(), nil)
	}
}

func TestProposalIsAppendedOnlyWithinItsIndexRange(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		propose := func(minIndex, maxIndex raft.Index, expected error) (index raft.Index) {
			getResult := startCall(func() (err error) {
				index, _, err = c.leader.ProposeWithin(t.Context(), []byte{1}, minIndex, maxIndex)
				return err
			})
			c.runFor(100 * time.Millisecond)
			c.applyCommitted()
			expectError(t, getResult(), expected)
			return index
		}
		nextIndex := propose(0, 1000, nil) + 1
		propose(0, nextIndex-1, ErrIndexOutOfRange)
		propose(nextIndex+1, 1000, ErrIndexOutOfRange)
		if actual := propose(nextIndex, nextIndex, nil); actual != nextIndex {
			t.Fatalf("index = %d, expected %d", actual, nextIndex)
		}
	})
}
