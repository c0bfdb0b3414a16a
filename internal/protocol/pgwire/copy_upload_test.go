package pgwire

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"quorate/internal/harness/require"
)

// uploadRowCount rows of formatUploadRows exceed bulkload.MaxDirectBytes.
const uploadRowCount = 6000

// formatUploadRows returns CSV with a header and the fields id, kind, amount and note. replaced holds other lines by ID.
func formatUploadRows(replaced map[int]string) string {
	var input strings.Builder
	input.WriteString("id,kind,amount,note\n")
	for id := 1; id <= uploadRowCount; id++ {
		line, found := replaced[id]
		if !found {
			line = fmt.Sprintf("%d,%s,%d.5,%s%d", 2*id, []string{"fuel", "toll"}[id%2], id, strings.Repeat("n", 1000), id)
		}
		input.WriteString(line + "\n")
	}
	return input.String()
}

const copyUploadSQL = "COPY t (id, kind, amount, note) FROM STDIN (FORMAT csv, HEADER)"

func copyRows(t *testing.T, client *pgx.Conn, input string) (rowCount int64, _ error) {
	tag, err := client.PgConn().CopyFrom(t.Context(), strings.NewReader(input), copyUploadSQL)
	return tag.RowsAffected(), err
}

func queryText(t *testing.T, client *pgx.Conn, sql string) (text string) {
	t.Helper()
	require.NoError(t, client.QueryRow(t.Context(), sql).Scan(&text))
	return text
}

// requireCleanFile checks the pages of all databases, and that no load has left a hidden table.
func requireCleanFile(t *testing.T, node *testNode, url string) {
	t.Helper()
	require.NoError(t, node.leader.Jobs.WaitForCleanup(t.Context()))
	client := connectClient(t, strings.TrimSuffix(url, "billing")+"quorate")
	actual := queryText(t, client, "PRAGMA integrity_check") + queryText(t, client, "SELECT CAST(count(*) AS TEXT) FROM sqlite_schema WHERE name LIKE 'sqlite_staged%'")
	if actual != "ok0" {
		t.Errorf("the integrity check and the number of hidden tables are %q, expected ok and 0", actual)
	}
}

func TestLargeCopyEqualsASmallOneForEachKindOfTable(t *testing.T) {
	const columns = "kind text NOT NULL, amount numeric(9, 2), note text"
	for _, setup := range []string{
		"CREATE TABLE t (id int PRIMARY KEY, " + columns + " UNIQUE, CHECK (amount > 0)); CREATE INDEX ON t (lower(kind) DESC, amount) WHERE id > 9",
		"CREATE TYPE k AS ENUM ('toll', 'fuel'); CREATE TABLE t (gone int, note text, id bigint, amount float8, kind k, day date DEFAULT '2026-01-01'); ALTER TABLE t DROP gone",
		"CREATE TABLE t (number serial PRIMARY KEY, id int, " + columns + " UNIQUE)",
		"CREATE TABLE t (id int, number bigint GENERATED ALWAYS AS IDENTITY (START 70) PRIMARY KEY, " + columns + "); INSERT INTO t (id, kind) VALUES (0, '')",
		"CREATE TABLE t (number serial PRIMARY KEY, id int, " + columns + "); INSERT INTO t VALUES (9000, 0, '')",
		"CREATE TABLE t (id int, " + columns + ", twice numeric GENERATED ALWAYS AS (2 * amount) STORED)",
		"CREATE TABLE p (kind text PRIMARY KEY); INSERT INTO p VALUES ('fuel'), ('toll'); CREATE TABLE t (id text PRIMARY KEY, " + columns + ", FOREIGN KEY (kind) REFERENCES p)",
		"CREATE TABLE t (id int PRIMARY KEY, " + columns + "); INSERT INTO t VALUES (1, 'first')",
		"CREATE TABLE t (id int PRIMARY KEY, " + columns + "); INSERT INTO t VALUES (777, 'between')",
	} {
		var digests [2]string
		for index, rowsPerCopy := range []int{uploadRowCount, uploadRowCount / 4} {
			node := newTestNode(t)
			url := startPostgresDatabase(t, node)
			client := connectClient(t, url)
			executeSQL(t, client, setup)
			header, body, _ := strings.Cut(formatUploadRows(nil), "\n")
			for lines := strings.SplitAfter(body, "\n"); len(lines) > 1; lines = lines[rowsPerCopy:] {
				rowCount, err := copyRows(t, client, header+"\n"+strings.Join(lines[:rowsPerCopy], ""))
				if err != nil || rowCount != int64(rowsPerCopy) {
					t.Fatalf("%s: COPY reported %d rows and the error %v, expected %d rows", setup, rowCount, err, rowsPerCopy)
				}
			}
			executeSQL(t, client, "INSERT INTO t (id, kind) VALUES (-1, 'toll')")
			digests[index] = queryText(t, client, "SELECT md5(string_agg(t::text, ';' ORDER BY id)) FROM t")
			requireCleanFile(t, node, url)
		}
		if digests[0] != digests[1] {
			t.Errorf("%s: the rows of one large COPY differ from those of four small ones", setup)
		}
	}
}

func TestLargeCopyNamesItsBadRowAndStoresNothing(t *testing.T) {
	node := newTestNode(t)
	url := startPostgresDatabase(t, node)
	client := connectClient(t, url)
	executeSQL(t, client, `CREATE TABLE p (kind text PRIMARY KEY); INSERT INTO p VALUES ('fuel'), ('toll');
		CREATE TABLE t (id int PRIMARY KEY, kind text NOT NULL REFERENCES p, amount numeric(9, 2) CHECK (amount > 0), note text UNIQUE)`)
	for line, expected := range map[string]string{
		"11000,fuel,abc,x": `22P02 COPY t, line 5501, column amount: "abc"`,
		"11000,,1,x":       "23502 COPY t, line 5501",
		"11000,fuel,-1,x":  "23514 COPY t, line 5501",
		"2,fuel,1,x":       "23505 COPY t, line 5501",
		"11000,fuel,1":     `22P04 COPY t, line 5501: "11000,fuel,1"`,
		"11000,port,1,x":   "23503 ",
		"11000,fuel,1," + strings.Repeat("n", 1000) + "7": "23505 COPY t, line 5501",
	} {
		_, err := copyRows(t, client, formatUploadRows(map[int]string{5500: line}))
		if failure, found := errors.AsType[*pgconn.PgError](err); !found || failure.Code+" "+failure.Where != expected {
			t.Errorf("line %.20q: error %#v, expected %s", line, err, expected)
		}
		if count := queryText(t, client, "SELECT count(*)::text FROM t"); count != "0" {
			t.Errorf("line %.20q: the table has %s rows, expected 0", line, count)
		}
	}
	requireCleanFile(t, node, url)
}

func TestLargeCopyIsPartOfItsTransaction(t *testing.T) {
	const createSQL, countSQL = "CREATE TABLE t (id int NOT NULL, kind text, amount numeric, note text)", "SELECT count(*)::text FROM t"
	node := newTestNode(t)
	url := startPostgresDatabase(t, node)
	client, observer := connectClient(t, url), connectClient(t, url)
	executeSQL(t, client, createSQL)
	for _, test := range []struct{ before, after, expected string }{
		{"BEGIN", "ROLLBACK", "0"},
		{"BEGIN; SAVEPOINT s", "ROLLBACK TO s; INSERT INTO t VALUES (1); COMMIT", "1"},
		{"BEGIN; TRUNCATE t", "DELETE FROM t WHERE id = 2; CREATE INDEX ON t (amount); COMMIT", "5999"},
		{"BEGIN; DROP TABLE t; " + createSQL, "ALTER TABLE t ADD PRIMARY KEY (id); INSERT INTO t VALUES (3); COMMIT", "6001"},
	} {
		formerCount := queryText(t, observer, countSQL)
		executeSQL(t, client, test.before)
		_, err := copyRows(t, client, formatUploadRows(nil))
		require.NoError(t, err)
		if own, other := queryText(t, client, countSQL), queryText(t, observer, countSQL); own != "6000" || other != formerCount {
			t.Errorf("%s: the transaction sees %s rows and another %s, expected 6000 and %s", test.before, own, other, formerCount)
		}
		if executeSQL(t, client, test.after); queryText(t, observer, countSQL) != test.expected {
			t.Errorf("%s: the table has %s rows, expected %s", test.after, queryText(t, observer, countSQL), test.expected)
		}
		requireCleanFile(t, node, url)
	}
}

func TestLargeBinaryCopyReturnsWhatWasCopiedOut(t *testing.T) {
	client := connectClient(t, startPostgresDatabase(t, newTestNode(t)))
	executeSQL(t, client, `CREATE TABLE source AS SELECT n AS id, repeat('x', 1000) AS note, ARRAY[n] AS numbers, to_jsonb(n) AS document,
		n * interval '1 hour' AS duration FROM generate_series(1, 6000) AS n; CREATE TABLE t (LIKE source); CREATE INDEX ON t (numbers, document, duration)`)
	var data bytes.Buffer
	_, err := client.PgConn().CopyTo(t.Context(), &data, "COPY source TO STDOUT (FORMAT binary)")
	require.NoError(t, err)
	_, err = client.PgConn().CopyFrom(t.Context(), &data, "COPY t FROM STDIN (FORMAT binary)")
	require.NoError(t, err)
	if count := queryText(t, client, "SELECT count(*)::text FROM source JOIN t USING (numbers, document, duration, id, note)"); count != "6000" {
		t.Errorf("%s rows equal their source, expected 6000", count)
	}
}

func TestLargeCopyNamesTheLineAtWhichAnIndexExpressionFails(t *testing.T) {
	client := connectClient(t, startPostgresDatabase(t, newTestNode(t)))
	executeSQL(t, client, "CREATE TABLE t (id int PRIMARY KEY, kind text, amount numeric, note text); CREATE INDEX ON t ((1 / (id - 10000)))")
	_, err := copyRows(t, client, formatUploadRows(nil))
	if failure, found := errors.AsType[*pgconn.PgError](err); !found || failure.Code+" "+failure.Where != "22012 COPY t, line 5001" {
		t.Errorf("error = %#v, expected 22012 at line 5001", err)
	}
}

// The statement needs milliseconds in linear time, and 400 million steps in quadratic time.
func TestKnownBugEachParentOfADeferredViolationScansTheChildren(t *testing.T) {
	client := connectClient(t, startPostgresDatabase(t, newTestNode(t)))
	executeSQL(t, client, "CREATE TABLE p (id int PRIMARY KEY); CREATE TABLE c (parent int REFERENCES p DEFERRABLE INITIALLY DEFERRED)")
	executeSQL(t, client, "BEGIN; INSERT INTO c SELECT generate_series(1, 20000); SET LOCAL statement_timeout = '500ms'")
	_, err := client.Exec(t.Context(), "INSERT INTO p SELECT generate_series(1, 20000)")
	require.KnownBug(t, "bulk-3", err)
}

const copyParentSchema = `CREATE TABLE p (kind text PRIMARY KEY); INSERT INTO p VALUES ('fuel'), ('toll'), ('unused');
	CREATE TABLE t (id int PRIMARY KEY, kind text REFERENCES p, amount numeric, note text); SET lock_timeout = '20ms'`

func requireLockTimeout(t *testing.T, err error) {
	t.Helper()
	if failure, found := errors.AsType[*pgconn.PgError](err); !found || failure.Code != "55P03" {
		t.Fatalf("error = %v, expected 55P03", err)
	}
}

func TestLargeCopyInATransactionLocksItsParents(t *testing.T) {
	url := startPostgresDatabase(t, newTestNode(t))
	client, other := connectClient(t, url), connectClient(t, url)
	executeSQL(t, other, copyParentSchema)
	executeSQL(t, client, "BEGIN")
	_, err := copyRows(t, client, formatUploadRows(nil))
	require.NoError(t, err)
	_, err = other.Exec(t.Context(), "DELETE FROM p WHERE kind = 'toll'")
	requireLockTimeout(t, err)
	executeSQL(t, other, "DELETE FROM p WHERE kind = 'unused'; INSERT INTO p VALUES ('new')")
	executeSQL(t, client, "COMMIT")
}

func TestLargeCopyWaitsForTheDeletionOfAParent(t *testing.T) {
	url := startPostgresDatabase(t, newTestNode(t))
	client, other := connectClient(t, url), connectClient(t, url)
	executeSQL(t, client, copyParentSchema)
	executeSQL(t, other, "BEGIN")
	executeSQL(t, other, "DELETE FROM p WHERE kind = 'toll'")
	_, copyError := copyRows(t, client, formatUploadRows(nil))
	executeSQL(t, other, "COMMIT")
	if count := queryText(t, other, "SELECT count(*)::text FROM t WHERE kind NOT IN (SELECT kind FROM p)"); count != "0" {
		t.Fatalf("%s rows have no parent, expected 0", count)
	}
	requireLockTimeout(t, copyError)
}
