package faults

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"time"

	"quorate/client"
	"quorate/internal/harness/faults/history"
	"quorate/internal/harness/localcluster"
)

const (
	keysPerEpoch  = 8
	callsPerEpoch = 1000
	// maxWaitingEpochCount bounds the memory of a run: clients wait if the checks fall behind.
	maxWaitingEpochCount = 128
	// finalReadDelay gives a refused request time to take effect wrongly, and a fault time to lose a write.
	finalReadDelay = 10 * time.Second
)

// epoch is the history of a range of keys that no other epoch uses, so it can be checked and discarded.
type epoch struct {
	FirstKey        int64
	Registers       []history.RegisterOperation
	Transactions    []history.Transaction
	FinalLists      map[int64]string
	Entries         entryHistory
	Claims          []history.Claim
	FinalInvoiceIDs []string
	// Lists has an element for each of listWorkloads.
	Lists [listWorkloadCount]listHistory

	mutex    sync.Mutex // Guards Registers, Transactions, Entries, Claims and Lists until calls is done.
	calls    sync.WaitGroup
	sealTime time.Time
}

type epochQueue struct {
	mutex     sync.Mutex
	current   *epoch
	callCount int
	sealed    chan *epoch
}

// beginCall returns the epoch of a new call. The caller must call its calls.Done.
func (q *epochQueue) beginCall(ctx context.Context) *epoch {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.callCount++; q.callCount%callsPerEpoch == 0 {
		q.sealEpoch(ctx)
	}
	q.current.calls.Add(1)
	return q.current
}

// sealEpoch requires q.mutex while workers are running.
func (q *epochQueue) sealEpoch(ctx context.Context) {
	q.current.sealTime = time.Now()
	select {
	case q.sealed <- q.current:
	case <-ctx.Done():
	}
	q.current = &epoch{FirstKey: q.current.FirstKey + keysPerEpoch}
}

// checkEpochs returns once t.epochs.sealed is closed and drained.
func (t *trial) checkEpochs(ctx context.Context) error {
	for sealed := range t.epochs.sealed {
		sealed.calls.Wait()
		for ctx.Err() == nil && !t.isStopping.Load() && time.Since(sealed.sealTime) < finalReadDelay {
			time.Sleep(100 * time.Millisecond)
		}
		if err := t.checkEpoch(ctx, sealed); err != nil {
			return err
		}
		t.counters.addCount("checks/register-operations", len(sealed.Registers))
		t.counters.addCount("checks/list-transactions", len(sealed.Transactions))
	}
	return nil
}

func (t *trial) checkEpoch(ctx context.Context, sealed *epoch) error {
	finalRead := history.Call{Start: t.readClock(), Outcome: history.Acknowledged, Route: "final read"}
	values, err := t.runUntilAcknowledged(ctx,
		append(buildReads(registerTable, sealed.FirstKey, keysPerEpoch), buildReads(listTable, sealed.FirstKey, keysPerEpoch)...))
	if err != nil {
		return err
	}
	finalRead.End, sealed.FinalLists = t.readClock(), map[int64]string{}
	for offset := range int64(keysPerEpoch) {
		key := sealed.FirstKey + offset
		sealed.Registers = append(sealed.Registers, history.RegisterOperation{Call: finalRead, Key: key, Observed: &values[offset]})
		sealed.FinalLists[key] = values[keysPerEpoch+offset]
	}
	if err := errors.Join(t.readFinalEntries(ctx, sealed), t.readFinalInvoices(ctx, sealed)); err != nil {
		return err
	}
	isolationViolation, err := t.checkListWorkloads(ctx, sealed)
	if err != nil {
		return err
	}
	if violation := errors.Join(isolationViolation, history.CheckRegisters(sealed.Registers), t.checkEntries(&sealed.Entries), t.checkIntegrity(ctx),
		history.CheckTransactions(sealed.Transactions, sealed.FinalLists), history.CheckClaims(sealed.Claims, sealed.FinalInvoiceIDs)); violation != nil {
		evidence, err := json.MarshalIndent(sealed, "", " ")
		return errors.Join(violation, err, os.WriteFile(filepath.Join(t.cluster.Directory(), "history.json"), evidence, 0o600))
	}
	_, err = t.runUntilAcknowledged(ctx, []client.Statement{
		client.NewStatement("DELETE FROM registers WHERE id < $1", sealed.FirstKey),
		client.NewStatement("DELETE FROM lists WHERE id < $1", sealed.FirstKey),
	})
	return err
}

// runUntilAcknowledged repeats statements, which must be idempotent.
func (t *trial) runUntilAcknowledged(ctx context.Context, statements []client.Statement) (values []string, err error) {
	return t.runInDatabase(ctx, "", statements)
}

// runInDatabase is runUntilAcknowledged for any database.
func (t *trial) runInDatabase(ctx context.Context, database string, statements []client.Statement) (values []string, err error) {
	err = localcluster.WaitUntil(ctx, nil, func() error {
		return t.callAnyNode(ctx, func(ctx context.Context, nodeClient *client.Client) (err error) {
			values, err = runHTTPRequest(ctx, nodeClient, client.Request{Database: database, Statements: statements})
			return err
		})
	})
	return values, err
}
