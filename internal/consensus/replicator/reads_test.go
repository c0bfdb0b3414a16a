package replicator

import (
	"context"
	"testing"
	"time"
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

func TestReadOfAnotherTermOrOnAFollowerFails(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		for _, member := range c.members {
			term := member.State().Term
			if member == c.leader {
				term++
			}
			read := startCall(func() error { return member.ConfirmLeadership(context.Background(), term) })
			c.runFor(tickInterval)
			expectError(t, read(), ErrNotServing)
		}
	})
}

func TestStandaloneNodeConfirmsAReadWithoutATick(t *testing.T) {
	runWithNodes(t, []string{"n1"}, nil, func(t *testing.T, c *testCluster) {
		expectError(t, c.startRead()(), nil)
	})
}
