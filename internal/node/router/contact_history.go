package router

import (
	"sync"
	"time"

	"quorate/internal/platform/timeutil"
)

// maxContactGap is the time without a report from a leader beyond which the node may have been paused or cut off.
// It is less than the difference between the resumption timeout and the idle timeout.
const maxContactGap = 10 * time.Second

// contactHistory knows when the node last had a gap in its contact with a leader. Times are on the monotonic clock.
type contactHistory struct {
	mutex                       sync.Mutex
	lastContactTime, gapEndTime time.Duration
}

func (h *contactHistory) recordContact() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	now := timeutil.ReadMonotonicClock()
	if now-h.lastContactTime > maxContactGap {
		h.gapEndTime = now
	}
	h.lastContactTime = now
}

func (h *contactHistory) hasGapSince(startTime time.Duration) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.gapEndTime > startTime || timeutil.ReadMonotonicClock()-h.lastContactTime > maxContactGap
}
