package simulator

import (
	"testing"
	"time"

	"quorate/internal/consensus/autopilot"
	"quorate/internal/consensus/replica"
)

func (s *script) startReplicas(count int) []*host {
	replicas := s.addReplicas(count)
	s.restoreFullStrength()
	return replicas
}

func (s *script) expectVoters(expected ...*host) {
	s.runFor(5 * time.Second)
	for _, voter := range expected {
		s.expectTrue(s.checker.view.HasSlot(voter.nodeID), "%s to have a slot", voter)
	}
	s.expectTrue(s.checker.view.Members.CountSlots() == len(expected), "%d slots", len(expected))
}

func requestSwitchover(region string) func(*replica.Replica) autopilot.Result {
	return func(leader *replica.Replica) autopilot.Result { return leader.SwitchRegion(region) }
}

func TestRegions(t *testing.T) {
	runScenarios(t, []scenario{
		{"a replica takes no slot, silent or vacant", 3, func(s *script, a, b, c *host) {
			s.startReplicas(3)
			c.cutPower()
			s.expectVoters(a, b, c)
			s.completeRequest(requestRemoval(c))
			s.expectVoters(a, b)
		}},
		{"a replica executes reads", 3, func(s *script, a, _, _ *host) {
			reader := s.startReplicas(1)[0].process
			readCount := s.statistics.FollowerReadCount
			a.process.submitWrites(3)
			s.expectTrue(reader.state.IsReady && reader.submitRead(), "the replica to accept a read")
			s.waitUntil("the read", func() bool { return s.statistics.FollowerReadCount > readCount })
		}},
		{"a switchover and its reverse", 5, func(s *script, _, _, _ *host) {
			original := s.members
			replicas := s.startReplicas(3)
			s.completeRequest(requestSwitchover(remoteRegion))
			s.expectVoters(replicas...)
			s.completeRequest(requestSwitchover(""))
			s.expectVoters(original[:5]...)
		}},
		{"too few replicas for a switchover", 3, func(s *script, a, b, c *host) {
			s.startReplicas(3)[0].cutPower()
			s.runFor(3 * time.Second)
			result := s.findLeader().replica.SwitchRegion(remoteRegion)
			s.expectTrue(result.Outcome == autopilot.OutcomeRefused, "a refusal, not %+v", result)
			s.expectVoters(a, b, c)
		}},
	})
}
