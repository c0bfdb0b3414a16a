package inference

import (
	"time"

	"quorate/internal/protocol/pgwire/datatype"
	"quorate/internal/sql/query"
	"quorate/internal/sql/sqlstate"
)

// timeUses records what a parameter is assigned to or compared with.
type timeUses struct {
	hasDateUse, hasTimestampUse, isAssignedToDate bool
}

func (t term) recordUse(other term) {
	if t.variable != nil && other.variable == nil {
		t.variable.hasDateUse = t.variable.hasDateUse || other.oid == datatype.Date
		t.variable.hasTimestampUse = t.variable.hasTimestampUse || other.oid == datatype.Timestamp || other.oid == datatype.Timestamptz
	}
}

// unifyAssignment is unifyTerms for a column, or a row of columns, and the value stored there.
func unifyAssignment(column, value term) {
	for index := range min(len(column.elements), len(value.elements)) {
		unifyAssignment(column.elements[index], value.elements[index])
	}
	unifyScalars(column, value)
	if column.oid == datatype.Date && value.variable != nil {
		value.variable.isAssignedToDate = true
	}
}

// ConvertParameter gives the decoded parameter at index, which is not NULL, the stored form of its
// column. A parameter that is used both as a date and as a timestamp is refused at midnight,
// where the two forms differ. Any other timestamp compares correctly with both.
func (t *Types) ConvertParameter(index int, value query.Value) (query.Value, error) {
	uses := t.timeUses[index]
	switch {
	case !uses.hasDateUse && !uses.hasTimestampUse:
	case uses.hasDateUse:
		value = datatype.ConvertTime(value, datatype.Date)
		if uses.hasTimestampUse && len(value.Bytes()) == len(time.DateOnly) {
			return value, sqlstate.NewError(sqlstate.DatatypeMismatch, "value %q is used both as a date and as a timestamp", value.Bytes()).
				WithHint("Use a separate parameter for each type.")
		}
	case t.Parameters[index] == datatype.Date:
		value = datatype.ConvertTime(value, datatype.Timestamp)
	}
	if uses.isAssignedToDate && len(value.Bytes()) != len(time.DateOnly) {
		return value, sqlstate.NewError(sqlstate.DatatypeMismatch, "timestamp %q does not fit a column of type date", value.Bytes()).
			WithHint("Pass a date, or write date($1).")
	}
	return value, nil
}
