package sqltest

import (
	"fmt"
	"strings"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/query"
)

func TestRebuildChangesTypingOnlyWithAMarker(t *testing.T) {
	const (
		swap          = "; INSERT INTO copied SELECT * FROM t; DROP TABLE T; ALTER TABLE main.copied RENAME TO `T`"
		renameFirst   = "ALTER TABLE t RENAME TO old; CREATE TABLE t "
		copyBack      = "; INSERT INTO t SELECT * FROM old; DROP TABLE old"
		recreate      = "DROP TABLE t; CREATE TABLE t (net NUMERIC UNIQUE CHECK (net > 0)); INSERT INTO t VALUES (50)"
		copyRenamed   = "ALTER TABLE t RENAME TO o; CREATE TABLE old AS SELECT * FROM o; DROP TABLE o; CREATE TABLE t (net NUMERIC)"
		createUntyped = "SAVEPOINT s; CREATE TABLE copied (/* quorate_untyped */ net NUMERIC);"
		refused       = ""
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
		"NewTableAfterRename":  {"ALTER TABLE t RENAME TO old; DROP TABLE OLD; CREATE TABLE t (net NUMERIC); INSERT INTO t VALUES (50)", "9"},
		"CopyBeforeRename":     {"CREATE TABLE old AS SELECT * FROM t; ALTER TABLE t RENAME TO o; DROP TABLE o; CREATE TABLE t (net NUMERIC)" + copyBack, refused},
		"CopyAfterRename":      {copyRenamed + copyBack, refused},
		"ReusedName":           {"CREATE TABLE o (/* quorate_typed */ n INTEGER); DROP TABLE o; " + copyRenamed + copyBack, refused},
		"CopyByClient":         {renameFirst + "(net NUMERIC); INSERT INTO t VALUES (50); DROP TABLE old", refused},
		"RolledBackDrop":       {"SAVEPOINT s; DROP TABLE t; ROLLBACK TO S; CREATE TABLE old AS SELECT * FROM t; DROP TABLE t; CREATE TABLE t (net NUMERIC)" + copyBack, refused},
		"RolledBackMarker":     {createUntyped + "SAVEPOINT s; RELEASE s; SAVEPOINT other; ROLLBACK TO s; CREATE TABLE copied (net NUMERIC)" + swap, refused},
		"RolledBackTwice":      {createUntyped + "ROLLBACK TO s;" + createUntyped + "RELEASE s; ROLLBACK TO s; CREATE TABLE copied (net NUMERIC)" + swap, refused},
		"RolledBackRename":     {"SAVEPOINT s; ALTER TABLE t RENAME TO old; ROLLBACK TO s;" + recreate, "9"},
		"ReleasedMarker":       {createUntyped + "SAVEPOINT s; ROLLBACK TO s; RELEASE s; RELEASE s" + swap, "9"},
		"NewTable":             {recreate, "9"},
		"NewTableAsSource":     {recreate + "; CREATE TABLE child (net REFERENCES t (net)); INSERT INTO child SELECT * FROM t", "9"},
	} {
		t.Run(name, func(t *testing.T) {
			node := newTestNode(t, "CREATE TABLE t (/* quorate_typed */ net NUMERIC)", "INSERT INTO t VALUES (50)")
			result := node.executeRequest(buildRebuildRequest(test.sql))
			if isRefused := strings.Contains(result, "would make the typed table"); isRefused != (test.expected == refused) {
				t.Fatalf("result = %q, expected a refusal: %t", result, !isRefused)
			}
			if test.expected == refused {
				requireEqual(t, node.querySQL("SELECT name FROM sqlite_schema"), "t")
				test.expected = "9.5"
			} else if strings.Contains(result, "error") {
				t.Fatalf("result = %q, expected no error", result)
			}
			requireEqual(t, node.queryRequest(buildRebuildRequest("SELECT net * 19 / 100 FROM t")), test.expected)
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

func buildRebuildRequest(sql string) *query.Request {
	return &query.Request{Statements: []query.Statement{{SQL: sql, EnforcesTypes: true}}}
}

func TestForeignKeyCheckIsNoRebuild(t *testing.T) {
	node := newTestNode(t, "CREATE TABLE t (/* quorate_typed */ id INTEGER PRIMARY KEY)", "CREATE TABLE child (id REFERENCES t)")
	if result := node.executeRequest(buildRebuildRequest("DELETE FROM child; DROP TABLE t; CREATE TABLE t (id INTEGER PRIMARY KEY)")); strings.Contains(result, "error") {
		t.Fatalf("result = %q, expected no error", result)
	}
}

func TestKnownBugCopyBeforeSchemaChangeLosesTyping(t *testing.T) {
	node := newTestNode(t, "CREATE TABLE t (/* quorate_typed */ net NUMERIC)", "INSERT INTO t VALUES (50)", "CREATE TABLE staging (net)")
	node.executeRequest(buildRebuildRequest("INSERT INTO staging SELECT * FROM t; DROP TABLE t; CREATE TABLE t (net NUMERIC); INSERT INTO t SELECT * FROM staging"))
	var violation error
	if amount := node.queryRequest(buildRebuildRequest("SELECT net * 19 / 100 FROM t")); amount != "9.5" {
		violation = fmt.Errorf("amount = %s, expected 9.5", amount)
	}
	require.KnownBug(t, "orms15-2", violation)
}
