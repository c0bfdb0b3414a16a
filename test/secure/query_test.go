package secure_test

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"quorate/api"
	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/localcluster/clustertest"
	"quorate/internal/harness/require"
)

const endlessSelect = "WITH RECURSIVE endless(n) AS (SELECT 1 UNION ALL SELECT n FROM endless) SELECT count('confidential') FROM endless"

func (r commandRunner) waitForQuery(result <-chan error, isMatch func(api.Query) bool) (match api.Query) {
	r.t.Helper()
	require.WaitUntil(r.t, clustertest.Timeout, "the query is listed", func() bool {
		if len(result) > 0 {
			r.t.Fatalf("the query ended with error %v before it was listed", <-result)
		}
		var report api.QueryReport[api.Query]
		require.NoError(r.t, json.Unmarshal([]byte(r.expectSuccess("", "query", "list", "--json")), &report))
		index := slices.IndexFunc(report.Queries, isMatch)
		if index >= 0 {
			match = report.Queries[index]
		}
		return index >= 0
	})
	return match
}

// TestRunbookFindsAndCancelsASlowStatement follows the section "Slow cluster" of docs/runbook.md.
func TestRunbookFindsAndCancelsASlowStatement(t *testing.T) {
	t.Parallel()
	runner := commandRunner{t, clustertest.Start(t, localcluster.Options{
		NodeCount: 3, Secure: true, Environment: []string{"QUORATE_SLOW_QUERY_THRESHOLD=100ms", "QUORATE_BLOCKING_TIMEOUT=0"},
	})}
	runner.expectSuccess("", "sql", "CREATE TABLE invoices (cents INTEGER)")
	leader, followers, err := runner.cluster.FindVoters(clustertest.NewContext(t))
	require.NoError(t, err)
	for _, node := range []*localcluster.Node{leader, followers[0]} {
		for protocol, runSQL := range runner.addAccount(api.RoleDML, node).connectProtocols() {
			for _, sql := range []string{endlessSelect, "INSERT INTO invoices (cents) " + endlessSelect} {
				result := make(chan error, 1)
				go func() { result <- runSQL(sql) }()
				running := runner.waitForQuery(result, func(listed api.Query) bool {
					return strings.Contains(listed.SQL, "endless") && listed.Seconds > 0.1 && listed.WaitingFor == api.WaitExecution
				})
				if running.Protocol != protocol || running.User != "dml" || !strings.HasPrefix(running.ClientAddress, "127.") {
					t.Errorf("listed query = %+v, expected the user dml over %s", running, protocol)
				}
				runner.expectSuccess("Canceled", "query", "cancel", running.ID, "--url", followers[1].URL())
				if err := <-result; err == nil || !strings.Contains(err.Error(), "cancel") {
					t.Errorf("%s over %s: error = %v, expected a cancellation", sql, protocol, err)
				}
				runner.expectFailure("may have ended", "query", "cancel", running.ID)
				require.NoError(t, runSQL("DELETE FROM invoices WHERE cents = 0"))
			}
			if protocol == "http" {
				continue
			}
			require.NoError(t, runSQL("BEGIN; INSERT INTO invoices VALUES (1) RETURNING cents"))
			idle := runner.waitForQuery(nil, func(listed api.Query) bool { return listed.WaitingFor == api.WaitTransaction })
			runner.expectSuccess("Canceled", "query", "cancel", idle.ID)
			if runSQL("COMMIT") == nil {
				t.Errorf("a canceled transaction committed over %s", protocol)
			}
		}
	}
	runner.expectSuccess("empty", "sql", "SELECT iif(count(*) = 0, 'empty', 'changed') AS state FROM invoices")
	for _, output := range []string{
		runner.expectSuccess("endless", "query", "stats"), runner.expectSuccess("canceled", "query", "slow"), leader.ReadLogTail(1000),
	} {
		if !strings.Contains(output, "count(?)") || strings.Contains(output, "confidential") {
			t.Errorf("expected the statement without its literal in:\n%s", output)
		}
	}
	followers[0].Kill()
	runner.expectSuccess("MISSING: the statements of node "+followers[0].ID, "query", "list")
}
