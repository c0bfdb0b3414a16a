package pgwire

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/query"
	"quorate/internal/sql/types"
)

const (
	lowerCaseID   = "'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11'"
	invoiceSchema = `CREATE TABLE invoices (n INTEGER PRIMARY KEY, id UUID UNIQUE, at TIMESTAMPTZ, paid BOOLEAN, starts TIMESTAMP, ends TIMESTAMP, CHECK (starts > ends));
		CREATE INDEX by_at ON invoices (at); CREATE INDEX by_paid ON invoices (n) WHERE paid;
		CREATE TABLE runs (cutoff TIMESTAMP);
		CREATE VIEW early AS SELECT n FROM invoices WHERE ends < CURRENT_TIMESTAMP AND starts < '2026-03-01 09:30:00';
		CREATE VIEW times AS SELECT starts FROM invoices UNION ALL SELECT cutoff FROM runs;
		INSERT INTO runs VALUES ('2026-03-01 09:00:00');
		CREATE TRIGGER expire AFTER INSERT ON runs BEGIN DELETE FROM invoices WHERE starts < new.cutoff; END`
	// Only the middle row has other forms.
	invoiceRows = `INSERT INTO invoices VALUES (1, NULL, '2020-01-01 00:00:00', 0, NULL, NULL),
		(2, upper(` + lowerCaseID + `), '2026-03-01T09:00:00Z', 'true', '2026-03-01T09:00:00', '2020-01-01 00:00:00'),
		(3, NULL, '2026-03-01 10:00:00', 0, NULL, NULL)`
)

func TestValueInAnotherFormIsNeverMissed(t *testing.T) {
	tests := []struct{ sql, expected string }{
		{"SELECT n FROM invoices WHERE id = " + lowerCaseID, "SELECT 1"},
		{"SELECT n FROM invoices WHERE at BETWEEN '2026-03-01' AND '2026-03-01 09:30'", "SELECT 1"},
		{"SELECT n FROM (SELECT n FROM invoices ORDER BY at LIMIT 2) WHERE n = 2", "SELECT 1"},
		{"SELECT n FROM invoices WHERE paid", "SELECT 1"},
		{"SELECT n FROM invoices WHERE at IN (SELECT cutoff FROM runs)", "SELECT 1"},
		{"SELECT n FROM runs CROSS JOIN invoices ON at = cutoff", "SELECT 1"},
		{"SELECT 1 FROM runs LEFT JOIN invoices ON starts = cutoff WHERE n IS NULL", "SELECT 0"},
		{"SELECT * FROM early", "SELECT 1"},
		{"SELECT * FROM times WHERE starts = '2026-03-01 09:00'", "SELECT 2"},
		{"INSERT INTO invoices (id) VALUES (" + lowerCaseID + ") ON CONFLICT DO NOTHING", "INSERT 0 0"},
		{"UPDATE invoices SET id = " + lowerCaseID + " WHERE n = 1", "23505"},
		{"UPDATE invoices SET ends = '2026-03-01 10:00' WHERE n = 2", "23514"},
		{"INSERT INTO runs VALUES ('2026-03-01 10:00'); SELECT n FROM invoices", "SELECT 2"},
	}
	for _, isTranslated := range []bool{true, false} {
		node := newTestNode(t)
		_, url := startServer(t, node, Options{})
		client := connectClient(t, url)
		if isTranslated {
			executeSQL(t, client, invoiceSchema)
		} else {
			executeUntranslated(t, node, invoiceSchema)
		}
		executeUntranslated(t, node, invoiceRows)
		for _, prefix := range []string{"BEGIN; ", ""} { // The transactions run before the form indexes exist.
			for _, test := range tests {
				if actual := runGenerated(t, client, prefix+test.sql, nil); actual.failure == nil || actual.failure.Code != "42804" {
					t.Errorf("translated schema %t: %s%s gave %s, expected 42804", isTranslated, prefix, test.sql, actual.text)
				}
				executeSQL(t, client, "ROLLBACK")
			}
		}
		executeSQL(t, client, "UPDATE invoices SET id = id; UPDATE invoices SET at = at, paid = paid, starts = starts")
		for _, test := range tests {
			if actual := runGenerated(t, client, test.sql, nil).text; !strings.Contains(actual, test.expected) {
				t.Errorf("translated schema %t: %s gave %s after the conversion, expected %s", isTranslated, test.sql, actual, test.expected)
			}
		}
	}
}

// preconditionNode counts the preconditions of queries that name no index.
type preconditionNode struct {
	*testNode
	scanCount atomic.Int64
}

func (n *preconditionNode) Query(ctx context.Context, request *query.Request, results query.ResultWriter) error {
	precondition := request.Statements[0].Precondition
	n.scanCount.Add(int64(strings.Count(precondition, " FROM ") - strings.Count(precondition, " INDEXED BY ")))
	return n.testNode.Query(ctx, request, results)
}

func TestFormIndexesFollowMigrations(t *testing.T) {
	node := &preconditionNode{testNode: newTestNode(t)}
	_, url := startServer(t, node, Options{})
	client := connectClient(t, url)
	for _, step := range []struct{ migration, sql, expectedIndexes string }{
		{"CREATE TABLE t (n INTEGER, at TIMESTAMP)", "SELECT * FROM t WHERE at > now()", "SELECT 0"},
		{"CREATE INDEX by_at ON t (at)", "SELECT * FROM t WHERE at > now()", "SELECT 1"},
		{`ALTER TABLE t RENAME TO old; ALTER TABLE old RENAME at TO "a@'b"; ANALYZE`, `SELECT min("a@'b") FROM old`, "SELECT 1"},
		{"CREATE TABLE t (at TIMESTAMP PRIMARY KEY) WITHOUT ROWID", "SELECT min(at) FROM t", "SELECT 2"},
		{`DROP INDEX by_at; ALTER TABLE old DROP COLUMN "A@'b"`, "SELECT * FROM old", "SELECT 1"},
	} {
		executeUntranslated(t, node.testNode, step.migration)
		executeSQL(t, client, step.sql)
		indexes := runGenerated(t, client, "SELECT name FROM sqlite_schema WHERE name GLOB 'quorate_form_*'", nil).text
		if !strings.HasPrefix(indexes, step.expectedIndexes) || node.scanCount.Load() != 0 {
			t.Fatalf("after %s: %d scans and the indexes %s, expected no scan and %s", step.migration, node.scanCount.Load(), indexes, step.expectedIndexes)
		}
	}
}

func TestDumpedFormIndexCanBeReplayed(t *testing.T) {
	_, url := startServer(t, newTestNode(t), Options{})
	client := connectClient(t, url)
	executeSQL(t, client, "CREATE TABLE t (id UUID PRIMARY KEY, d DATE); CREATE INDEX by_d ON t (d)")
	var dump string
	require.NoError(t, client.QueryRow(t.Context(), "SELECT group_concat(sql, ';') FROM sqlite_schema").Scan(&dump))
	executeSQL(t, client, "DROP TABLE t; "+dump)
	indexes := runGenerated(t, client, "SELECT min(d), min(id) FROM t; SELECT name FROM sqlite_schema WHERE name GLOB 'quorate_form_*'", nil).text
	if !strings.HasPrefix(indexes, "SELECT 2") {
		t.Errorf("form indexes %s, expected 2", indexes)
	}
}

func TestRetryUnderAnIdempotencyKeyIgnoresANewFormIndex(t *testing.T) {
	node := newTestNode(t)
	_, url := startServer(t, node, Options{})
	client := connectClient(t, url)
	executeSQL(t, client, "CREATE TABLE t (id UUID PRIMARY KEY)")
	for range 2 {
		executeSQL(t, client, "SET quorate.idempotency_key = 'k'; INSERT INTO t VALUES ("+lowerCaseID+")")
		executeUntranslated(t, node, "DROP INDEX IF EXISTS quorate_form_t_id")
	}
}

func TestFormConditionSelectsExactlyTheReadableValuesInOtherForms(t *testing.T) {
	node, random := newTestNode(t), rand.New(rand.NewPCG(1, 0))
	const alphabet = "001246 -/:.+TZA{}"
	for kind, examples := range [types.KindCount][]string{
		types.Date: {"2026-03-01"}, types.Time: {"20:00:00", "04:20:30.123456"}, types.UUID: {strings.Trim(lowerCaseID, "'")},
		types.Timestamptz: {"2026-03-01 20:00:00", "2026-03-01 04:20:30.123456", "2026-03-01 04:20:30.5"},
	} {
		kind := types.Kind(kind)
		for index := range 4000 * len(examples) {
			text := []byte(examples[index%len(examples)])
			for range random.IntN(4) {
				offset := random.IntN(len(text) + 1)
				text = slices.Replace(text, offset, min(len(text), offset+random.IntN(2)), []byte{alphabet[random.IntN(len(alphabet))]}[:random.IntN(2)]...)
			}
			canonical, err := kind.ParseText(text)
			if err != nil {
				continue
			}
			var collector query.Collector
			statement := query.Statement{SQL: "SELECT " + kind.FormatOtherFormCondition("?1"), Parameters: []query.Value{query.NewTextBytes(text)}}
			require.NoError(t, node.leader.Query(t.Context(), &query.Request{Statements: []query.Statement{statement}}, &collector))
			expected := string(canonical.Bytes()) != string(text)
			isSelected, isComparable := collector.Results[0].Rows[0][0].Integer() == 1, kind.IsComparable(statement.Parameters[0])
			if isSelected != expected || isComparable == expected {
				t.Fatalf("%s %q: selected %t and comparable %t, expected %t and %t", kind, text, isSelected, isComparable, expected, !expected)
			}
		}
	}
}
