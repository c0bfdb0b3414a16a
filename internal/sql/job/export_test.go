package job

import (
	"context"

	"quorate/internal/query"
	"quorate/internal/sql/writer"
)

// PlanResumedBatch plans the first batch of sql, and then the batch with which the next leader would resume.
func (m *Manager) PlanResumedBatch(ctx context.Context, sql string) (isLast bool, err error) {
	run := &batchedRun{job: &job{manager: m, ctx: ctx}}
	run.record.request.Statements = []query.Statement{{SQL: sql}}
	run.openConnection()
	defer run.connection.Close()
	plan, err := run.planBatch()
	if err != nil {
		return false, err
	}
	run.record, run.isTracking, run.finder.isDisabled = plan.next, true, true
	plan, err = run.planBatch()
	return plan.isLast, err
}

// AddSlowStatement is what the writer reports for a command that has delayed other writes.
func (m *Manager) AddSlowStatement(command *writer.Command, needsJob bool) {
	m.slowStatements.add(command, needsJob)
}

// IsSlowStatement reports whether command is listed.
func (m *Manager) IsSlowStatement(command *writer.Command) bool {
	return m.slowStatements.find(command) != nil
}
