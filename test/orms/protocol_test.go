package orms

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"quorate/api"
	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/localcluster/clustertest"
	"quorate/internal/harness/require"
)

const (
	uniqueViolation = "SQLITE_CONSTRAINT_UNIQUE"
	// lateFailureSQL fails after 1 MB of rows.
	lateFailureSQL = "SELECT iif(value < 1000, hex(zeroblob(500)), abs(value - 1000 - 9223372036854775807 - 1)) FROM generate_series(1, 1000)"
)

func testProtocol(t *testing.T, balancer *loadBalancer) {
	for name, test := range map[string]func(*testStream){
		"Values": testValues, "Describe": testDescribe, "Conditions": testConditions, "StoredSQL": testStoredSQL,
		"Transactions": testTransactions, "Conflict": testConflict, "TransactionBatch": testTransactionBatch,
		"Savepoints": testSavepoints, "Counters": testCounters, "TableRebuild": testTableRebuild, "Cursor": testCursor,
		"IdempotencyKey": testIdempotencyKey, "CountersAreState": testCountersAreState, "PragmaValues": testPragmaValues,
		"AlterColumn": testAlterColumn,
	} {
		t.Run(name, func(t *testing.T) { test(openStream(t, balancer.URL)) })
	}
	t.Run("FormerIncarnation", func(t *testing.T) { testFormerIncarnation(t, balancer) })
}

func testValues(s *testStream) {
	const values = `[{"type":"null"},{"type":"integer","value":"-9223372036854775808"},{"type":"float","value":2.0},` +
		`{"type":"text","value":"é\"\n\u0000"},{"type":"text","value":""},{"type":"blob","base64":"yv4"},{"type":"blob","base64":""}]`
	s.expectFragment(`"rows":[`+values+`]`, newExecute(object{"sql": "SELECT ?, ?, ?, ?, ?, ?, ?", "args": json.RawMessage(values)}))
	s.expectFragment(`{"type":"blob","base64":"/w"}`, newExecute(object{"sql": "SELECT CAST(x'ff' AS TEXT)"}))
	newArgument := func(name, text string) object {
		return object{"name": name, "value": object{"type": "text", "value": text}}
	}
	s.expectResults("x,y", newExecute(object{"sql": "SELECT :a, @a", "named_args": []any{newArgument(":a", "x"), newArgument("@a", "y")}}))
	s.expectResults("x,y ok SQL_MANY_STATEMENTS 1 ok STREAM_CLOSED",
		newExecute(object{"sql": "SELECT :a, @b", "named_args": []any{newArgument("b", "y"), newArgument(":a", "x")}}),
		newExecute(object{"sql": "SELECT 1", "want_rows": false}), "SELECT 1; SELECT 2", "SELECT 1; -- end", object{"type": "close"}, "SELECT 1")
	if s.baton != nil {
		s.t.Fatalf("a closed stream has the baton %s", *s.baton)
	}
	s.expectResults("SQLITE_ERROR SQLITE_ERROR 2", lateFailureSQL, newBatch(newStep(lateFailureSQL, nil), newStep("SELECT 2", nil)))
}

func testDescribe(s *testStream) {
	s.expectResults("ok", "CREATE TABLE described (code varchar(3))")
	s.expectFragment(`{"params":[{"name":":a"},{"name":null},{"name":"?3"},{"name":null}],`+
		`"cols":[{"name":"code","decltype":"VARCHAR(3)"},{"name":"n","decltype":null}],"is_explain":false,"is_readonly":true}`,
		object{"type": "describe", "sql": "SELECT code, :a + ?3 + ? + :a AS n FROM described"})
	s.expectFragment(`"is_readonly":false`, object{"type": "describe", "sql": "DELETE FROM described"})
	s.expectFragment(`"is_explain":true`, object{"type": "describe", "sql": "EXPLAIN SELECT 1"})
	s.expectFragment(`no such table: absent`, object{"type": "describe", "sql": "SELECT * FROM absent"})
}

func testConditions(s *testStream) {
	failure, isAutocommit := object{"type": "error", "step": 0}, object{"type": "is_autocommit"}
	s.expectResults("SQLITE_ERROR - 2 - 4 - ok - ok", newBatch(
		newStep("SELECT absent", nil), newStep("SELECT 1", newSuccess(0)), newStep("SELECT 2", failure),
		newStep("SELECT 3", object{"type": "and", "conds": []any{failure, newSuccess(1)}}),
		newStep("SELECT 4", object{"type": "or", "conds": []any{newSuccess(1), failure}}),
		newStep("SELECT 5", object{"type": "error", "step": 1}),
		newStep("BEGIN", isAutocommit), newStep("SELECT 7", isAutocommit), newStep("END", newNegation(isAutocommit))))
	s.expectFragment(`"is_autocommit":true`, object{"type": "get_autocommit"})
	s.expectResults("400 INVALID", newBatch(newStep("SELECT 1", newSuccess(0))))
}

func testStoredSQL(s *testStream) {
	store, execute := object{"type": "store_sql", "sql_id": 7, "sql": "SELECT 'stored'"}, newExecute(object{"sql_id": 7})
	s.expectResults("ok SQLITE_ERROR", store, store)
	openStream(s.t, s.url).expectResults("SQLITE_ERROR", execute)
	s.expectResults("stored ok SQLITE_ERROR", execute, object{"type": "close_sql", "sql_id": 7}, execute)
}

func testTransactions(s *testStream) {
	const insert, count = "INSERT INTO ports VALUES ('Busan')", "SELECT count(*) FROM ports"
	other := openStream(s.t, s.url)
	s.expectResults("ok ok ok "+uniqueViolation, "CREATE TABLE ports (name UNIQUE)", "BEGIN IMMEDIATE", insert, insert)
	other.expectResults("0 ok", count, "DELETE FROM ports WHERE name = 'Oslo'") // It does not wait for the transaction.
	usedBaton := s.baton
	s.expectResults("1 SQLITE_ERROR", count, "BEGIN")
	other.baton = usedBaton
	other.expectResults("400 STREAM_EXPIRED", "ROLLBACK")
	s.expectResults("ok SQLITE_ERROR SQLITE_ERROR", "COMMIT;", "COMMIT", "ROLLBACK")
	s.expectResults("ok ok ok", "BEGIN", "DELETE FROM ports", object{"type": "close"})
	s.expectResults("ok SQLITE_READONLY 1 ok", "BEGIN TRANSACTION READONLY", "DELETE FROM ports", count, "COMMIT")
}

func testConflict(s *testStream) {
	s.expectResults("ok ok 1", "CREATE TABLE totals AS SELECT 1 AS cents", "BEGIN", "SELECT cents FROM totals")
	openStream(s.t, s.url).expectResults("ok", "UPDATE totals SET cents = 5")
	// The conflict may already show at the UPDATE.
	actual := s.sendPipeline("UPDATE totals SET cents = 2", "COMMIT", "ROLLBACK", "SELECT cents FROM totals")
	if !strings.HasSuffix(actual, " SQLITE_BUSY_SNAPSHOT ok 5") {
		s.t.Fatalf("results = %q, expected COMMIT to fail and ROLLBACK to succeed", actual)
	}
}

func testTransactionBatch(s *testStream) {
	const insert, count = "INSERT INTO rates VALUES (1)", "SELECT count(*) FROM rates"
	s.expectResults("ok", "CREATE TABLE rates (cents UNIQUE)")
	s.expectResults("ok ok 1 "+uniqueViolation+" - - ok 0", newTransactionBatch("BEGIN", insert, count, insert, count), count)
	s.expectResults("ok 0 SQLITE_READONLY - ok", newTransactionBatch("BEGIN TRANSACTION READONLY", count, insert))
	s.expectResults("ok ok 1 ok - 1", newTransactionBatch("BEGIN IMMEDIATE", insert, count), count)
}

func testSavepoints(s *testStream) {
	const list = "SELECT group_concat(id) FROM legs"
	s.expectResults("ok ok ok ok ok ok ok", "CREATE TABLE legs AS SELECT 0 AS id",
		"SAVEPOINT a", "INSERT INTO legs VALUES (1)", "SAVEPOINT a", "INSERT INTO legs VALUES (2)", "ROLLBACK TO a", "RELEASE a")
	openStream(s.t, s.url).expectResults("0", list)
	s.expectResults("ok SQLITE_ERROR", `RELEASE SAVEPOINT "A"`, "RELEASE a")
	openStream(s.t, s.url).expectResults("0,1", list)
}

func testCounters(s *testStream) {
	const counters = "SELECT last_insert_rowid(), changes( )"
	s.expectResults("ok ok", "CREATE TABLE crates (id INTEGER PRIMARY KEY, parent)", "INSERT INTO crates (id) VALUES (40), (41)")
	s.expectFragment(`{"name":"last_insert_rowid()"`, newExecute(object{"sql": counters}))
	s.expectResults("41,2 ok 41,2 41,42 42,1 ok", counters, "BEGIN", counters,
		"INSERT INTO crates (parent) VALUES (last_insert_rowid()) RETURNING parent, last_insert_rowid()", counters, "COMMIT")
	s.expectResults("ok 42,1 ok 43,1 ok -", newTransactionBatch("BEGIN", counters, "INSERT INTO crates DEFAULT VALUES", counters))
	s.expectResults("ok", "BEGIN")
	s.expectFragment(`"affected_row_count":1,"last_insert_rowid":"44"`,
		newBatch(newStep("INSERT INTO crates DEFAULT VALUES", nil), newStep("ROLLBACK", nil)))
}

func testCountersAreState(s *testStream) {
	s.expectResults("ok ok 2,3", newSequence(`CREATE TABLE parents (id INTEGER PRIMARY KEY); CREATE TABLE children (parent);
		CREATE TABLE labels (name PRIMARY KEY, parent DEFAULT (last_insert_rowid())) WITHOUT ROWID;
		INSERT INTO parents DEFAULT VALUES; PRAGMA foreign_keys=OFF; INSERT INTO parents DEFAULT VALUES;
		INSERT INTO children VALUES (last_insert_rowid());
		CREATE TRIGGER add_child AFTER INSERT ON parents BEGIN INSERT INTO children VALUES (last_insert_rowid()); END`),
		"INSERT INTO parents DEFAULT VALUES", "SELECT group_concat(parent) FROM children")
	s.expectResults("ok 3 3 ok 3 ok", "BEGIN", "INSERT INTO labels VALUES ('a', last_insert_rowid()) RETURNING parent",
		"INSERT INTO labels (name) VALUES ('b') RETURNING parent", "INSERT OR IGNORE INTO parents VALUES (1)", "SELECT last_insert_rowid()", "COMMIT")
	s.expectResults("ok 9,2", newSequence("INSERT INTO parents VALUES (9); UPDATE labels SET parent = 1; SELECT 1"), "SELECT last_insert_rowid(), changes()")
	s.expectResults("ok 0", "INSERT INTO parents VALUES (0)", "SELECT last_insert_rowid()")
}

func testPragmaValues(s *testStream) {
	for value, expected := range map[string]string{"0x1": "1", "0x100": "0", "1.5": "1", "+1": "1", "-1": "0", "256": "0", "'yes'": "1", "full": "0"} {
		s.expectResults("ok "+expected, "PRAGMA foreign_keys="+value, "PRAGMA foreign_keys")
	}
}

func testAlterColumn(s *testStream) {
	const alter = "ALTER TABLE `docks` ALTER COLUMN "
	s.expectResults("ok", newSequence(`CREATE TABLE docks (id INTEGER PRIMARY KEY, name TEXT UNIQUE, CHECK ("docks"."id" > 0));
		INSERT INTO docks VALUES (1, NULL); ALTER TABLE docks ADD depth INTEGER DEFAULT 5;
		CREATE TRIGGER keep_depth BEFORE UPDATE OF depth ON docks BEGIN SELECT RAISE(ABORT, 'fixed'); END`))
	s.expectResults("ok ok 5,9 SQLITE_CONSTRAINT_TRIGGER SQLITE_CONSTRAINT_NOTNULL", alter+`"depth" TO "depth" integer NOT NULL DEFAULT 9;`,
		"INSERT INTO docks (name) VALUES ('7')", "SELECT group_concat(depth) FROM docks", "UPDATE docks SET depth = 1", "INSERT INTO docks (depth) VALUES (NULL)")
	s.expectResults("ok", "BEGIN")
	for _, refused := range []string{
		"name TO name TEXT UNIQUE NOT NULL", "name TO name TEXT", "name TO name INTEGER UNIQUE", "name TO title TEXT UNIQUE",
		"name TO name TEXT UNIQUE COLLATE NOCASE", "id TO id TEXT PRIMARY KEY", "depth TO depth TEXT", "depth TO depth CHECK (depth > 5)",
		"depth TO depth REFERENCES docks", "depth TO depth CHECK (absent > 0)", "depth TO depth INTEGER, added", "depth TO depth AS (1)", "absent TO absent",
	} {
		s.expectResults("SQLITE_ERROR", alter+refused)
	}
	s.expectResults("ok ok ok 5.0,9.0,2.5", alter+"depth TO depth REAL DEFAULT 2.5", "INSERT INTO docks DEFAULT VALUES", "COMMIT", "SELECT group_concat(depth) FROM docks")
	s.expectFragment(`"value":"ok"`, newExecute(object{"sql": "PRAGMA integrity_check(docks)"}))
}

func testTableRebuild(s *testStream) {
	const rebuild = `CREATE TABLE new_ships (id INTEGER PRIMARY KEY); INSERT INTO new_ships SELECT id FROM ships WHERE %s;
		DROP TABLE ships; ALTER TABLE new_ships RENAME TO ships;`
	const counts = "SELECT count(*), (SELECT count(*) FROM cargo), (SELECT count(*) FROM sqlite_schema WHERE name = 'new_ships') FROM ships"
	s.expectResults("ok", newSequence(`CREATE TABLE ships (id INTEGER PRIMARY KEY); INSERT INTO ships VALUES (1);
		CREATE TABLE cargo (ship_id REFERENCES ships ON DELETE CASCADE); INSERT INTO cargo VALUES (last_insert_rowid())`))
	s.expectResults("1 ok 0", "PRAGMA foreign_keys", "PRAGMA foreign_keys=off", "PRAGMA foreign_keys")
	s.expectResults("ok ok ok ok ok 1,1,0", "BEGIN", "PRAGMA foreign_keys=on", "DELETE FROM ships", "INSERT INTO ships VALUES (1)", "COMMIT", counts)
	s.expectResults("ok ok ok 1,1,0", "BEGIN", newSequence(fmt.Sprintf(rebuild, "true")), "COMMIT", counts)
	s.expectResults("SQLITE_CONSTRAINT_FOREIGNKEY 1,1,0", newSequence(fmt.Sprintf(rebuild, "false")), counts)
	s.expectResults("ok 1,1,0", newSequence("PRAGMA defer_foreign_keys=ON; PRAGMA foreign_keys=OFF;"+fmt.Sprintf(rebuild, "true")+
		"PRAGMA foreign_keys=ON; PRAGMA defer_foreign_keys=OFF;"), counts)
	s.expectResults("ok 0,0,0", "DELETE FROM ships", counts)
}

func testCursor(s *testStream) {
	readEntryTypes := func(steps ...object) string {
		_, body := s.postDocument("/v3/cursor", newBatch(steps...))
		var types []string
		for line := range bytes.Lines(body) {
			var entry struct {
				Type  string
				Baton *string
			}
			require.NoError(s.t, json.Unmarshal(line, &entry))
			if len(types) == 0 {
				s.baton = entry.Baton
			}
			types = append(types, entry.Type)
		}
		return fmt.Sprint(len(types), strings.Join(slices.Compact(types), " "))
	}
	for _, testCase := range []struct{ firstSQL, secondSQL, expected string }{
		{"BEGIN", lateFailureSQL, "1004 step_begin step_end step_begin row step_error"},
		{"SELECT absent", "VALUES (1), (2)", "6 step_error step_begin row step_end"},
	} {
		if actual := readEntryTypes(newStep(testCase.firstSQL, nil), newStep(testCase.secondSQL, nil)); actual != testCase.expected {
			s.t.Fatalf("line count and entries = %q, expected %q", actual, testCase.expected)
		}
	}
	s.expectResults("ok", "COMMIT")
}

func testIdempotencyKey(s *testStream) {
	const insert = "INSERT INTO fees VALUES (1)"
	s.expectResults("ok", "CREATE TABLE fees (cents)")
	s.header.Set("Idempotency-Key", "fee-1")
	s.expectResults("ok", insert)
	s.expectResults("ok SQLITE_ERROR 1", insert, insert, "SELECT count(*) FROM fees")
}

func testFormerIncarnation(t *testing.T, balancer *loadBalancer) {
	ctx := clustertest.NewContext(t)
	_, followers, err := balancer.cluster.FindVoters(ctx)
	require.NoError(t, err)
	transaction, idle := openStream(t, followers[0].URL()), openStream(t, followers[0].URL())
	idle.expectResults("ok ok", "CREATE TABLE drafts (id INTEGER PRIMARY KEY)", "INSERT INTO drafts VALUES (9)")
	transaction.expectResults("ok ok", "BEGIN", "INSERT INTO drafts VALUES (1)")
	require.NoError(t, followers[0].Wipe())
	require.NoError(t, followers[0].Start())
	require.NoError(t, balancer.cluster.WaitForFullStrength(ctx))
	for _, node := range followers[:2] {
		transaction.url = node.URL()
		transaction.expectResults("400 STREAM_EXPIRED", "INSERT INTO drafts VALUES (2)", "COMMIT")
	}
	idle.expectResults("1,9", "SELECT count(*), last_insert_rowid() FROM drafts")
}

func TestSecuredCluster(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{NodeCount: 3, Secure: true})
	const readerPassword = "password-of-the-reader"
	require.NoError(t, clustertest.NewClient(t, cluster).PutUser(t.Context(), api.User{Name: "reader", Role: api.RoleRead}, readerPassword))
	openUserStream := func(token string) *testStream {
		s := openStream(t, cluster.URLs()[0])
		s.client = &http.Client{Transport: &http.Transport{TLSClientConfig: cluster.TLSConfig()}}
		s.header.Set("Authorization", "Bearer "+token)
		return s
	}
	admin, reader := openUserStream(api.DefaultUser+":"+cluster.Password()), openUserStream("reader:"+readerPassword)
	require.WaitUntil(t, clustertest.Timeout, "the node has the new user", func() bool { return reader.sendPipeline("SELECT 1") == "1" })
	openUserStream("reader:wrong").expectResults("401 UNAUTHENTICATED", "SELECT 1")

	const insert = "INSERT INTO notes VALUES (1)"
	admin.expectResults("ok ok ok", "CREATE TABLE notes (id)", "BEGIN", insert)
	reader.expectResults("SQLITE_AUTH SQLITE_AUTH ok SQLITE_AUTH - ok ok 0 SQLITE_AUTH ok", insert, newSequence("PRAGMA foreign_keys=off;"+insert),
		newTransactionBatch("BEGIN", insert), "BEGIN", "SELECT count(*) FROM notes", insert, "COMMIT")
	for _, url := range cluster.URLs()[:2] {
		reader.url, reader.baton = url, admin.baton
		reader.expectResults("400 STREAM_EXPIRED", "COMMIT")
	}
	admin.url = cluster.URLs()[1]
	admin.expectResults("ok", "COMMIT")
	dataSourceName := fmt.Sprintf("https://reader:%s@%s?ca_file=%s", readerPassword, cluster.Nodes()[0].HTTPAddress(), cluster.CAPath())
	expectInteger(t, openDatabase(t, dataSourceName), "SELECT count(*) FROM notes", 1)
}
