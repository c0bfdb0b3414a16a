package server

import (
	"log/slog"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"quorate/internal/harness/require"
	"quorate/internal/storage/filesystem"
)

func TestSuccessorWaitsOnlyForAddressesAndLocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		runUntilExit := func(failure error, exitDelay time.Duration) error {
			exitTime := time.Now().Add(exitDelay)
			return runAfterPredecessor(t.Context(), slog.New(slog.DiscardHandler), func() error {
				if time.Now().Before(exitTime) {
					return failure
				}
				return nil
			})
		}
		for _, failure := range []error{syscall.EADDRINUSE, filesystem.ErrLocked} {
			require.NoError(t, runUntilExit(failure, predecessorTimeout/2))
			require.ErrorIs(t, runUntilExit(failure, 2*predecessorTimeout), failure)
		}
		require.ErrorIs(t, runUntilExit(syscall.EACCES, time.Millisecond), syscall.EACCES)
	})
}
