package faults

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"quorate/client"
	"quorate/internal/harness/faults/history"
)

const (
	postgresDatabase  = "postgres"
	listWorkloadCount = 4
	// isolationClientCount clients share the first isolationKeyCount keys of each epoch, so that they often wait for each other.
	isolationClientCount, isolationKeyCount = 6, 3
	maxStatementPause                       = 4 * time.Millisecond
)

// listWorkload is a table of lists with its own rules of access.
type listWorkload struct {
	name, table string
	connection  connectionKind
	routes      []protocol
	// send runs the steps of transaction and records their results. It is nil for the serializable workload.
	send func(w *worker, ctx context.Context, target *session, route protocol, transaction *history.LockingTransaction) error
}

var (
	postgresRoutes    = []protocol{protocolHTTP, protocolPostgres, protocolPostgresInteractive, protocolPostgresInteractive, protocolPostgresInteractive}
	interactiveRoutes = []protocol{protocolPostgresInteractive}

	listWorkloads = [listWorkloadCount]listWorkload{
		{"postgres-serializable", listTable, connectionKind{postgresDatabase, "serializable"}, postgresRoutes, nil},
		{"postgres-read-committed", "locked_lists", connectionKind{postgresDatabase, "read committed"}, postgresRoutes, (*worker).sendAtReadCommitted},
		{"quorate-read-committed", "locked_lists", connectionKind{"", "read committed"}, interactiveRoutes, (*worker).sendAtReadCommitted},
		{"advisory-locks", "guarded_lists", connectionKind{postgresDatabase, "read committed"}, interactiveRoutes, (*worker).sendUnderAdvisoryLock},
	}
)

// listHistory is the part of an epoch that belongs to one listWorkload.
type listHistory struct {
	Serializable []history.Transaction
	Locking      []history.LockingTransaction
	FinalLists   map[int64]string
}

// createIsolationTables follows the creation of the tables of the database quorate.
func (t *trial) createIsolationTables(ctx context.Context) error {
	statementsByDatabase := map[string][]client.Statement{
		postgresDatabase: {client.NewStatement("CREATE TABLE counters (id INTEGER PRIMARY KEY, value INTEGER NOT NULL CHECK (value >= 0))")},
	}
	for _, workload := range listWorkloads {
		database := workload.connection.database
		statementsByDatabase[database] = append(statementsByDatabase[database],
			client.NewStatement("CREATE TABLE "+workload.table+" (id INTEGER PRIMARY KEY, value TEXT NOT NULL)"))
	}
	for database, statements := range statementsByDatabase {
		err := t.retryAdministration(ctx, func(ctx context.Context, nodeClient *client.Client) error {
			_, err := nodeClient.Run(ctx, client.Request{Database: database, Statements: statements, IdempotencyKey: "isolation-schema-" + database})
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// generateIsolationLoad has its own clients, because the advisory locks of a killed node block them for a whole lease.
func (t *trial) generateIsolationLoad(ctx context.Context, index int) error {
	workers := make([]*worker, len(listWorkloads))
	for position, workload := range listWorkloads {
		workers[position] = t.newWorker(index*len(listWorkloads) + position + 1<<16)
		workers[position].index, workers[position].connection = index, workload.connection
		workers[position].usesSimpleQueries = index%clientsPerSimpleQueryClient == 0
		defer workers[position].closeSessions()
	}
	ticker := time.NewTicker(t.options.computeCallInterval())
	defer ticker.Stop()
	for ; ctx.Err() == nil && !t.isStopping.Load(); <-ticker.C {
		position := workers[0].random.IntN(len(workers))
		if err := workers[position].accessWorkload(ctx, position); err != nil {
			return err
		}
	}
	return nil
}

func (w *worker) accessWorkload(ctx context.Context, position int) (err error) {
	workload, current := &listWorkloads[position], w.epochs.beginCall(ctx)
	defer current.calls.Done()
	route := chooseElement(w.random, workload.routes)
	if workload.send == nil {
		transaction, err := w.sendListTransaction(ctx, route, current.FirstKey, isolationKeyCount)
		current.mutex.Lock()
		defer current.mutex.Unlock()
		current.Lists[position].Serializable = append(current.Lists[position].Serializable, transaction)
		return err
	}
	transaction := history.LockingTransaction{Steps: w.generateLockingSteps(current.FirstKey)}
	transaction.Call, err = w.recordCall(ctx, w.index, route, func(ctx context.Context, target *session) error {
		return workload.send(w, ctx, target, route, &transaction)
	})
	current.mutex.Lock()
	defer current.mutex.Unlock()
	current.Lists[position].Locking = append(current.Lists[position].Locking, transaction)
	return err
}

// generateLockingSteps locks its lists in ascending order, so a deadlock is a violation.
func (w *worker) generateLockingSteps(firstKey int64) []history.LockingStep {
	steps, minLockedKey := make([]history.LockingStep, 1+w.random.IntN(5)), firstKey
	for index := range steps {
		step := &steps[index]
		if step.Key = firstKey + w.random.Int64N(isolationKeyCount); step.Key >= minLockedKey && w.random.IntN(2) == 0 {
			step.HoldsLock, minLockedKey = true, step.Key
			if w.random.IntN(3) > 0 {
				step.Appended = w.generateValue()
			}
		}
	}
	return steps
}

// checkListWorkloads reads the final lists of sealed, and deletes those of the earlier epochs.
func (t *trial) checkListWorkloads(ctx context.Context, sealed *epoch) (violation, _ error) {
	for position, workload := range listWorkloads {
		recorded := &sealed.Lists[position]
		values, err := t.runInDatabase(ctx, workload.connection.database, append(buildReads(workload.table, sealed.FirstKey, isolationKeyCount),
			client.NewStatement("DELETE FROM "+workload.table+" WHERE id < $1", sealed.FirstKey)))
		if err != nil {
			return nil, err
		}
		recorded.FinalLists = map[int64]string{}
		for offset, value := range values[:isolationKeyCount] {
			recorded.FinalLists[sealed.FirstKey+int64(offset)] = value
		}
		if workload.send == nil {
			err = history.CheckTransactions(recorded.Serializable, recorded.FinalLists)
		} else {
			err = history.CheckReadCommitted(recorded.Locking, recorded.FinalLists)
		}
		if err != nil {
			violation = errors.Join(violation, fmt.Errorf("workload %s: %w", workload.name, err))
		}
		t.counters.addCount(workload.getCounterName(), len(slices.DeleteFunc(recorded.listCalls(), func(call history.Call) bool { return call.Outcome != history.Acknowledged })))
	}
	return violation, nil
}

func (w *listWorkload) getCounterName() string { return "checks/commits/" + w.name }

func (h *listHistory) listCalls() (calls []history.Call) {
	for _, transaction := range h.Serializable {
		calls = append(calls, transaction.Call)
	}
	for _, transaction := range h.Locking {
		calls = append(calls, transaction.Call)
	}
	return calls
}
