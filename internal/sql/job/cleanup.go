package job

import (
	"cmp"
	"context"
	"time"

	"quorate/api"
	"quorate/internal/platform/codec"
	"quorate/internal/query"
	"quorate/internal/sql/database"
	"quorate/internal/sql/writer"
)

// The keys of the cleanupRecord of each cleanup that a later epoch resumes. Release 0.3.0 ignores them.
const (
	reclaimingKey = "cleanup/reclaiming"
	mergingKey    = "cleanup/merging"
)

const cleanupFormatVersion = 1

// Suspensions let a burst of unrelated leader changes end, and limit the rate at which a cleanup can end leaders.
const (
	firstSuspensionDuration    = 10 * time.Second
	maxSuspensionDoublingCount = 6
)

var errCleanupSuspended = query.NewError(query.ClassLimit,
	"a cleanup job is suspended, because %d leaders in turn stopped at the same pages; VACUUM resumes it at once", maxResumptionCount+1)

// cleanupRecord counts the consecutive epochs that have ended at the same pages of a cleanup.
type cleanupRecord struct {
	stopCount int64
	// A merge starts again in each epoch. It has copied position pages in the last epoch, and stopPosition in the one before.
	position, stopPosition int64
}

// readCleanupRecord returns the zero value for an absent record, and for one of an unknown format.
func readCleanupRecord(records database.Records, key string) cleanupRecord {
	encoded, _ := records.FindValue(key)
	reader := codec.NewReader(encoded)
	if reader.ReadUint() != cleanupFormatVersion {
		return cleanupRecord{}
	}
	return cleanupRecord{stopCount: reader.ReadInt(), position: reader.ReadInt(), stopPosition: reader.ReadInt()}
}

// writeCleanupRecord removes key if record is the zero value.
func writeCleanupRecord(head *writer.Head, key string, record cleanupRecord) error {
	var encoded []byte
	if record != (cleanupRecord{}) {
		encoded = codec.AppendUint(nil, cleanupFormatVersion)
		encoded = codec.AppendInt(codec.AppendInt(codec.AppendInt(encoded, record.stopCount), record.position), record.stopPosition)
	}
	return head.SetJobRecords(head.JobRecords().WithValue(key, encoded))
}

// startCleanup repeats run on a new goroutine until it succeeds or the epoch ends.
func (m *Manager) startCleanup(e *epoch, run func(*job) error) {
	const retryDelay = time.Second
	j := m.addJob(context.Background(), e, newStatus(api.JobCleanup, &query.Request{}))
	go func() {
		defer m.removeJob(j)
		for j.runRecovering(func() error { return run(j) }) != nil {
			if j.sleep(retryDelay) != nil {
				return
			}
		}
	}()
}

// resumeCleanup is startCleanup for the work that an earlier epoch has left.
func (m *Manager) resumeCleanup(e *epoch, key string, run func(*job) error) {
	isCounted := false
	m.startCleanup(e, func(j *job) error {
		if !isCounted {
			if err := j.countCleanupStop(key); err != nil {
				return err
			}
			isCounted = true
		}
		return run(j)
	})
}

// countCleanupStop commits the attempt of this epoch before any of the cleanup runs. If the cleanup may be what
// ends the epochs, it is first suspended. Abandoning the cleanup instead would leak pages.
func (j *job) countCleanupStop(key string) error {
	record := readCleanupRecord(j.epoch.JobRecords, key)
	if distance := record.position - record.stopPosition; max(distance, -distance) >= int64(maxStepTime/pageTime) {
		record.stopCount = 0
	}
	err := j.sleep(time.Duration(min(record.stopCount, 1)) * resumptionDelay)
	if err == nil && record.stopCount >= maxResumptionCount {
		err = j.suspendCleanup(record.stopCount - maxResumptionCount)
	}
	if err != nil {
		return err
	}
	return j.runStep(func(head *writer.Head) error {
		return writeCleanupRecord(head, key, cleanupRecord{stopCount: record.stopCount + 1, stopPosition: record.position})
	})
}

// suspendCleanup waits for resumeSuspendedCleanups, or for a time that doubles with each earlier suspension.
func (j *job) suspendCleanup(earlierCount int64) (err error) {
	duration := cmp.Or(j.manager.FirstSuspensionDuration, firstSuspensionDuration) << min(earlierCount, maxSuspensionDoublingCount)
	deadline := time.Now().Add(duration)
	j.reportProgress(phase{name: "suspended for " + duration.String()}, 0, 0)
	j.isSuspended.Store(true)
	defer j.isSuspended.Store(false)
	for err == nil && j.isSuspended.Load() && time.Now().Before(deadline) {
		err = j.sleep(pollInterval)
	}
	return err
}

func (j *job) isSuspendedInCurrentEpoch() bool { return j.isSuspended.Load() && j.isInCurrentEpoch() }

func (m *Manager) resumeSuspendedCleanups() {
	for _, j := range m.findJobs((*job).isSuspendedInCurrentEpoch) {
		j.isSuspended.Store(false)
	}
}

// CheckCleanup returns an error if a cleanup is suspended, so that a wait for it would take long.
func (m *Manager) CheckCleanup() error {
	if len(m.findJobs((*job).isSuspendedInCurrentEpoch)) > 0 {
		return errCleanupSuspended
	}
	return nil
}

// WaitForCleanup returns once the pages that finished jobs have left are free, or with the error of ctx or CheckCleanup.
func (m *Manager) WaitForCleanup(ctx context.Context) error {
	if err := m.waitForCurrentCleanups(ctx); err != nil {
		return err
	}
	return m.waitForCurrentCleanups(ctx) // The cleanup of discardSet starts another, which frees the pages.
}

func (m *Manager) waitForCurrentCleanups(ctx context.Context) error {
	for pending := m.findJobs(func(j *job) bool { return j.kind == api.JobCleanup }); len(pending) > 0; {
		if err := m.CheckCleanup(); err != nil {
			return err
		}
		select {
		case <-pending[0].done:
			pending = pending[1:]
		case <-time.After(pollInterval):
		case <-ctx.Done():
			return getCancellation(ctx)
		}
	}
	return nil
}
