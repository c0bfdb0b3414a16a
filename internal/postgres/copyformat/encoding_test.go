package copyformat

import (
	"testing"
	"unicode/utf8"

	"quorate/internal/harness/require"
)

func TestFieldIsValidTextOnlyIfItsInputIs(t *testing.T) {
	csv, text := Options{Format: CSV, Delimiter: ',', Quote: '"', Escape: '"'}, Options{Format: Text, Delimiter: '\t', Null: `\N`}
	for input, options := range map[string]Options{"\xc3\"\xa9\"\n": csv, "\xc3\n": csv, "\xc3\\251\n": text, "\\303\n": text} {
		reader, err := options.NewReader([]byte(input), false)
		require.NoError(t, err)
		fields, _, err := reader.ReadRow()
		require.NoError(t, err)
		if field := fields[0]; field.IsValidText || utf8.Valid(field.Data) {
			t.Errorf("%q has the valid field %+v", input, field)
		}
	}
}
