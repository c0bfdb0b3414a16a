package simulator

import (
	"slices"
	"strings"
	"testing"
	"time"

	"quorate/internal/storage/filesystem/memoryfs"
)

// tokenFormat selects the files that a former host keeps.
type tokenFormat int

const (
	tokenWithProgress    tokenFormat = iota
	tokenWithoutProgress             // Release 0.4.0 writes no progress file.
)

var formerHostScenarios = []scenario{
	{"repaired disk returns to its former host", 5, tokenWithProgress.runReturnOfRepairedDisk},
	{"repaired disk returns to a token of 0.4.0", 5, tokenWithoutProgress.runReturnOfRepairedDisk},
	{"repaired disk returns with a shutdown record", 3, tokenWithProgress.runReturnWithShutdownRecord},
	{"repaired disk returns with a shutdown record to a token of 0.4.0", 3, tokenWithoutProgress.runReturnWithShutdownRecord},
	{"unrepaired images return to their former hosts", 3, runReturnOfUnrepairedImages},
	{"images restored in place after the return", 3, tokenWithProgress.runRestoreAfterReturn},
	{"images restored in place after the return to tokens of 0.4.0", 3, tokenWithoutProgress.runRestoreAfterReturn},
	{"image that started elsewhere is restored in place", 3, runRestoreOfStartedImage},
	{"image with two incarnations starts on a new host and is restored in place", 3, runRestoreOfExtendedImage},
	{"image drops its first incarnation on a former host and is restored in place", 3, runRestoreOfShortenedImage},
	{"complete disk drops its first incarnation on a former host and returns", 3, runReturnOfShortenedDisk},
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
// It returns the tmpfs of the former, whose token names an incarnation that the disk never had.
func (s *script) divergeFromHost(h *host, format tokenFormat) *memoryfs.FileSystem {
	image, former := h.takeImage(), memoryfs.NewTmpfs()
	h.restartWithTmpfs(former)
	s.restoreFullStrength()
	h.killProcess()
	h.changeTmpfs(memoryfs.NewTmpfs())
	h.restoreImage(image)
	s.restoreFullStrength()
	if format == tokenWithProgress {
		return former
	}
	for _, path := range former.ListPaths() {
		s.expectTrue(!strings.HasSuffix(path, ".progress") || former.Remove(path) == nil, "the removal of %s", path)
	}
	return former
}

func (format tokenFormat) runReturnOfRepairedDisk(s *script, _, _, c *host) {
	c.restartWithTmpfs(s.divergeFromHost(c, format))
	s.members[3].wipeDisk()
	s.members[4].wipeDisk()
	s.restoreFullStrength()
}

func (format tokenFormat) runReturnWithShutdownRecord(s *script, _, b, c *host) {
	former := s.divergeFromHost(c, format)
	stopping := c.process
	b.killProcess()
	c.stopGracefully(func() { c.restartWithTmpfs(former) })
	s.waitUntil("the stop", func() bool { return !stopping.isRunning() })
	s.waitUntilReady(c)
	expected := stopping.self.Lineage
	if format == tokenWithoutProgress { // The disk drops the incarnations that the former host had.
		expected = expected[len(expected)-1:]
	}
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
func (format tokenFormat) runRestoreAfterReturn(s *script, a, b, _ *host) {
	formerHosts := []*memoryfs.FileSystem{s.divergeFromHost(a, format), s.divergeFromHost(b, format)}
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
