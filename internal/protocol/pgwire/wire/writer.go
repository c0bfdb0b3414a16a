package wire

import (
	"encoding/binary"
	"fmt"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"

	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// The encodings of the messages that have no body.
const (
	ParseComplete      = "1\x00\x00\x00\x04"
	BindComplete       = "2\x00\x00\x00\x04"
	CloseComplete      = "3\x00\x00\x00\x04"
	NoData             = "n\x00\x00\x00\x04"
	PortalSuspended    = "s\x00\x00\x00\x04"
	CopyDone           = "c\x00\x00\x00\x04"
	EmptyQueryResponse = "I\x00\x00\x00\x04"
)

// AppendMessage appends message, which must be within the size limits of the protocol.
func AppendMessage(buffer []byte, message pgproto3.Message) []byte {
	extended, err := message.Encode(buffer)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", message, err))
	}
	return extended
}

// BeginMessage appends the header of a message. EndMessage fills in its length.
func BeginMessage(buffer []byte, messageType byte) []byte {
	return append(buffer, messageType, 0, 0, 0, 0)
}

// EndMessage completes the message in buffer[start:] and returns buffer.
func EndMessage(buffer []byte, start int) []byte {
	binary.BigEndian.PutUint32(buffer[start+1:], uint32(len(buffer)-start-1))
	return buffer
}

// AppendCommandComplete appends tag, followed by rowCount if hasRowCount is set.
func AppendCommandComplete(buffer []byte, tag string, hasRowCount bool, rowCount int64) []byte {
	extended := append(BeginMessage(buffer, 'C'), tag...)
	if hasRowCount {
		extended = strconv.AppendInt(append(extended, ' '), rowCount, 10)
	}
	return EndMessage(append(extended, 0), len(buffer))
}

// AppendParameterStatus appends the message that reports the value of a setting.
func AppendParameterStatus(buffer []byte, name, value string) []byte {
	extended := append(append(BeginMessage(buffer, 'S'), name...), 0)
	return EndMessage(append(append(extended, value...), 0), len(buffer))
}

// AppendReadyForQuery appends the message that ends a request.
func AppendReadyForQuery(buffer []byte, transactionStatus byte) []byte {
	return append(buffer, 'Z', 0, 0, 0, 5, transactionStatus)
}

// AppendError appends an ErrorResponse.
func AppendError(buffer []byte, err *sqlstate.Error) []byte {
	severity := "ERROR"
	if err.IsFatal {
		severity = "FATAL"
	}
	return AppendMessage(buffer, &pgproto3.ErrorResponse{
		Severity: severity, SeverityUnlocalized: severity, Code: string(err.Code),
		Message: sanitizeField(err.Message), Detail: sanitizeField(err.Detail), Hint: sanitizeField(err.Hint),
		Where: sanitizeField(err.Context), Position: int32(err.Position), Routine: err.Routine,
		SchemaName: err.SchemaName, TableName: err.TableName, ColumnName: err.ColumnName,
		DataTypeName: err.DataTypeName, ConstraintName: err.ConstraintName,
	})
}

// sanitizeField bounds a field that can hold stored text, in which a NUL would start another field.
func sanitizeField(text string) string {
	const maxFieldBytes = 4 << 10
	return strings.ToValidUTF8(strings.ReplaceAll(text[:min(len(text), maxFieldBytes)], "\x00", "\uFFFD"), "\uFFFD")
}

// AppendNotice appends a NoticeResponse.
func AppendNotice(buffer []byte, notice query.Notice) []byte {
	return AppendMessage(buffer, &pgproto3.NoticeResponse{
		Severity: notice.Severity, SeverityUnlocalized: notice.Severity, Code: notice.Code, Message: sanitizeField(notice.Message),
		Detail: sanitizeField(notice.Detail), Hint: sanitizeField(notice.Hint),
	})
}
