package simulator

import (
	"testing"
	"time"

	"quorate/internal/consensus/placement"
)

// delayRequests gives target a sensor that measures queueDelay for duration, and no delay before or after.
func (f *fleet) delayRequests(target *host, queueDelay, duration time.Duration) {
	var window placement.Window
	endTime := f.now + duration
	f.machines[target].getConditions = func() placement.Conditions {
		if f.now < endTime {
			window.AddSample(queueDelay)
		} else {
			window.AddSample(0)
		}
		conditions := buildConditions(25, window.ComputeRootMeanSquare())
		conditions.LastingQueueDelay = window.ComputeLastingMean()
		window.Advance()
		return conditions
	}
}

func TestLastingQueueMovesWorkBeforeTheConfirmationTime(t *testing.T) {
	const timeout = 2800 * time.Millisecond
	runFleetScenarios(t,
		withFleet("leader", 5, func(f *fleet, a, _, _ *host) {
			f.delayRequests(a, 30*time.Millisecond, time.Minute)
			f.expectWithin(timeout, "another leader", func() bool { return !isLeading(a) })
		}),
		withFleet("follower", 5, func(f *fleet, _, b, _ *host) {
			f.delayRequests(b, 30*time.Millisecond, time.Minute)
			f.expectWithin(timeout, "no clients on the follower", func() bool { return getClientShare(b) == 0 })
		}),
		withFleet("a short queue on the leader and a follower", 5, func(f *fleet, a, b, _ *host) {
			f.delayRequests(a, placement.MaxSample, 800*time.Millisecond)
			f.delayRequests(b, placement.MaxSample, 800*time.Millisecond)
			f.expectQuiet(5 * time.Second)
		}))
}
