package sqltest

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"quorate/internal/harness/require"
	"quorate/internal/query"
	"quorate/internal/service"
	"quorate/internal/sql/database"
	"quorate/internal/sql/rowlock"
)

var readCommittedOptions = service.TransactionOptions{Isolation: service.IsolationReadCommitted, IsResumable: true}

func (n *testNode) beginReadCommitted() testTransaction {
	return n.beginWithOptions(readCommittedOptions)
}

// startCall returns once call has ended or waits for a lock. getResult waits for its end.
func (n *testNode) startCall(call func() string) (isWaiting bool, getResult func() string) {
	initialCount, result := n.Database.RowLocks.CountWaiters(), make(chan string, 1)
	go func() { result <- call() }()
	for len(result) == 0 && n.Database.RowLocks.CountWaiters() <= initialCount {
		time.Sleep(50 * time.Microsecond)
	}
	return len(result) == 0, func() string { return <-result }
}

// requireWait fails unless sql waits for a lock.
func (t testTransaction) requireWait(sql string) (getResult func() string) {
	isWaiting, getResult := t.node.startCall(func() string { return t.runSQL(sql) })
	if !isWaiting {
		t.node.t.Helper()
		t.node.t.Fatalf("%s returned %q, expected it to wait", sql, getResult())
	}
	return getResult
}

func (t testTransaction) mustCommit() {
	t.node.t.Helper()
	require.NoError(t.node.t, t.commitToNode())
}

const shopSchema = `CREATE TABLE customer (id INTEGER PRIMARY KEY, email TEXT UNIQUE COLLATE NOCASE, name TEXT, is_active, balance NOT NULL DEFAULT 0);
	CREATE UNIQUE INDEX customer_by_name ON customer (lower(name)) WHERE is_active;
	CREATE TABLE invoice (id INTEGER PRIMARY KEY, customer TEXT REFERENCES CUSTOMER ON DELETE CASCADE, email REFERENCES customer (email), amount);
	CREATE TABLE tag (name TEXT COLLATE RTRIM, kind, note, PRIMARY KEY (kind, name)) WITHOUT ROWID;
	INSERT INTO customer VALUES (1, 'a@example.com', 'Ann', 1, 10), (2, 'b@example.com', 'Bob', 0, 10)`

func TestReadCommittedWaitsExactlyForConflictingLocks(t *testing.T) {
	t.Parallel()
	const update, increment = "UPDATE customer SET balance = 5 WHERE id = 1", "UPDATE customer SET balance = balance + 1 WHERE id = 1"
	const lock, insertChild = "SELECT balance FROM customer WHERE id = 1 FOR ", "INSERT INTO invoice (customer) VALUES (1)"
	for _, test := range []struct {
		first, second string
		waits         bool
		// expected is part of the result of second after first has committed.
		expected string
	}{
		{update, update + " AND balance = 10", true, "changed 0"},
		{update, lock + "UPDATE", true, "5"},
		{update, lock + "SHARE", true, "5"},
		{update, lock + "KEY SHARE", false, "10"},
		{update, increment, true, "changed 1"},
		{update, insertChild, false, "changed 1"},
		{increment, increment, false, "changed 1"},
		{increment, lock + "SHARE", true, "11"},
		{increment + " AND balance IS NOT NULL", increment, true, "changed 1"},
		{increment, "DELETE FROM customer WHERE id = 1", true, "changed 1"},
		{lock + "SHARE", lock + "SHARE", false, "10"},
		{lock + "SHARE", update, true, "changed 1"},
		{lock + "KEY SHARE", "UPDATE customer SET email = 'c@example.com' WHERE id = 1", true, "changed 1"},
		{lock + "NO KEY UPDATE", insertChild, false, "changed 1"},
		{lock + "UPDATE", insertChild, true, "changed 1"},
		{lock + "UPDATE", "INSERT INTO invoice (email) VALUES ('A@example.com')", true, "changed 1"},
		{insertChild, insertChild, false, "changed 1"},
		{insertChild, "DELETE FROM customer WHERE id = 1", true, "changed 1"},
		{"INSERT INTO invoice (email) VALUES ('b@example.com')", "DELETE FROM customer WHERE id = 2", true, "FOREIGN KEY"},
		{"DELETE FROM customer WHERE id = 1", insertChild, true, "FOREIGN KEY"},
		{"INSERT INTO customer (id) VALUES (3)", "INSERT INTO customer (id) VALUES (3)", true, "UNIQUE"},
		{"INSERT INTO customer (email) VALUES ('c')", "INSERT INTO customer (email) VALUES ('C') ON CONFLICT DO UPDATE SET balance = 7", true, "changed 1"},
		{"INSERT INTO customer (email) VALUES ('c')", "INSERT INTO customer (email) VALUES ('d')", false, "changed 1"},
		{"INSERT INTO customer (email) VALUES (NULL)", "INSERT INTO customer (email) VALUES (NULL)", false, "changed 1"},
		{"UPDATE customer SET is_active = 1 WHERE id = 2", "INSERT INTO customer (name, is_active) VALUES ('BOB', 1)", true, "UNIQUE"},
		{"UPDATE customer SET is_active = 1 WHERE id = 2", "INSERT INTO customer (name, is_active) VALUES ('BOB', 0)", false, "changed 1"},
		{"UPDATE customer SET is_active = 1 WHERE id = 2", "INSERT INTO customer (name, is_active) VALUES ('Eve', 1)", false, "changed 1"},
		{"INSERT INTO tag VALUES ('a', 1, 0)", "INSERT INTO tag VALUES ('a ', 1.0, 0)", true, "UNIQUE"},
	} {
		for _, isRequest := range []bool{false, true} {
			if isRequest && (strings.HasPrefix(test.second, "SELECT") || test.second == increment) {
				continue
			}
			node := newTestNode(t, shopSchema)
			first, second := node.beginReadCommitted(), node.beginReadCommitted()
			first.runSQL(test.first)
			isWaiting, getResult := node.startCall(func() string {
				if isRequest {
					return node.executeAtomic(test.second)
				}
				return second.runSQL(test.second)
			})
			first.mustCommit()
			if result := getResult(); isWaiting != test.waits || !strings.Contains(result, test.expected) {
				t.Errorf("%s, then %s (a request: %t): waited = %t with result %q, expected %t and %q", test.first, test.second, isRequest, isWaiting, result, test.waits, test.expected)
			}
			second.mustCommit()
			requireEqual(t, node.querySQL("PRAGMA integrity_check", "PRAGMA foreign_key_check"), "ok | ")
			node.Close()
		}
	}
}

func TestReadCommittedSeesLaterCommitsAndAppliesOnlyItsOwnRows(t *testing.T) {
	t.Parallel()
	node := newTestNode(t, accountSchema, "CREATE TABLE audit (id INTEGER PRIMARY KEY, account); CREATE TRIGGER audit AFTER UPDATE ON account BEGIN INSERT INTO audit (account) VALUES (new.id); END")
	transaction := node.beginReadCommitted()
	transaction.runSQL("UPDATE account SET balance = 0 WHERE balance = 10", "INSERT INTO account (balance) VALUES (1)")
	node.mustExecute("INSERT INTO account VALUES (7, 10)")
	requireEqual(t, transaction.runSQL("SELECT * FROM account", "SELECT last_insert_rowid(), changes()"), "1,0; 2,0; 3,1; 7,10 | 3,1")
	firstRandom := transaction.runSQL("SELECT random()")
	requireEqual(t, transaction.runSQL("SELECT random()") != firstRandom, true)
	node.mustExecute("CREATE TABLE later AS SELECT 1 AS a")
	requireEqual(t, transaction.runSQL("SELECT a FROM later"), "1")
	transaction.mustCommit()
	requireEqual(t, node.querySQL("SELECT * FROM account", "SELECT account FROM audit"), "1,0; 2,0; 3,1; 7,10 | 1; 2")
}

// The transaction's own split moves the row to a page that the later commit does not write.
func TestReadCommittedSeesALaterChangeOfARowThatItHasMoved(t *testing.T) {
	t.Parallel()
	node := newTestNode(t, "CREATE TABLE wide (id INTEGER PRIMARY KEY, version, padding); INSERT INTO wide SELECT 100 * value, 0, zeroblob(380) FROM generate_series(1, 100)")
	for id := 4100; id <= 6000; id += 100 {
		transaction := node.beginReadCommitted()
		transaction.runSQL("INSERT INTO wide SELECT value, 0, zeroblob(380) FROM generate_series(5001, 5060)")
		node.mustExecute(fmt.Sprintf("UPDATE wide SET version = 1 WHERE id = %d", id))
		requireEqual(t, transaction.runSQL(fmt.Sprintf("SELECT version FROM wide WHERE id = %d", id)), "1")
		transaction.Rollback()
	}
}

func TestSkipLockedGivesEachWorkerAnotherJob(t *testing.T) {
	t.Parallel()
	node := newTestNode(t, "CREATE TABLE job (id INTEGER PRIMARY KEY, is_done); INSERT INTO job VALUES (1, 0), (2, 1), (3, 0), (4, 0)")
	const claim = "SELECT id FROM job WHERE is_done = 0 OR id < 0 ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED"
	workers := []testTransaction{node.beginReadCommitted(), node.beginReadCommitted(), node.beginReadCommitted(), node.beginReadCommitted()}
	for index, expected := range []string{"1", "3", "4", ""} {
		requireEqual(t, workers[index].runSQL(claim), expected)
	}
	requireEqual(t, workers[3].runSQL("SELECT * FROM job FOR SHARE SKIP LOCKED"), "2,1")
	requireContains(t, workers[3].runSQL("SELECT id FROM job WHERE id = 1 FOR SHARE NOWAIT"), "NOWAIT")
	workers[0].runSQL("UPDATE job SET is_done = 1 WHERE id = 1")
	workers[0].mustCommit()
	workers[1].Rollback()
	requireEqual(t, workers[3].runSQL(claim), "3")
}

func TestIncrementGuardsTheLaterStatementsOfItsTransaction(t *testing.T) {
	t.Parallel()
	const increment, count = "UPDATE account SET balance = balance + 1 WHERE id = 1", "SELECT count(*) FROM entry"
	node := newTestNode(t, accountSchema, "CREATE TABLE entry (number)")
	first, second, blind := node.beginReadCommitted(), node.beginReadCommitted(), node.beginReadCommitted()
	for _, transaction := range []testTransaction{first, second, blind} {
		requireContains(t, transaction.runSQL(increment), "changed 1")
	}
	blind.runSQL("INSERT INTO entry VALUES (0)")
	getFirstCount, getSecondCount := first.requireWait(count), second.requireWait(count)
	blind.mustCommit()
	requireEqual(t, getFirstCount(), "1")
	requireEqual(t, first.runSQL("INSERT INTO entry VALUES (1); SELECT balance FROM account WHERE id = 1 FOR UPDATE"), "12")
	first.mustCommit()
	requireEqual(t, getSecondCount(), "2")
	second.mustCommit()
	requireEqual(t, node.querySQL("SELECT balance FROM account WHERE id = 1"), "13")
}

func TestDeadlockAtReadCommittedEndsTheTransactionThatClosesIt(t *testing.T) {
	t.Parallel()
	node := newTestNode(t, accountSchema)
	first, second := node.beginReadCommitted(), node.beginReadCommitted()
	first.runSQL("UPDATE account SET balance = 1 WHERE id = 1")
	second.runSQL("INSERT INTO account VALUES (3, 2)")
	getResult := first.requireWait("INSERT INTO account VALUES (3, 1)")
	requireEqual(t, second.runSQL("DELETE FROM account WHERE id = 1"), "refused: "+rowlock.ErrDeadlock.Error())
	requireContains(t, getResult(), "changed 1")
	first.mustCommit()
	requireEqual(t, node.querySQL("SELECT balance FROM account"), "1; 10; 1")
}

func TestRollbackToASavepointUndoesRowsAndReleasesLocks(t *testing.T) {
	t.Parallel()
	for _, statefulSQL := range []string{"SELECT 1", "CREATE TABLE added (a)", "INSERT INTO words VALUES ('a')", "INSERT INTO child VALUES (9)"} {
		node := newTestNode(t, accountSchema, "CREATE VIRTUAL TABLE words USING fts5(word); CREATE TABLE child (account REFERENCES account DEFERRABLE INITIALLY DEFERRED)")
		first, second := node.beginReadCommitted(), node.beginReadCommitted()
		first.runSQL("UPDATE account SET balance = balance + 1 WHERE id = 1", "SAVEPOINT a", "SAVEPOINT b", "DELETE FROM account WHERE id = 2")
		getResult := second.requireWait("UPDATE account SET balance = 3 WHERE id = 2")
		requireContains(t, first.runSQL("ROLLBACK TO c"), "no such savepoint: c")
		first.runSQL("ROLLBACK TO A")
		requireContains(t, getResult(), "changed 1")
		second.mustCommit()
		requireContains(t, first.runSQL("INSERT INTO account VALUES (4, 4), (1, 1)"), "UNIQUE")
		requireContains(t, first.runSQL("RELEASE b"), "no such savepoint: b")
		first.runSQL("INSERT INTO account VALUES (5, 5)", statefulSQL, "ROLLBACK TO a", "INSERT INTO account VALUES (6, 6)")
		first = node.resumeAfterLeaderChange(first)[0]
		first.runSQL("SAVEPOINT c", "DELETE FROM account", "ROLLBACK TO c", "RELEASE a")
		first.mustCommit()
		requireEqual(t, node.querySQL("SELECT * FROM account", "SELECT count(*) FROM words UNION ALL SELECT count(*) FROM child"), "1,11; 2,3; 6,6 | 0; 0")
	}
}

func TestLargeResultsAndWritesAtReadCommitted(t *testing.T) {
	t.Parallel()
	node := newTestNode(t, "CREATE TABLE document (id INTEGER PRIMARY KEY, version, content); INSERT INTO document SELECT value, 0, zeroblob(1000) FROM generate_series(1, 300)")
	transaction := node.beginReadCommitted()
	transaction.runSQL("UPDATE document SET version = version + 1 WHERE id = 1")
	node.mustExecute("UPDATE document SET version = 7 WHERE id = 300")
	for _, clause := range []string{"", " FOR UPDATE"} {
		result := transaction.runSQL("SELECT content, version FROM document" + clause)
		requireEqual(t, strings.Count(result, ";"), 299)
		requireEqual(t, strings.HasSuffix(result, ",7"), true)
	}
	requireContains(t, transaction.runSQL("UPDATE document SET content = zeroblob(60000)"), "changed 300") // It exceeds the log of rows.
	transaction.mustCommit()
	requireEqual(t, node.querySQL("SELECT sum(version), min(length(content)) FROM document"), "8,60000")
}

// suspendForLeaderChange returns the options with which the transactions resume after the writer has restarted.
func (n *testNode) suspendForLeaderChange(transactions ...testTransaction) (resumptions []service.TransactionOptions) {
	require.NoError(n.t, n.Writer.WaitForPublication(context.Background()))
	n.restartWriter()
	for _, transaction := range transactions {
		options := readCommittedOptions
		options.ResumedLog = transaction.ExportLog()
		transaction.Suspend()
		resumptions = append(resumptions, options)
	}
	return resumptions
}

func (n *testNode) hasJobRecord(key string) bool {
	version := n.Store.Acquire()
	defer version.Release()
	records, err := database.ReadJobRecords(version)
	require.NoError(n.t, err)
	_, found := records.FindValue(key)
	return found
}

func (n *testNode) resumeAfterLeaderChange(transactions ...testTransaction) (resumed []testTransaction) {
	for _, options := range n.suspendForLeaderChange(transactions...) {
		resumed = append(resumed, n.beginWithOptions(options))
	}
	return resumed
}

func TestLocksAtReadCommittedContinueUnderTheNextLeader(t *testing.T) {
	t.Parallel()
	node := newTestNode(t, shopSchema)
	holder := node.beginReadCommitted()
	holder.runSQL("SELECT 1 FROM customer WHERE id = 1 FOR UPDATE", "INSERT INTO customer (email) VALUES ('c')", "UPDATE customer SET balance = balance + 1 WHERE id = 2")
	holder = node.resumeAfterLeaderChange(node.resumeAfterLeaderChange(holder)...)[0]
	holder.Suspend() // Only the connection to the leader is lost.
	options := readCommittedOptions
	options.ResumedLog = holder.ExportLog()
	holder = node.beginWithOptions(options)
	first, second := node.beginReadCommitted(), node.beginReadCommitted()
	getFirstResult, getSecondResult := first.requireWait("SELECT id FROM customer WHERE id = 1 FOR SHARE"), second.requireWait("INSERT INTO customer (email) VALUES ('c')")
	holder.mustCommit()
	requireEqual(t, getFirstResult(), "1")
	requireContains(t, getSecondResult(), "UNIQUE")
	requireEqual(t, node.querySQL("SELECT id, balance FROM customer"), "1,10; 2,11; 3,0")
}

func TestTransactionFailsIfAnotherMayHaveUsedItsLocks(t *testing.T) {
	t.Parallel()
	const lock = "SELECT 1 FROM customer WHERE id = 1 FOR UPDATE"
	useLock := func(node *testNode) {
		other := node.beginReadCommitted()
		other.runSQL(lock, "INSERT INTO tag VALUES ('a', 1, 0)")
		other.mustCommit()
	}
	for name, intervene := range map[string]func(*testNode){
		"held": func(node *testNode) { node.beginReadCommitted().runSQL(lock) },
		"used": useLock,
		"used without a write": func(node *testNode) {
			other := node.beginReadCommitted()
			other.runSQL(lock)
			other.mustCommit()
		},
		"shared": func(node *testNode) {
			other := node.beginReadCommitted()
			other.runSQL("SELECT 1 FROM customer WHERE id = 1 FOR SHARE", "INSERT INTO tag VALUES ('a', 1, 0)")
			other.mustCommit()
		},
		"used by a request":     func(node *testNode) { node.mustExecute("INSERT INTO invoice (customer) VALUES (1)") },
		"used under a third":    func(node *testNode) { useLock(node); node.restartWriter() },
		"changed under a third": func(node *testNode) { node.mustExecute("UPDATE customer SET balance = balance"); node.restartWriter() },
	} {
		node := newTestNode(t, shopSchema)
		holder := node.beginReadCommitted()
		holder.runSQL(lock)
		options := node.suspendForLeaderChange(holder)[0]
		intervene(node)
		if _, err := node.Begin(t.Context(), options); err == nil || query.GetClass(err) != query.ClassConflict {
			t.Errorf("%s: the resumption returned %v, expected a conflict", name, err)
		}
	}
	node := newTestNode(t, shopSchema)
	holder := node.beginReadCommitted()
	holder.runSQL(lock, "INSERT INTO tag VALUES ('a', 1, 0)")
	node.restartWriter()
	requireEqual(t, query.GetClass(holder.commitToNode()), query.ClassUnavailable)
	requireEqual(t, node.querySQL("SELECT count(*) FROM tag"), "0")
}

// Without concurrency, applying the changed rows must equal running the statements.
func TestTransactionFailsUnderTheNextLeaderIfThePreviousOneReleasedItsLocks(t *testing.T) {
	t.Parallel()
	const lock = "SELECT 1 FROM customer WHERE id = 1 FOR UPDATE"
	for _, use := range []string{"UPDATE customer SET balance = 7 WHERE id = 1", lock} {
		node := newTestNode(t, shopSchema)
		disconnected, connected, other := node.beginReadCommitted(), node.beginReadCommitted(), node.beginReadCommitted()
		disconnected.runSQL(lock)
		connected.runSQL("SELECT 1 FROM customer WHERE id = 2 FOR UPDATE")
		options := readCommittedOptions
		options.ResumedLog = disconnected.ExportLog()
		disconnected.Suspend()
		other.runSQL(use) // It waits until the leader gives up the locks.
		other.mustCommit()
		node.resumeAfterLeaderChange(connected)[0].mustCommit()
		if _, err := node.Begin(t.Context(), options); err == nil || query.GetClass(err) != query.ClassConflict {
			t.Errorf("after %s, the resumption returned %v, expected a conflict", use, err)
		}
	}
}

func TestAppliedRowsEqualTheEffectOfTheirStatements(t *testing.T) {
	t.Parallel()
	const schema = shopSchema + `; CREATE TABLE odd ("a` + "`" + `b" REAL, rowid TEXT, twice AS (2 * late) UNIQUE ON CONFLICT REPLACE, late INTEGER, stored AS (late + 1) STORED, UNIQUE (late) ON CONFLICT REPLACE);
		ALTER TABLE odd ADD added DEFAULT 'x'; CREATE TABLE counted (id INTEGER PRIMARY KEY AUTOINCREMENT, a);
		CREATE TABLE typed (/* quorate_typed */ id INTEGER PRIMARY KEY, a INTEGER); CREATE VIEW names AS SELECT id, name FROM customer;
		CREATE TRIGGER rename INSTEAD OF UPDATE ON names BEGIN UPDATE customer SET name = new.name WHERE id = old.id; INSERT INTO counted (a) VALUES (new.name); END`
	statements := []string{
		"INSERT INTO odd VALUES (1, 'r', 1, 'y'), (2.5, NULL, 2, x'00')", "INSERT INTO odd (late) VALUES (1)", "UPDATE odd SET _rowid_ = _rowid_ + 10, late = late + 5",
		"UPDATE odd SET late = late", "INSERT INTO invoice (customer, amount) VALUES (1, 1), (2, 2), (2, 3)", "UPDATE names SET name = name || id",
		"DELETE FROM customer WHERE id = 2", "INSERT INTO tag VALUES ('a', 1, 0), ('b', 1, 0)", "UPDATE tag SET name = 'a  ', note = 1 WHERE name = 'a'",
		"REPLACE INTO tag VALUES ('b', 1, 2)", "DELETE FROM counted WHERE id = 2", "INSERT INTO typed (a) VALUES (1), (2)", "DELETE FROM typed WHERE id = 2",
		"UPDATE invoice SET id = 9", "INSERT INTO customer (email) VALUES ('a@example.com'), ('z') ON CONFLICT DO NOTHING", "DELETE FROM tag WHERE note = 1",
	}
	var contents [2]string
	for index, options := range []service.TransactionOptions{{}, readCommittedOptions} {
		node := newTestNode(t, schema)
		transaction := node.beginWithOptions(options)
		contents[index] = transaction.runSQL(statements...)
		transaction.mustCommit()
		requireEqual(t, node.Writer.Statistics.RepeatedStatementCount.Load() == 0, options == readCommittedOptions)
		for table := range strings.FieldsSeq("customer invoice tag counted typed sqlite_sequence") {
			contents[index] += node.querySQL("SELECT * FROM " + table)
		}
		contents[index] += node.querySQL("SELECT _rowid_, * FROM odd", "PRAGMA integrity_check")
	}
	requireEqual(t, strings.Contains(contents[0], "error"), false)
	if contents[1] != contents[0] {
		t.Errorf("read committed: %s\nserializable:   %s", contents[1], contents[0])
	}
}

func TestReplacingTheNewestRowDoesNotConflictWithAnotherInsert(t *testing.T) {
	t.Parallel()
	run := interleaving{node: newTestNode(t)}
	run.database = run.node.CreateDatabase("shop", "CREATE TABLE tag (name text PRIMARY KEY)", "INSERT INTO tag VALUES ('a'), ('b'), ('c')")
	replacer := new(run.node.beginReadCommitted())
	run.runStatement(replacer, "DELETE FROM tag WHERE name > 'a'")
	run.runStatement(replacer, "INSERT INTO tag VALUES ('d')")
	run.runStatement(nil, "INSERT INTO tag VALUES ('e')")
	replacer.mustCommit()
	requireEqual(t, run.runStatement(nil, "SELECT name FROM tag ORDER BY 1"), formatOutcome("a\nd\ne", 3, nil))
}

func TestIncrementGuardsAnInsertThatSharesAnotherRow(t *testing.T) {
	t.Parallel()
	const increment = "UPDATE customer SET balance = balance + 1 WHERE id = 1"
	node := newTestNode(t, shopSchema)
	first, second := node.beginReadCommitted(), node.beginReadCommitted()
	for _, transaction := range []testTransaction{first, second} {
		transaction.runSQL(increment, "INSERT INTO invoice (customer) VALUES (1)")
		transaction.mustCommit()
	}
	first, second = node.beginReadCommitted(), node.beginReadCommitted()
	first.runSQL(increment, "INSERT INTO invoice (customer) VALUES (2)")
	getResult := second.requireWait(increment)
	requireEqual(t, first.runSQL("SELECT id FROM customer WHERE id = 2 FOR UPDATE"), "2")
	first.mustCommit()
	requireContains(t, getResult(), "changed 1")
}

func TestPendingIncrementLeavesItsRowToTheHolderUnderTheNextLeader(t *testing.T) {
	t.Parallel()
	node := newTestNode(t, shopSchema)
	holder, adder := node.beginReadCommitted(), node.beginReadCommitted()
	for _, transaction := range []testTransaction{holder, adder} {
		transaction.runSQL("UPDATE customer SET balance = balance + 1 WHERE id = 1")
	}
	getBalance := holder.requireWait("SELECT balance FROM customer WHERE id = 1")
	adderOptions := readCommittedOptions
	adderOptions.ResumedLog = adder.ExportLog()
	adder.Rollback() // The log is also that of a transaction which waits for holder.
	requireEqual(t, getBalance(), "11")
	holderOptions := node.suspendForLeaderChange(holder)[0]
	adder, holder = node.beginWithOptions(adderOptions), node.beginWithOptions(holderOptions)
	holder.mustCommit()
	adder.mustCommit()
	requireEqual(t, node.querySQL("SELECT balance FROM customer WHERE id = 1"), "12")
}

func TestSkippedInsertWaitsForTheRemovalOfTheExistingRow(t *testing.T) {
	t.Parallel()
	for holderSQL, expectedCount := range map[string]int64{
		"DELETE FROM job": 1, "UPDATE job SET is_done = true": 1, "UPDATE job SET attempts = 5": 0, "SELECT 1 FROM job FOR UPDATE": 0,
	} {
		for _, isRequest := range []bool{false, true} {
			run := interleaving{node: newTestNode(t)}
			run.database = run.node.CreateDatabase("shop", "CREATE TABLE job (name text, is_done boolean, attempts integer)",
				"CREATE UNIQUE INDEX ON job (name) WHERE NOT is_done", "INSERT INTO job VALUES ('a', false)")
			holder, inserter := new(run.node.beginReadCommitted()), new(run.node.beginReadCommitted())
			if isRequest {
				inserter = nil
			}
			run.runStatement(holder, holderSQL)
			isWaiting, getResult := run.node.startCall(func() string {
				return run.runStatement(inserter, "INSERT INTO job VALUES ('a', false) ON CONFLICT DO NOTHING")
			})
			holder.mustCommit()
			if result := getResult(); isWaiting != (expectedCount > 0) || result != formatOutcome("", expectedCount, nil) {
				t.Errorf("after %s (a request: %t): waited = %t with result %q, expected %d rows", holderSQL, isRequest, isWaiting, result, expectedCount)
			}
			if expectedCount == 0 { // The inserter has kept no lock.
				requireEqual(t, run.runStatement(nil, "DELETE FROM job"), formatOutcome("", 1, nil))
			}
			run.node.Close()
		}
	}
}

func TestIncrementHoldsNoRowWhileItWaitsForItsTable(t *testing.T) {
	t.Parallel()
	run := interleaving{node: newTestNode(t)}
	run.database = run.node.CreateDatabase("shop", "CREATE TABLE counter (id integer PRIMARY KEY, total integer)", "INSERT INTO counter SELECT generate_series(1, 16), 0")
	for id := 1; id <= 16; id++ { // The keys of rows are hashes, so some precede that of the table.
		migration, adder := new(run.node.beginReadCommitted()), new(run.node.beginReadCommitted())
		run.runStatement(migration, "LOCK TABLE counter")
		_, getResult := run.node.startCall(func() string {
			return run.runStatement(adder, fmt.Sprint("UPDATE counter SET total = total + 1 WHERE id = ", id))
		})
		requireEqual(t, run.runStatement(migration, "UPDATE counter SET total = 0"), formatOutcome("", 16, nil))
		migration.mustCommit()
		requireEqual(t, getResult(), formatOutcome("", 1, nil))
		adder.mustCommit()
	}
}

func TestLeaderRecordsItsLocksBeforeItAnswersAHolder(t *testing.T) {
	t.Parallel()
	node := newTestNode(t, shopSchema)
	holder := node.beginReadCommitted()
	requireEqual(t, node.hasJobRecord("lock-leadership-v1"), true)
	holder.runSQL("SELECT 1 FROM customer WHERE id = 1 FOR UPDATE")
	for range 5 {
		node.restartWriter()
		options := readCommittedOptions
		options.ResumedLog = holder.ExportLog()
		holder.Suspend()
		holder = node.beginWithOptions(options)
	}
	holder.mustCommit()
}
