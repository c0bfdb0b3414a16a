package change_test

import (
	"bytes"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/query"
	"quorate/internal/query/change"
)

func encodeAgain(encoded []byte) (result []byte, _ error) {
	var encoder change.Encoder
	err := new(change.Decoder).DecodeEvents(encoded, &change.Event{}, func(event *change.Event) error {
		result = encoder.AppendEvent(result, event)
		return nil
	})
	return result, err
}

func FuzzDecodeEvents(f *testing.F) {
	table := &change.Table{Name: "invoices", Columns: []change.Column{{Name: "id", IsKey: true}, {Name: "note"}}}
	row := []query.Value{query.NewInteger(1), query.NewText("é")}
	var encoder change.Encoder
	var seed []byte
	for _, event := range []change.Event{
		{Kind: change.KindDefine, Table: table, Previous: &change.Table{Name: "bills"}}, {Kind: change.KindUpdate, Table: table, Old: row, New: row},
		{Kind: change.KindDelete, Table: table, Old: row}, {Kind: change.KindDrop, Table: table},
	} {
		seed = encoder.AppendEvent(seed, &event)
	}
	if actual, err := encodeAgain(seed); err != nil || !bytes.Equal(actual, seed) {
		f.Fatalf("encoding after a round trip = %q with error %v, expected %q", actual, err, seed)
	}
	f.Add(seed)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if first, err := encodeAgain(encoded); err == nil {
			second, err := encodeAgain(first)
			if require.NoError(t, err); !bytes.Equal(first, second) {
				t.Fatalf("second encoding = %q, expected %q", second, first)
			}
		}
	})
}
