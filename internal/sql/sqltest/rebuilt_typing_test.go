package sqltest

import (
	"strings"
	"testing"

	"quorate/internal/query"
)

func TestRebuildChangesTypingOnlyWithAMarker(t *testing.T) {
	const (
		swap        = "; INSERT INTO copied SELECT * FROM t; DROP TABLE T; ALTER TABLE main.copied RENAME TO `T`"
		renameFirst = "ALTER TABLE t RENAME TO old; CREATE TABLE t "
		copyBack    = "; INSERT INTO t SELECT * FROM old; DROP TABLE old"
		recreate    = "DROP TABLE t; CREATE TABLE t (net NUMERIC UNIQUE CHECK (net > 0)); INSERT INTO t VALUES (50)"
		refused     = ""
	)
	for name, test := range map[string]struct{ sql, expected string }{
		"NoMarker":             {"CREATE TABLE copied (`net` numeric)" + swap, refused},
		"AutomaticMarker":      {"CREATE TABLE copied (net NUMERIC)" + swap, refused},
		"CreateAsSelect":       {"CREATE TABLE copied AS SELECT 1 AS net WHERE 0" + swap, refused},
		"RenameFirst":          {renameFirst + "(net NUMERIC)" + copyBack, refused},
		"CopyTwice":            {"CREATE TABLE old (net); INSERT INTO old SELECT * FROM t; DROP TABLE t; CREATE TABLE t (net NUMERIC)" + copyBack, refused},
		"MarkerOfAnotherTable": {"CREATE TABLE other (/* quorate_untyped */ n); CREATE TABLE copied (net NUMERIC)" + swap, refused},
		"PendingRename":        {"CREATE TABLE New_t (net NUMERIC); DROP TABLE t", refused},
		"PendingSwap":          {"CREATE TABLE t_new (net NUMERIC); ALTER TABLE t RENAME TO old", refused},
		"TypedComment":         {"CREATE TABLE copied (/* quorate_typed */ net NUMERIC)" + swap, "9.5"},
		"TypedRenameFirst":     {renameFirst + "(/* quorate_typed */ net NUMERIC)" + copyBack, "9.5"},
		"LaterConstraint":      {"CREATE TABLE copied (net NUMERIC)" + swap + "; ALTER TABLE t ADD CONSTRAINT quorate_typed CHECK (1)", "9.5"},
		"RolledBack":           {"SAVEPOINT s; CREATE TABLE copied (net NUMERIC)" + swap + "; ROLLBACK TO s; RELEASE s", "9.5"},
		"UntypedComment":       {"CREATE TABLE copied (/* quorate_untyped */ net NUMERIC)" + swap, "9"},
		"UntypedConstraint":    {"CREATE TABLE copied (net NUMERIC, CONSTRAINT \"quorate_untyped\" CHECK (1))" + swap, "9"},
		"UntypedTable":         {"ALTER TABLE t ADD CONSTRAINT quorate_untyped CHECK (1); CREATE TABLE copied (net NUMERIC)" + swap, "9"},
		"NewTable":             {recreate, "9"},
		"NewTableAsSource":     {recreate + "; CREATE TABLE child (net REFERENCES t (net)); INSERT INTO child SELECT * FROM t", "9"},
	} {
		t.Run(name, func(t *testing.T) {
			buildRequest := func(sql string) *query.Request {
				return &query.Request{Statements: []query.Statement{{SQL: sql, EnforcesTypes: true}}}
			}
			node := newTestNode(t, "CREATE TABLE t (/* quorate_typed */ net NUMERIC)", "INSERT INTO t VALUES (50)")
			result := node.executeRequest(buildRequest(test.sql))
			if isRefused := strings.Contains(result, "would make the typed table"); isRefused != (test.expected == refused) {
				t.Fatalf("result = %q, expected a refusal: %t", result, !isRefused)
			}
			if test.expected == refused {
				requireEqual(t, node.querySQL("SELECT name FROM sqlite_schema"), "t")
				test.expected = "9.5"
			} else if strings.Contains(result, "error") {
				t.Fatalf("result = %q, expected no error", result)
			}
			requireEqual(t, node.queryRequest(buildRequest("SELECT net * 19 / 100 FROM t")), test.expected)
		})
	}
}

func TestLongRebuildWithoutMarkerIsRefused(t *testing.T) {
	node := newJobNode(t, retiringSchema, bulkInsertSQL)
	result := node.executeAtomic("CREATE TABLE copied (id, n); INSERT INTO copied SELECT id, n FROM bulk; DROP TABLE bulk; ALTER TABLE copied RENAME TO bulk")
	if !strings.Contains(result, "would make the typed table") {
		t.Fatalf("result = %q, expected a refusal", result)
	}
	requireEqual(t, node.querySQL("SELECT count(*) FROM bulk"), "50000")
	node.requireIntegrity()
}
