package upgrade

import (
	"errors"

	"github.com/zeebo/xxh3"

	"quorate/internal/query"
	"quorate/internal/sql/session"
	"quorate/internal/sql/writer"
)

var (
	errRowLimit = errors.New("row limit reached")
	errConflict = query.NewError(query.ClassConflict, "the result differs from what the client saw")
)

// resultHasher computes the digest that a legacy entry holds for each statement of an interactive
// transaction. Unlike writer.Digester, it can never change.
type resultHasher struct {
	recorder                   query.Recorder
	digest, rowCount, rowLimit uint64
}

func (h *resultHasher) hashRecord(err error) error {
	h.digest = xxh3.HashSeed(h.recorder.Buffer, h.digest)
	h.recorder.Buffer = h.recorder.Buffer[:0]
	return err
}

func (h *resultHasher) BeginRows(columns []query.Column) error {
	return h.hashRecord(h.recorder.BeginRows(columns))
}

func (h *resultHasher) WriteRow(row []query.Value) error {
	err := h.hashRecord(h.recorder.WriteRow(row))
	h.rowCount++
	if h.rowCount == h.rowLimit {
		return errRowLimit
	}
	return err
}

func (h *resultHasher) EndStatement(outcome query.Outcome) error {
	outcome.LastInsertID = 0
	return h.hashRecord(h.recorder.EndStatement(outcome))
}

// repeatObservedStatement returns errConflict unless statement has the result that its client saw.
func (r *Replayer) repeatObservedStatement(statement *query.Statement, environment session.Environment, observed writer.Observation) error {
	environment.UnixMilliseconds = observed.UnixMilliseconds
	hasher := resultHasher{rowLimit: observed.RowLimit}
	outcome, err := r.session.Run(statement, &environment, &hasher)
	if err == nil {
		err = hasher.EndStatement(outcome)
	}
	switch {
	case err != nil && !errors.Is(err, errRowLimit):
		return err
	case hasher.digest == observed.Digest && r.session.InTransaction():
		return nil
	case outcome.Error != nil && outcome.Error.Class != query.ClassSQL: // Only SQLite's own messages are unchanged.
		return errChangedMessage
	}
	return errConflict
}
