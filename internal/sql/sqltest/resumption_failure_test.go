package sqltest

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"quorate/internal/harness/require"
	"quorate/internal/platform/scheduler"
	"quorate/internal/service"
)

// Each case ends a transaction on the leader in a way that its origin, which has lost the answer, does not see.
func TestKeyStaysReservedAfterAFailureThatTheOriginMayMiss(t *testing.T) {
	const lock = "SELECT balance FROM account WHERE id = 1 FOR UPDATE"
	newTestNode(t, accountSchema) // The supervisor of SQLite must start outside the bubble.
	for name, fail := range map[string]func(context.Context, testTransaction) error{
		"canceled commit": func(ctx context.Context, open testTransaction) error { return open.Commit(ctx, "") },
		"refused commit":  func(_ context.Context, open testTransaction) error { return open.commitToNode() },
		"idle timeout": func(_ context.Context, open testTransaction) error {
			time.Sleep(61 * time.Second)
			return open.commitToNode()
		},
		"failed statement": func(_ context.Context, open testTransaction) error {
			open.runSQL("INSERT OR ROLLBACK INTO account VALUES (1, 0)")
			return open.commitToNode()
		},
		"canceled resumption": func(ctx context.Context, open testTransaction) error {
			open.runSQL("SELECT balance FROM account WHERE id = 2 FOR UPDATE")
			options := service.TransactionOptions{IsResumable: true, ResumedLog: open.ExportLog()}
			open.Suspend()
			holder := open.node.beginTransaction()
			defer holder.Rollback()
			holder.runSQL("SELECT balance FROM account WHERE id = 2 FOR UPDATE")
			_, err := open.node.Begin(ctx, options)
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				node := newTestNode(t, accountSchema, fmt.Sprintf(itemSchema, "AUTOINCREMENT"))
				holder, open := node.beginTransaction(), node.beginWithOptions(service.TransactionOptions{IsResumable: true})
				holder.runSQL(lock)
				requireEqual(t, open.runSQL(insertItemSQL), "1")
				open.runSQL("UPDATE account SET balance = 0 WHERE id = 1")
				options := service.TransactionOptions{IsResumable: true, ResumedLog: open.ExportLog()}
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				defer cancel()
				if fail(ctx, open) == nil {
					t.Fatal("the transaction did not fail")
				}
				holder.Rollback()
				requireEqual(t, node.executeAtomic(insertItemSQL), "2")
				node.mustExecute("DELETE FROM item; DELETE FROM audit; DELETE FROM audit_copy")
				node.restartWriter()
				require.NoError(t, node.beginWithOptions(options).commitToNode())
				requireEqual(t, node.querySQL("SELECT id FROM item"), "1")
			})
		})
	}
}

func TestRollbackAfterAFailureReleasesTheKey(t *testing.T) {
	node := newTestNode(t, accountSchema, fmt.Sprintf(itemSchema, "AUTOINCREMENT"))
	open := node.beginWithOptions(service.TransactionOptions{IsResumable: true})
	open.runSQL(insertItemSQL, "INSERT OR ROLLBACK INTO account VALUES (1, 0)")
	open.Rollback()
	requireEqual(t, node.executeAtomic(insertItemSQL), "1")
}

// pausingContext calls pause whenever a statement polls it.
type pausingContext struct {
	context.Context
	pause func()
}

func (c pausingContext) Err() error {
	c.pause()
	return c.Context.Err()
}

func TestReplayOfAResumedTransactionDoesNotDelayOthers(t *testing.T) {
	source, node := newTestNode(t, accountSchema), newTestNode(t, accountSchema) // node has no idle connection.
	var resumptions sync.WaitGroup
	defer resumptions.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for range scheduler.GetProcessorCount()/4 + 2 { // More than the permits to open a connection.
		open := source.beginWithOptions(service.TransactionOptions{IsResumable: true})
		open.runSQL("SELECT count(*) FROM generate_series(1, 200000)")
		isReplaying := make(chan struct{})
		paused := pausingContext{ctx, sync.OnceFunc(func() { close(isReplaying); <-ctx.Done() })}
		resumptions.Go(func() {
			_, _ = node.Begin(paused, service.TransactionOptions{IsResumable: true, ResumedLog: open.ExportLog()})
		})
		select {
		case <-isReplaying:
		case <-time.After(20 * time.Second):
			t.Fatal("Begin waits for the replay of another transaction")
		}
	}
}

// A call can be refused before it reaches the transaction, and must then add nothing to the origin's log.
func TestObservationIsExportedOnce(t *testing.T) {
	open := newTestNode(t, accountSchema).beginWithOptions(service.TransactionOptions{IsResumable: true})
	open.runSQL("SELECT 1")
	first, _ := open.AppendObservation(nil)
	if second, isResumable := open.AppendObservation(nil); len(first) == 0 || len(second) > 0 || !isResumable {
		t.Errorf("observations = %x and %x, isResumable = %t; expected only the first", first, second, isResumable)
	}
}
