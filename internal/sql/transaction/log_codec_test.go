package transaction

import (
	"bytes"
	"reflect"
	"testing"
	"time"

	"quorate/internal/harness/require"
	"quorate/internal/query"
	"quorate/internal/sql/rowid"
	"quorate/internal/sql/session"
	"quorate/internal/sql/writer"
)

func newTestLog() *writer.Command {
	reservation := rowid.NewAllocator(nil).NewReservation()
	reservation.ChooseForTransaction("items", 7, 0)
	return &writer.Command{
		Environment: session.NewEnvironment(time.Unix(1_700_000_000, 123_456_789)),
		Request:     query.Request{Statements: []query.Statement{{SQL: "SELECT ?", Parameters: []query.Value{query.NewInteger(1)}}}},
		Observations: []writer.Observation{
			{UnixMilliseconds: 1, RowLimit: 2, Digest: 3, HasFailed: true, LastInsertID: 4, Rowids: reservation.TakeLog()},
		},
	}
}

func TestDecodedLogEqualsTheOriginal(t *testing.T) {
	expected, actual := newTestLog(), &writer.Command{}
	origin, err := decodeLog(encodeLog(expected, logOrigin{9, 8}), actual)
	if err != nil || origin != (logOrigin{9, 8}) || !reflect.DeepEqual(actual, expected) {
		t.Fatalf("decoded %+v with origin %v and error %v, expected %+v", actual, origin, err, expected)
	}
}

func FuzzDecodeLog(f *testing.F) {
	f.Add(encodeLog(newTestLog(), logOrigin{9, 8}))
	f.Fuzz(func(t *testing.T, input []byte) {
		var first, second writer.Command
		if _, err := decodeLog(input, &first); err != nil {
			return
		}
		encoded := encodeLog(&first, logOrigin{})
		_, err := decodeLog(encoded, &second)
		require.NoError(t, err)
		if !bytes.Equal(encodeLog(&second, logOrigin{}), encoded) {
			t.Fatalf("log %+v changed to %+v in a round trip", first, second)
		}
	})
}
