package query

// Analysis is what the text of a Statement determines, whatever the schema. Package syntax computes it.
// For a text with several statements, a field is set if it holds for any of them.
type Analysis struct {
	// IsKnown is false in the zero value.
	IsKnown           bool
	HasManyStatements bool
	// MayWrite is false for SELECT, VALUES, EXPLAIN and a PRAGMA that reads. It routes requests and is no
	// access check: the engine refuses a write on the read path.
	MayWrite bool
	// InsertsRows marks INSERT and REPLACE. ChangesRows also marks UPDATE and DELETE.
	InsertsRows, ChangesRows bool
	// ChangesSchema marks CREATE, ALTER and DROP.
	ChangesSchema bool
	// IsVacuum says that the only statement is a VACUUM of the main database.
	IsVacuum bool
	// OpensTransaction says that the only statement is BEGIN or SAVEPOINT.
	OpensTransaction bool
	// MayControlSession marks PRAGMA and the statements that control a transaction or a savepoint.
	MayControlSession bool
	// ChecksIntegrity marks integrity_check and quick_check, as a PRAGMA or as a table function.
	ChecksIntegrity bool
	// NeedsLastInsertID and NeedsChangeCount mark a call of last_insert_rowid() or changes() before any
	// statement of the text has set its result.
	NeedsLastInsertID, NeedsChangeCount bool
	// RequotedSQL is the text with backticks in place of the double quotes that must enclose a name. It is
	// empty if the text has none.
	RequotedSQL string
}
