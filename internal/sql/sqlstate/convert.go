package sqlstate

import (
	"cmp"
	"errors"
	"strings"

	"quorate/internal/query"
	"quorate/internal/storage/diskspace"
)

var codesByClass = map[query.Class]Code{
	query.ClassInvalid:     FeatureNotSupported,
	query.ClassLimit:       ProgramLimitExceeded,
	query.ClassUnavailable: NotExecuted,
	query.ClassOverloaded:  InsufficientResources,
	query.ClassConflict:    SerializationFailure,
	query.ClassCanceled:    QueryCanceled,
}

// codesBySQLiteCode has primary and extended result codes as keys.
var codesBySQLiteCode = map[int]Code{
	5:    LockNotAvailable,             // SQLITE_BUSY
	8:    ReadOnlyTransaction,          // SQLITE_READONLY
	9:    QueryCanceled,                // SQLITE_INTERRUPT
	11:   DataCorrupted,                // SQLITE_CORRUPT
	18:   ProgramLimitExceeded,         // SQLITE_TOOBIG
	19:   IntegrityConstraintViolation, // SQLITE_CONSTRAINT
	20:   DatatypeMismatch,             // SQLITE_MISMATCH
	23:   InsufficientPrivilege,        // SQLITE_AUTH
	275:  CheckViolation,               // SQLITE_CONSTRAINT_CHECK
	787:  ForeignKeyViolation,          // SQLITE_CONSTRAINT_FOREIGNKEY
	1299: NotNullViolation,             // SQLITE_CONSTRAINT_NOTNULL
	1555: UniqueViolation,              // SQLITE_CONSTRAINT_PRIMARYKEY
	1811: RaiseException,               // SQLITE_CONSTRAINT_TRIGGER
	2067: UniqueViolation,              // SQLITE_CONSTRAINT_UNIQUE
	2579: UniqueViolation,              // SQLITE_CONSTRAINT_ROWID
	3091: DatatypeMismatch,             // SQLITE_CONSTRAINT_DATATYPE
}

// codesByMessage classifies SQLITE_ERROR, which has no extended codes for these cases.
var codesByMessage = []struct {
	fragment string
	code     Code
}{
	{"syntax error", SyntaxError},
	{"unrecognized token", SyntaxError},
	{"incomplete input", SyntaxError},
	{"no such table", UndefinedTable},
	{"no such view", UndefinedTable},
	{"no such column", UndefinedColumn},
	{"has no column named", UndefinedColumn},
	{"no such function", UndefinedFunction},
	{"wrong number of arguments", UndefinedFunction},
	{"no such ", UndefinedObject},
	{"already exists", DuplicateTable},
	{"duplicate column name", DuplicateColumn},
	{"ambiguous column name", AmbiguousColumn},
	{"misuse of aggregate", GroupingError},
	{"integer overflow", NumericValueOutOfRange},
	{"malformed JSON", InvalidTextRepresentation},
}

// ConvertError returns err as an *Error. An error of unknown origin guarantees nothing, so its
// code is OutcomeUnknown.
func ConvertError(err error) *Error {
	if converted, found := errors.AsType[*Error](err); found {
		return converted
	}
	queryError, found := errors.AsType[*query.Error](err)
	if found && queryError.Reason == query.ReasonPartiallyExecuted {
		cause := *queryError
		cause.Reason = query.ReasonNone
		converted := *ConvertError(&cause)
		converted.Code = PartiallyExecuted
		return &converted
	}
	if found && queryError.Code != "" {
		return &Error{Code: queryError.Code, Message: err.Error(), Hint: queryError.Hint, Details: queryError.Details}
	}
	if found && queryError.Class == query.ClassSQL {
		if decoded := decodeFunctionError(queryError); decoded != nil {
			return decoded
		}
		return &Error{Code: classifySQLiteError(queryError), Message: err.Error()}
	}
	if found && diskspace.IsFullError(queryError) {
		return &Error{Code: DiskFull, Message: err.Error()}
	}
	if query.IsKeyReuse(err) {
		return &Error{Code: IdempotencyKeyUsed, Message: err.Error() + ", or by an earlier run of this transaction with other results; this one changed nothing"}
	}
	return &Error{Code: cmp.Or(codesByClass[query.GetClass(err)], OutcomeUnknown), Message: err.Error()}
}

// Unwrap classifies e for a node that receives it from a query.ResultWriter. The node would take
// an unclassified error for a failure of its own, which tells the client to retry.
func (e *Error) Unwrap() error { return &query.Error{Class: query.ClassInvalid, Message: e.Message} }

func classifySQLiteError(err *query.Error) Code {
	// SQLite reports a RESTRICT action as SQLITE_CONSTRAINT_TRIGGER.
	if strings.HasSuffix(err.Message, "FOREIGN KEY constraint failed") {
		return ForeignKeyViolation
	}
	if code := cmp.Or(codesBySQLiteCode[err.SQLiteCode], codesBySQLiteCode[err.SQLiteCode&0xff]); code != "" {
		return code
	}
	for _, rule := range codesByMessage {
		if strings.Contains(err.Message, rule.fragment) {
			return rule.code
		}
	}
	return SyntaxOrAccessRuleViolation
}
