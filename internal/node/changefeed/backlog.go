package changefeed

import (
	"context"
	"math"
	"time"

	"quorate/internal/platform/timeutil"
)

// The interval of the attempts at a gap grows from minCopyDelay to maxCopyDelay, unless readiness waits for them.
const minCopyDelay, maxCopyDelay = 100 * time.Millisecond, 8 * time.Second

// AwaitsBacklog reports whether this node has yet to copy the changes that it missed before its start or skipped with a snapshot.
// They could be lost if the operator replaced the next node now.
func (s *Service) AwaitsBacklog() bool {
	catchUpIndex := s.capture.catchUpIndex.Load()
	if s.restoredIndex.Load() == catchUpIndex {
		return false
	}
	floorIndex, isKnown := s.getFloorIndex()
	if gapStart, gapEnd := s.skipCovered(floorIndex); gapStart < min(gapEnd, catchUpIndex) {
		return isKnown
	}
	if isKnown {
		s.restoredIndex.Store(catchUpIndex)
	}
	return false
}

// copyMissingRanges restores the number of copies after a replacement or a term as the leader.
func (s *Service) copyMissingRanges(ctx context.Context) {
	for progressTime, attemptTime, delay := time.Now(), time.Now(), minCopyDelay; timeutil.Sleep(ctx, minCopyDelay); {
		catchUpIndex, isAwaited := s.capture.catchUpIndex.Load(), s.AwaitsBacklog()
		if !isAwaited || !s.config.Replicator.State().IsCaughtUp {
			progressTime = time.Now()
		}
		floorIndex, isKnown := s.getFloorIndex()
		if gapStart, gapEnd := s.skipCovered(floorIndex); !isKnown || gapStart >= gapEnd || !isAwaited && !s.capture.NeedsChangesets(s.getRecords(), false) {
			delay = minCopyDelay
			continue
		}
		if !isAwaited && time.Since(attemptTime) < delay {
			continue
		}
		hasCopied, isExhausted, err := s.copyBacklog(ctx, floorIndex)
		if attemptTime, delay = time.Now(), min(2*delay, maxCopyDelay); hasCopied {
			progressTime, delay = attemptTime, minCopyDelay
		}
		timeout := gapTimeout
		if err != nil && ctx.Err() == nil {
			s.config.Logger.Debug("copying changes of the feed failed", "error", err)
			timeout = rangeTimeout
		}
		if isOverdue := time.Since(progressTime) > timeout; isAwaited && (isExhausted || isOverdue) {
			if s.restoredIndex.Store(catchUpIndex); !isExhausted {
				s.config.Logger.Warn("this node lacks changes of the feed that it could not copy from any member", "error", err)
			}
		}
	}
}

// copyBacklog makes one attempt. It stays below the retention limit, so that it does not fetch what Trim would remove. isExhausted
// says that every member has answered, and that a further attempt would get nothing more.
func (s *Service) copyBacklog(ctx context.Context, floorIndex uint64) (hasCopied, isExhausted bool, err error) {
	s.copying.Lock()
	defer s.copying.Unlock()
	local, peers := s.getCoverage(), s.collectCoverage(ctx)
	startIndex := append(peers, local).findStart(floorIndex, local.PendingIndex, s.GetRetentionLimit()*3/4)
	hasCopied, err = s.copyRanges(ctx, peers, startIndex, math.MaxUint64)
	return hasCopied, err == nil && !hasCopied && (startIndex == floorIndex || peers.isLost(startIndex-1)), err
}
