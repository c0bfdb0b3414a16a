package query

// Column describes one result column.
type Column struct {
	Name string
	// DeclaredType is the type in CREATE TABLE, in lower case. It is empty for an expression.
	DeclaredType string
	// Table is the table that the column comes from. It is empty for an expression.
	Table string
}

// Outcome ends the result of one statement.
type Outcome struct {
	RowsAffected int64
	LastInsertID int64
	// Error is set if the statement failed, which can happen after it has produced rows.
	Error *Error
	// IsCommitFailure says that Error comes from the commit that followed the statement, such as a deferred foreign key's.
	IsCommitFailure bool
}

// ResultWriter receives the results of a request. For each executed statement the calls are
// BeginRows (only if the statement has result columns), WriteRow for each row, and EndStatement.
// An error from a method stops the delivery and is returned to the caller of the request.
type ResultWriter interface {
	// BeginRows may retain columns but must not modify them.
	BeginRows(columns []Column) error
	// WriteRow must not retain row or the bytes of its values.
	WriteRow(row []Value) error
	EndStatement(outcome Outcome) error
}
