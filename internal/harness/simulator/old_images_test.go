package simulator

import (
	"reflect"
	"strings"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"quorate/internal/consensus/identity"
	"quorate/internal/consensus/placement"
	"quorate/internal/consensus/raft"
)

var oldImageScenarios = []scenario{
	{"newer disk returns after a cold start from old images", 3, runReturnOfAbandonedTimeline},
	{"disk misses more cold starts than a view lists", 3, func(s *script, a, b, c *host) {
		s.usesTimelines = true
		s.rebootAll()
		s.restoreFullStrength()
		lagging := c.takeImage()
		for range 34 {
			s.rebootAll()
			s.restoreFullStrength()
		}
		c.cutPower()
		c.volume = lagging
		s.rebootAll()
		s.restoreFullStrength()
	}},
	{"cold start from old logs", 3, func(s *script, _, _, c *host) {
		s.logAge = raft.LogAgeOld
		s.rebootAll()
		c.wipeDisk()
		s.expectNoService(s.members...)
		c.process.replica.SetLogAge(raft.LogAgeConfirmed) // An operator may ask any node.
		s.restoreFullStrength()
	}},
	{"old logs without a cold start", 3, func(s *script, _, _, c *host) {
		s.logAge = raft.LogAgeOld
		s.restartProcesses()
		s.restoreFullStrength()
		c.rebootHost()
		s.restoreFullStrength()
	}},
	{"old logs beside a process that had a leader", 3, func(s *script, a, b, _ *host) {
		s.logAge = raft.LogAgeOld
		a.rebootHost()
		b.rebootHost()
		s.restoreFullStrength()
	}},
	{"old logs beside a learner without entries", 3, func(s *script, a, b, c *host) {
		learner := s.addNode()
		s.interceptPacket = func(sent *packet) bool { return s.isAppendTo(sent, learner) }
		learner.startProcess()
		s.waitUntil("the learner to have a leader", func() bool { return learner.process.state.Leader != nil })
		s.runFor(time.Second)
		s.expectTrue(learner.process.state.LastIndex == 0, "an empty log on the learner")
		s.logAge = raft.LogAgeOld
		for _, voter := range []*host{a, b, c} {
			voter.cutPower()
		}
		s.startHosts(a, b, c)
		s.expectNoService(a, b, c)
		s.interceptPacket = nil
		a.process.replica.SetLogAge(raft.LogAgeConfirmed)
		s.waitForLeader()
	}},
	{"restored memory beside a failed leader", 3, func(s *script, a, b, c *host) { runRestoreOfMemory(s, a, b, c) }},
	{"restored memory and a restart of the process", 3, func(s *script, a, b, c *host) { runRestoreOfMemory(s, a, b, c, c) }},
	{"restored memory and a restart of the only elector", 3, func(s *script, a, b, c *host) { runRestoreOfMemory(s, a, b, c, b) }},
	{"restart between health messages", 3, func(s *script, _, _, c *host) {
		for range 3 {
			s.exchangeHealthMessages()
			c.killProcess()
			c.startProcess()
		}
		s.exchangeHealthMessages()
	}},
	{"restart without the counter file", 3, func(s *script, _, _, c *host) {
		s.exchangeHealthMessages()
		c.killProcess()
		for _, path := range c.tmpfs.ListPaths() {
			s.expectTrue(!strings.HasSuffix(path, ".counters") || c.tmpfs.Remove(path) == nil, "the removal of the counter file")
		}
		c.startProcess()
		s.exchangeHealthMessages()
	}},
	{"restart after the counters could not be stored", 3, func(s *script, _, _, c *host) {
		s.exchangeHealthMessages()
		c.tmpfs.FailFrom(1, syscall.ENOSPC)
		s.runFor(time.Second)
		c.killProcess()
		c.startProcess()
		s.exchangeHealthMessages()
		s.expectTrue(c.process.store.Continuity == identity.ContinuityContinued, "the incarnation to continue")
	}},
}

func TestOldImages(t *testing.T) { runScenarios(t, oldImageScenarios) }

// copyState copies the structs, slices and maps of source, and shares what its pointers refer to.
func copyState[T any](source *T, replacements map[any]any) *T {
	copied := *source
	detachValue(reflect.ValueOf(&copied).Elem(), replacements)
	return &copied
}

func detachValue(value reflect.Value, replacements map[any]any) {
	value = reflect.NewAt(value.Type(), unsafe.Pointer(value.UnsafeAddr())).Elem()
	switch value.Kind() {
	case reflect.Struct:
		for index := range value.NumField() {
			detachValue(value.Field(index), replacements)
		}
	case reflect.Slice:
		value.Set(reflect.AppendSlice(reflect.Zero(value.Type()), value))
		for index := range value.Len() {
			detachValue(value.Index(index), replacements)
		}
	case reflect.Map:
		copied := reflect.MakeMap(value.Type())
		for key, element := range value.Seq2() {
			copied.SetMapIndex(key, element)
		}
		value.Set(copied)
	case reflect.Interface:
		if replacement, found := replacements[value.Interface()]; found {
			value.Set(reflect.ValueOf(replacement))
		}
	}
}

func runReturnOfAbandonedTimeline(s *script, a, b, c *host) {
	s.usesTimelines = true
	images, history := []volume{a.takeImage(), b.takeImage(), c.takeImage()}, copyState(&s.checker, nil)
	for range 3 { // The abandoned disk has the higher term.
		s.makeLeader(b)
		s.makeLeader(a)
	}
	s.commitWrites(20)
	s.runFor(200 * time.Millisecond)
	c.process.writeCheckpoint()
	c.process.replica.Compact(c.process.state.Applied, true) // A snapshot replaces even committed entries.
	s.runFor(200 * time.Millisecond)
	abandoned := c.takeImage()
	for offset, member := range s.members {
		member.cutPower()
		member.volume = images[offset]
	}
	s.dropPacketsInFlight()
	s.checker = *history
	s.restoreFullStrength()

	for _, member := range s.members {
		member.cutPower()
	}
	c.volume = abandoned
	c.isApplySuspended = true
	s.startAll()
	snapshotCount := s.statistics.SnapshotCount
	s.expectNoService(s.members...)
	s.expectTrue(s.statistics.SnapshotCount == snapshotCount, "no snapshot of the abandoned timeline")
	s.expectTrue(c.process.replica.Diagnosis().DivergedNodeID != "", "the status to name the divergence")
	c.isApplySuspended = false
	c.wipeDisk()
	s.restoreFullStrength()
}

func (s *script) exchangeHealthMessages() {
	for _, member := range s.members {
		member.process.replica.Placement.SetConditions(placement.Conditions{})
	}
	s.runFor(time.Second)
}

// runRestoreOfMemory rolls c back to before a write that only a and c have. c then runs alone for longer than it lost,
// and the processes of restarted start again.
func runRestoreOfMemory(s *script, a, b, c *host, restarted ...*host) {
	s.exchangeHealthMessages()
	before := c.process
	before.writeCheckpoint()
	image, tmpfs, memory := c.takeImage(), c.tmpfs.Clone(), copyState(before.replica.Core, nil)
	s.interceptPacket = func(sent *packet) bool { return s.isAppendTo(sent, b) }
	s.commitWrites(1)
	s.runFor(300 * time.Millisecond)
	a.killProcess()
	s.connectOnly()
	s.dropPacketsInFlight()
	c.haltProcess()
	s.hasMemorySnapshot, before.record.persistCount, c.tmpfs = true, 0, tmpfs
	c.restoreImage(image)
	*c.process.replica.Core = *copyState(memory, map[any]any{before.store: c.process.store})
	c.process.replica.Placement.SetConditions(placement.Conditions{})
	s.runFor(3 * time.Second)
	for _, member := range restarted {
		member.killProcess()
		member.startProcess()
	}
	s.connectOnly(b, c)
	s.expectNoService(b, c)
	s.expectTrue(c.process.store.Continuity == identity.ContinuityErased, "the echo to reveal the rollback")
	s.restoreFullStrength()
}
