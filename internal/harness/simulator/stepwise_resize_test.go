package simulator

import (
	"slices"
	"testing"
	"time"

	"quorate/internal/consensus/raft"
)

// TestInterruptedResizeSteps applies the faults of interruptedChanges to each step from five voters to three.
func TestInterruptedResizeSteps(t *testing.T) {
	request := requestResize(3)
	runScenarios(t, []scenario{
		{"two voters stop in the first step", 5, func(s *script, _, _, _ *host) { runStopDuringChange(s, request) }},
		{"two disks hang in the first step", 5, func(s *script, _, _, _ *host) { runDisksHangDuringResize(s, request) }},
		{"inherited first step", 5, func(s *script, _, _, _ *host) { runInheritedResizeStep(s, request) }},
		// Four voters, like three, tolerate only one fault.
		{"one voter stops in the second step", 5, func(s *script, _, b, _ *host) {
			s.completeRequest(requestResize(4))
			s.waitForJointView(s.startRequest(request))
			b.wipeDisk()
			s.expectWriteStall(time.Second)
			s.restoreFullStrength()
			s.completeRequest(request)
		}},
		{"two disks hang in the second step", 5, func(s *script, _, b, c *host) {
			s.completeRequest(requestResize(4))
			s.waitForJointView(s.startRequest(request))
			b.hangDisk(faultDuration)
			c.hangDisk(faultDuration)
			s.completeRequest(request)
			s.restoreFullStrength()
		}},
		{"inherited second step", 5, func(s *script, _, _, _ *host) {
			s.completeRequest(requestResize(4))
			runInheritedResizeStep(s, request)
		}},
	})
}

// runInheritedResizeStep is runInheritedJointView for the removal of one slot. The final view is on n1 alone when
// n4 wins a term. The side of n1 then gets the smallest quorum of that view.
func runInheritedResizeStep(s *script, request operatorRequest) {
	a, b, d := s.members[0], s.members[1], s.members[3]
	s.waitForJointView(s.startRequest(request))
	s.holdPackets(func(sent *packet) bool {
		isRival := sent.Message.Kind == raft.MessageProbe && sent.source != d
		return sent.source == a || isRival || s.isAppendTo(sent, b)
	})
	s.waitUntil("n4 to lead", func() bool { return d.process.state.IsLeader })
	s.expectTrue(!a.process.state.LatestView.IsJoint() && d.process.state.LatestView.IsJoint(), "the final view on n1 alone")
	quorum := s.members[:a.process.state.LatestView.Members.CountSlots()/2+1]
	s.connectOnly(s.members[2:]...)
	s.runFor(2 * time.Second)
	s.interceptPacket = nil
	s.connectOnly(quorum...)
	s.waitUntil("that quorum to serve", func() bool {
		return slices.ContainsFunc(quorum, func(member *host) bool { return member.process.state.IsServing })
	})
	s.restoreFullStrength()
	s.completeRequest(request)
}
