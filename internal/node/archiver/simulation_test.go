package archiver

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"quorate/api"
	"quorate/internal/harness/require"
	"quorate/internal/storage/archive"
	"quorate/internal/storage/pagestore"
)

var seedCount = flag.Uint64("archive-seeds", 40, "number of seeds of each simulation of the archive")

// simulation applies random faults to a cluster and its archive.
type simulation struct {
	*simulatedCluster
	clockErrors []time.Duration
	trace       []string
}

func chooseElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

func (s *simulation) record(format string, arguments ...any) {
	s.trace = append(s.trace, fmt.Sprintf("\n%s at index %d, clock %s: ", archive.FormatTime(time.Now()), len(s.entries), archive.FormatTime(s.readClock()))+fmt.Sprintf(format, arguments...))
}

func (s *simulation) writeFor(duration time.Duration) {
	for end := time.Now().Add(duration); time.Now().Before(end); {
		time.Sleep(time.Duration(1+s.random.IntN(700))*time.Millisecond + time.Microsecond)
		synctest.Wait()
		s.appendEntry(s.random.IntN(8) > 0)
	}
}

// replaceLeader runs change while the cluster has no leader. Without one, the hosts keep their memory.
func (s *simulation) replaceLeader(description string, change func()) {
	s.stopLeader()
	time.Sleep(chooseElement(s.random, 50*time.Millisecond, 3*time.Second))
	s.clockOffset.Store(int64(chooseElement(s.random, s.clockErrors...)))
	reported := api.Archive{}
	if change != nil {
		change()
	} else if s.random.IntN(4) > 0 {
		reported = s.leader.GetStatus()
	}
	s.record("%s", description)
	s.startLeader(reported)
}

func (s *simulation) injectFault() {
	keptCount := max(1, len(s.entries)-chooseElement(s.random, 0, 1, 3, 12))
	for _, recovery := range s.leadership.RecoveryTimes { // An older disk would belong to the former cluster.
		keptCount = max(keptCount, int(recovery.Index)+1)
	}
	switch s.random.IntN(9) {
	case 0, 1:
		s.replaceLeader("leader change", nil)
	case 2:
		s.replaceLeader("cold start", func() { s.rebootHosts(len(s.entries), false) })
	case 3:
		s.replaceLeader("rollback", func() { s.rebootHosts(keptCount, false) })
	case 4:
		s.replaceLeader("recovery", func() { s.rebootHosts(keptCount, true); s.recoverCluster() })
	case 5:
		s.record("outage")
		s.store.failAfter(s.random.IntN(12))
	case 6:
		s.record("end of an outage")
		s.store.failAfter(-1)
	case 7: // A node keeps unarchived entries unless its disk is short of space.
		s.compactLog(chooseElement(s.random, max(s.leader.GetStatus().ArchivedIndex, 1)-1, uint64(len(s.entries)-1)))
		s.record("compaction to %d", s.compactedIndex)
	case 8:
		s.clockOffset.Store(int64(chooseElement(s.random, s.clockErrors...)))
		s.record("clock step")
	}
}

// restorePage returns the restored database, which is nil if it is empty.
func (s *simulation) restorePage(history string, target archive.Target) (page []byte, _ error) {
	coverages, err := s.options.Archive.ListCoverage(s.t.Context(), history)
	if err != nil {
		return nil, err
	}
	coverage, err := archive.SelectHistory(coverages, target)
	if err != nil {
		return nil, err
	}
	destination := openMemoryPages(s.t)
	defer destination.Close()
	if _, err := coverage.Restore(s.t.Context(), target, destination, func(string, int64, bool) func(int64) { return func(int64) {} }); err != nil {
		return nil, err
	}
	version := destination.Acquire()
	defer version.Release()
	if version.PageCount(0) > 0 {
		page = make([]byte, pagestore.PageSize)
		err = version.ReadPage(0, 0, page)
	}
	return page, err
}

func (s *simulation) listLogs() []abandonedLog {
	return append(slices.Clip(s.abandoned), abandonedLog{entries: s.entries, keptCount: len(s.entries)})
}

// wasCurrentAt reports whether page was the database at instant, by a clock without error.
func (s *simulation) wasCurrentAt(page []byte, instant time.Time) bool {
	current := &loggedEntry{}
	for _, log := range s.listLogs() {
		for _, entry := range log.entries {
			if entry.trueTime.Before(instant) && !entry.trueTime.Before(current.trueTime) {
				current = entry
			}
		}
	}
	return instant.Before(time.Now()) && bytes.Equal(page, current.page)
}

// isExactAt reports whether page has the writes of one log that are stamped before instant, and no others. That log must
// not have been abandoned by then, and must not lack an earlier write unless that had been lost by then.
func (s *simulation) isExactAt(page []byte, instant time.Time) bool {
	isEarlier := func(entry *loggedEntry) bool { return !entry.stamp.IsZero() && entry.stamp.Before(instant) }
	logs := s.listLogs()
	for offset, log := range logs {
		end, expected := len(log.entries), []byte(nil)
		for end > 0 && !isEarlier(log.entries[end-1]) {
			end--
		}
		if end > 0 {
			expected = log.entries[end-1].page
		}
		hasLaterWrite := slices.ContainsFunc(log.entries[:end], func(entry *loggedEntry) bool { return !entry.stamp.Before(instant) })
		lacksWrite := slices.ContainsFunc(logs[:offset], func(former abandonedLog) bool {
			return !instant.After(former.lostAt) && slices.ContainsFunc(former.knownLosses, isEarlier) && end <= former.keptCount
		})
		isOutdated := end > log.keptCount && slices.ContainsFunc(logs[offset+1:], func(later abandonedLog) bool {
			return slices.ContainsFunc(later.entries, func(entry *loggedEntry) bool { return isEarlier(entry) && !slices.Contains(log.entries, entry) })
		})
		if bytes.Equal(page, expected) && !hasLaterWrite && !lacksWrite && !isOutdated {
			return true
		}
	}
	return false
}

func (s *simulation) describePage(page []byte) string {
	for offset, log := range s.listLogs() {
		if index := slices.IndexFunc(log.entries, func(entry *loggedEntry) bool { return bytes.Equal(entry.page, page) }); index >= 0 {
			return fmt.Sprintf("the state at index %d of log %d", index+1, offset)
		}
	}
	return "a state that never existed"
}

// checkRestores returns the number of targets that were not refused, and an error for a time that restores another state.
func (s *simulation) checkRestores() (restoredCount int, _ error) {
	for range 20 {
		entry := chooseElement(s.random, chooseElement(s.random, s.listLogs()...).entries...)
		if page, err := s.restorePage("", archive.Target{Index: entry.Index}); err == nil {
			if restoredCount++; !slices.ContainsFunc(s.listLogs(), func(log abandonedLog) bool {
				return entry.Index <= uint64(len(log.entries)) && bytes.Equal(log.entries[entry.Index-1].page, page)
			}) {
				s.t.Fatalf("index %d restores %s:%s", entry.Index, s.describePage(page), s.trace)
			}
		}
		instant := entry.stamp.Add(chooseElement(s.random, 0, time.Millisecond, 400*time.Millisecond, 2*time.Second))
		if page, err := s.restorePage("", archive.Target{Time: instant}); err == nil && !entry.stamp.IsZero() {
			if restoredCount++; !s.isExactAt(page, instant) && !slices.ContainsFunc(s.clockErrors, func(offset time.Duration) bool {
				return s.wasCurrentAt(page, instant.Add(-offset))
			}) {
				return restoredCount, fmt.Errorf("%s, near index %d, restores %s:%s", archive.FormatTime(instant), entry.Index, s.describePage(page), s.trace)
			}
		}
	}
	return restoredCount, nil
}

func runSimulation(t *testing.T, seed uint64, clockErrors []time.Duration) (restoredCount int, _ error) {
	cluster := &simulatedCluster{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), store: &memoryStore{objects: map[string][]byte{}, remainingCount: -1}, pages: openMemoryPages(t),
	}
	cluster.options = Options{
		Archive: archive.New(cluster.store, nil), LogInterval: DefaultLogInterval, BytesPerSecond: DefaultBytesPerSecond, ReadClock: cluster.readClock,
		CheckpointInterval: chooseElement(cluster.random, 4*time.Second, time.Hour), Retention: chooseElement(cluster.random, 15*time.Second, DefaultRetention),
	}
	s := &simulation{simulatedCluster: cluster, clockErrors: clockErrors}
	s.rebootHosts(0, false)
	s.leadership = Leadership{ClusterName: "freight", ClusterID: "ab", EmptyAt: time.Now()}
	s.startLeader(api.Archive{})
	defer func() { s.stopLeader(); require.NoError(t, s.pages.Close()) }()
	for range 2 + s.random.IntN(10) {
		s.writeFor(chooseElement(s.random, time.Millisecond, time.Second, 6*time.Second))
		s.injectFault()
	}
	s.store.failAfter(-1)
	s.clockOffset.Store(0)
	s.record("end of the faults")
	s.writeFor(5 * time.Second)
	time.Sleep(5 * time.Second)
	s.stopLeader()
	status := s.leader.GetStatus()
	if page, err := s.restorePage(status.History, archive.Target{}); err != nil || !bytes.Equal(page, s.getLastEntry().page) {
		t.Fatalf("the latest state of history %s is %s, with error %v and status %q:%s", status.History, s.describePage(page), err, status.Error, s.trace)
	}
	return s.checkRestores()
}

func listSeeds() (seeds []uint64) {
	for seed := range *seedCount {
		seeds = append(seeds, seed)
	}
	return seeds
}

// runSeeds returns an inexact restore of a time. Any other violation fails the test.
func runSeeds(t *testing.T, seeds []uint64, clockErrors ...time.Duration) (violation error) {
	// The shared compressors create their channels at their first use, which must be outside synctest.
	_, err := readLastEntry(t.Context(), newHistoryFixture(t).history)
	require.NoError(t, err)
	totalCount := 0
	for _, seed := range seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				restoredCount, err := runSimulation(t, seed, clockErrors)
				if totalCount += restoredCount; err != nil {
					violation = fmt.Errorf("seed %d: %w", seed, err)
				}
			})
		})
	}
	if t.Logf("%d of at most %d targets were restored", totalCount, 40*len(seeds)); totalCount == 0 {
		t.Error("every restore was refused")
	}
	return violation
}

func TestRestoreIsExactOrRefused(t *testing.T) {
	require.NoError(t, runSeeds(t, listSeeds(), 0))
}

func TestRestoreIsWithinTheSkewOfTheClocksOrRefused(t *testing.T) {
	require.NoError(t, runSeeds(t, listSeeds(), 0, 0, -2*time.Second, 2*time.Second))
}

var wrongClockErrors = []time.Duration{0, 0, 0, -30 * time.Hour, 30 * time.Hour}

func TestTimeBeforeAColdStartUnderAWrongClockIsExactOrRefused(t *testing.T) {
	require.NoError(t, runSeeds(t, []uint64{31, 66, 76, 98, 107, 112}, wrongClockErrors...))
}

// journal/decisions/archive-simulation.md describes the bug.
func TestKnownBugRepeatedWrongClocksRestoreAnotherTime(t *testing.T) {
	if runSeeds(t, []uint64{88, 115, 123, 143, 152, 215, 269}, wrongClockErrors...) == nil {
		t.Error("every restore is exact, so make this a regular test of all seeds")
	}
}
