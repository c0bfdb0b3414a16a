package sqltest

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/query"
)

func TestKnownBugRepeatedStatementConflictsAtReadCommitted(t *testing.T) {
	t.Parallel()
	for _, sql := range []string{
		"DO $$ BEGIN CREATE TABLE audit (id int); INSERT INTO child SELECT count(*), NULL FROM source; END $$",
		"WITH removed AS (DELETE FROM owner RETURNING id) INSERT INTO child SELECT count(*), 7 FROM source, removed",
	} {
		node := newTestNode(t)
		d := node.CreateDatabase("shop", "CREATE TABLE source (id int)", "CREATE TABLE parent (id int PRIMARY KEY)",
			"CREATE TABLE child (total bigint, parent int REFERENCES parent DEFERRABLE INITIALLY DEFERRED)",
			"CREATE TABLE owner (id int PRIMARY KEY)", "CREATE TABLE owned (id int REFERENCES owner ON DELETE CASCADE)", "INSERT INTO owner VALUES (1)", "INSERT INTO owned VALUES (1)")
		transaction := node.beginReadCommitted()
		transaction.runPostgres(d, sql)
		transaction.runPostgres(d, "INSERT INTO parent VALUES (7)")
		d.MustRun("INSERT INTO source VALUES (1)")
		violation := transaction.commitToNode()
		if violation == nil {
			requireEqual(t, d.MustRun("SELECT total FROM child"), "0")
		} else {
			requireEqual(t, query.GetClass(violation), query.ClassConflict)
		}
		require.KnownBug(t, "read-committed-5", violation)
	}
}

func TestWritesWithDeferredViolationsCommitTheirRows(t *testing.T) {
	t.Parallel()
	node := newTestNode(t)
	d := node.CreateDatabase("shop", "CREATE TABLE source (id int)", "CREATE TABLE parent (id int PRIMARY KEY)",
		"CREATE TABLE child (id int PRIMARY KEY, total bigint, next int REFERENCES child, parent int REFERENCES parent DEFERRABLE INITIALLY DEFERRED)")
	const insertOrphans = "INSERT INTO child SELECT n, (SELECT count(*) FROM source), 3 - n, 7 FROM generate_series(1, 2) n"
	const deferringWrite = "WITH added AS (INSERT INTO parent VALUES (8) RETURNING id) INSERT INTO child SELECT 3, 0, NULL, id FROM added"
	for _, test := range []struct {
		statements []string
		// expected is the content of child, or a part of the error of the commit.
		expected string
	}{
		{[]string{insertOrphans, "INSERT INTO parent SELECT 7 + count(*) FROM source"}, "1|0\n2|0"},
		{[]string{insertOrphans, "UPDATE child SET parent = NULL, total = (SELECT count(*) FROM source) + 5"}, "1|5\n2|5"},
		{[]string{"INSERT INTO parent VALUES (7)", insertOrphans, "DELETE FROM parent WHERE id > (SELECT count(*) FROM source)", "DELETE FROM child"}, ""},
		{[]string{insertOrphans, deferringWrite, "INSERT INTO parent VALUES (7)"}, "1|0\n2|0\n3|0"},
		{[]string{insertOrphans}, `violates foreign key constraint "child_parent_fkey"`},
		{[]string{insertOrphans, deferringWrite}, `violates foreign key constraint "child_parent_fkey"`},
		{[]string{"INSERT INTO parent VALUES (7)", insertOrphans, "DELETE FROM parent"}, `violates foreign key constraint "child_parent_fkey"`},
	} {
		transaction := node.beginReadCommitted()
		for _, sql := range test.statements {
			transaction.runPostgres(d, sql)
		}
		d.MustRun("INSERT INTO source VALUES (1)")
		err := transaction.commitToNode()
		if actual := d.MustRun("SELECT id, total FROM child ORDER BY id"); err == nil && actual != test.expected || err != nil && (test.expected == "" || !strings.Contains(err.Error(), test.expected)) {
			t.Errorf("%q: the commit returned %v and left %q, expected %q", test.statements, err, actual, test.expected)
		}
		d.MustRun("TRUNCATE source, parent, child")
	}
}

func TestKnownBugLargeTransactionCannotResumeUnderAnotherLeader(t *testing.T) {
	t.Parallel()
	node := newTestNode(t)
	d := node.CreateDatabase("shop", "CREATE TABLE document (content text)")
	transaction := node.beginReadCommitted()
	defer transaction.Rollback()
	transaction.runPostgres(d, "INSERT INTO document SELECT repeat('x', 1 << 20) FROM generate_series(1, 18)")
	var violation error
	if transaction.ExportLog() == "" {
		violation = errors.New("the transaction has no log with which it could resume")
	}
	require.KnownBug(t, "read-committed-6", violation)
}

func TestMissingParentOfADeferredKeyMayComeFromAnotherTransaction(t *testing.T) {
	t.Parallel()
	node := newTestNode(t)
	d := node.CreateDatabase("shop", "CREATE TABLE parent (id int PRIMARY KEY)", "CREATE TABLE child (parent int REFERENCES parent DEFERRABLE INITIALLY DEFERRED)")
	for _, test := range []struct {
		// Each step runs in the transaction, or with the prefix "!" outside of it.
		steps   []string
		commits bool
	}{
		{[]string{"!INSERT INTO parent VALUES (9)"}, true},
		{[]string{"!INSERT INTO parent VALUES (9)", "!DELETE FROM parent"}, false},
		{[]string{"INSERT INTO child VALUES (8)", "!INSERT INTO parent VALUES (9)", "DELETE FROM child WHERE parent = 9", "!DELETE FROM parent", "DELETE FROM child"}, true},
		{[]string{"!INSERT INTO parent VALUES (9)", "DELETE FROM parent"}, false},
	} {
		transaction := node.beginReadCommitted()
		transaction.runPostgres(d, "INSERT INTO child VALUES (9)")
		for _, step := range test.steps {
			if sql, isOutside := strings.CutPrefix(step, "!"); !isOutside {
				transaction.runPostgres(d, sql)
			} else if isWaiting, _ := node.startCall(func() string { return d.MustRun(sql) }); isWaiting {
				t.Fatalf("%q: %s waits for the transaction", test.steps, sql)
			}
		}
		if err := transaction.commitToNode(); (err == nil) != test.commits || err != nil && !strings.Contains(err.Error(), "child_parent_fkey") {
			t.Errorf("%q: the commit returned %v, expected success = %t", test.steps, err, test.commits)
		}
		requireEqual(t, d.MustRun("SELECT count(*) FROM child WHERE parent NOT IN (SELECT id FROM parent)"), "0")
		d.MustRun("TRUNCATE parent, child")
	}
}

func TestSetConstraintsLocksAParentThatHasArrivedSinceItsChild(t *testing.T) {
	t.Parallel()
	node := newTestNode(t)
	d := node.CreateDatabase("shop", "CREATE TABLE parent (id int PRIMARY KEY)", "CREATE TABLE child (parent int REFERENCES parent DEFERRABLE INITIALLY DEFERRED)")
	transaction := node.beginReadCommitted()
	transaction.runPostgres(d, "INSERT INTO child VALUES (9)")
	d.MustRun("INSERT INTO parent VALUES (9)")
	transaction.runPostgres(d, "SET CONSTRAINTS ALL IMMEDIATE")
	isWaiting, getResult := node.startCall(func() string {
		_, err := d.Run("DELETE FROM parent")
		return fmt.Sprint(err)
	})
	transaction.mustCommit()
	if result := getResult(); !isWaiting || !strings.Contains(result, "child_parent_fkey") {
		t.Errorf("the deletion returned %s with isWaiting = %t, expected a wait and a violation", result, isWaiting)
	}
}

func TestDeadlockAtTheCheckOfADeferredKeyHasItsOwnCode(t *testing.T) {
	t.Parallel()
	node := newTestNode(t)
	d := node.CreateDatabase("shop", "CREATE TABLE parent (id int PRIMARY KEY)", "CREATE TABLE child (id int PRIMARY KEY, parent int REFERENCES parent DEFERRABLE INITIALLY DEFERRED)")
	first, second := node.beginReadCommitted(), node.beginReadCommitted()
	first.runPostgres(d, "INSERT INTO child VALUES (1, 9)")
	second.runPostgres(d, "INSERT INTO parent VALUES (9)")
	_, getResult := node.startCall(func() string { return second.runPostgres(d, "INSERT INTO child VALUES (1, 9)") })
	requireEqual(t, string(query.ConvertError(first.commitToNode()).Code), "40P01")
	getResult()
	second.mustCommit()
}
