// Package sessions runs one table of transaction scenarios through every protocol, on a real cluster.
package sessions

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"testing"

	"quorate/client"
	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/localcluster/clustertest"
	"quorate/internal/harness/require"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// A step is "SQL" or "SQL => EXPECTED", where EXPECTED is a value or "error". "a / b" expects a under postgresRules
// and b under sqliteRules. The steps that start with @ act outside the session:
//
//	@other SQL    runs on another connection
//	@transfer     moves the leadership
//	@close        drops the connection
//
// Each scenario has its own table t, which starts with the row (1, 10).
type scenario struct {
	name  string
	steps []string
	// total is sum(n) afterwards, for each of the rules.
	total [3]int
	// needsResults marks a scenario whose outcome under queuedRules shows nothing of it.
	needsResults bool
}

var scenarios = []scenario{
	{name: "Commit", total: [3]int{31, 31, 31}, steps: []string{
		"BEGIN", "INSERT INTO t VALUES (2, 20)", "UPDATE t SET n = n + 1 WHERE id = 1", "SELECT sum(n) FROM t => 31",
		"@other SELECT sum(n) FROM t => 10", "COMMIT",
	}},
	{name: "Rollback", total: [3]int{10, 10, 10}, steps: []string{"BEGIN", "DELETE FROM t", "ROLLBACK", "SELECT sum(n) FROM t => 10"}},
	{name: "Disconnect", total: [3]int{11, 11, 11}, steps: []string{
		"BEGIN", "UPDATE t SET n = 0", "@close", "@other UPDATE t SET n = n + 1",
	}},
	{name: "FailedStatement", total: [3]int{10, 60, 10}, steps: []string{
		"BEGIN", "INSERT INTO t VALUES (2, 20)", "INSERT INTO t VALUES (5, 50), (1, 0) => error", "INSERT INTO t VALUES (3, 30) => error / ",
		"COMMIT => error / ",
	}},
	{name: "FailedFirstStatement", total: [3]int{10, 40, 10}, steps: []string{
		"BEGIN", "INSERT INTO t VALUES (1, 0) => error", "INSERT INTO t VALUES (3, 30) => error / ", "COMMIT => error / ",
	}},
	{name: "NestedSavepoints", total: [3]int{70, 70, 70}, steps: []string{
		"BEGIN", "SAVEPOINT a", "INSERT INTO t VALUES (2, 20)", "SAVEPOINT b", "INSERT INTO t VALUES (3, 30)", "SAVEPOINT b", "DELETE FROM t",
		"RELEASE b", "ROLLBACK TO b", "SELECT sum(n) FROM t => 30", "INSERT INTO t VALUES (4, 40)", "RELEASE a", "COMMIT",
	}},
	{name: "RecoveryAtSavepoint", total: [3]int{60, 60, 10}, steps: []string{
		"BEGIN", "INSERT INTO t VALUES (2, 20)", "SAVEPOINT a", "INSERT INTO t VALUES (1, 0) => error", "ROLLBACK TO a",
		"INSERT INTO t VALUES (3, 30)", "COMMIT",
	}},
	{name: "ReleasedSavepoint", total: [3]int{10, 10, 10}, steps: []string{
		"BEGIN", "SAVEPOINT a", "SAVEPOINT b", "RELEASE a", "ROLLBACK TO b => error", "ROLLBACK",
	}},
	{name: "SchemaChange", total: [3]int{10, 10, 10}, steps: []string{
		"BEGIN", "ALTER TABLE t ADD COLUMN extra integer", "UPDATE t SET extra = 7, n = 0", "SELECT extra FROM t => 7", "ROLLBACK",
		"SELECT extra FROM t => error",
	}},
	{name: "SchemaChangeBeforeFirstStatement", total: [3]int{12, 12, 12}, steps: []string{
		"BEGIN", "UPDATE t SET n = n + 1", "COMMIT", "BEGIN", "@other ALTER TABLE t ADD COLUMN extra integer", "UPDATE t SET n = n + 1", "COMMIT",
	}},
	{name: "ConcurrentIncrement", total: [3]int{111, 111, 111}, steps: []string{
		"BEGIN", "INSERT INTO t VALUES (2, 100)", "@other UPDATE t SET n = n + 1 WHERE id = 1", "COMMIT",
	}},
	{name: "LeaderChangeBeforeFirstStatement", total: [3]int{30, 30, 30}, steps: []string{
		"BEGIN", "@transfer", "INSERT INTO t VALUES (2, 20)", "COMMIT",
	}},
	{name: "LeaderChanges", total: [3]int{31, 31, 0}, needsResults: true, steps: []string{
		"BEGIN", "INSERT INTO t VALUES (2, 20)", "SAVEPOINT a", "DELETE FROM t", "@transfer", "SELECT count(*) FROM t => 0", "ROLLBACK TO a",
		"UPDATE t SET n = n + 1 WHERE id = 1", "@transfer", "COMMIT",
	}},
}

type fixture struct {
	cluster *localcluster.Cluster
	admin   *client.Client
}

func TestScenarios(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{NodeCount: 3})
	f := fixture{cluster, clustertest.NewClient(t, cluster)}
	creator := protocols[0].connect(t, cluster.Nodes()[0], "quorate")
	defer creator.close()
	_, err := creator.run(clustertest.NewContext(t), "CREATE DATABASE "+postgresDatabase)
	require.NoError(t, err)
	tableCount := 0
	for _, protocol := range protocols {
		for _, scenario := range scenarios {
			if scenario.needsResults && protocol.rules == queuedRules {
				continue
			}
			for _, role := range []string{"Leader", "Follower"} {
				tableCount++
				t.Run(protocol.name+"/"+scenario.name+"/"+role, func(t *testing.T) {
					f.runScenario(t, protocol, scenario, role == "Leader", fmt.Sprint("t", tableCount))
				})
			}
		}
	}
}

func (f fixture) runScenario(t *testing.T, protocol protocol, scenario scenario, isOnLeader bool, table string) {
	ctx := clustertest.NewContext(t)
	node, followers, err := f.cluster.FindVoters(ctx)
	require.NoError(t, err)
	if !isOnLeader {
		node = followers[0]
	}
	renameTable := strings.NewReplacer(" t ", " "+table+" ").Replace
	other := connectGoClient(t, followers[1], protocol.database)
	runOther := func(ctx context.Context, sql string) (string, error) { return other.run(ctx, renameTable(sql+" ")) }
	_, err = runOther(ctx, "CREATE TABLE t (id integer PRIMARY KEY, n integer NOT NULL); INSERT INTO t VALUES (1, 10)")
	require.NoError(t, err)
	session, isQueuing := protocol.connect(t, node, protocol.database), false
	defer session.close()
	for _, step := range scenario.steps {
		sql, expected, _ := strings.Cut(step, " => ")
		if forPostgres, forSQLite, found := strings.Cut(expected, " / "); found {
			expected = [...]string{postgresRules: forPostgres, sqliteRules: forSQLite, queuedRules: ""}[protocol.rules]
		}
		actual, isChecked := "", true
		switch action, operand, _ := strings.Cut(sql, " "); action {
		case "@other":
			actual, err = runOther(ctx, operand)
		case "@transfer":
			err = f.admin.TransferLeadership(ctx, "")
		case "@close":
			session.close()
		default:
			isQueuing = isQueuing || sql == "BEGIN" && protocol.rules == queuedRules
			actual, err = session.run(ctx, strings.TrimSpace(renameTable(sql+" ")))
			isChecked, isQueuing = !isQueuing, isQueuing && sql != "COMMIT" && sql != "ROLLBACK"
		}
		if err != nil {
			actual = "error"
		}
		if isChecked && actual != expected {
			t.Fatalf("%s: result %q (%v), expected %q", sql, actual, err, cmp.Or(expected, "success"))
		}
	}
	expected := scenario.total[protocol.rules]
	if protocol.rules == queuedRules && protocol.database == postgresDatabase { // A statement that ROLLBACK TO undoes never runs, and so cannot fail.
		expected = scenario.total[postgresRules]
	}
	if actual, err := runOther(ctx, "SELECT sum(n) FROM t"); err != nil || actual != fmt.Sprint(expected) {
		t.Fatalf("the table has the total %s (%v), expected %d", actual, err, expected)
	}
}
