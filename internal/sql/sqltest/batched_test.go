package sqltest

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"quorate/internal/harness/require"
	"quorate/internal/query"
)

const batchedSchema = `CREATE TABLE t (id INTEGER PRIMARY KEY, n INT, code TEXT);
	CREATE INDEX t_n ON t (n);
	INSERT INTO t SELECT value * 3 - 300, 0, 'c' || value FROM generate_series(1, 3000);
	CREATE TABLE "odd % name" (a TEXT, b, n INT, PRIMARY KEY (a COLLATE NOCASE, b DESC)) WITHOUT ROWID;
	INSERT INTO "odd % name" SELECT char(65 + value % 5 + value % 2 * 32), iif(value % 3, value, 'v' || value), 0 FROM generate_series(1, 3000);
	CREATE TABLE shadowed (rowid TEXT PRIMARY KEY, n INT);
	INSERT INTO shadowed SELECT value, 0 FROM generate_series(1, 3000);
	CREATE TABLE empty (a, n);
	CREATE VIEW v AS SELECT * FROM t`

func TestBatchedStatementHasTheEffectOfTheAtomicOne(t *testing.T) {
	require.LongRun(t)
	node, serial := newJobNode(t, batchedSchema), newSerialNode(t, batchedSchema)
	two, five := query.NewInteger(2), query.NewInteger(5)
	for _, statement := range []query.Statement{
		{SQL: "UPDATE t SET n = n + 1 -- comment"},
		{SQL: "UPDATE t INDEXED BY t_n SET n = n + ? WHERE n > 0 AND id % ? = 0;", Parameters: []query.Value{two, five}},
		{SQL: "UPDATE main.t AS x SET n = x.n + ?2 WHERE id < 0 OR id % ?1 = 1", Parameters: []query.Value{two, five}},
		{SQL: "UPDATE t SET n = t.n + :a FROM shadowed s WHERE s.oid = t.id", Parameters: []query.Value{two}, Names: []string{"a"}},
		{SQL: `WITH c(v) AS (SELECT 3) UPDATE "odd % name" SET n = n + (SELECT v FROM c)`},
		{SQL: "UPDATE shadowed SET n = n + 1, rowid = rowid || 'x'"},
		{SQL: `DELETE FROM "ODD % NAME" WHERE typeof(b) = 'text'`},
		{SQL: "DELETE FROM shadowed"},
		{SQL: "DELETE FROM empty"},
	} {
		expected := serial.executeRequest(&query.Request{Statements: []query.Statement{statement}})
		requireContains(t, expected, "changed")
		requireEqual(t, node.executeRequest(&query.Request{Statements: []query.Statement{statement}, Batched: true}), expected)
		requireSameContent(t, node.testNode, serial)
	}
	node.requireIntegrity()
}

func TestBatchedStatementVisitsEachRowOnceForAllDirectionsOfAKey(t *testing.T) {
	node, directions := newJobNode(t), []string{"ASC", "DESC"}
	for bits := range 8 {
		node.mustExecute(fmt.Sprintf(`DROP TABLE IF EXISTS t; CREATE TABLE t (a, b, c, n, PRIMARY KEY (a COLLATE NOCASE %s, b %s, c %s)) WITHOUT ROWID;
			INSERT INTO t SELECT char(65 + value %% 3 + value %% 2 * 32), value * value / 9000, value, 0 FROM generate_series(1, 900)`,
			directions[bits&1], directions[bits>>1&1], directions[bits>>2]))
		requireEqual(t, node.executeRequest(newBatchedRequest("UPDATE t SET n = n + 1")), "changed 900, id 0")
		requireEqual(t, node.querySQL("SELECT min(n), max(n) FROM t"), "1,1")
	}
}

// A scan of the whole table in each batch exceeds the timeout.
func TestBatchesSeekInAKeyWithMixedDirections(t *testing.T) {
	require.LongRun(t)
	node := newTestNode(t, `CREATE TABLE t (a, b, n, PRIMARY KEY (a, b DESC)) WITHOUT ROWID;
		INSERT INTO t SELECT 1, -value, 0 FROM generate_series(1, 200000)`)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	requireEqual(t, node.submitCommand(ctx, newCommand(newBatchedRequest("UPDATE t SET n = 1")))(), "changed 200000, id 0")
}

// Rows from a restored file can have keys that a typed statement would convert or refuse.
func TestTypedBatchedStatementComparesKeysAsStored(t *testing.T) {
	for key, value := range map[string]string{
		"a INTEGER PRIMARY KEY, b INT)":                             "value",
		"a TIMESTAMP PRIMARY KEY, b INT) WITHOUT ROWID":             "strftime('%FT%T', value, 'unixepoch')",
		"a UUID PRIMARY KEY, b INT) WITHOUT ROWID":                  "format('%08X-AAAA-AAAA-AAAA-AAAAAAAAAAAA', value)",
		"a NUMERIC(9, 1), b INT, PRIMARY KEY (a, b)) WITHOUT ROWID": "value / 7.0",
		"a INT, b INT, PRIMARY KEY (b, a DESC)) WITHOUT ROWID":      "iif(value % 2, value + 0.5, 'v' || value)",
	} {
		t.Run(key, func(t *testing.T) {
			node := newJobNode(t, "CREATE TABLE t (/* quorate_typed */ n NUMERIC(9, 2), "+key, "INSERT INTO t SELECT 0, "+value+", 1 FROM generate_series(1, 200)")
			request := newBatchedRequest("UPDATE t SET n = n + 1.004")
			request.Statements[0].EnforcesTypes = true
			requireEqual(t, node.executeRequest(request), "changed 200, id 0")
			requireEqual(t, node.querySQL("SELECT min(n), max(n) FROM t"), "1,1")
		})
	}
}

func TestBatchedStatementIsRefusedWithAReason(t *testing.T) {
	node := newJobNode(t, batchedSchema)
	for sql, expected := range map[string]string{
		"INSERT INTO empty VALUES (1, 1)":  "must be UPDATE or DELETE",
		"DELETE FROM t; DELETE FROM empty": "exactly one statement",
		"DELETE FROM t RETURNING id":       "may not have RETURNING",
		"DELETE FROM t WHERE":              "syntax error",
		"DELETE FROM v":                    `no ordinary table named "v"`,
		"DELETE FROM t WHERE n = ?":        "no value for parameter 1",
		"UPDATE empty SET missing = 1":     "no such column",
		"UPDATE t SET ID = id + 1":         `changes column "ID"`,
		"UPDATE t SET (n, oid) = (1, 2)":   `changes column "oid"`,
		`UPDATE "odd % name" SET b = 1`:    `changes column "b"`,
	} {
		requireContains(t, node.executeRequest(newBatchedRequest(sql)), expected)
	}
	requireEqual(t, node.querySQL("SELECT count(*), sum(n) FROM t"), "3000,0")
}

func TestFailedBatchKeepsAndReportsTheEarlierOnes(t *testing.T) {
	node := newJobNode(t, batchedSchema)
	result := node.executeRequest(newBatchedRequest("UPDATE t SET n = iif(id = 6000, json('['), 1)"))
	changedCount := node.queryInteger("SELECT sum(n) FROM t")
	requireContains(t, result, fmt.Sprintf("malformed JSON (earlier batches have changed %d rows", changedCount))
	requireEqual(t, changedCount > 0 && changedCount < 2100, true)
}

// A batch that scanned beyond its range would reach the failing row before the earlier ones are changed.
func TestBatchReadsOnlyItsOwnRange(t *testing.T) {
	node := newJobNode(t, batchedSchema, `CREATE TABLE pairs (a TEXT COLLATE NOCASE, id INT, n, PRIMARY KEY (a, id)) WITHOUT ROWID;
		INSERT INTO pairs SELECT 'same', id, n FROM t;
		CREATE TABLE mixed (a, id INT, c, n, PRIMARY KEY (a, id DESC, c)) WITHOUT ROWID; INSERT INTO mixed SELECT 1, id, 1, n FROM t`)
	for _, sql := range []string{
		"UPDATE t SET n = 1 WHERE json(iif(id = 6000, '[', '1')) AND id <= 8000",
		"UPDATE t SET n = 1 WHERE json(iif(id = 6000, '[', '1')) AND id IN (-297, 6000)",
		"UPDATE t SET n = 1 FROM shadowed s WHERE json(iif(id = 6000, '[', '1')) AND id BETWEEN -900 AND 8000 AND s.oid = 1",
		"UPDATE pairs SET n = 1 WHERE json(iif(id = 6000, '[', '1'))",
		"UPDATE mixed SET n = 1 WHERE json(iif(id = 6000, '[', '1'))",
	} {
		_, count, _ := strings.Cut(node.executeRequest(newBatchedRequest(sql)), "malformed JSON (earlier batches have changed ")
		if count == "" || count[0] == '0' {
			t.Errorf("%s: changed %q before the failure, expected some rows", sql, count)
		}
		for _, paused := range node.listJobs() {
			require.NoError(t, node.Jobs.CancelJob(t.Context(), paused.ID))
		}
	}
}

// slowUpdateSQL needs many batches.
const slowUpdateSQL = "UPDATE t SET n = n + (SELECT count(*) > 0 FROM generate_series(id, id + 400)) WHERE id < 3000"

func (n *jobNode) waitForChangedRows(count int) {
	require.WaitUntil(n.t, time.Minute, "a batch", func() bool { return n.queryInteger("SELECT sum(n) FROM t") >= count })
}

func TestBatchedStatementResumesInEachEpochAndChangesEachRowOnce(t *testing.T) {
	node := newJobNode(t, batchedSchema)
	request := newBatchedRequest(slowUpdateSQL)
	request.IdempotencyKey = "key"
	job, finish := node.pauseAtPhase("changing rows", request)
	other := newBatchedRequest("DELETE FROM t")
	other.IdempotencyKey = request.IdempotencyKey
	requireContains(t, node.executeRequest(other), "already used by a different request")
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	requireContains(t, node.submitCommand(ctx, newCommand(request))(), "continues as job "+job.ID)
	node.restartWriter()
	requireContains(t, finish(), "outcome unknown: the batched statement continues as job "+job.ID)
	for count := 1; count < 1000; count += 100 {
		node.waitForChangedRows(count)
		node.restartWriter()
	}
	requireEqual(t, node.executeRequest(request), "changed 1099, id 0")
	requireEqual(t, node.executeRequest(request), "changed 1099, id 0")
	requireEqual(t, node.querySQL("SELECT count(*) FROM t WHERE n <> (id < 3000)"), "0")
}

func TestCanceledBatchedStatementDoesNotResume(t *testing.T) {
	node := newJobNode(t, batchedSchema)
	request := newBatchedRequest("UPDATE t SET n = (SELECT count(*) FROM generate_series(1, iif(id < 600, 1, 1e18)))")
	getResult := node.submitCommand(t.Context(), newCommand(request))
	node.waitForChangedRows(299)
	require.NoError(t, node.Jobs.CancelJob(t.Context(), node.listJobs()[0].ID))
	requireContains(t, getResult(), "was canceled (earlier batches have changed 299 rows")
	node.restartWriter()
	requireEqual(t, len(node.listJobs()), 0)
}

func TestBatchedStatementFailsOnlyIfItsTableIsReplaced(t *testing.T) {
	const createSQL = "CREATE TABLE t (id INT PRIMARY KEY, n INT) OPTIONS; INSERT INTO t VALUES (1999, 0), (2000, 0)"
	for name, test := range map[string]struct{ sql, expected string }{
		"drop":            {"DROP TABLE t;" + createSQL, "was dropped"},
		"rename":          {"ALTER TABLE t RENAME TO u;" + createSQL, "was dropped"},
		"rename and drop": {"ALTER TABLE t RENAME TO u; DROP TABLE u;" + createSQL, "was dropped"},
		"long write":      {"SELECT count(*) FROM generate_series(1, 100000); DROP TABLE t;" + createSQL, "was dropped"},
		"rebuild":         {"CREATE TABLE u (id INT PRIMARY KEY, n INT) OPTIONS; INSERT INTO u SELECT * FROM t WHERE id > 8; DROP TABLE t; ALTER TABLE u RENAME TO t", "was dropped"},
		"other changes":   {"ALTER TABLE t ADD COLUMN note TEXT; CREATE TABLE u (a); DROP TABLE u", "changed 2000,"},
	} {
		for _, options := range []string{"", "WITHOUT ROWID"} {
			t.Run(name+" "+options, func(t *testing.T) {
				node := newJobNode(t, "CREATE TABLE cost AS SELECT 50000 AS iterations", strings.ReplaceAll(createSQL, "OPTIONS", options),
					"INSERT INTO t SELECT value, 0 FROM generate_series(1, 1998)")
				request := newBatchedRequest("UPDATE t SET n = n + (SELECT count(*) > 0 FROM cost, generate_series(id, id + iterations))")
				request.IdempotencyKey = "key"
				getFirstResult := node.submitCommand(t.Context(), newCommand(request))
				node.waitForChangedRows(1)
				node.restartWriter()
				requireContains(t, getFirstResult(), "continues as job")
				node.mustExecute(strings.ReplaceAll(test.sql, "OPTIONS", options) + "; UPDATE cost SET iterations = 0")
				requireContains(t, node.executeRequest(request), test.expected)
			})
		}
	}
}
