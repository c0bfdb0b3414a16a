package job

import (
	"context"

	"quorate/internal/query"
	"quorate/internal/sql/session"
)

// PlanResumedBatch plans the first batch of sql, and then the batch with which the next leader would resume.
func (m *Manager) PlanResumedBatch(ctx context.Context, sql string) (isLast bool, err error) {
	run := &batchedRun{job: &job{manager: m, ctx: ctx}, rowCount: minBatchRowCount}
	run.record.request.Statements = []query.Statement{{SQL: sql}}
	run.statement, err = parseBatchedStatement(&run.record.request)
	if err != nil {
		return false, err
	}
	run.connection = run.newConnection(session.ModeRead)
	defer run.connection.Close()
	if _, err := run.planBatch(&run.record); err != nil {
		return false, err
	}
	return run.planBatch(&run.record)
}
