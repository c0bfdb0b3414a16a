package httpapi

import (
	"errors"
	"fmt"
	"net/http"
	"strconv"

	"quorate/internal/protocol/jsontext"
	"quorate/internal/query"
)

// failure is an error as a client sees it.
type failure struct {
	failureKind
	message    string
	sqliteCode int
	rowNumber  int   // The row of an import that has failed, or 0.
	cause      error // The error that convertError has classified, or nil.
}

// failureKind pairs an HTTP status with the value of error_v2.class.
type failureKind struct {
	status int
	class  string
}

var (
	// Clients resend after 429 and 503, so only a request that cannot take effect gets them.
	kindOutcomeUnknown  = failureKind{http.StatusInternalServerError, "outcome_unknown"}
	kindUnavailable     = failureKind{http.StatusServiceUnavailable, "unavailable"}
	kindUnauthenticated = failureKind{http.StatusUnauthorized, "unauthenticated"}
	kindForbidden       = failureKind{http.StatusForbidden, "forbidden"}
	kindNotFound        = failureKind{http.StatusNotFound, "invalid"}
	kindWrongMethod     = failureKind{http.StatusMethodNotAllowed, "invalid"}
	kindHeaderTooLarge  = failureKind{http.StatusRequestHeaderFieldsTooLarge, "limit"}

	kindsByClass = map[query.Class]failureKind{
		query.ClassSQL:         {http.StatusBadRequest, "sql"},
		query.ClassInvalid:     {http.StatusBadRequest, "invalid"},
		query.ClassLimit:       {http.StatusRequestEntityTooLarge, "limit"},
		query.ClassUnavailable: kindUnavailable,
		query.ClassOverloaded:  {http.StatusTooManyRequests, "overloaded"},
		query.ClassConflict:    {http.StatusConflict, "conflict"},
		query.ClassCanceled:    {http.StatusServiceUnavailable, "canceled"},
	}
)

func newFailure(kind failureKind, format string, arguments ...any) *failure {
	return &failure{failureKind: kind, message: fmt.Sprintf(format, arguments...)}
}

func (f *failure) Error() string { return f.message }

// convertError classifies err. A request that cannot change state has no unknown outcome.
func convertError(err error, changesState bool) *failure {
	if converted, found := errors.AsType[*failure](err); found {
		return converted
	}
	converted := &failure{failureKind: kindUnavailable, message: err.Error(), cause: err}
	if changesState {
		converted.failureKind = kindOutcomeUnknown
	}
	if queryError, found := errors.AsType[*query.Error](err); found {
		converted.sqliteCode = queryError.SQLiteCode
		if kind, found := kindsByClass[queryError.Class]; found {
			converted.failureKind = kind
		}
	}
	return converted
}

// appendFields appends the error and error_v2 members of a JSON object.
func (f *failure) appendFields(buffer []byte, parameters *urlParameters) []byte {
	if !parameters.omitsErrorV1 {
		buffer = jsontext.AppendString(appendKey(buffer, "error"), f.message)
	}
	if parameters.omitsErrorV2 {
		return buffer
	}
	buffer = append(appendKey(buffer, "error_v2"), '{')
	buffer = jsontext.AppendString(appendKey(buffer, "message"), f.message)
	buffer = jsontext.AppendString(appendKey(buffer, "class"), f.class)
	if cause, found := errors.AsType[*query.Error](f.cause); found {
		buffer = appendText(buffer, "reason", cause.Reason.String())
		buffer = appendText(appendText(buffer, "sqlstate", string(cause.Code)), "hint", cause.Hint)
	}
	buffer = appendCount(buffer, "row", int64(f.rowNumber))
	if f.sqliteCode != 0 {
		buffer = append(appendKey(buffer, "sqlite"), '{')
		buffer = appendCount(buffer, "code", int64(f.sqliteCode&0xff))
		buffer = append(appendCount(buffer, "extended_code", int64(f.sqliteCode)), '}')
	}
	return append(buffer, '}')
}

// appendKey starts a member of the JSON object that is open at the end of buffer, which is not empty.
func appendKey(buffer []byte, key string) []byte {
	if buffer[len(buffer)-1] != '{' {
		buffer = append(buffer, ',')
	}
	return append(append(append(buffer, '"'), key...), '"', ':')
}

// appendText appends a string member unless it is empty.
func appendText(buffer []byte, key, text string) []byte {
	if text == "" {
		return buffer
	}
	return jsontext.AppendString(appendKey(buffer, key), text)
}

// appendCount appends an integer member unless it is zero.
func appendCount(buffer []byte, key string, count int64) []byte {
	if count == 0 {
		return buffer
	}
	return strconv.AppendInt(appendKey(buffer, key), count, 10)
}
