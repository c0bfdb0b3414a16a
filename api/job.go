package api

import (
	"crypto/sha256"
	"encoding/hex"
	"time"
)

// JobKind says what a Job does.
type JobKind string

// The kinds of jobs.
const (
	JobLongWrite    JobKind = "long write"
	JobSchemaChange JobKind = "schema change"
	JobBatched      JobKind = "batched"
	JobVacuum       JobKind = "vacuum"
	JobLoad         JobKind = "load"
	// JobCleanup frees the pages that another job has left. It cannot be canceled.
	JobCleanup JobKind = "cleanup"
)

// Job is a long operation that the leader runs beside the other writes.
type Job struct {
	ID    string  `json:"id"`
	Kind  JobKind `json:"kind"`
	Phase string  `json:"phase"`
	// SQL is the start of the statements, without literals and parameter values.
	SQL       string    `json:"sql"`
	StartedAt time.Time `json:"started_at"`
	// Progress is an estimate from 0 to 1. RemainingSeconds is 0 while there is no estimate.
	Progress         float64 `json:"progress"`
	RemainingSeconds float64 `json:"remaining_seconds,omitempty"`
	// RowsAffected counts the rows that a batched statement has changed so far.
	RowsAffected int64 `json:"rows_affected,omitempty"`
}

// EndedJob is the last state of a job, and its outcome.
type EndedJob struct {
	Job
	EndedAt time.Time `json:"ended_at"`
	// ErrorClass is empty if the job succeeded.
	ErrorClass string `json:"error_class,omitempty"`
}

// GetJobID returns the ID that a request with idempotencyKey has if it becomes a job.
func GetJobID(idempotencyKey string) string {
	const idBytes = 6
	digest := sha256.Sum256([]byte(idempotencyKey))
	return hex.EncodeToString(digest[:idBytes])
}

// FormatTimeLeft returns RemainingSeconds as a duration in whole seconds, or "unknown".
func (j Job) FormatTimeLeft() string {
	if j.RemainingSeconds == 0 {
		return "unknown"
	}
	return (time.Duration(j.RemainingSeconds+1) * time.Second).String()
}
