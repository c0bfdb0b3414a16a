package sqldriver

import (
	"database/sql/driver"
	"testing"
	"time"

	"quorate/client"
	"quorate/internal/harness/require"
)

func TestTimestampsOfEveryDeclarationScanAsTimes(t *testing.T) {
	expected := time.Date(2027, 1, 9, 10, 30, 0, 125e6, time.UTC)
	for declaredType, text := range map[string]string{
		"timestamp(3)": "2027-01-09 10:30:00.125", "timestamptz": "2027-01-09 10:30:00.125+00",
		"timestamp with time zone": "2027-01-09 12:30:00.125+02:00",
	} {
		rows, values := resultSet{client.Result{Types: []string{declaredType}, Rows: [][]any{{text}}}}, make([]driver.Value, 1)
		require.NoError(t, rows.Next(values))
		if actual, _ := values[0].(time.Time); !actual.Equal(expected) {
			t.Errorf("%s: value %#v, expected %v", declaredType, values[0], expected)
		}
	}
}
