package simulator

import (
	"testing"
	"time"

	"quorate/internal/consensus/raft"
)

// rollBackTwoOfThree leaves a and b rebooted on images without the returned entry, and c running without it.
func (s *script) rollBackTwoOfThree(a, b, c *host) (committed raft.Position) {
	s.runFor(time.Second)
	images := map[*host]volume{a: a.takeImage(), b: b.takeImage()}
	s.connectOnly(a, b)
	s.commitWrites(3)
	committed = raft.Position{Index: a.process.state.Commit, Term: a.process.state.Term}
	a.cutPower()
	b.cutPower()
	a.restoreImage(images[a])
	b.restoreImage(images[b])
	s.connectOnly(a, b, c)
	return committed
}

func TestRequiredCommitRefusesOnlyAColdStartThatLacksIt(t *testing.T) {
	runScenarios(t, []scenario{
		{"two old images beside a lagging voter", 3, func(s *script, a, b, c *host) {
			committed := s.rollBackTwoOfThree(a, b, c)
			a.process.replica.RequireCommit(committed) // One objection suffices.
			s.expectNoService(a, b, c)
		}},
		{"power failure with a lagging and a wiped disk", 3, func(s *script, a, b, c *host) {
			s.connectOnly(a, b)
			s.commitWrites(3)
			committed := raft.Position{Index: a.process.state.Commit, Term: a.process.state.Term}
			s.rebootAll()
			a.wipeDisk()
			for _, member := range s.members {
				member.process.replica.RequireCommit(committed)
			}
			s.restoreFullStrength()
		}},
		{"reboot beside a leader while the archive does not answer", 3, func(s *script, a, _, c *host) {
			c.rebootHost()
			c.process.replica.RequireCommit(raft.UnknownCommit)
			s.waitUntilReady(c)
			a.killProcess()
			s.commitWrites(1)
		}},
	})
}

func TestRolledBackMajorityWithoutAnArchiveServesNothing(t *testing.T) {
	expectKnownBug(t, ViolationLostCommit, scenario{"core-1", 3, func(s *script, a, b, c *host) {
		s.rollBackTwoOfThree(a, b, c)
		s.expectNoService(a, b, c)
	}})
}
