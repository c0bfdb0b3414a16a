package orms

import (
	"database/sql"
	"testing"
	"time"

	"quorate/internal/harness/require"
)

func testLocalMidnightKeepsItsDate(t *testing.T, database *sql.DB) {
	executeSQL(t, database, "CREATE TABLE local_dates (/* quorate_typed */ due DATE, instant TIMESTAMPTZ)")
	for _, offsetMinutes := range []int{-480, 0, 60, 345, 840} {
		midnight := time.Date(2026, 3, 1, 0, 0, 0, 0, time.FixedZone("", offsetMinutes*60))
		const insertSQL = "INSERT INTO local_dates VALUES (?, ?)"
		executeSQL(t, database, "DELETE FROM local_dates; "+insertSQL+"; -- comment", midnight, midnight)
		transaction, err := database.BeginTx(t.Context(), nil)
		require.NoError(t, err)
		executeSQL(t, transaction, insertSQL, sql.NullTime{Time: midnight, Valid: true}, &midnight)
		require.NoError(t, transaction.Commit())
		var rowCount int
		require.NoError(t, database.QueryRowContext(t.Context(),
			"SELECT count(*) FROM local_dates WHERE due = '2026-03-01' AND due = :due AND instant = :instant",
			sql.Named("due", midnight), sql.Named("instant", midnight.UTC())).Scan(&rowCount))
		if rowCount != 2 {
			t.Errorf("%d rows have the date and the instant of %v, expected 2", rowCount, midnight)
		}
	}
}
