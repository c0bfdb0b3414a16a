package archiver

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"quorate/api"
	"quorate/internal/harness/require"
	"quorate/internal/storage/archive"
)

const clockError = 30 * time.Hour

// writeAndMark returns a true time between two writes, and the database at that time.
func (s *simulation) writeAndMark() (archive.Target, []byte) {
	s.writeFor(2 * time.Second)
	s.appendEntry(true, nil)
	s.sleep(10 * time.Millisecond)
	target, page := archive.Target{Time: time.Now()}, s.getLastEntry().page
	s.writeFor(2 * time.Second)
	return target, page
}

func (s *simulation) expectRestore(target archive.Target, expected []byte) {
	s.t.Helper()
	if page, err := s.restorePage("", target); err != nil || !bytes.Equal(page, expected) {
		s.t.Errorf("%s restores %s with error %v, expected %s:%s", target, s.describePage(page), err, s.describePage(expected), s.trace)
	}
}

func (s *simulation) expectRefusal(target archive.Target, expectedText string) {
	s.t.Helper()
	if page, err := s.restorePage("", target); err == nil || !strings.Contains(err.Error(), expectedText) {
		s.t.Errorf("%s restores %s with error %v, expected %q:%s", target, s.describePage(page), err, expectedText, s.trace)
	}
}

// runClockScript runs script on an upgraded cluster whose later leaders have clockOffset.
func runClockScript(t *testing.T, clockOffset time.Duration, script func(s *simulation)) {
	runScript(t, 0, simulationConfig{clockErrors: []time.Duration{clockOffset}, keepsAllStates: true}, script)
}

func TestOnlyTheTimesUnderAWrongClockAreRefused(t *testing.T) {
	for _, clockOffset := range []time.Duration{-clockError, clockError} {
		for name, changeClock := range map[string]func(s *simulation){
			"step":          func(s *simulation) { s.setClock(clockOffset, time.Now()) },
			"leader change": func(s *simulation) { s.replaceLeader("leader change", func() {}) },
			"cold start":    func(s *simulation) { s.replaceLeader("cold start", func() { s.rebootHosts(len(s.entries), false) }) },
		} {
			t.Run(fmt.Sprint(name, " to ", clockOffset), func(t *testing.T) {
				runClockScript(t, clockOffset, func(s *simulation) {
					before, pageBefore := s.writeAndMark()
					changeClock(s)
					s.writeFor(10 * time.Second)
					during, _ := s.writeAndMark()
					s.expectRefusal(during, "") // The clock is still wrong.
					s.writeFor(10 * time.Second)
					s.setClock(0, time.Now())
					after, pageAfter := s.writeAndMark()
					s.finish()
					s.expectRestore(before, pageBefore)
					s.expectRefusal(during, "clocks disagree")
					s.expectRestore(after, pageAfter)
				})
			})
		}
	}
}

func TestSlowClockDoesNotShortenTheRefusedPeriodOfARecovery(t *testing.T) {
	runClockScript(t, -4*time.Second, func(s *simulation) {
		before, pageBefore := s.writeAndMark()
		s.sleep(10 * time.Second)
		s.stores[0].failAfter(0)
		keptCount := len(s.entries)
		s.sleep(10 * time.Second)
		s.appendEntry(true, nil)
		s.sleep(10 * time.Millisecond)
		afterLostWrite := archive.Target{Time: time.Now()}
		s.stopLeader()
		s.setClock(-4*time.Second, time.Now())
		s.rebootHosts(keptCount, true)
		s.recoverCluster()
		s.stores[0].failAfter(-1)
		s.startLeader(s.leader.GetStatus())
		s.writeFor(10 * time.Second)
		after, pageAfter := s.writeAndMark()
		s.expectRestore(before, pageBefore)
		s.expectRefusal(afterLostWrite, "behind that of the store")
		s.expectRestore(archive.Target{Time: after.Time.Add(-4 * time.Second)}, pageAfter)
	})
}

func TestReturnToAnArchiveContinuesItsHistory(t *testing.T) {
	runScript(t, 0, simulationConfig{clockErrors: exactClocks.clockErrors, losesNothing: true}, func(s *simulation) {
		before, pageBefore := s.writeAndMark()
		var during archive.Target
		var pageDuring []byte
		for range 2 {
			s.compactLog(s.leader.GetStatus().ArchivedIndex - 1)
			s.replaceLeader("URL change and cold start", func() { s.swapArchives(); s.rebootHosts(len(s.entries), false) })
			if during.Time.IsZero() {
				s.appendEntry(true, nil)
				during, pageDuring = archive.Target{Time: s.getLastEntry().stamp}, s.entries[len(s.entries)-2].page
				s.writeFor(5 * time.Second)
			}
		}
		s.writeFor(10 * time.Second)
		s.finish()
		s.expectRestore(before, pageBefore)
		s.expectRestore(during, pageDuring)
	})
}

// restartWith replaces the leader after a pause of 20 s, in which change runs. It returns a time in that pause.
func (s *simulation) restartWith(change func()) archive.Target {
	s.sleep(time.Second)
	s.stopLeader()
	s.sleep(20 * time.Second)
	change()
	s.startLeader(api.Archive{})
	return archive.Target{Time: time.Now().Add(-10 * time.Second)}
}

func (s *simulation) swapArchives() { s.stores[0], s.stores[1] = s.stores[1], s.stores[0] }

// shortenRetention makes states expire after 15 s.
func (s *simulation) shortenRetention() {
	s.options.Retention, s.options.CheckpointInterval = 15*time.Second, 2*time.Second
}

func TestTimeUnderAClockThatWasAheadDuringAnOutageIsRefused(t *testing.T) {
	runClockScript(t, 0, func(s *simulation) {
		s.writeFor(2 * time.Second)
		s.stores[0].failAfter(0)
		s.setClock(clockError, time.Now())
		s.writeFor(10 * time.Second)
		during, _ := s.writeAndMark()
		s.setClock(0, time.Now())
		s.writeFor(2 * time.Second)
		s.finish()
		s.expectRefusal(during, "clocks disagree")
	})
}

func TestBridgeBesideAnAbandonedHistoryRestoresNoTime(t *testing.T) {
	for _, isInOtherArchive := range []bool{false, true} {
		runClockScript(t, 0, func(s *simulation) {
			s.writeFor(2 * time.Second)
			changeHosts := func(keptCount int) {
				if s.rebootHosts(keptCount, false); isInOtherArchive {
					s.swapArchives()
				}
			}
			s.restartWith(func() { changeHosts(len(s.entries)) })
			keptCount := len(s.entries)
			s.writeAndMark()
			afterLostWrites := s.restartWith(func() { changeHosts(keptCount) })
			s.finish()
			s.expectRefusal(afterLostWrites, map[bool]string{false: "several histories", true: "two archives disagree"}[isInOtherArchive])
		})
	}
}

func TestTimeWhoseFirstStateIsUnknownIsRefusedWhenTheClockRepeatsIt(t *testing.T) {
	for name, loseState := range map[string]func(s *simulation) archive.Target{
		"recovery": func(s *simulation) archive.Target {
			keptCount := len(s.entries)
			s.writeAndMark()
			return s.restartWith(func() { s.rebootHosts(keptCount, true); s.recoverCluster() })
		},
		"retention": func(s *simulation) archive.Target {
			s.restartWith(s.shortenRetention)
			target, _ := s.writeAndMark()
			s.writeFor(time.Minute)
			return target
		},
	} {
		t.Run(name, func(t *testing.T) {
			runClockScript(t, 0, func(s *simulation) {
				s.writeFor(2 * time.Second)
				target := loseState(s)
				s.writeFor(2 * time.Second)
				s.setClock(time.Until(target.Time)-time.Second, time.Now())
				s.writeFor(2 * time.Second)
				s.finish()
				s.expectRefusal(target, "does not cover")
			})
		})
	}
}

func TestExpiredTimeAfterAnOutageIsRefusedBeforeTheUpgrade(t *testing.T) {
	runScript(t, 1, exactClocks, func(s *simulation) {
		s.writeFor(2 * time.Second)
		s.restartWith(s.shortenRetention)
		expired, _ := s.writeAndMark()
		s.writeFor(time.Minute)
		s.finish()
		s.expectRefusal(expired, "does not cover")
	})
}

// The archive receives the same entries as from a cluster with right clocks that was idle, and then wrote.
func TestTimeUnderAClockThatOnlyAnOutageSawIsExactOrRefused(t *testing.T) {
	runClockScript(t, 0, func(s *simulation) {
		s.writeFor(2 * time.Second)
		s.sleep(time.Second)
		s.stores[0].failAfter(0)
		s.sleep(time.Minute)
		s.setClock(-30*time.Second, time.Now())
		during, pageDuring := s.writeAndMark()
		s.setClock(0, time.Now())
		s.finish()
		var violation error
		if page, err := s.restorePage("", during); err == nil && !bytes.Equal(page, pageDuring) {
			violation = fmt.Errorf("%s restores %s, expected %s", during, s.describePage(page), s.describePage(pageDuring))
		}
		require.KnownBug(t, "unwitnessed-clock", violation)
	})
}
