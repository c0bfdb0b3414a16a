package archive

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"quorate/internal/harness/require"
)

func TestRestoreRefusesAnOutdatedHistory(t *testing.T) {
	for _, isOtherArchive := range []bool{false, true} {
		f := newFixture(t, 1, "")
		f.writeCheckpoint(func() {})
		f.logChangeWithOffset(0)
		f.shipLog(false)
		f.head.EndTime = getTime(100) // The leader's clock is ahead.
		require.NoError(t, f.history.PutHead(t.Context(), f.head))
		archives := []*Archive{f.history.archive}
		if isOtherArchive {
			archives = append(archives, newFixture(t, 1, "").history.archive)
		}
		later, err := archives[len(archives)-1].CreateHistory(t.Context(), HistoryID{ClusterID: "ab", Generation: 2},
			Head{Predecessor: f.history.ID.String(), StartTime: getTime(101), EndTime: getTime(5), StartIndex: 1, LastIndex: 3}, nil)
		require.NoError(t, err)
		for _, clockOffset := range []time.Duration{time.Second, 0} {
			f.logChangeWithOffset(clockOffset)
			require.NoError(t, later.PutSegment(t.Context(), f.entries[len(f.entries)-1:], new(ChangeMeter), false))
		}
		expectState := func(expectedIndex int, prefix string, target Target, archives ...*Archive) {
			t.Helper()
			if digest, err := f.restoreFromArchives(prefix, target, archives...); err != nil || digest != f.digests[expectedIndex] {
				t.Errorf("%s in %d archives: error = %v, expected the state at index %d", target, len(archives), err, expectedIndex)
			}
		}
		expectRefusal := func(reason string, target Target, archives ...*Archive) {
			t.Helper()
			if _, err := f.restoreFromArchives("", target, archives...); !strings.Contains(fmt.Sprint(err), reason) {
				t.Errorf("%s in %d archives: error = %v, expected %q", target, len(archives), err, reason)
			}
		}
		expectRefusal("disagree", Target{Time: getTime(4)}, archives...)
		if isOtherArchive {
			expectRefusal("no complete checkpoint", Target{}, archives...) // No entry links the two archives.
			expectRefusal("disagree", Target{}, archives[1], archives[0])  // The outdated one is --archive-url.
		} else {
			expectState(3, "", Target{}, archives...) // The successor names its predecessor, so no clock decides which is the latest.
		}
		for _, target := range []Target{{}, {Time: getTime(4)}} {
			expectState(1, f.history.ID.String(), target, f.history.archive)
		}
		expectState(1, "", Target{Time: getTime(3)}, archives...)
		expectState(1, "", Target{Index: 1}, archives...)
	}
}

func TestRecoveryTimeBeforeEarlierEventsIsIgnored(t *testing.T) {
	for _, times := range [][2]time.Time{{getTime(1), getTime(5)}, {getTime(5), getTime(1)}} {
		state := stateRange{lowIndex: 5, highIndex: 5, lastChangeTime: times[0], source: &timeIndex{Coverage: Coverage{
			History: &History{Head: Head{StartTime: getTime(20)}}, Recoveries: []Recovery{{5, getTime(2)}},
			predecessor: &Coverage{History: &History{Head: Head{EndTime: times[1]}}},
		}}}
		if state.checkLosses(t.Context(), getTime(10)) == nil {
			t.Errorf("times = %v: a target before the start of the history is accepted", times)
		}
		require.NoError(t, state.checkLosses(t.Context(), getTime(21)))
	}
}

// restoreFromArchives returns the digest of target. Of two archives, the first is the previous one.
func (f *fixture) restoreFromArchives(prefix string, target Target, archives ...*Archive) (digest uint64, err error) {
	var selected Coverage
	if len(archives) == 2 {
		selected, err = archives[1].SelectHistoryWithPrevious(f.Context(), archives[0], prefix, target)
	} else {
		coverages, listError := archives[0].ListCoverage(f.Context(), prefix)
		require.NoError(f, listError)
		selected, err = SelectHistory(f.Context(), coverages, target)
	}
	if err != nil {
		return 0, err
	}
	destination := f.openStore()
	defer destination.Close()
	_, err = selected.Restore(f.Context(), target, destination, ignoreProgress)
	return f.digestStore(destination), err
}

// putSuccessor stores a history that continues predecessor, and holds the entries of f after it, one in each segment.
func (f *fixture) putSuccessor(destination *Archive, predecessor *History, startTime time.Time, isBridge bool) *History {
	head := Head{
		Predecessor: predecessor.ID.String(), StartTime: startTime, EndTime: startTime.Add(time.Second),
		StartIndex: predecessor.Head.LastIndex, LastIndex: f.getLastIndex(),
	}
	directory := logDirectory
	if isBridge {
		directory, head.StartIndex = bridgeDirectory, head.LastIndex
	}
	successor, err := destination.CreateHistory(f.Context(), HistoryID{ClusterID: "ab", Generation: predecessor.ID.Generation + 1}, head, nil)
	require.NoError(f, err)
	for _, entry := range f.entries[predecessor.Head.LastIndex:] {
		require.NoError(f, successor.putSegmentIn(f.Context(), directory, []Entry{entry}, new(ChangeMeter), false))
	}
	return successor
}

// newEndedFixture returns a fixture whose history holds one change, and ends at endTime.
func newEndedFixture(t *testing.T, endTime time.Time) *fixture {
	f := newFixture(t, 1, "")
	f.writeCheckpoint(func() {})
	f.logChangeWithOffset(0)
	f.shipLog(false)
	f.head.EndTime = endTime
	f.history.Head = f.head
	require.NoError(t, f.history.PutHead(t.Context(), f.head))
	return f
}

// expectClockRefusal expects the state at the end of the first history unless isExpected is set.
func (f *fixture) expectClockRefusal(isExpected bool, targetTime time.Time, archives ...*Archive) {
	f.Helper()
	digest, err := f.restoreFromArchives("", Target{Time: targetTime}, archives...)
	isRefused := err != nil && strings.Contains(err.Error(), "disagree")
	isRestored := err == nil && digest == f.digests[f.head.LastIndex]
	if isExpected && !isRefused || !isExpected && !isRestored {
		f.Errorf("%s in %d archives: error = %v, expected a refusal: %t", FormatTime(targetTime), len(archives), err, isExpected)
	}
}

func TestEndOfAHistoryIsRestoredIfAWriteWasInFlight(t *testing.T) {
	for name, test := range map[string]struct {
		endDelay      time.Duration
		clockOffsets  []time.Duration
		termIncrement uint64
		isRefused     bool
	}{
		"one write":                       {endDelay: 5 * time.Millisecond, clockOffsets: []time.Duration{0}},
		"several writes":                  {endDelay: time.Second, clockOffsets: []time.Duration{0, 0, 0, time.Second}},
		"another leader":                  {endDelay: time.Second, clockOffsets: []time.Duration{0}, termIncrement: 1, isRefused: true},
		"before the last archived change": {endDelay: time.Second, clockOffsets: []time.Duration{-time.Second}, isRefused: true},
		"reversal before the end":         {endDelay: time.Second, clockOffsets: []time.Duration{time.Second / 2, 0}, isRefused: true},
		"reversal after the end":          {endDelay: time.Second, clockOffsets: []time.Duration{0, time.Second, 0}, isRefused: true},
		"beyond maxCommitDelay":           {endDelay: 40 * time.Second, clockOffsets: []time.Duration{0}, isRefused: true},
	} {
		for _, location := range []string{"log", "bridge", "other archive"} {
			t.Run(name+"/"+location, func(t *testing.T) {
				f := newEndedFixture(t, getTime(2).Add(test.endDelay))
				f.header.Term += test.termIncrement
				for _, clockOffset := range test.clockOffsets {
					f.logChangeWithOffset(clockOffset)
				}
				archives := []*Archive{f.history.archive}
				if location == "other archive" {
					archives = append(archives, newFixture(t, 1, "").history.archive)
				}
				f.putSuccessor(archives[len(archives)-1], f.history, f.head.EndTime.Add(time.Minute), location != "log")
				f.expectClockRefusal(test.isRefused, f.head.EndTime, archives...)
				f.expectClockRefusal(test.clockOffsets[0] < 0, getTime(2).Add(-5*time.Millisecond), archives...)
			})
		}
	}
}

func TestRestoreExaminesEverySuccessor(t *testing.T) {
	for _, startDelay := range []time.Duration{0, time.Second} { // A writer whose clock is behind raises its start time to a delay of 0.
		for successorCount := 1; successorCount <= 3; successorCount++ {
			t.Run(fmt.Sprintf("%d successors after %v", successorCount, startDelay), func(t *testing.T) {
				f := newEndedFixture(t, getTime(100)) // The leader's clock is ahead.
				last := f.history
				for number := 1; number <= successorCount; number++ {
					f.header.Term++
					f.logChangeWithOffset(time.Minute)
					if number == successorCount {
						f.logChangeWithOffset(0)
					}
					last = f.putSuccessor(last.archive, last, last.Head.EndTime.Add(startDelay), false)
				}
				f.expectClockRefusal(false, getTime(f.getLastIndex()), last.archive)
				f.expectClockRefusal(true, getTime(f.getLastIndex()+1), last.archive)
			})
		}
	}
}
