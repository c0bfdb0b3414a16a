package differential

import (
	"testing"

	"quorate/internal/harness/differential"
	"quorate/internal/harness/require"
)

// PostgreSQL would search such an index, and miss the rows that a session in another time zone has written.
func TestIndexOnAFunctionDoesNotDependOnTheTimeZone(t *testing.T) {
	connection := differential.ConnectToNewDatabase(t, startServer(t))
	for _, step := range []struct{ sql, expectedCode string }{
		{"CREATE FUNCTION get_day(timestamptz) RETURNS date LANGUAGE sql IMMUTABLE AS 'SELECT $1::date'", ""},
		{"CREATE TABLE visit (id int, time timestamptz)", ""},
		{"CREATE UNIQUE INDEX ON visit (get_day(time))", ""},
		{"INSERT INTO visit VALUES (1, '2026-01-01 20:00Z')", ""},
		{"SET timezone = 'Asia/Tokyo'", ""},
		{"DO $$ BEGIN ASSERT (SELECT id FROM visit WHERE get_day(time) = '2026-01-02') = 1; END $$", ""},
		{"INSERT INTO visit VALUES (2, '2026-01-01 20:00Z')", "23505"},
		{"DELETE FROM visit WHERE id = 1", ""},
		{"SET timezone = 'UTC'", ""},
		{"INSERT INTO visit VALUES (3, '2026-01-01 20:00Z')", ""},
	} {
		outcome, err := (&differential.Statement{SQL: step.sql}).Run(t.Context(), connection, differential.Simple)
		if require.NoError(t, err); outcome.Code != step.expectedCode {
			t.Errorf("%s: SQLSTATE %q with message %q, expected %q", step.sql, outcome.Code, outcome.Message, step.expectedCode)
		}
	}
}
