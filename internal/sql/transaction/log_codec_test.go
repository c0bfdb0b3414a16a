package transaction

import (
	"bytes"
	"reflect"
	"testing"
	"time"

	"quorate/internal/harness/require"
	"quorate/internal/query"
	"quorate/internal/service"
	"quorate/internal/sql/rowid"
	"quorate/internal/sql/rowlock"
	"quorate/internal/sql/session"
	"quorate/internal/sql/sqlite"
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

func newReadCommittedTestLog() *writer.Command {
	log := newTestLog()
	observed := &log.Observations[0]
	observed.Repetition, observed.Ordinal, observed.Changes = writer.RepeatChanges, 1<<62, []byte{5}
	observed.Counters = sqlite.Counters{LastInsertID: 6, Changes: 7, TotalChanges: 8, HasChanges: true}
	observed.Locks = []rowlock.Request{{Key: 1 << 63, Mode: rowlock.ModeShared}, {Key: 9, Mode: rowlock.ModeCommutative}}
	return log
}

func TestDecodedLogEqualsTheOriginal(t *testing.T) {
	for isolation, expected := range []*writer.Command{service.IsolationSerializable: newTestLog(), service.IsolationReadCommitted: newReadCommittedTestLog()} {
		actual, expectedOrigin := &writer.Command{}, logOrigin{9, 8, service.Isolation(isolation)}
		origin, err := decodeLog(encodeLog(expected, expectedOrigin), actual)
		if err != nil || origin != expectedOrigin || !reflect.DeepEqual(actual, expected) {
			t.Fatalf("decoded %+v with origin %v and error %v, expected %+v", actual, origin, err, expected)
		}
	}
}

func FuzzDecodeLog(f *testing.F) {
	f.Add(encodeLog(newTestLog(), logOrigin{9, 8, service.IsolationSerializable}))
	f.Add(encodeLog(newReadCommittedTestLog(), logOrigin{9, 8, service.IsolationReadCommitted}))
	f.Fuzz(func(t *testing.T, input []byte) {
		var first, second writer.Command
		origin, err := decodeLog(input, &first)
		if err != nil {
			return
		}
		encoded := encodeLog(&first, origin)
		_, err = decodeLog(encoded, &second)
		require.NoError(t, err)
		if !bytes.Equal(encodeLog(&second, origin), encoded) {
			t.Fatalf("log %+v changed to %+v in a round trip", first, second)
		}
	})
}
