package simulator

import (
	"testing"
	"time"

	"quorate/internal/consensus/identity"
	"quorate/internal/consensus/raft"
)

var logDamageScenarios = []scenario{
	{"every other log is damaged when a lagging follower returns", 5, runDamageOnEveryLeader},
	{"damaged entry that the database lacks", 3, runDamageBeyondCheckpoint},
	{"scrub finds damage that only the memory covers", 3, runScrubBeforeCheckpoint},
	{"damaged entry that may be uncommitted", 3, runUncommittedDamage},
}

func TestLogDamage(t *testing.T) { runScenarios(t, logDamageScenarios) }

// fillSegments restarts the running processes with little memory for entries, and commits enough for several segments.
func (s *script) fillSegments() {
	s.config.MaxTailBytes = 100
	s.restartProcesses()
	for range 200 {
		s.commitWrites(1)
	}
	s.runFor(200 * time.Millisecond)
}

func (s *script) damageSegment(target *host, position int) *raft.UnreadableError {
	found := target.damageSealedSegment(target.listSegmentPaths()[position], segmentSize/2, target.process.state.Commit)
	s.expectTrue(found != nil, "damage in segment %d of %s", position, target)
	return found
}

func (s *script) expectUnchangedIncarnations(run func()) {
	before := s.waitForLeader().state.LatestView
	run()
	s.restoreFullStrength()
	for _, member := range s.members {
		s.expectTrue(before.HasIncarnation(member.process.self.Incarnation()), "%s to keep its incarnation", member)
	}
}

func runDamageOnEveryLeader(s *script, _, _, _ *host) {
	s.expectUnchangedIncarnations(func() {
		s.connectOnly(s.members[:4]...)
		s.fillSegments()
		for offset, member := range s.members[:4] {
			_ = s.damageSegment(member, 1+offset%2)
		}
		s.healNetwork()
		s.waitUntilReady(s.members[4])
	})
}

func runDamageBeyondCheckpoint(s *script, _, b, c *host) {
	s.expectUnchangedIncarnations(func() {
		s.fillSegments()
		_ = s.damageSegment(b, 1)
		_ = s.damageSegment(c, 2)
		s.restartProcesses() // No checkpoint exists, so each process replays its whole log.
		s.runFor(3 * time.Second)
	})
}

func runScrubBeforeCheckpoint(s *script, _, _, c *host) {
	s.fillSegments()
	found := s.damageSegment(c, 1)
	c.process.replica.ReportLogDamage(found)
	s.expectTrue(c.process.replica.State().BaseIndex <= c.volume.checkpoint.base.Index, "the checkpoint to cover the compacted entries")
	s.runFor(time.Second)
	s.expectTrue(c.process.state.BaseIndex >= found.Last && c.process.scrubLog() == nil, "the damage to be gone")
}

// runUncommittedDamage leaves the newest log unreadable. If its process still voted by it, no cold start could succeed.
func runUncommittedDamage(s *script, a, b, c *host) {
	s.fillSegments()
	s.makeLeader(a)
	s.connectOnly(a)
	for range 100 {
		a.process.submitWrites(1)
		a.process.replica.ProposeTimeRecord()
		s.runFor(5 * time.Millisecond)
	}
	paths := a.listSegmentPaths()
	s.expectTrue(a.volume.files.FlipByte(paths[len(paths)-2], segmentSize/2) == nil, "a flipped byte")
	found := a.process.scrubLog()
	s.expectTrue(found != nil && found.First > a.process.state.Commit, "damage after the commit index, not %v", found)
	c.cutPower()
	s.connectOnly(a, b)
	s.waitUntil("the erasure", func() bool { return a.process != nil && a.process.store.Continuity == identity.ContinuityErased })
	s.restoreFullStrength()
}
