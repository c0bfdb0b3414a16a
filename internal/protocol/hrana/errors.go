package hrana

import (
	"cmp"
	"strconv"
	"strings"

	"quorate/internal/clientsession"
	"quorate/internal/protocol/jsontext"
	"quorate/internal/query"
)

// SQLite's result codes for the errors that arise outside SQLite.
const (
	codeError        = 1
	codeInterrupt    = 9
	codeTooBig       = 18
	codeAuth         = 23
	codeBusySnapshot = 517
)

var (
	errStreamExpired = query.NewError(query.ClassInvalid,
		"the baton is not valid: its stream has expired or its node has restarted, or it is outdated or another user's")
	errStreamClosed   = query.NewError(query.ClassInvalid, "the stream is closed")
	errManyStatements = query.NewError(query.ClassInvalid, "the SQL text holds more than one statement; use a batch or a sequence")
	errKeyAlreadyUsed = query.NewError(query.ClassInvalid, "a request with an Idempotency-Key can commit only once")
	errNeedsWriteRole = &query.Error{Class: query.ClassSQL, SQLiteCode: codeAuth, Message: "not authorized: the user may only read"}

	protocolCodes = map[*query.Error]string{
		errStreamExpired: "STREAM_EXPIRED", errStreamClosed: "STREAM_CLOSED", errManyStatements: "SQL_MANY_STATEMENTS",
	}
	sqliteCodesByClass = map[query.Class]int{
		query.ClassSQL: codeError, query.ClassInvalid: codeError, query.ClassLimit: codeTooBig,
		query.ClassConflict: codeBusySnapshot, query.ClassCanceled: codeInterrupt,
	}

	// primaryCodeNames is indexed by the low byte of a result code. extendedCodeSuffixes is indexed by
	// the remaining bits, minus 1.
	primaryCodeNames = strings.Fields(`OK ERROR INTERNAL PERM ABORT BUSY LOCKED NOMEM READONLY INTERRUPT IOERR CORRUPT NOTFOUND
		FULL CANTOPEN PROTOCOL EMPTY SCHEMA TOOBIG CONSTRAINT MISMATCH MISUSE NOLFS AUTH FORMAT RANGE NOTADB`)
	extendedCodeSuffixes = map[string][]string{
		"BUSY":       {"RECOVERY", "SNAPSHOT", "TIMEOUT"},
		"CONSTRAINT": strings.Fields("CHECK COMMITHOOK FOREIGNKEY FUNCTION NOTNULL PRIMARYKEY TRIGGER UNIQUE VTAB ROWID PINNED DATATYPE"),
	}
)

func newSQLError(message string) *query.Error {
	return &query.Error{Class: query.ClassSQL, SQLiteCode: codeError, Message: message}
}

// isRetryable reports whether the code of failure tells the client to send its request again.
func isRetryable(failure *query.Error) bool {
	return clientsession.IsBusy(failure) || failure.Class.IsRetryable()
}

// getCodeNames returns the fields code and extended_code of failure. A class that SQLite does not have
// yields its own name, so that no client takes an unknown outcome for a rollback.
func getCodeNames(failure *query.Error) (code, extendedCode string) {
	number := cmp.Or(failure.SQLiteCode, sqliteCodesByClass[failure.Class])
	if name := protocolCodes[failure]; name != "" || number <= 0 || number&0xff >= len(primaryCodeNames) {
		name = cmp.Or(name, strings.ToUpper(failure.Class.Name()))
		return name, name
	}
	primaryName := primaryCodeNames[number&0xff]
	code = "SQLITE_" + primaryName
	if suffixes, index := extendedCodeSuffixes[primaryName], number>>8-1; 0 <= index && index < len(suffixes) {
		return code, code + "_" + suffixes[index]
	}
	return code, code
}

// GetErrorCode returns Hrana's code for an error of Server.Serve, or "" if it has none of its own.
func GetErrorCode(err error) string { return protocolCodes[query.ConvertError(err)] }

// truncateMessage returns failure with a message of at most maxErrorMessageBytes.
func truncateMessage(failure *query.Error) *query.Error {
	if failure == nil || len(failure.Message) <= maxErrorMessageBytes {
		return failure
	}
	truncated := *failure
	truncated.Message = strings.Clone(failure.Message[:maxErrorMessageBytes])
	return &truncated
}

// appendError appends an Error structure. The fields after code are extensions.
func appendError(buffer []byte, failure *query.Error) []byte {
	code, extendedCode := getCodeNames(failure)
	buffer = jsontext.AppendString(append(buffer, `{"message":`...), failure.Message)
	buffer = jsontext.AppendString(append(buffer, `,"code":`...), code)
	buffer = jsontext.AppendString(append(buffer, `,"extended_code":`...), extendedCode)
	buffer = jsontext.AppendString(append(buffer, `,"class":`...), failure.Class.Name())
	if failure.SQLiteCode != 0 {
		buffer = strconv.AppendInt(append(buffer, `,"sqlite":{"extended_code":`...), int64(failure.SQLiteCode), 10)
		buffer = append(buffer, '}')
	}
	return append(buffer, '}')
}
