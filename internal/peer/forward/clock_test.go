package forward

import (
	"testing"
	"testing/synctest"

	"quorate/internal/platform/scheduler"
)

// runWithSimulatedClock is synctest.Test, with ordinary goroutines in place of tasks.
func runWithSimulatedClock(t *testing.T, test func(*testing.T)) {
	runTask = func(_ scheduler.Priority, function func()) { function() }
	defer func() { runTask = scheduler.Run }()
	synctest.Test(t, test)
}
