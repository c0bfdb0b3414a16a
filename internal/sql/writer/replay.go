package writer

import (
	"cmp"
	"errors"

	"github.com/zeebo/xxh3"

	"quorate/internal/query"
	"quorate/internal/sql/database"
	"quorate/internal/sql/rowid"
	"quorate/internal/sql/session"
)

var errRowLimit = errors.New("row limit reached")

// Digester is a query.ResultWriter that hashes the result of one statement.
type Digester struct {
	// next, if set, receives the columns and the rows.
	next query.ResultWriter
	// rowLimit, if positive, stops the statement with errRowLimit.
	rowLimit, rowCount uint64
	digest             uint64
	recorder           limitedRecorder
}

// Digest returns the hash of the result so far.
func (d *Digester) Digest() uint64 { return d.digest }

// RowCount returns the number of rows so far.
func (d *Digester) RowCount() uint64 { return d.rowCount }

// StartStatement starts the hash of a result, which d passes on to next unless that is nil.
func (d *Digester) StartStatement(next query.ResultWriter, rowLimit uint64) {
	d.next, d.rowLimit, d.rowCount, d.digest = next, rowLimit, 0, 0
}

// hashRecord chains the record in d.recorder to the digest.
func (d *Digester) hashRecord() {
	d.digest = xxh3.HashSeed(d.recorder.Buffer, d.digest)
	d.recorder.reset()
}

// BeginRows implements query.ResultWriter.
func (d *Digester) BeginRows(columns []query.Column) error {
	err := d.recorder.BeginRows(columns)
	if d.hashRecord(); d.next != nil {
		return d.next.BeginRows(columns)
	}
	return err
}

// WriteRow implements query.ResultWriter.
func (d *Digester) WriteRow(row []query.Value) error {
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
func (d *Digester) EndStatement(outcome query.Outcome) error {
	d.HashOutcome(outcome)
	return nil
}

// HashOutcome omits LastInsertID, which only some clients receive.
func (d *Digester) HashOutcome(outcome query.Outcome) {
	outcome.LastInsertID = 0
	if effects := outcome.Effects; effects != nil && len(effects.Sequences) > 0 { // A retry draws other values, which its client need not see.
		outcome.Effects = &query.Effects{Notices: effects.Notices, SettingChanges: effects.SettingChanges}
	}
	d.recorder.recordOutcome(outcome)
	d.hashRecord()
}

// ReplayFilter spares a replay the statements that have no effect and would have the same result.
type ReplayFilter interface {
	// SkipsStatement precedes the statement at index.
	SkipsStatement(index int) bool
	// RecordRepetition follows each statement that was repeated with the observed result.
	RecordRepetition(index int)
}

// ReplayTransaction runs the statements of command again, in the open transaction of connection. filter may be nil.
// It returns a failure of query.ClassConflict if a result differs from its observation.
func (d *Digester) ReplayTransaction(connection *session.Session, command *Command, filter ReplayFilter) error {
	environment := command.Environment
	for index := range command.Observations {
		observed := &command.Observations[index]
		if observed.IsOmitted {
			continue
		}
		if filter != nil && filter.SkipsStatement(index) {
			connection.ApplyCounters(&command.Request.Statements[index])
			continue
		}
		environment.Ordinal, environment.UnixMilliseconds, environment.Rowids = cmp.Or(observed.Ordinal, index), observed.UnixMilliseconds, observed.Rowids
		statement := &command.Request.Statements[index]
		fillsTable := observed.FirstPrivateStorage != 0 && statement.Analysis.ChangesSchema
		if observed.Repetition == RepeatInsertion || observed.Repetition == RepeatChanges ||
			observed.FirstPrivateStorage != 0 && !fillsTable && observed.FirstPrivateStorage == connection.GetFirstPrivateStorage() {
			applyChanges := connection.ApplyChanges
			if observed.CountsViolations {
				applyChanges = connection.ApplyViolatingChanges
			}
			if err := applyChanges(statement, &environment, observed.Changes); err != nil {
				return err
			}
			connection.SetCounters(observed.Counters)
			continue
		}
		d.StartStatement(nil, observed.RowLimit)
		var outcome query.Outcome
		var err error
		if observed.RowHash != 0 {
			connection.StartRowHash(statement)
		}
		if fillsTable {
			outcome, err = connection.RunWithFilledRows(statement, &environment, d, observed.Changes, observed.FirstPrivateStorage)
		} else {
			outcome, err = connection.Run(statement, &environment, d)
		}
		hasOtherRows := observed.RowHash != 0 && connection.EndRowHash()|1 != observed.RowHash
		if err == nil {
			d.HashOutcome(outcome)
		} else if !errors.Is(err, errRowLimit) {
			return err
		}
		if outcome.Error != nil && (isRestartRequest(outcome.Error) || outcome.Error == database.ErrPagesOfJob && !observed.HasFailed || connection.WasInterrupted()) {
			return outcome.Error
		}
		hasSeenRowid := observed.LastInsertID != 0 || command.ReportsLastInsertID && statement.HasCounters && observed.RowLimit == 0
		hasOtherRowid := hasSeenRowid && outcome.LastInsertID != observed.LastInsertID
		if d.digest != observed.Digest || hasOtherRowid || hasOtherRows || !connection.InTransaction() {
			return query.NewError(query.ClassConflict,
				"could not serialize access: a concurrent write changed the result of statement %d of the transaction", index+1)
		}
		if filter != nil {
			filter.RecordRepetition(index)
		}
	}
	return nil
}

// chooseRowid implements session.Config.ChooseRowid.
func (e *executor) chooseRowid(table string, candidate, logged int64) int64 {
	return e.database.Rowids.ChooseForWriter(e.getWriteID(), table, candidate, logged, e.sealedSequence)
}

func (e *executor) recordExplicitRowids(table string, first, last int64) {
	e.database.Rowids.RecordExplicitRowids(e.getWriteID(), table, first, last, e.sealedSequence)
}

// getWriteID returns the zero value during the commit of a group, when virtual tables flush their rows.
func (e *executor) getWriteID() rowid.WriteID {
	if e.running.write == nil {
		return rowid.WriteID{}
	}
	return e.running.write.command.Environment.Seed
}
