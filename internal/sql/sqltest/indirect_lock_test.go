package sqltest

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"quorate/internal/harness/require"
	"quorate/internal/service"
)

// isBlockedByLock reports whether sql fails at a row lock.
func (n *testNode) isBlockedByLock(sql string) bool {
	request := newRequest(true, sql)
	request.Statements[0].LockTimeout = time.Millisecond
	return strings.Contains(n.executeRequest(request), lockFailure)
}

func TestReturningLocksTheRowsOfAnInsteadOfTrigger(t *testing.T) {
	node := newTestNode(t, accountSchema, `CREATE TABLE counter (n); INSERT INTO counter VALUES (0); CREATE VIEW v AS SELECT * FROM account;
		CREATE TRIGGER count_update BEFORE UPDATE ON account BEGIN UPDATE counter SET n = n + 1; END;
		CREATE TRIGGER count_insert BEFORE INSERT ON account BEGIN UPDATE counter SET n = n + 1; END;
		CREATE TRIGGER update_v INSTEAD OF UPDATE ON v BEGIN UPDATE account SET balance = new.balance WHERE id = old.id; END;
		CREATE TRIGGER delete_v INSTEAD OF DELETE ON v BEGIN DELETE FROM account WHERE id = old.id; END`)
	for sql, isLocked := range map[string]bool{
		"UPDATE v SET balance = 5 WHERE id = 1 RETURNING balance":       true,
		"DELETE FROM v WHERE id = 1 RETURNING balance":                  true,
		"UPDATE account SET balance = 5 WHERE id = 1 RETURNING balance": true,
		"INSERT INTO account VALUES (9, 0) RETURNING id":                false,
	} {
		holder := node.beginTransaction()
		holder.runSQL(sql)
		requireEqual(t, node.isBlockedByLock("UPDATE account SET balance = balance WHERE id = 1"), isLocked)
		requireEqual(t, node.isBlockedByLock("UPDATE account SET balance = balance WHERE id = 2"), false)
		holder.Rollback()
	}
}

func TestDropOfAVirtualTableRunsNoActionOfAForeignKeyToItsShadowTable(t *testing.T) {
	node := newTestNode(t, "CREATE VIRTUAL TABLE Docs USING fts5(body)", `INSERT INTO docs VALUES ('a');
		CREATE TABLE notes (id REFERENCES docs_content ON DELETE CASCADE); INSERT INTO notes VALUES (1)`)
	requireContains(t, node.executeAtomic("DROP TABLE docs"), "FOREIGN KEY constraint failed")
	node.mustExecute("DROP TABLE docs; CREATE VIRTUAL TABLE docs USING fts5(body); INSERT INTO docs VALUES ('b')")
	requireEqual(t, node.querySQL("SELECT id FROM notes"), "1")
	node.mustExecute("DELETE FROM notes; DROP TABLE docs")
}

// updateBusyQueue updates a whole table whose workers each insert a row and lock it for 0.6 to 3.4 s.
func updateBusyQueue(t *testing.T, lockingClause string) (result string) {
	synctest.Test(t, func(t *testing.T) {
		node := newTestNode(t, "CREATE TABLE tasks (id INTEGER PRIMARY KEY AUTOINCREMENT, priority)")
		ctx, stopWorkers := context.WithCancel(t.Context())
		var workers sync.WaitGroup
		defer workers.Wait()
		defer stopWorkers()
		for index := range 5 {
			workers.Go(func() {
				for ctx.Err() == nil {
					id := node.executeAtomic("INSERT INTO tasks (priority) VALUES (0) RETURNING id")
					worker := node.beginTransaction()
					worker.runSQL("SELECT id FROM tasks WHERE id = " + id + " " + lockingClause)
					time.Sleep(time.Duration(601+703*index) * time.Millisecond)
					worker.Rollback()
				}
			})
		}
		synctest.Wait()
		result = node.executeAtomic("UPDATE tasks SET priority = 1")
	})
	return result
}

func TestWriteOfAWholeQueueIsNotStarvedBySlowWorkers(t *testing.T) {
	requireContains(t, updateBusyQueue(t, "FOR UPDATE"), "changed ")
}

func TestWriteOfAWholeQueueIsNotStarvedByWorkersThatDoNotWait(t *testing.T) {
	var violation error
	if result := updateBusyQueue(t, "FOR UPDATE NOWAIT"); !strings.Contains(result, "changed ") {
		requireContains(t, result, "kept locking rows")
		violation = fmt.Errorf("the write gave %s", result)
	}
	require.KnownBug(t, "locks8-4", violation)
}

// isRowLockedDuringSlowResumption resumes a transaction that ran slowSQL before its lock. slowSQL then never ends.
func isRowLockedDuringSlowResumption(t *testing.T, slowSQL string, timeout time.Duration) bool {
	const workSchema = "CREATE TABLE work (n); INSERT INTO work VALUES (%d)"
	node := newTestNode(t, accountSchema, fmt.Sprintf(workSchema, int64(1e15)))
	holder := newTestNode(t, accountSchema, fmt.Sprintf(workSchema, 1)).beginWithOptions(service.TransactionOptions{IsResumable: true})
	holder.runSQL(slowSQL, "SELECT balance FROM account WHERE id = 1 FOR UPDATE")
	var resumption sync.WaitGroup
	defer resumption.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	resumption.Go(func() {
		_, _ = node.Begin(ctx, service.TransactionOptions{IsResumable: true, ResumedLog: holder.ExportLog()})
	})
	for ctx.Err() == nil {
		if node.isBlockedByLock("UPDATE account SET balance = balance") {
			return true
		}
	}
	return false
}

func TestResumedTransactionLocksItsRowsBeforeASlowStatement(t *testing.T) {
	const slowQuery = "SELECT count(*) FROM work, generate_series(1, n)"
	requireEqual(t, isRowLockedDuringSlowResumption(t, slowQuery, 30*time.Second), true)
	var violation error
	if !isRowLockedDuringSlowResumption(t, "INSERT INTO work "+slowQuery, 500*time.Millisecond) {
		violation = errors.New("the row stayed unlocked while the transaction repeated a slow write")
	}
	require.KnownBug(t, "locks8-5", violation)
}
