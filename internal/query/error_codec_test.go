package query

import (
	"errors"
	"testing"

	"quorate/internal/platform/codec"
)

func TestErrorKeepsEveryFieldThroughItsEncoding(t *testing.T) {
	for _, expected := range []Error{
		{Class: ClassSQL, SQLiteCode: 2067, Message: "UNIQUE constraint failed"},
		{Class: ClassUnavailable, Message: "refused", Reason: ReasonWrongCluster},
		{Class: ClassSQL, Message: "only a position", Details: Details{Position: 7}},
		{Class: ClassSQL, Message: "duplicate key", Reason: 200, Code: "23505", Hint: "hint", Details: Details{
			Detail: "detail", Context: "context", Position: 300, SchemaName: "schema", TableName: "table",
			ColumnName: "column", DataTypeName: "type", ConstraintName: "constraint", Routine: "routine",
		}},
	} {
		reader := codec.NewReader(AppendError(nil, &expected))
		if actual := ReadError(&reader); reader.Finish() != nil || *actual != expected {
			t.Errorf("decoded %#v with the error %v, expected %#v", *actual, reader.Finish(), expected)
		}
	}
}

func TestReasonCrossesBetweenThisReleaseAndRelease050(t *testing.T) {
	lateRetry, _ := errors.AsType[*Error](NewLateRetryError(9))
	for _, expected := range []*Error{NewKeyReuseError("key"), lateRetry} {
		reader := codec.NewReader(AppendError(nil, expected))
		isPresent, class, code, message := reader.ReadBool(), Class(reader.ReadUint()), reader.ReadInt(), reader.ReadString()
		if !isPresent || class != expected.Class || code != 0 || message != expected.Message || reader.Finish() != nil {
			t.Errorf("release 0.5.0 reads %t, %d, %d, %q, expected %#v", isPresent, class, code, message, expected)
		}

		encoded := codec.AppendUint(codec.AppendBool(nil, true), uint64(expected.Class))
		reader = codec.NewReader(codec.AppendString(codec.AppendInt(encoded, 0), expected.Message))
		if actual := ReadError(&reader); *actual != *expected {
			t.Errorf("the error of release 0.5.0 reads as %#v, expected %#v", actual, expected)
		}
	}
}
