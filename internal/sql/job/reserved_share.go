package job

import "time"

const (
	// A reserved share starts at initialReservedShare, and changes by reservedShareFactor up to maxReservedShare.
	initialReservedShare, reservedShareFactor, maxReservedShare = 0.1, 1.5, 0.75
	// backlogDrainFactor is the required ratio of the work that a job with a backlog finishes to the work that is added to it.
	backlogDrainFactor = 2
)

// reservedShare is the part of the writer's time that a job takes however busy the writer is. It is 0 unless the
// writer's idle time is too short for the job to gain on the work that other writes add (journal/decisions/reserved-share.md).
type reservedShare float64

func (s *reservedShare) increase() {
	*s = min(max(*s*reservedShareFactor, initialReservedShare), maxReservedShare)
}

func (s *reservedShare) decrease() {
	if *s /= reservedShareFactor; *s < minWriterShare {
		*s = 0
	}
}

// adjust takes the units of work that the job has finished in an interval, and those that were added in it.
func (s *reservedShare) adjust(finishedCount, addedCount float64) {
	if requiredCount := backlogDrainFactor * addedCount; finishedCount < requiredCount {
		s.increase()
	} else if finishedCount > reservedShareFactor*requiredCount {
		s.decrease()
	}
}

// expiryRate estimates how many rows of a table expire per second.
type expiryRate struct {
	// totalCount is the sum of the expired and the deleted rows at countTime.
	totalCount int64
	countTime  time.Time
	// rowsPerSecond is the lower of the last two samples, so that rows that expire at one instant do not count as a rate.
	rowsPerSecond, lastSample float64
	hasSample                 bool
}

func (r *expiryRate) recordCount(now time.Time, totalCount int64) {
	if !r.countTime.IsZero() && now.After(r.countTime) {
		sample := float64(max(totalCount-r.totalCount, 0)) / now.Sub(r.countTime).Seconds()
		if r.rowsPerSecond = sample; r.hasSample {
			r.rowsPerSecond = min(sample, r.lastSample)
		}
		r.lastSample, r.hasSample = sample, true
	}
	r.totalCount, r.countTime = totalCount, now
}
