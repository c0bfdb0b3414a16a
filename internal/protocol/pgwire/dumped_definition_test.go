package pgwire

import (
	"fmt"
	"strings"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/sql/dump"
	"quorate/internal/sql/syntax"
)

func newDumpFixture(t *testing.T) protocolFixture {
	node := newTestNode(t)
	_, url := startServer(t, node, Options{})
	return protocolFixture{t, node, connectClient(t, url), startOtherProtocols(t, node)["HTTP"]}
}

func (f protocolFixture) writeDump() string {
	var text strings.Builder
	require.NoError(f, dump.Write(f.Context(), f.node, nil, &text))
	return text.String()
}

// loadDump runs the statements between BEGIN and COMMIT of text on a new database.
func loadDump(t *testing.T, client, text string) protocolFixture {
	f, statements := newDumpFixture(t), syntax.Split(text)
	for _, sql := range statements[2 : len(statements)-1] {
		if result := f.runStep(client + ": " + sql); result != "" {
			t.Fatalf("%s: %s: %s", client, sql, result)
		}
	}
	return f
}

func TestDumpedDefinitionsAreNotTranslatedAgain(t *testing.T) {
	source := newDumpFixture(t)
	for _, sql := range []string{
		"CREATE TABLE t (s TEXT, r FLOAT4, m NUMERIC(10,2), is_paid BOOLEAN); CREATE TABLE log (v TEXT)",
		"CREATE VIEW totals AS SELECT sum(m) AS total, max(is_paid::integer)::text AS paid FROM t",
		"CREATE VIEW doubled AS SELECT coalesce(total, 0) * 2 AS a, total > 5 AS b, paid FROM totals",
		`CREATE VIEW "Parts" AS SELECT right(s, 2) AS a, abs(r) AS b, r * 1.5::float8 > 0 AS c FROM t`,
		"CREATE TRIGGER \"R\" AFTER INSERT ON \"t\" BEGIN\n\n -- a comment\n INSERT INTO log VALUES (new.s || coalesce(new.is_paid::integer, 0)); END",
	} {
		executeSQL(t, source.postgres, sql)
	}
	text := source.writeDump()
	for _, client := range []string{"pg", "http"} {
		f := loadDump(t, client, text)
		if actual := f.writeDump(); actual != text {
			t.Errorf("%s: dump\n%s\nexpected\n%s", client, actual, text)
		}
		executeSQL(t, f.postgres, "INSERT INTO t VALUES ('abc', 0.1, 5, true)")
		if actual, expected := f.runStep(`pg: SELECT * FROM doubled, "Parts", log`), "10.00|f|1|bc|0.1|t|abc1"; actual != expected {
			t.Errorf("%s: result %q, expected %q", client, actual, expected)
		}
	}
}

func TestDumpedViewReadsAnUntranslatedView(t *testing.T) {
	source := newDumpFixture(t)
	source.executeUntranslated("CREATE TABLE t (s TEXT); INSERT INTO t VALUES ('a'); CREATE VIEW a AS SELECT s FROM t; CREATE VIEW Names AS SELECT * FROM a")
	executeSQL(t, source.postgres, "CREATE VIEW report AS SELECT s FROM names")
	if actual := loadDump(t, "pg", source.writeDump()).runStep("pg: SELECT * FROM report, names"); actual != "a|a" {
		t.Errorf("result %q, expected a|a", actual)
	}
}

func TestEditedDumpIsTranslated(t *testing.T) {
	source := newDumpFixture(t)
	executeSQL(t, source.postgres, "CREATE TABLE t (m NUMERIC(10,2)); INSERT INTO t VALUES (5); CREATE VIEW v AS SELECT m FROM t")
	checkEdit := func(original, replacement, expected string) error {
		f := loadDump(t, "pg", strings.Replace(source.writeDump(), original, replacement, 1))
		if actual := f.runStep("pg: SELECT * FROM v"); actual != expected {
			return fmt.Errorf("%s: result %q, expected %q", replacement, actual, expected)
		}
		return nil
	}
	require.NoError(t, checkEdit("FROM t", "FROM t UNION ALL SELECT m FROM t WHERE m / 2 > 2", "5.00|5.00"))
	require.NoError(t, checkEdit("NUMERIC(10,2)", "NUMERIC(12,2)", "5.00"))
	// The view keeps the column types in its comment.
	require.KnownBug(t, "sequences-3", checkEdit("NUMERIC(10,2)", "NUMERIC(10,3)", "5.000"))
}
