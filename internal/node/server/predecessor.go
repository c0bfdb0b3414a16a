package server

import (
	"context"
	"errors"
	"log/slog"
	"syscall"
	"time"

	"quorate/internal/platform/timeutil"
	"quorate/internal/storage/filesystem"
)

const (
	// predecessorTimeout covers the time in which Linux frees the memory of a killed node, before it closes its files.
	predecessorTimeout      = 5 * time.Second
	predecessorPollInterval = 10 * time.Millisecond
)

// runAfterPredecessor repeats run while another process has its addresses or its data directory, up to predecessorTimeout.
func runAfterPredecessor(ctx context.Context, logger *slog.Logger, run func() error) error {
	deadline := time.Now().Add(predecessorTimeout)
	for isFirst := true; ; isFirst = false {
		err := run()
		if !errors.Is(err, syscall.EADDRINUSE) && !errors.Is(err, filesystem.ErrLocked) || time.Now().After(deadline) {
			return err
		}
		if isFirst {
			logger.Info("waiting for another process to exit", "cause", err, "timeout", predecessorTimeout)
		}
		if !timeutil.Sleep(ctx, predecessorPollInterval) {
			return err
		}
	}
}
