package simulator

import (
	"testing"
	"time"

	"quorate/internal/consensus/autopilot"
	"quorate/internal/consensus/raft"
)

// In these scenarios the requested view has no quorum without n2 and n3.
var interruptedChanges = []scenario{
	{"removal after two voters stopped", 5, func(s *script, _, _, _ *host) { runChangeAfterStop(s, requestRemoval(s.members[4])) }},
	{"resize after two voters stopped", 5, func(s *script, _, _, _ *host) { runChangeAfterStop(s, requestResize(3)) }},
	{"two voters stop during a removal", 5, func(s *script, _, _, _ *host) { runStopDuringChange(s, requestRemoval(s.members[4])) }},
	{"two voters stop during a resize", 5, func(s *script, _, _, _ *host) { runStopDuringChange(s, requestThreeVotersAtOnce) }},
	{"resize after two disks hung", 5, runResizeAfterDisksHung},
	{"two disks hang during a resize", 5, func(s *script, _, _, _ *host) { runDisksHangDuringResize(s, requestThreeVotersAtOnce) }},
	{"cold start binds a stopped clone", 3, runRebindToStoppedClone},
	{"inherited joint view", 5, runInheritedJointView},
}

func TestInterruptedChanges(t *testing.T) { runScenarios(t, interruptedChanges) }

func (s *script) startRequest(request operatorRequest) *process {
	leader := s.waitForLeader()
	result := request(leader.replica)
	s.expectTrue(result.Outcome == autopilot.OutcomePending, "a pending request, not %+v", result)
	leader.collectOutputs()
	return leader
}

func (s *script) waitForJointView(leader *process) {
	s.waitUntil("a joint view", func() bool { return leader.state.LatestView.IsJoint() })
}

func runChangeAfterStop(s *script, request operatorRequest) {
	stopped := s.members[1:3]
	for _, member := range stopped {
		member.haltProcess()
	}
	s.runFor(50 * time.Millisecond)
	s.startRequest(request)
	s.expectWriteStall(50 * time.Millisecond)
	for _, member := range stopped {
		member.wipeDisk()
	}
	s.restoreFullStrength()
}

func runStopDuringChange(s *script, request operatorRequest) {
	s.waitForJointView(s.startRequest(request))
	for _, member := range s.members[1:3] {
		member.wipeDisk()
	}
	s.expectWriteStall(time.Second)
	s.restoreFullStrength()
	s.completeRequest(request)
}

func runResizeAfterDisksHung(s *script, _, b, c *host) {
	b.hangDisk(faultDuration)
	c.hangDisk(faultDuration)
	s.startRequest(requestResize(3))
	s.expectWriteStall(50 * time.Millisecond)
	s.completeRequest(requestResize(3))
}

func runDisksHangDuringResize(s *script, request operatorRequest) {
	s.waitForJointView(s.startRequest(request))
	s.members[1].hangDisk(faultDuration)
	s.members[2].hangDisk(faultDuration)
	s.expectWriteStall(time.Second)
	s.completeRequest(requestResize(3))
}

// runRebindToStoppedClone stops a clone on the roster, and wipes another node, before either has
// stored the view that binds their rows.
func runRebindToStoppedClone(s *script, a, b, c *host) {
	s.rebootAll()
	clone := b.startClone(b.takeImage())
	s.connectOnly(a, clone, c)
	s.holdPackets(func(sent *packet) bool { return sent.Message.Kind == raft.MessageProbeReply && sent.source == a })
	s.waitForJointView(a.process)
	s.expectTrue(a.process.state.IsLeader && a.process.state.LatestView.HasIncarnation(clone.process.self.Incarnation()),
		"n1 to bind the clone")
	clone.destroyHost()
	c.wipeDisk()
	s.restoreFullStrength()
}

// runInheritedJointView shows why a quorum of the old view cannot revert an inherited joint view. The final
// view {n1, n2, n3} is on n1 alone when n4 wins a term. If n4 returned to the five voters, then
// {n3, n4, n5} and {n1, n2} would both be quorums.
func runInheritedJointView(s *script, a, b, c *host) {
	d, e := s.members[3], s.members[4]
	s.waitForJointView(s.startRequest(requestThreeVotersAtOnce))
	s.holdPackets(func(sent *packet) bool {
		isRival := sent.Message.Kind == raft.MessageProbe && sent.source != d
		return sent.source == a || isRival || s.isAppendTo(sent, b)
	})
	s.waitUntil("n4 to lead", func() bool { return d.process.state.IsLeader })
	s.expectTrue(!a.process.state.LatestView.IsJoint() && d.process.state.LatestView.IsJoint(), "the final view on n1 alone")
	s.connectOnly(c, d, e)
	s.runFor(2 * time.Second)
	s.interceptPacket = nil
	s.connectOnly(a, b)
	s.waitUntil("n1 to serve", func() bool { return a.process.state.IsServing })
	s.restoreFullStrength()
}
