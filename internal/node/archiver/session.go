package archiver

import (
	"cmp"
	"context"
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
	// previousUploadStart has a monotonic reading. It is zero until the session has stored a head.
	previousUploadStart time.Time
	// followsClockStep says that the clock is ahead of the one that wrote the head, until the session has stored its own.
	followsClockStep bool
	// maintenanceError is the last failure of a checkpoint or of retention, or nil.
	maintenanceError atomic.Pointer[error]
	// conflictError is set while the archive holds a history that conflicts with this one.
	conflictError atomic.Pointer[error]
	// damage is set while the latest state cannot be restored.
	damage atomic.Pointer[damageReport]
	// hasDamageRecord is set while the history may hold the object of archive.History.PutDamageRecord.
	hasDamageRecord bool
	// listedHistories is the result of the previous search for other writers.
	listedHistories []*archive.History
	// lastEntries caches the results of readLastEntry for the histories of recovered clusters.
	lastEntries map[archive.HistoryID]archive.Entry
	// storedMembers holds the incarnations that this session last stored in the history.
	storedMembers []string

	headMutex sync.Mutex // Guards head and periods, and orders their uploads.
	head      archive.Head
	// periods is nil until the cluster version allows cursors, because a leader of an earlier release would not extend it.
	periods *archive.PeriodTable
}

// run always returns an error.
func (s *session) run(ctx context.Context) error {
	commitIndex, err := s.source.ConfirmCommit(ctx, s.leadership.Term)
	if err != nil {
		return err
	}
	// A member that was not rolled back with the others can have reported entries that the cluster has lost.
	s.updateStatus(func(status *api.Archive) { status.ArchivedIndex = min(status.ArchivedIndex, commitIndex) })
	if err := s.openHistory(ctx); err != nil {
		return err
	}
	s.silentSince = time.Time{}
	_, s.endedJobCount = s.source.CountJobs()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return s.runMaintenance(ctx) })
	group.Go(func() error { return s.runInspections(ctx) })
	group.Go(func() error {
		for {
			startTime := time.Now()
			if err := s.shipLog(ctx, s.options.ReadClock()); err != nil {
				return err
			}
			if !timeutil.Sleep(ctx, s.options.LogInterval-time.Since(startTime)) {
				return ctx.Err()
			}
		}
	})
	return group.Wait()
}

// shipLog stores every write that was acknowledged before startTime, which has just passed.
func (s *session) shipLog(ctx context.Context, startTime time.Time) error {
	uploadStart := time.Now()
	commitIndex, err := s.source.ConfirmCommit(ctx, s.leadership.Term)
	if err != nil {
		return err
	}
	if err := cmp.Or(s.putMembers(ctx), s.loadPeriods(ctx)); err != nil {
		return err
	}
	lastIndex := s.getHead().LastIndex
	if err := s.commitCursor(ctx, lastIndex, lastIndex); err != nil { // The cluster version may have just risen.
		return err
	}
	startedJobCount, endedJobCount := s.source.CountJobs()
	hasJob := startedJobCount > s.endedJobCount
	s.endedJobCount = endedJobCount
	var logBytes uint64
	for lastIndex < commitIndex {
		entries, err := s.putSegment(ctx, lastIndex, commitIndex, hasJob)
		if err != nil {
			return err
		}
		for _, entry := range entries {
			logBytes += uint64(len(entry.Data))
		}
		lastIndex = entries[len(entries)-1].Index
		s.updateStatus(func(status *api.Archive) { status.ArchivedIndex = lastIndex })
	}
	if err := s.putPeriods(ctx, lastIndex, startTime); err != nil {
		return err
	}
	s.previousUploadStart, s.followsClockStep = uploadStart, false
	return s.updateHead(ctx, func(head *archive.Head) {
		head.LastIndex, head.EndTime = lastIndex, startTime
		head.RecentLogBytes += logBytes
	})
}

// putSegment stores the segment after lastIndex, and returns its entries.
func (s *session) putSegment(ctx context.Context, lastIndex, commitIndex uint64, hasJob bool) ([]archive.Entry, error) {
	entries, err := s.claimEntries(ctx, lastIndex+1, commitIndex)
	if err != nil {
		return nil, err
	}
	if err := s.commitCursor(ctx, lastIndex, entries[len(entries)-1].Index); err != nil {
		return nil, err
	}
	if err := s.history.PutSegment(ctx, entries, &s.meter, hasJob); err != nil {
		return nil, err
	}
	s.observeEntries(entries)
	return entries, nil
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
		if failure := cmp.Or(s.maintenanceError.Load(), s.conflictError.Load()); failure != nil {
			status.Error = (*failure).Error()
		} else if report := s.damage.Load(); report != nil {
			status.Error = "the latest state cannot be restored until a new checkpoint is complete: " + report.Damage.Error()
		}
		s.describeHead(status)
	})
	return nil
}

func (s *session) describeHead(status *api.Archive) {
	status.History, status.ArchivedIndex = s.history.ID.String(), s.head.LastIndex
	if s.head.LastCheckpoint > 0 && s.damage.Load() == nil { // A log alone restores nothing.
		status.CompleteUntil = s.head.EndTime
	}
}
