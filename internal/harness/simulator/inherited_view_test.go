package simulator

import (
	"testing"
	"time"

	"quorate/internal/consensus/raft"
)

// These scenarios remove n3 from five voters, so n1 and n2 intersect every quorum of the final view.
var inheritedViewScenarios = []scenario{
	{"leader restarts after two wipes during a removal", 5, func(s *script, a, _, c *host) {
		runRestartDuringChange(s, requestRemoval(c), a, s.members[3:])
	}},
	{"final view on the unreachable voters", 5, runFinalViewOnUnreachableVoters},
	{"voter of a reversal quorum stores nothing", 5, runReversalWithoutStoredEntry},
}

func TestInheritedViews(t *testing.T) { runScenarios(t, inheritedViewScenarios) }

func runRestartDuringChange(s *script, request operatorRequest, leader *host, wiped []*host) {
	s.waitForJointView(s.startRequest(request))
	for _, member := range wiped {
		member.wipeDisk()
	}
	s.runFor(100 * time.Millisecond)
	leader.killProcess()
	s.restoreFullStrength()
	s.completeRequest(request)
}

// electBesideFinalView removes n3 under leader n4, and lets only n5 receive the final view. n1 then
// wins a term with the votes of n2 and n3.
func (s *script) electBesideFinalView(isHeld func(*packet) bool) {
	a, b, c, d, e := s.members[0], s.members[1], s.members[2], s.members[3], s.members[4]
	s.makeLeader(d)
	s.waitForJointView(s.startRequest(requestRemoval(c)))
	jointIndex := raft.Index(d.process.state.LatestView.Index)
	s.holdPackets(func(sent *packet) bool {
		isIsolated := (sent.source == d || sent.source == e) != (s.findHost(sent.Address) == d || s.findHost(sent.Address) == e)
		isRival := sent.Message.Kind == raft.MessageProbe && sent.source != a
		// n4 cannot commit the joint view before every voter has it.
		isEarly := sent.Message.Kind == raft.MessageAcknowledge &&
			min(a.process.state.DurableIndex, b.process.state.DurableIndex, c.process.state.DurableIndex) < jointIndex
		return isIsolated && d.process.replica.State().Commit >= jointIndex || isRival || isEarly || isHeld(sent)
	})
	s.waitUntil("n1 to lead", func() bool { return a.process.state.IsLeader })
	s.expectTrue(a.process.state.LatestView.IsJoint() && e.process.state.LatestView.Index > uint64(jointIndex), "the final view on n4 and n5 alone")
}

func runFinalViewOnUnreachableVoters(s *script, a, b, c *host) {
	s.electBesideFinalView(func(*packet) bool { return false })
	s.waitUntil("n1 to serve", func() bool { return a.process.state.IsServing })
	s.expectTrue(a.process.state.CommittedView.HasSlot(c.nodeID), "the reversal of the removal")
	s.runFor(time.Second)
	s.interceptPacket = nil
	s.connectOnly(b, s.members[3], s.members[4])
	s.runFor(2 * time.Second)
	s.restoreFullStrength()
}

// runReversalWithoutStoredEntry shows that votes do not exclude the final view: n2 can still elect its holders.
func runReversalWithoutStoredEntry(s *script, a, b, c *host) {
	s.electBesideFinalView(func(sent *packet) bool { return sent.source == a && s.isAppendTo(sent, b) })
	s.runFor(2 * time.Second)
	s.expectTrue(a.process.state.LatestView.IsJoint(), "no reversal")
	s.connectOnly(b, s.members[3], s.members[4])
	s.interceptPacket = nil
	s.waitUntil("the final view to commit", func() bool { return !s.checker.view.HasSlot(c.nodeID) })
}
