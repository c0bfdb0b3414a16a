package simulator

import (
	"errors"
	"testing"
	"time"

	"quorate/internal/consensus/raft"
)

func TestDecisionsFollowTheProgressOfMembers(t *testing.T) {
	runScenarios(t, []scenario{
		{"transfer to a lagging voter", 3, runTransferToLaggingVoter},
		{"transfer before the first answer", 5, runTransferBeforeFirstAnswer},
		{"tolerance with a voter that stores nothing", 3, runToleranceWithStalledVoter},
		{"clone stops beside a dead voter", 3, runDepartureOfClone},
	})
}

func (s *script) stallVoter(voter *host) {
	voter.hangDisk(3 * time.Second)
	s.commitWrites(1)
	s.runFor(time.Second)
}

func runTransferToLaggingVoter(s *script, a, _, c *host) {
	s.stallVoter(c)
	err := a.process.replica.TransferLeadership(c.nodeID)
	s.expectTrue(err != nil && a.process.replica.State().IsServing, "a refusal without a pause of service, but the error is %v", err)
	s.runFor(3 * time.Second)
	s.makeLeader(c)
}

func runTransferBeforeFirstAnswer(s *script, a, b, c *host) {
	s.holdPackets(func(sent *packet) bool { return sent.source == c })
	s.expectTrue(a.process.replica.TransferLeadership(b.nodeID) == nil, "a transfer to n2")
	s.waitUntil("n2 to serve", func() bool { return b.process.state.IsServing })
	err := b.process.replica.TransferLeadership(c.nodeID)
	s.expectTrue(err != nil && !errors.Is(err, raft.ErrNoTransferTarget), "a temporary refusal, not %v", err)
	s.runFor(2 * time.Second)
	err = b.process.replica.TransferLeadership(c.nodeID)
	s.expectTrue(errors.Is(err, raft.ErrNoTransferTarget), "a final refusal, not %v", err)
}

func runToleranceWithStalledVoter(s *script, a, _, c *host) {
	s.stallVoter(c)
	s.expectTrue(a.process.replica.Status().FailureTolerance == 0, "a failure tolerance of 0")
	s.runFor(3 * time.Second)
	s.expectTrue(a.process.replica.Status().FailureTolerance == 1, "a failure tolerance of 1")
}

func runDepartureOfClone(s *script, _, b, c *host) {
	clone := b.startClone(b.takeImage())
	s.runFor(time.Second)
	b.killProcess()
	s.runFor(20 * time.Millisecond)
	clone.stopGracefully(func() {})
	s.runFor(2 * time.Second)
	stopping := c.process
	c.stopGracefully(c.rebootHost)
	s.waitUntil("the stop", func() bool { return !stopping.isRunning() })
	s.waitUntilReady(c)
}

func TestStandbyAbsenceOutlastsLeadersAndProcesses(t *testing.T) {
	runScenarios(t, []scenario{{"rolling restart", 3, func(s *script, a, b, c *host) {
		standby := s.startNode()
		s.waitUntilAdmitted(standby)
		standby.killProcess()
		stoppedAt := s.now
		for _, voter := range []*host{a, b, c} {
			s.runFor(2 * time.Second)
			voter.killProcess()
			voter.startProcess()
			s.waitUntilReady(voter)
		}
		var absence time.Duration
		for _, peer := range s.waitForLeader().replica.AppendPeers(nil) {
			absence = max(absence, peer.Absence)
		}
		s.expectTrue((s.now-stoppedAt-absence).Abs() < time.Second, "an absence of %s, not %s", s.now-stoppedAt, absence)
	}}})
}
