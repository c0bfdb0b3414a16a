package archiver

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"quorate/api"
	"quorate/internal/platform/timeutil"
	"quorate/internal/storage/archive"
)

const maxSegmentBytes = 8 << 20

// session extends one history, until the leadership ends or the log cannot be stored.
type session struct {
	*Archiver
	leadership Leadership
	history    *archive.History
	// initial is the first checkpoint of a history that this session began, until it is being copied.
	initial *archive.Checkpoint
	meter   archive.ChangeMeter
	// endedJobCount is that of the previous upload.
	endedJobCount uint64
	// maintenanceError is the last failure of a checkpoint or of retention, or nil.
	maintenanceError atomic.Pointer[error]

	headMutex sync.Mutex // Guards head, and orders its uploads.
	head      archive.Head
}

// run always returns an error.
func (s *session) run(ctx context.Context) error {
	if err := s.openHistory(ctx); err != nil {
		return err
	}
	_, s.endedJobCount = s.source.CountJobs()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return s.runMaintenance(ctx) })
	group.Go(func() error {
		for {
			startTime := time.Now()
			if err := s.shipLog(ctx, startTime); err != nil {
				return err
			}
			if !timeutil.Sleep(ctx, s.options.LogInterval-time.Since(startTime)) {
				return ctx.Err()
			}
		}
	})
	return group.Wait()
}

// shipLog stores every write that was acknowledged before startTime, which has passed.
func (s *session) shipLog(ctx context.Context, startTime time.Time) error {
	commitIndex, err := s.source.ConfirmCommit(ctx, s.leadership.Term)
	if err != nil {
		return err
	}
	startedJobCount, endedJobCount := s.source.CountJobs()
	hasJob := startedJobCount > s.endedJobCount
	s.endedJobCount = endedJobCount
	var logBytes uint64
	for lastIndex := s.getHead().LastIndex; lastIndex < commitIndex; {
		entries, err := s.source.ReadEntries(ctx, lastIndex+1, commitIndex, maxSegmentBytes)
		if err != nil {
			return fmt.Errorf("read entry %d: %w", lastIndex+1, err)
		}
		if err := s.history.PutSegment(ctx, entries, &s.meter, hasJob); err != nil {
			return err
		}
		for _, entry := range entries {
			logBytes += uint64(len(entry.Data))
		}
		lastIndex = entries[len(entries)-1].Index
		s.updateStatus(func(status *api.Archive) { status.ArchivedIndex = lastIndex })
	}
	return s.updateHead(ctx, func(head *archive.Head) {
		head.LastIndex, head.EndTime = max(head.LastIndex, commitIndex), startTime
		head.RecentLogBytes += logBytes
	})
}

func (s *session) getHead() archive.Head {
	s.headMutex.Lock()
	defer s.headMutex.Unlock()
	return s.head
}

// updateHead stores the changed head, and then reports it in the status.
func (s *session) updateHead(ctx context.Context, update func(head *archive.Head)) error {
	s.headMutex.Lock()
	defer s.headMutex.Unlock()
	update(&s.head)
	if err := s.history.PutHead(ctx, s.head); err != nil {
		return err
	}
	s.updateStatus(func(status *api.Archive) {
		status.Error = ""
		if failure := s.maintenanceError.Load(); failure != nil {
			status.Error = (*failure).Error()
		}
		s.describeHead(status)
	})
	return nil
}

func (s *session) describeHead(status *api.Archive) {
	status.History, status.ArchivedIndex = s.history.ID.String(), s.head.LastIndex
	if s.head.LastCheckpoint > 0 { // A log alone restores nothing.
		status.CompleteUntil = s.head.EndTime
	}
}
