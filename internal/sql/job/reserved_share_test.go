package job

import (
	"testing"
	"time"
)

// modelRowsPerSecond is the rate at which a job that has the whole writer of these tests processes rows.
const modelRowsPerSecond = 50_000

// getModelRate returns the rate of a job on a writer without idle time.
func getModelRate(share reservedShare) float64 {
	return modelRowsPerSecond * (&idleShare{reserved: share}).getShare()
}

func TestReservedShareDrainsAGrowingLogOnASaturatedWriter(t *testing.T) {
	const initialBacklog = 1_000_000
	for _, addedPerSecond := range []float64{1_500, 5_600, 18_000} {
		var share reservedShare
		backlog, seconds := float64(initialBacklog), 0.0
		for ; backlog > 0 && seconds < 1.1*initialBacklog/addedPerSecond; seconds++ {
			finishedCount := getModelRate(share)
			backlog += addedPerSecond - finishedCount
			share.adjust(finishedCount, addedPerSecond)
			if maxRate := reservedShareFactor * backlogDrainFactor * addedPerSecond; getModelRate(share) > max(maxRate, getModelRate(initialReservedShare)) {
				t.Fatalf("%.0f changes/s: the share %.2f is larger than necessary", addedPerSecond, share)
			}
		}
		if backlog > 0 {
			t.Errorf("%.0f changes/s: %.0f changes remain after %.0f s", addedPerSecond, backlog, seconds)
		}
	}
}

// runModelRound deletes up to maxRoundKeyCount rows of backlog from startTime on, and returns the start of the next round.
func runModelRound(startTime time.Time, backlog int, rowsPerSecond float64, share *reservedShare) time.Time {
	const batchRowCount = 50
	keyCount := min(backlog, maxRoundKeyCount)
	pace := expiryPace{backlogCount: int64(backlog), startTime: startTime, adjustmentTime: startTime, totalCount: keyCount, rowsPerSecond: rowsPerSecond}
	if keyCount < maxRoundKeyCount {
		pace.duration = expiryInterval * spreadNumerator / spreadDenominator
	}
	elapsed := time.Duration(0)
	for ; pace.doneCount < keyCount; pace.doneCount += batchRowCount {
		pace.adjustShare(startTime.Add(elapsed), share)
		elapsed = max(elapsed, pace.getDueTime().Sub(startTime)) + time.Duration(batchRowCount/getModelRate(*share)*float64(time.Second))
	}
	return startTime.Add(max(elapsed, expiryInterval))
}

func TestExpiryKeepsUpOnASaturatedWriter(t *testing.T) {
	for _, test := range []struct {
		initialBacklog, rowsPerSecond int
		maxShare                      reservedShare
	}{{0, 1_000, 0}, {0, 5_000, backlogShare}, {0, 30_000, maxReservedShare}, {1_000_000, 1_000, backlogShare}, {2_000_000, 20_000, maxReservedShare}} {
		var share reservedShare
		var rate expiryRate
		startTime, backlog, deletedCount := time.Unix(0, 0), 0, 0
		for now := startTime; now.Sub(startTime) < 10*time.Minute; {
			totalCount := test.initialBacklog + int(float64(test.rowsPerSecond)*now.Sub(startTime).Seconds())
			rate.recordCount(now, int64(totalCount))
			backlog = totalCount - deletedCount
			now, deletedCount = runModelRound(now, backlog, rate.rowsPerSecond, &share), deletedCount+min(backlog, maxRoundKeyCount)
			if share > test.maxShare {
				t.Fatalf("%+v: the share is %.2f", test, share)
			}
		}
		if backlog > int(toleratedBacklogTime.Seconds())*test.rowsPerSecond+maxRoundKeyCount {
			t.Errorf("%+v: the backlog is %d rows after 10 minutes", test, backlog)
		}
	}
}

func TestRowsThatExpireAtOneInstantDoNotRaiseTheRate(t *testing.T) {
	var rate expiryRate
	for seconds, totalCount := range []int64{500, 600, 700, 1_000_800, 1_000_900, 1_001_000} {
		rate.recordCount(time.Unix(int64(seconds), 0), totalCount)
		if expected := float64(100 * min(seconds, 1)); rate.rowsPerSecond != expected {
			t.Errorf("after %d s: rowsPerSecond = %v, expected %v", seconds, rate.rowsPerSecond, expected)
		}
	}
}

func TestJobDependsOnItsReservationOnlyWithoutEnoughIdleTime(t *testing.T) {
	for _, test := range []struct {
		reserved      reservedShare
		availableTime time.Duration
		expected      bool
	}{{0, 0, false}, {backlogShare, time.Second, false}, {backlogShare, 200 * time.Millisecond, true}} {
		share := idleShare{reserved: test.reserved, elapsedTime: time.Second, availableTime: test.availableTime}
		if actual := share.dependsOnReservation(); actual != test.expected {
			t.Errorf("%+v: dependsOnReservation() = %t", test, actual)
		}
	}
}
