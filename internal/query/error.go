package query

import (
	"errors"
	"fmt"
)

// Class tells a client what an error means for its request. Every class except
// ClassOutcomeUnknown guarantees that the failed statement or request changed nothing and never
// will. The constants are persisted and cannot change.
type Class uint8

// The error classes.
const (
	// ClassOutcomeUnknown means that a write may or may not commit.
	ClassOutcomeUnknown Class = iota
	// ClassSQL is an error that SQLite reported.
	ClassSQL
	// ClassInvalid is a malformed or refused request.
	ClassInvalid
	// ClassLimit is a request or result beyond a stated limit.
	ClassLimit
	// ClassUnavailable means that no serving leader was reached. A retry is safe.
	ClassUnavailable
	// ClassOverloaded means that a bounded queue was full. A retry after a delay is safe.
	ClassOverloaded
	// ClassConflict means that an interactive transaction was rolled back and can be run again.
	ClassConflict
	// ClassCanceled means that the caller canceled the request or that its timeout expired.
	ClassCanceled
)

// Error is the failure of a statement or of a request.
type Error struct {
	Class Class
	// SQLiteCode is SQLite's extended result code, or 0 for an error from outside SQLite.
	SQLiteCode int
	Message    string
	// Reason identifies a failure that code must tell apart from the others of its class.
	Reason Reason
	// Code, Hint and Details are PostgreSQL's fields of an error. Release 0.5.0 cannot decode them, so only a
	// request that it cannot send, such as one for a PostgreSQL database, may fail with them.
	Code Code
	Hint string
	Details
}

// Code is a five-character SQLSTATE. Package sqlstate has the constants.
type Code string

// Details holds the optional fields of PostgreSQL's ErrorResponse.
type Details struct {
	Detail string
	// Context lists the active functions and statements, or the line of a COPY.
	Context string
	// Position is the 1-based index of a character in the statement's text, or 0.
	Position int
	// These name the object that the error concerns.
	SchemaName, TableName, ColumnName, DataTypeName, ConstraintName string
	// Routine is set only where drivers test it to recognize an error.
	Routine string
}

// NewSQLError returns the failure of a statement of a PostgreSQL database.
func NewSQLError(code Code, format string, arguments ...any) *Error {
	return &Error{Class: ClassSQL, Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// WithHint sets the hint and returns e, which must not be shared yet.
func (e *Error) WithHint(hint string) *Error {
	e.Hint = hint
	return e
}

// WithDetail sets the formatted detail and returns e, which must not be shared yet.
func (e *Error) WithDetail(format string, arguments ...any) *Error {
	e.Detail = fmt.Sprintf(format, arguments...)
	return e
}

// NewError returns an error of the given class with a formatted message.
func NewError(class Class, format string, arguments ...any) *Error {
	return &Error{Class: class, Message: fmt.Sprintf(format, arguments...)}
}

// Error returns the message.
func (e *Error) Error() string { return e.Message }

// GetClass returns the class of err. An error that wraps no *Error guarantees nothing, so its
// class is ClassOutcomeUnknown.
func GetClass(err error) Class {
	if queryError, found := errors.AsType[*Error](err); found {
		return queryError.Class
	}
	return ClassOutcomeUnknown
}

// ConvertError returns the *Error that err wraps, or one of ClassOutcomeUnknown. It returns nil if err is nil.
func ConvertError(err error) *Error {
	if failure, found := errors.AsType[*Error](err); found || err == nil {
		return failure
	}
	return NewError(ClassOutcomeUnknown, "%v", err)
}

// IsRetryable reports whether c describes only one attempt, which the client is expected to repeat.
func (c Class) IsRetryable() bool {
	return c == ClassConflict || c == ClassUnavailable || c == ClassOverloaded || c == ClassCanceled
}
