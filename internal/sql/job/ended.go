package job

import (
	"slices"
	"time"

	"quorate/api"
	"quorate/internal/query"
)

const maxEndedJobCount = 20

// failureFinder is a query.ResultWriter that keeps only the error of a statement.
type failureFinder struct{}

func (failureFinder) BeginRows([]query.Column) error { return nil }

func (failureFinder) WriteRow([]query.Value) error { return nil }

func (failureFinder) EndStatement(outcome query.Outcome) error {
	if outcome.Error != nil {
		return outcome.Error
	}
	return nil
}

// recordEnd keeps the outcome of j, without the text of its error, which can quote values.
func (m *Manager) recordEnd(j *job) {
	if j.report != nil && j.report.isOptional { // A loop of them would displace all others.
		return
	}
	if j.kind == api.JobCleanup || !j.isInCurrentEpoch() { // After a leader change, the outcome is unknown here.
		return
	}
	ended := api.EndedJob{Job: j.getStatus(), EndedAt: time.Now()}
	ended.RemainingSeconds = 0
	err := j.err
	if err == nil {
		err = query.Replay(j.result.Records, failureFinder{})
	}
	if err != nil {
		ended.ErrorClass = query.GetClass(err).Name()
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.endedJobs = slices.Insert(m.endedJobs[:min(len(m.endedJobs), maxEndedJobCount-1)], 0, ended)
}

// ListEndedJobs returns the latest jobs that ended while this node was the leader, newest first.
func (m *Manager) ListEndedJobs() []api.EndedJob {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Clone(m.endedJobs)
}
