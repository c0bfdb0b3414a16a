package sqltest

import (
	"fmt"
	"testing"

	"quorate/internal/sql/portablemath"
)

// testStep is one non-atomic request and its expected result.
type testStep struct {
	statements []string
	expected   string
}

func newStep(expected string, statements ...string) testStep { return testStep{statements, expected} }

// requireResults runs steps on a writer that restarts before each step, and therefore groups commands,
// on one that does not, and on one that has a journal.
func requireResults(t *testing.T, schema string, steps ...testStep) {
	grouped, ungrouped, journaled := newTestNode(t, schema), newTestNode(t, schema), newTestNode(t, schema, "SAVEPOINT s")
	for _, step := range steps {
		grouped.restartWriter()
		command := newCommand(newRequest(false, step.statements...))
		for name, node := range map[string]*testNode{"grouped": grouped, "ungrouped": ungrouped, "journaled": journaled} {
			if actual := node.executeBatch(command)[0]; actual != step.expected {
				t.Errorf("%s, %.200q:\nactual:   %s\nexpected: %s", name, step.statements, actual, step.expected)
			}
		}
	}
}

func TestTriggersDefaultsAndGeneratedKeys(t *testing.T) {
	requireResults(t, `
		CREATE TABLE orders (id INTEGER PRIMARY KEY AUTOINCREMENT, code TEXT COLLATE NOCASE UNIQUE, cents INT CHECK (cents > 0),
			tax AS (cents / 5) STORED, token DEFAULT (hex(randomblob(8))), created DEFAULT CURRENT_TIMESTAMP);
		CREATE TABLE lines (order_id REFERENCES orders ON DELETE CASCADE ON UPDATE CASCADE, body);
		CREATE TABLE audit (id INTEGER PRIMARY KEY, nonce UNIQUE, time); INSERT INTO audit (id) VALUES (100);
		CREATE TRIGGER record AFTER INSERT ON orders BEGIN INSERT INTO audit VALUES (NULL, random(), unixepoch()); END;
		CREATE VIEW codes AS SELECT code FROM orders;
		CREATE TRIGGER add_code INSTEAD OF INSERT ON codes BEGIN INSERT INTO orders (code, cents) VALUES (new.code, 5); END`,
		newStep("1,20,2025-03-09 08:30:00 | changed 1, id 1 | 1,3",
			"INSERT INTO orders (code, cents) VALUES ('a', 100) RETURNING id, tax, created",
			"INSERT INTO lines VALUES (last_insert_rowid(), randomblob(300000))", "SELECT changes(), total_changes()"),
		newStep("error: UNIQUE constraint failed: orders.code | "+unknownRowidResult+" | error: CHECK constraint failed: cents > 0 | changed 1, id 2",
			"INSERT INTO orders (code, cents) VALUES ('b', 1), ('A', 1)", "SELECT last_insert_rowid()",
			"UPDATE orders SET cents = 0", "INSERT INTO orders (code, cents) VALUES ('b', 1)"),
		newStep("changed 1, id 0 | changed 0, id 0 | 3", "DELETE FROM orders WHERE id = 2",
			"INSERT INTO codes VALUES ('c')", "SELECT max(id) FROM orders"),
		newStep("changed 1, id 0 | 9,300000", "UPDATE orders SET id = 9 WHERE code = 'A'",
			"ANALYZE; REINDEX; SELECT order_id, length(body) FROM lines"),
		newStep("0 | 3,1741509000", "DELETE FROM orders; SELECT count(*) FROM lines", "SELECT count(nonce), max(time) FROM audit"))
}

func TestDeferredForeignKeysAndMigrations(t *testing.T) {
	const violation = "error: FOREIGN KEY constraint failed"
	requireResults(t, `CREATE TABLE parent (name TEXT PRIMARY KEY) WITHOUT ROWID;
		CREATE TABLE child (name REFERENCES parent DEFERRABLE INITIALLY DEFERRED, obsolete)`,
		newStep(violation+" | changed 1, id 1", "INSERT INTO child VALUES ('a', 1)",
			"INSERT INTO child VALUES ('é', 1); INSERT INTO parent VALUES ('é')"),
		newStep(violation+" | é,1", "ALTER TABLE child ADD COLUMN size DEFAULT 7; DELETE FROM parent", "SELECT * FROM child"),
		newStep("é,7", "ALTER TABLE child ADD COLUMN size DEFAULT 7; ALTER TABLE child DROP COLUMN obsolete; ALTER TABLE parent RENAME TO owner; SELECT * FROM child"),
		newStep(violation+" | ok", "DELETE FROM owner", "PRAGMA integrity_check"))
}

func TestRolledBackFullTextSettingHasNoEffect(t *testing.T) {
	const findBest = "SELECT rowid FROM search('oak') ORDER BY rank LIMIT 1"
	requireResults(t, `CREATE TABLE best (id); CREATE VIRTUAL TABLE search USING fts5(title, body);
		INSERT INTO search VALUES ('oak oak', 'beam'), ('long beam', 'oak')`,
		newStep("ok", "PRAGMA integrity_check"),
		newStep("error: no such table: absent", "INSERT INTO search (search, rank) VALUES ('rank', 'bm25(1, 100)'); SELECT * FROM absent"),
		newStep("1", "INSERT INTO best "+findBest+" RETURNING id"),
		newStep("error: no such table: absent", "INSERT INTO search (search, rank) VALUES ('secure-delete', 1); SELECT * FROM absent"),
		newStep("2", "DELETE FROM search WHERE rowid = 1; "+findBest))
}

func TestMathFunctionsAreCorrectlyRounded(t *testing.T) {
	requireResults(t, "",
		newStep("3,15,3,3,29,1", "SELECT log10(1000), log(1e15), log(10, 1000), log('5', '125'), log2(1 << 29), ln(exp(1))"),
		newStep("NULL,NULL,NULL,NULL,NULL,NULL", "SELECT ln(0), log(-1), log(1, 5), log(2, 0), ln('text'), acos(2)"),
		newStep("6.0225752122629865,-8,1.2246467991473532e-16,0.0014142136802445852",
			"SELECT pow(1.005, 360), power(-2, 3), sin(pi()), acos(0.999999)"))
}

func TestRankUsesThePortableLogarithm(t *testing.T) {
	// Word n is the only word of n rows, so its rank is a function of its weight alone.
	const wordCount, rowCount = 60, 60 * 61 / 2
	node := newTestNode(t, "CREATE VIRTUAL TABLE search USING fts5(word)",
		fmt.Sprintf("INSERT INTO search SELECT word.value FROM generate_series(1, %d) AS word, generate_series(1, word.value)", wordCount))
	for word := 1.0; word <= wordCount; word++ {
		expected := -portablemath.Log((rowCount - word + 0.5) / (word + 0.5))
		requireEqual(t, node.querySQL(fmt.Sprintf("SELECT rank FROM search('%v') LIMIT 1", word)), fmt.Sprint(expected))
	}
}
