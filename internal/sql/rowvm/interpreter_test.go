package rowvm

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/query"
	"quorate/internal/sql/sqlite"
	"quorate/internal/storage/pagestore"
)

type testHost struct{}

func (testHost) Authorize(sqlite.Action, string, string, string) sqlite.Decision { return sqlite.Allow }
func (testHost) GetTime() int64                                                  { return 0 }
func (testHost) FillRandom([]byte)                                               {}
func (testHost) FillSeed([]byte)                                                 {}
func (testHost) Poll() *query.Error                                              { return nil }

type testFile struct{ *sqlite.TemporaryFile }

func (f testFile) ReadPage(number uint32, destination []byte) error {
	_, err := f.ReadAt(destination, int64(number)*pagestore.PageSize)
	return err
}

// testConn records everything that its statements reveal.
type testConn struct {
	*sqlite.Conn
	file       testFile
	transcript strings.Builder
}

// The long keys give each index three levels, and some of them overflow.
const testSchema = `PRAGMA page_size = 4096;
CREATE TABLE parent (id INTEGER PRIMARY KEY, code TEXT NOT NULL UNIQUE, amount INTEGER CHECK (amount >= 0), note TEXT COLLATE RTRIM);
CREATE TABLE child (parent_id INTEGER NOT NULL REFERENCES parent DEFERRABLE INITIALLY DEFERRED, line INTEGER NOT NULL, label TEXT, weight);
CREATE UNIQUE INDEX child_key ON child (parent_id, line);
CREATE INDEX child_label ON child (label COLLATE NOCASE DESC, weight);
CREATE INDEX child_heavy ON child (line + 1) WHERE weight > 5;
CREATE TABLE tag (code TEXT REFERENCES parent (code), name TEXT);
WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 300)
INSERT INTO parent SELECT 2 * i, printf('%04d%.*c', 2 * i, 300, 'x'), i % 7, iif(i % 50 = 0, printf('%.*c', 6000, 'y'), nullif(i % 3, 0)) FROM n;
INSERT INTO child SELECT id, column1, printf('%04d%.*c', id % 100, iif(id % 40 = 0, 1500, 300), 'x'), nullif(id % 10, 4) FROM parent, (VALUES (1), (2)) WHERE id % 3;
ALTER TABLE parent ADD COLUMN state TEXT DEFAULT 'new'`

func openTestConn(t *testing.T) *testConn {
	directory := t.TempDir()
	c := &testConn{file: testFile{sqlite.NewTemporaryFile(directory)}}
	var err error
	c.Conn, err = sqlite.Open(sqlite.Config{
		Host: testHost{}, Database: c.file, Journal: sqlite.NewTemporaryFile(directory), TemporaryDirectory: directory, MaxMemoryBytes: 64 << 20,
		UsesBufferPool: true, TracksReads: true, ChooseRowid: func(_ string, candidate int64) int64 { return candidate + 1 },
	})
	require.NoError(t, err)
	t.Cleanup(c.Close)
	c.SetLimits(sqlite.NoLimits)
	require.NoError(t, c.Execute(testSchema))
	c.SetRowObserver(func(change *sqlite.RowChange) {
		fmt.Fprintln(&c.transcript, change.Operation, change.Table, change.OldRowid, change.NewRowid, change.HasGeneratedRowid())
		for index := range map[string]int{"parent": 5, "child": 4, "tag": 2}[change.Table] {
			if change.Operation != sqlite.ActionInsert {
				c.recordValue(change.GetOldValue(index))
			}
			if change.Operation != sqlite.ActionDelete {
				c.recordValue(change.GetNewValue(index))
			}
		}
	})
	return c
}

func (c *testConn) recordValue(value query.Value) {
	text := value.Bytes()
	fmt.Fprintf(&c.transcript, "%d:%d:%q:%d ", value.Kind(), value.Integer(), text[:min(len(text), 8)], len(text))
}

// run returns the row changes, the rows and the counters.
func (c *testConn) run(sql string, parameters []query.Value) (string, error) {
	c.transcript.Reset()
	c.SetCounters(sqlite.Counters{})
	statement, err := c.Prepare(sql)
	if err != nil {
		return "", err
	}
	defer statement.Close()
	defer statement.Reset()
	for index := 0; index < len(parameters) && err == nil; index++ {
		err = statement.Bind(index, &parameters[index])
	}
	for row := []query.Value{}; row != nil && err == nil; fmt.Fprintln(&c.transcript) {
		row, err = statement.Step()
		for _, value := range row {
			c.recordValue(value)
		}
	}
	return fmt.Sprint(c.transcript.String(), c.Counters()), err
}

// In testStatements, $k is a key, $n a small number or NULL, $c a code and $l a label.
var testStatements = []string{
	"SELECT * FROM parent WHERE id = $k",
	"SELECT id, state FROM parent WHERE code = $c",
	"SELECT id, amount, note FROM parent WHERE id > $k LIMIT 30",
	"SELECT id FROM parent WHERE id <= $k ORDER BY id DESC LIMIT 30 OFFSET 2",
	"SELECT id FROM parent WHERE id < $k AND note = '1 ' ORDER BY id DESC LIMIT 3",
	"SELECT id FROM parent WHERE code >= $c ORDER BY code LIMIT 40",
	"SELECT id FROM parent WHERE code < $c ORDER BY code DESC LIMIT 40",
	"SELECT id FROM parent ORDER BY code DESC LIMIT 2",
	"SELECT rowid, weight FROM child WHERE label = $l COLLATE NOCASE",
	"SELECT rowid FROM child WHERE label > $l COLLATE NOCASE ORDER BY label COLLATE NOCASE LIMIT 50",
	"SELECT rowid FROM child WHERE label <= $l COLLATE NOCASE ORDER BY label COLLATE NOCASE DESC LIMIT 50",
	"SELECT rowid FROM child WHERE line + 1 = $n AND weight > 5 LIMIT 20",
	"SELECT p.id, c.line, c.weight FROM parent p LEFT JOIN child c ON c.parent_id = p.id AND c.weight IS NOT $n WHERE p.id >= $k LIMIT 12",
	"SELECT line, (SELECT amount FROM parent WHERE id = parent_id), EXISTS (SELECT 1 FROM tag WHERE name = 'a') FROM child WHERE parent_id = $k",
	"SELECT id FROM parent WHERE id IN ($k, $k, $k, $k)",
	"SELECT DISTINCT weight FROM child WHERE parent_id BETWEEN $k AND 600 LIMIT 4",
	"SELECT id, amount FROM parent WHERE id >= $k ORDER BY amount DESC, id LIMIT 5",
	"SELECT amount * $n - 1, amount > $n AND note IS NULL, amount = $n OR $n, NOT amount, (amount < $n) IS TRUE, $n IS NOT FALSE, state || note, 2.5, 5000000000, x'41', " +
		"CASE WHEN amount <> $n THEN 'a' WHEN NOT $n THEN 'b' END, coalesce($n, amount), CAST(amount AS INTEGER), CAST(note AS TEXT) FROM parent WHERE id = $k",
	"SELECT 4611686018427387904 * $n, 9223372036854775805 + $n, -9223372036854775805 - $n FROM parent WHERE id = $k",
	"SELECT count(*) FROM tag",
	"SELECT weight, parent_id, line FROM child WHERE parent_id BETWEEN $k AND ?1 + 30 ORDER BY weight DESC NULLS FIRST",
	"SELECT parent_id, weight FROM child WHERE parent_id BETWEEN $k AND ?1 + 30 ORDER BY parent_id > 300, weight NULLS LAST",
	"SELECT parent_id, weight FROM child WHERE parent_id BETWEEN $k AND ?1 + 30 ORDER BY parent_id, weight",
	"SELECT weight, count(*), max(line) + min(line) FROM child WHERE parent_id BETWEEN $k AND ?1 + 30 GROUP BY weight",
	"SELECT count(*), count(weight), sum(line), min(label COLLATE NOCASE), max(weight) FROM child WHERE parent_id BETWEEN $k AND ?1 + 9",
	"SELECT max(id), (SELECT min(code) FROM parent) FROM parent",
	"SELECT id, id NOT IN (SELECT parent_id FROM child WHERE parent_id < $k AND parent_id > ?1 - 9) FROM parent WHERE id > ?1 - 9 LIMIT 6",
	"SELECT p.id, c.marker FROM parent p LEFT JOIN (SELECT id, 1 AS marker FROM parent) c ON c.id = p.id + 4 WHERE p.id > $k LIMIT 6",
	"INSERT INTO parent (id, code, amount, note) VALUES ($k, $c, $n, 'inserted')",
	"INSERT INTO parent (code, amount) VALUES ($c, $n) RETURNING id, state",
	"INSERT INTO parent (id, code) VALUES ($k, $c) ON CONFLICT DO NOTHING",
	"INSERT INTO child VALUES ($k, $n, $l, $n), ($k, 7, $l, 2.5)",
	"INSERT INTO child VALUES ($k, $n, $l, 9) ON CONFLICT (parent_id, line) DO UPDATE SET label = excluded.label, weight = line + 4 RETURNING rowid",
	"INSERT INTO child SELECT parent_id, line + 10, label, weight FROM child WHERE parent_id = $k",
	"INSERT INTO tag VALUES ($c, 'a')",
	"UPDATE parent SET amount = amount - $n WHERE id = $k",
	"UPDATE parent SET note = state, state = 'changed' WHERE code = $c RETURNING *",
	"UPDATE parent SET amount = amount + 1 WHERE id BETWEEN $k AND ?1 + 25",
	"UPDATE parent SET code = $c WHERE id = $k",
	"UPDATE parent SET id = $k WHERE id = $k",
	"UPDATE child SET label = $l, weight = $n WHERE parent_id = $k",
	"UPDATE child SET line = line + 3 WHERE parent_id = $k",
	"UPDATE child SET parent_id = $k WHERE parent_id = $k AND line = $n",
	"DELETE FROM child WHERE parent_id BETWEEN $k AND ?1 + 20",
	"DELETE FROM child WHERE label = $l COLLATE NOCASE RETURNING parent_id",
	"DELETE FROM child WHERE rowid > 395",
	"DELETE FROM parent WHERE id = $k",
	"DELETE FROM tag WHERE name = 'a'",
}

// generateStatement takes its keys from a range that starts at firstKey, so that the statements of a transaction meet.
func generateStatement(random *rand.Rand, template string, firstKey int) (sql string, parameters []query.Value) {
	parts := strings.Split(template, "$")
	sql = parts[0]
	for _, part := range parts[1:] {
		key, value := firstKey+random.IntN(24), query.Value{}
		switch number := random.IntN(8); {
		case part[0] == 'k':
			value = query.NewInteger(int64(key))
		case part[0] == 'c':
			value = query.NewText(fmt.Sprintf("%04d%s", key, strings.Repeat("x", 300)))
		case part[0] == 'l':
			value = query.NewText(fmt.Sprintf("%04d%s", key%100, strings.Repeat("xX"[number%2:][:1], 300)))
		case number < 7:
			value = query.NewInteger(int64(number))
		}
		parameters = append(parameters, value)
		sql += fmt.Sprintf("?%d%s", len(parameters), part[1:])
	}
	return sql, parameters
}

func TestInterpreterAgreesWithSQLiteOrRefuses(t *testing.T) {
	const transactionCount, statementCount = 40, 60
	reference, tested := openTestConn(t), openTestConn(t)
	interpreter, acceptedCounts := NewInterpreter(tested.Conn, tested.file), make([]int, len(testStatements))
	for seed := range uint64(transactionCount) {
		random, changes := rand.New(rand.NewPCG(seed, 0)), NewWriteSet()
		interpreter.SetWriteSet(changes)
		require.NoError(t, reference.Execute("BEGIN"))
		firstKey := []int{-5, 590, random.IntN(600)}[min(seed%5, 2)]
		for range statementCount {
			index := random.IntN(len(testStatements))
			sql, parameters := generateStatement(random, testStatements[index], firstKey)
			tested.SetInterpreter(interpreter)
			actual, err := tested.run(sql, parameters)
			if errors.Is(err, sqlite.ErrRefused) {
				continue
			}
			acceptedCounts[index]++
			expected, expectedError := reference.run(sql, parameters)
			if actual != expected || err != nil || expectedError != nil || reference.CountDeferredViolations() != 0 {
				t.Fatalf("seed %d: %s returned error %v and\n%s\nexpected error %v and\n%s", seed, sql, err, actual, expectedError, expected)
			}
		}
		require.NoError(t, reference.Execute("ROLLBACK"))
		changes.Release()
	}
	for index, count := range acceptedCounts {
		if count < 5 {
			t.Errorf("%s was accepted %d times, expected at least 5", testStatements[index], count)
		}
	}
}

func TestInterpreterRefusesChangesBeyondItsLimits(t *testing.T) {
	c, changes := openTestConn(t), NewWriteSet()
	interpreter := NewInterpreter(c.Conn, c.file)
	interpreter.SetWriteSet(changes)
	for _, sql := range []string{"UPDATE child SET label = 'many entries'", "INSERT INTO tag SELECT NULL, note || note || note FROM parent, child WHERE id = 100"} {
		c.SetInterpreter(interpreter)
		if _, err := c.run(sql, nil); !errors.Is(err, sqlite.ErrRefused) || changes.CountChanges() != 0 {
			t.Errorf("%s returned error %v and left %d changes, expected a refusal and none", sql, err, changes.CountChanges())
		}
	}
}

func TestInterpreterRefusesDamagedPages(t *testing.T) {
	c, random := openTestConn(t), rand.New(rand.NewPCG(1, 0))
	damaged := damagedFile{c.file, random}
	interpreter := NewInterpreter(c.Conn, damaged)
	for range 2000 {
		interpreter.SetWriteSet(new(WriteSet))
		c.SetInterpreter(interpreter)
		sql, parameters := generateStatement(random, testStatements[random.IntN(len(testStatements))], random.IntN(600))
		if _, err := c.run(sql, parameters); err != nil && !errors.Is(err, sqlite.ErrRefused) {
			t.Fatalf("%s returned error %v, expected a result or a refusal", sql, err)
		}
	}
}

// damagedFile overwrites the start of some pages, where their structure is.
type damagedFile struct {
	testFile
	random *rand.Rand
}

func (f damagedFile) ReadPage(number uint32, destination []byte) error {
	err := f.testFile.ReadPage(number, destination)
	if number != 0 && f.random.IntN(4) == 0 {
		destination[f.random.IntN(32)] = byte(f.random.Uint32())
	}
	return err
}
