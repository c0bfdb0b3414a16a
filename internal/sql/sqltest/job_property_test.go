package sqltest

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

var jobSeedCount = flag.Int("job-seeds", 2, "number of seeds for which jobs are compared with serial execution")

var concurrentSchema = []string{
	`CREATE TABLE items (id INTEGER PRIMARY KEY, code TEXT UNIQUE ON CONFLICT REPLACE, name TEXT COLLATE NOCASE, amount REAL CHECK (amount >= 0),
		body TEXT, doubled AS (amount * 2), size INT AS (length(body)) STORED);
	CREATE TABLE pairs (a TEXT, b INT, note TEXT, amount INT, PRIMARY KEY (b DESC, a COLLATE NOCASE)) WITHOUT ROWID;
	CREATE TABLE audit (id INTEGER PRIMARY KEY AUTOINCREMENT, total INT);
	CREATE TABLE notes (id INTEGER PRIMARY KEY, item INT REFERENCES items ON DELETE CASCADE, body TEXT);
	CREATE INDEX notes_item ON notes (item);
	CREATE TABLE other (id INTEGER PRIMARY KEY, body TEXT);
	CREATE TRIGGER log AFTER UPDATE OF name ON items BEGIN
		INSERT INTO audit VALUES (new.id % 50, 1) ON CONFLICT DO UPDATE SET total = total + 1;
	END`,
	"INSERT INTO items SELECT value, 'c' || value, 'n' || value % 97, value % 13, format('%.*c', 20 + value % 300, 'x') FROM generate_series(1, 9000)",
	"INSERT INTO pairs SELECT char(97 + value % 3), value / 3, format('%.*c', value % 100, 'y'), value FROM generate_series(1, 18000)",
	"ALTER TABLE items ADD COLUMN extra INT DEFAULT '7'",
}

// In these statements, #k stands for a random key, #n for a random number and #s for a random size.
var shortWrites = []string{
	"UPDATE items SET name = 'N#n', amount = amount + 1 WHERE id = #k RETURNING amount",
	"UPDATE items SET body = format('%.*c', #s, 'z') WHERE id = #k",
	"UPDATE OR REPLACE items SET id = #k WHERE id = #k AND NOT EXISTS (SELECT 1 FROM notes WHERE item = items.id)",
	"REPLACE INTO items (id, code, name, amount, body) VALUES (#k, 'c#k', NULL, #n, format('%.*c', #s, 'r'))",
	"DELETE FROM items WHERE id = #k RETURNING amount",
	"REPLACE INTO notes SELECT #k, id, format('%.*c', #s, 'n') FROM items WHERE id = #k",
	"REPLACE INTO pairs VALUES (char(65 + #n % 3), '#k', format('%.*c', #s, 'p'), #n)",
	"UPDATE OR REPLACE pairs SET a = upper(a), b = b + #n % 2, amount = amount * 3 % 1000 WHERE b = #k AND a = 'a'",
	"DELETE FROM pairs WHERE b = #k",
	"REPLACE INTO other VALUES (#n, format('%.*c', #s, 'o'))",
	"DELETE FROM other WHERE id = #n",
	"SAVEPOINT s; DELETE FROM items WHERE id = #k; ROLLBACK TO s; RELEASE s; UPDATE pairs SET amount = amount + 1 WHERE b = #k",
}

var longWrites = []string{
	"UPDATE items SET amount = amount * 3 % 1000",
	"UPDATE items SET body = format('%.*c', (id * #n) % 500, 'g'), name = 'm' || id % 50 WHERE id % 2 = #n % 2",
	"UPDATE pairs SET amount = (amount * 7 + 1) % 1000, note = format('%.*c', (b * #n) % 200, 'h')",
	"DELETE FROM items WHERE id % 4 = #n % 4",
	"INSERT OR IGNORE INTO items (id, code, amount, body) SELECT value, 'c' || value, 1, hex(zeroblob(value % 100)) FROM generate_series(1, 9000)",
	"SAVEPOINT s; UPDATE pairs SET note = hex(zeroblob(90)); ROLLBACK TO s; UPDATE pairs SET amount = amount + 2 WHERE b % 5 = 0; RELEASE s",
	"DROP TABLE IF EXISTS copy; CREATE TABLE copy AS SELECT id, amount, body FROM items",
	"DROP TABLE IF EXISTS copy",
	"CREATE INDEX IF NOT EXISTS by_name ON items (name DESC, doubled, extra)",
	"CREATE UNIQUE INDEX IF NOT EXISTS by_expression ON items (code || '-' || size, body) WHERE amount > 2",
	"CREATE INDEX IF NOT EXISTS by_amount ON pairs (amount, note); REPLACE INTO other VALUES (#n, 'migrated')",
	"DROP INDEX IF EXISTS by_name; DROP INDEX IF EXISTS by_expression; DROP INDEX IF EXISTS by_amount",
	"REINDEX items", "REINDEX", "ANALYZE", "VACUUM",
}

func drawStatement(random *rand.Rand, templates []string) string {
	sql := templates[random.IntN(len(templates))]
	for _, placeholder := range []struct {
		text  string
		limit int
	}{{"#k", 6000}, {"#n", 200}, {"#s", 40 << random.IntN(9)}} {
		for strings.Contains(sql, placeholder.text) {
			sql = strings.Replace(sql, placeholder.text, strconv.Itoa(1+random.IntN(placeholder.limit)), 1)
		}
	}
	return sql
}

type recordedWrite struct {
	sql, result string
	index       uint64
}

func TestConcurrentJobsAndShortWritesEqualSerialExecution(t *testing.T) {
	phaseCounts := map[string]int{}
	for seed := range uint64(*jobSeedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			node := newJobNode(t, concurrentSchema...)
			history := runConcurrentWrites(node, seed)
			node.requireIntegrity()
			serial := newSerialNode(t, concurrentSchema...)
			for _, write := range history {
				if actual := serial.executeAtomic(write.sql); actual != write.result {
					t.Fatalf("index %d: %s: result %q, expected %q", write.index, write.sql, write.result, actual)
				}
			}
			requireSameContent(t, node.testNode, serial)
			for phase, count := range node.phaseCounts {
				phaseCounts[phase] += count
			}
			phaseCounts["writes"] += len(history)
		})
	}
	t.Log(phaseCounts)
	for _, phase := range []string{"executing", "staging", "merging", "building", "freeing pages"} {
		if phaseCounts[phase] == 0 {
			t.Errorf("no job entered the phase %q", phase)
		}
	}
}

// runConcurrentWrites returns the writes in the order in which they took effect. Each must succeed,
// unless a restart of the writer, which odd seeds have, refuses it.
func runConcurrentWrites(node *jobNode, seed uint64) (history []recordedWrite) {
	const longClientCount, longWriteCount, maxShortWriteCount = 2, 9, 4000
	var mutex sync.Mutex
	execute := func(sql string) {
		command := newCommand(newRequest(true, sql))
		executed, err := node.Jobs.Execute(node.t.Context(), &command)
		result := formatResult(node.t, executed.Records, err)
		if seed%2 == 0 || !strings.Contains(result, "not the serving leader") {
			mutex.Lock()
			defer mutex.Unlock()
			history = append(history, recordedWrite{sql: sql, result: result, index: executed.Index})
		}
	}
	var longClients, shortClient sync.WaitGroup
	var isFinished atomic.Bool
	for client := range uint64(longClientCount) {
		longClients.Go(func() {
			random := rand.New(rand.NewPCG(seed, client))
			for range longWriteCount {
				execute(drawStatement(random, longWrites))
			}
		})
	}
	shortClient.Go(func() {
		random := rand.New(rand.NewPCG(seed, longClientCount))
		for count := 0; count < maxShortWriteCount && !isFinished.Load(); count++ {
			// Some periods leave the large tables alone, so that long writes also merge without a lock.
			if count/100%3 == 0 {
				execute(drawStatement(random, shortWrites[9:11]))
			} else {
				execute(drawStatement(random, shortWrites))
			}
			if seed%2 == 1 && random.IntN(200) == 0 {
				node.restartWriter()
			}
			time.Sleep(time.Duration(random.IntN(1000)) * time.Microsecond)
		}
	})
	longClients.Wait()
	isFinished.Store(true)
	shortClient.Wait()
	slices.SortFunc(history, func(left, right recordedWrite) int { return cmp.Compare(left.index, right.index) })
	return history
}
