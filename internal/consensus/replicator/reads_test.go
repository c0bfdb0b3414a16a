package replicator

import (
	"context"
	"testing"
	"time"

	"quorate/internal/consensus/replica"
)

func TestReadIsNotConfirmedByARoundThatStartedBeforeIt(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		first := c.startRead()
		c.deliverOnce()
		expectError(t, first(), errPending)
		second, third := c.startRead(), c.startRead()
		c.deliverOnce()
		expectError(t, first(), nil)
		expectError(t, second(), errPending)

		c.deliverOnce()
		c.deliverOnce()
		expectError(t, second(), nil)
		expectError(t, third(), nil)
	})
}

func TestReadFailsWithoutAQuorum(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		inFlight, queued := c.startRead(), c.startRead()
		time.Sleep(2 * time.Second)
		expectError(t, inFlight(), ErrNotServing)
		expectError(t, queued(), ErrNotServing)
	})
}

func TestFollowerConfirmsReadsUnlessItLags(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		for _, member := range c.members {
			if member == c.leader {
				continue
			}
			confirmRead := func() error { return member.ConfirmRead(context.Background()) }
			expectError(t, startCall(confirmRead)(), ErrNotServing)

			member.update(func(core *replica.Replica) {
				core.TakeCommitted(1 << 30)
				core.ReportApplied(core.State().Commit)
			})
			c.runFor(3 * tickInterval)
			read := startCall(confirmRead)
			expectError(t, read(), errPending)
			c.runFor(tickInterval)
			expectError(t, read(), nil)
		}
	})
}

func TestStandaloneNodeConfirmsAReadWithoutATick(t *testing.T) {
	runWithNodes(t, []string{"n1"}, nil, func(t *testing.T, c *testCluster) {
		expectError(t, c.startRead()(), nil)
	})
}
