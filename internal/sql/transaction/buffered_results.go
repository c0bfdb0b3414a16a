package transaction

import (
	"errors"

	"quorate/internal/platform/codec"
	"quorate/internal/platform/memory"
	"quorate/internal/query"
	"quorate/internal/sql/session"
)

// maxBufferedQueryBytes is the size from which the result of a query without locks is streamed.
const maxBufferedQueryBytes = 64 << 10

// errResultOutdated abandons a query that could stream its result only from the latest version.
var errResultOutdated = errors.New("the result is too large to validate afterwards")

// bufferedResults withholds the result of a statement at read committed until that has been validated and has its locks.
type bufferedResults struct {
	transaction *Transaction
	client      query.ResultWriter
	// hasDeliveredRows says that the result is from the latest version, and is being streamed.
	hasDeliveredRows bool
	// columns is nil unless BeginRows is withheld.
	columns  []query.Column
	rows     []byte
	rowCount int
	row      []query.Value
}

func (b *bufferedResults) reset(transaction *Transaction, client query.ResultWriter) {
	b.transaction, b.client, b.hasDeliveredRows = transaction, client, false
	b.discardRows()
}

func (b *bufferedResults) discardRows() {
	if b.columns, b.rows, b.rowCount = nil, b.rows[:0], 0; cap(b.rows) > maxBufferedQueryBytes {
		b.rows = nil
		clear(b.row)
	}
}

// BeginRows implements query.ResultWriter. A session never changes the columns that it passes.
func (b *bufferedResults) BeginRows(columns []query.Column) error {
	if b.columns = columns; columns == nil {
		b.columns = []query.Column{}
	}
	return nil
}

// WriteRow implements query.ResultWriter.
func (b *bufferedResults) WriteRow(row []query.Value) (err error) {
	rowBytes := query.EstimateValueBytes(row)
	if !b.hasDeliveredRows && len(b.rows)+rowBytes > maxBufferedQueryBytes {
		if err := b.handleLargeResult(rowBytes); err != nil {
			return err
		}
	}
	if b.hasDeliveredRows {
		return b.client.WriteRow(row)
	}
	b.rows, b.rowCount = codec.AppendUint(b.rows, uint64(len(row))), b.rowCount+1
	for _, value := range row {
		b.rows = query.AppendValue(b.rows, value)
	}
	return nil
}

// handleLargeResult starts to stream, or makes room for rowBytes.
func (b *bufferedResults) handleLargeResult(rowBytes int) (err error) {
	t := b.transaction
	r, s := &t.readCommitted, t.connection.Session
	switch {
	case s.StatementTraits()&session.TraitsWithEffects == 0 && s.ChangedRows.IsEmpty():
		if !r.isConfirmed || t.getSequence() < r.minSequence || len(r.pendingIncrements) > 0 {
			return errResultOutdated
		}
		if s.HasInterpreter() { // No refusal may follow a delivered row.
			return s.Refuse()
		}
		b.hasDeliveredRows = true
		return b.flush()
	case len(b.rows)+rowBytes > query.MaxWriteResultBytes:
		return errNeedsSerializable
	}
	if b.rows, err = memory.GrowBuffer(b.rows, rowBytes); err != nil {
		return query.NewError(query.ClassOverloaded, "%v", err)
	}
	return nil
}

// EndStatement implements query.ResultWriter. A session does not call it.
func (*bufferedResults) EndStatement(query.Outcome) error { return nil }

// flush passes the withheld part to the client.
func (b *bufferedResults) flush() (err error) {
	defer b.discardRows()
	if b.columns != nil {
		err = b.client.BeginRows(b.columns)
	}
	for reader := codec.NewReader(b.rows); b.rowCount > 0 && err == nil; b.rowCount-- {
		b.row = query.ReadValues(&reader, b.row)
		err = b.client.WriteRow(b.row)
	}
	return err
}
