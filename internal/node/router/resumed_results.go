package router

import (
	"cmp"

	"quorate/internal/query"
	"quorate/internal/sql/writer"
)

var errRowsChanged = query.NewError(query.ClassConflict,
	"could not serialize access: the leader changed during the statement, and its rows so far could not be reproduced")

// resumedResults joins the attempts at one statement into one result. A later attempt must reproduce the
// records, which are the columns and rows, that the client has received.
type resumedResults struct {
	client query.ResultWriter
	// deliveredDigest is the hash of the first deliveredCount records.
	deliveredCount, deliveredDigest uint64
	// clientError is the error with which client has stopped the statement at the last delivered record.
	clientError error

	// The other fields describe the running attempt.
	digester      writer.Digester
	hashesRecords bool
	recordCount   uint64
	// failure replaces the result of the attempt.
	failure error
}

func (r *resumedResults) startStatement(client query.ResultWriter) {
	r.client, r.deliveredCount, r.clientError = client, 0, nil
	r.startAttempt(false)
}

// startAttempt precedes each run. Without hashesRecords, the records of this attempt cannot be reproduced.
func (r *resumedResults) startAttempt(hashesRecords bool) {
	r.digester.StartStatement(nil, 0)
	r.hashesRecords, r.recordCount, r.failure = hashesRecords || r.deliveredCount > 0, 0, nil
}

// finishAttempt takes the error of the run, and returns that of the attempt.
func (r *resumedResults) finishAttempt(err error) error {
	if err = cmp.Or(r.failure, err); r.failure != nil || isUnavailable(err) {
		r.recordCount = 0
	}
	return err
}

// hasUnloggedRows reports whether the client has seen records that the commit would not validate.
func (r *resumedResults) hasUnloggedRows() bool { return r.recordCount < r.deliveredCount }

// countRecord follows the hashing of a record, and reports whether it is new to the client.
func (r *resumedResults) countRecord() bool {
	r.recordCount++
	if r.recordCount == r.deliveredCount && r.digester.Digest() != r.deliveredDigest {
		r.failure = errRowsChanged
	}
	if r.recordCount <= r.deliveredCount {
		return false
	}
	r.deliveredCount, r.deliveredDigest = r.recordCount, r.digester.Digest()
	return true
}

func (r *resumedResults) BeginRows(columns []query.Column) error {
	if r.hashesRecords {
		_ = r.digester.BeginRows(columns) // It fails only with a row limit.
	}
	if r.countRecord() {
		r.clientError = r.client.BeginRows(columns)
	}
	return r.getStopReason()
}

func (r *resumedResults) WriteRow(row []query.Value) error {
	if r.hashesRecords {
		_ = r.digester.WriteRow(row)
	}
	if r.countRecord() {
		r.clientError = r.client.WriteRow(row)
	}
	return r.getStopReason()
}

// getStopReason stops a later attempt at the record at which the client has stopped an earlier one.
func (r *resumedResults) getStopReason() error {
	if r.failure != nil || r.hasUnloggedRows() {
		return r.failure
	}
	return r.clientError
}

func (r *resumedResults) EndStatement(outcome query.Outcome) error {
	switch {
	case outcome.Error != nil && isUnavailable(outcome.Error): // The leader stopped during the statement.
		r.failure = outcome.Error
	case r.hasUnloggedRows():
		r.failure = errRowsChanged
	default:
		return r.client.EndStatement(outcome)
	}
	return r.failure
}
