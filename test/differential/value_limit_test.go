package differential

import (
	"testing"

	"quorate/internal/harness/differential"
	"quorate/internal/harness/require"
)

// TestValuesBeyondTheLimitsAreRefused has short statements whose results would take gigabytes, or the whole stack.
func TestValuesBeyondTheLimitsAreRefused(t *testing.T) {
	connection := differential.ConnectToNewDatabase(t, startServer(t))
	for expression, expected := range map[string]string{
		"repeat('xy', 1000000000)":                                                     "54000",
		"lpad('x', 2000000000)":                                                        "54000",
		"format('%2000000000s', 'x')":                                                  "54000",
		"replace(repeat('a', 100000), 'a', repeat('b', 100000))":                       "54000",
		"regexp_replace(repeat('a', 100000), 'a', repeat('b', 100000), 'g')":           "54000",
		"array_fill(1, '{100000,100000}')":                                             "54000",
		"array_fill(1e131071, '{100000}')::text":                                       "54000",
		"array_to_string(array_fill(1, '{100000}'), repeat('b', 100000))":              "54000",
		"('[' || repeat('1e131071,', 100000) || '1]')::jsonb::text":                    "54000",
		"(SELECT string_agg(repeat('x', 100000), '') FROM generate_series(1, 100000))": "54000",
		"repeat('[', 1000000)::json":                                                   "54001",
		"jsonb_set((repeat('[', 1000) || repeat(']', 1000))::jsonb, '{0,0,0}', (repeat('[', 1000) || repeat(']', 1000))::jsonb)": "54001",
		"1e131071 * 10":          "22003",
		"power(1.5, 2147483647)": "22003",
	} {
		statement := &differential.Statement{SQL: "SELECT " + expression}
		outcome, err := statement.Run(t.Context(), connection, differential.Simple)
		if require.NoError(t, err); outcome.Code != expected {
			t.Errorf("%s: SQLSTATE %q with message %q, expected %s", expression, outcome.Code, outcome.Message, expected)
		}
	}
}
