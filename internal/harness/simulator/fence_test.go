package simulator

import (
	"slices"
	"testing"
	"time"

	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/replica"
)

var fenceScenarios = []scenario{
	{"one member meets the successor", 5, func(s *script, _, _, _ *host) {
		s.replaceCluster(s.findLeader().state.ClusterID)
		s.expectFenced()
	}},
	{"fenced cluster restarts without its successor", 5, func(s *script, _, _, _ *host) {
		successor := s.replaceCluster(s.findLeader().state.ClusterID)
		s.expectFenced()
		successorID := successor.findLeader().state.ClusterID
		for _, member := range successor.members {
			member.destroyHost()
		}
		s.dropPacketsInFlight()
		s.restartProcesses()
		s.expectFenced()
		s.fencing.IgnoredSuccessorIDs = []membership.ClusterID{successorID}
		s.restartProcesses()
		s.commitWrites(1)
	}},
	{"drill that replaces another cluster", 5, func(s *script, _, _, _ *host) {
		s.replaceCluster(membership.ClusterID{9})
		s.commitWrites(1)
	}},
	{"fence for another cluster", 3, func(s *script, a, _, _ *host) {
		a.process.replica.ApplyFence(membership.Fence{ReplacedID: membership.ClusterID{9}, SuccessorID: membership.ClusterID{8}})
		s.runFor(time.Second)
		s.expectTrue(a.process.state.IsServing, "the leader to continue")
	}},
	{"node with --discard-cluster joins that cluster", 3, func(s *script, a, _, c *host) {
		s.config.MaxClusterVersion, s.fencing.DiscardedIDs = 6, []membership.ClusterID{a.process.state.ClusterID}
		c.wipeDisk()
		s.restoreFullStrength()
	}},
}

func TestFences(t *testing.T) { runScenarios(t, fenceScenarios) }

// replaceCluster creates a cluster in place of discardedID, and moves one of its nodes to the address of the last host of s.
// Only the leader of s contacts that address.
func (s *script) replaceCluster(discardedID membership.ClusterID) *script {
	successor := &script{s.addCluster("successor", 3, true)}
	successor.config.MaxClusterVersion, successor.fencing.DiscardedIDs = 6, []membership.ClusterID{discardedID}
	successor.restoreFullStrength()
	lost := s.members[len(s.members)-1]
	s.interceptPacket = func(sent *packet) bool {
		return sent.source.cluster == s.cluster && sent.source != s.members[0] && sent.Address == lost.address
	}
	lost.destroyHost()
	successor.members[0].changeAddress(lost.address)
	s.runFor(3 * time.Second)
	successor.commitWrites(1)
	return successor
}

func (s *script) restartProcesses() {
	for _, member := range s.members {
		member.killProcess()
	}
	s.startAll()
}

func (s *script) expectFenced() {
	s.expectNoService(s.members...)
	s.expectTrue(!slices.ContainsFunc(s.members, func(member *host) bool {
		return member.process.replica.Status().Phase != replica.PhaseFenced
	}), "every member to be fenced")
}
