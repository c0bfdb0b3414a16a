package engine

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"quorate/internal/harness/require"
	"quorate/internal/node/service"
	"quorate/internal/sql/query"
)

// The contention model runs in simulated time, in which SQL takes no time.
const (
	modelRoundTrip   = 150 * time.Microsecond
	modelCommitDelay = 500 * time.Microsecond
	modelClientCount = 8
	modelDuration    = 200 * time.Millisecond
)

// contentionWorkload returns the statements of one transaction on the account with the given ID.
type contentionWorkload func(id uint64) []string

var contentionWorkloads = map[string]contentionWorkload{
	"read then update": func(id uint64) []string {
		return []string{
			fmt.Sprint("SELECT balance FROM account WHERE id = ", id),
			fmt.Sprint("UPDATE account SET balance = balance + 1 WHERE id = ", id),
		}
	},
	"one hot row": func(uint64) []string {
		return []string{"SELECT balance FROM account WHERE id = 0", "UPDATE account SET balance = balance + 1 WHERE id = 0"}
	},
	"insert returning": func(uint64) []string { return []string{"INSERT INTO account (balance) VALUES (1) RETURNING id"} },
}

type contentionModel struct {
	node     *testNode
	workload contentionWorkload
	usesGate bool

	mutex                                               sync.Mutex
	commitCount, conflictCount, maxConsecutiveConflicts int
	writeLatencies                                      []time.Duration
}

func (m *contentionModel) propose(command []byte) error {
	time.Sleep(modelCommitDelay)
	return m.node.propose(command)
}

func (m *contentionModel) runTransaction(random *rand.Rand, statements []string, conflictCount int) error {
	transaction := m.node.beginWithOptions(service.TransactionOptions{ConflictCount: conflictCount})
	if !m.usesGate { // A transaction that has lost the priority lock does not acquire it again.
		transaction.priority, _ = newWriteGate().acquirePriority(context.Background(), 0)
		transaction.priority.release()
	}
	for _, sql := range statements {
		transaction.runSQL(sql)
		sleepRoundTrip(random)
	}
	return transaction.Commit(context.Background(), "", m.propose)
}

func sleepRoundTrip(random *rand.Rand) {
	time.Sleep(modelRoundTrip/2 + time.Duration(random.Int64N(int64(modelRoundTrip))))
}

// runClient sends interactive transactions if client is even, and one-shot writes otherwise.
func (m *contentionModel) runClient(t *testing.T, client uint64) {
	random := rand.New(rand.NewPCG(client, 0))
	ids := rand.NewZipf(random, 1.01, 1, 999)
	statements, conflictCount := m.workload(ids.Uint64()), 0
	for deadline := time.Now().Add(modelDuration); time.Now().Before(deadline); sleepRoundTrip(random) {
		start := time.Now()
		var err error
		if client%2 == 0 {
			err = m.runTransaction(random, statements, conflictCount)
		} else {
			err = m.node.proposeAdmitted(t.Context(), encodeTestRequest(t, newRequest(true, statements...)), m.propose)
		}
		m.mutex.Lock()
		switch {
		case query.GetClass(err) == query.ClassConflict:
			conflictCount++
			m.conflictCount++
			m.maxConsecutiveConflicts = max(m.maxConsecutiveConflicts, conflictCount)
		case err != nil:
			t.Error(err)
		case client%2 == 0:
			m.commitCount++
		default:
			m.writeLatencies = append(m.writeLatencies, time.Since(start))
		}
		m.mutex.Unlock()
		if err == nil {
			statements, conflictCount = m.workload(ids.Uint64()), 0
		}
	}
}

func runContentionModel(t *testing.T, name string, usesGate bool) *contentionModel {
	node := newTestNode(t,
		"CREATE TABLE account (id INTEGER PRIMARY KEY, balance); INSERT INTO account SELECT value, 0 FROM generate_series(0, 999)")
	m := &contentionModel{node: node, workload: contentionWorkloads[name], usesGate: usesGate}
	synctest.Test(t, func(t *testing.T) {
		var clients sync.WaitGroup
		for client := range uint64(2 * modelClientCount) {
			clients.Go(func() { m.runClient(t, client) })
		}
		clients.Wait()
	})
	requireEqual(t, node.querySQL("SELECT sum(balance) FROM account"), fmt.Sprint(m.commitCount+len(m.writeLatencies)))
	t.Logf("%s, gate %t: %d commits, %d conflicts, at most %d in a row; %d one-shot writes, slowest %v",
		name, usesGate, m.commitCount, m.conflictCount, m.maxConsecutiveConflicts, len(m.writeLatencies), slices.Max(m.writeLatencies))
	return m
}

func TestPriorityLockPreventsStarvation(t *testing.T) {
	for name, expectedMaximum := range map[string]int{"read then update": 1, "one hot row": 1, "insert returning": 0} {
		if actual := runContentionModel(t, name, false).maxConsecutiveConflicts; actual < 5 {
			t.Errorf("%s: at most %d consecutive conflicts without the gate, expected starvation", name, actual)
		}
		requireEqual(t, runContentionModel(t, name, true).maxConsecutiveConflicts, expectedMaximum)
	}
}

func TestTransactionDelaysWritesOnlyBriefly(t *testing.T) {
	node := newTestNode(t, accountSchema)
	for statementInterval, expectedDelay := range map[time.Duration]time.Duration{
		time.Second: priorityIdleTimeout, 7 * time.Millisecond: priorityHoldTimeout,
	} {
		synctest.Test(t, func(t *testing.T) {
			transaction := node.beginTransaction()
			transaction.runSQL("INSERT INTO account (balance) VALUES (0) RETURNING id")
			var client sync.WaitGroup
			client.Go(func() {
				for range 20 {
					time.Sleep(statementInterval)
					transaction.runSQL("SELECT 1")
				}
			})
			start := time.Now()
			require.NoError(t, node.proposeAdmitted(t.Context(),
				encodeTestRequest(t, newRequest(true, "INSERT INTO account DEFAULT VALUES")), node.propose))
			requireEqual(t, time.Since(start), expectedDelay)
			client.Wait()
			requireEqual(t, query.GetClass(transaction.commitToNode()), query.ClassConflict)
		})
	}
}
