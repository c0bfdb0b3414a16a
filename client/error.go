package client

import (
	"errors"
	"fmt"
)

// ErrorClass says what an error means for its request. Every class except ClassOutcomeUnknown
// guarantees that the failed request or statement changed nothing and never will.
type ErrorClass string

// The error classes.
const (
	ClassOutcomeUnknown  ErrorClass = "outcome_unknown" // The change may or may not take effect.
	ClassSQL             ErrorClass = "sql"             // SQLite reported the error.
	ClassInvalid         ErrorClass = "invalid"         // The request is malformed or was refused.
	ClassLimit           ErrorClass = "limit"           // The request or result exceeds a limit.
	ClassUnavailable     ErrorClass = "unavailable"     // No serving leader was reached.
	ClassOverloaded      ErrorClass = "overloaded"      // A bounded queue was full.
	ClassConflict        ErrorClass = "conflict"        // A concurrent change took precedence.
	ClassCanceled        ErrorClass = "canceled"        // The context ended or a timeout expired.
	ClassUnauthenticated ErrorClass = "unauthenticated" // The credentials are missing or wrong.
	ClassForbidden       ErrorClass = "forbidden"       // The user's role is insufficient.
)

// Error is the failure of a request or of one statement.
type Error struct {
	Class   ErrorClass
	Message string
	// SQLiteCode is SQLite's extended result code, or 0 for an error from outside SQLite.
	SQLiteCode int
	// Reason is empty, or one of the Reason constants of package api.
	Reason string
	// RowNumber counts from 1 the row at which Client.Import has failed. It is 0 for any other failure.
	RowNumber int64
	// IdempotencyKey and RetrySinceIndex identify a write whose outcome is unknown. Sending the
	// same request with both values resolves the outcome without running it twice.
	IdempotencyKey  string
	RetrySinceIndex uint64

	cause error
	// isStreamExpired marks the refusal of a transaction's baton.
	isStreamExpired bool
}

// Error returns the message.
func (e *Error) Error() string { return e.Message }

// Unwrap returns the network or context error behind e, if any.
func (e *Error) Unwrap() error { return e.cause }

// GetErrorClass returns the class of err, or "" if err is nil. An error that wraps no *Error
// guarantees nothing, so its class is ClassOutcomeUnknown.
func GetErrorClass(err error) ErrorClass {
	if err == nil {
		return ""
	}
	if clientError, found := errors.AsType[*Error](err); found {
		return clientError.Class
	}
	return ClassOutcomeUnknown
}

// IsOutcomeUnknown reports whether the request that returned err may have taken effect, or still
// may. After any other error the request was not executed.
func IsOutcomeUnknown(err error) bool { return GetErrorClass(err) == ClassOutcomeUnknown }

// newError formats like fmt.Errorf, including %w.
func newError(class ErrorClass, format string, arguments ...any) *Error {
	formatted := fmt.Errorf(format, arguments...)
	return &Error{Class: class, Message: formatted.Error(), cause: errors.Unwrap(formatted)}
}

// isNodeFailure reports whether the next request should go to another node.
func (e *Error) isNodeFailure() bool {
	return e.Class == ClassOutcomeUnknown || e.Class == ClassUnavailable
}

func (e *Error) isTransient() bool { return e.isNodeFailure() || e.Class == ClassOverloaded }

// errorDocument is the error_v2 object of a response.
type errorDocument struct {
	Message string     `json:"message"`
	Class   ErrorClass `json:"class"`
	Reason  string     `json:"reason"`
	Row     int64      `json:"row"`
	SQLite  struct {
		ExtendedCode int `json:"extended_code"`
	} `json:"sqlite"`
}

func (d *errorDocument) convertToError() *Error {
	if d.Class == "" {
		return newError(ClassOutcomeUnknown, "error without a class: %s", d.Message)
	}
	return &Error{Class: d.Class, Message: d.Message, SQLiteCode: d.SQLite.ExtendedCode, Reason: d.Reason, RowNumber: d.Row}
}
