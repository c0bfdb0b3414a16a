package sqltest

import (
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/query"
)

// TestDocumentedRebuildKeepsConcurrentWrites runs the SQL blocks of the manual's section.
func TestDocumentedRebuildKeepsConcurrentWrites(t *testing.T) {
	const schema = `CREATE TABLE invoices (id INTEGER PRIMARY KEY AUTOINCREMENT, number TEXT UNIQUE, amount REAL);
		INSERT INTO invoices SELECT value, value, value / 4.0 FROM generate_series(1, 3000)`
	manual, err := os.ReadFile("../../../docs/schema-changes.md")
	require.NoError(t, err)
	_, section, _ := strings.Cut(string(manual), "## Rebuilding a busy table")
	section, _, _ = strings.Cut(section, "\n## ")
	node, serial := newJobNode(t, schema), newSerialNode(t, schema)
	var isFinished atomic.Bool
	var client sync.WaitGroup
	client.Go(func() {
		for random := rand.New(rand.NewPCG(1, 1)); !isFinished.Load(); {
			sql := drawStatement(random, []string{
				"REPLACE INTO invoices VALUES (#k, #k, #n)", "UPDATE invoices SET amount = amount + 0.25 WHERE id = #k",
				"DELETE FROM invoices WHERE id = #k", "UPDATE OR REPLACE invoices SET id = #k WHERE id = #k",
			})
			if strings.Contains(node.executeAtomic("SELECT amount FROM invoices LIMIT 0", sql), "no such column: amount") {
				return // The new table is in place.
			}
			serial.executeAtomic(sql)
		}
	})
	for _, block := range strings.Split(section, "```sql\n")[1:] {
		block, _, _ = strings.Cut(block, "```")
		if sql, isBatched := strings.CutPrefix(block, "SET quorate.batched = on;"); isBatched {
			sql, _, _ = strings.Cut(sql, "RESET quorate.batched;")
			requireContains(t, node.executeRequest(newBatchedRequest(sql)), "id 0")
		} else {
			node.mustExecute(strings.ReplaceAll(block, `\;`, ";"))
		}
	}
	isFinished.Store(true)
	client.Wait()
	requireEqual(t, node.querySQL("SELECT id, cents FROM invoices"), serial.querySQL("SELECT id, CAST(amount * 100 AS INTEGER) FROM invoices"))
	node.requireIntegrity()
}

func TestJobsRefuseADeniedSchemaChange(t *testing.T) {
	node := newJobNode(t, jobSchema)
	const longSQL = "SELECT count(*) FROM big WHERE body > ''; "
	for _, sql := range []string{"VACUUM", longSQL + "DROP TABLE big", longSQL + "CREATE INDEX i ON big (body)", longSQL + "ANALYZE"} {
		result := node.executeRequest(&query.Request{Statements: []query.Statement{{SQL: sql, DeniesSchemaChange: true}}})
		requireContains(t, fmt.Sprint(sql, ": ", result), "not authorized")
	}
}
