package sqltest

import (
	"runtime/debug"
	"testing"

	"quorate/internal/platform/scheduler"
	"quorate/internal/sql/sqlite"
)

// TestMain starts the workers and SQLite's supervisor. Otherwise their first user could start them inside a synctest bubble, which would never be idle.
func TestMain(m *testing.M) {
	scheduler.Run(scheduler.PriorityPeer, func() {})
	sqlite.StartSupervisor()
	// A sync.Pool keeps a closed database reachable for two collections, so without a limit each one doubles the heap, up to 19 GiB.
	debug.SetMemoryLimit(4 << 30)
	m.Run()
}
