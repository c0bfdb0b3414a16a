package scheduler

import (
	"testing"
	"time"
)

func TestPollingPausesOnlyWhileYieldsLoseMuchTime(t *testing.T) {
	var policy pollingPolicy
	now := time.Hour
	sleepBriefly := func() {
		for range minShortSleepCount {
			policy.recordSleep(now, now+shortSleepTime)
		}
	}
	yieldEvery := func(interval time.Duration) {
		for range 50 {
			now += interval
			policy.recordLongYield(now-maxCountedYieldTime, now, 1)
		}
	}
	expectPolling := func(expected bool, situation string) {
		t.Helper()
		if policy.isPolling() != expected {
			t.Fatalf("isPolling() = %t %s", !expected, situation)
		}
	}
	sleepBriefly()
	yieldEvery(10 * maxCountedYieldTime)
	expectPolling(true, "after yields lost a tenth of the time")
	yieldEvery(2 * maxCountedYieldTime)
	sleepBriefly()
	expectPolling(false, "after yields lost half of the time")
	now += contentionPause
	sleepBriefly()
	expectPolling(true, "after the pause")
}
