package archiver

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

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
			s.replaceLeader("URL change and cold start", func() { s.stores[0], s.stores[1] = s.stores[1], s.stores[0]; s.rebootHosts(len(s.entries), false) })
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
