package job

import (
	"context"
	"errors"

	"quorate/internal/query"
	"quorate/internal/sql/btree"
	"quorate/internal/sql/session"
	"quorate/internal/sql/staged"
	"quorate/internal/sql/writer"
)

// executeLoad runs the steps of loads, and the requests that may append staged rows. isHandled is false for any other command.
func (m *Manager) executeLoad(ctx context.Context, command *writer.Command) (result writer.Result, isHandled bool, err error) {
	request := &command.Request
	if step := request.GetLoadStep(); step != nil {
		result, err = m.executeLoadStep(ctx, request, step)
		return result, true, err
	}
	if len(request.Statements) != 1 || request.Statements[0].Load.Action != query.LoadInsert || len(command.Observations) > 0 {
		return result, false, nil
	}
	manifest, err := staged.Decode[staged.Manifest](request.Statements[0].Load.Payload)
	if err != nil || !manifest.IsAppendable {
		return result, false, nil
	}
	appended := *command
	err = m.runUnlistedJob(ctx, func(j *job) (err error) {
		result, err = j.runAppend(&appended)
		return err
	})
	return result, !errors.Is(err, writer.ErrNeedsJob), err
}

// runAppend runs a statement with query.LoadInsert, and links the staged pages to the end of its table if the statement
// asks for that. No SQL can do so, because both b-trees change. It returns writer.ErrNeedsJob if the rows need SQLite.
func (j *job) runAppend(command *writer.Command) (writer.Result, error) {
	j.rows = j.epoch.NewRowClaim(command)
	defer j.rows.Release()
	for {
		result, err := j.runFinalStepWithRowLocks(command, func(head *writer.Head) (writer.Outcome, error) {
			set := j.epoch.getStagedSets().sets[command.Request.Statements[0].Load.ID]
			if set == nil || head.HasTableLock() {
				return writer.Outcome{}, writer.ErrNeedsJob
			}
			var tableName string
			outcome, err := head.Run(command, writer.RunOptions{CheckCanceled: j.checkCanceled, Rows: j.rows, Substitute: func(_ *session.Session, sql string) (isDone bool, _ error) {
				tableName, isDone = staged.ParseAppend(sql)
				return isDone, nil
			}})
			if err != nil || outcome.Failure != nil || tableName == "" {
				return outcome, err
			}
			return outcome, writer.FailExecutor(j.concatenateRows(head, set, tableName))
		})
		if !errors.Is(err, writer.ErrTableLocked) {
			return result, err
		}
		if err := j.sleep(pollInterval); err != nil {
			return result, err
		}
	}
}

// concatenateRows also removes set. That changes the schema version, on which long writes start again.
func (j *job) concatenateRows(head *writer.Head, set *stagedSet, tableName string) error {
	sets := j.epoch.getStagedSets()
	err := sets.editTree(head, set, staged.RoleRows, func(rows btree.Tree) error {
		table := rows
		table.Root = sets.schema.objects[tableName].Root
		return table.Concatenate(rows)
	})
	if err != nil {
		return err
	}
	for _, capture := range head.RowCaptures() {
		capture.IsIncomplete = capture.IsIncomplete || capture.Table == tableName
	}
	return j.manager.removeSet(j.epoch, head, set)
}
