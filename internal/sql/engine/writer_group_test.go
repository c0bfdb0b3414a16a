package engine

import (
	"fmt"
	"testing"

	"quorate/internal/storage/pagestore"
	"quorate/internal/storage/pagestoretest"
)

// The database exceeds the writer's page cache, and the batch commits many groups before one fails.
func TestLargeBatchWritesThePagesOfTheFirstRelease(t *testing.T) {
	const rowCount, commandCount, failingIndex = 30_000, 2000, 1500
	const expectedDigest = "df7c6dfd202d6a905bc402cf746a293d" // From commit 9ede48b.
	node := openTestNode(t, pagestoretest.OpenStore(t, pagestore.Options{}), Options{}, defaultLimits)
	node.mustExecute("CREATE TABLE t (id INTEGER PRIMARY KEY, body TEXT NOT NULL UNIQUE)",
		fmt.Sprintf("INSERT INTO t SELECT value, value || hex(zeroblob(150)) || '.' FROM generate_series(1, %d)", rowCount))
	commands := make([][]byte, commandCount)
	for index := range commands {
		request := newRequest(true,
			fmt.Sprintf("UPDATE t SET body = body || body WHERE id = %d", index*7919%rowCount+1),
			fmt.Sprintf("DELETE FROM t WHERE id BETWEEN %[1]d AND %[1]d + 5", index*6007%rowCount))
		if index == failingIndex {
			request.Statements[1].SQL = "INSERT INTO t VALUES (NULL, NULL)"
		}
		commands[index] = encodeTestRequest(t, request)
	}
	requireContains(t, formatResult(t, node.applyBatch(commands...)[failingIndex]), "NOT NULL constraint failed")
	requireEqual(t, node.computeDigest(), expectedDigest)
}
