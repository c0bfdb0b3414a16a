package sqltest

import (
	"bytes"
	"fmt"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/query/change"
	"quorate/internal/sql/feed"
)

// These changes give unchanged records other values, or must not repeat the rows.
func TestFeedMirrorFollowsChangesOfOnlyTheCatalog(t *testing.T) {
	t.Parallel()
	run, transaction := newShop(t, "CREATE TYPE state AS ENUM ('open', 'paid')",
		"CREATE TABLE invoices (id integer PRIMARY KEY, note varchar(9), state state, history state[])", "INSERT INTO invoices VALUES (1, 'first', 'open', '{paid}')")
	transaction.Rollback()
	slot := change.Slot{Database: "shop"}
	follower, actual, backup := run.node.openFeedFollower(slot), newMirror(), run.node.readBackup()
	follower.decodeEntries(actual.applyEvent)
	const restore = "restore"
	for _, step := range []struct {
		sql             string
		truncationCount int
	}{
		{"ALTER TABLE invoices DROP note", 0}, {restore, 1},
		{"ALTER TABLE invoices ADD due integer DEFAULT 30", 0}, {restore, 0},
		{"ALTER TYPE state RENAME VALUE 'open' TO 'sent'", 1}, {restore, 1},
		{"ALTER TABLE invoices DROP state", 0}, {"ALTER TYPE state RENAME VALUE 'paid' TO 'settled'", 1}, {restore, 1},
		{"ALTER TYPE state ADD VALUE 'void'", 0}, {"ALTER TYPE state RENAME TO status", 0}, {"ALTER TABLE invoices ALTER note TYPE text", 0}, {restore, 1},
	} {
		if clear(actual.counts); step.sql == restore {
			require.NoError(t, run.node.restoreFrom(bytes.Clone(backup), true))
		} else {
			run.mustRun(nil, step.sql)
		}
		follower.decodeEntries(actual.applyEvent)
		expected, version := newMirror(), follower.database.Store.Acquire()
		require.NoError(t, feed.ReadSnapshot(follower.database, version, version.Index(), &slot, expected.applyEvent))
		version.Release()
		actualRows, expectedRows := fmt.Sprint(actual.tables["invoices"].rows), fmt.Sprint(expected.tables["invoices"].rows)
		if count := actual.counts[change.KindTruncate]; actualRows != expectedRows || count != step.truncationCount {
			t.Fatalf("%s: rows = %q after %d truncations, expected %q after %d", step.sql, actualRows, count, expectedRows, step.truncationCount)
		}
	}
}
