package pgwire

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"quorate/internal/harness/require"
	"quorate/internal/query"
	"quorate/internal/service"
)

func TestTypedComparisonsUseIndexes(t *testing.T) {
	node := newTestNode(t)
	_, url := startServer(t, node, Options{})
	client := connectClient(t, url)
	executeSQL(t, client, `CREATE TABLE t (n NUMERIC(9,2), i BIGINT, d DATE, at TIMESTAMPTZ, u UUID UNIQUE, b BOOLEAN, s TEXT, mail TEXT, j JSONB);
		CREATE INDEX by_n ON t (n); CREATE INDEX by_i ON t (i) WHERE b; CREATE INDEX by_d ON t (d); CREATE INDEX by_at ON t (at);
		CREATE INDEX by_s ON t (lower(s)); CREATE INDEX by_j ON t ((j ->> 'id')); CREATE VIEW v AS SELECT at, n * 2 AS doubled FROM t`)
	executeUntranslated(t, node, "CREATE INDEX by_mail ON t (lower(mail)); CREATE VIEW untranslated AS SELECT * FROM t")
	for _, clauses := range []string{
		"t WHERE n > 10 / 3.0", "t WHERE 19.990 = n", "t WHERE n IN (1.5, 2)", "t WHERE n BETWEEN 1 AND (SELECT 7 / 3.0)", "t WHERE b AND i >= 1.5",
		"t WHERE d < CURRENT_DATE - 30", "t WHERE now() < d", "t WHERE at >= now() - INTERVAL '1 day' ORDER BY at LIMIT 5",
		"t WHERE u = 'A0EEBC999C0B4EF8BB6D6BB9BD380A11'", "t WHERE lower(s) = 'ä'", "t WHERE lower(mail) = lower('A')",
		"t WHERE j ->> 'id' = '42'", "v WHERE at > '2026-03-01'", "untranslated WHERE at > '2026-03-01'",
	} {
		if steps := runGenerated(t, client, "EXPLAIN QUERY PLAN SELECT * FROM "+clauses, nil).text; !strings.Contains(steps, "USING INDEX") ||
			!strings.Contains(steps, "SEARCH") ||
			strings.Contains(steps, "TEMP B-TREE") {
			t.Errorf("%s: plan %s, expected an index search without a sort", clauses, steps)
		}
	}
}

// A literal is parsed by SQLite and a parameter by Go. Both must arrive at the same stored number.
func TestDecimalLiteralsEqualParameters(t *testing.T) {
	_, url := startServer(t, newTestNode(t), Options{})
	client, random := connectClient(t, url), rand.New(rand.NewPCG(1, 0))
	var rows []string
	var parameters [][]byte
	for index := range 10000 {
		text := fmt.Sprintf("%de%d", random.Int64N(1e15), random.IntN(50)-35)
		rows, parameters = append(rows, fmt.Sprintf("(%s, $%d)", text, index+1)), append(parameters, []byte(text))
	}
	executeSQL(t, client, "CREATE TABLE t (literal NUMERIC, parameter NUMERIC)")
	runGenerated(t, client, "INSERT INTO t VALUES "+strings.Join(rows, ", "), parameters)
	var equalCount int
	require.NoError(t, client.QueryRow(t.Context(), "SELECT count(*) FROM t WHERE literal = parameter").Scan(&equalCount))
	if equalCount != len(rows) {
		t.Errorf("%d of %d literals equal their parameters", equalCount, len(rows))
	}
}

// optionsNode reports the options of each write request and transaction.
type optionsNode struct {
	*testNode
	options chan string
}

func (n optionsNode) Execute(ctx context.Context, request *query.Request, results query.ResultWriter) (uint64, error) {
	n.options <- fmt.Sprint(request.StatementTimeout, request.BlockingTimeout, request.Batched)
	return 0, query.NewError(query.ClassCanceled, "the write was canceled")
}

func (n optionsNode) Begin(ctx context.Context, options service.TransactionOptions) (service.Transaction, error) {
	n.options <- options.BlockingTimeout.String()
	return n.testNode.Begin(ctx, options)
}

func TestSettingsReachWrites(t *testing.T) {
	node := optionsNode{newTestNode(t), make(chan string, 1)}
	executeUntranslated(t, node.testNode, "CREATE TABLE t (id INTEGER)")
	_, url := startServer(t, node, Options{})
	client := connectClient(t, url+"?statement_timeout=1d&DateStyle=ISO,DMY&idle_session_timeout=0&search_path=public")
	for _, test := range []struct{ sql, expectedCode, expected string }{
		{"DELETE FROM t", "57014", "24h0m0s 0s false"},
		{"SET quorate.blocking_timeout = 0; SET quorate.batched = on; DELETE FROM t; RESET ALL", "57014", fmt.Sprint(24*time.Hour, query.NoTimeout, true)},
		{"SET quorate.batched = on; SET statement_timeout = 5; INSERT INTO t VALUES (1)", "57014", "5ms 0s false"},
		{"BEGIN; SET LOCAL quorate.blocking_timeout = '2s'; DELETE FROM t; SAVEPOINT s; SET quorate.blocking_timeout = 1", "25001", "2s"},
	} {
		requireCode(t, getStatementError(t, client, test.sql), test.expectedCode)
		if actual := <-node.options; actual != test.expected {
			t.Errorf("%s: options %s, expected %s", test.sql, actual, test.expected)
		}
	}
}

// Release 0.2.0 stored the hash of the untranslated request.
func TestRetryMatchesUntranslatedRequest(t *testing.T) {
	const sql = "UPDATE t SET n = n + 1"
	node := newTestNode(t)
	executeUntranslated(t, node, "CREATE TABLE t (n BIGINT); INSERT INTO t VALUES (0)")
	_, err := node.Execute(t.Context(), &query.Request{Statements: []query.Statement{{SQL: sql}}, Atomic: true, IdempotencyKey: "key"}, &query.Collector{})
	require.NoError(t, err)
	_, url := startServer(t, node, Options{})
	client := connectClient(t, url)
	executeSQL(t, client, "SET quorate.idempotency_key = 'key'; "+sql)
	var executionCount int
	require.NoError(t, client.QueryRow(t.Context(), "SELECT n FROM t").Scan(&executionCount))
	if executionCount != 1 {
		t.Errorf("the update ran %d times, expected 1", executionCount)
	}
}
