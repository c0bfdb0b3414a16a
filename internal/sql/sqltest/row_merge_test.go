package sqltest

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"quorate/api"
	"quorate/internal/harness/require"
	"quorate/internal/query"
)

const mergeSchema = `CREATE TABLE customer (id INTEGER PRIMARY KEY, name TEXT, balance INT);
	CREATE TABLE event (id INTEGER PRIMARY KEY AUTOINCREMENT, customer_id INT REFERENCES customer, time INT, token TEXT UNIQUE, body TEXT);
	CREATE INDEX event_time ON event (time);
	CREATE INDEX event_customer ON event (customer_id);
	CREATE TABLE note (event INT REFERENCES event ON DELETE CASCADE, number INT, PRIMARY KEY (event, number)) WITHOUT ROWID;
	CREATE TABLE archive (id INTEGER PRIMARY KEY, time INT);
	INSERT INTO customer SELECT value, 'c' || value, 0 FROM generate_series(1, 100);
	INSERT INTO event SELECT value, 1 + value % 90, value, hex(value * 7919 % 10007), format('%.*c', iif(value % 50, 60, 6000), 'x')
		FROM generate_series(1, 6000);
	INSERT INTO note SELECT value, 1 FROM generate_series(3000, 6000, 10)`

const (
	newEventSQL     = "INSERT INTO event VALUES (7000, 1, 7000, 'new', 'new')"
	deleteChunkSQL  = "DELETE FROM event WHERE id IN (SELECT id FROM event WHERE time < 5000 ORDER BY time LIMIT 2000)"
	archiveChunkSQL = "INSERT INTO archive SELECT id, time FROM event WHERE time < 2000; DELETE FROM event WHERE time < 2000"
	auditTriggerSQL = "CREATE TRIGGER audit AFTER DELETE ON event BEGIN INSERT INTO archive VALUES (old.id, old.time); END"
)

func TestLongWriteRunsAgainOnlyIfAConcurrentWriteChangesItsEffect(t *testing.T) {
	for _, scenario := range []struct {
		setupSQL, longSQL, concurrentSQL string
		runCount                         int
	}{
		{"", "DELETE FROM event WHERE time < 2000", newEventSQL, 1},
		{"", "DELETE FROM event WHERE time < 2000", "INSERT INTO event VALUES (7000, 1, 5, 'new', 'matches')", 1},
		{"", "DELETE FROM event WHERE time < 2000", "UPDATE event SET time = 9000 WHERE id IN (1, 50)", 1},
		{"", "DELETE FROM event WHERE +time < 2000", "DELETE FROM event WHERE id % 3 = 0; " + newEventSQL, 1},
		{"", "UPDATE event SET body = body || 'y'", "UPDATE event SET body = replace(body, 'x', 'z') WHERE id % 25 = 0; " + newEventSQL, 1},
		{"", "UPDATE event SET body = replace(body, 'x', 'y') WHERE id < 3000", "UPDATE event SET body = replace(body, 'x', 'z') WHERE id % 25 = 0", 1},
		{"", "UPDATE event SET time = time + 1", "UPDATE event SET id = id + 10000 WHERE id % 100 = 0 AND id < 3000", 1},
		{"", "UPDATE event SET customer_id = 95", "UPDATE customer SET balance = 1; " + newEventSQL, 1},
		{"", "UPDATE event SET customer_id = 95", "DELETE FROM customer WHERE id = 95", 2},
		{"", "UPDATE event SET token = 'n' || id WHERE id < 3000", "INSERT INTO event VALUES (7000, 1, 7000, 'n5', '')", 2},
		{"", "UPDATE event SET time = (SELECT balance FROM customer WHERE id = customer_id)", "UPDATE customer SET balance = 1 WHERE id = 1", 2},
		{"", "UPDATE event SET time = 0 RETURNING id", newEventSQL, 2},
		{"", "DELETE FROM event WHERE time < 4000", "INSERT INTO note VALUES (5000, 2); " + newEventSQL, 1},
		{"", "DELETE FROM event WHERE time < 4000", "INSERT INTO note VALUES (3001, 2)", 2},
		{"", "DELETE FROM event WHERE time < 2000", "INSERT INTO note VALUES (5, 2)", 2},
		{"", "DELETE FROM event WHERE time < 4000", "UPDATE event SET time = 5 WHERE id = 5000", 1},
		{"", "DELETE FROM event WHERE time < 4000", "UPDATE event SET time = 9000 WHERE id = 3000", 2},
		{"", deleteChunkSQL, "INSERT INTO event SELECT value, 1, value, value, '' FROM generate_series(7000, 7300)", 1},
		{"", deleteChunkSQL, "INSERT INTO event VALUES (7000, 1, 5, 'new', 'matches')", 2},
		{"", archiveChunkSQL, newEventSQL + "; INSERT INTO archive VALUES (9000, 0)", 1},
		{"", archiveChunkSQL, "INSERT INTO archive VALUES (5, 0)", 2},
		{"", "INSERT INTO archive SELECT id, time FROM event", "INSERT INTO event VALUES (7000, 1, 7000, 'new', zeroblob(3900))", 2},
		{auditTriggerSQL, "DELETE FROM event WHERE time < 2000", "INSERT INTO event VALUES (7000, 1, 5, 'new', ''); DELETE FROM event WHERE id = 5000", 1},
		{auditTriggerSQL, "DELETE FROM event WHERE time < 2000", "UPDATE event SET time = 6 WHERE id = 5", 2},
		{
			"CREATE TRIGGER audit AFTER DELETE ON event BEGIN INSERT INTO archive SELECT old.id, max(time) FROM event; END",
			"DELETE FROM event WHERE time < 2000", newEventSQL, 2,
		},
	} {
		t.Run(scenario.longSQL+" beside "+scenario.concurrentSQL, func(t *testing.T) {
			t.Parallel()
			node, serial := newJobNode(t, mergeSchema, scenario.setupSQL), newSerialNode(t, mergeSchema, scenario.setupSQL, scenario.concurrentSQL)
			runCount := 1
			_, finish := node.pauseAtPhase("executing", newRequest(true, scenario.longSQL))
			node.mustExecute(scenario.concurrentSQL)
			node.waitForCleanup()
			node.runAtPhase("executing", func(api.Job) { runCount++ })
			requireEqual(t, finish(), serial.executeAtomic(scenario.longSQL))
			requireEqual(t, runCount, scenario.runCount)
			node.requireIntegrity()
			requireSameContent(t, node.testNode, serial)
		})
	}
}

func TestSecondAttemptOfALongWriteBlocksOnlyItsOwnRows(t *testing.T) {
	const longSQL = "DELETE FROM event WHERE time < 4000"
	node := newJobNode(t, mergeSchema)
	_, finishFirstAttempt := node.pauseAtPhase("executing", newRequest(true, longSQL))
	node.mustExecute("INSERT INTO note VALUES (3001, 2)")
	wait, resume := node.pauseCleanup("executing")
	result := make(chan string, 1)
	go func() { result <- finishFirstAttempt() }()
	wait()
	getUpdateResult := node.submitCommand(t.Context(), newCommand(newRequest(true, "UPDATE event SET time = 9000 WHERE id = 5")))
	getInsertResult := node.submitCommand(t.Context(), newCommand(newRequest(true, "INSERT INTO note VALUES (6, 1)")))
	node.mustExecute(newEventSQL, "UPDATE event SET body = '' WHERE id = 4000", "INSERT INTO note VALUES (4000, 2)")
	resume()
	requireContains(t, <-result, "changed 3999")
	requireContains(t, getUpdateResult(), "changed 0")
	requireContains(t, getInsertResult(), "FOREIGN KEY constraint failed")
	requireEqual(t, node.querySQL("SELECT count(*), min(id) FROM event", "PRAGMA foreign_key_check"), "2002,4000 | ")
	node.requireIntegrity()
}

func TestLoopOfLongWritesFollowsTheBTreesOfTheEarlierOnes(t *testing.T) {
	for _, maxDirectPageCount := range []int{1, 1000} {
		node, serial := newJobNode(t, mergeSchema), newSerialNode(t, mergeSchema)
		node.Jobs.MaxDirectPageCount, node.Jobs.MinCachedTreePageCount = maxDirectPageCount, 1
		for chunk := range 4 {
			deleteSQL := fmt.Sprintf("DELETE FROM event WHERE id %% 4 = %d AND id < 3000", chunk)
			_, finish := node.pauseAtPhase("executing", newRequest(true, deleteSQL))
			for id := range 3 {
				sql := fmt.Sprintf("INSERT INTO event VALUES (%d, 1, 7000, 'n%[1]d', '')", 7000+1000*chunk+id)
				requireEqual(t, node.executeAtomic(sql), serial.executeAtomic(sql))
			}
			requireEqual(t, finish(), serial.executeAtomic(deleteSQL))
			for line := range 20 { // Each is short enough for the writer, so the next long write finds the cached b-trees.
				sql := fmt.Sprintf("INSERT INTO event SELECT value, 1, value, 'n' || value, zeroblob(value %% 9 * 600) FROM generate_series(%d, %[1]d + 3)", 7100+1000*chunk+4*line)
				requireEqual(t, node.executeAtomic(sql), serial.executeAtomic(sql))
			}
		}
		node.requireIntegrity()
		requireSameContent(t, node.testNode, serial)
	}
}

func TestKnownBugThirdAttemptOfALongWriteLocksItsTables(t *testing.T) {
	node := newJobNode(t, mergeSchema)
	var violation error
	var getInsertResult func() string
	attempts := []func(){
		func() { node.mustExecute("INSERT INTO note VALUES (3001, 2)") },
		func() {
			node.mustExecute("UPDATE event SET time = 5 WHERE id = 5001; INSERT INTO note VALUES (5001, 2)", newEventSQL)
		},
		func() {
			command := newCommand(newRequest(true, "INSERT INTO event VALUES (7001, 1, 7001, 'unrelated', '')"))
			getInsertResult = node.submitCommand(t.Context(), command)
			if node.mustExecute("SELECT 1"); node.querySQL("SELECT count(*) FROM event WHERE id = 7001") == "0" {
				violation = errors.New("an insert of another row waits for the long write")
			}
		},
	}
	var runAttempt func(api.Job)
	runAttempt = func(api.Job) {
		attempts[0]()
		if attempts = attempts[1:]; len(attempts) > 0 {
			node.runAtPhase("executing", runAttempt)
		}
	}
	node.runAtPhase("executing", runAttempt)
	requireContains(t, node.executeAtomic("DELETE FROM event WHERE time < 4000", "SELECT 1"), "changed 4000")
	requireEqual(t, len(attempts), 0)
	requireContains(t, getInsertResult(), "changed 1")
	require.KnownBug(t, "bulk-4", violation)
}

func TestKnownBugLongWriteStartsAgainAfterALeaderChange(t *testing.T) {
	node, request := newJobNode(t, mergeSchema), newRequest(true, "UPDATE event SET time = -time")
	request.IdempotencyKey = "key"
	_, finish := node.pauseAtPhase("staging", request)
	node.restartWriter()
	finish()
	requireContains(t, node.executeRequest(request), "changed 6000")
	requireEqual(t, node.querySQL("SELECT max(time) FROM event"), "-1")
	var violation error
	if runCount := node.countPhase("executing"); runCount != 1 {
		violation = fmt.Errorf("the statement has run %d times", runCount)
	}
	require.KnownBug(t, "bulk-2", violation)
}

func TestLongWriteInAPostgresDatabaseFollowsItsIsolationLevel(t *testing.T) {
	const (
		tableSQL  = "CREATE TABLE parcel (id bigint PRIMARY KEY, code text UNIQUE, weight numeric CHECK (weight >= 0))"
		fillSQL   = "INSERT INTO parcel SELECT n, 'c' || n, 1 FROM generate_series(1, 9000) n"
		indexSQL  = "CREATE INDEX ON parcel (lower(code))"
		insertSQL = "INSERT INTO parcel VALUES (9001, 'new', 1)"
	)
	for _, scenario := range []struct {
		isolation, concurrentSQL, expected string
	}{
		{"read committed", insertSQL, "changed 9000, 18001 in 1"},
		{"read committed", "UPDATE parcel SET weight = 10 WHERE id = 5", "changed 9000, 18018 in 1"},
		{"read committed", "UPDATE parcel SET weight = 100 WHERE id = 5", "changed 8999, 18098 in 1"},
		{"read committed", "DELETE FROM parcel WHERE id = 5", "changed 8999, 17998 in 1"},
		{"serializable", insertSQL, "changed 9001, 18002 in 2"},
	} {
		node := newJobNode(t)
		d := node.CreateDatabase("shop", tableSQL, fillSQL, indexSQL)
		statement, runCount := d.NewStatement("UPDATE parcel SET weight = weight * $1 WHERE weight < 50", "2"), 1
		statement.Settings = query.NewSettings("shop", "postgres", map[string]string{"default_transaction_isolation": scenario.isolation})
		_, finish := node.pauseAtPhase("executing", &query.Request{Statements: []query.Statement{*statement}})
		d.MustRun(scenario.concurrentSQL)
		node.runAtPhase("executing", func(api.Job) { runCount++ })
		result, _, _ := strings.Cut(finish(), ",")
		requireEqual(t, fmt.Sprintf("%s, %s in %d", result, d.MustRun("SELECT sum(weight) FROM parcel"), runCount), scenario.expected)
		node.requireIntegrity()
	}
}
