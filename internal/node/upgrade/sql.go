package upgrade

import (
	"errors"

	"quorate/internal/platform/codec"
	"quorate/internal/query"
	"quorate/internal/sql/idempotency"
	"quorate/internal/sql/session"
	"quorate/internal/sql/sqlite"
	"quorate/internal/sql/writer"
	"quorate/internal/storage/pagestore"
)

func decodeCommand(body *codec.Reader) (command writer.Command) {
	command.Environment.UnixMilliseconds = body.ReadInt()
	copy(command.Environment.Seed[:], body.ReadFixed(len(command.Environment.Seed)))
	for range body.ReadCount() {
		command.Observations = append(command.Observations, writer.Observation{
			UnixMilliseconds: command.Environment.UnixMilliseconds + body.ReadInt(), RowLimit: body.ReadUint(), Digest: body.ReadUint(),
		})
	}
	request := &command.Request
	request.IdempotencyKey = body.ReadString()
	body.ReadInt() // The statement timeout, which is always 0.
	request.Atomic = body.ReadBool()
	for range body.ReadCount() {
		statement := query.Statement{SQL: body.ReadString()}
		for range body.ReadCount() {
			statement.Parameters = append(statement.Parameters, query.ReadValue(body))
		}
		for range body.ReadCount() {
			statement.Names = append(statement.Names, body.ReadString())
		}
		request.Statements = append(request.Statements, statement)
	}
	return command
}

// commandRun is the state of one request or interactive transaction.
type commandRun struct {
	writer.Command
	results  query.Recorder
	counters sqlite.Counters // As the committed transactions of the command have left them.
}

func (r *Replayer) replaySQL(body *codec.Reader) error {
	run := commandRun{Command: decodeCommand(body), counters: sqlite.Counters{HasLastInsertID: true, HasChanges: true}}
	if err := body.Finish(); err != nil {
		return err
	}
	if r.state.RestoreID != 0 && run.Environment.UnixMilliseconds > int64(r.state.RestoreDeadline) {
		if err := r.discardStagedPages(); err != nil {
			return err
		}
	}
	request, key := &run.Request, idempotency.NewKey(run.Request.IdempotencyKey)
	if _, isRepeated := r.rings.keys.offsets[key]; isRepeated {
		return nil
	}
	length := 1
	if request.Atomic {
		length = len(request.Statements)
	}
	for start := 0; start < len(request.Statements); start += length {
		outcome, err := r.replayTransaction(&run, start, start+length)
		if err != nil || len(run.Observations) > 0 && outcome.Error != nil {
			return err
		}
		if len(run.Observations) == 0 {
			_ = run.results.EndStatement(outcome) // A Recorder never fails.
		}
	}
	if request.IdempotencyKey == "" {
		return nil
	}
	return r.rings.addKey(key, idempotency.Record{RequestHash: run.ComputeHash(), Results: run.results.Buffer})
}

func (r *Replayer) openSession() (err error) {
	if r.session != nil {
		return nil
	}
	r.session, err = session.Open(session.Config{
		Mode: session.ModeWrite, Pages: writer.NewLivePages(r.pages, pagestore.Space(r.state.LiveSpace)), Journal: r.journal,
		TemporaryDirectory: r.temporaryDirectory, Poll: r.work.poll, Observer: &r.work,
	})
	if err == nil {
		r.session.Configure(sqlite.SettingQuotedStringsDDL, false)
	}
	return err
}

// replayTransaction runs the statements from start to end, and returns the outcome of the last that ran.
func (r *Replayer) replayTransaction(run *commandRun, start, end int) (query.Outcome, error) {
	statements := run.Request.Statements[start:end]
	r.work = newWorkEstimate(statements)
	if err := r.openSession(); err != nil {
		return query.Outcome{}, err
	}
	if err := r.checkUnchangedBehavior(statements); err != nil {
		return query.Outcome{}, err
	}
	r.pages.SetSavepoint()
	outcome, err := r.runAndCommit(run, start, end)
	if failure, isFailure := errors.AsType[*query.Error](err); isFailure {
		outcome, err = query.Outcome{Error: failure}, nil
	}
	if err != nil {
		return outcome, err
	}
	if r.session.WasInterrupted() || r.work.isNearLimit() || len(run.results.Buffer) > query.MaxWriteResultBytes/2 {
		return outcome, errNearLimit
	}
	if r.session.HasUncheckedForeignKeys() {
		return outcome, errForeignKeyMismatch
	}
	isStateful := r.session.TransactionTraits()&session.TraitStateful != 0
	if outcome.Error != nil {
		r.pages.Rollback()
	} else if isStateful {
		r.state.SchemaEpoch++
	}
	if outcome.Error != nil || isStateful {
		r.Close()
	}
	return outcome, nil
}

func (r *Replayer) runAndCommit(run *commandRun, start, end int) (outcome query.Outcome, err error) {
	if err := r.session.Begin(); err != nil {
		return outcome, err
	}
	r.session.SetCounters(run.counters)
	environment := run.Environment
	for index := start; index < end; index++ {
		environment.Ordinal = index
		statement := &run.Request.Statements[index]
		if len(run.Observations) > 0 {
			err = r.repeatObservedStatement(statement, environment, run.Observations[index])
		} else {
			outcome, err = r.session.Run(statement, &environment, &run.results)
		}
		if err != nil || outcome.Error != nil {
			return outcome, err
		}
		if index < end-1 && len(run.Observations) == 0 {
			_ = run.results.EndStatement(outcome)
		}
	}
	counters := r.session.Counters()
	if err := r.session.Commit(); err != nil {
		return outcome, err
	}
	run.counters = counters
	return outcome, nil
}
