package sqltest

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/zeebo/xxh3"

	"quorate/internal/harness/require"
	"quorate/internal/query"
	"quorate/internal/sql/session"
	"quorate/internal/sql/writer"
	"quorate/internal/storage/pagestore"
)

var groupSeedCount = flag.Int("group-seeds", 6, "number of random histories in the test of grouping")

const groupTestSchema = `
	CREATE TABLE parent (id INTEGER PRIMARY KEY, code UNIQUE, payload DEFAULT (randomblob(20)), created DEFAULT CURRENT_TIMESTAMP);
	CREATE TABLE child (id INTEGER PRIMARY KEY AUTOINCREMENT, parent_id REFERENCES parent ON DELETE CASCADE, note);
	CREATE TABLE tag (name TEXT PRIMARY KEY, count) WITHOUT ROWID;
	CREATE TRIGGER audit AFTER UPDATE ON parent BEGIN INSERT INTO child (parent_id, note) VALUES (new.id, changes() || random()); END`

// Each statement takes two small integers.
var (
	succeedingStatements = []string{
		"INSERT OR IGNORE INTO parent (id, code) VALUES (?1, ?2)",
		"REPLACE INTO parent (id, code, payload) VALUES (?1, ?2, randomblob(?1 * ?2 * 5))",
		"UPDATE parent SET payload = zeroblob(?2 * 40) WHERE id % 9 = ?1 % 9",
		"DELETE FROM parent WHERE id BETWEEN ?1 AND ?1 + 3 RETURNING id",
		"INSERT INTO tag VALUES (format('%.*c', ?1 * 30, 'x'), 1) ON CONFLICT DO UPDATE SET count = count + ?2",
		"DELETE FROM tag WHERE count > ?1 + ?2",
		"INSERT INTO child (note) VALUES (json_array(last_insert_rowid(), changes(), total_changes(), julianday('now')))",
		"INSERT INTO child (note) SELECT group_concat(id) FROM parent WHERE code > ?1 AND id > ?2",
		"SELECT * FROM pragma_page_count, pragma_freelist_count",
	}
	disruptiveStatements = []string{
		"INSERT INTO parent (id, code) VALUES (?1 + 100, ?1 + 100), (?2, ?1)",
		"INSERT OR ROLLBACK INTO parent (id, code) VALUES (?1, ?2)",
		"UPDATE OR FAIL parent SET code = code + 1",
		"INSERT INTO child (parent_id) VALUES (?1)",
		"INSERT INTO parent (payload) VALUES (zeroblob(?1 * 300000)); SELECT json(format('%.*c', ?2, '['))",
		"SAVEPOINT s; DELETE FROM parent; ROLLBACK TO s; DELETE FROM child WHERE id % 3 = 0",
		"CREATE INDEX IF NOT EXISTS by_note ON child (note); CREATE INDEX IF NOT EXISTS by_parent ON child (parent_id)",
		"DROP INDEX by_note",
		"CREATE TRIGGER second AFTER UPDATE ON parent BEGIN INSERT INTO child (note) VALUES ('second'); END",
		"DROP TRIGGER second",
		"ANALYZE",
		"UPDATE sqlite_stat1 SET stat = '1000000 1'",
		"CREATE VIRTUAL TABLE IF NOT EXISTS search USING fts5(body); INSERT INTO search VALUES (?1 || ' ' || ?2)",
		"INSERT INTO search VALUES (hex(randomblob(?1)))",
		"CREATE TABLE late (id REFERENCES late_parent DEFERRABLE INITIALLY DEFERRED); CREATE TABLE late_parent (id PRIMARY KEY)",
		"INSERT INTO late VALUES (?1 % 2); INSERT OR IGNORE INTO late_parent VALUES (?2 % 2)",
		"DROP TABLE IF EXISTS search; DROP TABLE IF EXISTS late; DROP TABLE IF EXISTS late_parent",
		"INSERT INTO child (note) SELECT sum(value) FROM generate_series(1, ?1 * 1500)",
	}
)

func generateCommands(random *rand.Rand, commandCount int) []writer.Command {
	commands := make([]writer.Command, commandCount)
	for index := range commands {
		request := query.Request{Atomic: random.IntN(2) == 0}
		for range 1 + random.IntN(3) {
			choices := succeedingStatements
			if random.IntN(10) == 0 {
				choices = disruptiveStatements
			}
			statement := query.Statement{SQL: choices[random.IntN(len(choices))]}
			if strings.Contains(statement.SQL, "?") {
				statement.Parameters = []query.Value{query.NewInteger(random.Int64N(50)), query.NewInteger(random.Int64N(50))}
			}
			request.Statements = append(request.Statements, statement)
		}
		if random.IntN(2) == 0 {
			request.IdempotencyKey = fmt.Sprint(random.IntN(500))
		}
		environment := session.Environment{UnixMilliseconds: int64(index) * 1000, Seed: [16]byte{byte(index), byte(index >> 8)}}
		commands[index] = writer.Command{Request: request, Environment: environment}
	}
	return commands
}

// hashPages hashes every byte of every space of the latest version.
func hashPages(t testing.TB, store *pagestore.Store) (hashes [pagestore.SpaceCount]uint64) {
	version := store.Acquire()
	defer version.Release()
	page := make([]byte, pagestore.PageSize)
	for space := range pagestore.Space(pagestore.SpaceCount) {
		for number := range version.PageCount(space) {
			require.NoError(t, version.ReadPage(space, number, page))
			hashes[space] = xxh3.HashSeed(page, hashes[space])
		}
	}
	return hashes
}

// requireSameOutcome gives batch to grouped at once, after a restart that enables grouping, and to
// individual, which must have a journal, one command at a time. It compares the results and the pages.
func requireSameOutcome(t *testing.T, grouped, individual *testNode, batch []writer.Command) {
	grouped.restartWriter()
	for index, result := range grouped.executeBatch(batch...) {
		requireEqual(t, result, individual.executeBatch(batch[index])[0])
	}
	requireEqual(t, hashPages(t, grouped.Store)[0], hashPages(t, individual.Store)[0])
}

func TestResultsAndPagesDoNotDependOnBatchesOrRestarts(t *testing.T) {
	require.LongRun(t)
	for seed := range uint64(*groupSeedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			grouped, individual := newTestNode(t, groupTestSchema), newTestNode(t, groupTestSchema, "SAVEPOINT s")
			for commands := generateCommands(random, 300); len(commands) > 0; {
				batchLength := min(1+random.IntN(20), len(commands))
				requireSameOutcome(t, grouped, individual, commands[:batchLength])
				commands = commands[batchLength:]
				if random.IntN(3) == 0 {
					individual.restartWriter()
					individual.mustExecute("SAVEPOINT s")
				}
			}
			requireEqual(t, grouped.querySQL("PRAGMA integrity_check", "SELECT count(*) > 0 FROM child"), "ok | 1")
			requireEqual(t, grouped.computeDigest(), individual.computeDigest())
		})
	}
}

func FuzzGroupingChangesNoResult(f *testing.F) {
	for _, sql := range append(succeedingStatements, disruptiveStatements...) {
		f.Add(strings.NewReplacer("?1", "3", "?2", "7").Replace(sql))
	}
	f.Fuzz(func(t *testing.T, sql string) {
		insert := newCommand(newRequest(true, "INSERT INTO parent (code) VALUES (random())"))
		command := newCommand(newRequest(true, sql))
		grouped := newTestNode(t, groupTestSchema)
		requireSameOutcome(t, grouped, newTestNode(t, groupTestSchema, "SAVEPOINT s"), []writer.Command{insert, command, insert, command})
	})
}
