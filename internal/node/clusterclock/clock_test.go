package clusterclock

import (
	"testing"
	"testing/synctest"
	"time"

	"quorate/internal/consensus/membership"
)

const day = 24 * time.Hour

// updateClock gives clock one sample for each of peerOffsets, and silentCount further peers.
func updateClock(clock *Clock, silentCount int, peerOffsets ...time.Duration) (peers []membership.Incarnation) {
	for number := range len(peerOffsets) + silentCount {
		peers = append(peers, membership.Incarnation{byte(number + 1)})
		if number < len(peerOffsets) {
			clock.RecordSample(peers[number], time.Now().Add(peerOffsets[number]), time.Now())
		}
	}
	clock.Update(peers)
	return peers
}

func TestMinorityOfWrongClocksHasNoEffect(t *testing.T) {
	for name, test := range map[string]struct {
		hostOffset  time.Duration
		peerOffsets []time.Duration
		silentCount int
		expected    time.Duration
		hasQuorum   bool
	}{
		"host ahead":              {day, []time.Duration{0, 0}, 0, 0, true},
		"host behind":             {-day, []time.Duration{0, 0}, 0, 0, true},
		"two of five ahead":       {day, []time.Duration{day, 0, 0, 0}, 0, 0, true},
		"ahead beside one peer":   {day, []time.Duration{0}, 1, 0, true},
		"behind beside one peer":  {-day, []time.Duration{0}, 1, 0, true},
		"the one peer is behind":  {0, []time.Duration{-day}, 1, 0, true},
		"host within MaxSkew":     {MaxSkew, []time.Duration{0, 0}, 0, MaxSkew, true},
		"no peer has answered":    {day, nil, 2, day, false},
		"standalone":              {day, nil, 0, day, true},
		"majority of wrong peers": {0, []time.Duration{day, day}, 0, day, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			var clock Clock
			clock.ObserveCommit(time.Now().Add(-time.Minute).UnixMilli())
			clock.SetHostOffset(test.hostOffset)
			updateClock(&clock, test.silentCount, test.peerOffsets...)
			time.Sleep(time.Second)
			if actual := time.Until(clock.Now()); actual != test.expected || clock.HasQuorum() != test.hasQuorum {
				t.Errorf("%s: offset = %v and HasQuorum = %t, expected %v and %t", name, actual, clock.HasQuorum(), test.expected, test.hasQuorum)
			}
		})
	}
}

func TestStepOfTheHostIsOutvotedBySilentPeers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var clock Clock
		peers := updateClock(&clock, 0, 0, 0)
		time.Sleep(time.Hour)
		clock.SetHostOffset(day)
		before := time.Until(clock.Now())
		if hostError, after := clock.Update(peers), time.Until(clock.Now()); before != 0 || after != 0 || hostError != day {
			t.Errorf("offset = %v before and %v after the update, hostError = %v; expected 0, 0 and %v", before, after, hostError, day)
		}
	})
}

func TestSlowAnswerIsNoClockError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var clock Clock
		peers, requestedAt := []membership.Incarnation{{1}, {2}}, time.Now()
		time.Sleep(time.Second)
		for _, peer := range peers {
			clock.RecordSample(peer, requestedAt, requestedAt)
		}
		if hostError := clock.Update(peers); hostError != 0 {
			t.Errorf("hostError = %v, expected 0", hostError)
		}
	})
}

func TestCommitTimeDecreasesOnlyByMoreThanMaxHold(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var clock Clock
		previous := time.Now().Add(MaxHold).UnixMilli()
		clock.ObserveCommit(previous)
		for range 30 {
			expected := max(previous, time.Now().UnixMilli())
			if previous = clock.StampCommit(); previous != expected {
				t.Fatalf("stamp = %d, expected %d", previous, expected)
			}
			time.Sleep(MaxHold / 10)
		}
		clock.SetHostOffset(-2 * MaxHold)
		if actual, expected := clock.StampCommit(), clock.Now().UnixMilli(); actual != expected {
			t.Errorf("stamp after a step back = %d, expected %d", actual, expected)
		}
	})
}
