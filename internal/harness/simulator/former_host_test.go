package simulator

import (
	"slices"
	"strings"
	"testing"
	"time"

	"quorate/internal/consensus/identity"
	"quorate/internal/consensus/raft"
	"quorate/internal/storage/filesystem"
	"quorate/internal/storage/filesystem/memoryfs"
)

var formerHostScenarios = []scenario{
	{"repaired disk returns to its former host", 5, runReturnOfRepairedDisk},
	{"repaired disk returns with a shutdown record", 3, runReturnWithShutdownRecord},
	{"unrepaired images return to their former hosts", 3, runReturnOfUnrepairedImages},
	{"images restored in place after the return", 3, runRestoreAfterReturn},
	{"image that started elsewhere is restored in place", 3, runRestoreOfStartedImage},
	{"image with two incarnations starts on a new host and is restored in place", 3, runRestoreOfExtendedImage},
	{"image drops its first incarnation on a former host and is restored in place", 3, runRestoreOfShortenedImage},
	{"complete disk drops its first incarnation on a former host and returns", 3, runReturnOfShortenedDisk},
	{"complete disk returns to its former host", 3, runReturnOfCompleteDisk},
	{"original disk moves to the host of a stopped copy", 3, runMoveToHostOfStoppedCopy},
	{"majority restored in place during the upgrade", 3, runRestoreBesideEarlierTokens},
	{"image lacks only a vote", 3, runRestoreWithoutVote},
	{"truncated disk returns to its former host", 3, runReturnOfTruncatedDisk},
}

func TestFormerHosts(t *testing.T) { runScenarios(t, formerHostScenarios) }

func (h *host) restartWithTmpfs(tmpfs *memoryfs.FileSystem) {
	h.killProcess()
	h.changeTmpfs(tmpfs)
	h.startProcess()
}

// divergeFromHost runs h on a new host until it is ready, and then starts an earlier image on another.
// It returns the tmpfs of the former, whose token names an incarnation that the disk never had.
func (s *script) divergeFromHost(h *host) *memoryfs.FileSystem {
	image, former := h.takeImage(), memoryfs.NewTmpfs()
	h.restartWithTmpfs(former)
	s.restoreFullStrength()
	h.killProcess()
	h.changeTmpfs(memoryfs.NewTmpfs())
	h.restoreImage(image)
	s.restoreFullStrength()
	return former
}

func runReturnOfRepairedDisk(s *script, _, _, c *host) {
	c.restartWithTmpfs(s.divergeFromHost(c))
	s.members[3].wipeDisk()
	s.members[4].wipeDisk()
	s.restoreFullStrength()
}

func runReturnWithShutdownRecord(s *script, _, b, c *host) {
	former := s.divergeFromHost(c)
	stopping := c.process
	b.killProcess()
	c.stopGracefully(func() { c.restartWithTmpfs(former) })
	s.waitUntil("the stop", func() bool { return !stopping.isRunning() })
	s.waitUntilReady(c)
	expected := stopping.self.Lineage
	s.expectTrue(slices.Equal(c.process.self.Lineage, expected), "lineage %v, not %v", expected, c.process.self.Lineage)
	s.commitWrites(1)
}

// runReturnOfUnrepairedImages rolls a majority back while the view names the incarnations that both
// histories share.
func runReturnOfUnrepairedImages(s *script, a, b, _ *host) {
	images := []volume{a.takeImage(), b.takeImage()}
	s.connectOnly(a, b)
	s.commitWrites(1)
	s.connectOnly()
	for offset, restored := range []*host{a, b} {
		restored.rebootHost()
		former := restored.tmpfs
		restored.killProcess()
		restored.changeTmpfs(memoryfs.NewTmpfs())
		restored.restoreImage(images[offset])
		restored.restartWithTmpfs(former)
	}
	s.healNetwork()
	s.expectNoService(s.members...)
}

// runRestoreAfterReturn restores images from before the lineages were shortened, on hosts that have
// only the tokens of the shortened lineages.
func runRestoreAfterReturn(s *script, a, b, _ *host) {
	formerHosts := []*memoryfs.FileSystem{s.divergeFromHost(a), s.divergeFromHost(b)}
	s.makeLeader(a)
	images := []volume{a.takeImage(), b.takeImage()}
	s.connectOnly(a, b)
	s.commitWrites(1)
	s.connectOnly()
	for offset, restored := range []*host{a, b} {
		restored.restartWithTmpfs(formerHosts[offset])
		restored.restartWithTmpfs(memoryfs.NewTmpfs())
		restored.restoreImage(images[offset])
	}
	s.healNetwork()
	s.expectNoService(s.members...)
}

func runRestoreOfStartedImage(s *script, a, b, _ *host) {
	s.restoreStartedImage(a, b, memoryfs.NewTmpfs())
}

func runRestoreOfExtendedImage(s *script, a, b, _ *host) {
	s.restoreOnNewHost(b)
	s.restoreStartedImage(a, b, memoryfs.NewTmpfs())
}

func runRestoreOfShortenedImage(s *script, a, b, _ *host) {
	s.restoreStartedImage(a, b, s.restoreOnNewHost(b))
}

// restoreOnNewHost runs an earlier image of h on a new host until it is a voter. It returns the tmpfs of the
// previous host, whose token refutes the incarnation of that image.
func (s *script) restoreOnNewHost(h *host) *memoryfs.FileSystem {
	image, previous := h.takeImage(), h.tmpfs
	s.restoreFullStrength()
	h.killProcess()
	h.changeTmpfs(memoryfs.NewTmpfs())
	h.restoreImage(image)
	s.restoreFullStrength()
	return previous
}

// restoreStartedImage commits a write on a and b, starts an earlier image of b with otherTmpfs, returns it
// to the host of b, and wipes a. No disk has the write then, so no leader may serve.
func (s *script) restoreStartedImage(a, b *host, otherTmpfs *memoryfs.FileSystem) {
	image, former := b.takeImage(), b.tmpfs
	s.connectOnly(a, b)
	s.commitWrites(1)
	s.connectOnly()
	b.killProcess()
	b.changeTmpfs(otherTmpfs)
	b.restoreImage(image)
	b.restartWithTmpfs(former)
	a.wipeDisk()
	s.healNetwork()
	s.expectNoService(s.members...)
}

func runReturnOfCompleteDisk(s *script, a, b, _ *host) {
	s.returnCompleteDisk(a, b, memoryfs.NewTmpfs())
}

func runReturnOfShortenedDisk(s *script, a, b, _ *host) {
	s.returnCompleteDisk(a, b, s.restoreOnNewHost(b))
}

// returnCompleteDisk commits a write on a and b, starts the disk of b with otherTmpfs, returns it to the host
// of b, and wipes a. The cluster must recover.
func (s *script) returnCompleteDisk(a, b *host, otherTmpfs *memoryfs.FileSystem) {
	former := b.tmpfs
	s.connectOnly(a, b)
	s.commitWrites(1)
	s.connectOnly()
	b.restartWithTmpfs(otherTmpfs)
	b.restartWithTmpfs(former)
	a.wipeDisk()
	s.restoreFullStrength()
}

func runMoveToHostOfStoppedCopy(s *script, _, b, c *host) {
	clone := c.startClone(c.takeImage())
	s.runFor(time.Second)
	clone.destroyHost()
	s.restoreFullStrength()
	c.restartWithTmpfs(clone.tmpfs)
	b.wipeDisk()
	s.restoreFullStrength()
}

// runRestoreBesideEarlierTokens gives the hosts what release 0.5.0 leaves: a lineage file beside each token, and no mark.
func runRestoreBesideEarlierTokens(s *script, a, b, _ *host) {
	images := []volume{a.takeImage(), b.takeImage()}
	s.connectOnly(a, b)
	s.commitWrites(1)
	s.killHosts(a, b)
	for offset, restored := range []*host{a, b} {
		for _, path := range restored.tmpfs.ListPaths() {
			s.expectTrue(!strings.HasSuffix(path, ".mark") || restored.tmpfs.Remove(path) == nil, "the removal of %s", path)
			s.expectTrue(!strings.HasSuffix(path, ".token") || filesystem.ReplaceFile(restored.tmpfs, path+".lineage", nil) == nil, "a lineage file")
		}
		restored.restoreImage(images[offset])
	}
	s.healNetwork()
	s.expectNoService(s.members...)
}

func runRestoreWithoutVote(s *script, a, _, c *host) {
	s.runFor(time.Second)
	image, term := c.takeImage(), c.process.state.Term
	s.holdPackets(func(sent *packet) bool { return sent.Message.Kind == raft.MessageVoteReply })
	a.killProcess()
	s.waitUntil("a vote", func() bool {
		return c.process.record.hardState.Term > term && c.process.record.hardState.VotedFor != [16]byte{}
	})
	c.restoreImage(image)
	s.expectContinuity(c, identity.ContinuityErased)
	s.restoreFullStrength()
}

// runReturnOfTruncatedDisk replaces an entry of b by one of an earlier term, as in figure 8 of the Raft paper.
func runReturnOfTruncatedDisk(s *script, a, b, c *host) {
	s.config.MaxAppendBytes = 1
	s.restartProcesses()
	s.restoreFullStrength()
	s.makeLeader(a)
	firstTerm := a.process.state.Term
	s.connectOnly(b, c)
	a.process.submitWrites(1)
	s.holdPackets(func(sent *packet) bool {
		return sent.Message.Kind == raft.MessageAppend || sent.source == c && sent.Message.Kind == raft.MessageProbe
	})
	s.waitUntil("an entry that only b has", func() bool {
		return b.process.state.IsLeader && b.process.state.DurableIndex == b.process.state.LastIndex
	})
	strayTerm := b.process.state.Term
	s.connectOnly(a, c)
	s.holdPackets(func(sent *packet) bool {
		return s.isAppendTo(sent, b) && slices.ContainsFunc(sent.Message.Entries, func(entry raft.Entry) bool { return entry.Term > firstTerm })
	})
	s.waitUntil("the third term", func() bool { return a.process.state.IsServing && a.process.state.Term > strayTerm })
	s.healNetwork()
	s.waitUntil("the truncation", func() bool { return b.process.state.LastTerm == firstTerm })
	s.runFor(100 * time.Millisecond)
	former := b.tmpfs
	b.restartWithTmpfs(memoryfs.NewTmpfs())
	b.restartWithTmpfs(former)
	s.expectContinuity(b, identity.ContinuityExtended)
	s.restoreFullStrength()
}
