package require

import "testing"

// LongRun skips the test under -short, which CI passes with the race detector. The detector slows a test
// by a factor of up to 10, so it suits only the tests whose work is small or concurrent.
func LongRun(t testing.TB) {
	if testing.Short() {
		t.Skip("too much work for -short")
	}
}

// ScaleSeedCount returns seedCount, or a tenth of it, rounded up, under -short.
func ScaleSeedCount(seedCount uint64) uint64 {
	if testing.Short() {
		return (seedCount + 9) / 10
	}
	return seedCount
}
