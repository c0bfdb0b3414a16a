package sqltest

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"quorate/api"
	"quorate/internal/harness/require"
	"quorate/internal/query"
	"quorate/internal/service"
	"quorate/internal/sql/sqlstate"
)

const (
	createOrderSQL = "CREATE TABLE orders (id serial PRIMARY KEY, code text UNIQUE)"
	insertOrderSQL = "INSERT INTO orders DEFAULT VALUES RETURNING id"
)

func requireCode(t *testing.T, err error, expected sqlstate.Code) {
	t.Helper()
	if failure, found := errors.AsType[*query.Error](err); !found || failure.Code != expected {
		t.Fatalf("error = %#v, expected SQLSTATE %s", err, expected)
	}
}

func (t testTransaction) runPostgres(d PostgresDatabase, sql string) string {
	t.node.t.Helper()
	var collector query.Collector
	require.NoError(t.node.t, t.Run(context.Background(), d.NewStatement(sql), &collector))
	text, err := FormatResult(collector.Results[0])
	require.NoError(t.node.t, err)
	return text
}

func TestNewClusterStoresDatabasePostgresWithItsFirstChange(t *testing.T) {
	node := newTestNode(t, "CREATE TABLE plain (a)")
	d := PostgresDatabase{node.Leader, query.NewSettings("postgres", "postgres", nil)}
	requireEqual(t, d.MustRun("SELECT current_schema"), "public")
	requireEqual(t, node.querySQL("SELECT count(*) FROM sqlite_schema"), "1")
	other := node.CreateDatabase("other")
	node.restartWriter()
	d.MustRun(createOrderSQL)
	requireEqual(t, d.MustRun("SELECT datname FROM pg_database ORDER BY 1"), "other\npostgres")
	other.MustRun("DROP DATABASE postgres")
	_, err := d.Run("SELECT 1")
	requireCode(t, err, sqlstate.InvalidCatalogName)
	requireEqual(t, node.querySQL("SELECT count(*) FROM sqlite_schema WHERE name GLOB 'quorate_pg_[0-9]*'"), "0")
}

func TestSQLiteDialectCannotUsePostgresTables(t *testing.T) {
	node := newTestNode(t, "CREATE TABLE plain (a)")
	d := node.CreateDatabase("shop", createOrderSQL, insertOrderSQL)
	table := "quorate_pg_" + d.MustRun("SELECT relfilenode FROM pg_class WHERE relname = 'orders'")
	for _, sql := range []string{
		"SELECT * FROM @", "SELECT count(*) FROM @", "INSERT INTO @ VALUES (5, x'00')", "UPDATE @ SET c2 = 1", "DELETE FROM @", "DROP TABLE @",
		"ALTER TABLE @ ADD x", "ALTER TABLE @ RENAME TO mine", "CREATE INDEX i ON @ (c2)", "CREATE TRIGGER g AFTER INSERT ON @ BEGIN SELECT 1; END",
		"CREATE VIEW v AS SELECT * FROM @; SELECT * FROM v", "DELETE FROM QUORATE_PG_CATALOG", "CREATE TABLE quorate_pg_99999 (a)",
		"ALTER TABLE plain RENAME TO quorate_pg_99999", "SELECT pg_call_volatile(1574, 16388)", "SELECT * FROM quorate_rows(x'00')",
		"CREATE VIRTUAL TABLE words USING fts5(c2, content='@')",
		"CREATE TABLE child (a REFERENCES @); INSERT INTO child VALUES (1)", "CREATE TABLE checked (a CHECK (pg_call(1, a)))",
	} {
		if result := node.executeAtomic(strings.ReplaceAll(sql, "@", table)); !strings.Contains(result, "not available in database quorate") {
			t.Errorf("%s: result = %q, expected a refusal", sql, result)
		}
	}
	node.mustExecute("ANALYZE", "REINDEX")
	node.requireIntegrity()
	requireEqual(t, d.MustRun("SELECT id FROM orders"), "1")
}

func TestPostgresSchemaChangeNeedsItsRole(t *testing.T) {
	node := newTestNode(t)
	d := node.CreateDatabase("shop", createOrderSQL)
	for sql, isDenied := range map[string]bool{insertOrderSQL: false, "TRUNCATE orders": true, "CREATE SCHEMA s": true, "SELECT 1 INTO t": true, "ANALYZE": true} {
		statement := d.NewStatement(sql)
		statement.DeniesSchemaChange = true
		if result := node.executeRequest(&query.Request{Statements: []query.Statement{*statement}}); strings.Contains(result, "not authorized") != isDenied {
			t.Errorf("%s: result = %q, expected a denial: %t", sql, result, isDenied)
		}
	}
}

func TestCachedPlanFollowsSchemaAndSearchPath(t *testing.T) {
	node := newTestNode(t)
	const selectSQL = "SELECT * FROM t WHERE a > $1 ORDER BY 1 LIMIT 5"
	d := node.CreateDatabase("shop", "CREATE TABLE t AS SELECT 1 AS a", "CREATE SCHEMA clerk", "CREATE TABLE clerk.t AS SELECT 2 AS a")
	other := node.CreateDatabase("other", "CREATE TABLE t AS SELECT 3 AS a")
	clerk := PostgresDatabase{node.Leader, query.NewSettings("shop", "clerk", nil)}
	for range 3 {
		requireEqual(t, d.MustRun(selectSQL, "0")+clerk.MustRun(selectSQL, "0")+other.MustRun(selectSQL, "0"), "123")
		requireEqual(t, d.MustRun("SELECT * FROM (VALUES (1, 9), (2, 8)) v ORDER BY 1 LIMIT 1"), "1|9")
		requireEqual(t, d.MustRun("SELECT * FROM (VALUES (1, 9), (3, 7)) v ORDER BY 2 LIMIT 1"), "3|7")
	}
	open := node.beginTransaction()
	open.runPostgres(d, "ALTER TABLE t ADD b text DEFAULT 'uncommitted'")
	requireEqual(t, open.runPostgres(d, "SELECT * FROM t"), "1|uncommitted")
	requireEqual(t, d.MustRun("SELECT * FROM t"), "1")
	open.Rollback()
	d.MustRun("ALTER TABLE t ADD c int DEFAULT 4")
	requireEqual(t, d.MustRun("SELECT * FROM t"), "1|4")
	d.MustRun("ALTER SCHEMA clerk RENAME TO former") // It changes only the catalog.
	requireEqual(t, clerk.MustRun(selectSQL, "0"), "1|4")
}

func TestSchemaChangesInTwoDatabasesDoNotConflict(t *testing.T) {
	node := newTestNode(t)
	d, other := node.CreateDatabase("shop"), node.CreateDatabase("other")
	open := node.beginTransaction()
	open.runPostgres(d, createOrderSQL)
	requireEqual(t, open.runPostgres(d, insertOrderSQL), "1")
	other.MustRun(createOrderSQL)
	requireEqual(t, other.MustRun(insertOrderSQL), "1")
	require.NoError(t, open.commitToNode())
	requireEqual(t, d.MustRun(insertOrderSQL)+other.MustRun(insertOrderSQL), "22")
}

// The tables of the two open transactions have the same name in SQLite until one of them commits.
func TestConcurrentlyCreatedTablesDoNotShareRowids(t *testing.T) {
	const createSQL = "CREATE TABLE copied AS SELECT count(*) FROM orders"
	node := newTestNode(t)
	d, other := node.CreateDatabase("shop", createOrderSQL), node.CreateDatabase("other", createOrderSQL)
	first, second := node.beginReadCommitted(), node.beginReadCommitted()
	first.runPostgres(other, createSQL)
	second.runPostgres(d, createSQL)
	first.mustCommit()
	second.mustCommit()
	d.MustRun("INSERT INTO copied VALUES (1)")
	requireEqual(t, d.MustRun("SELECT * FROM copied ORDER BY 1"), "0\n1")
}

func TestSequenceLeavesNoGapAtRestartOrRepetition(t *testing.T) {
	node := newJobNode(t)
	d := node.CreateDatabase("shop", createOrderSQL)
	requireEqual(t, d.MustRun(insertOrderSQL), "1")
	node.restartWriter()
	requireEqual(t, d.MustRun(insertOrderSQL), "2")
	d.MustRun("INSERT INTO orders (code) SELECT 'c' || n FROM generate_series(1, 20000) n") // The writer abandons it for a job.
	if startedCount, _ := node.Jobs.CountJobs(); startedCount == 0 {
		t.Fatal("the insertion did not run as a job")
	}
	requireEqual(t, d.MustRun("SELECT count(*), max(id), (SELECT last_value FROM orders_id_seq) FROM orders"), "20002|20002|20002")
}

func TestRepeatedStatementAtReadCommittedKeepsItsSequenceValues(t *testing.T) {
	node := newTestNode(t)
	d := node.CreateDatabase("shop", createOrderSQL)
	first, second := node.beginReadCommitted(), node.beginReadCommitted()
	requireEqual(t, first.runPostgres(d, "INSERT INTO orders (code) VALUES ('a') RETURNING id"), "1")
	isWaiting, getResult := node.startCall(func() string {
		return second.runPostgres(d, "INSERT INTO orders (code) VALUES ('a'), ('b') ON CONFLICT DO NOTHING RETURNING id")
	})
	first.mustCommit()
	requireEqual(t, isWaiting, true)
	requireEqual(t, getResult(), "3")
	requireEqual(t, second.runPostgres(d, insertOrderSQL), "4")
	second.mustCommit()
	requireEqual(t, d.MustRun(insertOrderSQL), "5")
}

func TestKeyedTransactionIsRepeatableUnlessItsClientSawASequenceValue(t *testing.T) {
	for _, options := range []service.TransactionOptions{{}, readCommittedOptions} {
		node := newTestNode(t)
		d := node.CreateDatabase("shop", createOrderSQL)
		commitWithKey := func(sql string) error {
			open := node.beginWithOptions(options)
			open.runPostgres(d, sql)
			return open.Commit(t.Context(), sql)
		}
		for range 2 {
			require.NoError(t, commitWithKey("INSERT INTO orders DEFAULT VALUES"))
		}
		require.NoError(t, commitWithKey(insertOrderSQL))
		requireContains(t, fmt.Sprint(commitWithKey(insertOrderSQL)), "already used")
		requireEqual(t, d.MustRun("SELECT id FROM orders ORDER BY id"), "1\n3")
	}
}

func TestTransactionKeepsItsSequenceValuesOnTheNextLeader(t *testing.T) {
	node := newTestNode(t)
	d := node.CreateDatabase("shop", createOrderSQL)
	open := node.beginWithOptions(service.TransactionOptions{IsResumable: true})
	requireEqual(t, open.runPostgres(d, insertOrderSQL), "1")
	requireEqual(t, open.runPostgres(d, "SELECT nextval('orders_id_seq')"), "2")
	open.runPostgres(d, "INSERT INTO orders (code) VALUES ('unseen')")
	node.restartWriter()
	options := service.TransactionOptions{IsResumable: true, ResumedLog: open.ExportLog()}
	open.Suspend()
	requireEqual(t, d.MustRun("SELECT nextval('orders_id_seq') > 3"), "t")
	require.NoError(t, node.beginWithOptions(options).commitToNode())
	requireEqual(t, d.MustRun("SELECT id FROM orders ORDER BY id"), "1\n3")
}

func TestConcurrentSequenceValuesAreUniqueAcrossEpochs(t *testing.T) {
	const clientCount, epochCount, drawsPerEpoch = 4, 5, 40
	node := newTestNode(t)
	d := node.CreateDatabase("shop", "CREATE SEQUENCE s")
	var values []string
	var mutex sync.Mutex
	for range epochCount {
		var clients sync.WaitGroup
		for client := range clientCount {
			clients.Go(func() {
				open := node.beginTransaction()
				defer open.Rollback()
				for range drawsPerEpoch {
					var value string
					if client%2 == 0 {
						value = d.MustRun("SELECT nextval('s')")
					} else {
						value = open.runPostgres(d, "SELECT nextval('s')")
					}
					mutex.Lock()
					values = append(values, value)
					mutex.Unlock()
				}
			})
		}
		clients.Wait()
		node.restartWriter()
	}
	slices.Sort(values)
	requireEqual(t, len(slices.Compact(values)), clientCount*epochCount*drawsPerEpoch)
}

func TestPostgresIndexIsBuiltWhileTheTableChanges(t *testing.T) {
	for _, sql := range []string{
		"CREATE UNIQUE INDEX ON parcel (lower(code)) WHERE state = ANY ('{new,sent}')", "CREATE INDEX CONCURRENTLY ON parcel (weight DESC)",
		"ALTER TABLE parcel ADD UNIQUE (code)", "REINDEX TABLE parcel",
	} {
		t.Run(sql, func(t *testing.T) {
			node := newJobNode(t)
			d := node.CreateDatabase("shop", "CREATE TYPE state AS ENUM ('new', 'sent')",
				"CREATE TABLE parcel (id serial PRIMARY KEY, code text, weight numeric UNIQUE, state state DEFAULT 'new')",
				"INSERT INTO parcel (code, weight) SELECT 'c' || n, n / 10.0 FROM generate_series(1, 20000) n")
			node.waitForCleanup()
			job, finish := node.pauseAtPhase("building", &query.Request{Statements: []query.Statement{*d.NewStatement(sql)}})
			requireEqual(t, job.Kind, api.JobSchemaChange)
			for index := range 3 {
				d.MustRun("INSERT INTO parcel (code, weight) VALUES ($1, $2)", fmt.Sprint("added", index), fmt.Sprint(-index))
			}
			d.MustRun("DELETE FROM parcel WHERE id = 7")
			longWriteCount := node.countPhase("executing")
			requireEqual(t, finish(), "changed 0, id 0")
			requireEqual(t, node.countPhase("executing"), longWriteCount) // The job has not fallen back to a long write.
			node.waitForCleanup()
			node.requireIntegrity()
			requireEqual(t, d.MustRun("SELECT count(*) FROM parcel WHERE weight < 1"), "11")
		})
	}
}

func TestLongPostgresSchemaChangesRunAsJobs(t *testing.T) {
	node := newJobNode(t)
	d := node.CreateDatabase("shop", "CREATE TABLE parent AS SELECT n AS id, n::text AS code FROM generate_series(20000, 1, -1) n",
		"CREATE TABLE child AS SELECT id AS parent_id FROM parent", "ALTER TABLE parent ADD PRIMARY KEY (id), ADD number serial",
		"ALTER TABLE child ADD FOREIGN KEY (parent_id) REFERENCES parent", "ALTER TABLE parent ALTER code TYPE int USING code::int", "ANALYZE")
	requireEqual(t, d.MustRun("SELECT count(*), sum(code - id), max(number), nextval('parent_number_seq') FROM parent"), "20000|0|20000|20001")
	_, err := d.Run("DELETE FROM parent WHERE id = 5")
	requireCode(t, err, sqlstate.ForeignKeyViolation)
	_, err = d.Run("ALTER TABLE child ADD CHECK (parent_id > 1)")
	requireCode(t, err, sqlstate.CheckViolation)
	_, err = d.Run("CREATE UNIQUE INDEX ON child ((parent_id / 2))")
	requireCode(t, err, sqlstate.UniqueViolation)
	d.MustRun("TRUNCATE parent, child")
	requireEqual(t, d.MustRun("SELECT count(*) FROM parent"), "0")
	node.waitForCleanup()
	node.requireIntegrity()
}

func TestNestedCompositeTypesHaveALimitedFieldCount(t *testing.T) {
	d := newTestNode(t).CreateDatabase("shop", "CREATE TYPE pair0 AS (id int)")
	_, err := d.Run(`DO $$ BEGIN FOR level IN 1..40 LOOP
		EXECUTE format('CREATE TYPE pair%s AS (first pair%2$s, second pair%2$s)', level, level - 1); END LOOP; END $$`)
	requireCode(t, err, sqlstate.ProgramLimitExceeded)
}
