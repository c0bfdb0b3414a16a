package replica

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/raft"
	"quorate/internal/harness/require"
)

var startTime = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)

// instantCluster connects replicas through a network and disks without delay or loss.
type instantCluster struct {
	replicas  []*Replica
	byAddress map[string]*Replica
	now       time.Time
	writes    []raft.Write
	// messageCount counts the delivered messages.
	messageCount int
}

func newConfig(number int, join []string) Config {
	self := &membership.Process{
		NodeID: membership.NodeID(fmt.Sprintf("n%d", number)), Lineage: membership.Lineage{{byte(number)}},
		Addresses: membership.Addresses{Peer: fmt.Sprintf("a%d", number)},
	}
	return Config{Config: raft.Config{
		Self: self, Join: join, BootstrapExpect: len(join), Random: rand.New(rand.NewPCG(uint64(number), 0)), Now: startTime,
	}}
}

func startCluster(t testing.TB, configs ...Config) *instantCluster {
	cluster := &instantCluster{byAddress: map[string]*Replica{}, now: startTime}
	for _, config := range configs {
		started, err := New(config)
		require.NoError(t, err)
		cluster.replicas, cluster.byAddress[config.Self.Addresses.Peer] = append(cluster.replicas, started), started
	}
	return cluster
}

func startFiveVoters(t testing.TB) (*instantCluster, *Replica) {
	join := []string{"a1", "a2", "a3", "a4", "a5"}
	cluster := startCluster(t, newConfig(1, join), newConfig(2, join), newConfig(3, join), newConfig(4, join), newConfig(5, join))
	leader := cluster.runFor(time.Second)
	if leader == nil {
		t.Fatal("no leader after 1s")
	}
	return cluster, leader
}

// runFor ticks every replica for duration and returns the serving one, or nil.
func (c *instantCluster) runFor(duration time.Duration) (leader *Replica) {
	for deadline := c.now.Add(duration); c.now.Before(deadline); {
		c.now = c.now.Add(10 * time.Millisecond)
		for _, member := range c.replicas {
			member.Tick(c.now)
			c.drainOutputs()
		}
	}
	for _, member := range c.replicas {
		if member.State().IsServing {
			leader = member
		}
	}
	return leader
}

func (c *instantCluster) drainOutputs() {
	for isActive := true; isActive; {
		isActive = false
		for _, member := range c.replicas {
			envelopes := member.TakeMessages()
			for offset := range envelopes {
				if recipient := c.byAddress[envelopes[offset].Address]; recipient != nil {
					recipient.Step(&envelopes[offset].Message)
					c.messageCount++
				}
			}
			var sequence uint64
			if c.writes, sequence = member.TakeWrites(c.writes[:0]); len(c.writes) > 0 {
				member.ReportDurable(sequence)
			}
			if entries := member.TakeCommitted(1 << 30); len(entries) > 0 {
				member.ReportApplied(entries[len(entries)-1].Index)
			}
			isActive = isActive || len(envelopes)+len(c.writes) > 0
		}
	}
}
