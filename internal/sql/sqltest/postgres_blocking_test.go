package sqltest

import (
	"testing"
	"time"

	"quorate/internal/query"
)

func TestWritesWaitForAPostgresSchemaChangeUnlessItSetsABlockingTimeout(t *testing.T) {
	for timeout, expected := range map[time.Duration]string{0: "changed 0", time.Nanosecond: "blocking timeout of 1ns"} {
		node := newUnopenedJobNode()
		options := node.getOptions()
		options.Writer.BlockingTimeout = time.Nanosecond
		node.testNode = openTestNodeWithCache(t, 16<<20, options)
		d := node.CreateDatabase("shop", "CREATE TABLE parcel AS SELECT n AS id, n::text AS code FROM generate_series(1, 20000) n", createOrderSQL)
		node.waitForCleanup()
		newPostgresRequest := func(sql string, timeout time.Duration) *query.Request {
			return &query.Request{Statements: []query.Statement{*d.NewStatement(sql)}, BlockingTimeout: timeout}
		}
		_, finishFirstAttempt := node.pauseAtPhase("staging", newPostgresRequest("ALTER TABLE parcel ALTER code TYPE int USING code::int", timeout))
		requireContains(t, node.executeRequest(newPostgresRequest("UPDATE parcel SET id = 0 WHERE id = 1", time.Hour)), "changed 1")
		wait, resume := node.pauseCleanup("staging")
		result := make(chan string, 1)
		go func() { result <- finishFirstAttempt() }()
		wait() // The second attempt holds the lock.
		getBlockedResult := node.submitCommand(t.Context(), newCommand(newPostgresRequest("INSERT INTO parcel VALUES (-1, '-1')", time.Hour)))
		requireEqual(t, node.executeRequest(newPostgresRequest(insertOrderSQL, time.Hour)), "1")
		resume()
		requireContains(t, <-result, expected)
		requireContains(t, getBlockedResult(), "changed 1")
		requireEqual(t, d.MustRun("SELECT count(*), min(id) FROM parcel"), "20001|-1")
	}
}
