package query

import (
	"strings"

	"quorate/internal/platform/codec"
)

// An encoded error starts with these flags, and has its Reason above them. Release 0.5.0 writes only
// errorIsPresent, and reads any value other than 0 as that.
const (
	errorIsPresent = 1 << iota
	errorHasPostgresFields
	errorReasonShift = iota
)

// Nodes and clients of release 0.5.0 recognize a reason by these parts of its message, so they cannot change.
const (
	keyReuseSuffix  = " was already used by a different request"
	lateRetryPrefix = "outcome unknown: the retry was not run, because its idempotency key may have been evicted"
)

// AppendError appends the encoding of queryError, which may be nil.
func AppendError(buffer []byte, queryError *Error) []byte {
	if queryError == nil {
		return codec.AppendUint(buffer, 0)
	}
	flags := errorIsPresent | uint64(queryError.Reason)<<errorReasonShift
	if queryError.Code != "" || queryError.Hint != "" || queryError.Details != (Details{}) {
		flags |= errorHasPostgresFields
	}
	buffer = codec.AppendUint(codec.AppendUint(buffer, flags), uint64(queryError.Class))
	buffer = codec.AppendString(codec.AppendInt(buffer, int64(queryError.SQLiteCode)), queryError.Message)
	if flags&errorHasPostgresFields == 0 {
		return buffer
	}
	for _, field := range queryError.listPostgresStrings() {
		buffer = codec.AppendString(buffer, *field)
	}
	return codec.AppendInt(buffer, int64(queryError.Position))
}

// ReadError decodes what AppendError appended.
func ReadError(reader *codec.Reader) *Error {
	flags := reader.ReadUint()
	if flags == 0 {
		return nil
	}
	decoded := &Error{
		Reason: Reason(flags >> errorReasonShift),
		Class:  Class(reader.ReadUint()), SQLiteCode: int(reader.ReadInt()), Message: reader.ReadString(),
	}
	if flags == errorIsPresent {
		decoded.Reason = findReasonOfRelease050(decoded)
	}
	if flags&errorHasPostgresFields != 0 {
		for _, field := range decoded.listPostgresStrings() {
			*field = reader.ReadString()
		}
		decoded.Position = int(reader.ReadInt())
	}
	return decoded
}

// listPostgresStrings returns the fields in the order of their encoding.
func (e *Error) listPostgresStrings() [10]*string {
	return [...]*string{
		(*string)(&e.Code), &e.Hint, &e.Detail, &e.Context,
		&e.SchemaName, &e.TableName, &e.ColumnName, &e.DataTypeName, &e.ConstraintName, &e.Routine,
	}
}

// findReasonOfRelease050 serves the rolling upgrade, in which a leader of that release sends no reason.
func findReasonOfRelease050(decoded *Error) Reason {
	switch {
	case decoded.Class == ClassInvalid && strings.HasSuffix(decoded.Message, keyReuseSuffix):
		return ReasonKeyReuse
	case decoded.Class == ClassOutcomeUnknown && strings.HasPrefix(decoded.Message, lateRetryPrefix):
		return ReasonLateRetry
	default:
		return ReasonNone
	}
}
