package sqltest

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/sql/database"
	"quorate/internal/sql/reader"
	"quorate/internal/storage/changeset"
	"quorate/internal/storage/pagestore"
	"quorate/internal/storage/pagestoretest"
)

// openFollower returns a function that applies the new entries of n to another store, and then runs sql on
// the only reader of that store.
func (n *testNode) openFollower() (querySQL func(sql ...string) string) {
	store := pagestoretest.OpenStore(n.t, pagestore.Options{CacheBytes: 16 << 20})
	replica := database.New(store, database.Options{TemporaryDirectory: n.t.TempDir()})
	follower := &testNode{&Leader{t: n.t, Pool: reader.NewPool(replica, 1)}}
	n.t.Cleanup(follower.Pool.Close)
	applier, appliedCount := changeset.NewApplier(store), 0
	return func(sql ...string) string {
		applyEntries(n.t, applier, store, n.Entries[appliedCount:])
		appliedCount = len(n.Entries)
		require.NoError(n.t, replica.RefreshCatalog())
		return follower.querySQL(sql...)
	}
}

// Each row fills a page and has one of three values, so pages often return to earlier bytes.
func TestWarmReadersSeeRepeatedValuesOnEveryNode(t *testing.T) {
	const rowCount, hotRowCount, valueCount = 300, 8, 3
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			node := newJobNode(t, "CREATE TABLE t (id INTEGER PRIMARY KEY, state INTEGER, padding)",
				fmt.Sprintf("INSERT INTO t SELECT value, 10, zeroblob(3000) FROM generate_series(0, %d)", rowCount-1))
			readers := []func(...string) string{node.querySQL, node.openFollower(), node.openFollower()}
			random, states := rand.New(rand.NewPCG(seed, 0)), [hotRowCount]int{}
			checkReads := func() {
				for index, querySQL := range readers {
					if index == 2 && random.IntN(3) > 0 { // This reader skips versions.
						continue
					}
					for id, state := range states {
						if actual := querySQL(fmt.Sprint("SELECT state - 10 FROM t WHERE id = ", id)); actual != fmt.Sprint(state) {
							t.Fatalf("node %d reads state %s in row %d, expected %d", index, actual, id, state)
						}
					}
				}
			}
			runShortWrites := func() {
				for range 12 {
					id := random.IntN(hotRowCount)
					states[id] = random.IntN(valueCount)
					node.mustExecute(fmt.Sprintf("UPDATE t SET state = 10 + %d WHERE id = %d", states[id], id))
					checkReads()
				}
			}
			for range 3 {
				wait, resume := node.pauseCleanup("merging")
				node.mustExecute(fmt.Sprint("UPDATE t SET state = 10 + (state - 9) % ", valueCount))
				wait()
				for id := range states {
					states[id] = (states[id] + 1) % valueCount
				}
				checkReads()
				runShortWrites()
				resume()
				node.waitForCleanup()
				runShortWrites()
			}
		})
	}
}
