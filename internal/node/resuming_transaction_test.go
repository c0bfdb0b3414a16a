package node

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/query"
	"quorate/internal/service"
)

// startUpgradedCluster returns once every node can resume transactions.
func startUpgradedCluster(t *testing.T) (leader *testNode, followers testCluster) {
	cluster := startCluster(t)
	for _, n := range cluster {
		require.WaitUntil(t, testTimeout, "the cluster version has risen", n.UsesRelease060)
	}
	return cluster.waitUntilReady()
}

type testTransaction struct {
	service.Transaction
	t *testing.T
}

func (n *testNode) beginTransaction(options service.TransactionOptions) testTransaction {
	opened, err := n.Begin(n.t.Context(), options)
	require.NoError(n.t, err)
	n.t.Cleanup(opened.Rollback)
	return testTransaction{opened, n.t}
}

// trySQL returns the first value of the result, or 0.
func (t testTransaction) trySQL(sql string) (int64, error) {
	var results query.Collector
	if err := t.Run(t.t.Context(), &query.Statement{SQL: sql}, &results); err != nil {
		return 0, err
	}
	switch result := results.Results[0]; {
	case result.Error != nil:
		return 0, result.Error
	case len(result.Rows) == 0:
		return 0, nil
	default:
		return result.Rows[0][0].Integer(), nil
	}
}

func (t testTransaction) runSQL(sql string) int64 {
	t.t.Helper()
	value, err := t.trySQL(sql)
	require.NoError(t.t, err)
	return value
}

func (t testTransaction) commitWithoutKey() error { return t.Commit(t.t.Context(), "") }

func TestOpenTransactionsKeepTheirKeysTimesAndRandomValuesAcrossLeaderChanges(t *testing.T) {
	const insert = "INSERT INTO items (content) VALUES (random() / 2 + unixepoch()) RETURNING id"
	leader, followers := startUpgradedCluster(t)
	var transactions []testTransaction
	contents := map[int64]int64{}
	insertItems := func() {
		for _, open := range transactions {
			id := open.runSQL(insert)
			contents[id] = open.runSQL(fmt.Sprint("SELECT content, unixepoch('subsec') FROM items WHERE id = ", id))
		}
	}
	for _, n := range []*testNode{leader, followers[1], leader, followers[1]} {
		transactions = append(transactions, n.beginTransaction(service.TransactionOptions{ReportsLastInsertID: true}))
	}
	transactions[1].runSQL("SAVEPOINT s; INSERT INTO items DEFAULT VALUES; ROLLBACK TO s")
	insertItems()
	followers[0].takeLeadership()
	followers[0].executeSQL("INSERT INTO items (content) VALUES (0), (0), (0)")
	insertItems()
	followers[0].stop()
	leader.executeSQL("INSERT INTO items (content) SELECT 0 FROM generate_series(1, 200)")
	for _, open := range transactions {
		require.NoError(t, open.commitWithoutKey())
	}
	leader.expectItemCount(8 + 203)
	for id, content := range contents {
		leader.expectInteger(fmt.Sprint("SELECT content FROM items WHERE id = ", id), content)
	}
}

func TestTransactionWhoseResultChangedDoesNotResume(t *testing.T) {
	leader, followers := startUpgradedCluster(t)
	var transactions []testTransaction
	for _, n := range append(followers, leader) {
		open := n.beginTransaction(service.TransactionOptions{})
		open.runSQL("INSERT INTO items (content) SELECT count(*) FROM items RETURNING content")
		transactions = append(transactions, open)
	}
	followers[0].takeLeadership()
	followers[1].executeSQL("INSERT INTO items DEFAULT VALUES")
	for _, open := range transactions {
		requireClass(t, open.commitWithoutKey(), query.ClassConflict)
	}
	leader.expectItemCount(1)
}

func TestReadOnlyTransactionKeepsItsVersionAcrossALeaderChange(t *testing.T) {
	leader, followers := startUpgradedCluster(t)
	transactions := []testTransaction{leader.beginTransaction(service.TransactionOptions{})}
	for _, n := range append(followers, leader) {
		require.WaitUntil(t, testTimeout, "the node is current enough to read", func() bool {
			open := n.beginTransaction(service.TransactionOptions{ReadOnly: true})
			isLocal := open.Transaction.(interface{ IsLocal() bool }).IsLocal()
			if isLocal {
				transactions = append(transactions, open)
			}
			return isLocal
		})
	}
	for _, open := range transactions {
		open.runSQL("SELECT count(*) FROM items")
	}
	followers[0].takeLeadership()
	leader.executeSQL("INSERT INTO items DEFAULT VALUES")
	for index, open := range transactions {
		if count := open.runSQL("SELECT count(*) FROM items"); count != 0 {
			t.Errorf("transaction %d counts %d items, expected 0", index, count)
		}
		require.NoError(t, open.commitWithoutKey())
	}
}

func TestIdleTransactionLocksItsRowsOnTheNextLeader(t *testing.T) {
	leader, followers := startUpgradedCluster(t)
	leader.executeSQL("INSERT INTO items VALUES (0, 10), (1, 10), (2, 10)")
	var holders []testTransaction
	for id, n := range append(followers, leader) {
		holders = append(holders, n.beginTransaction(service.TransactionOptions{}))
		holders[id].runSQL(fmt.Sprintf("SELECT content FROM items WHERE id = %d FOR UPDATE", id))
	}
	followers[0].takeLeadership()
	for id, holder := range holders {
		require.WaitUntil(t, testTimeout, "the row is locked", func() bool {
			other := followers[0].beginTransaction(service.TransactionOptions{})
			defer other.Rollback()
			_, err := other.trySQL(fmt.Sprintf("SELECT 1 FROM items WHERE id = %d FOR UPDATE NOWAIT", id))
			return err != nil && strings.Contains(err.Error(), "NOWAIT")
		})
		holder.runSQL(fmt.Sprint("UPDATE items SET content = 11 WHERE id = ", id))
		require.NoError(t, holder.commitWithoutKey())
	}
	leader.expectInteger("SELECT sum(content) FROM items", 33)
}

func TestTransactionsSurviveALostConnectionToTheSameLeader(t *testing.T) {
	leader, followers := startUpgradedCluster(t)
	first, second := followers[0].beginTransaction(service.TransactionOptions{}), followers[0].beginTransaction(service.TransactionOptions{})
	idSum := first.runSQL("INSERT INTO items DEFAULT VALUES RETURNING id") + second.runSQL("INSERT INTO items DEFAULT VALUES RETURNING id")
	followers[0].interceptForwarding(leader, leader.router.ForPeer(followers[0].self))
	leader.executeSQL("INSERT INTO items (content) VALUES ('other')")
	require.NoError(t, second.commitWithoutKey())
	require.NoError(t, first.commitWithoutKey())
	leader.expectInteger("SELECT sum(id) FROM items WHERE content IS NULL", idSum)
}

// interruptingCollector calls interrupt before the first row.
type interruptingCollector struct {
	query.Collector
	interrupt func()
}

func (c *interruptingCollector) BeginRows(columns []query.Column) error {
	c.interrupt()
	return c.Collector.BeginRows(columns)
}

func TestStreamedResultContinuesOnTheNextLeaderOnlyIfItsRowsAreUnchanged(t *testing.T) {
	const rowCount = 2000
	leader, followers := startUpgradedCluster(t)
	leader.executeSQL(fmt.Sprintf("INSERT INTO items SELECT value, 1000 FROM generate_series(1, %d)", rowCount))
	for changedID, successor := range []*testNode{followers[1], leader} {
		results := interruptingCollector{interrupt: func() {
			successor.takeLeadership()
			followers[0].executeSQL(fmt.Sprint("UPDATE items SET content = 999 WHERE id = ", changedID))
		}}
		open := followers[0].beginTransaction(service.TransactionOptions{})
		err := open.Run(t.Context(), &query.Statement{SQL: "SELECT id, zeroblob(content) FROM items"}, &results)
		if changedID > 0 {
			requireClass(t, err, query.ClassConflict)
			requireClass(t, open.commitWithoutKey(), query.ClassConflict)
			continue
		}
		require.NoError(t, err)
		if rows := results.Results[0].Rows; len(rows) != rowCount || rows[rowCount-1][0].Integer() != rowCount {
			t.Fatalf("received %d rows, expected %d", len(rows), rowCount)
		}
	}
}

func TestNoIndependentTransactionFailsOrRunsTwiceDuringLeaderChanges(t *testing.T) {
	leader, followers := startUpgradedCluster(t)
	nodes := append(followers, leader)
	var commitCount, idSum atomic.Int64
	var isStopping atomic.Bool
	var committedClients atomic.Uint32 // One bit for each client.
	var clients sync.WaitGroup
	runTransaction := func(n *testNode, key string) error {
		opened, err := n.Begin(t.Context(), service.TransactionOptions{})
		if err != nil {
			return err
		}
		id, err := testTransaction{opened, t}.trySQL("INSERT INTO items DEFAULT VALUES RETURNING id")
		if err != nil {
			return err
		}
		idSum.Add(id)
		return opened.Commit(t.Context(), key)
	}
	const clientCount = 12
	for index := range clientCount {
		clients.Go(func() {
			for sequence := 0; !isStopping.Load(); sequence++ {
				key := strings.Repeat(fmt.Sprint(index, "-", sequence), index%2)
				if err := runTransaction(nodes[index%3], key); err != nil {
					t.Errorf("client %d: %v", index, err)
				}
				commitCount.Add(1)
				committedClients.Or(1 << index)
			}
		})
	}
	stopClients := sync.OnceFunc(func() { isStopping.Store(true); clients.Wait() })
	defer stopClients()
	for change := range 6 {
		committedClients.Store(0) // A call that loses two leaders is given up.
		require.WaitUntil(t, testTimeout, "each client has committed", func() bool { return committedClients.Load() == 1<<clientCount-1 })
		nodes[change%3].takeLeadership()
	}
	stopClients()
	leader.expectItemCount(commitCount.Load())
	leader.expectInteger("SELECT sum(id) FROM items", idSum.Load())
}
