// Package timeutil has a cancellable sleep and CPU time clocks.
package timeutil

import (
	"context"
	"time"
)

// Sleep waits for duration and returns true, or returns false as soon as ctx ends.
func Sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}
