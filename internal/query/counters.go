package query

// UnknownCounter is the value of a counter whose function must fail. It is arbitrary, and negative so that it is no
// row count and no generated rowid. Release 0.4.0 would take it for a number.
const UnknownCounter int64 = -0x7a3c_91e5_d84b_26f1

// Counters holds the results of last_insert_rowid() and changes() in a client's session.
type Counters struct{ LastInsertID, ChangeCount int64 }

// RecordOutcome takes the outcome of an INSERT, UPDATE or DELETE. outcome.LastInsertID is 0 both for the
// rowid 0 and if the statement started without the counters.
func (c *Counters) RecordOutcome(outcome Outcome, isInsert bool) {
	c.ChangeCount = outcome.RowsAffected
	if outcome.LastInsertID != 0 || isInsert && outcome.RowsAffected > 0 {
		c.LastInsertID = outcome.LastInsertID
	}
}
