package faults

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"quorate/client"
	"quorate/internal/harness/faults/history"
)

// The entry workload appends to lists by inserting rows with generated IDs. It has its own lists and
// clients, because a row lock that is held through a faulty node delays everything that needs the row.
const (
	entryListTable     = "entry_lists"
	entryClientCount   = 4
	entryListsPerEpoch = 3
)

// entryHistory is the part of an epoch that belongs to the entry workload.
type entryHistory struct {
	Transactions []history.Transaction
	ReceivedIDs  map[string]int64
	FinalLists   map[int64]string
	FinalEntries []history.Entry
}

func buildEntrySchema() []client.Statement {
	return []client.Statement{client.NewStatement(`
		CREATE TABLE entry_lists (id INTEGER PRIMARY KEY, value TEXT NOT NULL);
		CREATE TABLE entries (id INTEGER PRIMARY KEY AUTOINCREMENT, list_id INTEGER NOT NULL, value TEXT NOT NULL UNIQUE);
		CREATE TABLE entry_audits (id INTEGER PRIMARY KEY, entry_id INTEGER NOT NULL REFERENCES entries ON DELETE CASCADE);
		CREATE INDEX entry_audits_by_entry ON entry_audits (entry_id);
		CREATE TRIGGER append_entry AFTER INSERT ON entries BEGIN
			INSERT INTO entry_audits (entry_id) VALUES (new.id);
			INSERT INTO entry_lists VALUES (new.list_id, new.value || ' ') ON CONFLICT (id) DO UPDATE SET value = value || excluded.value;
		END`)}
}

func buildEntryUpsert(listID int64, value string) client.Statement {
	return client.NewStatement(
		"INSERT INTO entries (list_id, value) VALUES ($1, $2) ON CONFLICT (value) DO UPDATE SET list_id = excluded.list_id RETURNING id", listID, value)
}

func (t *trial) generateEntries(ctx context.Context, index int) (err error) {
	w := t.newWorker(index)
	defer w.closeSessions()
	for err == nil && ctx.Err() == nil && !t.isStopping.Load() {
		err = w.accessEntries(ctx)
		time.Sleep(chooseDuration(w.random, 2*t.options.computeCallInterval()))
	}
	return err
}

// entryTransaction is one call of the entry workload.
type entryTransaction struct {
	*worker
	steps       []history.Step
	receivedIDs map[string]int64
	// violation is an anomaly inside the transaction, whatever its outcome.
	violation error
}

// accessEntries runs an interactive transaction, or one time in four a single request.
func (w *worker) accessEntries(ctx context.Context) error {
	current := w.epochs.beginCall(ctx)
	defer current.calls.Done()
	transaction := entryTransaction{worker: w, steps: make([]history.Step, 1+w.random.IntN(3)), receivedIDs: map[string]int64{}}
	route, send := chooseElement(w.random, interactiveProtocols), transaction.runInteractively
	if w.random.IntN(4) == 0 {
		route, send, transaction.steps = protocolHTTP, transaction.runAsRequest, transaction.steps[:1]
	}
	for index := range transaction.steps {
		transaction.steps[index].Key = current.FirstKey + w.random.Int64N(entryListsPerEpoch)
		if route == protocolHTTP || w.random.IntN(3) > 0 {
			transaction.steps[index].Appended = w.generateValue()
		}
	}
	call, err := w.recordCall(ctx, w.random.Int(), route, func(ctx context.Context, target *session) error {
		return convertLockTimeout(send(ctx, target, route))
	})
	current.mutex.Lock()
	defer current.mutex.Unlock()
	recorded := &current.Entries
	recorded.Transactions = append(recorded.Transactions, history.Transaction{Call: call, Steps: transaction.steps})
	if recorded.ReceivedIDs == nil {
		recorded.ReceivedIDs = map[string]int64{}
	}
	maps.Copy(recorded.ReceivedIDs, transaction.receivedIDs)
	return errors.Join(err, transaction.violation)
}

// convertLockTimeout makes a lock timeout a refusal. In the other workloads, which take no exclusive
// lock, it stays a violation.
func convertLockTimeout(err error) error {
	const sqliteBusy, lockNotAvailable = 5, "55P03"
	httpError, isHTTP := errors.AsType[*client.Error](err)
	postgresError, isPostgres := errors.AsType[*pgconn.PgError](err)
	if isHTTP && httpError.SQLiteCode == sqliteBusy || isPostgres && postgresError.Code == lockNotAvailable {
		return fmt.Errorf("%w: %s", errNotCommitted, err.Error())
	}
	return err
}

func (e *entryTransaction) runAsRequest(ctx context.Context, target *session, route protocol) error {
	step := e.steps[0]
	values, err := target.runTransaction(ctx, route, "", []client.Statement{buildEntryUpsert(step.Key, step.Appended)})
	if err == nil {
		e.recordID(step.Appended, values[0])
	}
	return err
}

func (e *entryTransaction) runInteractively(ctx context.Context, target *session, route protocol) error {
	return target.runInteractive(ctx, route, func(runStatement statementRunner) error {
		for index := range e.steps {
			if err := e.runStep(runStatement, &e.steps[index]); err != nil {
				return err
			}
			time.Sleep(chooseDuration(e.random, 10*time.Millisecond))
		}
		return nil
	})
}

func (e *entryTransaction) runStep(runStatement statementRunner, step *history.Step) error {
	if step.Appended == "" || e.random.IntN(2) == 0 {
		read := buildRead(entryListTable, step.Key)
		read.SQL += chooseElement(e.random, []string{"", " FOR UPDATE", " FOR SHARE"})
		list, err := runStatement(read)
		if err != nil {
			return err
		}
		step.Observed = &list
	}
	if step.Appended == "" {
		return nil
	}
	if e.random.IntN(3) == 0 {
		discarded := buildEntryUpsert(step.Key, e.generateValue())
		for _, statement := range []client.Statement{client.NewStatement("SAVEPOINT s"), discarded, client.NewStatement("ROLLBACK TO s")} {
			if _, err := runStatement(statement); err != nil {
				return err
			}
		}
	}
	for range 1 + e.random.IntN(2) { // The second upsert updates the row of the first.
		id, err := runStatement(buildEntryUpsert(step.Key, step.Appended))
		if err != nil {
			return err
		}
		e.recordID(step.Appended, id)
	}
	return nil
}

func (e *entryTransaction) recordID(value, idText string) {
	id, err := strconv.ParseInt(idText, 10, 64)
	if previousID, found := e.receivedIDs[value]; err != nil || found && previousID != id {
		e.violation = fmt.Errorf("%w: the upsert of entry %s returned the ID %q after %d", history.ErrViolation, value, idText, previousID)
	}
	e.receivedIDs[value] = id
}

// readFinalEntries completes sealed.Entries, and deletes the rows of earlier epochs.
func (t *trial) readFinalEntries(ctx context.Context, sealed *epoch) error {
	values, err := t.runUntilAcknowledged(ctx, append(buildReads(entryListTable, sealed.FirstKey, entryListsPerEpoch),
		client.NewStatement(`SELECT json_group_array(json_object('ID', id, 'Value', value,
				'AuditCount', (SELECT count(*) FROM entry_audits WHERE entry_id = entries.id)))
			FROM entries WHERE list_id >= $1 AND list_id < $2`, sealed.FirstKey, sealed.FirstKey+entryListsPerEpoch),
		client.NewStatement("DELETE FROM entries WHERE list_id < $1", sealed.FirstKey),
		client.NewStatement("DELETE FROM entry_lists WHERE id < $1", sealed.FirstKey)))
	if err != nil {
		return err
	}
	sealed.Entries.FinalLists = map[int64]string{}
	for offset := range int64(entryListsPerEpoch) {
		sealed.Entries.FinalLists[sealed.FirstKey+offset] = values[offset]
	}
	return json.Unmarshal([]byte(values[entryListsPerEpoch]), &sealed.Entries.FinalEntries)
}

func (t *trial) checkEntries(recorded *entryHistory) error {
	t.counters.addCount("checks/entry-transactions", len(recorded.Transactions))
	t.counters.addCount("checks/generated-ids", len(recorded.FinalEntries))
	return errors.Join(history.CheckTransactions(recorded.Transactions, recorded.FinalLists),
		t.entryChecker.CheckEntries(recorded.FinalEntries, recorded.ReceivedIDs, recorded.FinalLists))
}

func (t *trial) checkIntegrity(ctx context.Context) error {
	values, err := t.runUntilAcknowledged(ctx, []client.Statement{client.NewStatement("PRAGMA integrity_check")})
	if err != nil {
		return err
	}
	if values[0] != "ok" {
		return fmt.Errorf("%w: integrity_check reported %q", history.ErrViolation, values[0])
	}
	t.counters.addCount("checks/integrity", 1)
	return nil
}
