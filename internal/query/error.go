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
