package job

import (
	"log/slog"
	"runtime/debug"

	"quorate/internal/query"
)

// runRecovering turns a panic of run into an error, because the next leader would repeat it. Outside its steps,
// which run on the executor, a job changes no page that others use.
func (j *job) runRecovering(run func() error) (err error) {
	defer func() {
		cause := recover()
		if cause == nil {
			return
		}
		slog.Error("a job panicked", "job", j.id, "cause", cause, "stack", string(debug.Stack()))
		if j.lock != nil {
			j.undoInStep(j.unlockTables)
		}
		err = query.NewError(query.ClassOutcomeUnknown, "outcome unknown: internal error in job %s: %v", j.id, cause)
	}()
	return run()
}
