package simulator

import (
	"testing"
	"time"

	"quorate/internal/consensus/autopilot"
	"quorate/internal/consensus/raft"
	"quorate/internal/consensus/replica"
)

// publicReports replay failures that were reported against other systems. journal/decisions/identity.md cites them.
var publicReports = []scenario{
	{"wiped voter beside two lagging ones", 5, func(s *script, _, _, _ *host) { runLossBesideLaggingVoters(s, newVolume(), false) }},
	{
		"voter restored in place beside two lagging ones",
		5,
		func(s *script, _, _, c *host) { runLossBesideLaggingVoters(s, c.takeImage(), false) },
	},
	{
		"voter restored elsewhere beside two lagging ones",
		5,
		func(s *script, _, _, c *host) { runLossBesideLaggingVoters(s, c.takeImage(), true) },
	},
	{"majority restored in place", 3, runMajorityRestoredInPlace},
	{"neighbouring cluster at a listed address", 3, runNeighbourAtListedAddress},
	{"wipe of the node that created the cluster", 5, runWipeOfCreator},
	{"repeated wipes at one address", 5, runRepeatedWipes},
	{"restores with and without a leader change", 5, runRepeatedRestores},
	{"two copies of one directory", 5, runTwoCopies},
	{"acknowledgements delayed across a wipe", 5, runDelayedAcknowledgements},
	{"wipe just before the promotion", 5, runWipeBeforePromotion},
	{"dead learner and a second joiner", 5, runDeadLearner},
	{"removals on an isolated leader", 5, runRemovalsOnIsolatedLeader},
	{"reads on a leader that removed itself", 3, runReadsOnRemovedLeader},
}

func TestPublicReportsDoNotApply(t *testing.T) { runScenarios(t, publicReports) }

func runLossBesideLaggingVoters(s *script, image volume, losesToken bool) {
	a, b, c, d, e := s.members[0], s.members[1], s.members[2], s.members[3], s.members[4]
	d.killProcess()
	e.killProcess()
	s.commitWrites(100)
	previous := c.process.self.Incarnation()
	a.killProcess()
	b.killProcess()
	if losesToken {
		c.cutPower()
	}
	c.restoreImage(image)
	d.startProcess()
	e.startProcess()
	s.expectNoService(c, d, e)
	s.expectPhase(d, replica.PhaseNoQuorum)
	s.restoreFullStrength()
	s.expectTrue(c.process.self.Incarnation() != previous, "a new incarnation")
}

func runMajorityRestoredInPlace(s *script, a, b, c *host) {
	imageA, imageB := a.takeImage(), b.takeImage()
	c.killProcess()
	s.commitWrites(1)
	a.restoreImage(imageA)
	b.restoreImage(imageB)
	c.startProcess()
	s.expectNoService(a, b, c)
}

func runNeighbourAtListedAddress(s *script, a, b, c *host) {
	neighbour := &script{s.addCluster("neighbour", 3, true)}
	neighbour.restoreFullStrength()
	for offset := range 6 {
		neighbour.makeLeader(neighbour.members[offset%3])
	}
	intruder := neighbour.members[0]
	c.destroyHost()
	intruder.changeAddress(c.address)
	neighbour.restoreFullStrength()
	own, other := a.process.state, neighbour.findLeader().state
	b.killProcess()
	index := a.process.submitWrites(1)
	s.runFor(3 * time.Second)
	s.expectTrue(a.process.state.Commit < index && a.process.state.Term == own.Term && a.process.state.LatestView == own.LatestView,
		"no commit, term or view from the neighbour")
	leader := neighbour.findLeader()
	neighbour.expectTrue(leader != nil && leader.state.Term == other.Term && leader.state.LatestView == other.LatestView,
		"an undisturbed neighbour")
}

func runWipeOfCreator(s *script, a, _, _ *host) {
	clusterID := a.process.state.ClusterID
	term := raft.Term(1)
	for s.checker.leaders[term] == nil {
		term++
	}
	creator := s.checker.leaders[term].host
	creator.links = links{}
	creator.wipeDisk()
	s.expectNoService(creator)
	s.restoreFullStrength()
	s.expectTrue(creator.process.state.ClusterID == clusterID, "the original cluster ID")
}

func runRepeatedWipes(s *script, a, _, c *host) {
	term := a.process.state.Term
	for range 10 {
		c.wipeDisk()
		s.waitUntilReady(c)
		s.expectTrue(len(s.checker.view.Members) == 5 && a.process.state.Term == term, "five rows and no election")
	}
}

func runRepeatedRestores(s *script, a, b, c *host) {
	image := c.takeImage()
	for _, leader := range []*host{a, b} {
		s.commitWrites(10)
		s.makeLeader(leader)
		c.restoreImage(image)
		s.restoreFullStrength()
	}
}

func runTwoCopies(s *script, _, _, c *host) {
	c.killProcess()
	image := c.takeImage()
	isOriginalFirst := s.drawChance(0.5)
	if isOriginalFirst {
		c.startProcess()
		s.waitUntilReady(c)
	}
	winner, loser := c, c.startClone(image)
	if !isOriginalFirst {
		winner, loser = loser, winner
		s.waitUntilReady(winner)
	}
	s.restoreFullStrength()
	view := s.checker.view
	s.runFor(5 * time.Second)
	s.expectTrue(s.checker.view == view && winner.process.state.IsReady && !loser.process.state.IsMember, "only the first copy to count")
	s.expectPhase(loser, replica.PhaseDuplicate)
}

func runDelayedAcknowledgements(s *script, a, _, c *host) {
	late := s.holdPackets(func(sent *packet) bool { return sent.source == c })
	s.commitWrites(10)
	s.runFor(200 * time.Millisecond)
	s.holdPackets(func(sent *packet) bool { return s.isAppendTo(sent, c) })
	c.wipeDisk()
	s.waitUntilAdmitted(c)
	s.deliverPackets(*late, a)
	s.expectTrue(a.process.replica.Status().Members[2].Match == 0, "no credit for the predecessor's acknowledgements")
	s.runFor(2 * time.Second)
	s.expectPhase(c, replica.PhaseLearner)
	s.restoreFullStrength()
}

func runWipeBeforePromotion(s *script, a, _, c *host) {
	c.wipeDisk()
	s.waitUntilAdmitted(c)
	s.runFor(400 * time.Millisecond)
	late := s.holdPacketsFromNextView(a, func(sent *packet) bool { return sent.Message.Kind == raft.MessageAppend })
	s.waitUntil("the promotion", func() bool { return a.process.state.LatestView.IsJoint() })
	s.holdPackets(func(sent *packet) bool { return s.isAppendTo(sent, c) })
	c.wipeDisk()
	for _, member := range s.members {
		s.deliverPackets(*late, member)
	}
	s.expectTrue(!s.runUntil(3*time.Second, func() bool {
		return a.process.state.LatestView.Members.HasVoter(c.process.self.Incarnation())
	}),
		"no promotion of the empty successor")
	s.restoreFullStrength()
}

func runDeadLearner(s *script, _, _, c *host) {
	s.completeRequest(requestRemoval(c))
	dead := s.startNode()
	s.waitUntilAdmitted(dead)
	dead.cutPower()
	elapsed := s.waitUntilReady(s.startNode())
	s.expectTrue(elapsed < 2*time.Second, "the second learner's promotion within 2s, not %s", elapsed)
}

func runRemovalsOnIsolatedLeader(s *script, a, _, _ *host) {
	s.connectOnly(s.members[1:]...)
	commit, readCount := a.process.state.Commit, s.statistics.ReadCount
	for range 20 {
		for _, member := range s.members[1:] {
			s.expectTrue(requestRemoval(member)(a.process.replica).Outcome != autopilot.OutcomeDone, "no removal without a quorum")
		}
		a.process.submitWrites(1)
		a.process.submitRead()
		s.runFor(50 * time.Millisecond)
	}
	s.commitWrites(1)
	s.expectTrue(a.process.state.Commit == commit && s.statistics.ReadCount == readCount, "no write or read on the isolated leader")
	s.restoreFullStrength()
	s.expectTrue(len(s.checker.view.Members) == 5, "five members")
}

func runReadsOnRemovedLeader(s *script, a, _, _ *host) {
	s.waitForJointView(s.startRequest(requestRemoval(a)))
	elapsed := s.waitUntil("a successor", func() bool {
		s.expectTrue(!a.process.submitRead(), "the removed leader to refuse reads")
		return s.findLeader() != nil
	})
	s.expectTrue(elapsed < 50*time.Millisecond, "a handover within 50ms, not %s", elapsed)
	s.restoreFullStrength()
	s.expectTrue(!a.process.submitRead() && !a.process.state.IsMember, "the removed node to refuse clients")
	s.expectPhase(a, replica.PhaseRemoved)
}
