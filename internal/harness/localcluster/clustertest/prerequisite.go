package clustertest

import (
	"os"
	"testing"
)

// SkipOrFail handles a missing prerequisite. CI installs them all, so there it is a failure.
func SkipOrFail(t testing.TB, remedy string) {
	t.Helper()
	if os.Getenv("CI") != "" {
		t.Fatal(remedy)
	}
	t.Skip(remedy)
}
