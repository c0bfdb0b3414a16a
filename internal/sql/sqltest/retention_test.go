package sqltest

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"quorate/api"
	"quorate/internal/harness/require"
)

const (
	expiringSchema = `CREATE TABLE event (id INTEGER PRIMARY KEY, time INT); CREATE INDEX event_time ON event (time);
		INSERT INTO event SELECT value, unixepoch() - 3600 * value FROM generate_series(1, 1000)`
	expiredViewSQL = "CREATE VIEW quorate_expired_events AS SELECT * FROM event WHERE time < unixepoch() - 3600 * 100.5"
	countEventsSQL = "SELECT count(*) FROM event"
)

// expiringNode has a clock that is offset after testTime, or that fails while offset is negative.
type expiringNode struct {
	*jobNode
	offset     atomic.Int64
	roundCount atomic.Int64
}

func newExpiringNode(t *testing.T, setup ...string) *expiringNode {
	node := startExpiry(newJobNode(t), 0)
	node.mustExecute(setup...)
	return node
}

// startExpiry must precede the first declaration, which the real clock would enforce.
func startExpiry(node *jobNode, offset int64) *expiringNode {
	n := &expiringNode{jobNode: node}
	n.offset.Store(offset)
	n.StopWriter()
	n.Jobs.Close()
	n.Jobs.ExpiryInterval = 5 * time.Millisecond
	n.Jobs.ReadClusterTime = func(context.Context) (time.Time, error) {
		n.roundCount.Add(1)
		if offset := n.offset.Load(); offset >= 0 {
			return testTime.Add(time.Duration(offset)), nil
		}
		return time.Time{}, errors.New("no majority has confirmed the time")
	}
	n.StartWriter()
	return n
}

func (n *expiringNode) waitForResult(sql, expected string) {
	n.t.Helper()
	require.WaitUntil(n.t, time.Minute, fmt.Sprintf("%s returns %s", sql, expected), func() bool { return n.querySQL(sql) == expected })
}

func (n *expiringNode) waitForRounds() {
	firstCount := n.roundCount.Load()
	require.WaitUntil(n.t, time.Minute, "three rounds", func() bool { return n.roundCount.Load() >= firstCount+3 })
}

func (n *expiringNode) waitForStatus(description string, matches func(api.Retention) bool) (status api.Retention) {
	n.t.Helper()
	require.WaitUntil(n.t, time.Minute, description, func() bool {
		statuses, _ := n.Jobs.ListRetentions()
		if len(statuses) > 0 {
			status = statuses[0]
		}
		return len(statuses) > 0 && matches(status)
	})
	return status
}

func TestRowsExpireAsTimePassesAndAcrossLeaderChanges(t *testing.T) {
	node := newExpiringNode(t, expiringSchema, expiredViewSQL)
	node.waitForResult(countEventsSQL, "100")
	node.waitForRounds()
	requireEqual(t, node.querySQL("SELECT max(id) FROM event"), "100")
	status := node.waitForStatus("the count", func(status api.Retention) bool { return status.DeletedRows == 900 && status.BacklogRows == 0 })
	requireEqual(t, status.Database+"."+status.Table+status.Error, "quorate.event")

	node.offset.Store(-1)
	node.restartWriter()
	node.mustExecute("ALTER TABLE event RENAME time TO created_at", "INSERT INTO event VALUES (5000, 0)")
	node.waitForStatus("the error", func(status api.Retention) bool { return status.Error == "no majority has confirmed the time" })
	requireEqual(t, node.querySQL(countEventsSQL), "101")
	node.offset.Store(int64(50 * time.Hour))
	node.waitForResult(countEventsSQL, "50")

	node.mustExecute("DROP VIEW quorate_expired_events; CREATE VIEW quorate_expired_none AS SELECT 1 FROM event e WHERE e.id < 0")
	node.offset.Store(int64(500 * time.Hour))
	node.waitForRounds()
	requireEqual(t, node.querySQL(countEventsSQL), "50")
}

func TestRetentionStatusCountsOnlyCommittedDeletions(t *testing.T) {
	node := newExpiringNode(t, expiringSchema)
	node.StopWriter()
	node.BeforePublish = func() {
		time.Sleep(time.Millisecond) // The keeper gets ahead of the commit.
		statuses, _ := node.Jobs.ListRetentions()
		for _, status := range statuses {
			if rowCount := int64(node.queryInteger(countEventsSQL)); status.DeletedRows != 0 && rowCount > 1000-status.DeletedRows {
				t.Errorf("status = %+v while %d of 1000 rows are visible", status, rowCount)
			}
		}
	}
	node.StartWriter()
	node.mustExecute(expiredViewSQL)
	node.waitForStatus("the end of the backlog", func(status api.Retention) bool { return status.DeletedRows == 900 && status.BacklogRows == 0 })
	requireEqual(t, node.querySQL(countEventsSQL), "100")
}

func TestLockedAndFailingRowsDelayNoOtherExpiredRows(t *testing.T) {
	node := newExpiringNode(t, expiringSchema, "CREATE TABLE invoice (event REFERENCES event); INSERT INTO invoice VALUES (1000), (999), (500)",
		"CREATE TABLE note (event REFERENCES event ON DELETE CASCADE); INSERT INTO note SELECT 600 FROM generate_series(1, 20000)")
	node.offset.Store(-1)
	node.mustExecute(expiredViewSQL)
	holder := node.beginTransaction()
	holder.runSQL("SELECT time FROM event WHERE id = 700 FOR UPDATE")
	node.offset.Store(0)
	node.waitForResult("SELECT group_concat(id), (SELECT count(*) FROM note) FROM event WHERE id > 100", "500,700,999,1000,0")
	node.waitForStatus("the failing rows", func(status api.Retention) bool {
		return status.FailingRows == 3 && status.BacklogRows >= 3 && status.Error == "the deletion of some rows has failed with error 23503"
	})
	holder.runSQL("UPDATE event SET time = 1e10 WHERE id = 700")
	require.NoError(t, holder.commitToNode())
	node.mustExecute("DELETE FROM invoice; CREATE TABLE other (a)") // A schema change ends the wait for the next attempt.
	node.waitForResult("SELECT id FROM event WHERE id > 100", "700")
	node.requireIntegrity()
}

func TestViewThatSelectsNoPlainRowsDeletesNothing(t *testing.T) {
	for _, selection := range []string{
		"* FROM event", "* FROM event WHERE time > 0 LIMIT 5", "a.* FROM event a, event b WHERE a.id = b.id", "time FROM event WHERE 1 GROUP BY time",
		"* FROM event WHERE random() > 0", "* FROM missing WHERE 1", "* FROM event WHERE id IN (SELECT id FROM event LIMIT 5)",
		"* FROM event WHERE 1 EXCEPT SELECT * FROM event", "count(*) FROM event WHERE 1", "* FROM (SELECT * FROM event) WHERE 1",
	} {
		node := newExpiringNode(t, expiringSchema, "CREATE VIEW quorate_expired_events AS SELECT "+selection)
		node.waitForRounds()
		requireContains(t, node.waitForStatus("a status", func(api.Retention) bool { return true }).Error, "the retention is invalid")
		requireEqual(t, selection+node.querySQL(countEventsSQL), selection+"1000")
	}
}

// The pages of deleted rows must serve the new ones, also in an index in random order.
func TestDatabaseStopsGrowingUnderEqualInsertsAndExpiry(t *testing.T) {
	require.LongRun(t)
	node := newExpiringNode(t, `CREATE TABLE event (id INTEGER PRIMARY KEY, time INT, token TEXT UNIQUE, body); CREATE INDEX event_time ON event (time);
		CREATE VIEW quorate_expired_events AS SELECT * FROM event WHERE time <= unixepoch() - 10`)
	var pageCounts []int
	for second := range 60 {
		node.offset.Store(int64(second) * int64(time.Second))
		node.mustExecute(fmt.Sprintf("INSERT INTO event SELECT NULL, unixepoch() + %d, hex(randomblob(16)), zeroblob(100) FROM generate_series(1, 300)", second))
		node.waitForResult(countEventsSQL, fmt.Sprint(300*min(second+1, 10)))
		node.waitForCleanup()
		pageCounts = append(pageCounts, node.queryInteger("SELECT page_count - freelist_count FROM pragma_page_count, pragma_freelist_count"))
	}
	if pageCounts[59] > pageCounts[29]*11/10 {
		t.Errorf("used pages = %v, expected no further growth", pageCounts)
	}
}
