package pgwire

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/query"
)

// Another node or interface replaces the table, so nothing tells this server that its plans are outdated.
func TestPlansFollowSchemaChangesFromElsewhere(t *testing.T) {
	node := newTestNode(t)
	_, url := startServer(t, node, Options{})
	client := connectClient(t, url)
	for _, begin := range []string{"", "BEGIN"} {
		for _, sql := range []string{"SELECT CAST(n / $1 AS TEXT) FROM t", "UPDATE t SET n = n / $1 RETURNING CAST(n AS TEXT)"} {
			for _, test := range []struct{ columnType, expected string }{{"BIGINT", "2"}, {"DOUBLE PRECISION", "2.5"}} {
				executeUntranslated(t, node, "DROP TABLE IF EXISTS t; CREATE TABLE t (n "+test.columnType+"); INSERT INTO t VALUES (5)")
				executeSQL(t, client, begin)
				var actual string
				if err := client.QueryRow(t.Context(), sql, 2).Scan(&actual); err != nil || actual != test.expected {
					t.Errorf("%s %s on %s: %q with error %v, expected %q", begin, sql, test.columnType, actual, err, test.expected)
				}
				executeSQL(t, client, "COMMIT")
			}
		}
	}
	// Only the outdated definition refuses this value.
	executeUntranslated(t, node, "DROP TABLE t; CREATE TABLE t (n TEXT)")
	executeSQL(t, client, "INSERT INTO t VALUES ('n/a')")
}

// migratingNode changes the schema after each read, so that no schema version is ever current.
type migratingNode struct {
	*testNode
	changeSchema func()
}

func (n migratingNode) Describe(ctx context.Context, statement *query.Statement) (*query.Description, error) {
	defer n.changeSchema()
	return n.testNode.Describe(ctx, statement)
}

func (n migratingNode) Query(ctx context.Context, request *query.Request, results query.ResultWriter) error {
	defer n.changeSchema()
	return n.testNode.Query(ctx, request, results)
}

func TestStatementsProgressDuringAMigrationOfOtherTables(t *testing.T) {
	node, changeCount, changeFormat := newTestNode(t), 0, make(chan string, 1)
	executeUntranslated(t, node, "CREATE TABLE t (n NUMERIC(5,2)); CREATE INDEX i ON t (n)")
	changeFormat <- "CREATE TABLE other%d (id)"
	_, url := startServer(t, migratingNode{node, func() {
		format := <-changeFormat
		changeCount++
		executeUntranslated(t, node, fmt.Sprintf(format, changeCount))
		changeFormat <- format
	}}, Options{})
	client := connectClient(t, url)
	executeSQL(t, client, "INSERT INTO t VALUES ($1)", "1.005")
	for _, begin := range []string{"", "BEGIN"} {
		executeSQL(t, client, begin)
		var actual string
		require.NoError(t, client.QueryRow(t.Context(), "SELECT CAST(sum(n) AS TEXT) FROM t").Scan(&actual))
		if actual != "1.01" {
			t.Errorf("sum %s, expected 1.01", actual)
		}
		executeSQL(t, client, "UPDATE t SET n = n + 0; COMMIT")
	}
	<-changeFormat
	changeFormat <- "ALTER TABLE t ADD COLUMN c%d"
	requireCode(t, getStatementError(t, client, "DELETE FROM t"), "40001")
}

// textNode reports the text of each read, except those of the schema.
type textNode struct {
	*testNode
	texts chan string
}

func (n textNode) Query(ctx context.Context, request *query.Request, results query.ResultWriter) error {
	if sql := request.Statements[0].SQL; !strings.Contains(sql, "sqlite_schema") {
		n.texts <- strings.Clone(sql)
	}
	return n.testNode.Query(ctx, request, results)
}

func TestIntegersBecomeParametersUnlessAnIndexNeedsThem(t *testing.T) {
	node := textNode{newTestNode(t), make(chan string, 1)}
	_, url := startServer(t, node, Options{})
	client := connectClient(t, url)
	executeSQL(t, client, "CREATE TABLE t (n INT); CREATE TABLE u (n INT); CREATE INDEX i ON u (n) WHERE n = 5")
	for sql, expected := range map[string]string{
		"SELECT 1 FROM t WHERE n = -5 ORDER BY 1 LIMIT 2": "SELECT 1 FROM t WHERE n = $1 ORDER BY 1 NULLS LAST LIMIT 2",
		"SELECT 1 FROM u WHERE n = 5":                     "SELECT 1 FROM u WHERE n = 5",
		"SELECT n = 5 FROM t GROUP BY n = 5":              "SELECT n = 5 FROM t GROUP BY n = 5",
	} {
		executeSQL(t, client, sql)
		if actual := <-node.texts; actual != expected {
			t.Errorf("%s reached the node as %s, expected %s", sql, actual, expected)
		}
	}
}
