package require

import "testing"

// LongRun skips the test under -short, which CI passes with the race detector. That slows SQLite by a
// factor of 10 or more, so it suits only the tests whose work is small or concurrent.
func LongRun(t testing.TB) {
	if testing.Short() {
		t.Skip("too much work for -short")
	}
}
