package simulator

import (
	"slices"
	"testing"
	"time"

	"quorate/internal/consensus/raft"
)

func TestRemovalSurvivesTwoWipesAndARebootOfTheLeader(t *testing.T) {
	newScenario := func(name string, voterCount int, rebootsAll bool) scenario {
		return scenario{name, voterCount, func(s *script, a, _, _ *host) {
			request := requestRemoval(s.members[voterCount-1])
			s.waitForJointView(s.startRequest(request))
			for _, member := range s.members[1:][:voterCount/2] {
				member.wipeDisk()
			}
			s.runFor(100 * time.Millisecond)
			if a.rebootHost(); rebootsAll {
				s.rebootAll()
			}
			s.restoreFullStrength()
			s.completeRequest(request)
		}}
	}
	runScenarios(t, []scenario{
		newScenario("five voters", 5, false), newScenario("every host reboots", 5, true), newScenario("one wipe of three voters", 3, false),
	})
}

// electWithEmptyCopies continues electBesideFinalView with a cold election, in which empty copies answer for the
// holders of the final view. n1 sends no entry to n2 until s.interceptPacket changes.
func (s *script) electWithEmptyCopies() (copies []*host) {
	a, b, c := s.members[0], s.members[1], s.members[2]
	isHeld := func(sent *packet) bool {
		return sent.source == a && s.isAppendTo(sent, b) || sent.Message.Kind == raft.MessageProbe && (sent.source == b || sent.source == c)
	}
	s.electBesideFinalView(func(sent *packet) bool { return sent.source == a && sent.Message.Kind == raft.MessageAppend })
	copies = []*host{s.members[3].startClone(newVolume()), s.members[4].startClone(newVolume())}
	s.connectOnly(a, b, c, copies[0], copies[1])
	s.holdPackets(isHeld)
	a.rebootHost()
	s.waitUntil("n1 to lead after its reboot", func() bool { return a.process.state.IsLeader })
	return copies
}

func TestColdReversalBesideAFinalView(t *testing.T) {
	runScenarios(t, []scenario{{"every intact process stores the entry", 5, func(s *script, a, b, c *host) {
		copies := s.electWithEmptyCopies()
		s.interceptPacket = nil
		s.waitUntil("n1 to serve", func() bool { return a.process.state.IsServing })
		s.expectTrue(a.process.state.CommittedView.HasSlot(c.nodeID), "the reversal of the removal")
		s.commitWrites(1)
		s.connectOnly(b, s.members[3], s.members[4])
		s.expectNoService(b, s.members[3], s.members[4])
		copies[0].destroyHost()
		copies[1].destroyHost()
		s.restoreFullStrength()
	}}, {"an intact process stores nothing", 5, func(s *script, a, b, c *host) {
		s.electWithEmptyCopies()
		s.runFor(2 * time.Second)
		s.expectTrue(a.process.state.LatestView.IsJoint(), "no reversal")
		s.connectOnly(b, s.members[3], s.members[4])
		s.interceptPacket = nil
		s.waitUntil("the final view to commit", func() bool { return !s.checker.view.HasSlot(c.nodeID) })
	}}})
}

// Random seeds keep the fault budget of the smaller view, so they never need a cold reversal.
func TestRandomLossesDuringARemoval(t *testing.T) {
	for seed := range uint64(100) {
		if violation := runScenario(scenario{"random losses", 5, runRandomLossesDuringRemoval}, seed); violation != nil {
			t.Fatalf("seed %d: %s", seed, violation)
		}
	}
}

// runRandomLossesDuringRemoval damages two node IDs, and then reboots and partitions hosts. The cluster must
// recover unless a leader has appended the final view, whose fault budget is one node ID.
func runRandomLossesDuringRemoval(s *script, _, _, _ *host) {
	removed, order, hasFinalView := s.members[4], s.random.Perm(5), false
	images := []volume{s.members[order[0]].takeImage(), s.members[order[1]].takeImage()}
	s.interceptPacket = func(sent *packet) bool {
		hasFinalView = hasFinalView || sent.Message.Kind == raft.MessageAppend && !sent.source.process.replica.State().LatestView.HasSlot(removed.nodeID)
		return false
	}
	s.waitForJointView(s.startRequest(requestRemoval(removed)))
	s.runFor(s.drawDuration(2 * (s.networkDelay + s.diskDelay)))
	for offset, image := range images {
		target, disk := s.members[order[offset]], drawElement(s.simulation, image, newVolume(), newVolume())
		if s.drawChance(0.3) {
			target.startClone(disk)
			target.links = links{}
		} else {
			drawElement(s.simulation, target.killProcess, target.cutPower)()
			target.restoreImage(disk)
		}
	}
	for range 6 {
		drawElement(s.simulation, s.members...).rebootHost()
		s.measureWriteStall(s.drawDuration(1200 * time.Millisecond))
		s.connectOnly(slices.DeleteFunc(slices.Clone(s.members), func(*host) bool { return s.drawChance(0.2) })...)
	}
	s.healNetwork()
	s.measureWriteStall(2 * time.Second)
	s.waitUntil("full strength or the final view", func() bool { return hasFinalView || s.isAtFullStrength() })
}
