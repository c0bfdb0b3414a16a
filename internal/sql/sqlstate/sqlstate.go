// Package sqlstate defines the errors of the PostgreSQL interface and maps the errors of a node
// and of SQLite to SQLSTATE codes.
package sqlstate

import (
	"fmt"

	"quorate/internal/query"
)

// Code is a five-character SQLSTATE.
type Code = query.Code

// The codes that tell a client whether its transaction took effect.
const (
	// SerializationFailure means that the transaction was rolled back and can be run again.
	SerializationFailure Code = "40001"
	// NotExecuted means that no leader was reached. PostgreSQL names it cannot_connect_now.
	NotExecuted Code = "57P03"
	// InsufficientResources means that the request was refused because of overload.
	InsufficientResources Code = "53000"
	// DiskFull means that the request was refused for lack of disk space.
	DiskFull Code = "53100"
	// OutcomeUnknown means that the transaction may or may not commit.
	OutcomeUnknown Code = "40003"
	// IdempotencyKeyUsed means that another write has taken effect under the key. PostgreSQL has no such code.
	IdempotencyKeyUsed Code = "23Q01"
	// PartiallyExecuted means that a batched statement has failed after it has changed rows. PostgreSQL has no such code.
	PartiallyExecuted Code = "QP000"
	// CommittedWithoutResults means that the transaction committed and that its results could not
	// be encoded. Every error code of PostgreSQL permits a rollback, so this one is our own.
	CommittedWithoutResults Code = "QC000"
)

// Other codes, with the meanings of PostgreSQL's appendix "Error Codes".
const (
	ProtocolViolation            Code = "08P01"
	FeatureNotSupported          Code = "0A000"
	CardinalityViolation         Code = "21000"
	StringTooLong                Code = "22001"
	NumericValueOutOfRange       Code = "22003"
	InvalidDatetimeFormat        Code = "22007"
	DatetimeFieldOverflow        Code = "22008"
	DivisionByZero               Code = "22012"
	InvalidRowCountInLimit       Code = "2201W"
	InvalidRowCountInOffset      Code = "2201X"
	CharacterNotInRepertoire     Code = "22021"
	InvalidParameterValue        Code = "22023"
	InvalidEscapeSequence        Code = "22025"
	InvalidTextRepresentation    Code = "22P02"
	InvalidBinaryRepresentation  Code = "22P03"
	IntegrityConstraintViolation Code = "23000"
	NotNullViolation             Code = "23502"
	ForeignKeyViolation          Code = "23503"
	UniqueViolation              Code = "23505"
	CheckViolation               Code = "23514"
	ActiveTransaction            Code = "25001"
	ReadOnlyTransaction          Code = "25006"
	NoActiveTransaction          Code = "25P01"
	InFailedTransaction          Code = "25P02"
	IdleInTransactionTimeout     Code = "25P03"
	InvalidStatementName         Code = "26000"
	InvalidAuthorization         Code = "28000"
	InvalidPassword              Code = "28P01"
	InvalidCursorName            Code = "34000"
	InvalidSavepoint             Code = "3B001"
	InvalidCatalogName           Code = "3D000"
	SyntaxOrAccessRuleViolation  Code = "42000"
	InsufficientPrivilege        Code = "42501"
	SyntaxError                  Code = "42601"
	DuplicateColumn              Code = "42701"
	AmbiguousColumn              Code = "42702"
	UndefinedColumn              Code = "42703"
	UndefinedObject              Code = "42704"
	GroupingError                Code = "42803"
	DatatypeMismatch             Code = "42804"
	CannotCoerce                 Code = "42846"
	UndefinedFunction            Code = "42883"
	UndefinedTable               Code = "42P01"
	UndefinedParameter           Code = "42P02"
	DuplicateCursor              Code = "42P03"
	DuplicatePreparedStatement   Code = "42P05"
	DuplicateTable               Code = "42P07"
	IndeterminateDatatype        Code = "42P18"
	TooManyConnections           Code = "53300"
	ProgramLimitExceeded         Code = "54000"
	StatementTooComplex          Code = "54001"
	ObjectNotInPrerequisiteState Code = "55000"
	CannotChangeParameter        Code = "55P02"
	LockNotAvailable             Code = "55P03"
	QueryCanceled                Code = "57014"
	AdminShutdown                Code = "57P01"
	IdleSessionTimeout           Code = "57P05"
	RaiseException               Code = "P0001"
	InternalError                Code = "XX000"
	DataCorrupted                Code = "XX001"
)

// Error is the content of an ErrorResponse message.
type Error struct {
	Code    Code
	Message string
	Hint    string
	query.Details
	// IsFatal means that the server closes the connection after it has sent the error.
	IsFatal bool
}

// NewError returns an error with a formatted message.
func NewError(code Code, format string, arguments ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// NewFatal returns an error that ends the connection.
func NewFatal(code Code, format string, arguments ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...), IsFatal: true}
}

// AddContext returns a copy of err whose message starts with the formatted prefix.
func AddContext(err error, format string, arguments ...any) *Error {
	result := *ConvertError(err)
	result.Message = fmt.Sprintf(format, arguments...) + ": " + result.Message
	return &result
}

// WithHint sets the hint and returns e.
func (e *Error) WithHint(hint string) *Error {
	e.Hint = hint
	return e
}

// Error returns the message.
func (e *Error) Error() string { return e.Message }

// RecoverError, if deferred, stores the *Error of a panic in err. Any other panic becomes an
// InternalError, so the caller must change no shared state: one statement must not stop a node.
func RecoverError(err *error) {
	switch recovered := recover().(type) {
	case nil:
	case *Error:
		*err = recovered
	default:
		*err = NewError(InternalError, "internal error in the analysis of the statement: %v", recovered)
	}
}
