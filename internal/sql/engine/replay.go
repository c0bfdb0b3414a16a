package engine

import (
	"errors"

	"github.com/zeebo/xxh3"

	"quorate/internal/sql/query"
	"quorate/internal/sql/session"
)

var errRowLimit = errors.New("row limit reached")

// resultDigester is a query.ResultWriter that hashes the result of one statement.
type resultDigester struct {
	// next, if set, receives the columns and the rows.
	next query.ResultWriter
	// rowLimit, if positive, stops the statement with errRowLimit.
	rowLimit, rowCount uint64
	digest             uint64
	recorder           limitedRecorder
}

func (d *resultDigester) startStatement(next query.ResultWriter, rowLimit uint64) {
	d.next, d.rowLimit, d.rowCount, d.digest = next, rowLimit, 0, 0
}

// hashRecord chains the record in d.recorder to the digest.
func (d *resultDigester) hashRecord() {
	d.digest = xxh3.HashSeed(d.recorder.Buffer, d.digest)
	d.recorder.reset()
}

// BeginRows implements query.ResultWriter.
func (d *resultDigester) BeginRows(columns []query.Column) error {
	err := d.recorder.BeginRows(columns)
	if d.hashRecord(); d.next != nil {
		return d.next.BeginRows(columns)
	}
	return err
}

// WriteRow implements query.ResultWriter.
func (d *resultDigester) WriteRow(row []query.Value) error {
	err := d.recorder.Recorder.WriteRow(row)
	d.hashRecord()
	if d.rowCount++; d.rowCount == d.rowLimit {
		return errRowLimit
	}
	if d.next != nil {
		return d.next.WriteRow(row)
	}
	return err
}

// EndStatement implements query.ResultWriter.
func (d *resultDigester) EndStatement(outcome query.Outcome) error {
	d.hashOutcome(outcome)
	return nil
}

// hashOutcome omits LastInsertID, which a transaction does not report: any two transactions that
// insert into one table would conflict.
func (d *resultDigester) hashOutcome(outcome query.Outcome) {
	outcome.LastInsertID = 0
	d.recorder.recordOutcome(outcome)
	d.hashRecord()
}

// replayTransaction runs the statements of command again, in the open transaction of connection.
// It returns a failure of query.ClassConflict if a result differs from its observation.
func (d *resultDigester) replayTransaction(connection *session.Session, command *sqlCommand) (*query.Error, error) {
	environment := command.environment
	for index, observed := range command.observations {
		environment.Ordinal, environment.UnixMilliseconds = index, observed.unixMilliseconds
		d.startStatement(nil, observed.rowLimit)
		outcome, err := connection.Run(&command.request.Statements[index], &environment, d)
		if err == nil {
			d.hashOutcome(outcome)
		} else if !errors.Is(err, errRowLimit) {
			return nil, err
		}
		if outcome.Error != nil && (outcome.Error == session.ErrNeedsIsolation || connection.WasInterrupted() || !connection.HasJournal()) {
			return outcome.Error, nil
		}
		if d.digest != observed.digest || !connection.InTransaction() {
			return query.NewError(query.ClassConflict,
				"could not serialize access: a concurrent write changed the result of statement %d of the transaction", index+1), nil
		}
	}
	return nil, nil
}
