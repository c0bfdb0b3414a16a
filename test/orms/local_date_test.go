package orms

import (
	"database/sql"
	"fmt"
	"testing"
	"time"

	"quorate/internal/harness/require"
)

func testLocalMidnightKeepsItsDate(t *testing.T, database *sql.DB) {
	executeSQL(t, database, "CREATE TABLE local_dates (/* quorate_typed */ due DATE, issued TIMESTAMP)")
	var violation error
	for _, offsetMinutes := range []int{-480, 0, 60, 345, 840} {
		midnight := time.Date(2026, 3, 1, 0, 0, 0, 0, time.FixedZone("", offsetMinutes*60))
		executeSQL(t, database, "DELETE FROM local_dates; INSERT INTO local_dates VALUES (?, ?)", midnight, midnight)
		checkRowMatches := func(condition string, parameter any) error {
			var rowCount int
			require.NoError(t, database.QueryRowContext(t.Context(), "SELECT count(*) FROM local_dates WHERE "+condition, parameter).Scan(&rowCount))
			if rowCount != 1 {
				return fmt.Errorf("after an insert of %v, %d rows match %s with %v, expected 1", midnight, rowCount, condition, parameter)
			}
			return nil
		}
		for _, condition := range []string{"due = $1", "due = date($1)", "date(issued) = $1", "issued = $1", "issued <= $1 AND due <= $1"} {
			require.NoError(t, checkRowMatches(condition, midnight))
		}
		// Release 0.4.0 stored this day, and the same parameter must still match those rows.
		require.NoError(t, checkRowMatches("due = $1 AND due = '"+midnight.UTC().Format(time.DateOnly)+"'", midnight))
		if err := checkRowMatches("due = $1", midnight.Format(time.DateOnly)); offsetMinutes > 0 {
			violation = err
		} else {
			require.NoError(t, err)
		}
	}
	require.KnownBug(t, "clients10-4", violation)
}
