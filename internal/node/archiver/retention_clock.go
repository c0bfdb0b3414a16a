package archiver

import (
	"context"
	"slices"
	"time"

	"quorate/internal/storage/archive"
)

// A step of the head's end time is recorded if it exceeds minJumpIntervals log intervals and the retention period
// divided by minJumpDivisor.
const minJumpIntervals, minJumpDivisor = 20, 1000

// recordTimeJump precedes the upload of a head that ends at endTime.
func (s *session) recordTimeJump(ctx context.Context, endTime time.Time) error {
	s.headMutex.Lock()
	defer s.headMutex.Unlock()
	jump := archive.TimeJump{From: s.head.EndTime.Round(0), To: endTime.Round(0)} // A monotonic reading would hide a step of the clock.
	if jump.To.Sub(jump.From).Abs() <= max(minJumpIntervals*s.options.LogInterval, s.options.Retention/minJumpDivisor) {
		return nil
	}
	_, jumps := append(s.timeJumps, jump).ComputeCutoff(jump.To, s.options.Retention)
	if err := s.history.PutTimeJumps(ctx, jumps); err != nil {
		return err
	}
	s.timeJumps = jumps
	return nil
}

// computeRetentionCutoff counts back from the head, because recordTimeJump may not yet have seen the present time.
func (s *session) computeRetentionCutoff(now time.Time) time.Time {
	s.headMutex.Lock()
	defer s.headMutex.Unlock()
	endTime := slices.MinFunc([]time.Time{now.Round(0), s.head.EndTime.Round(0)}, time.Time.Compare)
	cutoff, _ := s.timeJumps.ComputeCutoff(endTime, s.options.Retention)
	return cutoff
}
