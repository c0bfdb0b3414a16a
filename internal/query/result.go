package query

// Column describes one result column.
type Column struct {
	Name string
	// DeclaredType is the type in CREATE TABLE, in lower case. It is empty for an expression.
	DeclaredType string
	// Table is the table that the column comes from. It is empty for an expression.
	Table string

	// TypeOID is set in every column of a PostgreSQL database, and the fields below apply only there.
	// TypeModifier is -1 if the type has none.
	TypeOID      uint32
	TypeModifier int32
	// ValueTypeOID, if not 0, is the built-in type whose stored form the values have instead of that of TypeOID.
	// It is text for an enum, and FormattedValueOID for any other type whose output needs the catalog.
	ValueTypeOID uint32
	// TableOID and AttributeNumber are 0 for an expression.
	TableOID        uint32
	AttributeNumber int16
}

// Outcome ends the result of one statement.
type Outcome struct {
	RowsAffected int64
	LastInsertID int64
	// Error is set if the statement failed, which can happen after it has produced rows.
	Error *Error
	// IsCommitFailure says that Error comes from the commit that followed the statement, such as a deferred foreign key's.
	IsCommitFailure bool

	// Tag is PostgreSQL's command tag without its numbers, such as INSERT or CREATE TABLE. The row count is that
	// of the statement's rows if it has result columns, and otherwise RowsAffected. Only a PostgreSQL database sets
	// Tag and Effects, which is nil if there are none.
	Tag     string
	Effects *Effects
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
