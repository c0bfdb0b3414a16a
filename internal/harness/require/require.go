// Package require holds the assertions that tests of several packages share. A failed assertion ends the test.
package require

import (
	"errors"
	"time"
)

// T is the part of testing.TB that the assertions use. *rapid.T implements it too.
type T interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

// NoError ends the test if err is not nil.
func NoError(t T, err error) {
	if err != nil {
		t.Helper() // Only after a failure, because benchmarks call NoError in their timed loops.
		t.Fatalf("unexpected error: %v", err)
	}
}

// ErrorIs ends the test unless actual is or wraps expected.
func ErrorIs(t T, actual, expected error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Fatalf("error = %v, expected %v", actual, expected)
	}
}

// WaitUntil polls condition until it holds, and ends the test if that takes longer than timeout.
func WaitUntil(t T, timeout time.Duration, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(timeout); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout of %s while waiting until %s", timeout, description)
		}
	}
}
