package sqltest

import (
	"testing"

	"quorate/internal/platform/scheduler"
)

// TestMain starts the pool of workers. Otherwise its first user could start it inside a synctest bubble, which would never be idle.
func TestMain(m *testing.M) {
	scheduler.Run(scheduler.PriorityPeer, func() {})
	m.Run()
}
