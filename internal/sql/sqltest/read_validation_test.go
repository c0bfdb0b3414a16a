package sqltest

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	"quorate/internal/query"
)

const parcelSchema = `CREATE TABLE parcel (id INTEGER PRIMARY KEY, account INTEGER, status INTEGER, weight INTEGER, details TEXT, doubled AS (2 * weight));
	CREATE INDEX parcel_by_account ON parcel (account);
	INSERT INTO parcel SELECT 2 * value, value % 50, 0, 2, format('%.*c', iif(value % 97 = 0, 6000, 300), 'x') FROM generate_series(1, 6000);
	CREATE TABLE rate (account INTEGER PRIMARY KEY, weight INTEGER, price INTEGER) WITHOUT ROWID;
	INSERT INTO rate SELECT value, 2, 1 FROM generate_series(0, 49);
	CREATE TABLE note (id INTEGER PRIMARY KEY, value)`

// commitAfter commits once the writer has run change, in the same transaction of SQLite if it can. The validation
// beside the writer therefore precedes change.
func (t testTransaction) commitAfter(change string) error {
	resume := t.node.pauseWriter()
	getResult := t.node.submitCommand(context.Background(), newCommand(newRequest(true, change)))
	isQueued, result := make(chan struct{}), make(chan error)
	go func() {
		result <- t.Commit(waitDetector{context.Background(), sync.OnceFunc(func() { close(isQueued) })}, "")
	}()
	<-isQueued
	resume()
	getResult()
	return <-result
}

func TestCommitRepeatsOnlyTheQueriesWhoseInputHasChanged(t *testing.T) {
	t.Parallel()
	const report = "SELECT sum(weight) FROM parcel WHERE id BETWEEN 2000 AND 6000"
	node := newTestNode(t, parcelSchema)
	for _, test := range []struct {
		query, change         string
		isSkipped, isConflict bool
	}{
		{"SELECT weight FROM parcel WHERE id = 10", "UPDATE parcel SET weight = 3 WHERE id = 9000", true, false},
		{"SELECT weight FROM parcel WHERE id = 10", "UPDATE parcel SET status = status + 1 WHERE id = 10", false, false},
		{"SELECT weight FROM parcel WHERE id = 11", "INSERT INTO parcel (id) VALUES (11)", false, true},
		{report, "UPDATE parcel SET status = status + 1 WHERE id BETWEEN 3000 AND 3100", true, false},
		{report, "UPDATE parcel SET details = details || details || details WHERE id BETWEEN 4000 AND 4060", true, false},
		{report, "INSERT INTO parcel (details) SELECT zeroblob(900) FROM generate_series(1, 50)", true, false},
		{report, "UPDATE parcel SET weight = 3 WHERE id = 3000", false, true},
		{report, "INSERT INTO parcel (id, weight) VALUES (3001, 1)", false, true},
		{report, "INSERT INTO parcel (id) VALUES (3003)", false, false},
		{"SELECT count(*) FROM parcel, json_each('[1]') WHERE parcel.id = 10", "UPDATE rate SET price = 2", true, false},
		{"SELECT total_changes()", "UPDATE rate SET price = 3", false, false},
		{"SELECT * FROM pragma_user_version", "PRAGMA user_version = 4", false, true},
	} {
		transaction := node.beginTransaction()
		transaction.runSQL(test.query, "INSERT INTO note (value) VALUES (1)")
		initialCount := node.Writer.Statistics.SkippedQueryCount.Load()
		err := transaction.commitAfter(test.change)
		isSkipped, isConflict := node.Writer.Statistics.SkippedQueryCount.Load() > initialCount, err != nil && query.GetClass(err) == query.ClassConflict
		if isSkipped != test.isSkipped || isConflict != test.isConflict || err != nil && !isConflict {
			t.Errorf("%s, then %s: skipped = %t and error = %v, expected %t and a conflict = %t", test.query, test.change, isSkipped, err, test.isSkipped, test.isConflict)
		}
	}
}

func TestExpensiveQueryIsRepeatedBesideTheWriter(t *testing.T) {
	t.Parallel()
	node := newTestNode(t, parcelSchema)
	for change, expected := range map[string]string{"INSERT INTO parcel (id) VALUES (3003)": "<nil>", "UPDATE parcel SET weight = 3 WHERE id = 3000": "statement 1"} {
		transaction := node.beginTransaction()
		transaction.runSQL("SELECT sum(weight) FROM parcel", "INSERT INTO note (value) VALUES (1)")
		node.mustExecute(change)
		initialCount := node.Writer.Statistics.RepeatedStatementCount.Load()
		requireContains(t, transaction.commitToNode(), expected)
		requireEqual(t, node.Writer.Statistics.RepeatedStatementCount.Load()-initialCount <= 1, true)
	}
	requireEqual(t, node.querySQL("SELECT count(*) FROM note"), "1")
}

// The write selects no row at first, so the query reads no page that the transaction has changed.
func TestQueryIsRepeatedIfAnEarlierWriteOfItsTransactionHasAnotherEffect(t *testing.T) {
	t.Parallel()
	node := newTestNode(t, parcelSchema, "CREATE TRIGGER weigh AFTER INSERT ON note BEGIN UPDATE parcel SET weight = 9 WHERE id = (SELECT price FROM rate WHERE account = 0); END")
	transaction := node.beginTransaction()
	transaction.runSQL("INSERT INTO note (value) VALUES (1)", "SELECT sum(weight) FROM parcel WHERE id > 1000")
	node.mustExecute("UPDATE rate SET price = 5000")
	requireContains(t, transaction.commitToNode(), "statement 2")
}

func drawParcelQuery(random *rand.Rand) string {
	first, length := random.IntN(13000), []int{0, 40, 900, 5000}[random.IntN(4)]
	columns := []string{"count(*)", "sum(weight)", "sum(status)", "sum(doubled)", "sum(length(details)), max(substr(details, -1))", "max(id)"}[random.IntN(6)]
	return "SELECT " + columns + " FROM parcel " + []string{
		fmt.Sprintf("WHERE id BETWEEN %d AND %d", first, first+length),
		fmt.Sprintf("WHERE id > %d", 13000-length),
		fmt.Sprintf("WHERE account = %d", first%50),
		fmt.Sprintf("WHERE id IN (SELECT value FROM generate_series(%d, %d, 131))", first, first+length),
		fmt.Sprintf("JOIN rate USING (weight, account) WHERE price = 1 AND id BETWEEN %d AND %d", first, first+length),
	}[random.IntN(5)]
}

func drawParcelChange(random *rand.Rand) string {
	first := random.IntN(13000)
	rows := fmt.Sprintf(" WHERE id BETWEEN %d AND %d", first, first+[]int{1, 30, 200}[random.IntN(3)])
	return []string{
		"UPDATE parcel SET status = status + 200" + rows,
		"UPDATE parcel SET weight = 5 - weight" + rows,
		"UPDATE parcel SET account = (account + 1) % 50" + rows,
		fmt.Sprintf("UPDATE parcel SET details = format('%%.*c', %d, 'y')", random.IntN(900)) + rows,
		fmt.Sprintf("UPDATE parcel SET details = substr(details, 2) || '%c' WHERE id %% 194 = 0 AND id > %d", 'a'+random.IntN(26), first),
		"DELETE FROM parcel" + rows,
		fmt.Sprintf("INSERT OR IGNORE INTO parcel SELECT value, value %% 50, 0, 2, format('%%.300c', 'x') FROM generate_series(%d, %d)", first, first+random.IntN(100)),
		"INSERT INTO parcel (account, weight, details) VALUES (1, 2, format('%.3000c', 'x'))",
		fmt.Sprintf("UPDATE rate SET price = 3 - price WHERE account = %d", first%50),
	}[random.IntN(9)]
}

func TestValidationAgreesWithARepetitionOfTheQuery(t *testing.T) {
	t.Parallel()
	const seed, roundCount = 42, 600
	node, random, conflictCount := newTestNode(t, parcelSchema), rand.New(rand.NewPCG(seed, 0)), 0
	for round := range roundCount {
		transaction, sql := node.beginTransaction(), drawParcelQuery(random)
		observed := transaction.runSQL(sql)
		transaction.runSQL("INSERT INTO note (value) VALUES (1)")
		changes := []string{drawParcelChange(random), drawParcelChange(random), drawParcelChange(random)}
		node.mustExecute(changes[:random.IntN(3)]...)
		hasChangedEarly := node.querySQL(sql) != observed
		err := transaction.commitAfter(changes[2])
		if hasChanged := node.querySQL(sql) != observed; hasChanged && err == nil || !hasChanged && !hasChangedEarly && err != nil {
			t.Fatalf("seed %d, round %d: %s gave %s, and %s after some of %s; the commit returned %v", seed, round, sql, observed, node.querySQL(sql), strings.Join(changes, "; "), err)
		}
		if err != nil {
			conflictCount++
		}
	}
	if skippedCount := node.Writer.Statistics.SkippedQueryCount.Load(); conflictCount < roundCount/10 || skippedCount < roundCount/3 {
		t.Errorf("%d rounds had %d conflicts and %d skipped queries, expected more of both", roundCount, conflictCount, skippedCount)
	}
}
