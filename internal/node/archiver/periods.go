package archiver

import (
	"context"
	"time"

	"quorate/internal/storage/archive"
)

// Retention counts an outage of up to minOutageIntervals log intervals, or the retention period divided by outageDivisor.
const minOutageIntervals, outageDivisor = 20, 1000

// minCheckedInterval spares an ordinary leader change the requests of detectClockStep.
const minCheckedInterval = 4 * time.Second

// loadPeriods reads or begins the history's table once the cluster version allows it.
func (s *session) loadPeriods(ctx context.Context) (err error) {
	s.headMutex.Lock()
	defer s.headMutex.Unlock()
	if s.periods != nil || !s.source.CanCommitCursors() {
		return nil
	}
	s.options.Archive.EnableParity() // It needs the same version.
	if s.periods, err = s.history.ReadPeriodTable(ctx); err == nil && s.periods == nil {
		s.periods, err = s.history.BeginPeriodTable(ctx, s.head)
	}
	if err != nil {
		s.periods = nil
	}
	return err
}

// detectClockStep asks the store's clock whether the time since the head of a continued history has really passed.
func (s *session) detectClockStep(ctx context.Context) error {
	if s.periods == nil || s.options.ReadClock().Sub(s.head.EndTime) <= minCheckedInterval {
		return nil
	}
	lag, err := s.options.Archive.MeasureClockLag(ctx, s.history.ID, s.options.ReadClock)
	if err == nil {
		s.followsClockStep, err = s.history.HasClockStepped(ctx, lag)
	}
	return err
}

// getElapsedTime returns the time since the start of the previous upload, or 0.
func (s *session) getElapsedTime() time.Duration {
	if s.previousUploadStart.IsZero() {
		return 0
	}
	return max(time.Since(s.previousUploadStart), 1)
}

func (s *session) observeEntries(entries []archive.Entry) {
	s.headMutex.Lock()
	defer s.headMutex.Unlock()
	if s.periods != nil {
		s.periods.ObserveEntries(entries, s.getElapsedTime())
	}
}

// putPeriods precedes the upload of a head with lastIndex and endTime.
func (s *session) putPeriods(ctx context.Context, lastIndex uint64, endTime time.Time) error {
	s.headMutex.Lock()
	defer s.headMutex.Unlock()
	if s.periods == nil {
		return s.history.RecordTimeJump(ctx, s.head.EndTime.Round(0), endTime)
	}
	if s.periods.ObserveEnd(lastIndex, endTime, s.getElapsedTime()); s.followsClockStep {
		s.periods.MarkSteps()
	}
	return s.periods.PutIfChanged(ctx, s.leadership.Term, s.head.EndTime)
}

func (s *session) findRetentionCutoff(ctx context.Context) (_ archive.Cutoff, err error) {
	s.headMutex.Lock()
	periods, head := s.periods, s.head
	if periods != nil {
		periods = periods.Clone()
	}
	s.headMutex.Unlock()
	if periods == nil {
		if periods, err = s.history.BeginPeriodTable(ctx, head); err != nil {
			return archive.Cutoff{}, err
		}
	}
	return periods.FindCutoff(ctx, s.options.Retention, max(minOutageIntervals*s.options.LogInterval, s.options.Retention/outageDivisor))
}

// dropPeriodsBefore follows the deletion of the states before index.
func (s *session) dropPeriodsBefore(index uint64) {
	s.headMutex.Lock()
	defer s.headMutex.Unlock()
	if s.periods != nil {
		s.periods.DropBefore(index)
	}
}
