package replicator

import (
	"syscall"
	"testing"
	"time"
)

func TestProposalWaitsUntilTheWindowHasRoom(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		term := c.leader.State().Term
		expectError(t, c.startProposal(term, make([]byte, maxUncommittedBytes))(), nil)
		waiting := c.startProposal(term, []byte("second"))
		expectError(t, waiting(), errPending)
		c.runFor(100 * time.Millisecond)
		expectError(t, waiting(), nil)
		if entries := c.applyCommitted(); len(entries) != 2 || string(entries[1].Data) != "second" {
			t.Fatalf("%d entries committed, expected both proposals in order", len(entries))
		}
	})
}

func TestProposalOfAnotherTermIsNotAppended(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		expectError(t, c.startProposal(c.leader.State().Term-1, []byte("outdated"))(), ErrNotServing)
		c.runFor(100 * time.Millisecond)
		if entries := c.applyCommitted(); len(entries) > 0 {
			t.Fatalf("committed entries = %v, expected none", entries)
		}
	})
}

func TestWaitingRequestsFailWhenLeadershipEnds(t *testing.T) {
	for name, interrupt := range map[string]func(*testCluster){
		"lost quorum": func(*testCluster) { time.Sleep(2 * time.Second) },
		"shutdown":    func(c *testCluster) { c.stop() },
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, c *testCluster) {
				term := c.leader.State().Term
				expectError(t, c.startProposal(term, make([]byte, maxUncommittedBytes))(), nil)
				waiting, read := c.startProposal(term, []byte{1}), c.startRead()
				interrupt(c)
				time.Sleep(2 * windowPollInterval)
				expectError(t, waiting(), ErrNotServing)
				expectError(t, read(), ErrNotServing)
			})
		})
	}
}

func TestDiskFailureStopsTheLeader(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		term := c.leader.State().Term
		c.diskError = syscall.ENOSPC
		expectError(t, c.startProposal(term, []byte{1})(), nil)
		expectError(t, c.startProposal(term, []byte{2})(), ErrNotServing)
		expectError(t, c.startRead()(), ErrNotServing)
	})
}
