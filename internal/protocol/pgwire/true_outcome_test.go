package pgwire

import (
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"quorate/client"
	"quorate/internal/harness/require"
	"quorate/internal/protocol/httpapi"
)

// outcomeFixture serves one database through every protocol.
type outcomeFixture struct {
	*testing.T
	postgresURL, httpURL string
	database             *client.Client
}

func newOutcomeFixture(t *testing.T) outcomeFixture {
	node := newTestNode(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := httpapi.NewServer(node, httpapi.Options{Streams: localStreams{}})
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { _ = server.Shutdown(context.Background()) })
	f := outcomeFixture{T: t, httpURL: "http://" + listener.Addr().String()}
	_, f.postgresURL = startServer(t, node, Options{})
	f.database, err = client.New(client.Options{URLs: []string{f.httpURL}, DisableRetries: true})
	require.NoError(t, err)
	t.Cleanup(f.database.Close)
	_, err = f.database.Execute(t.Context(), `CREATE TABLE a (id INTEGER PRIMARY KEY); CREATE TABLE c (id INTEGER);
		CREATE TABLE b (id INTEGER REFERENCES a ON DELETE CASCADE); INSERT INTO a VALUES (1); INSERT INTO b VALUES (1)`)
	require.NoError(t, err)
	return f
}

func (f outcomeFixture) expectInteger(sql string, expected int64) {
	f.Helper()
	if result, err := f.database.Query(f.Context(), sql); err != nil || result.Rows[0][0] != expected {
		f.Errorf("%s = %v, %v; expected %d", sql, result.Rows, err, expected)
	}
}

func (f outcomeFixture) beginWith(statements ...string) *client.Transaction {
	open, err := f.database.Begin(f.Context(), client.TransactionOptions{})
	require.NoError(f, err)
	f.Cleanup(open.Rollback)
	for _, sql := range statements {
		_, err := open.Run(f.Context(), client.NewStatement(sql))
		require.NoError(f, err)
	}
	return open
}

func (f outcomeFixture) runSeparately(statements ...string) error {
	request := client.Request{ContinueOnError: true}
	for _, sql := range statements {
		request.Statements = append(request.Statements, client.NewStatement(sql))
	}
	_, err := f.database.Run(f.Context(), request)
	return err
}

func (f outcomeFixture) expectScriptResponse(parameters, key, script, expected string) {
	f.Helper()
	request, err := http.NewRequest(http.MethodPost, f.httpURL+"/v3/pipeline?"+parameters,
		strings.NewReader(`{"requests":[{"type":"sequence","sql":"`+script+`"},{"type":"close"}]}`))
	require.NoError(f, err)
	request.Header.Set("Idempotency-Key", key)
	response, err := http.DefaultClient.Do(request)
	require.NoError(f, err)
	defer response.Body.Close()
	if body, _ := io.ReadAll(response.Body); !strings.Contains(string(body), expected) {
		f.Errorf("%s: response %s, expected %s", script, body, expected)
	}
}

func TestRequestWithAnOpenSavepointIsAtomicAndReportsItsRollback(t *testing.T) {
	f := newOutcomeFixture(t)
	if f.runSeparately("SAVEPOINT s; INSERT INTO a VALUES (2)", "INSERT INTO a VALUES (1)", "RELEASE s") == nil {
		t.Error("Run reported no error")
	}
	f.expectInteger("SELECT count(*) FROM a", 1)
}

func TestStreamTransactionCanDisableForeignKeys(t *testing.T) {
	f := newOutcomeFixture(t)
	require.NoError(t, f.beginWith("PRAGMA foreign_keys = OFF", "DELETE FROM a", "INSERT INTO a VALUES (1)").Commit(t.Context()))
	f.expectInteger("SELECT count(*) FROM b", 1)
}

func TestScriptInAGoTransactionHasAResultAndIsAtomic(t *testing.T) {
	f := newOutcomeFixture(t)
	open := f.beginWith()
	if result, err := open.Run(t.Context(), client.NewStatement("INSERT INTO a VALUES (2); SELECT id FROM a")); len(result.Rows) != 2 {
		t.Errorf("rows = %v, %v; expected 2", result.Rows, err)
	}
	_, _ = open.Run(t.Context(), client.NewStatement("INSERT INTO a VALUES (3); INSERT INTO a VALUES (1)"))
	require.NoError(t, open.Commit(t.Context()))
	f.expectInteger("SELECT count(*) FROM a", 2)
}

func TestRebuildScriptStaysAtomicAcrossAPragma(t *testing.T) {
	f := newOutcomeFixture(t)
	f.expectScriptResponse("", "", "PRAGMA foreign_keys=OFF; DROP TABLE c; PRAGMA legacy_alter_table=ON; INSERT INTO a VALUES (1)", "SQLITE_CONSTRAINT")
	f.expectInteger("SELECT count(*) FROM c", 0)
}

func TestRefusedRowLockEndsAStreamTransaction(t *testing.T) {
	f := newOutcomeFixture(t)
	f.beginWith("SELECT id FROM a FOR UPDATE")
	open := f.beginWith("INSERT INTO c VALUES (1)")
	_, _ = open.Run(t.Context(), client.NewStatement("SELECT id FROM a FOR UPDATE NOWAIT"))
	_ = open.Commit(t.Context())
	f.expectInteger("SELECT count(*) FROM c", 0)
	f.expectScriptResponse("db_timeout=200ms", "", "BEGIN; DELETE FROM a WHERE id = 1; COMMIT", "SQLITE_INTERRUPT")
}

func TestKeyedRetryThatFailsReportsItsEarlierRun(t *testing.T) {
	f := newOutcomeFixture(t)
	for _, statements := range [][]string{
		{"BEGIN", "SET LOCAL quorate.idempotency_key = 'x'", "INSERT INTO a VALUES (2)", "COMMIT"},
		{"SET quorate.idempotency_key = 'y'; INSERT INTO a SELECT id FROM c RETURNING id > 0; DROP TABLE c"},
	} {
		for _, isRetry := range []bool{false, true} {
			connection, err := connectClient(t, f.postgresURL), error(nil)
			for index := 0; index < len(statements) && err == nil; index++ {
				_, err = connection.Exec(t.Context(), statements[index])
			}
			if isRetry != (err != nil) || isRetry && !strings.Contains(err.Error(), "23Q01") {
				t.Errorf("%q, isRetry %t: %v", statements, isRetry, err)
			}
		}
	}
	f.expectScriptResponse("", "z", "BEGIN; INSERT INTO a VALUES (1); COMMIT", "SQLITE_CONSTRAINT")
	f.expectScriptResponse("", "z", "BEGIN; INSERT INTO a VALUES (3); COMMIT", `"type":"sequence"`)
	f.expectScriptResponse("", "z", "BEGIN; INSERT INTO a VALUES (3); COMMIT", "OUTCOME_UNKNOWN")
}

func TestCommitValidatesALastInsertRowidOfZero(t *testing.T) {
	f := newOutcomeFixture(t)
	open := f.beginWith("INSERT INTO a VALUES (1) ON CONFLICT DO UPDATE SET id = 1")
	require.NoError(t, f.runSeparately("DELETE FROM a"))
	if err := open.Commit(t.Context()); client.GetErrorClass(err) != client.ClassConflict {
		t.Errorf("Commit = %v, expected a conflict", err)
	}
}

func TestCountersSurviveAnInsertThatStoresNoRow(t *testing.T) {
	const sql = "INSERT INTO a VALUES (1) ON CONFLICT DO NOTHING; INSERT INTO c VALUES (last_insert_rowid())"
	f := newOutcomeFixture(t)
	connection := connectClient(t, f.postgresURL)
	executeSQL(t, connection, "INSERT INTO a VALUES (70)")
	executeSQL(t, connection, sql)
	f.expectInteger("SELECT id FROM c", 70)
	require.NoError(t, f.runSeparately("INSERT INTO a VALUES (2)", "INSERT INTO a VALUES (2)", "INSERT INTO c SELECT 1 WHERE changes() = 1"))
	f.expectInteger("SELECT count(*) FROM c", 1)

	executeSQL(t, connection, "BEGIN; INSERT INTO a VALUES (80)")
	executeSQL(t, connection, "COMMIT")
	if _, err := connection.Exec(t.Context(), sql); err == nil || !strings.Contains(err.Error(), "55000") {
		t.Errorf("an unknown last_insert_rowid() gave %v, expected 55000", err)
	}
	_ = f.runSeparately("INSERT INTO a VALUES (1)", "INSERT INTO c VALUES (last_insert_rowid())")
	f.expectInteger("SELECT count(*) FROM c", 1)
	executeSQL(t, connection, "INSERT INTO a VALUES (90); INSERT INTO c VALUES (last_insert_rowid())")
	f.expectInteger("SELECT max(id) FROM c", 90)
}

func TestViewCannotReadAnUnknownLastInsertRowid(t *testing.T) {
	f := newOutcomeFixture(t)
	require.NoError(t, f.runSeparately("CREATE VIEW latest AS SELECT last_insert_rowid() AS id"))
	if _, err := f.database.Query(t.Context(), "SELECT id FROM latest"); err == nil {
		t.Error("a view returned 0 for an unknown last_insert_rowid()")
	}
}
