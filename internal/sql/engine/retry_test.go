package engine

import (
	"fmt"
	"testing"

	"quorate/internal/sql/query"
)

func TestMaxRetryIndexIsTheLastIndexThatFindsTheKey(t *testing.T) {
	for excess, expectedRowCount := range []string{"1", "2"} {
		node := newTestNode(t, "CREATE TABLE t (a)")
		request := newRequest(true, "INSERT INTO t VALUES (1)")
		request.IdempotencyKey = "first"
		node.executeRequest(request)
		request.RetrySinceIndex = node.lastIndex
		for node.lastIndex+1 < node.GetMaxRetryIndex(request.RetrySinceIndex)+uint64(excess) {
			node.executeRequest(&query.Request{IdempotencyKey: fmt.Sprint(node.lastIndex)})
		}
		node.executeRequest(request)
		requireEqual(t, node.querySQL("SELECT count(*) FROM t"), expectedRowCount)
	}
}
