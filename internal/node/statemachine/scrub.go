package statemachine

import (
	"context"
	"time"

	"quorate/internal/platform/timeutil"
)

const (
	scrubBytesPerSecond = 4 << 20 // 3.3 hours for 50 GB.
	// scrubStartDelay keeps the first pass out of the log replay that follows a restart.
	scrubStartDelay = time.Minute
	scrubPause      = time.Hour
)

// runScrubbing finds damage in the stored blocks that no request reads, while peers still have a copy.
func (m *Machine) runScrubbing(ctx context.Context) {
	for delay := scrubStartDelay; timeutil.Sleep(ctx, delay); delay = scrubPause {
		if err := m.Store.Scrub(ctx, scrubBytesPerSecond); err != nil && ctx.Err() == nil {
			m.options.Logger.Error("background verification of the database failed", "error", err)
			m.ReportFailure(err)
		}
	}
}
