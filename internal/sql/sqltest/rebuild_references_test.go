package sqltest

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"quorate/internal/harness/require"
)

// runDocumentedRebuild runs the SQL blocks of the manual after adapter has edited them, and sql before the check of the copy.
func runDocumentedRebuild(node *testNode, adapter *strings.Replacer, sql ...string) {
	manual, err := os.ReadFile("../../../docs/schema-changes.md")
	require.NoError(node.t, err)
	_, section, _ := strings.Cut(string(manual), "## Rebuilding a busy table")
	section, _, _ = strings.Cut(section, "\n## ")
	for _, block := range strings.Split(section, "```sql\n")[1:] {
		block, _, _ = strings.Cut(adapter.Replace(strings.ReplaceAll(block, `\;`, ";")), "```")
		if batched, isBatched := strings.CutPrefix(block, "SET quorate.batched = on;"); isBatched {
			batched, _, _ = strings.Cut(batched, "RESET quorate.batched;")
			requireContains(node.t, node.executeRequest(newBatchedRequest(batched)), "id 0")
			node.mustExecute(sql...)
		} else if strings.HasPrefix(block, "SELECT") {
			requireEqual(node.t, strings.Trim(node.querySQL(block), "0,"), "")
		} else {
			node.mustExecute(block)
		}
	}
}

func TestDocumentedRebuildKeepsRowsThatReferToTheirTable(t *testing.T) {
	for _, action := range []string{"CASCADE", "SET NULL"} {
		for _, parent := range []string{"invoices", "invoices_new"} {
			t.Run(action+" "+parent, func(t *testing.T) {
				node := newTestNode(t, `CREATE TABLE invoices (id INTEGER PRIMARY KEY AUTOINCREMENT, number TEXT UNIQUE, amount REAL,
					parent_id INTEGER REFERENCES invoices ON DELETE `+action+` ON UPDATE CASCADE);
					INSERT INTO invoices SELECT value, value, 1.5, iif(value % 2, NULL, value - 1) FROM generate_series(1, 100)`)
				runDocumentedRebuild(node, strings.NewReplacer(
					"cents INTEGER NOT NULL", fmt.Sprintf("cents INTEGER NOT NULL, parent_id INTEGER REFERENCES %s ON DELETE %s", parent, action),
					"AS cents FROM", "AS cents, parent_id FROM",
					"number, cents)", "number, cents, parent_id)",
				), "UPDATE invoices SET amount = 2.5 WHERE id = 1", "UPDATE invoices SET id = 103 WHERE id = 3")
				requireEqual(t, node.querySQL("SELECT count(*), count(parent_id), max(parent_id), sum(cents) FROM invoices"), "100,50,103,15100")
			})
		}
	}
}

func TestDocumentedRebuildFollowsReplaceOnAnyUniqueKey(t *testing.T) {
	node := newTestNode(t, `CREATE TABLE invoices (id INTEGER PRIMARY KEY AUTOINCREMENT, number TEXT UNIQUE, amount REAL UNIQUE);
		INSERT INTO invoices VALUES (1, 'a', 1), (2, 'b', 2), (3, 'c', 3)`)
	runDocumentedRebuild(node, strings.NewReplacer(), "REPLACE INTO invoices VALUES (4, 'd', 1)", "UPDATE OR REPLACE invoices SET amount = 2 WHERE id = 3")
	requireEqual(t, node.querySQL("SELECT * FROM invoices"), "3,c,200; 4,d,100")
}

func TestDropOfSelfReferencingTableFiresNoTrigger(t *testing.T) {
	for _, action := range []string{"CASCADE", "SET NULL"} {
		node := newTestNode(t, `CREATE TABLE t (id INTEGER PRIMARY KEY, parent_id REFERENCES t ON DELETE `+action+`); CREATE TABLE audit (id);
			INSERT INTO t VALUES (1, NULL), (2, 1);
			CREATE TRIGGER deleted AFTER DELETE ON t BEGIN INSERT INTO audit VALUES (old.id); END;
			CREATE TRIGGER updated AFTER UPDATE ON t BEGIN INSERT INTO audit VALUES (old.id); END`, "DROP TABLE t")
		requireEqual(t, node.querySQL("SELECT count(*) FROM audit"), "0")
	}
}
