package simulator

import (
	"strings"
	"testing"
	"time"

	"quorate/internal/storage/filesystem/memoryfs"
)

var formerHostScenarios = []scenario{
	{"repaired disk returns to its former host", 5, runReturnOfRepairedDisk},
	{"repaired disk returns with a shutdown record", 3, runReturnWithShutdownRecord},
	{"unrepaired images return to their former hosts", 3, runReturnOfUnrepairedImages},
	{"images restored in place after the return", 3, runRestoreAfterReturn},
	{"image that started elsewhere is restored in place", 3, runRestoreOfStartedImage},
	{"complete disk returns to its former host", 3, runReturnOfCompleteDisk},
	{"original disk moves to the host of a stopped copy", 3, runMoveToHostOfStoppedCopy},
}

func TestFormerHosts(t *testing.T) { runScenarios(t, formerHostScenarios) }

func (h *host) restartWithTmpfs(tmpfs *memoryfs.FileSystem) {
	h.killProcess()
	h.changeTmpfs(tmpfs)
	h.startProcess()
}

// divergeFromHost runs h on a new host until it is ready, and then starts an earlier image on another.
// It returns the tmpfs of the former, whose token names an incarnation that the disk never had. Like a
// token of release 0.4.0, it has no progress file.
func (s *script) divergeFromHost(h *host) *memoryfs.FileSystem {
	image, former := h.takeImage(), memoryfs.NewTmpfs()
	h.restartWithTmpfs(former)
	s.restoreFullStrength()
	h.killProcess()
	h.changeTmpfs(memoryfs.NewTmpfs())
	h.restoreImage(image)
	s.restoreFullStrength()
	for _, path := range former.ListPaths() {
		s.expectTrue(!strings.HasSuffix(path, ".progress") || former.Remove(path) == nil, "the removal of %s", path)
	}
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
	s.expectTrue(c.process.self.Incarnation() == stopping.self.Incarnation() && len(c.process.self.Lineage) == 1,
		"the same incarnation, without those that the former host had")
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
	image, former := b.takeImage(), b.tmpfs
	s.connectOnly(a, b)
	s.commitWrites(1)
	s.connectOnly()
	b.killProcess()
	b.changeTmpfs(memoryfs.NewTmpfs())
	b.restoreImage(image)
	b.restartWithTmpfs(former)
	a.wipeDisk()
	s.healNetwork()
	s.expectNoService(s.members...)
}

func runReturnOfCompleteDisk(s *script, a, b, _ *host) {
	former := b.tmpfs
	s.connectOnly(a, b)
	s.commitWrites(1)
	s.connectOnly()
	b.restartWithTmpfs(memoryfs.NewTmpfs())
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
