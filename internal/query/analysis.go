package query

// Verb is the kind of a statement. A WITH clause does not count.
type Verb uint8

// The verbs. Those from VerbPragma on have a Control.
const (
	// VerbNone stands for a text without a statement.
	VerbNone Verb = iota
	VerbOther
	// VerbSelect includes VALUES, VerbInsert includes REPLACE, and VerbCommit includes END.
	VerbSelect
	VerbExplain
	VerbInsert
	VerbUpdate
	VerbDelete
	VerbCreate
	VerbAlter
	VerbDrop
	VerbAnalyze
	VerbReindex
	VerbVacuum
	VerbPragma
	VerbBegin
	VerbCommit
	VerbRollback
	VerbSavepoint
	VerbRelease
	VerbRollbackTo
)

// Control holds the operands of a PRAGMA, or of a statement that controls a transaction or savepoint.
type Control struct {
	// Name is that of the savepoint or PRAGMA, and Value the argument of the latter.
	Name, Value string
	// IsReadOnly marks libSQL's BEGIN TRANSACTION READONLY.
	IsReadOnly bool
	// IsMalformed is set if UnexpectedToken, which is "" at the end of the text, does not fit these forms.
	IsMalformed     bool
	UnexpectedToken string
}

// Analysis is what the text of a Statement determines, whatever the schema. Package syntax computes it, and
// shares the targets of its pointers. For a text with several statements, a flag is set if it holds for any of them.
type Analysis struct {
	// IsKnown is false in the zero value.
	IsKnown           bool
	HasManyStatements bool
	// Verb is that of the first statement.
	Verb Verb
	// MayWrite is false for SELECT, VALUES, EXPLAIN and a PRAGMA that reads. It routes requests and is no
	// access check: the engine refuses a write on the read path.
	MayWrite bool
	// InsertsRows marks INSERT and REPLACE. ChangesRows also marks UPDATE and DELETE.
	InsertsRows, ChangesRows bool
	// ChangesSchema marks CREATE, ALTER and DROP.
	ChangesSchema bool
	// IsVacuum says that the only statement is a VACUUM of the main database.
	IsVacuum bool
	// OpensTransaction says that the text leaves a BEGIN or a savepoint open at its end.
	OpensTransaction bool
	// EndsTransaction marks VerbCommit and VerbRollback.
	EndsTransaction bool
	// ChecksIntegrity marks integrity_check and quick_check, as a PRAGMA or as a table function.
	ChecksIntegrity bool
	// NeedsLastInsertID and NeedsChangeCount mark a call of last_insert_rowid() or changes() before any
	// statement of the text has set its result.
	NeedsLastInsertID, NeedsChangeCount bool
	// HasManyPlaceholders marks a statement with syntax.ManyPlaceholders, not all of which are a plain "?".
	HasManyPlaceholders bool
	// TypeNameError refuses a type name of another dialect that SQLite accepts with another meaning. Like
	// Control, it describes the first statement.
	TypeNameError *Error
	Control       *Control
	// RequotedSQL is the text with backticks in place of the double quotes that must enclose a name. It is
	// empty if the text has none.
	RequotedSQL string
}
