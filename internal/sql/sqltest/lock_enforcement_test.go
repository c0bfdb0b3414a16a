package sqltest

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"quorate/api"
	"quorate/internal/harness/require"
	"quorate/internal/sql/rowlock"
)

func TestWriteOfManyRowsWaitsForTheLockOfItsLastRow(t *testing.T) {
	const rowCount = 1 << 16
	schema := fmt.Sprintf("CREATE TABLE t (id INTEGER PRIMARY KEY, n); INSERT INTO t SELECT value, 0 FROM generate_series(-1, %d)", rowCount)
	for name, node := range map[string]*testNode{"job": newJobNode(t, schema).testNode, "writer": newSerialNode(t, schema)} {
		holder := node.beginTransaction()
		holder.runSQL("SELECT n FROM t WHERE id = 0 FOR UPDATE", "UPDATE t SET n = 7 WHERE id = 0")
		for lastID, expected := range map[int]string{0: lockFailure, -1: "changed 1,"} {
			statements := slices.Repeat([]string{"UPDATE t SET n = 1 WHERE id > 0"}, rowlock.MaxOwnerLockCount/rowCount)
			request := newRequest(true, append(statements, fmt.Sprintf("UPDATE t SET n = 1 WHERE id = %d", lastID))...)
			request.Statements[0].LockTimeout = time.Millisecond
			t.Log(name, lastID)
			requireContains(t, node.executeRequest(request), expected)
		}
		require.NoError(t, holder.commitToNode())
	}
}

func TestWriteThatFindsAnotherLockedRowAtEachAttemptChangesNone(t *testing.T) {
	const (
		schema = `CREATE TABLE t (id INTEGER PRIMARY KEY, state); INSERT INTO t SELECT value, 'ready' FROM generate_series(1, 21)`
		// attemptDelay lets the write reach the next holder. A write that is slower merely makes fewer attempts.
		attemptDelay = 20 * time.Millisecond
	)
	for _, lockTimeout := range []time.Duration{0, 10 * attemptDelay} {
		for _, node := range []*testNode{newJobNode(t, schema).testNode, newSerialNode(t, schema)} {
			holders := make([]testTransaction, 20)
			for index := range holders {
				holders[index] = node.beginTransaction()
				holders[index].runSQL(fmt.Sprintf("UPDATE t SET state = 'done' WHERE id = %d AND state = 'ready' RETURNING id", index+1))
			}
			request := newRequest(true, "SELECT count(*) FROM generate_series(1, 20000)", "PRAGMA page_count",
				"UPDATE t SET state = 'claimed' WHERE id = (SELECT min(id) FROM t WHERE state = 'ready')")
			request.Statements[0].LockTimeout = lockTimeout
			getResult := node.submitCommand(t.Context(), newCommand(request))
			for _, holder := range holders {
				time.Sleep(attemptDelay)
				require.NoError(t, holder.commitToNode())
			}
			if result := getResult(); lockTimeout == 0 || node.querySQL("SELECT state FROM t WHERE id = 21") == "claimed" {
				requireContains(t, result, "changed 1,")
			} else {
				requireContains(t, result, lockFailure)
			}
		}
	}
}

func TestLockOnARowOfAVirtualTableDelaysOnlyItsWriters(t *testing.T) {
	for _, module := range []string{"fts5(a, b)", "fts5(a, b, columnsize=0)"} {
		node := newTestNode(t, "CREATE VIRTUAL TABLE Items USING "+module, "INSERT INTO items (a, b) VALUES (1, 5), (2, 5)")
		holder := node.beginTransaction()
		requireEqual(t, holder.runSQL("SELECT rowid FROM items WHERE rowid = 1 FOR UPDATE"), "1")
		for sql, expected := range map[string]string{
			"UPDATE items SET a = 3 WHERE rowid = 1":                                 lockFailure,
			"DELETE FROM items WHERE rowid = 1":                                      lockFailure,
			"UPDATE items SET a = 3 WHERE rowid = 2":                                 "changed 1,",
			"INSERT INTO items (a, b) SELECT -value, 0 FROM generate_series(1, 300)": "changed 300,",
		} {
			request := newRequest(true, sql)
			request.Statements[0].LockTimeout = time.Millisecond
			requireContains(t, node.executeRequest(request), expected)
		}
	}
}

func TestLockOnARowOfAnRTreeDelaysOnlyItsWriters(t *testing.T) {
	node := newTestNode(t, "CREATE VIRTUAL TABLE items USING rtree(id, a, b)", "INSERT INTO items SELECT value, value, value FROM generate_series(1, 200)")
	requireEqual(t, node.beginTransaction().runSQL("SELECT id FROM items WHERE id = 5 FOR UPDATE"), "5")
	updateRow := func(id int) string {
		request := newRequest(true, fmt.Sprintf("UPDATE items SET b = b + 1 WHERE id = %d", id))
		request.Statements[0].LockTimeout = time.Millisecond
		return node.executeRequest(request)
	}
	for id := 6; id <= 200; id++ {
		requireContains(t, updateRow(id), "changed 1,")
	}
	requireContains(t, updateRow(5), lockFailure)
	for sql, expected := range map[string]string{
		"DELETE FROM items WHERE id = 5":      lockFailure,
		"REPLACE INTO items VALUES (5, 0, 0)": lockFailure,
		"INSERT INTO items SELECT value, 5, 5 FROM generate_series(201, 900); DELETE FROM items WHERE id > 5": "changed 895,",
	} {
		request := newRequest(true, sql)
		request.Statements[0].LockTimeout = time.Millisecond
		requireContains(t, node.executeRequest(request), expected)
	}
}

func TestWriteThatHasStoppedWaitingDoesNotEndALongWrite(t *testing.T) {
	const blockingTimeout = 300 * time.Millisecond
	node := newJobNode(t, jobSchema)
	request := newRequest(true, "CREATE TABLE copy (n); UPDATE big SET n = n + 1") // The schema change prevents a merge by rows.
	request.BlockingTimeout = blockingTimeout
	waiter := newRequest(true, "UPDATE big SET n = 0 WHERE id = 1")
	waiter.Statements[0].LockTimeout = time.Millisecond
	node.runAtPhase("executing", func(api.Job) {
		requireContains(t, node.executeRequest(waiter), "changed 1,") // The next attempt locks the table.
	})
	request.Statements = append(request.Statements, newRequest(true, "SELECT count(*) FROM generate_series(1, 1e15)").Statements...)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	getResult := node.submitCommand(ctx, newCommand(request))
	require.WaitUntil(t, time.Minute, "the table lock", func() bool { return strings.Contains(node.executeRequest(waiter), lockFailure) })
	time.Sleep(2 * blockingTimeout)
	cancel()
	requireContains(t, getResult(), context.Canceled.Error())
}

func TestWriteOfAWholeQueueIsNotStarvedByItsWorkers(t *testing.T) {
	node := newTestNode(t, "CREATE TABLE tasks (id INTEGER PRIMARY KEY, priority)")
	ctx, stopWorkers := context.WithCancel(t.Context())
	var workers sync.WaitGroup
	defer workers.Wait()
	defer stopWorkers()
	var lastID atomic.Int64
	for index := range 24 {
		workers.Go(func() {
			for ctx.Err() == nil {
				id := lastID.Add(1)
				node.mustExecute(fmt.Sprintf("INSERT INTO tasks VALUES (%d, 0)", id))
				worker := node.beginTransaction()
				worker.runSQL(fmt.Sprintf("DELETE FROM tasks WHERE id = %d RETURNING id", id))
				time.Sleep(time.Duration(10+2*index) * time.Millisecond)
				if err := worker.commitToNode(); err != nil {
					t.Error(err)
				}
			}
		})
	}
	require.WaitUntil(t, time.Minute, "the workers", func() bool { return lastID.Load() > 50 })
	requireContains(t, node.executeAtomic("UPDATE tasks SET priority = priority + 1"), "changed ")
}

func TestWriteOutlastsManyShortHolders(t *testing.T) {
	synctest.Test(t, checkWriteOutlastsManyShortHolders)
}

func checkWriteOutlastsManyShortHolders(t *testing.T) {
	const holdTime, holderCount = 50 * time.Millisecond, 200
	node := newTestNode(t, "CREATE TABLE t (id INTEGER PRIMARY KEY, state)", "INSERT INTO t SELECT value, 'ready' FROM generate_series(0, 200)")
	holders := make([]testTransaction, holderCount)
	for index := range holders {
		holders[index] = node.beginTransaction()
		holders[index].runSQL(fmt.Sprintf("SELECT id FROM t WHERE id = %d FOR UPDATE", index), fmt.Sprintf("UPDATE t SET state = 'done' WHERE id = %d", index))
	}
	request := newRequest(true, "UPDATE t SET state = 'claimed' WHERE id = (SELECT min(id) FROM t WHERE state = 'ready')")
	request.Statements[0].LockTimeout = 10 * holdTime
	getResult, results := node.submitCommand(t.Context(), newCommand(request)), make(chan string, 1)
	go func() { results <- getResult() }()
	for _, holder := range holders {
		if len(results) == 0 {
			time.Sleep(holdTime)
		}
		require.NoError(t, holder.commitToNode())
	}
	requireContains(t, <-results, "changed 1,")
}
