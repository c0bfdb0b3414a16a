package simulator

import (
	"testing"
	"time"

	"quorate/internal/consensus/identity"
	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/raft"
	"quorate/internal/consensus/replica"
)

// counterexamples are schedules that break simpler variants of the protocol.
var counterexamples = []scenario{
	{"promotion then wipe", 3, runPromotionThenWipe},
	{"superseded process", 3, runSupersededProcess},
	{"votes collected over time", 5, runVotesCollectedOverTime},
	{"second restore after the stale copy stopped", 3, func(s *script, a, b, c *host) { runSecondRestore(s, a, b, c, false) }},
	{"image of a recovered node", 3, runImageOfRecoveredNode},
	{"retired view with one image", 3, func(s *script, _, _, _ *host) { runRetiredView(s, 1, false) }},
	{"retired view with an objecting join address", 3, func(s *script, _, _, _ *host) { runRetiredView(s, 3, true) }},
	{"interrupted cold start", 3, runInterruptedColdStart},
	{"restart before the cold start", 3, runRestartBeforeColdStart},
	{"clone as leader", 3, runCloneAsLeader},
	{"bootstrap on a majority", 3, runBootstrapOnMajority},
	{"image of an abandoned bootstrap", 3, runAbandonedBootstrapImage},
	{"wipe at the last valid join address", 3, runWipeAtLastJoinAddress},
	{"first view only on a rolled-back disk", 3, runFirstViewOnRolledBackDisk},
	{"replayed votes", 3, runReplayedVotes},
	{"vote across a restart", 3, runVoteAcrossRestart},
	{"followers reboot under a leader", 3, runFollowerReboots},
	{"newest log on a rolled-back disk", 3, runNewestLogOnRolledBackDisk},
	{"rollback that includes the token", 3, runRollbackWithToken},
	{"replayed messages of a stopped incarnation", 3, runReplayedClaimant},
}

func TestCounterexamplesAreHarmless(t *testing.T) { runScenarios(t, counterexamples) }

// The fault budget is tight: these schedules roll back a majority without detection.
func TestUndetectedRollbackOfMajorityLosesCommits(t *testing.T) {
	for _, scripted := range []scenario{
		{"second restore while the stale copy runs", 3, func(s *script, a, b, c *host) { runSecondRestore(s, a, b, c, true) }},
		{"retired view with two images", 3, func(s *script, _, _, _ *host) { runRetiredView(s, 2, false) }},
	} {
		violation := runScenario(scripted, 0)
		if violation == nil || violation.Kind != ViolationLostCommit && violation.Kind != ViolationTwoLeaders {
			t.Errorf("%s: violation = %v, expected a second history", scripted.name, violation)
		}
	}
}

func runPromotionThenWipe(s *script, a, b, c *host) {
	c.rebootHost()
	s.waitUntilAdmitted(c)
	s.runFor(400 * time.Millisecond)
	s.holdPacketsFromNextView(a, func(sent *packet) bool { return s.isAppendTo(sent, b) })
	s.waitUntil("the promotion", func() bool { return a.process.state.LatestView.Members.HasVoter(c.process.self.Incarnation()) })
	index := a.process.submitWrites(1)
	s.runFor(time.Second)
	s.expectTrue(a.process.state.Commit < index, "no commit without the old half's quorum")
	a.wipeDisk()
	s.connectOnly(a, b)
	s.expectNoService(a, b)
	s.restoreFullStrength()
}

func runSupersededProcess(s *script, a, b, c *host) {
	successor := c.startClone(newVolume())
	s.connectOnly(a, b, successor)
	s.waitUntilReady(successor)
	s.connectOnly(a, successor)
	s.commitWrites(1)
	s.connectOnly(a, b, c)
	a.wipeDisk()
	c.rebootHost()
	s.expectNoService(a, b, c)
	s.restoreFullStrength()
}

// runReplayedClaimant replays the probes and acknowledgements of a stopped incarnation of c after
// the leader has stopped tracking it, while the current incarnation is silent.
func runReplayedClaimant(s *script, a, b, c *host) {
	var recorded []packet
	s.interceptPacket = func(sent *packet) bool {
		if sent.source == c {
			recorded = append(recorded, *sent)
		}
		return false
	}
	c.wipeDisk()
	s.waitUntilAdmitted(c)
	s.interceptPacket = nil
	c.wipeDisk()
	s.waitUntilReady(c)
	s.waitUntil("the expiry of the stopped incarnations", func() bool { return len(a.process.replica.AppendPeers(nil)) == len(s.members) })
	s.connectOnly(a, b)
	s.runFor(time.Second)
	s.deliverPackets(recorded, a)
	s.runFor(time.Second)
	s.expectTrue(a.process.state.LatestView.Members.HasVoter(c.process.self.Incarnation()), "%s to remain a voter", c)
	b.wipeDisk()
	s.restoreFullStrength()
}

func runVotesCollectedOverTime(s *script, a, _, _ *host) {
	majority, candidate := s.members[:4], s.members[4]
	var images []volume
	for _, member := range majority {
		images = append(images, member.takeImage())
	}
	held := s.holdPackets(func(sent *packet) bool {
		return sent.Message.Kind == raft.MessageVote && sent.source == candidate ||
			sent.Message.Kind == raft.MessageVoteReply && s.findHost(sent.Address) == candidate
	})
	s.expectTrue(a.process.replica.TransferLeadership(candidate.nodeID) == nil, "a transfer to start")
	s.waitUntil("vote requests", func() bool { return len(*held) > 0 })
	candidate.process.pausedUntil = time.Hour
	s.connectOnly(majority...)
	s.commitWrites(1)
	for offset, member := range majority {
		member.cutPower()
		member.restoreImage(images[offset])
		s.deliverPackets(*held, member)
		s.waitUntilReady(member)
	}
	s.deliverPackets(*held, candidate)
	s.expectTrue(!candidate.process.state.IsLeader, "the votes of processes outside the roster to be ignored")
}

func runSecondRestore(s *script, a, b, c *host, isCopyRunning bool) {
	imageA, imageB := a.takeImage(), b.takeImage()
	staleCopy := a.startClone(imageA)
	s.connectOnly(a, b)
	s.commitWrites(1)
	if !isCopyRunning {
		staleCopy.destroyHost()
	}
	s.connectOnly(staleCopy, b, c)
	b.cutPower()
	b.restoreImage(imageB)
	s.expectNoService(staleCopy, b, c)
	s.restoreFullStrength()
}

// recoverCluster does what `quorate recover` does on survivor, which has applied its whole log.
func (s *script) recoverCluster(survivor *host) {
	stopped := survivor.process
	survivor.killProcess()
	store, err := identity.OpenWithNewLineage(survivor.buildStoreConfig(), "recover")
	s.expectTrue(err == nil, "the store to open, but: %v", err)
	self := &membership.Process{NodeID: survivor.nodeID, Lineage: store.Lineage, Addresses: stopped.self.Addresses}
	write, err := replica.BuildRecovery(self, stopped.database.base, stopped.state.Term, membership.ClusterID{1}, epoch)
	s.expectTrue(err == nil && store.Persist([]raft.Write{write}) == nil && store.Close() == nil, "the recovery to be stored")
	survivor.volume.checkpoint, s.checker.view = stopped.database, nil
	survivor.volume.checkpoint.base = *write.Reset
	survivor.startProcess()
}

func runImageOfRecoveredNode(s *script, a, b, c *host) {
	b.cutPower()
	c.cutPower()
	s.recoverCluster(a)
	image := a.takeImage()
	s.commitWrites(1)
	term := a.process.state.Term
	b.startProcess()
	s.expectNoService(b)
	s.expectTrue(a.process.state.Term == term && len(a.process.state.LatestView.Members) == 1, "the old member to change nothing")
	s.expectTrue(b.process.replica.Diagnosis().ForeignProcess != nil, "the old member to report the new cluster")
	b.wipeDisk()
	c.wipeDisk()
	s.restoreFullStrength()
	s.connectOnly(b, c)
	a.cutPower()
	a.restoreImage(image)
	s.expectNoService(a)
	s.restoreFullStrength()
}

// runRetiredView moves the cluster to three new node IDs, then restarts the old three, imageCount
// of them from images.
func runRetiredView(s *script, imageCount int, isJoinAddressReachable bool) {
	retired := s.members[:3:3]
	images := []volume{retired[0].takeImage(), retired[1].takeImage(), retired[2].takeImage()}
	retired[2].cutPower()
	for _, offset := range []int{2, 1, 0} {
		s.completeRequest(requestReplacement(retired[offset], s.startNode()))
	}
	s.commitWrites(1)
	s.config.Join, s.config.BootstrapExpect = append(s.config.Join, s.members[3].dnsName), 0
	s.connectOnly(retired...)
	s.runFor(time.Second)
	if isJoinAddressReachable {
		s.members[3].links = fullyConnected
	}
	for offset, member := range retired {
		if member.rebootHost(); offset < imageCount {
			member.cutPower()
			member.restoreImage(images[offset])
		}
	}
	s.expectNoService(retired...)
}

func runInterruptedColdStart(s *script, _, _, _ *host) {
	s.rebootAll()
	for range 3 {
		term := s.checker.highestTerm
		s.waitUntil("a cold leader", func() bool { return s.checker.highestTerm > term && s.checker.leaders[s.checker.highestTerm] != nil })
		leader := s.checker.leaders[s.checker.highestTerm]
		s.waitUntil("the binding", func() bool { return leader.state.LatestView.HasIncarnation(leader.self.Incarnation()) })
		s.runFor(s.drawDuration(2 * s.diskDelay))
		s.rebootAll()
	}
	s.restoreFullStrength()
}

func runRestartBeforeColdStart(s *script, _, _, _ *host) {
	s.rebootAll()
	for _, member := range s.members {
		member.killProcess()
		member.startProcess()
		s.expectTrue(member.process.store.Continuity == identity.ContinuityContinued, "%s to keep its unlisted incarnation", member)
	}
	s.restoreFullStrength()
}

func runCloneAsLeader(s *script, a, b, c *host) {
	clone := b.startClone(b.takeImage())
	s.connectOnly(a, clone, c)
	s.holdPackets(func(sent *packet) bool { return sent.Message.Kind == raft.MessageProbe && sent.source != clone })
	a.killProcess()
	a.startProcess()
	s.waitUntil("the clone's election", func() bool { return clone.process.state.IsLeader })
	s.restoreFullStrength()
	s.expectPhase(clone, replica.PhaseDuplicate)
}

func runBootstrapOnMajority(s *script, _, _, _ *host) {
	s.connectOnly()
	fresh := &script{s.addCluster("fresh", 3, true)}
	var skipped *host
	fresh.holdPackets(func(sent *packet) bool {
		if skipped == nil && sent.Message.Kind == raft.MessageAppend && sent.source.cluster == fresh.cluster {
			skipped = s.findHost(sent.Address)
		}
		return s.isAppendTo(sent, skipped)
	})
	fresh.startAll()
	fresh.runFor(2 * time.Second)
	fresh.expectTrue(skipped != nil, "a bootstrap attempt")
	for _, member := range fresh.members {
		if member != skipped {
			member.wipeDisk()
		}
	}
	fresh.expectTrue(fresh.checker.lastCommit() == 0, "no commit while a bootstrap peer is empty")
	fresh.restoreFullStrength()
}

// interruptBootstrap starts another cluster and returns when only creator has stored its first view.
func (s *script) interruptBootstrap() (fresh *script, creator *host) {
	s.connectOnly()
	fresh = &script{s.addCluster("fresh", 3, true)}
	held := fresh.holdPackets(func(sent *packet) bool { return len(sent.Message.Entries) > 0 })
	fresh.startAll()
	fresh.waitUntil("a first view", func() bool { return len(*held) > 0 })
	fresh.runFor(10 * time.Millisecond)
	return fresh, (*held)[0].source
}

func runFirstViewOnRolledBackDisk(s *script, _, _, _ *host) {
	fresh, creator := s.interruptBootstrap()
	fresh.expectTrue(creator.process.store.EraseLineage("rollback") == nil, "the lineage to be erased")
	creator.killProcess()
	fresh.restoreFullStrength()
}

func runAbandonedBootstrapImage(s *script, _, _, _ *host) {
	fresh, creator := s.interruptBootstrap()
	image := creator.takeImage()
	creator.wipeDisk()
	fresh.restoreFullStrength()
	creator.restoreImage(image)
	fresh.rebootAll()
	fresh.restoreFullStrength()
}

func runWipeAtLastJoinAddress(s *script, a, b, c *host) {
	a.dnsName, b.dnsName = "", ""
	c.cutPower()
	c.address = s.findFreeAddress()
	c.wipeDisk()
	s.restoreFullStrength()
}

func runReplayedVotes(s *script, a, b, _ *host) {
	image := b.takeImage()
	var votes []packet
	s.interceptPacket = func(sent *packet) bool {
		if sent.Message.Kind == raft.MessageVoteReply {
			votes = append(votes, *sent)
		}
		return false
	}
	transfer := packet{Envelope: raft.Envelope{
		Address: b.address, Message: raft.Message{Kind: raft.MessageTransfer, From: a.process.self, Term: a.process.state.Term},
	}}
	s.makeLeader(b)
	s.connectOnly()
	b.cutPower()
	b.restoreImage(image)
	transfer.Message.To = b.process.self.Incarnation()
	s.deliverPackets(append([]packet{transfer}, votes...), b)
	s.expectTrue(!b.process.state.IsLeader, "the votes for an earlier incarnation to be ignored")
	s.restoreFullStrength()
}

func runVoteAcrossRestart(s *script, a, b, c *host) {
	held := s.holdPackets(func(sent *packet) bool {
		return sent.Message.Kind != raft.MessageVoteReply && sent.Message.Kind != raft.MessageProbeReply &&
			sent.Message.Kind != raft.MessageProbe ||
			sent.Message.Kind == raft.MessageProbe && sent.source == a
	})
	term := a.process.state.Term
	a.killProcess()
	a.startProcess()
	b.links, c.links = links{1, 1}, links{2, 2}
	s.waitUntil("two candidates", func() bool { return b.process.state.Term > term && c.process.state.Term > term })
	s.runFor(10 * time.Millisecond)
	for _, request := range *held {
		if request.Message.Kind == raft.MessageVote {
			s.deliverPackets([]packet{request}, a)
			s.runFor(10 * time.Millisecond)
			a.killProcess()
			a.startProcess()
		}
	}
	s.expectTrue(s.checker.leaders[term+1] != nil, "one winner of term %d", term+1)
	s.restoreFullStrength()
}

func runFollowerReboots(s *script, _, b, c *host) {
	b.rebootHost()
	c.rebootHost()
	s.restoreFullStrength()
}

func runNewestLogOnRolledBackDisk(s *script, a, b, c *host) {
	s.connectOnly()
	index := a.process.submitWrites(5)
	s.runFor(10 * time.Millisecond)
	image := a.takeImage()
	a.process.submitWrites(1)
	s.runFor(10 * time.Millisecond)
	a.restoreImage(image)
	b.rebootHost()
	c.rebootHost()
	s.expectTrue(a.process.state.LastIndex == index && b.process.state.LastIndex < index, "the rolled-back disk to hold the newest log")
	s.restoreFullStrength()
	s.expectTrue(s.statistics.AdoptionCount > 0, "an intact process to adopt the log")
}

func runRollbackWithToken(s *script, _, _, c *host) {
	image, memory, before := c.takeImage(), c.tmpfs.Clone(), c.process
	s.commitWrites(3)
	s.runFor(100 * time.Millisecond)
	c.killProcess()
	s.hasMemorySnapshot, before.record.persistCount, c.tmpfs = true, 0, memory
	c.restoreImage(image)
	s.expectTrue(c.process.self.Incarnation() == before.self.Incarnation(), "the restored token to match")
	s.restoreFullStrength()
	s.expectTrue(c.process.store.Continuity == identity.ContinuityErased, "the leader's heartbeat to reveal the rollback")
}
