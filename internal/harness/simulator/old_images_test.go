package simulator

import (
	"errors"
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
	{"replica outlives a cold start from old images", 3, runReadOnAbandonedReplica},
	{"abandoned disk offers a snapshot", 3, runSnapshotOfAbandonedTimeline},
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
	{"restored memory after two peers exchanged their addresses", 3, func(s *script, a, b, c *host) {
		a.process.replica.Placement.SetConditions(placement.Conditions{}) // The pair of b, which will be outdated, comes last.
		s.runFor(time.Second)
		s.exchangeHealthMessages()
		a.killProcess()
		b.killProcess()
		a.address, b.address = b.address, a.address
		a.startProcess()
		s.waitForLeader()
		s.makeLeader(a)
		s.exchangeHealthMessages()
		restoreMemory := s.takeMemorySnapshot(c)
		s.runFor(time.Second)
		restoreMemory()
		s.runFor(2 * time.Second)
		s.expectTrue(c.process.store.Continuity == identity.ContinuityErased, "the echo to reveal the rollback")
	}},
	{"restored leader appends before it gets an echo", 3, runAppendOfRestoredLeader},
	{"restored leader appends before it meets its successor", 3, runReturnOfRestoredLeader},
	{"restored memory is asked for its term", 3, func(s *script, _, b, c *host) {
		s.exchangeHealthMessages()
		restoreMemory := s.takeMemorySnapshot(c)
		s.runFor(time.Second)
		hasAnswered := false
		s.interceptPacket = func(sent *packet) bool {
			hasAnswered = hasAnswered || sent.source == c && sent.Message.Kind == raft.MessageTermReply
			return sent.Address == c.address && sent.Message.Kind != raft.MessageTermRequest
		}
		s.dropPacketsInFlight()
		restoreMemory()
		b.process.replica.Endpoint().SendMessage(c.address, raft.Message{Kind: raft.MessageTermRequest, To: c.process.self.Incarnation()})
		b.process.collectOutputs()
		s.runFor(20 * time.Millisecond)
		s.expectTrue(!hasAnswered, "no confirmation of a read with a term that may be outdated")
	}},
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

// copyState copies the structs, slices and maps of source, and a leader's progress of each peer. It shares what other pointers refer to.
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
	case reflect.Pointer:
		if !value.IsNil() && value.Type().Elem().Name() == "progress" {
			copied := reflect.New(value.Type().Elem())
			copied.Elem().Set(value.Elem())
			value.Set(copied)
			detachValue(copied.Elem(), replacements)
		}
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
		if member.process != nil {
			member.process.replica.Placement.SetConditions(placement.Conditions{})
		}
	}
	s.runFor(time.Second)
}

// takeMemorySnapshot returns the function that restores target with its memory.
func (s *script) takeMemorySnapshot(target *host) (restore func()) {
	before := target.process
	before.writeCheckpoint()
	image, tmpfs, memory := target.takeImage(), target.tmpfs.Clone(), copyState(before.replica.Core, nil)
	return func() {
		target.haltProcess()
		s.hasMemorySnapshot, before.record.persistCount, target.tmpfs = true, 0, tmpfs
		target.restoreImage(image)
		*target.process.replica.Core = *copyState(memory, map[any]any{before.store: target.process.store})
		target.process.state = target.process.replica.State() // A restored leader has won no election.
		target.process.replica.Placement.SetConditions(placement.Conditions{})
	}
}

// runAppendOfRestoredLeader lets a give c another entry with the term and the index of one that a and b have committed.
func runAppendOfRestoredLeader(s *script, a, b, c *host) {
	s.exchangeHealthMessages()
	restoreMemory := s.takeMemorySnapshot(a)
	s.runFor(time.Second)
	s.interceptPacket = func(sent *packet) bool { return s.isAppendTo(sent, c) }
	s.commitWrites(1)
	s.connectOnly()
	s.dropPacketsInFlight()
	restoreMemory()
	s.interceptPacket = nil
	s.connectOnly(a, c)
	lastIndex := c.process.state.LastIndex
	a.process.replica.ProposeTimeRecord()
	a.process.collectOutputs()
	s.runFor(100 * time.Millisecond)
	s.expectTrue(c.process.state.LastIndex == lastIndex, "the follower to refuse the entry")
	s.restoreFullStrength()
}

// runReturnOfRestoredLeader gives a another entry with the term and the index of one that all have committed. It then hears only
// the appends and heartbeats of the next leader.
func runReturnOfRestoredLeader(s *script, a, b, c *host) {
	s.exchangeHealthMessages()
	restoreMemory := s.takeMemorySnapshot(a)
	s.runFor(time.Second)
	s.commitWrites(1)
	s.runFor(100 * time.Millisecond)
	s.connectOnly(b, c)
	s.waitUntil("another leader", func() bool { return b.process.state.IsServing || c.process.state.IsServing })
	restoreMemory()
	a.process.replica.ProposeTimeRecord()
	a.process.collectOutputs()
	s.runFor(50 * time.Millisecond)
	s.interceptPacket = func(sent *packet) bool {
		return sent.Address == a.address && sent.Message.Kind != raft.MessageAppend && sent.Message.Kind != raft.MessageHeartbeat
	}
	s.connectOnly(a, b, c)
	s.runFor(time.Second)
	s.interceptPacket = nil
	s.restoreFullStrength()
	s.expectTrue(a.process.store.Continuity == identity.ContinuityErased, "the echo to reveal the rollback")
}

// runRestoreOfMemory rolls c back to before a write that only a and c have. c then runs alone for longer than it lost,
// and the processes of restarted start again.
func runRestoreOfMemory(s *script, a, b, c *host, restarted ...*host) {
	s.exchangeHealthMessages()
	restoreMemory := s.takeMemorySnapshot(c)
	s.interceptPacket = func(sent *packet) bool { return s.isAppendTo(sent, b) }
	s.commitWrites(1)
	s.runFor(300 * time.Millisecond)
	a.killProcess()
	s.connectOnly()
	s.dropPacketsInFlight()
	restoreMemory()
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

func runReadOnAbandonedReplica(s *script, a, b, c *host) {
	s.usesTimelines = true
	reader, voters := s.startReplicas(1)[0], []*host{a, b, c}
	images, history := []volume{a.takeImage(), b.takeImage(), c.takeImage()}, copyState(&s.checker, nil)
	for range 20 {
		s.commitWrites(1)
	}
	s.runFor(200 * time.Millisecond)
	s.connectOnly(voters...)
	for offset, voter := range voters {
		voter.cutPower()
		voter.volume = images[offset]
	}
	s.dropPacketsInFlight()
	s.checker = *history

	requestCount, dropsAcknowledgements := 0, true
	s.interceptPacket = func(sent *packet) bool {
		kind := sent.Message.Kind
		if kind == raft.MessageReadRequest {
			requestCount++
		}
		s.expectTrue(kind != raft.MessageReadReply || !sent.Message.IsGranted, "no read on the abandoned timeline")
		s.expectTrue(!s.isAppendTo(sent, reader) || len(sent.Message.Entries) == 0, "no entry for the abandoned log")
		return dropsAcknowledgements && sent.source == reader && kind == raft.MessageAcknowledge
	}
	s.startHosts(voters...)
	s.commitWrites(1)
	s.healNetwork()
	for step := range 200 {
		dropsAcknowledgements = step < 100
		reader.process.submitRead()
		s.runFor(5 * time.Millisecond)
	}
	s.expectTrue(requestCount > 0, "the replica to request a read")
}

func runSnapshotOfAbandonedTimeline(s *script, a, b, c *host) {
	s.usesTimelines = true
	images, history := []volume{a.takeImage(), b.takeImage(), c.takeImage()}, copyState(&s.checker, nil)
	startFromImages := func(writeCount int) raft.Base {
		for offset, member := range s.members {
			member.cutPower()
			member.volume = images[offset].cloneVolume()
		}
		s.dropPacketsInFlight()
		s.checker = *copyState(history, nil)
		s.restoreFullStrength()
		for range writeCount {
			s.commitWrites(1)
		}
		s.runFor(200 * time.Millisecond)
		return c.process.database.base
	}
	abandoned, current := startFromImages(20), startFromImages(1)
	s.expectTrue(errors.Is(b.process.replica.CheckSnapshot(abandoned), raft.ErrForeignSnapshot), "a refusal of the abandoned timeline")
	s.expectTrue(b.process.replica.CheckSnapshot(current) == nil, "the current timeline to be accepted")
}
