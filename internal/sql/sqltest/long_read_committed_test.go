package sqltest

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"quorate/internal/harness/require"
	"quorate/internal/platform/memory"
	"quorate/internal/query"
	"quorate/internal/sql/database"
	"quorate/internal/sql/rowlock"
	"quorate/internal/sql/writer"
)

func newShop(t *testing.T, schema ...string) (run *interleaving, transaction *testTransaction) {
	run = &interleaving{node: newTestNode(t)}
	run.database = run.node.CreateDatabase("shop", schema...)
	return run, new(run.node.beginReadCommitted())
}

// mustRun fails if a statement does. A nil transaction stands for separate requests.
func (i *interleaving) mustRun(transaction *testTransaction, statements ...string) {
	i.node.t.Helper()
	for _, sql := range statements {
		if result := i.runStatement(transaction, sql); strings.HasPrefix(result, "error") || !strings.HasSuffix(result, "<nil>") {
			i.node.t.Fatalf("%s: %s", sql, result)
		}
	}
}

func (i *interleaving) requireValue(transaction *testTransaction, sql string, expected any) {
	i.node.t.Helper()
	if actual := i.runStatement(transaction, sql); actual != formatOutcome(fmt.Sprint(expected), 1, nil) {
		i.node.t.Fatalf("%s = %q, expected %v", sql, actual, expected)
	}
}

// The transaction has the even keys and the other writes the odd ones, so that both change the same pages.
func TestLongTransactionFollowsOtherCommitsInLinearTime(t *testing.T) {
	t.Parallel()
	const stepCount, keyCount = 600, 400
	for seed, firstSQL := range []string{"SELECT 1", "CREATE INDEX ON item (amount)"} {
		run, transaction := newShop(t, "CREATE TABLE item (name text PRIMARY KEY, id integer UNIQUE, amount integer, padding text)")
		random, amounts := rand.New(rand.NewPCG(uint64(seed), 0)), [2]map[int]int{{}, {}}
		changeRow := func(transaction *testTransaction, parity int, amounts map[int]int) {
			id, amount := 2*random.IntN(keyCount)+parity, random.IntN(1000)
			if _, exists := amounts[id]; exists && random.IntN(3) == 0 {
				run.mustRun(transaction, fmt.Sprint("DELETE FROM item WHERE id = ", id))
				delete(amounts, id)
				return
			}
			run.mustRun(transaction, fmt.Sprintf("INSERT INTO item VALUES ('n%[1]d', %[1]d, %[2]d, repeat('x', %[2]d)) ON CONFLICT (id) DO UPDATE SET amount = %[2]d", id, amount))
			amounts[id] = amount
		}
		checkRange := func(transaction *testTransaction, first, last int) {
			expected := 0
			for id := first; id <= last; id++ {
				expected += amounts[id&1][id]
			}
			run.requireValue(transaction, fmt.Sprintf("SELECT coalesce(sum(amount), 0) FROM item WHERE id BETWEEN %d AND %d", first, last), expected)
		}
		run.mustRun(transaction, firstSQL)
		for step := range stepCount {
			if changeRow(transaction, 0, amounts[0]); seed == 0 && step%3 == 0 {
				run.mustRun(transaction, "SAVEPOINT a")
				changeRow(transaction, 0, maps.Clone(amounts[0]))
				changeRow(nil, 1, amounts[1])
				run.mustRun(transaction, "SELECT count(*) FROM item", "ROLLBACK TO a", "RELEASE a")
			}
			changeRow(nil, 1, amounts[1])
			if step%50 == 0 { // A failure rolls the writer's transaction back.
				requireEqual(t, run.runStatement(nil, "INSERT INTO item VALUES ('a', -1, 1, ''), ('a', -3, 1, '')"), "error 23505")
			}
			first := random.IntN(2 * keyCount)
			checkRange(transaction, first, first+random.IntN(10))
		}
		checkRange(transaction, -4, 2*keyCount)
		transaction.mustCommit()
		checkRange(nil, -4, 2*keyCount)
		if count := run.node.ReplayedStatementCount.Load(); count > 40*stepCount {
			t.Errorf("after %s, %d steps have replayed %d statements", firstSQL, stepCount, count)
		}
	}
}

func TestDeferredForeignKeyKeepsReadCommitted(t *testing.T) {
	t.Parallel()
	schema := []string{"CREATE TABLE parent (id integer PRIMARY KEY)", "CREATE TABLE child (id serial PRIMARY KEY, parent integer REFERENCES parent DEFERRABLE INITIALLY DEFERRED)",
		"INSERT INTO parent VALUES (1), (2)", "INSERT INTO child (parent) VALUES (2), (2)"}
	for _, test := range []struct{ first, concurrent, last, expected string }{
		{"INSERT INTO child (parent) VALUES (7)", "INSERT INTO child (parent) VALUES (1)", "INSERT INTO parent VALUES (7)", formatOutcome("", 0, nil)},
		{"INSERT INTO child (parent) VALUES (7)", "INSERT INTO child (parent) VALUES (1)", "INSERT INTO parent VALUES (8)", "error 23503"},
		{"DELETE FROM parent WHERE id = 2", "DELETE FROM child WHERE id = 1", "DELETE FROM child WHERE parent = 2", formatOutcome("", 0, nil)},
		{"DELETE FROM parent WHERE id = 2", "DELETE FROM child", "SELECT 1", formatOutcome("", 0, nil)},
		{"SET CONSTRAINTS ALL IMMEDIATE", "INSERT INTO child (parent) VALUES (1)", "DELETE FROM child WHERE parent = 1", formatOutcome("", 0, nil)},
	} {
		run, transaction := newShop(t, schema...)
		run.mustRun(transaction, test.first)
		run.requireValue(transaction, "SELECT count(*) FROM parent WHERE id > 10", 0)
		run.mustRun(nil, test.concurrent, "INSERT INTO parent VALUES (11)")
		transaction = &run.node.resumeAfterLeaderChange(*transaction)[0]
		run.requireValue(transaction, "SELECT count(*) FROM parent WHERE id > 10", 1)
		run.mustRun(transaction, test.last)
		run.mustRun(nil, "INSERT INTO parent VALUES (12)", "INSERT INTO child (parent) VALUES (12)")
		if actual := run.runStatement(transaction, "COMMIT"); actual != test.expected {
			t.Errorf("%+v: COMMIT returned %q", test, actual)
		}
		requireEqual(t, run.node.querySQL("PRAGMA foreign_key_check"), "")
	}
}

func TestSchemaChangeKeepsReadCommitted(t *testing.T) {
	t.Parallel()
	run, migration := newShop(t, "CREATE TABLE invoice (id integer PRIMARY KEY)", "CREATE TABLE event (kind integer)", "INSERT INTO invoice VALUES (1)", "INSERT INTO event VALUES (0)")
	run.mustRun(migration, "ALTER TABLE invoice ADD note text", "CREATE TABLE added (id serial PRIMARY KEY)", "INSERT INTO added DEFAULT VALUES", "UPDATE event SET kind = 1",
		"SAVEPOINT a", "DROP TABLE added", "ROLLBACK TO a")
	run.requireValue(migration, "SELECT count(*) FROM event", 1)
	run.mustRun(nil, "INSERT INTO event VALUES (0)", "CREATE TABLE other (id serial PRIMARY KEY)", "INSERT INTO other DEFAULT VALUES")
	run.requireValue(migration, "SELECT count(*) FROM event", 2)
	migration = &run.node.resumeAfterLeaderChange(*migration)[0]
	isWaiting, getResult := run.node.startCall(func() string { return run.runStatement(nil, "INSERT INTO invoice VALUES (2)") })
	run.mustRun(migration, "UPDATE invoice SET note = 'old'", "INSERT INTO added DEFAULT VALUES")
	run.mustRun(nil, "INSERT INTO event VALUES (0)")
	migration.mustCommit()
	requireEqual(t, isWaiting && getResult() == formatOutcome("", 1, nil), true)
	run.requireValue(nil, "SELECT (SELECT sum(kind) FROM event), (SELECT sum(id) FROM added), (SELECT sum(id) FROM other), (SELECT count(note) FROM invoice)", "1|3|1|1")
}

func TestLargeWriteAtReadCommittedDoesNotConflict(t *testing.T) {
	t.Parallel()
	run, transaction := newShop(t, "CREATE TABLE document (id integer PRIMARY KEY, content text)", "INSERT INTO document SELECT generate_series(1, 40), ''")
	run.requireValue(transaction, "WITH changed AS (UPDATE document SET content = repeat('x', 500000) RETURNING id) SELECT count(*) FROM changed", 40)
	run.mustRun(nil, "INSERT INTO document VALUES (41, '')")
	run.requireValue(transaction, "SELECT count(*) FROM document", 41)
	transaction.mustCommit()
	run.requireValue(nil, "SELECT sum(length(content)) FROM document", 40*500000)
}

func TestTransactionExceedsTheSizeOfARequest(t *testing.T) {
	t.Parallel()
	const rowCount, rowBytes = 120, 1 << 20
	node := newTestNode(t, "CREATE TABLE document (size)")
	transaction := node.beginWithOptions(readCommittedOptions)
	for range rowCount {
		requireContains(t, transaction.runSQL("INSERT INTO document VALUES (1) --"+strings.Repeat("x", rowBytes)), "changed 1")
	}
	requireEqual(t, transaction.ExportLog(), "")
	requireEqual(t, transaction.Commit(t.Context(), "key"), nil)
	requireEqual(t, node.querySQL("SELECT count(*) FROM document"), fmt.Sprint(rowCount))
}

// newSmallShop is newShop with so little memory that a transaction can have only the minimum of row locks.
func newSmallShop(t *testing.T, schema ...string) (run *interleaving, transaction *testTransaction) {
	run = &interleaving{node: openTestNode(t, Options{
		Database: database.Options{SessionMemory: memory.NewBudget(192 << 20)},
		Writer:   writer.Options{BlockingTimeout: query.NoTimeout, LongWriteThreshold: query.NoTimeout, IdempotencyRetention: time.Second},
	})}
	run.database = run.node.CreateDatabase("shop", schema...)
	return run, new(run.node.beginReadCommitted())
}

// listWaits reports which of statements wait for transaction, and then rolls that back. Each must change one row.
func (i *interleaving) listWaits(transaction *testTransaction, statements ...string) string {
	var waits []bool
	var results []func() string
	for _, sql := range statements {
		isWaiting, getResult := i.node.startCall(func() string { return i.runStatement(nil, sql) })
		waits, results = append(waits, isWaiting), append(results, getResult)
	}
	transaction.Rollback()
	for _, getResult := range results {
		requireEqual(i.node.t, getResult(), formatOutcome("", 1, nil))
	}
	return fmt.Sprint(waits)
}

func TestTransactionWithMoreLocksThanMemoryLocksTheirTable(t *testing.T) {
	t.Parallel()
	const rowCount = 1<<19 + 1
	run, transaction := newSmallShop(t, "CREATE TABLE parent (id integer PRIMARY KEY)", "INSERT INTO parent VALUES (1), (2)", "CREATE TABLE child (parent integer REFERENCES parent)")
	run.mustRun(transaction, fmt.Sprintf("INSERT INTO child SELECT 1 FROM generate_series(1, %d)", rowCount))
	requireEqual(t, run.listWaits(transaction, "DELETE FROM parent WHERE id = 1", "INSERT INTO child VALUES (2)", "INSERT INTO parent VALUES (3)"), "[true true false]")
}

// Each changed key needs five locks, so that they exceed the minimum of Transaction.getMaxLockCount.
func TestLargeStatementInATransactionLocksOnlyItsRows(t *testing.T) {
	t.Parallel()
	require.LongRun(t)
	run, transaction := newShop(t, "CREATE TABLE item (id integer PRIMARY KEY, n integer)", "INSERT INTO item SELECT generate_series(0, 110000), 0")
	run.mustRun(transaction, "UPDATE item SET id = -id WHERE id > 0")
	requireEqual(t, run.listWaits(transaction, "INSERT INTO item VALUES (200000, 0)", "UPDATE item SET n = 1 WHERE id = 0", "UPDATE item SET n = 1 WHERE id = 1",
		"DELETE FROM item WHERE id = 109999", "INSERT INTO item VALUES (-109998, 0)"), "[false false true true true]")
}

// Each attempt finds a new row that another transaction has locked, as with traffic that updates the rows that it inserts.
func TestLargeStatementThatKeepsMeetingNewRowsLocksItsTableAndEnds(t *testing.T) {
	t.Parallel()
	const rowCount, attemptCount = 17000, 3
	run, transaction := newShop(t, "CREATE TABLE item (id integer PRIMARY KEY, n integer)", fmt.Sprintf("INSERT INTO item SELECT generate_series(1, %d), 0", rowCount))
	lockNewRow := func(id int) *testTransaction {
		holder := new(run.node.beginReadCommitted())
		run.mustRun(nil, fmt.Sprintf("INSERT INTO item VALUES (%d, 0)", id))
		run.mustRun(holder, fmt.Sprintf("UPDATE item SET n = 10 WHERE id = %d", id))
		return holder
	}
	holder := lockNewRow(-1)
	_, getResult := run.node.startCall(func() string { return run.runStatement(transaction, "UPDATE item SET n = n + 1") })
	for count := 1; count <= attemptCount; count++ {
		next := lockNewRow(-1 - count)
		holder.mustCommit()
		require.WaitUntil(t, time.Minute, "the next attempt", func() bool { return run.node.Database.RowLocks.CountWaiters() == 1 })
		holder = next
	}
	holder.mustCommit()
	requireEqual(t, getResult(), formatOutcome("", rowCount+attemptCount+1, nil))
	run.requireValue(transaction, "SELECT sum(n) FROM item", rowCount+11*(attemptCount+1))
	requireEqual(t, run.listWaits(transaction, "INSERT INTO item VALUES (0, 0)"), "[true]")
}

func TestViolationWaitsForTheRemovalOfItsCause(t *testing.T) {
	t.Parallel()
	success := formatOutcome("", 1, nil)
	for _, test := range []struct {
		holderSQL, sql string
		waits          bool
		expected       string
	}{
		{"DELETE FROM parent WHERE id = 2", "INSERT INTO parent VALUES (2)", true, success},
		{"UPDATE parent SET name = 'c' WHERE id = 2", "INSERT INTO parent VALUES (3, 'B')", true, success},
		{"DELETE FROM parent WHERE id = 2", "UPDATE parent SET name = 'b' WHERE id = 1", true, success},
		{"DELETE FROM parent WHERE id = 2", "INSERT INTO parent VALUES (1)", false, "error 23505"},
		{"SELECT 1 FROM parent FOR UPDATE", "INSERT INTO parent VALUES (2)", false, "error 23505"},
		{"DELETE FROM child", "DELETE FROM parent WHERE id = 1", true, success},
		{"UPDATE child SET parent = 2", "DELETE FROM parent WHERE id = 1", true, success},
		{"DELETE FROM child WHERE id = 1", "DELETE FROM parent WHERE id = 1", true, "error 23503"},
		{"DELETE FROM child", "UPDATE parent SET id = id WHERE id IN (SELECT id FROM parent WHERE id = 1)", false, success},
	} {
		for _, isRequest := range []bool{false, true} {
			run, holder := newShop(t, "CREATE TABLE parent (id integer PRIMARY KEY, name text)", "CREATE UNIQUE INDEX ON parent (lower(name))",
				"CREATE TABLE child (id integer, parent integer REFERENCES parent)", "INSERT INTO parent VALUES (1, 'a'), (2, 'b')", "INSERT INTO child VALUES (1, 1), (2, 1)")
			waiter := new(run.node.beginReadCommitted())
			if run.mustRun(holder, test.holderSQL); isRequest {
				waiter = nil
			}
			isWaiting, getResult := run.node.startCall(func() string { return run.runStatement(waiter, test.sql) })
			holder.mustCommit()
			if result := getResult(); isWaiting != test.waits || result != test.expected {
				t.Errorf("%+v (a request: %t): waited = %t with result %q", test, isRequest, isWaiting, result)
			}
			run.node.Close()
		}
	}
}

func TestFunctionInAWriteSeesLaterCommits(t *testing.T) {
	t.Parallel()
	for _, sql := range []string{"INSERT INTO total VALUES (2, get_rate())", "UPDATE total SET amount = amount + get_rate() WHERE id = 1", "UPDATE total SET amount = get_rate() WHERE id = 1"} {
		run, transaction := newShop(t, "CREATE TABLE rate (amount integer)", "INSERT INTO rate VALUES (1)", "CREATE TABLE total (id integer PRIMARY KEY, amount integer)",
			"INSERT INTO total VALUES (1, 0)", "CREATE FUNCTION get_rate() RETURNS integer STABLE LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT amount FROM rate); END'")
		run.mustRun(transaction, "INSERT INTO total VALUES (3, 0)")
		run.mustRun(nil, "UPDATE rate SET amount = 2")
		run.mustRun(transaction, sql)
		run.mustRun(nil, "UPDATE rate SET amount = 3")
		transaction.mustCommit()
		run.requireValue(nil, "SELECT sum(amount) FROM total", 2)
	}
}

func TestUpgradeOvertakesAWaiterForTheSameRow(t *testing.T) {
	t.Parallel()
	for id := range 8 { // The locks of a row and of its key are taken in the order of their hashes.
		run, first := newShop(t, "CREATE TABLE job (id integer PRIMARY KEY)", fmt.Sprintf("INSERT INTO job VALUES (%d)", id))
		waiter, upgrader := new(run.node.beginReadCommitted()), new(run.node.beginReadCommitted())
		lockRow := func(transaction *testTransaction) func() string {
			_, getResult := run.node.startCall(func() string { return run.runStatement(transaction, "SELECT 1 FROM job FOR UPDATE") })
			return getResult
		}
		run.mustRun(first, "SELECT 1 FROM job FOR SHARE")
		getWaiterResult := lockRow(waiter)
		run.mustRun(upgrader, "SELECT 1 FROM job FOR SHARE")
		getUpgraderResult := lockRow(upgrader)
		first.Rollback()
		requireEqual(t, getUpgraderResult(), formatOutcome("1", 1, nil))
		upgrader.Rollback()
		requireEqual(t, getWaiterResult(), formatOutcome("1", 1, nil))
	}
}

func TestLongTransactionFollowsCommitsThatDrawFromASequence(t *testing.T) {
	t.Parallel()
	const stepCount = 600
	run, transaction := newShop(t, "CREATE TABLE item (id bigserial PRIMARY KEY, name text UNIQUE)")
	for step := range stepCount {
		run.mustRun(transaction, fmt.Sprintf("INSERT INTO item (name) VALUES ('own %d')", step))
		run.mustRun(nil, fmt.Sprintf("INSERT INTO item (name) VALUES ('other %d')", step))
		run.requireValue(transaction, "SELECT count(*) FROM item", 2*step+2)
	}
	transaction.mustCommit()
	if count := run.node.ReplayedStatementCount.Load(); count > 40*stepCount {
		t.Errorf("%d steps have replayed %d statements", stepCount, count)
	}
}

func TestMigrationCopiesABusyTableIntoANewOne(t *testing.T) {
	t.Parallel()
	// After another schema change, the new table has another name in SQLite, so the copy is repeated.
	for _, concurrentSQL := range []string{"INSERT INTO event VALUES (3)", "CREATE TABLE other (id serial PRIMARY KEY, kind integer)"} {
		run, migration := newShop(t, "CREATE TABLE event (kind integer)", "INSERT INTO event VALUES (1), (2)")
		run.mustRun(migration, "CREATE TABLE added (id serial PRIMARY KEY, kind integer)", "INSERT INTO added (kind) SELECT kind FROM event")
		run.mustRun(nil, concurrentSQL)
		migration = &run.node.resumeAfterLeaderChange(*migration)[0]
		run.mustRun(migration, "INSERT INTO added (kind) VALUES (10)", "COMMIT")
		run.requireValue(nil, "INSERT INTO added (kind) VALUES (0) RETURNING id", 4)
		run.requireValue(nil, "SELECT sum(kind) FROM added", 13)
	}
}

func TestTableFromAQueryKeepsItsRows(t *testing.T) {
	t.Parallel()
	for _, sql := range []string{"CREATE TABLE copy AS SELECT * FROM event", "CREATE MATERIALIZED VIEW copy AS SELECT * FROM event", "SELECT * INTO copy FROM event",
		"CREATE MATERIALIZED VIEW copy AS SELECT * FROM event WITH NO DATA;REFRESH MATERIALIZED VIEW copy"} {
		for _, firstCount := range []int{0, 2} {
			run, transaction := newShop(t, "CREATE TABLE event (kind integer)", fmt.Sprintf("INSERT INTO event SELECT generate_series(1, %d)", firstCount))
			run.mustRun(transaction, strings.Split(sql, ";")...)
			run.mustRun(nil, "INSERT INTO event VALUES (3)")
			transaction = &run.node.resumeAfterLeaderChange(*transaction)[0]
			run.requireValue(transaction, "SELECT (SELECT count(*) FROM event) - count(*) FROM copy", 1)
			transaction.mustCommit()
			run.requireValue(nil, "SELECT count(*) FROM copy", firstCount)
		}
	}
}

func TestRequestInAPostgresDatabaseWaitsWithoutALimit(t *testing.T) {
	t.Parallel()
	run := &interleaving{node: newTestNode(t)}
	run.node.StopWriter()
	run.node.Database.RowLocks = rowlock.NewTable(time.Nanosecond, run.node.Database.SessionMemory)
	run.node.StartWriter()
	run.database = run.node.CreateDatabase("shop", "CREATE TABLE job AS SELECT 1 AS id")
	holder := new(run.node.beginReadCommitted())
	run.mustRun(holder, "UPDATE job SET id = 2")
	isWaiting, getResult := run.node.startCall(func() string { return run.runStatement(nil, "DELETE FROM job") })
	holder.mustCommit()
	requireEqual(t, isWaiting && getResult() == formatOutcome("", 1, nil), true)
}

func TestDeletionOfManyParentsLeavesNoOrphan(t *testing.T) {
	t.Parallel()
	run, transaction := newSmallShop(t, "CREATE TABLE parent (id integer PRIMARY KEY)", "INSERT INTO parent SELECT generate_series(1, 140000)", "CREATE TABLE child (parent integer PRIMARY KEY REFERENCES parent)")
	run.mustRun(transaction, "DELETE FROM parent")
	_, getResult := run.node.startCall(func() string { return run.runStatement(nil, "INSERT INTO child VALUES (7)") })
	commitResult := run.runStatement(transaction, "COMMIT")
	requireEqual(t, getResult()+", "+commitResult, "error 23503, "+formatOutcome("", 0, nil))
}

func TestRepeatedStatementNeverStoresOtherValues(t *testing.T) {
	t.Parallel()
	const newTable = "CREATE TABLE other (id integer)"
	for _, test := range []struct{ sql, concurrentSQL, table string }{
		{"INSERT INTO child SELECT 5, amount FROM source", "SELECT 1", "child"},
		{"DO 'BEGIN CREATE TABLE copy (amount integer); INSERT INTO copy SELECT amount FROM source; END'", "SELECT 1", "copy"},
		{"CREATE TABLE copy AS SELECT * FROM source", newTable, "copy"},
	} {
		for _, amount := range []int{10, 99} {
			run, transaction := newShop(t, "CREATE TABLE source AS SELECT 10 AS amount", "CREATE TABLE parent (id integer PRIMARY KEY)",
				"CREATE TABLE child (parent integer REFERENCES parent DEFERRABLE INITIALLY DEFERRED, amount integer)")
			run.mustRun(transaction, test.sql, "INSERT INTO parent VALUES (5)")
			run.mustRun(nil, fmt.Sprint("UPDATE source SET amount = ", amount), test.concurrentSQL)
			if result := run.runStatement(transaction, "COMMIT"); result != "error 40001" || amount == 10 {
				run.requireValue(nil, "SELECT amount FROM "+test.table, 10)
			}
		}
	}
}

func TestRollbackToASavepointUndoesTheUpgradeOfALock(t *testing.T) {
	t.Parallel()
	run, holder := newShop(t, "CREATE TABLE job AS SELECT generate_series(1, 2) AS id")
	run.mustRun(holder, "SELECT 1 FROM job WHERE id = 1 FOR SHARE", "SAVEPOINT a", "DELETE FROM job WHERE id = 1", "LOCK TABLE job", "ROLLBACK TO a")
	other := new(run.node.beginReadCommitted())
	run.requireValue(other, "SELECT id FROM job WHERE id = 1 FOR SHARE NOWAIT", 1)
	requireEqual(t, run.runStatement(other, "SELECT id FROM job WHERE id = 1 FOR UPDATE NOWAIT"), lockNotAvailable)
}

// The writes of a group share one transaction of SQLite, in which a later one could resolve the violation.
func TestDeferredViolationFailsDespiteALaterWrite(t *testing.T) {
	t.Parallel()
	node := newTestNode(t, "CREATE TABLE parent (id INTEGER PRIMARY KEY); CREATE TABLE child (parent REFERENCES parent DEFERRABLE INITIALLY DEFERRED)")
	node.restartWriter() // The schema change has turned groups off.
	newRequest := func(texts ...string) writer.Command {
		var request query.Request
		for _, sql := range texts {
			request.Statements = append(request.Statements, query.Statement{SQL: sql})
		}
		return newCommand(&request)
	}
	node.executeBatch(newRequest("INSERT INTO child VALUES (1)", "INSERT INTO parent VALUES (1)"))
	node.restartWriter()
	node.executeBatch(newRequest("INSERT INTO child VALUES (2)"), newRequest("INSERT INTO parent VALUES (2)"))
	requireEqual(t, node.querySQL("SELECT count(*) FROM child", "SELECT count(*) FROM parent"), "0 | 2")
}
