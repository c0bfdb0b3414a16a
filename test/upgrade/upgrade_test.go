package upgrade_test

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"quorate/api"
	"quorate/internal/harness/localcluster/clustertest"
	"quorate/internal/harness/require"
	"quorate/internal/storage/changeset"
)

const (
	schemaScript = `CREATE TABLE accounts (id INTEGER PRIMARY KEY, balance CHECK (balance >= 0)); INSERT INTO accounts VALUES (1, 100);
		CREATE TABLE events (id INTEGER PRIMARY KEY AUTOINCREMENT, nonce DEFAULT (hex(randomblob(300))), time DEFAULT (julianday('now')));
		CREATE TRIGGER audit AFTER UPDATE ON accounts BEGIN INSERT INTO events (nonce) VALUES (random()); END;`
	contentQuery = `["SELECT * FROM accounts", "SELECT * FROM events", "SELECT sql FROM sqlite_schema", "PRAGMA integrity_check"]`
)

var requestTemplates = []string{
	`["INSERT INTO events DEFAULT VALUES RETURNING *"]`,
	`[["UPDATE accounts SET balance = balance + :amount", {"amount": ROUND}], "UPDATE accounts SET balance = -1", "SELECT changes()"]`,
	`["CREATE INDEX by_nonce_ROUND ON events (nonce)", "INSERT INTO events (time) SELECT value FROM generate_series(1, 500)"]`,
	`["CREATE VIRTUAL TABLE search_ROUND USING fts5(body); INSERT INTO search_ROUND SELECT nonce FROM events; ANALYZE"]`,
	`["SAVEPOINT s; DELETE FROM events; ROLLBACK TO s; DELETE FROM events WHERE id % 3 = 0"]`,
}

// sendRequests sends keyed writes of each kind and returns their responses.
func (f fixture) sendRequests(round int) (responses string) {
	for index, template := range requestTemplates {
		responses += f.post("/db/request", fmt.Sprint(round, "-", index), strings.ReplaceAll(template, "ROUND", fmt.Sprint(round)))
	}
	return responses
}

// runTransactions logs one interactive transaction that commits and one that conflicts with it.
func (f fixture) runTransactions() {
	var transactions []pgx.Tx
	for range 2 {
		connection, err := pgx.Connect(f.ctx, f.GetNode("n1").PostgresURL())
		require.NoError(f.t, err)
		defer connection.Close(f.ctx)
		transaction, err := connection.Begin(f.ctx)
		require.NoError(f.t, err)
		_, err = transaction.Exec(f.ctx, "UPDATE accounts SET balance = 2 * balance RETURNING balance")
		require.NoError(f.t, err)
		transactions = append(transactions, transaction)
	}
	// The digest of the second statement has the row count of a shadow table.
	_, err := transactions[0].Exec(f.ctx, "DELETE FROM accounts WHERE balance < 0; CREATE VIRTUAL TABLE notes USING fts5(body)")
	require.NoError(f.t, err)
	require.NoError(f.t, transactions[0].Commit(f.ctx))
	if transactions[1].Commit(f.ctx) == nil {
		f.t.Fatal("the second transaction committed, expected a conflict")
	}
}

func TestKilledClusterOfAnEarlierReleaseOpensWhole(t *testing.T) {
	for _, release := range []string{"0.1.0", "0.2.0"} {
		for _, nodeCount := range []int{1, 3} {
			t.Run(fmt.Sprintf("%s/nodes=%d", release, nodeCount), func(t *testing.T) {
				// n1 replays half of the log, n2 none and n3 all of it. Their pages must be equal all the same.
				checkpointingNodeIDs, oldBinary := "n1 n2", buildRelease(t, release)
				f := startFixture(t, nodeCount, oldBinary, &checkpointingNodeIDs)
				require.NoError(t, f.newClient().Restore(f.ctx, strings.NewReader(schemaScript), false))
				responses := f.sendRequests(1)
				f.waitForCheckpoint(f.GetNode("n1"))
				checkpointingNodeIDs = "n2"
				f.restartAndWait(oldBinary, f.GetNode("n1"))
				f.runTransactions()
				f.expectEqual(f.sendRequests(1), responses)
				responses += f.sendRequests(2)
				content := f.post("/db/query", "", contentQuery)
				if nodeCount > 1 {
					f.waitForCheckpoint(f.GetNode("n2"))
				}

				checkpointingNodeIDs = "n1"
				for range 2 { // The second start replays the conversion, or loads a checkpoint after it.
					f.restartAndWait(clustertest.BuildBinary(t), f.Nodes()...)
					f.expectEqual(f.sendRequests(1)+f.sendRequests(2), responses)
					f.expectEqual(f.post("/db/query", "", contentQuery), content)
					f.post("/db/execute", "", `["UPDATE events SET time = -time", "UPDATE events SET time = -time", "REINDEX"]`)
					f.expectConsistency()
					f.waitForCheckpoint(f.GetNode("n1"))
					for _, node := range f.Nodes() {
						if status, err := node.GetStatus(f.ctx); err != nil || status.SnapshotCount > 0 {
							t.Fatalf("node %s needed %d snapshots (error %v), expected equal pages", node.ID, status.SnapshotCount, err)
						}
					}
				}
			})
		}
	}
}

func TestUsersInTheLogOfAnEarlierReleaseAreKept(t *testing.T) {
	f := startFixture(t, 1, buildRelease(t, "0.2.0"), new(""))
	require.NoError(t, f.newClient().PutUser(f.ctx, api.User{Name: "owner", Role: api.RoleAdmin}, "long password"))
	node := f.GetNode("n1")
	f.restartWith(clustertest.BuildBinary(t), node)
	createTable := func(password string) error {
		connection, err := pgx.Connect(f.ctx, fmt.Sprintf("postgres://owner:%s@%s/quorate", password, node.PostgresAddress()))
		if err != nil {
			return err
		}
		_, err = connection.Exec(f.ctx, "CREATE TABLE IF NOT EXISTS t (a TEXT)")
		return errors.Join(err, connection.Close(f.ctx))
	}
	require.WaitUntil(t, clustertest.Timeout, "the user can write", func() bool { return createTable("long%20password") == nil })
	if createTable("wrong") == nil {
		t.Fatal("a wrong password was accepted after the conversion")
	}
}

func TestEntryNearTheOldWorkLimitStopsTheUpgradeUntilItIsCheckpointed(t *testing.T) {
	for name, sql := range map[string]string{
		"many steps":         "INSERT INTO t SELECT count(exp(value)) FROM generate_series(1, 4000000)",
		"quadratic function": "INSERT INTO t SELECT instr(hex(zeroblob(100000)), hex(zeroblob(90000)))",
	} {
		t.Run(name, func(t *testing.T) {
			checkpointingNodeIDs, oldBinary := "", buildRelease(t, "0.2.0")
			f := startFixture(t, 1, oldBinary, &checkpointingNodeIDs)
			if response := f.post("/db/execute", "", fmt.Sprintf(`["CREATE TABLE t (a)", %q]`, sql)); !strings.Contains(response, "work limit") {
				t.Fatalf("response = %s, expected an exceeded work limit", response)
			}
			node, content := f.GetNode("n1"), f.post("/db/query", "", `["SELECT * FROM t"]`)
			checkpointingNodeIDs = "n1"
			f.restartWith(clustertest.BuildBinary(t), node)
			f.waitForExit(node, "start all nodes with release 0.2.0")
			f.restartAndWait(oldBinary, node)
			f.waitForCheckpoint(node)
			f.restartAndWait(clustertest.BuildBinary(t), node)
			f.expectEqual(f.post("/db/query", "", `["SELECT * FROM t"]`), content)
		})
	}
}

func TestNodeThatMeetsOldPeersLeavesItsDiskToThem(t *testing.T) {
	oldBinary := buildRelease(t, "0.2.0")
	f := startFixture(t, 3, oldBinary, new("n1"))
	f.post("/db/execute", "", `["CREATE TABLE t AS SELECT 1"]`)
	f.waitForCheckpoint(f.GetNode("n1"))
	for _, node := range f.Nodes()[:2] {
		before, err := node.GetStatus(f.ctx)
		require.NoError(t, err)
		f.restartWith(clustertest.BuildBinary(t), node)
		f.waitForExit(node, "stop every node")
		f.restartAndWait(oldBinary, node)
		if after, err := node.GetStatus(f.ctx); err != nil || after.Incarnation != before.Incarnation || after.SnapshotCount > 0 {
			t.Fatalf("status = %+v with error %v, expected incarnation %s and no snapshot", after, err, before.Incarnation)
		}
	}
	f.expectConsistency()
}

func TestRollingUpgradeRaisesTheClusterVersionAfterTheLastNode(t *testing.T) {
	currentBinary, nextBinary := clustertest.BuildBinary(t), filepath.Join(t.TempDir(), "quorate")
	runCommand(t, "go", "build", "-tags", "nextformat", "-o", nextBinary, "quorate/cmd/quorate")
	f := startFixture(t, 3, currentBinary, new("n1"))
	nodes := f.Nodes()
	for position, node := range nodes[:2] {
		f.restartAndWait(nextBinary, node)
		require.WaitUntil(t, clustertest.Timeout, "the upgraded node leads", func() bool {
			return f.newClient().TransferLeadership(f.ctx, node.ID) == nil
		})
		_, err := node.WaitForStatus(f.ctx, func(status api.Status) bool {
			return !slices.ContainsFunc(status.Members, func(member api.MemberStatus) bool { return member.MaxClusterVersion == 0 })
		})
		require.NoError(t, err)
		f.post("/db/execute", "", fmt.Sprintf(`["CREATE TABLE t%d AS SELECT random()"]`, position))
		f.expectConsistency()
	}
	f.restartAndWait(nextBinary, nodes[2])
	for _, node := range nodes {
		_, err := node.WaitForStatus(f.ctx, func(status api.Status) bool { return status.ClusterVersion == changeset.LatestFormat+1 })
		require.NoError(t, err)
	}
	f.expectConsistency()
	f.waitForCheckpoint(nodes[0])
	for _, node := range nodes[:2] { // One finds the version in its checkpoint, the other in its log.
		f.restartWith(currentBinary, node)
		f.waitForExit(node, "run the release that the other members run")
		f.restartAndWait(nextBinary, node)
	}
}
