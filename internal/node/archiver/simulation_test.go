package archiver

import (
	"bytes"
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"quorate/api"
	"quorate/internal/harness/require"
	"quorate/internal/storage/archive"
	"quorate/internal/storage/pagestore"
)

var (
	seedCount = flag.Uint64("archive-seeds", 16, "number of seeds of each simulation of the archive")
	firstSeed = flag.Uint64("archive-first-seed", 0, "first of those seeds")
)

// simulationConfig selects the faults.
type simulationConfig struct {
	clockErrors []time.Duration
	// maxSkew is the largest difference between clockErrors that the archive need not notice.
	maxSkew time.Duration
	// losesNothing excludes the faults that lose entries, so that every target must be restored.
	losesNothing bool
	changesURL   bool
	// keepsAllStates selects a retention that outlasts the simulation.
	keepsAllStates bool
	// startsUpgraded excludes inferred periods, which do not reveal every wrong clock.
	startsUpgraded bool
}

// simulation applies random faults to a cluster and its archive.
type simulation struct {
	*simulatedCluster
	config     simulationConfig
	clockSpans []clockSpan
	trace      []string
}

func chooseElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

func (s *simulation) record(format string, arguments ...any) {
	s.trace = append(s.trace, fmt.Sprintf("\n%s at index %d, clock %s: ", archive.FormatTime(time.Now()), len(s.entries), archive.FormatTime(s.readClock()))+fmt.Sprintf(format, arguments...))
}

func (s *simulation) writeFor(duration time.Duration) {
	for end := time.Now().Add(duration); time.Now().Before(end); {
		s.sleep(time.Duration(1+s.random.IntN(700))*time.Millisecond + time.Microsecond)
		s.appendEntry(s.random.IntN(8) > 0, nil)
	}
}

// setClock ends the span of the present clock now, and begins that of the next one at since.
func (s *simulation) setClock(offset time.Duration, since time.Time) {
	s.clockOffset.Store(int64(offset))
	if count := len(s.clockSpans); count > 0 {
		s.clockSpans[count-1].end, s.clockSpans[count-1].isUnwitnessed = time.Now(), s.stores[0].isFailing()
	}
	s.clockSpans = append(s.clockSpans, clockSpan{start: since, offset: offset})
}

// replaceLeader runs change while the cluster has no leader.
func (s *simulation) replaceLeader(description string, change func()) {
	s.stopLeader()
	stopTime, reported := time.Now(), s.leader.GetStatus()
	s.sleep(chooseElement(s.random, 50*time.Millisecond, 3*time.Second, 20*time.Second))
	s.setClock(chooseElement(s.random, s.config.clockErrors...), stopTime)
	if change(); s.isColdStart || s.random.IntN(4) == 0 {
		reported = api.Archive{}
	}
	s.record("%s", description)
	s.startLeader(reported)
}

func (s *simulation) injectFault() {
	keptCount := max(1, len(s.entries)-chooseElement(s.random, 0, 1, 3, 12))
	for _, recovery := range s.leadership.RecoveryTimes { // An older disk would belong to the former cluster.
		keptCount = max(keptCount, int(recovery.Index)+1)
	}
	switch kind := s.random.IntN(13); {
	case kind == 0 && s.config.changesURL && s.getLastEntry().isUpgraded:
		s.replaceLeader("URL change", s.swapArchives)
	case kind == 1 && s.config.changesURL && s.getLastEntry().isUpgraded:
		s.replaceLeader("URL change and cold start", func() { s.swapArchives(); s.rebootHosts(len(s.entries), false) })
	case kind <= 1:
		s.replaceLeader("leader change", func() {})
	case kind == 2:
		s.replaceLeader("cold start", func() { s.rebootHosts(len(s.entries), false) })
	case kind == 3:
		s.record("outage")
		s.stores[0].failAfter(s.random.IntN(12))
	case kind == 4:
		s.record("end of an outage")
		s.stores[0].failAfter(-1)
	case kind == 5:
		s.setClock(chooseElement(s.random, s.config.clockErrors...), time.Now())
		s.record("clock step")
	case kind == 6:
		s.record("idle time")
		s.sleep(8 * time.Second)
	case kind == 7:
		s.upgradeCluster()
	case kind == 8 || s.config.losesNothing:
		s.compactLog(max(s.leader.GetStatus().ArchivedIndex, 1) - 1)
		s.record("compaction to %d", s.compactedIndex)
	case kind == 9: // A node drops unarchived entries if its disk is short of space.
		s.compactLog(uint64(len(s.entries) - 1))
		s.record("compaction to %d", s.compactedIndex)
	case kind == 10:
		s.replaceLeader("rollback", func() { s.rebootHosts(keptCount, false) })
	case kind == 11:
		s.replaceLeader("recovery", func() { s.rebootHosts(keptCount, true); s.recoverCluster() })
	case s.entries[keptCount-1].isUpgraded && s.entries[keptCount-1].timeline == s.leadership.Timeline:
		s.replaceLeader("rollback with memory", func() { s.truncateLog(keptCount, false) })
	}
	s.sleep(0)
}

func (s *simulation) upgradeCluster() {
	s.record("upgrade")
	s.appendEntry(false, func(added *loggedEntry) { added.isUpgraded = true })
}

func (s *simulation) selectHistory(history string, target archive.Target) (archive.Coverage, error) {
	if previous := archive.New(s.stores[1], nil); history == "" {
		if histories, _ := previous.ListHistories(s.t.Context()); len(histories) > 0 {
			return s.options.Archive.SelectHistoryWithPrevious(s.t.Context(), previous, "", target)
		}
	}
	coverages, err := s.options.Archive.ListCoverage(s.t.Context(), history)
	if err != nil {
		return archive.Coverage{}, err
	}
	return archive.SelectHistory(s.t.Context(), coverages, target)
}

// restorePage returns the restored database, which is nil if it is empty.
func (s *simulation) restorePage(history string, target archive.Target) (page []byte, _ error) {
	coverage, err := s.selectHistory(history, target)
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

// drawTarget returns an index, a time near that of a write, or a true time.
func (s *simulation) drawTarget() archive.Target {
	entry := chooseElement(s.random, chooseElement(s.random, s.listLogs()...).entries...)
	delay := chooseElement(s.random, 0, time.Millisecond, 400*time.Millisecond, 2*time.Second)
	switch s.random.IntN(4) {
	case 0:
		return archive.Target{Index: entry.Index}
	case 1:
		return archive.Target{Time: entry.trueTime.Add(delay).Truncate(time.Millisecond)}
	}
	return archive.Target{Time: cmp.Or(entry.stamp, entry.trueTime).Add(delay).Truncate(time.Millisecond)}
}

// targetCount is the number of restores of each seed.
const targetCount = 30

// checkRestores returns the number of targets that were not refused.
func (s *simulation) checkRestores() (restoredCount int) {
	for range targetCount {
		target := s.drawTarget()
		page, err := s.restorePage("", target)
		switch {
		case err != nil && s.config.losesNothing && target.Time.Before(s.leader.GetStatus().CompleteUntil):
			s.t.Fatalf("%s is refused: %v:%s", target, err, s.trace)
		case err != nil:
		case target.Index > 0 && !s.isRightAtIndex(page, target.Index), target.Index == 0 && !s.isRightAt(page, target.Time):
			selected, _ := s.selectHistory("", target)
			s.t.Fatalf("%s restores %s from %s, with a retention of %v:%s", target, s.describePage(page), selected, s.options.Retention, s.trace)
		default:
			restoredCount++
		}
	}
	return restoredCount
}

// startSimulation returns a cluster with a leader. With an odd seed, it may still have to be upgraded from release 0.5.0.
func startSimulation(t *testing.T, seed uint64, config simulationConfig) *simulation {
	cluster := &simulatedCluster{t: t, random: rand.New(rand.NewPCG(seed, 0)), stores: [2]*memoryStore{newMemoryStore(), newMemoryStore()}, pages: openMemoryPages(t)}
	cluster.options = Options{
		LogInterval: DefaultLogInterval, BytesPerSecond: DefaultBytesPerSecond, ReadClock: cluster.readClock,
		CheckpointInterval: chooseElement(cluster.random, 4*time.Second, time.Hour), Retention: chooseElement(cluster.random, 15*time.Second, DefaultRetention),
	}
	if config.losesNothing || config.keepsAllStates {
		cluster.options.Retention = DefaultRetention
	}
	s := &simulation{simulatedCluster: cluster, config: config}
	s.mutex.Lock()
	s.setClock(0, time.Now())
	s.rebootHosts(0, false)
	s.leadership = Leadership{ClusterName: "freight", ClusterID: "ab", EmptyAt: time.Now()}
	s.sleep(10 * time.Millisecond)
	if config.startsUpgraded || seed%2 == 0 {
		s.upgradeCluster()
	}
	s.startLeader(api.Archive{})
	t.Cleanup(func() { s.stopLeader(); require.NoError(t, s.pages.Close()) })
	s.sleep(0)
	return s
}

// finish ends the faults, and requires the latest state.
func (s *simulation) finish() {
	s.setClock(0, time.Now())
	s.stores[0].failAfter(-1)
	s.stores[1].failAfter(-1)
	s.record("end of the faults")
	s.writeFor(5 * time.Second)
	s.sleep(5 * time.Second)
	s.stopLeader()
	s.setClock(0, time.Now())
	status := s.leader.GetStatus()
	history := status.History
	if s.config.losesNothing {
		history = ""
	}
	page, err := s.restorePage(history, archive.Target{})
	if err != nil || !bytes.Equal(page, s.getLastEntry().page) || status.ArchivedIndex != s.getLastEntry().Index || s.config.losesNothing && status.Error != "" {
		s.t.Fatalf("the latest state is %s, with error %v and status %+v:%s", s.describePage(page), err, status, s.trace)
	}
}

// runScript runs script under a synthetic clock.
func runScript(t *testing.T, seed uint64, config simulationConfig, script func(s *simulation)) {
	// The shared compressors create their channels at their first use, which must be outside synctest.
	sharedCompressors.Do(func() {
		_, err := readLastEntry(t.Context(), newHistoryFixture(t).history)
		require.NoError(t, err)
	})
	synctest.Test(t, func(t *testing.T) { script(startSimulation(t, seed, config)) })
}

var sharedCompressors sync.Once

// runSeeds also fails if fewer than minRestoredPercent of the targets were restored.
func runSeeds(t *testing.T, config simulationConfig, minRestoredPercent int) {
	t.Parallel()
	restoredCount := 0
	for offset := range *seedCount {
		t.Run(fmt.Sprint("seed ", *firstSeed+offset), func(t *testing.T) {
			runScript(t, *firstSeed+offset, config, func(s *simulation) {
				s.writeFor(time.Second)
				for range 2 + s.random.IntN(10) {
					s.injectFault()
					s.writeFor(chooseElement(s.random, time.Millisecond, time.Second, 6*time.Second))
				}
				s.finish()
				restoredCount += s.checkRestores()
			})
		})
	}
	percent := 100 * restoredCount / (targetCount * int(*seedCount))
	if t.Logf("%d%% of the targets were restored", percent); percent < minRestoredPercent {
		t.Errorf("expected at least %d%%", minRestoredPercent)
	}
}

var (
	exactClocks = simulationConfig{clockErrors: []time.Duration{0}}
	wrongClocks = simulationConfig{clockErrors: []time.Duration{0, 0, 0, -30 * time.Hour, 30 * time.Hour}, startsUpgraded: true}
)

func TestRestoreIsExactOrRefused(t *testing.T) { runSeeds(t, exactClocks, 50) }

func TestEveryTargetIsRestoredUnlessEntriesWereLost(t *testing.T) {
	runSeeds(t, simulationConfig{clockErrors: exactClocks.clockErrors, losesNothing: true}, 95)
}

func TestRestoreFromTwoArchivesIsExactOrRefused(t *testing.T) {
	runSeeds(t, simulationConfig{clockErrors: exactClocks.clockErrors, changesURL: true}, 40)
}

func TestRestoreIsWithinTheSkewOfTheClocksOrRefused(t *testing.T) {
	runSeeds(t, simulationConfig{clockErrors: []time.Duration{0, 0, -2 * time.Second, 2 * time.Second}, maxSkew: 4 * time.Second}, 40)
}

func TestRestoreUnderWrongClocksIsExactOrRefused(t *testing.T) { runSeeds(t, wrongClocks, 30) }

func TestRestoreUnderClocksThatAreMinutesWrongIsExactOrRefused(t *testing.T) {
	runSeeds(t, simulationConfig{clockErrors: []time.Duration{0, 0, 0, -40 * time.Second, 40 * time.Second, 10 * time.Minute}, startsUpgraded: true}, 30)
}

func TestOracleRejectsEveryOtherState(t *testing.T) {
	runScript(t, 0, wrongClocks, func(s *simulation) {
		for _, offset := range []time.Duration{0, -30 * time.Hour, 0} {
			s.setClock(offset, time.Now())
			s.writeFor(3 * time.Second)
			s.sleep(10 * time.Millisecond)
		}
		s.finish()
		for _, write := range slices.DeleteFunc(slices.Clone(s.entries), func(entry *loggedEntry) bool { return entry.stamp.IsZero() }) {
			for _, other := range s.entries {
				isSame := bytes.Equal(other.page, write.page)
				if s.isRightAt(other.page, write.stamp.Add(time.Millisecond)) != isSame || s.isRightAtIndex(other.page, write.Index) != isSame {
					t.Errorf("the verdict on the state at index %d for the write at index %d is not %t", other.Index, write.Index, isSame)
				}
				if !write.stamp.Equal(write.trueTime.Truncate(time.Millisecond)) && s.isRightAt(other.page, write.trueTime) {
					t.Errorf("the state at index %d is accepted for a time that the clock skipped", other.Index)
				}
			}
		}
	})
}
