package query

import (
	"bytes"
	"errors"
	"math"
	"reflect"
	"testing"
	"time"

	"quorate/internal/harness/require"
	"quorate/internal/platform/codec"
)

var sampleValues = []Value{{}, NewInteger(math.MinInt64), NewReal(-0.25), NewText("Köln\x00"), NewBlob([]byte{0, 255})}

var sampleRequest = Request{
	Statements: []Statement{
		{SQL: "INSERT INTO t VALUES (?, ?, ?, ?, ?)", Parameters: sampleValues},
		{SQL: "SELECT :id", Parameters: []Value{NewInteger(7)}, Names: []string{"id"}},
	},
	Atomic: true, IdempotencyKey: "key", StatementTimeout: time.Second,
}

func writeSampleResults(results ResultWriter) error {
	return errors.Join(
		results.BeginRows([]Column{{Name: "id", DeclaredType: "integer", Table: "t"}}),
		results.WriteRow(sampleValues),
		results.EndStatement(Outcome{RowsAffected: 1, LastInsertID: -4}),
		results.EndStatement(Outcome{Error: &Error{Class: ClassSQL, SQLiteCode: 2067, Message: "UNIQUE constraint failed"}}),
	)
}

func TestRequestSurvivesEncoding(t *testing.T) {
	var actual Request
	if err := DecodeRequest(AppendRequest(nil, &sampleRequest), &actual); err != nil || !reflect.DeepEqual(actual, sampleRequest) {
		t.Fatalf("decoded %+v with error %v, expected %+v", actual, err, sampleRequest)
	}
}

func TestTruncatedRequestIsMalformed(t *testing.T) {
	encoded := AppendRequest(nil, &sampleRequest)
	for length := range encoded {
		if err := DecodeRequest(encoded[:length], &Request{}); !errors.Is(err, codec.ErrMalformed) {
			t.Fatalf("length %d: error %v, expected ErrMalformed", length, err)
		}
	}
}

func TestReplayRepeatsRecordedCalls(t *testing.T) {
	var recorder Recorder
	var expected, actual Collector
	require.NoError(t, errors.Join(writeSampleResults(&recorder), writeSampleResults(&expected)))
	if err := Replay(recorder.Buffer, &actual); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Fatalf("replayed %+v with error %v, expected %+v", actual, err, expected)
	}
}

func FuzzDecodeRequest(f *testing.F) {
	f.Add(AppendRequest(nil, &sampleRequest))
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second Request
		if DecodeRequest(data, &first) != nil {
			return
		}
		encoded := AppendRequest(nil, &first)
		if err := DecodeRequest(encoded, &second); err != nil || !bytes.Equal(AppendRequest(nil, &second), encoded) {
			t.Fatalf("request %+v changed in a second round trip, error %v", first, err)
		}
	})
}

func FuzzReplay(f *testing.F) {
	var seed Recorder
	require.NoError(f, writeSampleResults(&seed))
	f.Add(seed.Buffer)
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second Recorder
		if Replay(data, &first) != nil {
			return
		}
		if err := Replay(first.Buffer, &second); err != nil || !bytes.Equal(first.Buffer, second.Buffer) {
			t.Fatalf("records %x changed in a second round trip, error %v", first.Buffer, err)
		}
	})
}
