package node

import (
	"context"
	"errors"
	"time"

	"quorate/internal/consensus/raft"
	"quorate/internal/platform/timeutil"
)

const (
	// logScrubInterval separates two segments, which gives 4 MiB/s and about 4 minutes for the largest default log.
	logScrubInterval = 2 * time.Second
	// logScrubStartDelay keeps the first pass out of the replay that follows a restart.
	logScrubStartDelay = 10 * time.Second
	logScrubPause      = 10 * time.Minute
)

// logScrubber finds damage in the log entries that nothing reads, while a checkpoint or a peer can still replace them.
type logScrubber struct{ *subsystems }

func (s logScrubber) run(ctx context.Context) error { return runTasks(ctx, s.scrubLog, s.logFindings) }

// scrubLog ends a pass at the last entry that existed when it began, because a busy log grows faster than it reads.
func (s logScrubber) scrubLog(ctx context.Context) {
	for delay := logScrubStartDelay; timeutil.Sleep(ctx, delay); delay = logScrubPause {
		lastIndex := s.replicator.GetLogState().LastIndex
		for number := s.scrubSegment(0); number > 0 && timeutil.Sleep(ctx, logScrubInterval); number = s.scrubSegment(number) {
			if s.replicator.GetLogState().BaseIndex >= lastIndex {
				break
			}
		}
	}
}

func (s logScrubber) scrubSegment(previousNumber uint64) uint64 {
	number, err := s.identity.ScrubSegment(previousNumber)
	if found, isDamage := errors.AsType[*raft.UnreadableError](err); isDamage {
		s.replicator.ReportLogDamage(found)
	} else if err != nil {
		s.config.Logger.Warn("background verification of the log failed", "error", err)
	}
	return number
}

// logFindings also covers the damage that the replica finds by its own reads.
func (s logScrubber) logFindings(ctx context.Context) {
	for loggedCount := uint64(0); timeutil.Sleep(ctx, reportInterval); {
		if findingCount, latest := s.replicator.GetLogDamage(); findingCount > loggedCount {
			loggedCount = findingCount
			s.config.Logger.Error("the log is damaged; a checkpoint or a peer's snapshot replaces the entries", "error", latest)
		}
	}
}

func (s logScrubber) countFindings() uint64 {
	findingCount, _ := s.replicator.GetLogDamage()
	return findingCount
}
