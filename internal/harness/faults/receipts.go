package faults

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"quorate/client"
	"quorate/internal/harness/faults/history"
	"quorate/internal/platform/timeutil"
)

// The receipt workload keeps independent transactions open for most of the time, so that every leader change
// interrupts some.
const (
	receiptClientCount = 4
	maxReceiptPause    = 300 * time.Millisecond
	// receiptCounterCount leaves a counter for each voter and protocol in checkOpenTransactionsSurvive.
	receiptCounterCount = 64
)

// receiptHistory is safe for concurrent use.
type receiptHistory struct {
	mutex sync.Mutex
	calls []history.ReceiptCall
}

// addCall ignores a call that has not received a receipt.
func (h *receiptHistory) addCall(call history.Call, receipt history.Receipt) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if receipt.Token != "" {
		h.calls = append(h.calls, history.ReceiptCall{Call: call, Receipt: receipt})
	}
}

func buildReceiptSchema() []client.Statement {
	return []client.Statement{client.NewStatement(`
		CREATE TABLE receipt_counters (id INTEGER PRIMARY KEY, value INTEGER NOT NULL);
		CREATE TABLE receipts (id INTEGER PRIMARY KEY AUTOINCREMENT, client INTEGER NOT NULL, number INTEGER NOT NULL,
			token TEXT NOT NULL DEFAULT (hex(randomblob(16))));
		INSERT INTO receipt_counters SELECT value, 0 FROM generate_series(0, $1)`, receiptCounterCount-1)}
}

// issueReceipt calls pause before and after its last statement.
func (s *session) issueReceipt(ctx context.Context, route protocol, clientID int64, pause func()) (receipt history.Receipt, err error) {
	err = s.runInteractive(ctx, route, func(runStatement statementRunner) (err error) {
		scanValue := func(destination any, sql string, parameters ...any) {
			var value string
			if err == nil {
				value, err = runStatement(client.NewStatement(sql, parameters...))
			}
			if err == nil {
				_, err = fmt.Sscan(value, destination)
			}
		}
		receipt.Client = clientID
		scanValue(&receipt.Number, "SELECT value + 1 FROM receipt_counters WHERE id = $1 FOR UPDATE", clientID)
		scanValue(&receipt.ID, "INSERT INTO receipts (client, number) VALUES ($1, $2) RETURNING id", clientID, receipt.Number)
		scanValue(&receipt.Token, "SELECT token FROM receipts WHERE id = $1", receipt.ID)
		pause()
		scanValue(new(int64), "UPDATE receipt_counters SET value = $1 WHERE id = $2 RETURNING value", receipt.Number, clientID)
		pause()
		return err
	})
	return receipt, err
}

func (t *trial) generateReceipts(ctx context.Context, clientID int) (err error) {
	w := t.newWorker(t.options.ClientCount + entryClientCount + clientID)
	defer w.closeSessions()
	for err == nil && !t.isStopping.Load() && timeutil.Sleep(ctx, t.options.computeCallInterval()) {
		var call history.Call
		var receipt history.Receipt
		route := chooseElement(w.random, interactiveProtocols)
		call, err = w.recordCall(ctx, w.random.Int(), route, func(ctx context.Context, target *session) (err error) {
			receipt, err = target.issueReceipt(ctx, route, int64(clientID), func() { timeutil.Sleep(ctx, chooseDuration(w.random, maxReceiptPause)) })
			return convertLockTimeout(err)
		})
		t.receipts.addCall(call, receipt)
	}
	return err
}

// checkOpenTransactionsSurvive requires full strength. It transfers the leadership while a transaction of each
// protocol is open on each voter, and all must commit.
func (i *injector) checkOpenTransactionsSurvive(ctx context.Context) error {
	leader, _, err := i.waitForVoters(ctx)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, i.options.RecoveryTimeout)
	defer cancel()
	var transactions errgroup.Group
	var opening sync.WaitGroup
	transferred := make(chan struct{})
	for index := range len(i.voters) * len(interactiveProtocols) {
		node, route := i.voters[index%len(i.voters)], interactiveProtocols[index/len(i.voters)]
		opening.Add(1)
		transactions.Go(func() error {
			reportOpen := sync.OnceFunc(opening.Done)
			defer reportOpen()
			target, err := newSession(node, i.getApplicationOptions())
			if err != nil {
				return err
			}
			defer target.closeConnections()
			receipt, err := target.issueReceipt(ctx, route, int64(receiptClientCount+index), func() { reportOpen(); <-transferred })
			if err != nil {
				return fmt.Errorf("%w: an independent transaction through %s %s failed across a leadership transfer: %w", history.ErrViolation, route, node.ID, err)
			}
			i.receipts.addCall(history.Call{Route: string(route) + " " + node.ID, Outcome: history.Acknowledged}, receipt)
			i.counters.addCount("checks/surviving-transactions", 1)
			return nil
		})
	}
	opening.Wait()
	successor := i.voters[(slices.Index(i.voters, leader)+1)%len(i.voters)]
	err = i.retryAdministration(ctx, func(ctx context.Context, nodeClient *client.Client) error {
		return nodeClient.TransferLeadership(ctx, successor.ID)
	})
	close(transferred)
	return errors.Join(err, transactions.Wait())
}

// checkReceipts follows the end of all calls.
func (t *trial) checkReceipts(ctx context.Context) error {
	values, err := t.runUntilAcknowledged(ctx, []client.Statement{client.NewStatement(
		"SELECT json_group_array(json_object('Client', client, 'Number', number, 'ID', id, 'Token', token) ORDER BY number) FROM receipts")})
	if err != nil {
		return err
	}
	var stored []history.Receipt
	if err := json.Unmarshal([]byte(values[0]), &stored); err != nil {
		return err
	}
	t.counters.addCount("checks/receipts", len(stored))
	return history.CheckReceipts(t.receipts.calls, stored)
}
