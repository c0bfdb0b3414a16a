package sqltest

import (
	"testing"

	"quorate/internal/platform/scheduler"
	"quorate/internal/sql/sqlite"
)

// TestMain starts the workers and SQLite's supervisor. Otherwise their first user could start them inside a synctest bubble, which would never be idle.
func TestMain(m *testing.M) {
	scheduler.Run(scheduler.PriorityPeer, func() {})
	sqlite.StartSupervisor()
	m.Run()
}
