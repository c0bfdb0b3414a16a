package sqltest

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"quorate/internal/harness/differential"
	"quorate/internal/harness/require"
	"quorate/internal/query"
	"quorate/internal/sql/rowlock"
	"quorate/internal/sql/sqlstate"
)

// This test runs generated statements of several clients at read committed, and records the order in which they end.
// PostgreSQL then receives them in that order. It must give the same results without waiting for a lock, which shows
// that it permits the history.

var interleavingCount = flag.Int("interleavings", 12, "the number of seeds for TestPostgreSQLPermitsEachHistoryAtReadCommitted")

const (
	transactionClientCount = 4
	stepsPerHistory        = 150
	lockNotAvailable       = "error " + string(sqlstate.LockNotAvailable)
	deadlockDetected       = "error 40P01"
)

var interleavingSchema = []string{
	"CREATE TABLE account (id integer PRIMARY KEY, code text UNIQUE, balance integer NOT NULL, visits integer NOT NULL)",
	"CREATE TABLE entry (name text PRIMARY KEY, account integer REFERENCES account ON DELETE CASCADE, code text REFERENCES account (code), amount integer)",
	"CREATE INDEX ON entry (account)", "CREATE UNIQUE INDEX ON entry ((amount % 10)) WHERE amount > 20",
	"CREATE TABLE counter (id integer PRIMARY KEY, total integer NOT NULL)",
	"INSERT INTO account VALUES (1, 'c1', 0, 0), (2, 'c2', 0, 0), (3, 'c3', 0, 0)", "INSERT INTO counter VALUES (1, 0), (2, 0)",
}

// drawRowStatement returns a write of one row.
func drawRowStatement(random *rand.Rand) string {
	id, other, value := 1+random.IntN(4), 1+random.IntN(5), random.IntN(30)
	return fmt.Sprintf([]string{
		"UPDATE account SET balance = %[3]d WHERE id = %[1]d",
		"UPDATE account SET balance = %[3]d WHERE id = %[1]d AND balance < 15 RETURNING visits",
		"UPDATE account SET code = 'c%[2]d' WHERE id = %[1]d",
		"INSERT INTO account VALUES (%[1]d, 'c%[2]d', 0, 0)",
		"INSERT INTO account VALUES (%[1]d, NULL, 0, 0) ON CONFLICT (id) DO UPDATE SET balance = account.balance + %[3]d RETURNING balance",
		"INSERT INTO entry VALUES ('e%[2]d', %[1]d, NULL, %[3]d)",
		"INSERT INTO entry VALUES ('e%[2]d', NULL, 'c%[1]d', %[3]d) ON CONFLICT DO NOTHING",
		"UPDATE entry SET account = %[1]d, amount = %[3]d WHERE name = 'e%[2]d'",
		"DELETE FROM entry WHERE name = 'e%[2]d'",
	}[random.IntN(9)], id, other, value)
}

func drawTransactionStatement(random *rand.Rand, hasManyRows bool) string {
	id, strength := 1+random.IntN(4), []string{"UPDATE", "NO KEY UPDATE", "SHARE", "KEY SHARE"}[random.IntN(4)]
	statements := []string{
		"COMMIT", "COMMIT", "COMMIT", "ROLLBACK", "SAVEPOINT a", "ROLLBACK TO a",
		drawRowStatement(random), drawRowStatement(random), drawRowStatement(random), drawRowStatement(random), drawRowStatement(random),
		fmt.Sprintf("SELECT code FROM account WHERE id = %d FOR %s%s", id, strength, []string{"", "", " NOWAIT"}[random.IntN(3)]),
		"SELECT * FROM account ORDER BY id", "SELECT * FROM entry ORDER BY name", "SELECT * FROM counter ORDER BY id",
	}
	if hasManyRows {
		statements = append(statements,
			fmt.Sprintf("UPDATE counter SET total = total + 1 WHERE id = %d", 1+id%2), fmt.Sprintf("UPDATE counter SET total = total + 2 WHERE id = %d", 1+id%2),
			fmt.Sprintf("UPDATE counter SET total = total * 2 %% 1000 WHERE id = %d", 1+id%2),
			fmt.Sprintf("DELETE FROM account WHERE id = %d", id), "UPDATE account SET visits = visits + 1 WHERE balance > 10",
			"UPDATE account SET visits = (SELECT count(*) FROM entry WHERE account = account.id) WHERE id < 3",
			fmt.Sprintf("SELECT id FROM account WHERE balance < 20 ORDER BY id LIMIT 2 FOR %s SKIP LOCKED", strength),
			"LOCK TABLE entry IN "+[]string{"SHARE", "SHARE ROW EXCLUSIVE", "ROW EXCLUSIVE"}[random.IntN(3)]+" MODE")
	}
	return statements[random.IntN(len(statements))]
}

// event is a statement that has ended, or one that has started to wait.
type event struct {
	client      int
	sql, result string
	isWait      bool
	// followsWait says that a statement of an open transaction has waited. It may hold more locks than in PostgreSQL,
	// which takes them in the order of its plan.
	followsWait bool
	// endsTransaction marks a deadlock after which no savepoint remains.
	endsTransaction bool
}

type interleavedClient struct {
	transaction *testTransaction // It is nil outside a transaction.
	// ended is set while a statement runs.
	ended                              chan event
	hasFailed, hasSavepoint, hasWaited bool
}

// interleaving has transactionClientCount clients with transactions, followed by one without.
type interleaving struct {
	node     *testNode
	database PostgresDatabase
	clients  [transactionClientCount + 1]interleavedClient
	history  []event
}

func formatOutcome(text string, rowCount int64, err error) string {
	if failure, found := errors.AsType[*pgconn.PgError](err); found {
		return "error " + failure.Code
	}
	if failure, found := errors.AsType[*query.Error](err); found {
		return "error " + string(cmp.Or(failure.Code, sqlstate.ConvertError(err).Code))
	}
	return fmt.Sprint(text, " ", rowCount, " ", err)
}

func (i *interleaving) runStatement(transaction *testTransaction, sql string) string {
	statement, collector := i.database.NewStatement(sql), query.Collector{}
	var err error
	switch {
	case sql == "COMMIT":
		return formatOutcome("", 0, transaction.commitToNode())
	case sql == "ROLLBACK":
		transaction.Rollback()
		return formatOutcome("", 0, nil)
	case transaction == nil:
		result, executeError := i.node.Jobs.Execute(context.Background(), new(newCommand(&query.Request{Statements: []query.Statement{*statement}})))
		err = cmp.Or(executeError, query.Replay(result.Records, &collector))
	case strings.HasSuffix(sql, " a"):
		err = transaction.Run(context.Background(), &query.Statement{SQL: sql}, &collector)
	default:
		err = transaction.Run(context.Background(), statement, &collector)
	}
	if err != nil {
		return formatOutcome("", 0, err)
	}
	text, err := FormatResult(collector.Results[0])
	return formatOutcome(text, max(collector.Results[0].RowsAffected, int64(len(collector.Results[0].Rows))), err)
}

func (i *interleaving) countRunning() (count int) {
	for _, client := range i.clients {
		if client.ended != nil && len(client.ended) == 0 {
			count++
		}
	}
	return count
}

// runStep starts sql, and returns once every statement has ended or waits.
func (i *interleaving) runStep(index int, sql string) {
	client, ended := &i.clients[index], make(chan event, 1)
	client.ended = ended
	go func(transaction *testTransaction) {
		ended <- event{client: index, sql: sql, result: i.runStatement(transaction, sql)}
	}(client.transaction)
	for runningCount := -1; runningCount != i.node.Database.RowLocks.CountWaiters() || runningCount != i.countRunning(); runningCount = i.countRunning() {
		time.Sleep(20 * time.Microsecond)
	}
	var events []event
	for other := range i.clients {
		if next := &i.clients[other]; len(next.ended) > 0 {
			events, next.ended = append(events, <-next.ended), nil
		}
	}
	// A statement ends after the one that has released its lock, and a request releases its locks as it ends.
	getRank := func(e event) int {
		return slices.Index([]bool{e.client == index && (e.sql == "COMMIT" || strings.HasPrefix(e.sql, "ROLLBACK")), e.result == deadlockDetected, e.client == transactionClientCount, true}, true)
	}
	slices.SortStableFunc(events, func(left, right event) int { return getRank(left) - getRank(right) })
	if client.ended != nil {
		client.hasWaited = true
		i.history = append(i.history, event{client: index, sql: sql, isWait: true})
	}
	for _, next := range events {
		next.followsWait = slices.ContainsFunc(i.clients[:], func(c interleavedClient) bool { return c.hasWaited })
		finished := &i.clients[next.client]
		next.endsTransaction = next.result == deadlockDetected && (finished.transaction == nil || finished.transaction.ExportLog() == "")
		i.history = append(i.history, next)
		finished.hasFailed = strings.HasPrefix(next.result, "error") && finished.transaction != nil
		finished.hasSavepoint = finished.hasSavepoint && !next.endsTransaction || next.sql == "SAVEPOINT a" && !finished.hasFailed
		finished.hasWaited = finished.hasWaited || next.result == deadlockDetected && finished.hasSavepoint
		if next.sql == "COMMIT" || next.sql == "ROLLBACK" || finished.transaction == nil {
			*finished = interleavedClient{}
		}
	}
}

func (i *interleaving) changeLeader() {
	var open []*interleavedClient
	var transactions []testTransaction
	for index := range i.clients {
		if client := &i.clients[index]; client.transaction != nil && client.transaction.ExportLog() != "" {
			open, transactions = append(open, client), append(transactions, *client.transaction)
		}
	}
	i.history = append(i.history, event{sql: "(a new leader)", isWait: true})
	for index, resumed := range i.node.resumeAfterLeaderChange(transactions...) {
		open[index].transaction = &resumed
	}
}

// generateHistory uses either writes of many rows or the client without transactions. With both, the order of two
// statements that end in one step could be ambiguous.
func (i *interleaving) generateHistory(random *rand.Rand, hasManyRows bool) {
	for step := 0; step < stepsPerHistory || slices.ContainsFunc(i.clients[:], func(c interleavedClient) bool { return c.transaction != nil || c.ended != nil }); step++ {
		index := random.IntN(len(i.clients))
		client, sql := &i.clients[index], drawTransactionStatement(random, hasManyRows)
		switch {
		case random.IntN(25) == 0 && i.countRunning() == 0:
			i.changeLeader()
			continue
		case client.ended != nil || index == transactionClientCount && hasManyRows || step >= stepsPerHistory && client.transaction == nil:
			continue
		case index == transactionClientCount:
			sql = drawRowStatement(random)
		case client.hasFailed && client.hasSavepoint:
			sql = "ROLLBACK TO a"
		case client.hasFailed:
			sql = "ROLLBACK"
		case step >= stepsPerHistory:
			sql = "COMMIT"
		case sql == "ROLLBACK TO a" && !client.hasSavepoint:
			continue
		case client.transaction == nil:
			client.transaction = new(i.node.beginReadCommitted())
		}
		i.runStep(index, sql)
	}
	for table := range strings.FieldsSeq("account entry counter") {
		i.runStep(transactionClientCount, "SELECT * FROM "+table+" ORDER BY 1")
	}
}

func runOnPostgres(connection *pgconn.PgConn, sql string) string {
	results, err := connection.Exec(context.Background(), sql).ReadAll()
	if err != nil {
		return formatOutcome("", 0, err)
	}
	var lines []string
	for _, row := range results[0].Rows {
		lines = append(lines, string(bytes.Join(row, []byte("|"))))
	}
	return formatOutcome(strings.Join(lines, "\n"), results[0].CommandTag.RowsAffected(), nil)
}

// referenceClient replays the events of one client on PostgreSQL.
type referenceClient struct {
	connection *pgconn.PgConn
	// increments holds those that have not taken effect: they do so before the next statement that reads a row.
	increments []string
}

// replayEvent returns PostgreSQL's result, or that of next if PostgreSQL cannot decide it.
func (c *referenceClient) replayEvent(next event) string {
	if c.connection.TxStatus() == 'I' && next.client != transactionClientCount {
		runOnPostgres(c.connection, "BEGIN")
	}
	hasFailed := strings.HasPrefix(next.result, "error")
	switch isPlainInsert := strings.HasPrefix(next.sql, "INSERT") && !strings.Contains(next.sql, "CONFLICT"); {
	case next.endsTransaction:
		runOnPostgres(c.connection, "ROLLBACK")
		fallthrough
	case next.result == deadlockDetected, strings.HasPrefix(next.sql, "ROLLBACK"):
		c.increments = nil
	case strings.Contains(next.sql, "total = total +"):
		c.increments = append(c.increments, next.sql)
		return formatOutcome("", 1, nil)
	case !isPlainInsert && !hasFailed:
		for ; len(c.increments) > 0; c.increments = c.increments[1:] {
			if result := runOnPostgres(c.connection, c.increments[0]); result != formatOutcome("", 1, nil) {
				return "an earlier increment: " + result
			}
		}
	}
	if next.result == deadlockDetected {
		return next.result
	}
	if next.client == transactionClientCount {
		return runOnPostgres(c.connection, next.sql)
	}
	if strings.HasPrefix(next.sql, "ROLLBACK") || next.sql == "COMMIT" || next.sql == "SAVEPOINT a" {
		return runOnPostgres(c.connection, next.sql)
	}
	if next.followsWait && strings.HasSuffix(next.sql, "SKIP LOCKED") { // The selected rows must still qualify and be free.
		fields := strings.Fields(next.result)
		next.sql = strings.Replace(next.sql, "WHERE", "WHERE id IN (0"+strings.Join(append([]string{""}, fields[:len(fields)-2]...), ", ")+") AND", 1)
	}
	runOnPostgres(c.connection, "SAVEPOINT statement") // It keeps the earlier locks after a failure, as Quorate does.
	result := runOnPostgres(c.connection, next.sql)
	if strings.HasPrefix(result, "error") || hasFailed {
		runOnPostgres(c.connection, "ROLLBACK TO statement")
	}
	return result
}

// isPermitted also accepts the documented difference: a statement that changes nothing is answered from the committed
// rows, whereas PostgreSQL may first wait for a transaction that is changing them. Of two violations, either may be reported.
func isPermitted(next event, expected string) bool {
	isViolation := strings.HasPrefix(next.result, "error 23")
	changesNothing := isViolation || next.result == formatOutcome("", 0, nil) && !strings.HasPrefix(next.sql, "LOCK")
	return next.result == expected || expected == lockNotAvailable && changesNothing || isViolation && strings.HasPrefix(expected, "error 23") ||
		next.followsWait && next.result == lockNotAvailable
}

func TestPostgreSQLPermitsEachHistoryAtReadCommitted(t *testing.T) {
	t.Parallel()
	url := differential.GetReferenceURL(t)
	administration := differential.ConnectToNewDatabase(t, url)
	config, err := pgconn.ParseConfig(url)
	require.NoError(t, err)
	config.Database, config.RuntimeParams["lock_timeout"] = strings.Fields(runOnPostgres(administration, "SELECT current_database()"))[0], "1ms"
	var references [transactionClientCount + 1]referenceClient
	for index := range references {
		references[index].connection, err = pgconn.ConnectConfig(t.Context(), config)
		require.NoError(t, err)
		t.Cleanup(func() { references[index].connection.Close(context.Background()) })
	}
	counts := map[string]int{}
	for seed := range *interleavingCount {
		run := interleaving{node: newTestNode(t)}
		run.node.StopWriter()
		run.node.Database.RowLocks = rowlock.NewTable(time.Hour, run.node.Database.SessionMemory)
		run.node.StartWriter()
		run.database = run.node.CreateDatabase("shop", interleavingSchema...)
		run.generateHistory(rand.New(rand.NewPCG(uint64(seed), 0)), seed%3 > 0)
		run.node.Close()
		require.NoError(t, administration.Exec(t.Context(), "DROP TABLE IF EXISTS entry, account, counter; "+strings.Join(interleavingSchema, ";")).Close())
		for position, next := range run.history {
			if next.isWait {
				counts["waits and new leaders"]++
				continue
			}
			expected := references[next.client].replayEvent(next)
			if !isPermitted(next, expected) {
				var lines []string
				for _, earlier := range run.history[max(position-40, 0) : position+1] {
					lines = append(lines, fmt.Sprintf("%d %s -> %q, waits: %t", earlier.client, earlier.sql, earlier.result, earlier.isWait))
				}
				t.Fatalf("seed %d: PostgreSQL answers the last statement with %q:\n%s", seed, expected, strings.Join(lines, "\n"))
			}
			if counts["statements"]++; next.result != expected {
				counts["accepted differences"]++
			} else if strings.HasPrefix(next.result, "error") {
				counts[next.result]++
			}
		}
	}
	t.Log(counts)
}
