package sqlstate

import (
	"slices"
	"strings"

	"quorate/internal/query"
)

// An error of a SQL function crosses SQLite and the cluster as a message and an extended code of
// SQLITE_ERROR. The extension is firstExtension plus the index of the SQLSTATE in functionCodes.
const (
	primaryCode    = 1
	firstExtension = 128
)

// HintSeparator precedes the hint in such a message.
const HintSeparator = "\nHint: "

// functionCodes can only be appended to, because idempotency records persist result codes.
var functionCodes = []Code{
	InvalidParameterValue, FeatureNotSupported, CardinalityViolation, StringTooLong, NumericValueOutOfRange,
	InvalidDatetimeFormat, DatetimeFieldOverflow, DivisionByZero, CharacterNotInRepertoire, InvalidTextRepresentation,
	NotNullViolation, DatatypeMismatch, SerializationFailure, InvalidRowCountInLimit, InvalidRowCountInOffset,
	InvalidEscapeSequence, ForeignKeyViolation, ObjectNotInPrerequisiteState,
}

// EncodeFunctionError returns the message and SQLite result code from which ConvertError restores err.
func EncodeFunctionError(err error) (message string, resultCode int) {
	converted := ConvertError(err)
	message = converted.Message
	if converted.Hint != "" {
		message += HintSeparator + converted.Hint
	}
	return message, (firstExtension+max(0, slices.Index(functionCodes, converted.Code)))<<8 | primaryCode
}

// IsFunctionError reports whether err comes from EncodeFunctionError.
func IsFunctionError(err *query.Error) bool { return decodeFunctionError(err) != nil }

// decodeFunctionError returns nil unless err comes from EncodeFunctionError.
func decodeFunctionError(err *query.Error) *Error {
	index := err.SQLiteCode>>8 - firstExtension
	if err.SQLiteCode&0xff != primaryCode || index < 0 || index >= len(functionCodes) {
		return nil
	}
	message, hint, _ := strings.Cut(err.Message, HintSeparator)
	return &Error{Code: functionCodes[index], Message: message, Hint: hint}
}
