package router

import (
	"slices"
	"sync"
	"time"

	"quorate/internal/consensus/raft"
	"quorate/internal/platform/timeutil"
)

// maxContactGap is the time without a report from a leader beyond which the node may have been paused or cut off.
// It is less than the difference between the resumption timeout and the idle timeout.
const maxContactGap = 10 * time.Second

// maxMissedTermAge is the default idle timeout. The leader of a term keeps inherited rowids for somewhat longer.
const maxMissedTermAge = time.Minute

// contactHistory knows when the node last had a gap in its contact with a leader. Times are on the monotonic clock.
type contactHistory struct {
	mutex                       sync.Mutex
	lastContactTime, gapEndTime time.Duration
	term                        raft.Term
	// termStartTimes holds the starts of the recent terms, and that of the latest one before them.
	termStartTimes []time.Duration
}

func (h *contactHistory) recordTerm(term raft.Term) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if term == h.term {
		return
	}
	now := timeutil.ReadMonotonicClock()
	for len(h.termStartTimes) > 1 && now-h.termStartTimes[1] > maxMissedTermAge {
		h.termStartTimes = h.termStartTimes[1:]
	}
	h.term, h.termStartTimes = term, append(h.termStartTimes, now)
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

// hasGapSince also counts a term that began after startTime and more than maxMissedTermAge ago.
func (h *contactHistory) hasGapSince(startTime time.Duration) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	now := timeutil.ReadMonotonicClock()
	return h.gapEndTime > startTime || now-h.lastContactTime > maxContactGap || h.hasTermBetweenLocked(startTime, now-maxMissedTermAge)
}

func (h *contactHistory) hasTermBetween(startTime, endTime time.Duration) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.hasTermBetweenLocked(startTime, endTime)
}

func (h *contactHistory) hasTermBetweenLocked(startTime, endTime time.Duration) bool {
	return slices.ContainsFunc(h.termStartTimes, func(termStart time.Duration) bool { return startTime < termStart && termStart < endTime })
}
