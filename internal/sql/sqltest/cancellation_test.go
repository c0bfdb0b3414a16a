package sqltest

import (
	"context"
	"strings"
	"testing"
	"time"

	"quorate/internal/query"
)

// runawayStatements would each run for hours or for ever. The last three never poll.
var runawayStatements = []string{
	withEndlessSeries("SELECT count(*) FROM series"),
	withEndlessSeries("SELECT sum(length(hex(randomblob(1000000)))) FROM series"),
	"UPDATE t SET a = (SELECT count(*) FROM generate_series(1, 1e18) WHERE value > a)",
	"SELECT instr(hex(zeroblob(20000000)), hex(zeroblob(10000000)) || '1')",
	"SELECT format('%.*c', 10000000, 'a') REGEXP '(a?){400}b'",
	"SELECT json_patch('{}', json_group_object(value, 1)) FROM generate_series(1, 1000000)",
}

const shortTimeout = 100 * time.Millisecond

func TestEachKindOfCancellationEndsARunawayWrite(t *testing.T) {
	node := newTestNode(t, "CREATE TABLE t (a)", "INSERT INTO t VALUES (1)")
	for _, sql := range runawayStatements {
		request := newRequest(true, "INSERT INTO t VALUES (2)", sql)
		request.IdempotencyKey = "key"

		ctx, cancel := context.WithTimeout(t.Context(), shortTimeout)
		requireContains(t, node.submitCommand(ctx, newCommand(request))(), "refused: statement canceled")
		cancel()

		getResult := node.submitCommand(t.Context(), newCommand(request))
		node.restartWriter()
		requireContains(t, getResult(), "refused: not executed")

		request.BlockingTimeout = shortTimeout
		results := node.executeBatch(newCommand(newRequest(true, "SELECT 1")), newCommand(request), newCommand(newRequest(true, "SELECT * FROM t")))
		requireContains(t, results[1], "blocking timeout of 100ms")
		requireEqual(t, results[0]+results[2], "11")

		request.StatementTimeout = shortTimeout
		requireContains(t, node.executeRequest(request), "refused: statement canceled: context deadline exceeded")
	}
	requireEqual(t, node.executeWithKey("key", "SELECT 'the key is unused'"), "the key is unused")
	requireEqual(t, node.querySQL("SELECT * FROM t", "PRAGMA integrity_check"), "1 | ok")
}

func TestTimeoutEndsAReadThatNeverPolls(t *testing.T) {
	request := newRequest(false, runawayStatements[3], "SELECT 1")
	request.StatementTimeout = shortTimeout
	requireEqual(t, newTestNode(t).queryRequest(request), "error: statement canceled: context deadline exceeded | 1")
}

func TestBlockingTimeoutSparesAWriteForWhichNobodyWaits(t *testing.T) {
	node := newTestNode(t)
	request := newRequest(true, runawayStatements[0])
	request.BlockingTimeout, request.StatementTimeout = time.Millisecond, 3*shortTimeout
	getResult := node.submitCommand(t.Context(), newCommand(request))
	requireEqual(t, node.putRecord("system/record", []byte{1}), nil)
	requireContains(t, getResult(), "context deadline exceeded")
}

func TestCanceledWriteLeavesTheQueueAtOnce(t *testing.T) {
	node := newTestNode(t, "CREATE TABLE t (a)")
	resume := node.pauseWriter()
	ctx, cancel := context.WithCancel(t.Context())
	getResult := node.submitCommand(ctx, newCommand(newRequest(true, "INSERT INTO t VALUES (1)")))
	cancel()
	requireContains(t, getResult(), "refused: statement canceled")
	resume()
	requireEqual(t, node.executeAtomic("SELECT count(*) FROM t"), "0")
}

func TestShortWriteDoesNotWaitForALaterLongOne(t *testing.T) {
	node := newTestNode(t, "CREATE TABLE t (a)")
	node.restartWriter()
	ctx, cancel := context.WithCancel(t.Context())
	resume := node.pauseWriter()
	getShortResult := node.submitCommand(t.Context(), newCommand(newRequest(true, "INSERT INTO t VALUES (1)")))
	getLongResult := node.submitCommand(ctx, newCommand(newRequest(true, runawayStatements[0])))
	resume()
	requireEqual(t, getShortResult(), "changed 1, id 1")
	cancel()
	requireContains(t, getLongResult(), "refused: statement canceled")
}

func TestTimeoutKeepsTheEarlierTransactionsOfARequest(t *testing.T) {
	node := newTestNode(t)
	request := newRequest(false, "CREATE TABLE t (a)", runawayStatements[0], "DROP TABLE t")
	request.StatementTimeout, request.IdempotencyKey = 5*shortTimeout, "key"
	result := node.executeRequest(request)
	requireEqual(t, strings.Count(result, "error: statement canceled"), 2)
	requireEqual(t, node.executeRequest(request), result)
	requireEqual(t, node.querySQL("SELECT count(*) FROM t"), "0")
}

func TestFullBacklogRefusesWritesUntilItDrains(t *testing.T) {
	node := newTestNode(t)
	request := newRequest(true, "SELECT ? IS NULL")
	request.Statements[0].Parameters = []query.Value{query.NewBlob(make([]byte, 60<<20))}
	command := newCommand(request)
	requireContains(t, node.executeBatch(command, command, command, command, command), "[0 0 0 0 refused: not executed: 5 writes")
	requireEqual(t, node.executeRequest(request), "0")
}
