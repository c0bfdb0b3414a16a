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

// updateBusyQueue updates a whole table whose workers each insert a row and lock it for minHoldDuration and up to 2.8 s more.
func updateBusyQueue(t *testing.T, lockingClause string, minHoldDuration time.Duration) (result string) {
	newTestNode(t, accountSchema) // The first connection starts a permanent goroutine, which synctest.Test must not own.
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
					time.Sleep(minHoldDuration + time.Duration(703*index)*time.Millisecond)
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
	requireContains(t, updateBusyQueue(t, "FOR UPDATE", 601*time.Millisecond), "changed ")
}

// checkStarvation returns an error if result, from updateBusyQueue, is the failure of a starved write.
func checkStarvation(t *testing.T, result string) error {
	if strings.Contains(result, "changed ") {
		return nil
	}
	requireContains(t, result, "kept locking rows")
	return fmt.Errorf("the write gave %s", result)
}

func TestWriteOfAWholeQueueIsNotStarvedByWorkersThatDoNotWait(t *testing.T) {
	require.KnownBug(t, "locks8-4", checkStarvation(t, updateBusyQueue(t, "FOR UPDATE NOWAIT", 601*time.Millisecond)))
}

func TestWriteOfAWholeQueueIsNotStarvedByHoldersOfOverHalfTheTimeout(t *testing.T) {
	require.KnownBug(t, "final13-3", checkStarvation(t, updateBusyQueue(t, "FOR UPDATE", 6001*time.Millisecond)))
}

// isRowLockedDuringSlowResumption resumes a transaction that ran statements. One that reads the table work then never ends.
func isRowLockedDuringSlowResumption(t *testing.T, timeout time.Duration, statements ...string) bool {
	const workSchema = "CREATE TABLE work (n); INSERT INTO work VALUES (%d)"
	node := newTestNode(t, accountSchema, fmt.Sprintf(workSchema, int64(1e15)))
	holder := newTestNode(t, accountSchema, fmt.Sprintf(workSchema, 1)).beginWithOptions(service.TransactionOptions{IsResumable: true})
	holder.runSQL(statements...)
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
	const slowWrite, lockingQuery = "INSERT INTO work " + slowQuery, "SELECT balance FROM account WHERE id = 1 FOR UPDATE"
	for _, statements := range [][]string{
		{slowQuery, lockingQuery}, {lockingQuery, slowWrite}, {"UPDATE account SET balance = 5 WHERE id = 1 RETURNING balance", slowWrite},
	} {
		requireEqual(t, isRowLockedDuringSlowResumption(t, 30*time.Second, statements...), true)
	}
	var violation error
	if !isRowLockedDuringSlowResumption(t, 500*time.Millisecond, slowWrite, lockingQuery) {
		violation = errors.New("the row stayed unlocked while the transaction repeated a slow write")
	}
	require.KnownBug(t, "locks8-5", violation)
}

func TestResumedTransactionWaitsForItsRowsInTheirOriginalOrder(t *testing.T) {
	const lockFirst, lockSecond = "SELECT id FROM account WHERE id = 1 FOR UPDATE", "SELECT id FROM account WHERE id = 2 FOR UPDATE"
	newTestNode(t, accountSchema) // The first connection starts a permanent goroutine, which synctest.Test must not own.
	synctest.Test(t, func(t *testing.T) {
		node := newTestNode(t, accountSchema)
		holder := newTestNode(t, accountSchema).beginWithOptions(service.TransactionOptions{IsResumable: true})
		holder.runSQL(lockFirst, lockSecond)
		other := node.beginTransaction()
		other.runSQL(lockFirst)
		var resumption sync.WaitGroup
		resumption.Go(func() {
			if _, err := node.Begin(t.Context(), service.TransactionOptions{IsResumable: true, ResumedLog: holder.ExportLog()}); err != nil {
				t.Errorf("the resumption failed: %v", err)
			}
		})
		time.Sleep(time.Second)
		requireEqual(t, node.isBlockedByLock("DELETE FROM account WHERE id = 1"), true)
		requireEqual(t, node.isBlockedByLock("UPDATE account SET balance = 1 WHERE id = 2"), false)
		other.Rollback()
		resumption.Wait()
		for _, id := range []string{"1", "2"} {
			requireEqual(t, node.isBlockedByLock("DELETE FROM account WHERE id = "+id), true)
		}
	})
}

func TestLockTimeoutFailsOnlyItsStatementOfARequestThatIsNotAtomic(t *testing.T) {
	node := newTestNode(t, accountSchema, "CREATE TABLE log (n)")
	holder := node.beginTransaction()
	defer holder.Rollback()
	holder.runSQL("SELECT id FROM account WHERE id = 1 FOR UPDATE")
	request := newRequest(false, "INSERT INTO log VALUES (1)", "UPDATE account SET balance = 5 WHERE id = 1", "INSERT INTO log VALUES (2)")
	request.Statements[1].LockTimeout = time.Millisecond
	requireContains(t, node.executeRequest(request), lockFailure)
	var violation error
	if rowCount := node.querySQL("SELECT count(*) FROM log"); rowCount != "2" {
		violation = fmt.Errorf("the other statements stored %s rows, expected 2", rowCount)
	}
	require.KnownBug(t, "clients14-1", violation)
}
