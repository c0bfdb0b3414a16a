package simulator

import (
	"slices"
	"testing"
	"time"

	"quorate/internal/consensus/raft"
)

func (s *script) transferFromSlowDisk(leader, target *host) {
	leader.slowDisk(faultDuration)
	err := leader.process.replica.TransferImpairedLeadership(target.nodeID)
	s.expectTrue(err == nil, "a transfer to start, but: %v", err)
	leader.process.collectOutputs()
}

// dropRepliesOfTwoVoters leaves successor a quorum of five only together with n1.
func (s *script) dropRepliesOfTwoVoters(successor *host) {
	others := slices.DeleteFunc(slices.Clone(s.members[1:]), func(member *host) bool { return member == successor })
	for _, other := range others[:2] {
		s.failConnection(connection{source: other, destination: successor}, faultDuration)
	}
}

// dropAppendsToTwoVoters is like dropRepliesOfTwoVoters, but only a probe on the bulk channel can notice it.
func (s *script) dropAppendsToTwoVoters(successor *host) {
	others := slices.DeleteFunc(slices.Clone(s.members[1:]), func(member *host) bool { return member == successor })
	for _, other := range others[:2] {
		s.failConnection(connection{source: successor, destination: other, isBulk: true}, faultDuration)
	}
}

var successionScenarios = []scenario{
	{"successor depends on the slow disk", 5, func(s *script, a, b, _ *host) {
		s.dropRepliesOfTwoVoters(b)
		s.transferFromSlowDisk(a, b)
		s.expectWriteStall(slowDiskDelay)
	}},
	{"successor of a slow disk loses one voter in each direction", 5, func(s *script, a, b, c *host) {
		s.failConnection(connection{source: s.members[3], destination: b}, faultDuration)
		s.failConnection(connection{source: b, destination: c}, faultDuration)
		s.failConnection(connection{source: b, destination: c, isBulk: true}, faultDuration)
		s.transferFromSlowDisk(a, b)
		s.expectWriteStall(slowDiskDelay)
	}},
	{"successor depends on the hung disk", 5, func(s *script, a, _, _ *host) {
		s.interceptPacket = func(sent *packet) bool {
			if sent.Message.Kind == raft.MessageTransfer {
				s.dropRepliesOfTwoVoters(s.findHost(sent.Address))
				s.interceptPacket = nil
			}
			return false
		}
		a.hangDisk(faultDuration)
		s.expectWriteStall(300 * time.Millisecond)
	}},
	{"appends of a slow disk's successor are blocked", 5, func(s *script, a, b, _ *host) {
		s.dropAppendsToTwoVoters(b)
		s.transferFromSlowDisk(a, b)
		s.expectWriteStall(300 * time.Millisecond)
	}},
	{"appends of a hung disk's successor are blocked", 5, func(s *script, a, _, _ *host) {
		s.interceptPacket = func(sent *packet) bool {
			if sent.Message.Kind == raft.MessageTransfer {
				s.dropAppendsToTwoVoters(s.findHost(sent.Address))
				s.interceptPacket = nil
			}
			return false
		}
		a.hangDisk(faultDuration)
		s.expectWriteStall(300 * time.Millisecond)
	}},
	{"connected successor of a slow disk", 5, func(s *script, a, _, c *host) {
		s.transferFromSlowDisk(a, c)
		s.expectWriteStall(100 * time.Millisecond)
		s.expectTrue(c.process.state.IsServing, "the target to lead")
	}},
	{"every quorum needs the slow disk", 3, func(s *script, a, b, c *host) {
		c.cutPower()
		s.transferFromSlowDisk(a, b)
		s.waitUntil("the target to lead", func() bool { return b.process.state.IsServing })
	}},
	{"resigned leader has the first pre-votes", 5, func(s *script, a, _, _ *host) {
		a.dropAppends(time.Second) // Its candidate check passes later, so only its resignation holds it back.
		s.measureWriteStall(time.Second)
		successor := s.waitForLeader().host
		s.interceptPacket = func(sent *packet) bool {
			isDelayed := sent.source != a && s.findHost(sent.Address) != a
			if isDelayed {
				s.schedulePacket(40*time.Millisecond, sent.source, &sent.Envelope)
			}
			return isDelayed
		}
		s.runFor(200 * time.Millisecond)
		s.failConnection(connection{source: successor, destination: a}, faultDuration)
		s.runFor(700 * time.Millisecond)
		successor.killProcess()
		s.expectTrue(!s.runUntil(time.Second, func() bool { return a.process.state.IsLeader }), "n1 not to lead again")
		s.waitForLeader()
	}},
	{"follower's view lacks the new leader", 5, func(s *script, a, b, c *host) {
		for _, source := range []*host{a, b} {
			s.failConnection(connection{source: source, destination: c}, scriptTimeout)
			s.failConnection(connection{source: source, destination: c, isBulk: true}, scriptTimeout)
		}
		b.rebootHost()
		s.waitUntilReady(b)
		s.makeLeader(b)
		s.expectTrue(c.process.forwardsTo(b.process), "n3 to forward to the new incarnation of n2")
	}},
	{"follower never hears the new leader", 5, func(s *script, _, b, c *host) {
		s.failConnection(connection{source: b, destination: c}, faultDuration)
		s.failConnection(connection{source: b, destination: c, isBulk: true}, faultDuration)
		s.makeLeader(b)
		s.runFor(400 * time.Millisecond)
		s.expectTrue(!s.runUntil(2*time.Second, func() bool { return !c.process.forwardsTo(b.process) }), "n3 to forward to n2")
	}},
}

func TestSuccession(t *testing.T) { runScenarios(t, successionScenarios) }
